"""Records which datasets' files are looked up, before the look-ups are answered. See journal/counting-reads.md."""

import asyncio
import logging
import secrets
import time
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from contextvars import Context as Variables

from kestrel.api.reads import spool
from kestrel.catalogue.copies import packing
from kestrel.catalogue.names import reads
from kestrel.catalogue.names.reads import Note
from kestrel.model.errors import ServiceUnavailable
from kestrel.net.clock import clock
from kestrel.runner.context import Context
from kestrel.runner.pace import TICK, pressure

log = logging.getLogger(__name__)

HEDGE = 0.025, 0.1  # These are in seconds. Within these, a note gets four times its usual time, besides the distance.
DELIVER_EVERY = 2.0
CHOICES = 2  # Cells. With more, a process that is itself slow would connect to one after another.
MOST_IN_MEMORY = 100_000  # Notes, while the disk takes none.


class ReadNotes:
    """All that a process has noted meanwhile is one row, in whichever cell last took one promptly.

    If that cell is slow, the note goes to this machine's disk, and its sender is never used again. So it is its
    sender's last, and any process may deliver it, however often.
    """

    def __init__(self, context: Context) -> None:
        self._db, self._lot = context.db, secrets.randbits(32)
        self._noted: Counter[tuple[bytes, int]] = Counter()  # By a file's packed datasets, and the account.
        self._next: asyncio.Future[None] | None = None
        self._saving: asyncio.Task[None] | None = None
        self._last: Note | None = None  # If it was taken promptly.
        self._late: dict[int, asyncio.Task[None]] = {}  # By cell.
        self._usual = HEDGE[1]  # Seconds that a commit takes.
        self._in_memory: list[Note] = []

    def note(self, packed: Iterable[tuple[bytes, int]]) -> asyncio.Future[None]:
        """A read of these files' datasets, by its account. Answer once the shared future is done. It never fails."""
        self._noted.update(packed)
        if not self._next:
            self._next = asyncio.get_running_loop().create_future()
        if not self._saving:
            self._saving = asyncio.create_task(self._save_all(), context=Variables())
        return self._next

    async def _save_all(self) -> None:
        try:
            while saved := self._next:
                noted, self._noted, self._next, began = self._noted, Counter(), None, time.monotonic()
                try:
                    await self._save(noted)
                except Exception:
                    log.exception("reads of datasets could not be recorded")
                saved.set_result(None)
                if (rest := began + pressure.level * TICK * 0.8 - time.monotonic()) > 0:
                    await asyncio.sleep(rest)
        finally:
            self._saving = None

    async def _save(self, noted: Counter[tuple[bytes, int]]) -> None:
        rows = [(id_, count, reader) for (packed, reader), count in noted.items() for id_ in packing.unpack_ids(packed)]
        datasets, counts, readers = map(list, zip(*rows, strict=True))
        last, self._last = self._last, None
        if not (last and self._is_prompt(last.cell)):
            own = sorted(self._db.grid.cells or [0], key=self._rank)[:CHOICES]
            cell = next(filter(self._is_prompt, own), own[0])
            last = Note(cell, secrets.randbits(63), 0, [], [])
        note = Note(last.cell, last.sender, last.number + 1, datasets, counts, readers=readers)
        if self._is_prompt(note.cell) and await self._commit(note):
            self._last = note
            return
        note.at = clock.of(note.cell).now()
        if not await asyncio.to_thread(spool.keep, self._db.grid, note) and len(self._in_memory) < MOST_IN_MEMORY:
            self._in_memory.append(note)

    def _rank(self, cell: int) -> tuple[bool, bool, int]:
        """Cell 0 and the directory have enough to do."""
        hub = not cell or self._db.grid.cells[cell].directory
        return self._db.cell(cell).silent, hub, hash((self._lot, cell))

    def _is_prompt(self, cell: int) -> bool:
        return cell not in self._late and not ((db := self._db.cell(cell)).silent or db.takes_look_ups)

    async def _commit(self, note: Note) -> bool:
        db = self._db.cell(note.cell)
        commit = asyncio.create_task(reads.note(db, note))
        began, (least, most) = time.monotonic(), HEDGE
        await asyncio.wait([commit], timeout=min(max(4 * self._usual, least), most) + 3 * db.pool.round_trip)
        self._usual += (time.monotonic() - began - self._usual) / 8
        if commit.done() and not commit.exception():
            return True

        async def recover() -> None:
            try:
                await asyncio.gather(commit, return_exceptions=True)  # To cancel it would cost its connection.
                await db.await_fence()
            except ServiceUnavailable:  # This process is stopping.
                return
            del self._late[note.cell]

        self._late[note.cell] = asyncio.create_task(recover())
        return False

    async def deliver(self) -> None:
        """What this machine's processes could not commit, also those that have died since."""
        for note in [note for note in self._in_memory if self._is_prompt(note.cell)]:
            await reads.note(self._db.cell(note.cell), note)
            self._in_memory.remove(note)
        for cell in spool.cells():
            with suppress(ServiceUnavailable):  # One cell holds up no other.
                await self._db.know_of([cell])
                if self._is_prompt(cell):
                    await spool.empty(self._db.cell(cell))

    async def close(self, patience: float) -> None:
        with suppress(TimeoutError, ServiceUnavailable):
            await asyncio.wait_for(self.deliver(), patience)
        for task in list(self._late.values()):
            task.cancel()
