"""Changes a rule in place. It keeps its id, and its stores where they still fit.

The evaluator then moves the locks, and keeps each old one until the new copies of that file are available.
Lock order: the rule's row, the turn among rules that move, its placements and reservations, the account.
"""

import math
from collections.abc import Collection, Mapping
from dataclasses import replace as changed
from functools import partial
from typing import Any

import asyncpg

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.policy import (
    crowding,
    moves,
    pending,
    piecemeal,
    placements,
    planning,
    progress,
    quotas,
    room,
    rules,
    tape_counts,
)
from kestrel.catalogue.policy.counting import Holdings
from kestrel.catalogue.queues.aside import WHOLE, Share
from kestrel.decisions.placing import media, moving, planner, plans
from kestrel.decisions.placing.placement import Stores, Unit
from kestrel.decisions.placing.planner import Snapshot, Task
from kestrel.decisions.placing.plans import Group, Plan
from kestrel.model.errors import (
    DuplicateRule,
    InvalidRSEExpression,
    Lengthy,
    UnsupportedOperation,
)
from kestrel.model.events import Event
from kestrel.model.files import DidKind
from kestrel.model.rules import (
    OPTIONS,
    Grouping,
    Move,
    Moves,
    MoveState,
    Reason,
    Rule,
    RuleState,
    Terms,
    avoided,
    divided,
    granted,
)
from kestrel.model.tasks import Job
from kestrel.net.clock import clock

SQL = statements_beside(__file__)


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
    restated: bool = False,
) -> Plan | None:
    """Gives a taken rule new terms or a new account, or raises the refusal. Returns a plan if it needed one.

    Invariant: as for a new rule, quota is reserved for every copy that the account does not pay for yet, as far
    as it is not the rule's unmet locks that pay. Where only the account changes, no copy moves.
    What an account holds counts against the rule, unless that is `inherited`.
    If its stores are `restated`, even in the same words, it leaves the heirs that it can do without.
    """
    new = changed(rule, terms=changed(terms or rule.terms, tapes=rule.terms.tapes), account=account or rule.account)
    if restated and (astray := moving.astray(rule, tx.grid)):
        new = changed(new, moves=moving.homeward(rule.moves, astray))
    if new == rule:
        return None
    _check_unlocked(rule, new)
    narrower = moving.narrowed(rule.terms, new.terms)
    for after, before in narrower.items():  # The old words may name stores that have gone.
        tx.grid.index.spelled("*|" + after.expression[len(before.expression) + 1 :])
        if not tx.grid.named_by(after.expression):
            raise InvalidRSEExpression(f"{after.expression!r} matches no store.")
    rules.check_terms(new.terms, tx.grid, changed(rule.terms, clauses=(*rule.terms.clauses, *narrower)))
    if twin := await rules.twin_of(tx, new):
        raise DuplicateRule(f"The account already has such a rule there: {twin.hex}.", rule=twin.hex)
    await _set_terms(tx, rule, new, actor)
    if _decisive(new) == _decisive(rule):
        if rule.terms.locked and not new.terms.locked and rule.has_move(Reason.DRAIN):  # It may go to heirs now.
            await moves.put(tx, {rule.id: moving.due(rule.moves)})
        return None
    await moves.forget_clashes(tx, [rule.id])
    new = changed(new, moves=moving.reworded(new.moves, rule.terms, new.terms, tx.grid))
    return await _place_again(tx, rule, new, Task.REVISE, inherited=inherited)


async def set_paused(tx: Tx, rule: Rule, paused: bool) -> None:
    """For a taken rule. Its locks stay, and copies that have begun are finished."""
    if paused != rule.paused:
        await tx.execute(SQL.set_paused, rule.id, paused)
        tx.events.append(Event("rule.changed", rule.did, rule.uuid, detail="paused" if paused else "resumed"))
        tx.wakes.add(Job.COPY)


def _check_unlocked(rule: Rule, new: Rule) -> None:
    if rule.terms.locked and new.terms.locked and _placing(new) != _placing(rule):
        raise UnsupportedOperation(
            f"Rule {rule.uuid.hex} is locked. An administrator must unlock it before its copies, stores, grouping or "
            "weight can change."
        )


