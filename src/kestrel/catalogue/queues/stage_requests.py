"""The record of the requests that are open at tape stores."""

from collections.abc import Collection
from datetime import timedelta
from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues.workers import SILENCE

SQL = statements_beside(__file__)

TRIED_FOR = timedelta(days=30)  # A request that a store will not end has run out by then.


class Staging(NamedTuple):
    store: int
    id: str


async def add(tx: Tx, staging: Staging, worker: int) -> None:
    await tx.execute(SQL.add, *staging, worker)


async def unattended(tx: Tx, worker: int) -> dict[Staging, bool]:
    """Those that no other live worker has, and whether each is too old to be worth another try."""
    return {Staging(store, id_): old for store, id_, old in await tx.rows(SQL.unattended, worker, SILENCE, TRIED_FOR)}


async def drop(tx: Tx, stagings: Collection[Staging]) -> None:
    await tx.for_all(SQL.drop, sorted(stagings))
