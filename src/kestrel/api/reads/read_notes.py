"""Notes in memory which datasets' files are looked up, and tells their homes now and then."""

import asyncio
import logging
from collections import defaultdict
from contextlib import suppress
from functools import partial

from kestrel.catalogue.copies import packing
from kestrel.catalogue.db.outbox import Outbox
from kestrel.catalogue.names import reads
from kestrel.model.cells import home_of
from kestrel.model.errors import ServiceUnavailable, TookTooLong
from kestrel.runner.context import Context

log = logging.getLogger(__name__)

TURN = 1.0  # Seconds. One cell is told in each, however many there are.
FEWEST_TURNS = 3
MOST_DATASETS = 100_000  # That wait for one cell. Reads of further ones are dropped until it is back.


class ReadNotes:
    def __init__(self, context: Context) -> None:
        self.noted: defaultdict[bytes, int] = defaultdict(int)  # By a file's packed datasets. Look-ups add to it.
        self._db = context.db
        self._boxes: dict[int, Outbox[defaultdict[int, int]]] = defaultdict(
            lambda: Outbox(partial(defaultdict, int), reads.note)
        )
        self._sending: dict[int, asyncio.Task[None]] = {}

    async def keep_telling(self) -> None:
        while True:
            cells = list(self._db.grid.cells or [0])
            for cell in cells:
                await asyncio.sleep(TURN * max(1, FEWEST_TURNS / len(cells)))
                self._sort()
                self._tell(cell)

    async def close(self, patience: float) -> None:
        self._sort()

        async def finish(cell: int) -> None:
            if earlier := self._sending.get(cell):
                await earlier
            await self._send(cell)

        with suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*map(finish, self._boxes)), patience)

    def _sort(self) -> None:
        noted, self.noted = self.noted, defaultdict(int)
        for packed, count in noted.items():
            for dataset in packing.unpack_ids(packed):
                waiting = self._boxes[home_of(dataset)].gathered
                if len(waiting) < MOST_DATASETS or dataset in waiting:
                    waiting[dataset] += count

    def _tell(self, cell: int) -> None:
        """In a task of its own, so that a silent cell holds up no other."""
        if cell in self._boxes and (cell not in self._sending or self._sending[cell].done()):
            self._sending[cell] = asyncio.create_task(self._send(cell))

    async def _send(self, cell: int) -> None:
        try:
            with suppress(ServiceUnavailable, TookTooLong):
                await self._boxes[cell].send(self._db.cell(cell))
        except Exception:
            log.exception("reads of datasets could not be recorded")