async def _set_terms(tx: Tx, rule: Rule, new: Rule, actor: str | None) -> None:
    old_words = {clause.words for clause in (*rule.terms.clauses, *moving.narrowed(rule.terms, new.terms))}
    kept = [clause for clause in new.terms.clauses if clause.words in old_words]
    # A clause that stays must not lose its heirs to another's new words.
    worded = len(kept) < len(new.terms.clauses) and not any(
        tx.grid.stores_for(clause, worded_at=rule.worded_at) - tx.grid.index.matching(clause.expression)
        for clause in kept
    )
    try:
        await tx.execute(SQL.set_terms, rule.id, new.account, *rules.columns_of(new.terms), worded)
    except asyncpg.UniqueViolationError:
        raise Retry("its twin was stated meanwhile") from None
    tx.events.append(Event("rule.changed", rule.did, rule.uuid, detail=_difference(rule, new), actor=actor))


async def end_clauses(tx: Tx, share: Share = WHOLE) -> bool:
    """Takes from one rule the clauses whose lifetimes are over. Their copies go once the other clauses are met."""
    due = await share.take(tx, SQL.take_with_clause_due, tx.grid.cell)
    if not (ripe := await rules.really_due(tx, due)).ids:
        return bool(ripe.put_off)
    rule = rules.from_row(row := due[0])
    pairs = list(zip(rule.terms.clauses, row["clause_ends"], strict=True))
    left = [(clause, end) for clause, end in pairs if not end or end > row["now"]]
    terms = await rules.unlike_others(tx, rule, changed(rule.terms, clauses=tuple(clause for clause, _ in left)))
    await _set_terms(tx, rule, new := changed(rule, terms=terms), None)
    await tx.execute(SQL.keep_clause_ends, rule.id, [end for _, end in left])
    lapse = Move(Reason.LAPSE, lapsed=tuple(pair[0] for pair in pairs if pair not in left))
    await _place_again(tx, rule, changed(new, moves=(*new.moves, lapse)), Task.FOLLOW)
    return True


async def replace(
    tx: Tx,
    id_: int,
    avoid: Collection[int] = (),
    counter: planning.Counter = planning.count,
    *,
    after_change_to: int = 0,
) -> bool:
    """Places the rule again under its own terms, as far as it can be. Returns whether any stores may change.

    What has left the expression moves, and so does what is not yet complete at a store in `avoid`, if there is
    another. What must move and cannot leaves the rule stuck with the reason, and its old copies stay.
    What has outgrown each of its stores goes on file by file.
    """
    if not (rule := await take(tx := await parts.home(tx, id_), id_)):
        return False
    for part in await parts.of(tx, rule.did):
        if part is not tx and not rule.shortfall:
            rule = changed(rule, shortfall=await part.value(SQL.shortfall, id_))
    keeps_avoiding = not avoid and rule.due
    record = rule.moves if keeps_avoiding else moving.avoiding(rule.moves, avoid, clock.of(tx.grid.cell).now())
    in_use = after_change_to in tx.grid.stores and after_change_to not in tx.grid.closed
    if in_use and after_change_to not in planning.placer_for(rule, tx.grid).stores:
        record = moving.begun(record, Reason.DRIFT, after_change_to, await tx.now())
    record = moving.resumed(record, rule.terms, tx.grid)
    new = changed(rule, moves=record)
    if set(avoid).intersection(rule.avoid) and (shares := await crowding.to_shed(tx, new)) is not None:
        new = changed(new, moves=moving.shedding(new.moves, shares))
    if avoid and (outgrown := await crowding.to_divide(tx, new)):
        new = await _divide(tx, new, outgrown)
    return await _place_again(tx, rule, new, Task.FOLLOW, counter=counter) is not None


async def _divide(tx: Tx, rule: Rule, outgrown: set[int]) -> Rule:
    """A locked rule keeps its terms, and so does one whose other datasets are to stay whole."""
    if rule.terms.locked or rule.stores is None:
        names = ", ".join(sorted(tx.grid.stores[store].name for store in outgrown))
        tx.events.append(Event("rule.replaced", rule.did, rule.uuid, detail=f"file by file, beyond {names}"))
        return changed(rule, moves=moving.dividing(rule.moves, divided(rule.moves) | outgrown))
    await _set_terms(tx, rule, new := changed(rule, terms=changed(rule.terms, grouping=Grouping.NONE)), None)
    await quotas.cancel_in_all_parts(tx, rule)
    return new


