"""Changes a rule in place. It keeps its id, and its stores where they still fit.

The evaluator then moves the locks, and keeps each old one until the new copies of that file are available.
Lock order: the rule's row, its placements and reservations, the account.
"""

import math
from collections.abc import Collection
from dataclasses import replace as changed

import asyncpg

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.catalogue.policy import pending, planning, progress, quotas, rules
from kestrel.decisions import plans
from kestrel.decisions.budget import Budget
from kestrel.decisions.placement import Stores, Unit
from kestrel.decisions.plans import Plan
from kestrel.model.errors import DuplicateRule, UnsupportedOperation
from kestrel.model.events import Event
from kestrel.model.files import DidKind
from kestrel.model.rules import OPTIONS, Clause, Grouping, Rule, Terms

SQL = statements_beside(__file__)


async def take(tx: Tx, id_: int) -> Rule | None:
    """The rule, locked for a change, unless it has ended."""
    row = await tx.row(SQL.take, id_)
    return rules.from_row(row) if row else None


async def revise(
    tx: Tx, rule: Rule, terms: Terms | None = None, *, account: int | None = None, actor: str | None = None
) -> Plan | None:
    """Gives a taken rule new terms or a new account, or raises the refusal. Returns a plan if it needed one.

    Invariant: as for a new rule, quota is reserved for every copy that the account does not pay for yet.
    """
    new = changed(rule, terms=terms or rule.terms, account=account or rule.account)
    if new == rule:
        return None
    _check_unlocked(rule, new)
    rules.check_terms(new.terms, tx.grid, rule.terms)
    if twin := await tx.value(SQL.twin, rule.id, rule.did, new.account, rules.columns_of(new.terms)[0]):
        raise DuplicateRule(f"The account already has such a rule there: {twin.hex}.", rule=twin.hex)
    await _set_terms(tx, rule, new, actor)
    if _decisive(new) == _decisive(rule):
        return None
    return await _place_again(tx, rule, changed(new, avoid=()), best_effort=False)


async def redirect(tx: Tx, rule: Rule, clauses: tuple[Clause, ...]) -> None:
    """Like `revise`, for clauses that a drain has worded. The rule stays what it was to its owner."""
    if clauses == rule.terms.clauses:
        return
    new = changed(rule, terms=await _unlike_others(tx, rule, clauses), avoid=())
    _check_unlocked(rule, new)
    await _set_terms(tx, rule, new, None, by_person=False)
    await _place_again(tx, rule, new, best_effort=False)


def _check_unlocked(rule: Rule, new: Rule) -> None:
    if rule.terms.locked and new.terms.locked and _placing(new.terms) != _placing(rule.terms):
        raise UnsupportedOperation(
            f"Rule {rule.uuid.hex} is locked. Unlock it before changing its copies, stores, grouping or weight."
        )


async def _unlike_others(tx: Tx, rule: Rule, clauses: tuple[Clause, ...]) -> Terms:
    """The rule's terms with these clauses, in words that no other rule of its account has there."""
    terms = changed(rule.terms, clauses=clauses)
    while await tx.value(SQL.twin, rule.id, rule.did, rule.account, rules.columns_of(terms)[0]):
        terms = terms.reworded()
    return terms


async def _set_terms(tx: Tx, rule: Rule, new: Rule, actor: str | None, *, by_person: bool = True) -> None:
    try:
        await tx.execute(SQL.set_terms, rule.id, new.account, *rules.columns_of(new.terms), by_person)
    except asyncpg.UniqueViolationError:
        raise Retry("its twin was stated meanwhile") from None
    tx.events.append(Event("rule.changed", rule.did, rule.uuid, detail=_difference(rule, new), actor=actor))


async def end_clauses(tx: Tx) -> bool:
    """Takes from one rule the clauses whose lifetimes are over. Their copies go once the other clauses are met."""
    if not (row := await tx.row(SQL.take_with_clause_due)):
        return False
    rule = rules.from_row(row)
    pairs = zip(rule.terms.clauses, row["clause_ends"], strict=True)
    left = [(clause, end) for clause, end in pairs if not end or end > row["now"]]
    terms = await _unlike_others(tx, rule, tuple(clause for clause, _ in left))
    await _set_terms(tx, rule, new := changed(rule, terms=terms), None)
    await tx.execute(SQL.keep_clause_ends, rule.id, [end for _, end in left])
    await _place_again(tx, rule, new, best_effort=True)
    return True


async def replace(tx: Tx, id_: int, avoid: Collection[int] = ()) -> bool:
    """Places the rule again under its own terms, as far as it can be. Returns whether any stores may change.

    What has left the expression moves, and so does what is not yet complete at a store in `avoid`, if there is
    another. What must move and cannot leaves the rule stuck with the reason, and its old copies stay.
    """
    if not (rule := await take(tx, id_)):
        return False
    return await _place_again(tx, rule, changed(rule, avoid=tuple(sorted(avoid))), best_effort=True) is not None


