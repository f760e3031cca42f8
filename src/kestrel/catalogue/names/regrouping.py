"""Keeps readers of totals apart from crossings that change members, whose cells commit one after the other.

Each side shares a gate of its own, and then sees that nobody has the other's. So readers hold up no reader, and changes
no change. A reader never queues, so a stranded branch stops only the readers above it. Changes can overlap without end,
so a reader that has met one makes a gap between them. See journal/whole-answers.md.
"""

import asyncio
import time
from collections.abc import Mapping
from itertools import starmap

from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Gate, Retry, Tx, side_by_side

SQL = statements_beside(__file__)

CLOSED_FOR = 0.15  # Seconds. Less than a crossing waits for a lock, so a stranded branch makes no other start again.


def note(tx: Tx, collections: set[int]) -> None:
    """This work changes their members."""
    if tx.crossing:
        tx.crossing.regrouped |= collections


async def await_readers(tx: Tx) -> None:
    """Once the work has reached all its cells. Until it commits, no reader begins above what it has changed."""
    assert tx.crossing
    if len(members := tx.crossing.members) > 1 and (ids := list(tx.crossing.regrouped)):
        await side_by_side(_pass(member, Gate.TURNSTILE, ids) for member in members)
        await side_by_side(_await_readers(member, ids) for member in members)


async def _await_readers(tx: Tx, ids: list[int]) -> None:
    await tx.lock(Gate.REGROUPING, ids, shared=True)
    await _pass(tx, Gate.TOTALLING, ids)


async def _pass(tx: Tx, gate: Gate, ids: list[int]) -> None:
    # Going back to the savepoint gives the readers' gates up again.
    passing = SQL.pass_above.replace("$1", f"{gate:d}").replace("$2", f"'{array_text(ids)}'")
    await tx.connection.execute(f"SAVEPOINT passing; {passing}; ROLLBACK TO passing; RELEASE passing")


async def make_a_gap(shares: Mapping[Tx, list[int]]) -> None:
    """Holds new changes beneath these back, and gives those that are committing a moment. It only helps `keep_out`."""

    async def is_busy(part: Tx, ids: list[int]) -> bool:
        return bool(await part.value(SQL.taken, Gate.REGROUPING, ids))

    await side_by_side(part.value(SQL.try_share, Gate.TURNSTILE, ids) for part, ids in shares.items())
    until = time.monotonic() + CLOSED_FOR
    while any(await side_by_side(starmap(is_busy, shares.items()))) and time.monotonic() < until:
        await asyncio.sleep(0.005)


async def keep_out(part: Tx, ids: list[int]) -> None:
    """Until this transaction ends, no crossing that changes members beneath these is half committed here."""
    if not await part.value(SQL.try_share, Gate.TOTALLING, ids) or await part.value(SQL.taken, Gate.REGROUPING, ids):
        raise Retry("a change to the collection's members is being committed")