async def replace_counted(db: Database, id_: int, avoid: Collection[int], *, at_leisure: bool) -> None:
    """Like `replace`, but a rule whose files must be counted is never judged by its totals for lack of time.

    It raises Lengthy, or else counts them `at_leisure`, in a transaction that holds nothing and has no such limit.
    """
    counted: tuple[object, list[Group] | None] = None, None
    uncounted: list[planning.Subject] = []

    def version(subject: planning.Subject) -> object:
        return subject.rule and (subject.rule.updated_at, subject.rule.terms)

    async def counter(tx: Tx, subject: planning.Subject) -> list[Group] | None:
        if version(subject) == counted[0]:
            return counted[1]
        if at_leisure or (groups := await planning.count(tx, subject)) is None:
            uncounted.append(subject)
            raise Lengthy("Its files must be counted.")
        return groups

    while True:  # It is counted again only if it was changed meanwhile.
        try:
            await db.run(partial(replace, id_=id_, avoid=avoid, counter=counter))
            return
        except Lengthy:
            if not at_leisure:
                raise
        subject = uncounted.pop()
        counted = version(subject), await db.run(partial(planning.count, subject=subject, at_leisure=True), long=True)


async def _place_again(
    tx: Tx, old: Rule, new: Rule, task: Task, *, inherited: bool = False, counter: planning.Counter = planning.count
) -> Plan | None:
    """Returns the plan, unless nothing can change."""
    kind = DidKind(await tx.value(SQL.kind, old.did))
    was, grouping = (plans.unit_of(kind, rule.terms.grouping) for rule in (old, new))
    following = task is Task.FOLLOW
    new = await tape_counts.carry_over(tx, old, new)
    await tape_counts.doubt_extra(tx, old)
    if following and grouping is Grouping.NONE:  # The evaluator chooses, file by file, and notes what does not fit.
        await _walk(tx, new, None, old.shortfall)
        return Plan((await quotas.budgets(tx, [new.account]))[new.account])
    clashes = await moves.try_clashes(tx, old.id) if old.moves else {}
    divisible = following and kind is DidKind.CONTAINER and was is grouping
    if divisible and await planning.wider_than(tx, [old.did], planning.MOST_REPLACED):
        return await _place_in_parts(tx, old, new, grouping, clashes)
    placed = await placements.of_taken(tx, old)
    units = (await planning.units_beneath(tx, [old.did]))[old.did]
    if was is not Grouping.NONE:
        had = (placed.get(unit.id) if old.stores is None else old.stores for unit in units)
        units = [changed(unit, current=own or (), placed=own is not None) for unit, own in zip(units, had, strict=True)]
    if not following and was is grouping is Grouping.DATASET:  # The others still get their stores with their files.
        units = [unit for unit in units if unit.files or unit.placed]
    company: dict[str, Any] = {}
    if following and (tx.grid.closed or clashes or new.came_back):
        asked = [unit for unit in units if _may_move(tx, new, unit, clashes)]
        others = await moves.others(tx, old.id, [one.id for one in asked], {one.id for one in asked if not one.files})
        if others is None and divisible:
            return await _place_in_parts(tx, old, new, grouping, clashes)
        company = {"others": others or {}, "clashes": clashes}
    stays = new.account != old.account and _placing(new) == _placing(old)
    if new.avoid:
        await moves.take_turn(tx)
    free, evictable = await room.for_rule(tx, new)
    reserved = await quotas.cancel_in_all_parts(tx, old)
    budget = (await quotas.budgets(tx, [new.account]))[new.account]
    snapshot = planning.snapshot_of(
        *(task, new, tx.grid, grouping, units, budget),
        **company,
        seed=None if following else old.did,
        free=free,
        evictable=evictable,
        had=old.stores,
        stays=stays,
        heirless=old.heirless if following else _heirless(old, new),
        sets_tapes=not following and new.terms.clauses != old.terms.clauses and new.terms.tapes is not None,
        least_tapes=media.least(tx.grid, old.terms, new.terms),
    )
    if tx.grid.closed:  # A move must not seem newer than the placements that it makes.
        snapshot = changed(snapshot, now=await tx.now())
    subject = planning.Subject(old.did, grouping, units, new)
    if new.account == old.account and Grouping.NONE not in (was, grouping):
        snapshot = await _with_what_is_paid(tx, snapshot, subject, old, reserved.sizes, counter)
    elif stays and grouping is Grouping.NONE and any(budget.room(id_) < math.inf for id_ in snapshot.placer().stores):
        snapshot = changed(snapshot, groups=await planning.count(tx, subject, any_account=True))
    if new.account != old.account:
        snapshot = await _with_what_is_given(tx, snapshot, subject, old)
    if following and snapshot.files > planner.MOST_COUNTED_UNASKED:
        snapshot = changed(
            snapshot, locks=sum([await one.value(SQL.locks_of, old.id) for one in await parts.of(tx, old.did)])
        )
    drained = old.has_move(Reason.DRAIN, MoveState.DUE, MoveState.MOVING) or any(
        store in tx.grid.closed for unit in units for store in unit.current
    )
    forced = inherited or (following and drained)
    plan = await planning.plan(tx, snapshot, old.did, new, None if forced else Holdings(new.account))
    new = await tape_counts.put(tx, new, plan.tapes)
    walks = await _write(tx, old, new, plan, placed, following=following)
    await quotas.reserve(tx, old.id, new.account, plan, alone=grouping is Grouping.NONE, earlier=reserved)
    if any(plan.cost.values()):  # With no walk, nothing else would bring its refund.
        tx.stirred.add(old.id)
    charged = [(new.account, store) for store, size in plan.cost.items() if size > snapshot.reserved.get(store, 0)]
    await quotas.confirm(tx, {new.account: plan.budget}, charged, beside_held=not forced)
    if not forced:
        quotas.confirm_choice(tx, new.account, plan, old.stores or () if new.account == old.account else ())
    return plan if walks else None


