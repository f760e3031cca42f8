"""Finds the rules whose copies wait at a store that is full or keeps failing them, and that have others to go to.

Stores are chosen for a dataset as it is, often empty, so no choice can be sure of room for what it will become.
"""

from collections import Counter, defaultdict
from dataclasses import replace
from datetime import timedelta

from kestrel.catalogue.copies import files, space
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.policy import buffers, piecemeal, planning, quotas, room, rules
from kestrel.decisions.placing import leaving, plans
from kestrel.decisions.placing.placement import Placer, Unit
from kestrel.model.rules import Grouping, Rule, divided
from kestrel.model.settings import RELOCATE_AFTER
from kestrel.model.tasks import NO_ROOM, STUCK_AFTER, UNFIT
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

PATIENCE = timedelta(hours=1)
RETRIED_WITHIN = timedelta(minutes=2)  # A task that is seldom tried shows little of its store, however old it is.
SECOND_CHANCE = 10  # Times `RELOCATE_AFTER`, before a rule goes back to a store that it left.
SAMPLE = 100  # Tasks at each store, whose files tell which datasets wait there.


async def stranded(tx: Tx) -> dict[int, set[int]]:
    """By rule: the stores that it is to leave or keep off."""
    left: dict[int, set[int]] = defaultdict(set)
    for rule, store in await _at_full_stores(tx):
        left[rule].add(store)
    for rule, store in await buffers.at(tx, leaving.hopeless(tx.grid, clock.of(tx.grid.cell).now())):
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
    now = clock.of(tx.grid.cell).now()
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
    grid, now = tx.grid, clock.of(tx.grid.cell).now()
    if (patience := grid[RELOCATE_AFTER]) is None:
        return []
    copying = await tx.rows(SQL.failing, max(STUCK_AFTER, patience // RETRIED_WITHIN), NO_ROOM, UNFIT)
    archiving = [(*row, False) for row in await buffers.failing(tx)]
    return [
        (rule, id_, leaving.out_of_patience(grid, store, since, now, SECOND_CHANCE))
        for rule, id_, since, unfit in [*map(tuple, copying), *archiving]
        if (store := grid.stores.get(id_)) and (unfit or leaving.out_of_patience(grid, store, since, now))
    ]


async def to_divide(tx: Tx, rule: Rule) -> set[int]:
    """The stores that it is leaving, and chose for something that fits too few whole, though it would file by file.

    That cannot be undone. So unless it is larger than the rule's stores themselves, room gets some time to appear.
    """
    if rule.terms.grouping is Grouping.NONE or not (units := await _waiting_units(tx, rule)):
        return set()
    budget = (await quotas.budgets(tx, [rule.account], whole=True))[rule.account]
    (placer, _), found = await _placer(tx, rule), set[int]()
    others = {id_ for id_ in placer.taking - placer.unwell if budget.room(id_) > 0}
    hopeless = leaving.hopeless(tx.grid, clock.of(tx.grid.cell).now())
    waited = [await t.value(SQL.has_waited, rule.id, list(rule.avoid), PATIENCE) for t in await parts.of(tx, rule.did)]
    for unit in (unit for unit in units if unit.files > 1 and divided(rule.moves).isdisjoint(unit.current)):
        dead = hopeless.intersection(unit.current)
        usable = others | (placer.stores.keys() & unit.current)
        if leaving.fits_only_divided(placer, unit, usable, dead) and (
            any(waited) or leaving.outgrows_capacities(placer, unit) or not all(map(unit.complete_at, dead))
        ):
            found.update(set(unit.current).intersection(rule.avoid))
    return found


async def _waiting_units(tx: Tx, rule: Rule) -> list[Unit]:
    """What the rule keeps together, with its stores. Of a container's datasets, some whose copies cannot be made."""
    if rule.stores is not None:
        return [replace(await _whole(tx, rule), current=rule.stores)]
    placed: dict[int, list[int]] = {}
    for part in await parts.of(tx, rule.did):
        queued = await part.rows(SQL.queued, rule.id, SAMPLE)
        sample = await files.look(part, [id_ for store, *_, ids in queued if store in rule.avoid for id_ in ids])
        asked = {(rule.id, dataset) for file in sample.values() for dataset in file.datasets}
        placed |= {dataset: stores for _, dataset, stores in await part.for_all(planning.SQL.placed, asked)}
    units = await planning.units_beneath(tx, placed) if placed else {}
    return [replace(own[0], current=placed[dataset]) for dataset, own in units.items()]


async def _whole(tx: Tx, rule: Rule) -> Unit:
    if not await planning.wider_than(tx, [rule.did], planning.MOST_REPLACED):
        return plans.merged((await planning.units_beneath(tx, [rule.did]))[rule.did])
    unit, (queued, _) = await piecemeal.as_one(tx, rule), await _queued(tx, rule)
    return replace(unit, present={store: max(0, unit.bytes - queued[store]) for store in unit.current})


async def _queued(tx: Tx, rule: Rule) -> tuple[Counter[int], set[int]]:
    """The bytes that it has yet to copy to each store, and the stores that have turned some away."""
    rows = [row for part in await parts.of(tx, rule.did) for row in await part.rows(SQL.queued, rule.id, 0)]
    sizes = sum((Counter({store: size}) for store, size, *_ in rows), Counter[int]())
    return sizes, {store for store, _, refused, _ in rows if refused}


async def _placer(tx: Tx, rule: Rule) -> tuple[Placer, dict[int, int]]:
    free, evictable = await room.for_rule(tx, rule)
    placer = planning.placer_for(rule, tx.grid, free)
    placer.evictable = evictable
    return placer, free


async def to_shed(tx: Tx, rule: Rule) -> dict[int, float] | None:
    """The shares of a divided rule's files that must leave its full stores. None while other copies are under way."""
    if rule.terms.copies == 1 or not (rule.each_file_alone or divided(rule.moves)):
        return {}
    queued, refusing = await _queued(tx, rule)
    if queued.keys() - refusing:
        return None
    lacking = Counter[int]()
    for id_ in (id_ for id_ in queued.keys() & tx.grid.stores.keys() if tx.grid.stores[id_].limit is not None):
        lacking[id_] = min(queued[id_], queued[id_] - sum(await space.outlook(tx, id_)))
    placer, free = await _placer(tx, rule)
    return leaving.shares_to_shed(placer, await _whole(tx, rule), +lacking, free)
