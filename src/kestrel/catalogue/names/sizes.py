"""Keeps `collection_sizes`, which leads a search by length or bytes to the few collections that may match."""

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx

SQL = statements_beside(__file__)

FILL = "the sizes of collections"
AT_ONCE = 5000
COLUMNS = {"length": "files", "bytes": "bytes"}


def candidates(key: str, comparison: str) -> str:
    """A query, in which $1 is the scope."""
    return str(SQL.candidates).format(column=COLUMNS[key], comparison=comparison)


async def fold(tx: Tx) -> bool:
    """Returns whether there may be more. One does it at a time, or an older sum could be written last."""
    return await tx.try_lock(Gate.SIZES, 0) and bool(await tx.value(SQL.fold, AT_ONCE))


async def note_between(tx: Tx, after: int, last: int) -> None:
    await tx.execute(SQL.note_between, after, last)
    await fold(tx)
