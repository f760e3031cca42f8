"""Finds the rules whose copies wait at a full store, and that have other stores to go to.

Stores are chosen for a dataset as it is, often empty, so no choice can be sure of room for what it will become.
"""

from collections import defaultdict
from collections.abc import Collection
from datetime import timedelta

from kestrel.catalogue.copies import space
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import planning, quotas, room, rules
from kestrel.model.rules import Grouping, Rule
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

PATIENCE = timedelta(hours=1)


async def stranded(tx: Tx) -> dict[int, set[int]]:
    """By rule: the stores that have no room for its waiting copies. Queued deletions count as room, for a while."""
    refusing = {store.id for store in tx.grid.stores.values() if store.is_full(clock.now())}
    limited = [store.id for store in tx.grid.stores.values() if store.limit is not None or store.id in refusing]
    waiting = await tx.rows(SQL.waiting, limited, PATIENCE) if limited else []
    outlooks = {store: await space.outlook(tx, store) for store in {row["store"] for row in waiting}}
    full: dict[int, set[int]] = defaultdict(set)
    for rule, store, size, overdue in waiting:
        free, going = outlooks[store]
        if store in refusing or size > free + (0 if overdue else going):
            full[rule].add(store)
    found = map(rules.from_row, await tx.rows(SQL.live, list(full)) if full else ())
    return {
        rule.id: full[rule.id]
        for rule in found
        if len(planning.placer_for(rule.terms, tx.grid).stores) > rule.terms.copies
    }


async def must_divide(tx: Tx, rule: Rule, full: Collection[int]) -> bool:
    """Whether what the rule keeps together fits too few of its stores whole, though it would fit them file by file.

    That cannot be undone. So unless it is larger than those stores themselves, room gets some time to appear.
    """
    if rule.stores is None or rule.terms.locked or rule.terms.grouping is Grouping.NONE:
        return False
    if await planning.wider_than(tx, [rule.did], planning.MOST_REPLACED):
        return False
    units = (await planning.units_beneath(tx, [rule.did]))[rule.did]
    if not units or (unit := max(units, key=lambda one: one.bytes)).files < 2:
        return False
    budget = (await quotas.budgets(tx, [rule.account]))[rule.account]
    allowed = planning.placer_for(rule.terms, tx.grid).stores
    usable = [one for id_, one in allowed.items() if id_ in rule.stores or (one.takes_rules and budget.room(id_) > 0)]
    left, size, copies = (await room.read(tx, [rule.did])).left_for(rule.did), unit.bytes, rule.terms.copies
    shares = [min(size, max(0, left.get(one.id, size)) + unit.present.get(one.id, 0)) for one in usable]
    if shares.count(size) >= copies or sum(shares) < size * copies:
        return False
    large_enough = sum(one.limit is None or one.limit >= size for one in allowed.values())
    return large_enough < copies or bool(await tx.value(SQL.has_waited, rule.id, list(full), PATIENCE))
