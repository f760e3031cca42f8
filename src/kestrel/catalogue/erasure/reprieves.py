"""Keeps a restore from erasing what was spared since its backup."""

from datetime import datetime
from typing import NamedTuple
from uuid import UUID

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author
from kestrel.model.names import Did

SQL = statements_beside(__file__)


class Order(NamedTuple):
    """An erasure that is not final, or a rule that says "delete after"."""

    id: int
    begins: datetime | None  # None once it has begun.


Orders = dict[tuple[Did, UUID | None], Order]  # By DID and rule.


class Newer(NamedTuple):
    """What the replaced catalogue says."""

    alive: set[Did]
    orders: Orders
    waits: dict[int, list[str]]  # Of the erasures that have begun.


async def orders(tx: Tx) -> Orders:
    return {(Did(scope, name), rule): Order(*rest) for scope, name, rule, *rest in await tx.rows(SQL.orders)}


async def read(tx: Tx, older: Orders) -> Newer:
    alive, found = await dids.find(tx, (did for did, _ in older)), await orders(tx)
    return Newer(set(alive), found, await erasures.obstacles(tx, [one.id for one in found.values() if not one.begins]))


async def repeat(tx: Tx, older: Orders, newer: Newer) -> list[str]:
    """Calls off each order that was undone, put off, or held up by something that the backup lacks. Returns which."""
    notes = []
    for (did, rule), order in older.items():
        if await _stands(tx, did, rule, order, newer):
            continue
        if rule:
            await tx.execute(SQL.disarm, rule)
            notes.append(f"{did} was spared since the backup, so rule {rule.hex} no longer erases it.")
        else:
            undone = await erasures.undo(tx, did, Author(0, admin=True))
            notes.append(f"{did} was spared since the backup, so it is no longer to be erased.")
            notes += [f"{did} could not get back its rule for {refusal}" for refusal in undone.refused_rules]
    return notes


async def _stands(tx: Tx, did: Did, rule: UUID | None, order: Order, newer: Newer) -> bool:
    if did not in newer.alive:
        return True
    if (erasure := newer.orders.get((did, None))) and not erasure.begins:
        waits = set(newer.waits.get(erasure.id, []))
        return not waits or waits.issubset((await erasures.obstacles(tx, [order.id])).get(order.id, []))
    same = newer.orders.get((did, rule))
    return bool(same and same.begins and order.begins and same.begins <= order.begins)
