"""Finds the rules whose copies wait at a store that is full or keeps failing them, and that have others to go to.

Stores are chosen for a dataset as it is, often empty, so no choice can be sure of room for what it will become.
"""

from collections import defaultdict
from datetime import timedelta

from kestrel.catalogue.copies import space
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.policy import buffers, planning, quotas, room, rules
from kestrel.decisions import leaving, plans
from kestrel.model.rules import Grouping, Rule
from kestrel.model.settings import RELOCATE_AFTER
from kestrel.model.tasks import NO_ROOM, STUCK_AFTER
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

PATIENCE = timedelta(hours=1)
RETRIED_WITHIN = timedelta(minutes=2)  # A task that is seldom tried shows little of its store, however old it is.
SECOND_CHANCE = 10  # Times `RELOCATE_AFTER`, before a rule goes back to a store that it left.


async def stranded(tx: Tx) -> dict[int, set[int]]:
    """By rule: the stores that it is to leave or keep off."""
    left: dict[int, set[int]] = defaultdict(set)
    for rule, store in await _at_full_stores(tx):
        left[rule].add(store)
    for rule, store in await buffers.at(tx, leaving.hopeless(tx.grid, clock.now())):
        left[rule].add(store)
    wary = set()
    for rule, store, for_long in await _failing(tx):
        if store not in left[rule] and not for_long:  # The files may be at fault, and then fail everywhere.
            wary.add(rule)
        left[rule].add(store)
    found = map(rules.from_row, await tx.rows(SQL.live, list(left)) if left else ())
    return {
        rule.id: left[rule.id].union(rule.avoid if rule.id in wary else ())
        for rule in found
        if len(planning.placer_for(rule, tx.grid).stores) > rule.terms.copies
    }


async def _at_full_stores(tx: Tx) -> list[tuple[int, int]]:
    """Rules and stores. Queued deletions count as room, for a while. A cache is full only once it can evict no more."""
    now = clock.now()
    stores = {id_: store for id_, store in tx.grid.stores.items() if not store.in_downtime(now)}
    limited = [id_ for id_, store in stores.items() if store.limit is not None or store.is_full(now)]
    waiting = await tx.rows(SQL.waiting, limited, PATIENCE, NO_ROOM) if limited else []
    outlooks = {store: await space.outlook(tx, store) for store in {row["store"] for row in waiting}}
    found = []
    for rule, store, size, overdue, turned_away in waiting:
        free, going = outlooks[store]
        short = size > free + (0 if overdue else going) and (turned_away or not stores[store].cache)
        if short or stores[store].is_full(now):
            found.append((rule, store))
    return found


async def _failing(tx: Tx) -> list[tuple[int, int, bool]]:
    """Rules, the stores at which they fail in ways that trip no breaker, and whether that has gone on for very long."""
    grid, now = tx.grid, clock.now()
    if (patience := grid[RELOCATE_AFTER]) is None:
        return []
    copying = await tx.rows(SQL.failing, max(STUCK_AFTER, patience // RETRIED_WITHIN), NO_ROOM)
    return [
        (rule, id_, leaving.out_of_patience(grid, store, since, now, SECOND_CHANCE))
        for rule, id_, since in [*map(tuple, copying), *await buffers.failing(tx)]
        if (store := grid.stores.get(id_)) and leaving.out_of_patience(grid, store, since, now)
    ]


async def must_divide(tx: Tx, rule: Rule) -> bool:
    """Whether what the rule keeps together fits too few of its stores whole, though it would fit them file by file.

    That cannot be undone. So unless it is larger than those stores themselves, room gets some time to appear.
    """
    if rule.stores is None or rule.terms.locked or rule.terms.grouping is Grouping.NONE:
        return False
    if await planning.wider_than(tx, [rule.did], planning.MOST_REPLACED):
        return False
    if (unit := plans.merged((await planning.units_beneath(tx, [rule.did]))[rule.did])).files < 2:
        return False
    budget = (await quotas.budgets(tx, [rule.account], whole=True))[rule.account]
    free, evictable = await room.for_rule(tx, rule)
    placer = planning.placer_for(rule, tx.grid, free)
    placer.evictable = evictable
    usable = [
        id_
        for id_ in placer.stores
        if id_ in rule.stores or (id_ in placer.taking and id_ not in placer.unwell and budget.room(id_) > 0)
    ]
    dead = leaving.hopeless(tx.grid, clock.now()).intersection(rule.stores)
    if not leaving.fits_only_divided(placer, unit, usable, dead):
        return False
    if leaving.outgrows_capacities(placer, unit) or not all(map(unit.complete_at, dead)):
        return True
    return any(
        [await one.value(SQL.has_waited, rule.id, list(rule.avoid), PATIENCE) for one in await parts.of(tx, rule.did)]
    )
