"""Records the orders that give way to an erasure that has begun: for held copies, late files and "delete after"."""

from collections.abc import Iterable
from datetime import datetime
from math import inf
from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.ending import Order

SQL = statements_beside(__file__)


class Record(NamedTuple):
    did: int
    order: Order
    person: str | None
    held_at: int | None = None
    window_from: datetime | None = None  # If its window is open already.
    window_until: datetime | None = None


async def unless_begun(tx: Tx, records: Iterable[Record]) -> dict[int, datetime]:
    """Returns those that it has recorded, each with the time of its next step. A DID may come once."""
    rows = (
        (did, order.account, order.giver.account, person, order.cause, None if order.serial == inf else order.serial,
         *rest)
        for did, order, person, *rest in records
    )  # fmt: skip
    return {row[0]: row[1] for row in await tx.for_all(SQL.record, rows)}
