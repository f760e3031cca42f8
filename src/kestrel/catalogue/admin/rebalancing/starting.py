"""Gives rules their new stores. The evaluator then moves the locks, and keeps each old one until its new copy is there.

Lock order: as in `policy.revision`, with the rules by id.
"""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import replace
from functools import partial
from operator import itemgetter

from kestrel.catalogue.admin.rebalancing.choosing import Moving
from kestrel.catalogue.db.database import Work
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.policy import moves, pending, placements, planning, quotas, revision
from kestrel.decisions.placing import moving, plans
from kestrel.decisions.placing.plans import Plan
from kestrel.decisions.placing.rebalancing import Choice
from kestrel.model.errors import InsufficientAccountLimit, UnsupportedOperation
from kestrel.model.events import Event
from kestrel.model.rules import Reason, Rule

AT_ONCE = 20  # Bundles.
NOTE = """
    INSERT INTO rebalanced (store, did, rule, files, bytes)
    SELECT * FROM unnest($1::int[], $2::bigint[], $3::bigint[], $4::bigint[], $5::bigint[])
    ON CONFLICT (store, did, rule) DO UPDATE SET files = excluded.files, bytes = excluded.bytes"""
CHANGED = "The rules or stores changed while the rebalance was planned. Nothing was changed, so try again."


async def start(
    write: Callable[[Work[None], Sequence[Moving]], Awaitable[None]], source: int, chosen: Sequence[Moving]
) -> list[Moving]:
    """Returns those that have begun. One whose rules or quota have changed since it was chosen is left as it is."""
    if len(chosen) <= AT_ONCE:
        try:
            await write(partial(_start, source=source, chosen=chosen), chosen)
            return list(chosen)
        except (UnsupportedOperation, InsufficientAccountLimit):
            if len(chosen) == 1:
                return []
    half = len(chosen) // 2
    return await start(write, source, chosen[:half]) + await start(write, source, chosen[half:])


async def _start(tx: Tx, source: int, chosen: Sequence[Moving]) -> None:
    await _keep_apart(tx, chosen)
    by_rule: dict[int, list[tuple[Choice, int]]] = defaultdict(list)
    for bundle, store in chosen:
        for choice in bundle.choices:
            by_rule[choice.rule.id].append((choice, store))
    for id_, own in sorted(by_rule.items()):
        await _move(await parts.home(tx, id_), source, own)
    notes = {}
    for bundle, _ in chosen:
        first, *others = sorted((source, choice.did, choice.rule.id) for choice in bundle.choices)
        notes[first] = bundle.files, bundle.bytes
        notes |= dict.fromkeys(others, (0, 0))
    await tx.for_all(NOTE, sorted((*key, *size) for key, size in notes.items()))


async def _keep_apart(tx: Tx, chosen: Sequence[Moving]) -> None:
    """Invariant: no rule that keeps any of a bundle's files has chosen its new store, or does before the commit."""
    claims, rules = set[tuple[int, int]]().union(*(bundle.claims for bundle, _ in chosen)), dict[int, Rule]()
    for home, ids in (await parts.by_home(tx, {id_ for id_, _ in claims}, int)).items():
        rules |= {rule.id: rule for rule in await moves.take(home, ids)}
    stores = {(id_, did): rules[id_].stores or () for id_, did in claims if id_ in rules}
    for home, own in (await parts.by_home(tx, (one for one in stores if not stores[one]), itemgetter(1))).items():
        stores |= {(id_, did): found for id_, did, found in await home.for_all(planning.SQL.placed, own)}
    if any(to in stores.get(claim, ()) for bundle, to in chosen for claim in bundle.claims):
        raise UnsupportedOperation(CHANGED)


async def _move(tx: Tx, source: int, own: Sequence[tuple[Choice, int]]) -> None:
    seen, to = own[0][0].rule, {store for _, store in own}
    rule = await revision.take(tx, seen.id)
    if not rule or rule.paused or (rule.terms, rule.account, rule.stores) != (seen.terms, seen.account, seen.stores):
        raise UnsupportedOperation(CHANGED)
    if source in tx.grid.closed or not to <= tx.grid.index.matching(rule.terms.expression) - tx.grid.closed:
        raise UnsupportedOperation(CHANGED)
    earlier = await quotas.cancel_in_all_parts(tx, rule)
    new = {choice.did: choice.with_one_swapped(source, store) for choice, store in own}
    if rule.stores is None:
        for home, some in (await parts.by_home(tx, (choice for choice, _ in own), lambda one: one.did)).items():
            found = await home.for_all(planning.SQL.placed, [(rule.id, choice.did) for choice in some])
            if {did: tuple(stores) for _, did, stores in found} != {choice.did: choice.stores for choice in some}:
                raise UnsupportedOperation(CHANGED)
        await placements.drop(tx, rule, new)
        await placements.put(tx, ((rule.id, *placed) for placed in new.items()))
    await _reserve(tx, rule, {choice.did: store for choice, store in own}, earlier)
    record = moves.as_text(moving.begun(rule.moves, Reason.REBALANCE, source, await tx.now()))
    await tx.execute(revision.SQL.set_stores, rule.id, rule.stores and new[rule.did], record, rule.shortfall)
    for home, dids in (await parts.by_home(tx, new, int)).items():  # Their parts follow.
        await pending.add_walks(home, [pending.Walk(did, rule.id) for did in dids])
    await planning.keep_grid(tx)
    tx.stirred.add(rule.id)
    detail = (
        f"rebalanced from {tx.grid.stores[source].name} to {', '.join(sorted(tx.grid.stores[id_].name for id_ in to))}"
    )
    tx.events.append(Event("rule.replaced", rule.did, rule.uuid, source, detail))


async def _reserve(tx: Tx, rule: Rule, stores: dict[int, int], earlier: quotas.Cancelled) -> None:
    budget = (await quotas.budgets(tx, [rule.account]))[rule.account]
    found = await planning.units_beneath(tx, stores)
    units = [replace(plans.merged(own), id=did) for did, own in found.items()]
    plan = Plan(budget.copy(), counted=units[0].counted if units else None, carries_over=bool(earlier.sizes))
    plan.placements = {unit.id: plan.add(unit, (stores[unit.id],)) for unit in units}
    for store, size in earlier.sizes.items():
        plan.cost[store] += size
        plan.budget.charge(store, size)
    if refusal := budget.refusal_of([(tx.grid.stores[id_], size) for id_, size in plan.cost.items()]):
        raise refusal
    if any(unit.pieces for unit in units):
        units = [replace(one, pieces=one.pieces or [(tx.grid.cell, one.counted, one.bytes)]) for one in units]
        plan.pieces = plans.pieces_of(plan, units, (), (), alone=False)
    await quotas.reserve(tx, rule.id, rule.account, plan, alone=False, earlier=earlier)
    await quotas.confirm(tx, {rule.account: plan.budget}, [(rule.account, id_) for id_ in set(stores.values())])
