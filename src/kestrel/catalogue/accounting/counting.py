"""Counts one cell's usage now and then, from its running totals, and keeps each day's last figures."""

import asyncio
import time
from collections import defaultdict
from datetime import UTC, datetime, timedelta
from functools import partial
from itertools import product

import asyncpg

from kestrel.catalogue.db import outbox
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.accounting import ALL, Holder, start_of
from kestrel.model.settings import USAGE_KEEP

SQL = statements_beside(__file__)

PAGE = 5000  # Rows of the table that is walked.
REST = 4  # After a page, for so many times as long as it took.
PAUSE_A_PAGE, LONGEST_PAUSE = timedelta(seconds=10), timedelta(hours=6)  # Between counts.
PAUSE_A_FIGURE, MOST_FOR_FIGURES = timedelta(seconds=0.25), timedelta(minutes=2)  # Where that is longer.
CLAIM = timedelta(seconds=30)  # After which another expirer takes over.
_FOR_EVER = timedelta(days=100 * 365)
Walk = tuple[str, list[str]]  # A statement, and the kinds of counter that it reads.
_WALKS: dict[Holder, list[Walk]] = {
    "store": [(SQL.page + SQL.of_stores, ["stored"])],
    "account": [(SQL.page + SQL.of_accounts, ["usage", "held", "fresh"])],
    "scope": [(SQL.page + SQL.of_datasets, ["present"]), (SQL.of_shared_files, []), (SQL.of_lone_files, [])],
}

Figures = dict[tuple[str, str], tuple[int, int]]  # By store and name: files and bytes.


async def count_if_due(db: Database, kind: Holder) -> None:
    if await db.peek(lambda tx: tx.value(SQL.claim, kind, CLAIM)):
        await count(db, kind)


async def count(db: Database, kind: Holder) -> None:
    """The pause until the next grows with the rows that were read, so that counting stays a small part of the work."""
    figures: Figures = defaultdict(lambda: (0, 0))
    began, pages = await db.read(Tx.now), 1
    for walk in _WALKS[kind]:
        after: int | None = 0
        while after is not None:
            started = time.monotonic()
            rows = await db.read(partial(_page, walk, after))
            for _, store, name, files, size in rows:
                for key in product((store, ALL), (name, ALL)) if store and name else ():
                    figures[key] = figures[key][0] + files, figures[key][1] + size
            if (after := rows[0][0]) is not None:
                pages += 1
                await asyncio.sleep(min(REST * (time.monotonic() - started), 5))
                await db.peek(lambda tx: tx.execute(SQL.keep_claim, kind, CLAIM))
    # Files can become shared between two walks.
    figures = {key: (max(0, files), max(0, size)) for key, (files, size) in figures.items()}
    pause = max(min(pages * PAUSE_A_PAGE, LONGEST_PAUSE), min(len(figures) * PAUSE_A_FIGURE, MOST_FOR_FIGURES))
    await db.run(partial(_record, kind=kind, figures=figures, began=began, pause=pause), long=True)


async def _page(walk: Walk, after: int, tx: Tx) -> list[asyncpg.Record]:
    statement, kinds = walk
    return await tx.rows(statement, after, PAGE, *([kinds] if kinds else []))


async def _record(tx: Tx, kind: Holder, figures: Figures, began: datetime, pause: timedelta) -> None:
    """Only changes are written, so a day with no count has the figures of the day before."""
    if not await tx.value(SQL.counted, kind, began, pause):
        return
    timeline = tx.grid.timeline
    midnight = timeline.from_wall(start_of(timeline.to_wall(began).astimezone(UTC).date()))
    columns = [[pair[index] for pair in pairs] for pairs in (figures.keys(), figures.values()) for index in (0, 1)]
    await tx.execute(SQL.record, kind, began, midnight, *columns)


async def trim(tx: Tx) -> None:
    oldest = await tx.now() - min(tx.grid[USAGE_KEEP], _FOR_EVER)
    await tx.execute(SQL.trim, oldest, tx.grid.timeline.to_wall(oldest).astimezone(UTC).date())
    await outbox.forget_senders(tx)
