"""How often each dataset's files have been read, and when last. That is kept at the dataset's home."""

from collections.abc import Collection
from datetime import datetime

from msgspec import Struct

from kestrel.catalogue.db.connections import for_everyone
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.cells import ID_BITS

SQL = statements_beside(__file__)

ROWS_A_FOLD = 2000
ROWS_A_JOURNEY = 500
_LAST_CELL = 2**31 - 1


class Reads(Struct):
    reads: int = 0
    read_at: datetime | None = None


class Popular(Struct):
    did: str
    reads: int
    read_at: datetime


class Note(Struct, array_like=True):
    """It counts only if its number is higher than any of its sender's that the cell has had."""

    cell: int
    sender: int
    number: int
    datasets: list[int]
    reads: list[int]
    at: datetime | None = None  # If not now.
    readers: list[int] | None = None  # Beside `datasets`: the account.


async def note(db: Database, one: Note) -> None:
    """One statement, which commits by itself. It only appends, so API processes never meet on a dataset's row."""
    with for_everyone(queue=False):
        await db.peek(
            lambda tx: tx.execute(SQL.note, one.sender, one.number, one.datasets, one.reads, one.at, one.readers)
        )


async def any_noted(tx: Tx) -> bool:
    return bool(await tx.value(SQL.any_noted, tx.grid.cell))


async def fold(tx: Tx) -> tuple[int, bool]:
    """Adds up the oldest notes. Returns the number of their datasets, and whether more may be waiting."""
    [(datasets, rows)] = await tx.rows(SQL.fold, ROWS_A_FOLD, tx.grid.cell, ID_BITS)
    return datasets, rows == ROWS_A_FOLD


async def exchange(db: Database) -> bool:
    """Leaves other cells' reads in cell 0, and fetches this one's. Returns whether more may be waiting."""
    own = db.grid.cell

    async def swap(tx: Tx) -> bool:
        first = await tx.at(0)
        leaving = await tx.rows(SQL.set_out, 0, _LAST_CELL, own, ROWS_A_JOURNEY)
        coming = await first.rows(SQL.set_out, own, own, 0, ROWS_A_JOURNEY)
        await first.for_all(SQL.arrive, map(tuple, leaving))
        await tx.for_all(SQL.arrive, map(tuple, coming))
        return ROWS_A_JOURNEY in (len(leaving), len(coming))

    if not own or db.cell(0).silent:
        return False
    due = await db.peek(lambda tx: tx.value(SQL.any_travelling, 0, _LAST_CELL))
    due = due or await db.cell(0).peek(lambda tx: tx.value(SQL.any_travelling, own, own))
    return bool(due) and await db.run(swap)


async def of(tx: Tx, ids: Collection[int]) -> list[Reads]:
    """Of datasets whose home is this cell, in their order."""
    found = {id_: Reads(*figures) for id_, *figures in await tx.rows(SQL.of, list(ids))}
    return [found.get(id_, Reads()) for id_ in ids]


async def most_read(tx: Tx, scope: str | None, most: int) -> list[Popular]:
    rows = await (tx.rows(SQL.most_read_in, most, scope) if scope else tx.rows(SQL.most_read, most))
    return [Popular(*row) for row in rows]
