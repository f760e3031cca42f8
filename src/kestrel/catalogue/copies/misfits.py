"""Files for which a cache was emptied in vain. Every mover must know of them, or each would empty it again."""

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.placing.leaving import REMEMBERED_FOR

SQL = statements_beside(__file__)


async def note(tx: Tx, store: int, file: int, stayed: int) -> None:
    await tx.execute(SQL.note, store, file, stayed, REMEMBERED_FOR)


async def renew(tx: Tx, store: int, file: int) -> int | None:
    """The bytes that stayed in the cache, if the file is one."""
    stayed: int | None = await tx.value(SQL.renew, store, file, REMEMBERED_FOR)
    return stayed


async def forget(tx: Tx, store: int, file: int) -> None:
    await tx.execute(SQL.forget, store, file)
