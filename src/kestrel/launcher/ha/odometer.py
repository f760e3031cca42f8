"""Tells that an etcd member's disk was put back, before the member votes with it.

While the member runs, a count goes up on its disk, and then in the machine's folder, which outlives that disk. Etcd
itself finds an old disk only if it has a leader, and an old member and one that was away can elect one of their own.
The process that counts runs the member as its tethered child, so the member cannot outlive it.
"""

import fcntl
import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

from kestrel.client.private_files import sync
from kestrel.launcher import tether

_EVERY = 0.5
_SIZE = 8


@dataclass(frozen=True, slots=True)
class Odometer:
    on_disk: Path
    record: Path

    @property
    def lock(self) -> Path:
        return self.record.with_suffix(".etcd-lock")

    def was_put_back(self) -> bool:
        return _read(self.record) > _read(self.on_disk)

    def advance(self) -> None:
        """The disk is never behind unless it has lost what it had synced."""
        with suppress(OSError):  # A disk that is full or broken is left as far as it has come.
            self.on_disk.parent.mkdir(0o700, parents=True, exist_ok=True)
            count = max(_read(self.on_disk), _read(self.record)) + 1
            _write(self.on_disk, count)
            _write(self.record, count)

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
    odometer.advance()
    child = subprocess.Popen(tether.command(*member), pass_fds=[turn])
    signal.signal(signal.SIGTERM, lambda number, _: child.send_signal(number))
    threading.Thread(target=_keep_counting, args=[odometer], daemon=True).start()
    if (status := child.wait()) < 0:  # The supervisor tells a signal from a failure.
        os.kill(os.getpid(), signal.SIGKILL)
    os._exit(status)


def _keep_counting(odometer: Odometer) -> None:
    while True:
        time.sleep(_EVERY)
        if not odometer.was_put_back():
            odometer.advance()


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