def _heirless(old: Rule, new: Rule) -> set[str]:
    """Whoever names a store that is being drained is told so."""
    narrower = {clause.expression for clause in moving.narrowed(old.terms, new.terms)}
    return {*new.terms.expressions} - {*old.terms.expressions} - narrower | {*new.heirless}


def _may_move(tx: Tx, rule: Rule, unit: Unit, clashes: Mapping[int, Collection[int]]) -> bool:
    left = {*rule.avoid, *clashes.get(unit.id, ()), *clashes.get(0, ())}
    staying = (store for store in unit.current if store in tx.grid.stores and store not in tx.grid.closed)
    return len(set(staying) - left) < rule.terms.copies


async def _write(tx: Tx, old: Rule, new: Rule, plan: Plan, placed: dict[int, Stores], *, following: bool) -> bool:
    """Returns whether the rule's files must be walked."""
    moved = _as_sets(plan.stores, plan.placements) != _as_sets(old.stores, placed)
    kept = {
        dataset for dataset, stores in plan.placements.items() if dataset in placed and {*stores} == {*placed[dataset]}
    }
    await placements.drop(tx, old, placed.keys() - kept)
    rows = ((old.id, id_, stores) for id_, stores in plan.placements.items() if id_ not in kept)
    await placements.put(tx, rows, runs=[old.id] if new.terms.grouping is Grouping.NONE else [])
    record = moving.without(plan.moves, Reason.REVIEW)
    stores = {store for stores in (plan.stores or (), *plan.placements.values()) for store in stores}
    record = moving.dividing(record, divided(record) & stores)
    if not (moved or old.shortfall or not following or await _must_walk(tx, old, new, plan)):
        if (record := moving.avoiding(record, old.avoid, clock.of(tx.grid.cell).now())) != old.moves:
            await moves.put(tx, {old.id: record})
        return False
    # A new try leaves the unplaced copies as they are until its walk, so they keep their reason.
    await _walk(tx, changed(new, moves=record), plan.stores, plan.shortfall or (old.shortfall if following else None))
    if moved and following:
        detail = plan.shortfall or "to " + ", ".join(sorted(tx.grid.stores[store].name for store in stores))
        tx.events.append(Event("rule.replaced", old.did, old.uuid, detail=detail))
    return True


async def _must_walk(tx: Tx, old: Rule, new: Rule, plan: Plan) -> bool:
    """For a rule whose stores stay. A disk may have to stand in at one of them, or a tape may go on doing so."""
    if tape_counts.has_extra(tx.grid, new, plan.choices):
        await tape_counts.note_extra(tx, [new.id])
    awaited = tx.grid.tapes.intersection(new.avoid).intersection(id_ for stores in plan.choices for id_ in stores)
    lacks_tape = awaited and any(map(planning.placer_for(new, tx.grid).with_heirs().allows_disk_for, awaited))
    return bool(old.due or divided(new.moves) or lacks_tape)


