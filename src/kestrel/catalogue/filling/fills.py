"""Does a cell's fills, one after the other. Any number of processes may, and any of them may die.

All that is known of a fill is its row, so it goes on after a failover, and goes back with a restore.
"""

import asyncio
import time

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.filling import backfills, indexes
from kestrel.model.measures import Fill

SQL = statements_beside(__file__)


async def left(tx: Tx) -> list[Fill]:
    return [Fill(tx.grid.cell, *row) for row in await tx.rows(SQL.left)]


async def advance(db: Database) -> bool:
    """One batch or one index. Returns whether there may be more to do at once."""
    if not (first := await db.peek(lambda tx: tx.row(SQL.first))):
        return False
    if first["definition"] is None:
        return await db.run(lambda tx: _batch(tx, first["id"]))
    if built := await indexes.build(db, first["name"], first["relation"], first["definition"]):
        await db.run(lambda tx: _index_done(tx, first["id"], first["name"]))
    return built


async def advance_gently(db: Database) -> bool:
    """The expirer's step. It rests for as long as a batch took, so it slows down when the catalogue does."""
    began = time.monotonic()
    if more := await advance(db):
        await asyncio.sleep(min(time.monotonic() - began, 5))
    return more


async def finish(db: Database) -> None:
    """Returns once this cell has none left. It helps, so no daemon need run."""
    while await db.read(lambda tx: tx.row(SQL.first)):
        if not await advance(db):
            await asyncio.sleep(0.2)


async def _batch(tx: Tx, id_: int) -> bool:
    if not (row := await tx.row(SQL.take, id_)):
        return False
    backfill = backfills.ALL[row["name"]]
    page = SQL.page.format(key=backfill.key, relation=row["relation"])
    [(last, rows)] = await tx.rows(page, row["after"], backfill.rows)
    if last is None:
        await _done(tx, id_)
    else:
        await backfill.work(tx, row["after"], last)
        await tx.execute(SQL.go_on, id_, last, rows)
    return True


async def _index_done(tx: Tx, id_: int, name: str) -> None:
    if await tx.value(indexes.SQL.is_valid, name):  # A failover may have lost it.
        await _done(tx, id_)


async def _done(tx: Tx, id_: int) -> None:
    async with tx.impatient():
        await tx.execute(SQL.finish, id_)
