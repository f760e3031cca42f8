"""Packs files at rest and the directory's claims, while the cluster serves. The work is in `schema/`.

Each batch is one transaction that changes no answer, so any number of processes may pack, and any of them may die.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from datetime import timedelta
from functools import partial
from typing import Any

from kestrel.catalogue.copies.files import MOST_HELD
from kestrel.catalogue.db.database import Database, T, Work
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.model.settings import PACK_AFTER

IDLE = "SELECT * FROM idle_files($1, $2, catalogue_now() - $3::interval)"
PACK = "SELECT pack_files($1, catalogue_now() - $2::interval)"
PACK_CLAIMS = "SELECT pack_claims($1, $2, $3)"
PACK_CLUES = "SELECT * FROM pack_clues($1, $2, $3, $4, $5)"
ESTIMATES = "SELECT (SELECT reltuples FROM pg_class WHERE oid = name::regclass) FROM unnest($1::text[]) name"

LOOSE_TABLES = "dids", "file_states", "contents", "directory", "replica_notes", "claimed_paths", "loose_clues"
CLAIMS, FEWEST_CLAIMS = 10_000, 16  # In a transaction, and for which a run is written anew.
# Files that each lie in another pack take ten times as long as neighbours, and far longer on a cold disk.
FIRST_BATCH, LEAST_BATCH, BATCH_SECONDS = 256, 32, 0.25
QUICKLY_READ = 100_000  # Rows.
SURVEYED = 50_000  # Loose files. Datasets fill side by side, so the more, the fewer packs are written twice.
PASSES = 4  # Through the loose files, in the time after which a file is at rest.


async def pack(tx: Tx, ids: list[int], rest: timedelta) -> int:
    """Returns how many of the files had something to pack, and were free."""
    await tx.lock_alone(Gate.PACKING, [0])  # Erasures and detachments may follow each other without a gap.
    packed: int = await tx.value(PACK, ids, rest)
    return packed


async def _gently(db: Database, work: Work[T]) -> T:
    """It rests for as long as the work took, so it slows down when the catalogue does."""
    began = time.monotonic()
    outcome = await db.run(work)
    await asyncio.sleep(time.monotonic() - began)
    return outcome


async def _fewest(db: Database, rest: timedelta, loose: str, runs: str) -> int:
    """How many loose rows a run must gain to be written anew, or 0 if it is not worth a pass.

    Their keys fall at random, so at any size a few in a hundred would stay loose, and each pass would read them again.
    """
    if not rest:
        return 1
    rows, of_runs = await db.peek(lambda tx: tx.column(ESTIMATES, [loose, runs]))
    return FEWEST_CLAIMS if rows < QUICKLY_READ else int(rows >= FEWEST_CLAIMS * of_runs)


async def pack_claims(db: Database, rest: timedelta) -> None:
    """One pass through this cell's share of the directory. A claim never changes, so it needs no rest."""
    first, setting = -(2**63), db.grid[PACK_AFTER]
    fewest = await _fewest(db, rest, "directory", "directory_runs")
    while fewest and first is not None and db.grid[PACK_AFTER] == setting:
        first = await _gently(db, partial(_pack_claims, first=first, fewest=fewest))


async def _pack_claims(tx: Tx, first: int, fewest: int) -> int:
    following: int = await tx.value(PACK_CLAIMS, first, CLAIMS, fewest)
    return following


async def pack_clues(db: Database, rest: timedelta) -> None:
    """One pass through the clues that packing paths has left."""

    async def page(tx: Tx, first: Sequence[object]) -> Sequence[Any]:
        return await tx.rows(PACK_CLUES, *first, CLAIMS, fewest)

    following: Sequence[Any] = [("claim", 0, 0)]
    fewest = await _fewest(db, rest, "loose_clues", "clue_runs")
    while fewest and following:
        following = await _gently(db, partial(page, first=following[0]))


async def pack_idle(db: Database, rest: timedelta) -> int:
    """One pass through the loose files. It ends early if the setting is changed."""
    setting = db.grid[PACK_AFTER]
    after, packed, size = -1, 0, FIRST_BATCH
    while after is not None:
        after, idle = await db.read(partial(idle_after, after=after, rest=rest))
        start = 0
        while batch := idle[start : start + size]:
            began = time.monotonic()
            packed += await _gently(db, partial(pack, ids=batch, rest=rest))
            start += len(batch)
            slow = time.monotonic() - began > 2 * BATCH_SECONDS  # Half of that was the pause.
            size = max(size // 2, LEAST_BATCH) if slow else min(2 * size, MOST_HELD)
            if db.grid[PACK_AFTER] != setting:
                return packed
        if idle or after is None:
            await pack_clues(db, rest)
    return packed


async def idle_after(tx: Tx, after: int, rest: timedelta) -> tuple[int, list[int]]:
    [(last, idle)] = await tx.rows(IDLE, after, SURVEYED, rest)
    return last, idle


class Packer:
    """A daemon's step, which makes a pass when one is due."""

    def __init__(self, db: Database, one_pass: Callable[[Database, timedelta], Awaitable[object]]) -> None:
        self._db, self._one_pass, self._passed_at = db, one_pass, -math.inf

    async def pack_if_due(self) -> None:
        if (rest := self._db.grid[PACK_AFTER]) is None or self._db.grid.mixed:
            return
        if time.monotonic() - self._passed_at >= rest.total_seconds() / PASSES:
            await self._one_pass(self._db, rest)
            self._passed_at = time.monotonic()