async def _place_in_parts(
    tx: Tx, old: Rule, new: Rule, grouping: Grouping, clashes: Mapping[int, Collection[int]]
) -> Plan | None:
    """No quota is reserved. The evaluator pays for each lock as it makes it, and notes what does not fit."""
    budget = (await quotas.budgets(tx, [new.account]))[new.account]
    if grouping is Grouping.DATASET:
        record: Moves = (*moving.without(new.moves, Reason.REVIEW), Move(Reason.REVIEW))
        await _walk(tx, changed(new, moves=record), None, old.shortfall)
        return Plan(budget)
    unit, others = await piecemeal.as_one(tx, new), await moves.others(tx, old.id, [old.did])
    free, evictable = await room.for_rule(tx, new)
    if old.due:  # Its totals then count most files twice, and a store that only seems full must not cost a copy.
        free = {}
    known = {"free": free, "evictable": evictable, "others": others or {}, "clashes": clashes}
    plan = planner.plan(planning.snapshot_of(Task.FOLLOW, new, tx.grid, grouping, [unit], budget, **known))
    shortfall = plan.shortfall or old.shortfall
    if set(plan.stores or ()) == set(old.stores or ()) and not (shortfall or await _must_walk(tx, old, new, plan)):
        return None
    await _walk(tx, changed(new, moves=plan.moves), plan.stores, shortfall)
    return Plan(budget)


async def _with_what_is_paid(
    tx: Tx,
    snapshot: Snapshot,
    subject: planning.Subject,
    old: Rule,
    reserved: dict[int, int],
    counter: planning.Counter,
) -> Snapshot:
    """A rule that is met pays for its chosen stores and no others. Of any other rule, only its files can tell."""
    if await _is_in_doubt(tx, snapshot, old):
        snapshot = changed(snapshot, groups=await counter(tx, subject), in_doubt=True)
        if snapshot.task is not Task.FOLLOW:
            return snapshot
    # Each chosen store is paid for by locks, or by what is still reserved there.
    units = [changed(unit, paid=dict.fromkeys(unit.current, unit.bytes)) for unit in snapshot.units]
    return changed(snapshot, units=units, reserved=reserved)


async def _with_what_is_given(tx: Tx, snapshot: Snapshot, subject: planning.Subject, old: Rule) -> Snapshot:
    """A rule that changes hands may keep copies at other stores than those on its record."""
    if all(snapshot.budget.room(id_) == math.inf for id_ in tx.grid.stores):
        return snapshot
    if snapshot.stays and not divided(old.moves) and (await progress.of(tx, [old.id]))[old.id].state is RuleState.OK:
        return snapshot
    return changed(snapshot, given=await planning.count(tx, subject._replace(rule=old)) or ())


async def _is_in_doubt(tx: Tx, snapshot: Snapshot, old: Rule) -> bool:
    """A drain places every rule again, so a large one is counted only once its totals have left it short."""
    budget, chosen = snapshot.budget, {store for unit in snapshot.units for store in unit.current}
    if all(map(budget.covering, chosen)) and all(limit.bytes == math.inf for limit in budget.limits):
        return False
    large = snapshot.files > planner.MOST_COUNTED_UNASKED
    if snapshot.task is Task.FOLLOW and large and not (old.shortfall or avoided(snapshot.moves)):
        return False
    return (await progress.of(tx, [old.id]))[old.id].state is not RuleState.OK


async def _walk(tx: Tx, rule: Rule, stores: Stores | None, shortfall: str | None) -> None:
    await tx.execute(SQL.set_stores, rule.id, stores, moves.as_text(rule.moves), shortfall)
    await pending.add_walks(tx, [pending.Walk(rule.did, rule.id)])
    await planning.keep_grid(tx)
    tx.stirred.add(rule.id)


def _decisive(rule: Rule) -> object:
    return rule.account, _placing(rule)


def _placing(rule: Rule) -> object:
    """All that says where its copies go."""
    heirs = [granted(rule.moves, clause) for clause in rule.terms.clauses]
    return rule.terms.clauses, rule.terms.grouping, rule.terms.weight, heirs


def _as_sets(stores: Stores | None, placed: dict[int, Stores]) -> object:
    return set(stores or ()), {dataset: set(chosen) for dataset, chosen in placed.items()}


def _difference(old: Rule, new: Rule) -> str:
    pairs = [("copies", old.terms.wish, new.terms.wish)]
    pairs += [(name, getattr(old.terms, name), getattr(new.terms, name)) for name in OPTIONS]
    changes = [f"{name} {before} -> {after}" for name, before, after in pairs if before != after]
    changes += ["back from its heirs"] * (old.terms == new.terms and _placing(old) != _placing(new))
    return ", ".join(changes + ["another account"] * (old.account != new.account))
