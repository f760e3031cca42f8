"""Changes a rule in place. It keeps its id, and its stores where they still fit.

The evaluator then moves the locks, and keeps each old one until the new copies of that file are available.
Lock order: the rule's row, the turn among rules that move, its placements and reservations, the account.
"""

import math
from collections.abc import Awaitable, Callable, Collection
from dataclasses import replace as changed
from functools import partial

import asyncpg

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.catalogue.policy import crowding, neighbours, parts, pending, planning, progress, quotas, room, rules
from kestrel.catalogue.policy.counting import Holdings
from kestrel.catalogue.queues.aside import WHOLE, Share
from kestrel.decisions import plans
from kestrel.decisions.budget import Budget
from kestrel.decisions.placement import Stores
from kestrel.decisions.plans import Group, Plan
from kestrel.model.errors import (
    DuplicateRule,
    InsufficientAccountLimit,
    InsufficientTargetRSEs,
    Lengthy,
    UnsupportedOperation,
)
from kestrel.model.events import Event
from kestrel.model.files import DidKind
from kestrel.model.rules import OPTIONS, Clause, Grouping, Rule, RuleState, Terms

SQL = statements_beside(__file__)

Counter = Callable[[Tx, planning.Subject], Awaitable[list[Group] | None]]


async def take(tx: Tx, id_: int) -> Rule | None:
    """The rule, locked for a change, unless it has ended."""
    row = await tx.row(SQL.take, id_)
    return rules.from_row(row) if row else None


async def revise(
    tx: Tx,
    rule: Rule,
    terms: Terms | None = None,
    *,
    account: int | None = None,
    actor: str | None = None,
    inherited: bool = False,
) -> Plan | None:
    """Gives a taken rule new terms or a new account, or raises the refusal. Returns a plan if it needed one.

    Invariant: as for a new rule, quota is reserved for every copy that the account does not pay for yet, as far
    as it is not the rule's unmet locks that pay. Where only the account changes, no copy moves.
    What an account holds counts against the rule, unless that is `inherited`.
    """
    new = changed(rule, terms=terms or rule.terms, account=account or rule.account)
    if new == rule:
        return None
    _check_unlocked(rule, new)
    rules.check_terms(new.terms, tx.grid, rule.terms)
    if twin := await tx.value(SQL.twin, rule.id, rule.did, new.account, rules.columns_of(new.terms)[0]):
        raise DuplicateRule(f"The account already has such a rule there: {twin.hex}.", rule=twin.hex)
    same_words = {one.expression for one in new.terms.clauses} == {one.expression for one in rule.terms.clauses}
    await _set_terms(tx, rule, new, actor, redirected=rule.redirected and same_words)
    if _decisive(new) == _decisive(rule):
        return None
    return await _place_again(tx, rule, changed(new, avoid=()), best_effort=False, inherited=inherited)


async def redirect(tx: Tx, rule: Rule, clauses: tuple[Clause, ...]) -> None:
    """Like `revise`, for clauses that a drain has worded. The rule stays what it was to its owner."""
    if clauses == rule.terms.clauses:
        return
    new = changed(rule, terms=await _unlike_others(tx, rule, clauses), avoid=())
    _check_unlocked(rule, new)
    await _set_terms(tx, rule, new, None, by_person=False, redirected=True)
    await _place_again(tx, rule, changed(new, redirected=True), best_effort=False, by_drain=True)


async def redirect_source(tx: Tx, rule: Rule, source: str) -> None:
    """For an expression that a drain has worded."""
    await _set_terms(tx, rule, changed(rule, terms=changed(rule.terms, source_expression=source)), None)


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


async def _set_terms(
    tx: Tx, rule: Rule, new: Rule, actor: str | None, *, by_person: bool = True, redirected: bool = False
) -> None:
    """New clauses end the mark of a drain's rewording, unless they are `redirected` too."""
    try:
        await tx.execute(SQL.set_terms, rule.id, new.account, *rules.columns_of(new.terms), by_person, redirected)
    except asyncpg.UniqueViolationError:
        raise Retry("its twin was stated meanwhile") from None
    tx.events.append(Event("rule.changed", rule.did, rule.uuid, detail=_difference(rule, new), actor=actor))


