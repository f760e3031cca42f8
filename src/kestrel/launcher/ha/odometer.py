"""Tells that a machine's folder was put back without the node's disk, before the etcd member votes with its old log.

While the member runs, a count goes up beside its log, and then on the node's disk. Etcd itself finds an old log only
if it has a leader, and an old member and one that was away can elect one of their own.
The process that counts runs the member as its tethered child, so the member cannot outlive it. The member does not
wait for a disk that takes no count, since that disk confirms no commit either. But a standby's name does: `counted`.
"""

import ctypes
import fcntl
import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NoReturn

from kestrel.client.private_files import sync
from kestrel.launcher import tether
from kestrel.launcher.ha import counted

_EVERY = 0.5
_SIZE = 8


@dataclass(frozen=True, slots=True)
class Odometer:
    beside_log: Path
    on_disk: Path
    lock: Path

    def was_put_back(self) -> bool:
        return read(self.beside_log) < read(self.on_disk)

    def vouches(self) -> bool:
        """That the log is the latest. A disk with no count cannot tell how old a counted log is."""
        return not self.was_put_back() and (os.path.exists(self.on_disk) or not self.beside_log.exists())

    def advance(self) -> bool:
        """In this order, so a log is never behind unless it has lost what it had synced. True if the disk took it."""
        with suppress(OSError):
            if not self.on_disk.exists():
                _write(self.on_disk, 0)
        count = max(read(self.beside_log), read(self.on_disk)) + 1
        _write(self.beside_log, count)
        with suppress(OSError):
            _write(self.on_disk, count)
            return True
        return False

    def command(self, *member: str | Path, reached_as: counted.Member | None = None) -> list[str]:
        """Runs the member, counts for as long as that does, and ends as it did."""
        own = self.beside_log, self.on_disk, self.lock, *[json.dumps(reached_as)] * bool(reached_as)
        return [sys.executable, "-P", "-m", __name__, *map(str, (*own, *member))]


def _run(odometer: Odometer, reached_as: counted.Member | None, member: list[str]) -> NoReturn:
    # The member inherits the lock. One that is slow to die would else keep its ports, and the next would give up.
    turn = os.open(odometer.lock, os.O_RDONLY | os.O_CREAT, 0o600)
    fcntl.flock(turn, fcntl.LOCK_EX)
    odometer.advance()
    child = subprocess.Popen(tether.command(*member), pass_fds=[turn])
    signal.signal(signal.SIGTERM, lambda *_: child.terminate())
    count = partial(_count, odometer, threading.Lock())
    threading.Thread(target=_keep_counting, args=[count, _alarm()], daemon=True).start()
    if reached_as:
        threading.Thread(target=counted.keep_saying, args=[reached_as, count], daemon=True).start()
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


def _keep_counting(count: Callable[[], object], wind_alarm: Callable[[], object]) -> None:
    while True:
        wind_alarm()
        time.sleep(_EVERY)
        count()


def _count(odometer: Odometer, turn: threading.Lock) -> bool:
    with turn, suppress(OSError):
        return not odometer.was_put_back() and odometer.advance()
    return False


def read(path: Path) -> int:
    with suppress(OSError):
        return int.from_bytes(path.read_bytes()[:_SIZE])
    return 0


def _write(path: Path, count: int) -> None:
    """In place, so that it needs no room."""
    if new := not path.exists():
        path.parent.mkdir(0o700, exist_ok=True)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
    try:
        os.pwrite(descriptor, count.to_bytes(_SIZE), 0)
    finally:
        os.close(descriptor)
    if new:
        sync(path.parent)


if __name__ == "__main__":
    address = counted.Member(*json.loads(sys.argv.pop(4))) if sys.argv[4].startswith("[") else None
    _run(Odometer(*map(Path, sys.argv[1:4])), address, sys.argv[4:])
