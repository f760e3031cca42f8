"""How often each dataset's files have been read, and when last. That is kept at the dataset's home."""

from collections.abc import Collection, Mapping
from datetime import datetime

from msgspec import Struct

from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Tx

SQL = statements_beside(__file__)

DATASETS_A_ROW = 1000
ROWS_A_FOLD = 100


class Reads(Struct):
    reads: int = 0
    read_at: datetime | None = None


class Popular(Struct):
    did: str
    reads: int
    read_at: datetime


async def note(tx: Tx, by_dataset: Mapping[int, int]) -> None:
    """It only appends, so API processes never meet on a popular dataset's row."""
    ids, counts = list(by_dataset), list(by_dataset.values())
    pieces = (slice(start, start + DATASETS_A_ROW) for start in range(0, len(ids), DATASETS_A_ROW))
    await tx.for_all(SQL.note, ((array_text(ids[piece]), array_text(counts[piece])) for piece in pieces))


async def any_noted(tx: Tx) -> bool:
    return bool(await tx.value(SQL.any_noted))


async def fold(tx: Tx) -> tuple[int, bool]:
    """Adds up the oldest notes. Returns the number of their datasets, and whether more may be waiting."""
    [(datasets, rows)] = await tx.rows(SQL.fold, ROWS_A_FOLD)
    return datasets, rows == ROWS_A_FOLD


async def of(tx: Tx, ids: Collection[int]) -> list[Reads]:
    """Of datasets whose home is this cell, in their order."""
    found = {id_: Reads(*figures) for id_, *figures in await tx.rows(SQL.of, list(ids))}
    return [found.get(id_, Reads()) for id_ in ids]


async def most_read(tx: Tx, scope: str | None, most: int) -> list[Popular]:
    rows = await (tx.rows(SQL.most_read_in, most, scope) if scope else tx.rows(SQL.most_read, most))
    return [Popular(*row) for row in rows]