async def end_clauses(tx: Tx, share: Share = WHOLE) -> bool:
    """Takes from one rule the clauses whose lifetimes are over. Their copies go once the other clauses are met."""
    if not (due := await share.take(tx, SQL.take_with_clause_due)):
        return False
    rule = rules.from_row(row := due[0])
    pairs = zip(rule.terms.clauses, row["clause_ends"], strict=True)
    left = [(clause, end) for clause, end in pairs if not end or end > row["now"]]
    terms = await _unlike_others(tx, rule, tuple(clause for clause, _ in left))
    await _set_terms(tx, rule, new := changed(rule, terms=terms), None, redirected=rule.redirected)
    await tx.execute(SQL.keep_clause_ends, rule.id, [end for _, end in left])
    await _place_again(tx, rule, new, best_effort=True)
    return True


async def replace(
    tx: Tx, id_: int, avoid: Collection[int] = (), counter: Counter = planning.count, *, surveyed: bool = True
) -> bool:
    """Places the rule again under its own terms, as far as it can be. Returns whether any stores may change.

    What has left the expression moves, and so does what is not yet complete at a store in `avoid`, if there is
    another. What must move and cannot leaves the rule stuck with the reason, and its old copies stay.
    What has outgrown each of its stores goes on file by file.
    Unless it has been `surveyed`, a large rule that must keep off other rules' copies raises Unsurveyed.
    """
    if not (rule := await take(tx, id_)):
        return False
    new = changed(rule, avoid=tuple(sorted(avoid)))
    if avoid and await crowding.must_divide(tx, new):
        await _set_terms(tx, rule, new := changed(new, terms=changed(rule.terms, grouping=Grouping.NONE)), None)
        await quotas.cancel_reservations(tx, [rule.id])
    return await _place_again(tx, rule, new, best_effort=True, counter=counter, surveyed=surveyed) is not None


async def replace_counted(db: Database, id_: int, avoid: Collection[int], *, at_leisure: bool) -> None:
    """Like `replace`, but a rule whose files must be counted is never judged by its totals for lack of time.

    It raises Lengthy, or else counts them `at_leisure`, in a transaction that holds nothing and has no such limit.
    """
    counted: tuple[Rule | None, list[Group] | None] = None, None
    uncounted: list[planning.Subject] = []

    async def counter(tx: Tx, subject: planning.Subject) -> list[Group] | None:
        if subject.rule == counted[0]:
            return counted[1]
        if at_leisure or (groups := await planning.count(tx, subject)) is None:
            uncounted.append(subject)
            raise Lengthy("Its files must be counted.")
        return groups

    surveyed = False
    while True:  # It is counted again only if it was changed meanwhile.
        try:
            await db.run(partial(replace, id_=id_, avoid=avoid, counter=counter, surveyed=surveyed))
            return
        except neighbours.Unsurveyed as lacking:
            await neighbours.survey(db, lacking.rule)
            surveyed = True
            continue
        except Lengthy:
            if not at_leisure:
                raise
        subject = uncounted.pop()
        counted = subject.rule, await db.run(partial(planning.count, subject=subject, at_leisure=True), long=True)


