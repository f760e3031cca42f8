"""Tells each cell what the others have at the stores, so that it places copies by a store's whole free room."""

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import room

SQL = statements_beside(__file__)


async def exchange(db: Database) -> None:
    """The steward's step. It needs only cell 0, where a silent cell's last tally stands."""
    if db.grid.cells:
        own = await db.peek(_tallies)
        others = await db.cell(0).peek(lambda tx: tx.value(SQL.exchange, db.grid.cell, own))
        await db.peek(lambda tx: tx.execute(SQL.keep, *([row[column] for row in others] for column in range(5))))


async def _tallies(tx: Tx) -> list[tuple[int, int, int, int, int]]:
    stored = [(store, used, written, 0, files) for store, used, written, files in await tx.rows(SQL.own)]
    return stored + [(store, 0, 0, size, 0) for store, size in (await room.awaited(tx)).items()]
