"""Tells each cell what the others have at the stores, so that it places copies by a store's whole free room."""

from collections import defaultdict
from collections.abc import Sequence
from operator import sub

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import room

SQL = statements_beside(__file__)


async def exchange(db: Database) -> None:
    """The steward's step. It needs only cell 0, where a silent cell's last tally stands."""
    if db.grid.cells:
        own = await db.peek(_tallies)
        [whole] = await db.cell(0).peek(lambda tx: tx.rows(SQL.exchange, db.grid.cell, *_columns(own)))
        sums = defaultdict[int, list[int]](lambda: [0] * 4, {store: rest for store, *rest in zip(*whole, strict=True)})
        for store, *figures in own:
            sums[store] = list(map(sub, sums[store], figures))
        others = [(store, *figures) for store, figures in sums.items() if any(figures)]
        await db.peek(lambda tx: tx.execute(SQL.keep, *_columns(others)))


def _columns(rows: Sequence[Sequence[int]]) -> list[list[int]]:
    return [[row[column] for row in rows] for column in range(5)]


async def _tallies(tx: Tx) -> list[tuple[int, int, int, int, int]]:
    stored = [(store, used, written, 0, files) for store, used, written, files in await tx.rows(SQL.own)]
    return stored + [(store, 0, 0, size, 0) for store, size in (await room.awaited(tx)).items()]