async def _place_again(
    tx: Tx,
    old: Rule,
    new: Rule,
    *,
    best_effort: bool,
    by_drain: bool = False,
    inherited: bool = False,
    counter: Counter = planning.count,
    surveyed: bool = True,
) -> Plan | None:
    kind = DidKind(await tx.value(SQL.kind, old.did))
    was, grouping = (plans.unit_of(kind, rule.terms.grouping) for rule in (old, new))
    if best_effort and grouping is Grouping.NONE:  # The evaluator chooses, file by file, and notes what does not fit.
        await _walk(tx, new, None, old.shortfall)
        return Plan((await quotas.budgets(tx, [new.account]))[new.account])
    divisible = kind is DidKind.CONTAINER and was is grouping and (best_effort or by_drain)
    in_parts = partial(_place_in_parts, tx, old, new, grouping, best_effort=best_effort, surveyed=surveyed)
    if divisible and await planning.wider_than(tx, [old.did], planning.MOST_REPLACED):
        return await in_parts()
    placed: dict[int, Stores] = {row[0]: tuple(row[1]) for row in await tx.rows(SQL.placements, old.id)}
    units = (await planning.units_beneath(tx, [old.did]))[old.did]
    if new.redirected and grouping is Grouping.DATASET:  # Empty ones wait for a file, when all rules choose together.
        units = [unit for unit in units if unit.files]
    if was is not Grouping.NONE:
        units = [changed(unit, current=placed.get(unit.id, ()) if old.stores is None else old.stores) for unit in units]
    forced = by_drain or inherited
    if best_effort or by_drain:
        draining = neighbours.draining_stores(tx.grid)
        leaves = draining.union(new.avoid)
        moving = [one for one in units if len(one.current) < new.terms.copies or leaves.intersection(one.current)]
        ids = [one.id for one in moving]
        try:
            taken = await neighbours.taken(tx, old, ids, draining, briefly=divisible)
            left = new.avoid if new.redirected else ()
            if new.avoid:
                await neighbours.take_turns(tx)
            beside_avoided = await neighbours.taken(tx, old, ids, left, briefly=divisible)
        except Lengthy:
            return await in_parts()
        forced = forced or bool(taken) or any(store in draining for unit in units for store in unit.current)
        taken = beside_avoided | taken
        if not surveyed and taken.keys() & neighbours.read_in_part(moving):
            _ask_for_survey(tx, new)
        units = [changed(unit, taken=taken[unit.id]) if unit.id in taken else unit for unit in units]
        bare = [one.id for one in moving if one.id not in taken and not (one.files and one.current)]
        unproven = []  # No copy shows what is separate, so the stores of rules with other clauses count as taken.
        if not new.redirected:
            unproven = [one.id for one in moving if not one.files and draining.intersection(one.current)]
        elif best_effort and grouping is Grouping.ALL and not taken and _allows(new, draining, tx):
            unproven = ids  # Also in later tries, when it has left the draining store.
        chosen = await neighbours.chosen_by_unlike(tx, new, unproven)
        units = [changed(unit, taken=chosen[unit.id]) if unit.id in chosen else unit for unit in units]
        contested = await neighbours.contested(tx, new, bare)
        units = [changed(unit, contested=contested[unit.id]) if unit.id in contested else unit for unit in units]
    stays = new.account != old.account and _placing(new.terms) == _placing(old.terms)
    placer = await room.placer_for(tx, new, seed=None if best_effort else old.did, stays=stays)
    reserved, counted = await quotas.cancel_reservations(tx, [old.id])
    budget = (await quotas.budgets(tx, [new.account]))[new.account]
    subject = planning.Subject(old.did, grouping, units, new, holdings=None if forced else Holdings(new.account))
    if new.account == old.account and Grouping.NONE not in (was, grouping):
        subject = await _with_what_is_paid(tx, subject, old, budget, reserved, counter, best_effort=best_effort)
    elif placer.stays and grouping is Grouping.NONE and any(budget.room(store) < math.inf for store in placer.stores):
        subject = subject._replace(groups=await planning.count(tx, subject, any_account=True))
    plan = await (planning.plan_what_fits if best_effort else planning.plan)(tx, subject, budget, placer)
    moved = _as_sets(plan.stores, plan.placements) != _as_sets(old.stores, placed)
    await tx.execute(SQL.unplace, old.id)
    await parts.mark(tx, old, None)
    await rules.put_placements(tx, ((old.id, *placement) for placement in plan.placements.items()))
    if plan.carries_over:
        plan.counted = counted  # That has nothing for the files that came since.
    await quotas.reserve(tx, old.id, new.account, plan)
    if walks := moved or bool(old.shortfall) or not best_effort:
        # A new try leaves the unplaced copies as they are until its walk, so they keep their reason.
        await _walk(tx, new, plan.stores, plan.shortfall or (old.shortfall if best_effort else None))
    if moved and best_effort:
        stores = {store for stores in (plan.stores or (), *plan.placements.values()) for store in stores}
        detail = plan.shortfall or "to " + ", ".join(sorted(tx.grid.stores[store].name for store in stores))
        tx.events.append(Event("rule.replaced", old.did, old.uuid, detail=detail))
    charged = [(new.account, store) for store, size in plan.cost.items() if size > subject.reserved.get(store, 0)]
    await quotas.confirm(tx, {new.account: plan.budget}, charged, beside_held=not forced)
    return plan if walks else None


