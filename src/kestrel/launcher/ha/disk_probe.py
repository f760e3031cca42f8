"""Times a small synced write beside a node's WAL, again and again, in a thread that may hang with the disk."""

import os
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

from kestrel.decisions.nodes.fitness import BEAT, DiskSample

_SYNCS_A_FILE = 40  # Then it is made anew, in case the folder has been replaced.
_SECTOR = 512


class DiskProbe:
    def __init__(self, data: Path) -> None:
        self._data = data
        self._began: float | None = None
        self._took = 0.0
        self._device = 0
        threading.Thread(target=self._run, daemon=True).start()

    def sample(self) -> DiskSample:
        """It does not touch the disk."""
        began = self._began
        return DiskSample(max(self._took, time.monotonic() - began if began else 0), *self._work_done())

    def _run(self) -> None:
        while True:
            with suppress(OSError):  # A disk that refuses writes is not slow, and stops PostgreSQL by itself.
                self._probe()
            self._began = None
            time.sleep(BEAT)

    def _probe(self) -> None:
        self._began = time.monotonic()
        folder = self._data / "pg_wal"
        with tempfile.TemporaryFile(buffering=0, dir=folder if folder.is_dir() else self._data.parent.parent) as file:
            self._device = os.fstat(file.fileno()).st_dev
            for _ in range(_SYNCS_A_FILE):
                self._began = began = self._began or time.monotonic()
                os.pwrite(file.fileno(), bytes(_SECTOR), 0)
                os.fdatasync(file.fileno())
                self._took, self._began = time.monotonic() - began, None
                time.sleep(BEAT)

    def _work_done(self) -> tuple[int, int]:
        """Operations and bytes. Only a block device counts them."""
        with suppress(OSError):
            counters = Path(f"/sys/dev/block/{os.major(self._device)}:{os.minor(self._device)}/stat").read_text()
            reads, _, sectors_read, _, writes, _, sectors_written = map(int, counters.split()[:7])
            return reads + writes, (sectors_read + sectors_written) * _SECTOR
        return 0, 0
