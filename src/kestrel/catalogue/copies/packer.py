"""Packs files at rest and the directory's claims, while the cluster serves. The work is in `schema/`.

Each batch is one transaction that changes no answer, so any number of processes may pack, and any of them may die.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from datetime import timedelta
from functools import partial

from kestrel.catalogue.copies.files import MOST_HELD
from kestrel.catalogue.db.database import Database, T, Work
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.settings import PACK_AFTER

IDLE = "SELECT * FROM idle_files($1, $2, catalogue_now() - $3::interval)"
PACK = "SELECT pack_files($1, catalogue_now() - $2::interval)"
PACK_CLAIMS = "SELECT pack_claims($1, $2, $3)"

LOOSE_TABLES = "dids", "file_states", "contents", "directory"
CLAIMS, FEWEST_CLAIMS = 10_000, 16  # In a transaction, and for which a run is written anew.
SURVEYED = 50_000  # Loose files. Datasets fill side by side, so the more, the fewer packs are written twice.
PASSES = 4  # Through the loose files, in the time after which a file is at rest.


async def pack(tx: Tx, ids: list[int], rest: timedelta) -> int:
    """Returns how many of the files had something to pack, and were free."""
    packed: int = await tx.value(PACK, ids, rest)
    return packed


async def _gently(db: Database, work: Work[T]) -> T:
    """It rests for as long as the work took, so it slows down when the catalogue does."""
    began = time.monotonic()
    outcome = await db.run(work)
    await asyncio.sleep(time.monotonic() - began)
    return outcome


async def pack_claims(db: Database, rest: timedelta) -> None:
    """One pass through this cell's share of the directory. A claim never changes, so it needs no rest."""
    first, fewest, setting = -(2**63), FEWEST_CLAIMS if rest else 1, db.grid[PACK_AFTER]
    while first is not None and db.grid[PACK_AFTER] == setting:
        first = await _gently(db, partial(_pack_claims, first=first, fewest=fewest))


async def _pack_claims(tx: Tx, first: int, fewest: int) -> int:
    following: int = await tx.value(PACK_CLAIMS, first, CLAIMS, fewest)
    return following


async def pack_idle(db: Database, rest: timedelta) -> int:
    """One pass through the loose files. It ends early if the setting is changed."""
    setting = db.grid[PACK_AFTER]
    after, packed = -1, 0
    while after is not None:
        after, idle = await db.read(partial(_idle, after=after, rest=rest))
        for start in range(0, len(idle), MOST_HELD):
            packed += await _gently(db, partial(pack, ids=idle[start : start + MOST_HELD], rest=rest))
            if db.grid[PACK_AFTER] != setting:
                return packed
    return packed


async def _idle(tx: Tx, after: int, rest: timedelta) -> tuple[int, list[int]]:
    [(last, idle)] = await tx.rows(IDLE, after, SURVEYED, rest)
    return last, idle


class Packer:
    """A daemon's step, which makes a pass when one is due."""

    def __init__(self, db: Database, one_pass: Callable[[Database, timedelta], Awaitable[object]]) -> None:
        self._db, self._one_pass, self._passed_at = db, one_pass, -math.inf

    async def pack_if_due(self) -> None:
        if (rest := self._db.grid[PACK_AFTER]) is None:
            return
        if time.monotonic() - self._passed_at >= rest.total_seconds() / PASSES:
            await self._one_pass(self._db, rest)
            self._passed_at = time.monotonic()
