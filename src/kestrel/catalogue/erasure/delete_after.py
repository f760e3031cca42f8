"""The order of a rule that says "delete after". It lies on the rule until that expires, and lapses like any other."""

from collections import defaultdict
from collections.abc import Collection, Sequence
from itertools import chain, zip_longest

import asyncpg
import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import ended_rules, orders, recording, subjects
from kestrel.decisions.deletion.ending import Order
from kestrel.model.events import Event

SQL = statements_beside(__file__)


async def review(tx: Tx, dids: Collection[int]) -> None:
    await _in_force(tx, await tx.rows(SQL.take_on, list(dids)))


async def take_over(tx: Tx, expired: Collection[int]) -> None:
    """Makes erasures of the orders of rules that have just expired.

    The rules count among those that the erasure ended, so that it keeps their tape copies and an undo has them.
    """
    records = defaultdict(list)
    standing = await _in_force(tx, await tx.rows(SQL.among, list(expired)))
    for row, order in reversed(standing):
        did, person = row["did"], row["order_person"]
        records[did].append(recording.Record(did, order, person))
        tx.events.append(
            Event("erasure.asked", did, row["uuid"], detail="its rule said to delete it by now", actor=person)
        )
    for one_of_each in zip_longest(*records.values()):
        await recording.give(tx, filter(None, one_of_each))
    ended = await ended_rules.remember(tx, [row for row, _ in standing])
    for rule in chain(*ended.values()):
        rule.ended_by = (rule.order.serial,) if rule.order else ()
    await tx.for_all(SQL.add_ended, ((did, msgspec.json.encode(kept).decode()) for did, kept in ended.items()))


async def _in_force(tx: Tx, taken: Sequence[asyncpg.Record]) -> list[tuple[asyncpg.Record, Order]]:
    """The other rules stop erasing."""
    given = await orders.of_rules(tx, [row["id"] for row in taken])
    found = await subjects.load(tx, {row["did"] for row in taken})
    standing = []
    for row in taken:
        if why := orders.Case(found.get(row["did"]), given[row["id"]]).verdict.void:
            tx.defer(SQL.disarm, [(row["id"],)])
            tx.events.append(Event("erasure.lapsed", row["did"], row["uuid"], detail=why))
        else:
            standing.append((row, given[row["id"]]))
    return standing
