"""A tape library: cartridges, drives that must mount them, and a disk buffer for recalled files.

The bytes stay in the store's folder throughout. A file is on tape once it is `archive_delay` old, and is from then on
readable only while a recall holds it in the buffer. Each folder is a cartridge. A restart forgets all recalls.
"""

import asyncio
import time
from collections import deque
from dataclasses import dataclass
from pathlib import Path

from kestrel.standin.disk import Disk, Found
from kestrel.standin.spec import TapeSpec
from kestrel.storage.tape import Locality

MOUNT, READ = b"m", b"r"
_FOR_EVER = 1e8  # Seconds.


def work_done(state_folder: str | Path) -> tuple[int, int]:
    """How many cartridges a store's drives have mounted, and how many files they have read."""
    marks = tally.read_bytes() if (tally := Path(state_folder, "drives")).exists() else b""
    return marks.count(MOUNT), marks.count(READ)


@dataclass(eq=False, slots=True)
class Recall:
    path: str
    hold_seconds: float
    size: int = 0
    state: str = "SUBMITTED"
    error: str | None = None
    expiry: asyncio.TimerHandle | None = None

    @property
    def waiting(self) -> bool:
        return self.state in ("SUBMITTED", "STARTED")


class Library:
    def __init__(self, spec: TapeSpec, disk: Disk) -> None:
        self._spec = spec
        self._disk = disk
        self._drives = asyncio.Semaphore(spec.drives)
        self._queues: dict[str, deque[Recall]] = {}
        self._readers: set[asyncio.Task[None]] = set()
        self._holders: dict[str, set[Recall]] = {}
        self._buffered = 0
        self._room_made = asyncio.Event()

    def locality(self, path: str, found: Found) -> Locality:
        if not found.size:
            return Locality.NONE
        if time.time() - found.mtime_ns / 1e9 < self._spec.archive_delay:
            return Locality.DISK
        if path in self._disk.stranded:
            return Locality.STRANDED
        return Locality.DISK_AND_TAPE if path in self._holders else Locality.TAPE

    def recall(self, path: str, hold_seconds: float) -> Recall:
        found = self._disk.find(path)
        if not found or found.folder:
            return Recall(path, hold_seconds, state="FAILED", error="no such file")
        if self._spec.buffer is not None and found.size > self._spec.buffer:
            return Recall(path, hold_seconds, state="FAILED", error="the file is larger than the buffer")
        recall = Recall(path, hold_seconds, found.size)
        if self.locality(path, found).readable and self._fits(recall):
            self._hold(recall)
            return recall
        cartridge = path.rpartition("/")[0]
        if cartridge not in self._queues:
            self._queues[cartridge] = deque()
            reader = asyncio.create_task(self._read(cartridge))
            self._readers.add(reader)
            reader.add_done_callback(self._readers.discard)
        self._queues[cartridge].append(recall)
        return recall

    def release(self, recall: Recall) -> None:
        """Cancels the recall, or gives up its hold on the buffer."""
        if recall.waiting:
            recall.state = "CANCELLED"
        elif recall.expiry:
            recall.expiry.cancel()
            recall.expiry = None
            self._holders[recall.path].remove(recall)
            if not self._holders[recall.path]:
                del self._holders[recall.path]
                self._buffered -= recall.size
        self._room_made.set()

    async def _read(self, cartridge: str) -> None:
        queue = self._queues[cartridge]
        async with self._drives:
            await asyncio.sleep(self._spec.mount_delay)
            self._tally(MOUNT)
            while queue:
                recall = queue.popleft()
                if recall.waiting:
                    recall.state = "STARTED"
                    await asyncio.sleep(recall.size / self._spec.drive_rate)
                    self._tally(READ)
                while recall.waiting and not self._fits(recall):
                    self._room_made.clear()
                    await self._room_made.wait()
                if recall.waiting:
                    self._hold(recall)
            del self._queues[cartridge]

    def _tally(self, mark: bytes) -> None:
        with open(f"{self._disk.spec.state}/drives", "ab", buffering=0) as tally:
            tally.write(mark)

    def _fits(self, recall: Recall) -> bool:
        room = self._spec.buffer
        return room is None or recall.path in self._holders or self._buffered + recall.size <= room

    def _hold(self, recall: Recall) -> None:
        if recall.path not in self._holders:
            self._buffered += recall.size
        self._holders.setdefault(recall.path, set()).add(recall)
        recall.state = "COMPLETED"
        lasts = _FOR_EVER if self._disk.spec.dialect.counts_pins else recall.hold_seconds
        recall.expiry = asyncio.get_running_loop().call_later(lasts, self.release, recall)
