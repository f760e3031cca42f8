"""Finds the rules whose copies wait at a full store, and that have other stores to go to.

Stores are chosen for a dataset as it is, often empty, so no choice can be sure of room for what it will become.
"""

from collections import defaultdict
from datetime import timedelta

from kestrel.catalogue.copies import space
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import planning, rules

SQL = statements_beside(__file__)

PATIENCE = timedelta(hours=1)


async def stranded(tx: Tx) -> dict[int, set[int]]:
    """By rule: the stores that have no room for its waiting copies. Queued deletions count as room, for a while."""
    limited = [store.id for store in tx.grid.stores.values() if store.limit is not None]
    waiting = await tx.rows(SQL.waiting, limited, PATIENCE) if limited else []
    outlooks = {store: await space.outlook(tx, store) for store in {row["store"] for row in waiting}}
    full: dict[int, set[int]] = defaultdict(set)
    for rule, store, size, overdue in waiting:
        free, going = outlooks[store]
        if size > free + (0 if overdue else going):
            full[rule].add(store)
    found = map(rules.from_row, await tx.rows(SQL.live, list(full)) if full else ())
    return {
        rule.id: full[rule.id]
        for rule in found
        if len(planning.placer_for(rule.terms, tx.grid).stores) > rule.terms.copies
    }
