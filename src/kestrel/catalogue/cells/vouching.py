"""After a start, a directory denies and grants no name until every cell has vouched for it.

A disk can only be put back while its server is down. See journal/vouching.md. Any step may be repeated, by anyone.
"""

from collections.abc import Collection
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import asyncpg

from kestrel.catalogue.cells import setbacks
from kestrel.catalogue.db import verdicts
from kestrel.catalogue.db.database import Database, Work, side_by_side
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx

SQL = statements_beside(__file__)


class Behind(NamedTuple):
    cell: int
    witness: int

    def __str__(self) -> str:
        return (
            f"Cell {self.cell} has gone back behind cell {self.witness}, and is closed. "
            f"Restore it with: kestrel restore FOLDER --cell {self.cell}"
        )


class Outcome(NamedTuple):
    """With neither, all is vouched for."""

    awaited: int | None = None
    behind: Behind | None = None


async def begin(tx: Tx) -> None:
    """In a cell that has yet to give a claim, and so has forgotten none."""
    await tx.execute(SQL.note, None)


async def forget(tx: Tx) -> None:
    """In a cell that has been restored, whose rows are of another time."""
    await tx.execute(SQL.forget)


async def vouch(first: Database, close: Work[None]) -> Outcome:
    """One try for each directory cell that needs it. One that has gone back is closed.

    Cell 0 comes first, even if it has no names, since it says which cells there are and which have the directory.
    The others wait for the cell that it waits for, so that their callers are told which that is.
    """
    if not await first.commits_promptly():
        return Outcome(awaited=0)
    if (outcome := await _vouch_for(first, 0, close)).behind or outcome.awaited == 0:
        return outcome
    others = [cell.id for cell in first.grid.cells.values() if cell.id and cell.directory]
    outcomes = await side_by_side(_vouch_for(first, cell, _leave_open, outcome.awaited) for cell in others)
    if behind := next((one.behind for one in outcomes if one.behind), None):
        # Only now, since each is also read for the others. Its restore finds any other that has gone back.
        return await _vouch_for(first, behind.cell, close, outcome.awaited)
    return max([outcome, *outcomes], key=lambda one: one.awaited is not None)


async def _leave_open(tx: Tx) -> None:
    """It is not vouched for, so it makes and denies no name meanwhile."""


async def _vouch_for(first: Database, cell: int, close: Work[None], away: int | None = None) -> Outcome:
    if not await (directory := first.cell(cell)).commits_promptly():
        return Outcome(awaited=cell)
    [(start, awaited)] = await directory.read(lambda tx: tx.rows(SQL.this_start))
    if awaited is None:
        return Outcome()
    share = await setbacks.share_of(first, cell)
    others = [first.cell(one) for one in first.grid.cells if one != cell]
    prompt = await side_by_side(one.commits_promptly() for one in others)
    absent = [one.grid.cell for one, answers in zip(others, prompt, strict=True) if not answers]
    absent += [] if away is None else [away]
    if not absent:
        await side_by_side(_enter(one, cell, start) for one in (directory, *others))
    found = await side_by_side(setbacks.traces(one, share) for one in others if one.grid.cell not in absent)
    return await directory.run(partial(_judge, start=start, found=found, absent=absent, close=close))


async def _enter(db: Database, cell: int, start: str) -> None:
    """Waits for the names that are being made in that one. Later ones are made on no claim of an earlier start."""

    async def work(tx: Tx) -> None:
        await tx.lock_alone(Gate.CLAIMS, [0])
        await tx.execute(SQL.enter, cell, start)

    for branch in await db.read(lambda tx: verdicts.prepared(tx.connection)):  # No steward may be running yet.
        with suppress(asyncpg.LockNotAvailableError):
            await verdicts.settle(db.reach, branch)
    await db.run(work)


async def _judge(
    tx: Tx, start: str, found: Collection[setbacks.Traces], absent: Collection[int], close: Work[None]
) -> Outcome:
    for theirs in found:
        if await setbacks.lacks(tx, theirs):
            await close(tx)
            return Outcome(behind=Behind(tx.grid.cell, theirs.cell))
    if await tx.value(SQL.this_start) != start:  # It has started again since the cells were read.
        return Outcome(awaited=tx.grid.cell)
    await tx.execute(SQL.note, awaited := min(absent, default=None))
    return Outcome(awaited)
