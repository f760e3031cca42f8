"""How busy and how full each cell is. Its steward tells cell 0, where whoever makes names reads it."""

import asyncio
import heapq
import math
import time
from collections import OrderedDict
from contextlib import suppress
from weakref import WeakKeyDictionary

import msgspec

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.directory import DEADLINE
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.files.births import BUSY_PART, LARGE_PART, Load, Outlook, Part
from kestrel.model.names import Did

SQL = statements_beside(__file__)

EVERY = 0.5  # Seconds between two reports, and between two readings.
SILENCE = 5.0
RISING, FALLING = 4.0, 120.0  # Seconds in which a cell's rate follows. So cells stay in use between two bursts.
PART_SPAN = 1.0
MOST_COUNTED = 10_000  # Ids in a round.
MOST_PARTS = 50  # Of the busy ones, and again of the large ones.
MOST_GIVEN = 1000  # Parts that a process remembers, until their cells report them.
_LOAD = msgspec.json.Decoder(Load)
_known: WeakKeyDictionary[Database, tuple[float, dict[int, Load]]] = WeakKeyDictionary()
_outlooks: WeakKeyDictionary[Database, tuple[object, Outlook]] = WeakKeyDictionary()  # Each with its grid's cells.
_given: WeakKeyDictionary[Database, OrderedDict[tuple[Did, int], None]] = WeakKeyDictionary()


async def of_cells(db: Database) -> dict[int, Load]:
    """No promise rests on them, so the last will do while cell 0 is silent, or while another call is asking it."""
    asked_at, loads = _known.get(db, (-math.inf, {}))
    if (now := time.monotonic()) - asked_at >= EVERY and not db.cell(0).silent:
        _known[db] = now, loads
        with suppress(ConnectionError, TimeoutError):
            async with asyncio.timeout(DEADLINE), db.reach(0) as connection:
                for cell, text, silent, room, asked in await connection.fetch(SQL.listed, SILENCE):
                    loads[cell] = msgspec.structs.replace(_LOAD.decode(text), silent=silent, room=room, asked=asked)
                _outlooks.pop(db, None)
    return loads


async def outlook(db: Database) -> Outlook:
    loads, cells = await of_cells(db), db.grid.cells
    if not (known := _outlooks.get(db)) or known[0] is not cells:
        known = _outlooks[db] = cells, Outlook(cells.values(), loads, _given.setdefault(db, OrderedDict()))
    return known[1]


def note_part(db: Database, dataset: Did, cell: int) -> None:
    given = _given.setdefault(db, OrderedDict())
    given[dataset, cell] = None
    if len(given) > MOST_GIVEN:
        given.popitem(last=False)


class Meter:
    """The steward's step. It counts the files whose ids were drawn since the last round."""

    def __init__(self, db: Database) -> None:
        self._db, self._rate = db, 0.0
        self._last: tuple[float, int] | None = None  # The time of the last round, and its last id.
        self._parts: dict[str, Part] = {}  # Those that grew last come last.

    async def report(self) -> None:
        if self._db.grid.cells:
            load = await self._db.peek(self._measure)
            await self._db.cell(0).peek(lambda tx: tx.execute(SQL.post, self._db.grid.cell, load))

    async def _measure(self, tx: Tx) -> Load:
        [(newest, files)], now = await tx.rows(SQL.size), time.monotonic()
        (then, counted), self._last = self._last or (now - EVERY, newest), (now, newest)
        ids, took = (max(counted, newest - MOST_COUNTED), newest), now - then
        grown, rate = await tx.rows(SQL.grown, *ids) if newest > counted else [], len(range(*ids)) / took
        self._rate += (rate - self._rate) * -math.expm1(-took / (RISING if rate > self._rate else FALLING))
        kept = math.exp(-took / PART_SPAN)
        parts = {name: Part(part.rate * kept, part.files) for name, part in self._parts.items()}
        for name, gained, size in grown:
            parts[name] = Part(parts.pop(name, Part()).rate + (1 - kept) * gained / took, size)
        busy = heapq.nlargest(MOST_PARTS, parts, key=parts.__getitem__)
        large = [name for name, part in parts.items() if part.files >= LARGE_PART][-MOST_PARTS:]
        notable = {*large, *(name for name in busy if parts[name].rate >= BUSY_PART / 10)}
        self._parts = {name: part for name, part in parts.items() if name and name in notable}
        return Load(self._rate, files, self._parts)