def _allows(rule: Rule, stores: set[int], tx: Tx) -> bool:
    return any(stores & tx.grid.index.matching(clause.expression) for clause in rule.terms.clauses)


def _ask_for_survey(tx: Tx, rule: Rule) -> None:
    if len(planning.placer_for(rule.terms, tx.grid).stores) > 1 or rule.redirected:  # Else there is nothing to choose.
        raise neighbours.Unsurveyed(rule)


async def _place_in_parts(
    tx: Tx, old: Rule, new: Rule, grouping: Grouping, *, best_effort: bool, surveyed: bool
) -> Plan | None:
    if not surveyed and neighbours.may_be_leaving(new, tx.grid):
        _ask_for_survey(tx, new)
    budget = (await quotas.budgets(tx, [new.account]))[new.account]
    stores, shortfall = None, old.shortfall
    if grouping is Grouping.ALL:
        unit, placer = await parts.as_one(tx, new), await room.placer_for(tx, new)
        try:
            stores = placer.place(unit, budget)
        except (InsufficientAccountLimit, InsufficientTargetRSEs) as refusal:
            if not best_effort:
                raise
            stores, shortfall = placer.salvage(unit), refusal.message
        if set(stores) == set(old.stores or ()) and not shortfall:
            return None
    elif grouping is Grouping.DATASET:
        if not best_effort:
            await parts.check_quota(tx, old, planning.placer_for(new.terms, tx.grid), budget)
        await parts.mark(tx, old, parts.MOVING)
    await _walk(tx, new, stores, shortfall)
    return Plan(budget)


async def _with_what_is_paid(
    tx: Tx,
    subject: planning.Subject,
    old: Rule,
    budget: Budget,
    reserved: dict[int, int],
    counter: Counter,
    *,
    best_effort: bool,
) -> planning.Subject:
    """A rule that is met pays for its chosen stores and no others. Of any other rule, only its files can tell."""
    if await _is_in_doubt(tx, subject, old, budget, best_effort=best_effort):
        subject = subject._replace(groups=await counter(tx, subject))
        if not best_effort:
            return subject
    # Each chosen store is paid for by locks, or by what is still reserved there.
    units = [changed(unit, paid=dict.fromkeys(unit.current, unit.bytes)) for unit in subject.units]
    return subject._replace(units=units, reserved=reserved)


async def _is_in_doubt(tx: Tx, subject: planning.Subject, old: Rule, budget: Budget, *, best_effort: bool) -> bool:
    """A drain places every rule again, so a large one is counted only once its totals have left it short."""
    uncovered = any(not budget.covering(store) for store in {store for unit in subject.units for store in unit.current})
    if not uncovered and all(limit.bytes == math.inf for limit in budget.limits):
        return False
    large = sum(unit.files for unit in subject.units) > planning.MOST_COUNTED_UNASKED
    if best_effort and large and not (old.shortfall or (subject.rule and subject.rule.avoid)):
        return False
    return (await progress.of(tx, [old.id]))[old.id].state is not RuleState.OK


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
