"""Tells that an etcd member's disk was put back, before the member votes with it.

While the member runs, a count goes up on its disk, and then in the machine's folder, which outlives that disk. Etcd
itself finds an old disk only if it has a leader, and an old member and one that was away can elect one of their own.
The process that counts runs the member as its tethered child, so the member cannot outlive it. While the count
cannot be recorded the member is paused: a disk that went on could not be told from a snapshot of that time.
"""

import ctypes
import fcntl
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

from kestrel.client.private_files import sync
from kestrel.launcher import tether

_EVERY = 0.5
_SIZE = 8
_UNRECORDED = "The etcd member waits until {} can be written ({}).\n"


@dataclass(frozen=True, slots=True)
class Odometer:
    on_disk: Path
    record: Path

    @property
    def lock(self) -> Path:
        return self.record.with_suffix(".etcd-lock")

    def was_put_back(self) -> bool:
        """One that is well ahead of the record was counted with another, as by a machine that this one replaced."""
        record = _read(self.record)
        return bool(record) and _read(self.on_disk) not in (record, record + 1)

    def advance(self) -> None:
        with suppress(OSError):
            _write(self.record, self.count_on_disk())

    def count_on_disk(self) -> int:
        """Returns what is to be recorded. So a disk is never behind unless it has lost what it had synced."""
        self.on_disk.parent.mkdir(0o700, parents=True, exist_ok=True)
        _write(self.on_disk, count := (_read(self.record) or _read(self.on_disk) or time.time_ns()) + 1)
        return count

    def remove(self) -> None:
        """From the disk, once the member's own files have gone."""
        with suppress(OSError):
            self.on_disk.unlink()

    def command(self, *member: str | Path) -> list[str]:
        """Runs the member, counts for as long as that does, and ends as it did."""
        return [sys.executable, "-P", "-m", __name__, *map(str, (self.on_disk, self.record, *member))]


def _run(odometer: Odometer, member: list[str]) -> NoReturn:
    # The member inherits the lock. One that is slow to die would else keep its ports, and the next would give up.
    turn = os.open(odometer.lock, os.O_RDONLY | os.O_CREAT, 0o600)
    fcntl.flock(turn, fcntl.LOCK_EX)
    _count(odometer, lambda: None)
    child, stopping = subprocess.Popen(tether.command(*member), pass_fds=[turn]), threading.Event()

    def stop(*_: object) -> None:
        stopping.set()
        child.terminate()

    signal.signal(signal.SIGTERM, stop)
    threading.Thread(target=_keep_counting, args=[odometer, _alarm(), child, stopping], daemon=True).start()
    if (status := child.wait()) < 0:  # The supervisor tells a signal from a failure.
        os.kill(os.getpid(), signal.SIGKILL)
    os._exit(status)


def _alarm() -> Callable[[], object]:
    """Once it is wound, the kernel sends this process SIGCONT twice a second. So no member outruns a paused count."""
    system, timer = ctypes.CDLL("librt.so.1", use_errno=True), ctypes.c_void_p()
    signal.signal(signal.SIGCONT, lambda *_: None)  # A timer whose signal is ignored does not repeat.
    event = (ctypes.c_int * 16)(0, 0, signal.SIGCONT)  # A struct sigevent, with SIGEV_SIGNAL.
    if system.timer_create(time.CLOCK_MONOTONIC, event, ctypes.byref(timer)):
        raise OSError(ctypes.get_errno(), "Cannot create a timer")
    times = (ctypes.c_long * 4)(*divmod(int(_EVERY * 10**9), 10**9) * 2)
    return lambda: system.timer_settime(timer, 0, times, None)


def _keep_counting(
    odometer: Odometer, wind_alarm: Callable[[], object], member: subprocess.Popen[bytes], stopping: threading.Event
) -> None:
    def hold() -> None:
        member.send_signal(signal.SIGKILL if stopping.is_set() else signal.SIGSTOP)

    while True:
        wind_alarm()
        time.sleep(_EVERY)
        if not odometer.was_put_back() and _count(odometer, hold):
            member.send_signal(signal.SIGCONT)


def _count(odometer: Odometer, hold: Callable[[], None]) -> bool:
    """Calls `hold` for as long as the record cannot be written, and returns whether it did."""
    try:
        count = odometer.count_on_disk()
    except OSError:  # A disk that is full or broken is left as far as it has come.
        return False
    held = False
    while True:
        try:
            _write(odometer.record, count)
            return held
        except OSError as error:
            hold()
            if not held:
                with suppress(OSError):  # The log is in the same folder.
                    os.write(2, _UNRECORDED.format(odometer.record, error.strerror).encode())
            held = True
        time.sleep(_EVERY)


def _read(path: Path) -> int:
    with suppress(OSError):
        return int.from_bytes(path.read_bytes()[:_SIZE])
    return 0


def _write(path: Path, count: int) -> None:
    """In place, so that it needs no room."""
    new = not path.exists()
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
    try:
        os.pwrite(descriptor, count.to_bytes(_SIZE), 0)
    finally:
        os.close(descriptor)
    if new:
        sync(path.parent)


if __name__ == "__main__":
    _run(Odometer(Path(sys.argv[1]), Path(sys.argv[2])), sys.argv[3:])