async def _place_again(tx: Tx, old: Rule, new: Rule, *, best_effort: bool) -> Plan | None:
    kind = DidKind(await tx.value(SQL.kind, old.did))
    was, grouping = (plans.unit_of(kind, rule.terms.grouping) for rule in (old, new))
    placed: dict[int, Stores] = {row[0]: tuple(row[1]) for row in await tx.rows(SQL.placements, old.id)}
    units = (await planning.units_beneath(tx, [old.did]))[old.did]
    for unit in units if was is not Grouping.NONE else ():
        unit.current = placed.get(unit.id, ()) if old.stores is None else old.stores
    seed = None if best_effort else old.did
    placer = planning.placer_for(new.terms, tx.grid, await planning.free_space(tx), new.avoid, seed=seed)
    if best_effort and grouping is Grouping.NONE:  # The evaluator chooses, file by file, and notes what does not fit.
        await _walk(tx, new, None, old.shortfall)
        return Plan((await quotas.budgets(tx, [new.account]))[new.account])
    reserved, counted = await quotas.cancel_reservations(tx, [old.id])
    budgets = await quotas.budgets(tx, [new.account])
    budget = budgets[new.account]
    # Unless files go alone, each chosen store is paid for: by locks, or by what is still reserved there.
    paid = new.account == old.account and Grouping.NONE not in (was, grouping)
    if in_doubt := paid and not best_effort and await _may_owe(tx, old, units, budget):
        paid = False
    for unit in units if paid else ():
        unit.paid = dict.fromkeys(unit.current, unit.bytes)
    subject = planning.Subject(old.did, grouping, units, new, reserved if paid else {})
    if best_effort:
        plan = await planning.plan_what_fits(tx, subject, budget, placer)
    else:
        plan = await planning.plan(tx, subject, budget, placer, count_first=in_doubt)
    moved = _as_sets(plan.stores, plan.placements) != _as_sets(old.stores, placed)
    await tx.execute(SQL.unplace, old.id)
    await rules.put_placements(tx, ((old.id, *placement) for placement in plan.placements.items()))
    if any(size and store in plan.cost for store, size in subject.reserved.items()):
        plan.counted = counted  # What is carried over has nothing for the files that came since.
    await quotas.reserve(tx, old.id, new.account, plan)
    if walks := moved or bool(old.shortfall) or not best_effort:
        # A new try leaves the unplaced copies as they are until its walk, so they keep their reason.
        await _walk(tx, new, plan.stores, plan.shortfall or (old.shortfall if best_effort else None))
    if moved and best_effort:
        stores = {store for stores in (plan.stores or (), *plan.placements.values()) for store in stores}
        detail = plan.shortfall or "to " + ", ".join(sorted(tx.grid.stores[store].name for store in stores))
        tx.events.append(Event("rule.replaced", old.did, old.uuid, detail=detail))
    charged = [store for store, size in plan.cost.items() if size > subject.reserved.get(store, 0)]
    await quotas.confirm(tx, budgets, [(new.account, store) for store in charged])
    return plan if walks else None


async def _may_owe(tx: Tx, rule: Rule, units: list[Unit], budget: Budget) -> bool:
    """Whether files that came after the rule may have no lock yet, at a store where its account has a limit."""
    if all(budget.room(store) == math.inf for store in {store for unit in units for store in unit.current}):
        return False
    state = (await progress.of(tx, [rule.id]))[rule.id]
    return bool(state.pending or state.stuck)


async def _walk(tx: Tx, rule: Rule, stores: Stores | None, shortfall: str | None) -> None:
    await tx.execute(SQL.set_stores, rule.id, stores, rule.avoid, shortfall)
    await pending.add_walks(tx, [pending.Walk(rule.did, rule.id)])
    await planning.keep_grid(tx)
    tx.stirred.add(rule.id)


def _decisive(rule: Rule) -> object:
    return rule.account, _placing(rule.terms)


def _placing(terms: Terms) -> object:
    """All that says where its copies go."""
    return terms.clauses, terms.grouping, terms.weight


def _as_sets(stores: Stores | None, placements: dict[int, Stores]) -> object:
    return set(stores or ()), {dataset: set(chosen) for dataset, chosen in placements.items()}


def _difference(old: Rule, new: Rule) -> str:
    pairs = [("copies", old.terms.wish, new.terms.wish)]
    pairs += [(name, getattr(old.terms, name), getattr(new.terms, name)) for name in OPTIONS]
    changes = [f"{name} {before} -> {after}" for name, before, after in pairs if before != after]
    return ", ".join(changes + ["another account"] * (old.account != new.account))
