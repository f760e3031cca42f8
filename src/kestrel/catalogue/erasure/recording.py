"""Records orders. One has the DID's row in `erasures`, and the others are queued behind it."""

from collections.abc import Collection, Iterable
from datetime import datetime
from math import inf
from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.decisions.deletion.ending import Order

SQL = statements_beside(__file__)


class Record(NamedTuple):
    did: int
    order: Order
    person: str | None
    held_at: int | None = None
    window_from: datetime | None = None  # If its window is open already.
    window_until: datetime | None = None


async def give(tx: Tx, records: Iterable[Record]) -> dict[int, datetime | None]:
    """For held copies, late files and "delete after". They go before a lifetime, and behind an erasure that has begun.

    Returns those that are new, each with the time of its next step unless it is queued. A DID may come once.
    """
    rows = {
        did: (did, order.account, order.giver.account, person, order.cause,
              None if order.serial == inf else order.serial, *rest)
        for did, order, person, *rest in records
    }  # fmt: skip
    if not rows:
        return {}
    await step_back(tx, rows)
    new: dict[int, datetime | None] = {row[0]: row[1] for row in await tx.for_all(SQL.record, rows.values())}
    if behind := list(rows.keys() - new.keys()):
        if await tx.value(SQL.any_to_come, behind):
            raise Retry("it was given a lifetime meanwhile")
        new |= {did: None for (did,) in await tx.for_all(SQL.queue, (rows[did][:7] for did in behind))}
        await drop_repeated(tx, behind)
    return new


async def step_back(tx: Tx, dids: Collection[int], *, even_if_begun: bool = False) -> None:
    """The caller must then put other orders in their places."""
    await tx.execute(SQL.step_back, list(dids), even_if_begun)


async def drop_repeated(tx: Tx, dids: list[int]) -> None:
    await tx.execute(SQL.drop_repeated, dids)
