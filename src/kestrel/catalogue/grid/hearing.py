"""Hears the other cells that an owner needs in order to save data, so that their outages count towards no wait.

Each cell records them by its own clock. So outages that overlap count once, and no two clocks are compared.
A cell is as good as away, even to itself, while it gets no `receipts`.
"""

from collections.abc import Collection
from contextlib import suppress
from datetime import timedelta
from typing import NamedTuple

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Away, Glance, Retry, Tx, side_by_side
from kestrel.model.errors import KestrelError

SQL = statements_beside(__file__)

EVERY = 2.0  # Seconds.
BRIEF = timedelta(seconds=10)  # A shorter absence counts, as it does for a cell's own clock.
JITTER = timedelta(seconds=1)


class _Word(NamedTuple):
    revision: int
    uncounted: timedelta  # It grows by each outage, even one that nobody saw.
    reached: bool  # Its last receipt still counts.


async def _read(tx: Tx) -> _Word:
    [row] = await tx.rows(SQL.uncounted)
    return _Word(tx.grid.revision, *row)


async def _ask(glance: Glance, cell: int) -> _Word | None:
    with suppress(Away, KestrelError):  # One that is being restored or upgraded refuses.
        return await glance(cell, _read)
    return None


async def listen(db: Database) -> None:
    """The expirer's step. Two cells are as good as apart while one lacks a revision that the other had last time."""

    async def hear(cell: int, owed: int) -> None:
        word, ours = await _ask(db.glance, cell), db.grid.revision
        revisions = (ours, word.revision) if word else (ours,)
        uncounted = word.uncounted if word and word.reached and min(revisions) >= owed else None
        await db.peek(lambda tx: tx.execute(SQL.note, cell, uncounted, max(revisions), BRIEF, JITTER))

    if db.grid.cells:
        needed = await db.peek(lambda tx: tx.rows(SQL.needed, _others(tx)))
        await side_by_side(hear(*row) for row in needed)


async def is_current(tx: Tx) -> bool:
    """Whether this cell is sure to know of every pause of deletion and every suspension."""
    return not tx.grid.cell or _is_known(tx, await _ask(tx.glance, 0))


async def require_subscriptions(tx: Tx) -> None:
    """Before a collection is offered to them. A cell that was away may take calls before it has their changes."""
    if tx.grid.cell and not tx.knows_subscriptions:
        with suppress(Away, KestrelError):
            if await tx.glance(0, lambda first: first.value(SQL.subscriptions_changed, tx.grid.revision)):
                raise Retry("it has yet to get a change to the subscriptions")
        tx.knows_subscriptions = True


async def in_reach(tx: Tx, dids: Collection[int]) -> set[int]:
    """Those whose waits may end: every cell that they need answers, and `time_lost` has all its outages."""
    if dids and not (await _read(tx)).reached:
        return set()
    needs = await tx.rows(SQL.needs, list(dids), _others(tx)) if dids and tx.grid.cells else ()
    found = set(dids)
    words = await side_by_side(_ask(tx.glance, row["cell"]) for row in needs)
    for (_, away, uncounted, needing), word in zip(needs, words, strict=True):
        unrecorded = word and uncounted is not None and word.uncounted > uncounted + JITTER
        if away or unrecorded or not (word and word.reached and _is_known(tx, word)):
            found.difference_update(needing)
    return found


def _is_known(tx: Tx, word: _Word | None) -> bool:
    return word is not None and word.revision <= tx.grid.revision


def _others(tx: Tx) -> list[int]:
    return [cell for cell in tx.grid.cells if cell != tx.grid.cell]
