"""Shares out the auditors' chores by store. Two auditors on one chore would do no harm."""

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx

SQL = statements_beside(__file__)


async def take(tx: Tx, chore: str, store: int, worker: int) -> bool:
    return bool(await tx.value(SQL.take, chore, store, worker))


async def keep_only(tx: Tx, chore: str, stores: list[int], worker: int) -> None:
    await tx.execute(SQL.keep_only, chore, stores, worker)
