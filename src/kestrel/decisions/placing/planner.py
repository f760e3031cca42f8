"""The one planner of rules: a snapshot of totals goes in, and a plan comes out.

It reads nothing itself. Where the totals cannot settle a plan it says what it lacks, and is called again with that.
"""

import math
import random
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from datetime import datetime
from enum import Enum, auto
from typing import NamedTuple

from kestrel.decisions.placing import company, media, moving, plans
from kestrel.decisions.placing.company import Company, Party, Seat
from kestrel.decisions.placing.placement import Placer, Stores, Unit
from kestrel.decisions.placing.plans import Group, Plan
from kestrel.decisions.quota.budget import Budget
from kestrel.model.errors import InsufficientAccountLimit, InsufficientTargetRSEs
from kestrel.model.grid import Grid
from kestrel.model.rules import CameBack, Grouping, Moves, Terms, came_back, divided

MOST_COUNTED_UNASKED = 100_000  # Files, unless some are shared. The evaluator plans a stuck rule again and again.
BY_TOTALS = "That is by its totals."
CHANCE = random.Random()
REFUSALS = InsufficientAccountLimit, InsufficientTargetRSEs


class Task(Enum):
    STATE = auto()  # A new rule. It is met in full, or refused.
    REVISE = auto()  # Likewise, for new terms or another account.
    FOLLOW = auto()  # Something else has changed. What cannot be placed keeps the stores that still serve.
    RETURN = auto()  # An undo states it again. It goes back to where it was, since copies were kept there.
    JOIN = auto()  # Some of its datasets, as the evaluator meets them. Their locks pay, so nothing is reserved.


class Need(Enum):
    FILES = auto()
    HELD = auto()


class Lacking(Exception):
    def __init__(self, need: Need) -> None:
        self.need = need


class Held(NamedTuple):
    """An account's bytes that no lock pays for, by store. See `Budget.set_held` and `Budget.weigh`."""

    totals: tuple[Mapping[int, int], Mapping[int, int]] | None
    taken: Mapping[int, int]
    claimed: Mapping[int, int]
    counted: bool  # False if that took too long.


@dataclass(frozen=True, slots=True)
class Snapshot:
    """All that a plan depends on. Nothing in it is changed by planning."""

    task: Task
    grid: Grid
    now: datetime
    terms: Terms
    grouping: Grouping  # As `plans.unit_of` gives it.
    units: Sequence[Unit]  # Each with its totals, and the stores that the rule has or had for it.
    budget: Budget
    seed: int | None = None  # With one, it makes the same choices each time, as a rule must after its dry run.
    free: Mapping[int, int] = field(default_factory=dict)  # At the stores that have a capacity.
    evictable: Mapping[int, int] = field(default_factory=dict)

    rule: int = 0  # If it exists already.
    moves: Moves = ()
    had: Stores | None = None  # Its stores, if they were the same for every file.
    heirless: Collection[str] = ()  # The expressions that get no new heirs.
    worded_at: datetime | None = None  # It gets none that were named before.
    sets_tapes: bool = False  # Its clauses are new, so the plan's choices give it its number of tapes.
    least_tapes: int | None = None  # If given, the number in its terms is only a wish, and may fall so far.
    stays: bool = False  # Only its account changes, so no copy may move.
    party: Party | None = None  # Set where a drain may have to keep it apart from others.
    others: Mapping[int, Sequence[Seat]] = field(default_factory=dict)  # The choices of other rules, by unit.
    clashes: Mapping[int, Collection[int]] = field(default_factory=dict)  # Found at its files, by unit. 0 is for all.

    reserved: Mapping[int, int] = field(default_factory=dict)  # The part of what is paid that is not locks yet.
    locks: int = 0  # How many it has, where there are too many files to count unasked.
    whole_budget: Budget | None = None  # For JOIN: without what earlier choices count on.
    weighs_held: bool = False  # Not for a rule that is forced on its account.
    held: Held | None = None
    groups: Sequence[Group] | None = None  # Its files, if they have been counted.
    given: Sequence[Group] = ()  # Likewise, by what its last account paid for, if it changes hands.
    uncountable: bool = False  # That took too long.
    in_doubt: bool = False  # Only the groups tell what is paid for.

    @property
    def files(self) -> int:
        return sum(unit.files for unit in self.units)

    def placer(self) -> Placer:
        chance = CHANCE if self.seed is None else random.Random(self.seed)
        past = self.moves, self.heirless, self.worded_at
        placer = Placer(self.terms, self.grid, chance, self.now, self.free, *past, stays=self.stays)
        placer.evictable = self.evictable
        return placer


def plan(snapshot: Snapshot) -> Plan:
    """Raises Lacking, or the refusal where the task allows one."""
    return _setting_tapes(snapshot) if snapshot.sets_tapes else _plan(snapshot)


def _setting_tapes(snapshot: Snapshot) -> Plan:
    """All its units get one number: the nearest to the wish that works, or more if none has the disks for that."""
    grid, wish = snapshot.grid, snapshot.terms.tapes
    if not grid.ever_tapes:
        (made := _plan(snapshot)).tapes = 0
        return made
    if wish is None and snapshot.grouping is Grouping.ALL:
        return _with_tapes(snapshot, None)
    fewest = media.fewest(grid, snapshot.terms.clauses)
    if wish is None and fewest < media.most(grid, snapshot.terms) and (holding := _tapes_at_hand(snapshot)):
        return _where_it_lies(snapshot, holding)
    wish = max(fewest, wish or 0)  # No draw may send all of them to tape.
    least = wish if snapshot.least_tapes is None else max(fewest, min(wish, snapshot.least_tapes))
    for tapes in range(wish, least, -1):
        with suppress(*REFUSALS):
            return _with_tapes(snapshot, tapes)
    return _with_tapes(snapshot, least)


def _tapes_at_hand(snapshot: Snapshot) -> frozenset[int]:
    holders = (id_ for unit in snapshot.units for id_ in unit.present)
    return snapshot.grid.tapes.intersection(holders, snapshot.grid.index.matching(snapshot.terms.expression))


def _where_it_lies(snapshot: Snapshot, holding: Collection[int]) -> Plan:
    """If only some of its data is on tape, any number would move the rest or that. It then gets none."""
    made = _with_tapes(snapshot, None)
    alike = len({len(snapshot.grid.tapes.intersection(stores)) for stores in made.choices}) == 1
    if snapshot.grouping is Grouping.NONE:
        alike &= all(map(plans.merged(list(snapshot.units)).complete_at, holding))
    if alike:
        return made
    if (tapes := _tapes_of_each(snapshot, holding)) is not None:  # Only the draws for further copies differed.
        with suppress(*REFUSALS):
            return _with_tapes(snapshot, max(tapes, media.fewest(snapshot.grid, snapshot.terms.clauses)))
    return replace(made, tapes=None)


def _tapes_of_each(snapshot: Snapshot, holding: Collection[int]) -> int | None:
    """How many of these tapes the rule can keep, if that is the same for all its data."""
    counts, most = set(), media.most(snapshot.grid, snapshot.terms)
    for unit in (unit for unit in snapshot.units if unit.files):
        some = [id_ for id_ in holding if id_ in unit.present]
        counts |= {min(most, len(some)), min(most, sum(map(unit.complete_at, some)))}
    return counts.pop() if len(counts) == 1 else None


def _with_tapes(snapshot: Snapshot, tapes: int | None) -> Plan:
    if tapes != snapshot.terms.tapes:
        snapshot = replace(snapshot, terms=replace(snapshot.terms, tapes=tapes))
    made = _plan(snapshot)
    choices = made.choices if snapshot.units or made.choices else [snapshot.placer().place(Unit(0, 0, 0), made.budget)]
    made.tapes = min((len(snapshot.grid.tapes.intersection(stores)) for stores in choices), default=tapes)
    return made


def _plan(snapshot: Snapshot) -> Plan:
    placer = snapshot.placer()
    if snapshot.party or snapshot.task is Task.RETURN or came_back(snapshot.moves):
        snapshot = replace(snapshot, units=[_prepared(snapshot, unit, placer) for unit in snapshot.units])
    made = _TASKS[snapshot.task](snapshot, placer)
    made.moves, made.may_share, made.tapes = snapshot.moves, len(snapshot.units) > 1, snapshot.terms.tapes
    if snapshot.grid.closed:
        left = set(snapshot.had or ()).union(*(unit.current for unit in snapshot.units))
        used = set(made.stores or ()).union(*made.placements.values())
        made.moves = moving.drained(snapshot.moves, snapshot.terms, snapshot.grid, left, used, snapshot.now)
    return made


def _prepared(snapshot: Snapshot, unit: Unit, placer: Placer) -> Unit:
    """With the stores that it is to keep off, and those that it is drawn to."""
    if back := came_back(snapshot.moves):
        if not unit.current:
            whole = filter(unit.complete_at, unit.present)
            unit = replace(unit, awaited=likeliest(whole, unit.awaited, back, placer, snapshot.grid) or unit.awaited)
        unit = replace(unit, shared=(), taken=back.taken if unit.current and snapshot.task is Task.RETURN else ())
    if not snapshot.party:
        return unit
    clashed = {*snapshot.clashes.get(unit.id, ()), *snapshot.clashes.get(0, ())}
    short = unit.placed and len(unit.current) < snapshot.terms.copies
    left = company.origin(snapshot.grid, snapshot.party, unit.current, clashed, short=short)
    if snapshot.task is Task.FOLLOW and not unit.placed:  # It has no files yet, but could have gone nowhere else.
        left |= (snapshot.party.sure & snapshot.grid.closed).difference(move.source for move in snapshot.moves)
    others = Company(snapshot.grid, snapshot.others.get(unit.id, ()))
    barred, taken, followed, shunned = others.hindrance(snapshot.rule, snapshot.party, unit.current, left)
    return replace(
        unit,
        barred=barred.difference(unit.current),
        taken={*unit.taken, *taken, *clashed},
        clashed=clashed | barred.intersection(unit.current),
        awaited={*unit.awaited, *followed},
        contested={**unit.contested, **dict.fromkeys(shunned, 1.0)},
    )


def likeliest(holders: Iterable[int], used: Collection[int], back: CameBack, placer: Placer, grid: Grid) -> set[int]:
    """Where a rule that has come back had a file or dataset, if no record says.

    That is the holders whose copies nothing else accounts for, and would be lost. `used` are those of other rules now.
    """
    present = set(holders)
    claims: dict[int, float] = defaultdict(float)  # The fewer holders a clause may use, the surer that it had each.
    for clause in back.rivals:
        for id_ in (open_to := grid.stores_for(clause) & present):
            claims[id_] += clause.copies / len(open_to)
    allowed = [placer.stores[id_] for id_ in sorted(present) if id_ in placer.stores]
    allowed.sort(key=lambda store: (store.id in used, store.id in back.taken, claims[store.id], not store.tape))
    return {store.id for store in allowed[: placer.terms.copies]}


def _in_full(snapshot: Snapshot, placer: Placer) -> Plan:
    made = _beside_held(snapshot, placer, _taking_over if snapshot.given else _all_or_nothing)
    if snapshot.grouping is Grouping.NONE:
        made.open_to = tuple(id_ for id_ in placer.stores if id_ in placer.taking and snapshot.budget.covering(id_))
    return made


def _what_fits(snapshot: Snapshot, placer: Placer) -> Plan:
    if snapshot.grouping is Grouping.NONE:  # The evaluator chooses, file by file, and notes what does not fit.
        return Plan(snapshot.budget)
    return _beside_held(snapshot, placer, _as_much_as_fits)


def _returning(snapshot: Snapshot, placer: Placer) -> Plan:
    """Its old stores come before a reservation, since its ended self may still be using the quota there."""
    try:
        made = _in_full(snapshot, placer)
    except REFUSALS:
        made = _what_fits(snapshot, placer)
    if made.shortfall:  # It has kept stores for which it has no quota now.
        made = Plan(snapshot.budget, made.stores, made.placements, shortfall=made.shortfall)

    def differ(old: Collection[int] | None, chosen: Stores | None) -> bool:
        return bool(old) and set(old or ()) != set(chosen or ())

    if snapshot.grouping is Grouping.ALL and snapshot.had:
        kept = placer.keeps(Unit(0, 0, 0, current=snapshot.had))
        return Plan(snapshot.budget, kept) if differ(kept, made.stores) else made
    if snapshot.grouping is Grouping.DATASET:
        moved = (unit for unit in snapshot.units if differ(unit.current, made.placements.get(unit.id)))
        if back := {unit.id: kept for unit in moved if (kept := placer.keeps(unit))}:
            return Plan(snapshot.budget, placements=made.placements | back)
    return made


def _joining(snapshot: Snapshot, placer: Placer) -> Plan:
    """Prefers room that no earlier choice counts on. That is only a preference, since datasets may share files."""
    made = Plan(snapshot.budget.copy())
    for unit in sorted(snapshot.units, key=lambda unit: -unit.bytes):
        with suppress(*REFUSALS):
            made.placements[unit.id] = made.add(unit, placer.place(unit, made.budget))
            continue
        try:
            made.placements[unit.id] = placer.place(unit, snapshot.whole_budget or snapshot.budget)
        except REFUSALS as refusal:
            made.placements[unit.id], made.shortfall = placer.salvage(unit), refusal.message
    return made


_TASKS = {
    Task.STATE: _in_full,
    Task.REVISE: _in_full,
    Task.FOLLOW: _what_fits,
    Task.RETURN: _returning,
    Task.JOIN: _joining,
}


def _beside_held(snapshot: Snapshot, placer: Placer, planner: Callable[[Snapshot, Placer], Plan]) -> Plan:
    """The totals do not tell which held bytes a rule takes over. So the files are counted, but only if that matters."""
    if not (held := snapshot.held):
        try:
            made = planner(snapshot, placer)
        except InsufficientAccountLimit as refusal:  # It must say what would be enough, beside all that is held.
            holds = any(limit.held > limit.spare and limit.bytes < math.inf for limit in snapshot.budget.limits)
            if (
                snapshot.weighs_held
                and holds
                and refusal.details.get("short")
                and snapshot.files <= MOST_COUNTED_UNASKED
            ):
                raise Lacking(Need.HELD) from None
            raise
        charged = (store for store, size in made.cost.items() if size > snapshot.reserved.get(store, 0))
        if not snapshot.weighs_held or made.budget.bears_held(charged):
            return made
        raise Lacking(Need.HELD)
    weighed = _with_reserved(snapshot)  # What was promised to it stays so, whatever is held by now.
    if held.totals:
        weighed.set_held(*held.totals)
    weighed.weigh(held.taken, held.claimed)
    for store, size in snapshot.reserved.items():
        weighed.charge(store, -size)
    try:
        made = planner(replace(snapshot, budget=weighed), placer)
    except InsufficientAccountLimit as refusal:
        raise (refusal if held.counted else _uncounted(refusal, snapshot)) from None
    made.budget.unburden()
    return made


def _taking_over(snapshot: Snapshot, placer: Placer) -> Plan:
    """What is divided is paid for where it lies, and not at the store on its record."""
    outgrown = divided(snapshot.moves) if snapshot.stays else frozenset()
    units = [
        unit if outgrown.isdisjoint(unit.current) else replace(unit, paid=dict.fromkeys(unit.current, unit.bytes))
        for unit in snapshot.units
    ]
    made = _all_or_nothing(replace(snapshot, units=units), placer)
    alone = snapshot.grouping is Grouping.NONE
    return plans.with_given(made, snapshot.given, outgrown, snapshot.grid.stores, alone=alone)


def _all_or_nothing(snapshot: Snapshot, placer: Placer) -> Plan:
    grouping, units, budget, groups = snapshot.grouping, list(snapshot.units), snapshot.budget, snapshot.groups
    if groups and snapshot.stays and grouping is Grouping.NONE:
        return plans.in_place(units, list(groups), budget, placer)
    if not groups:
        try:
            return _by_totals(snapshot, placer, anyhow=False)
        except InsufficientAccountLimit as refusal:
            if not units:
                raise
            if snapshot.uncountable:
                raise _uncounted(_for_the_whole(refusal, snapshot, placer), snapshot) from None
            # Counting is then only for the refusal's figures, since datasets may share files.
            if _is_hopeless(snapshot, placer) and (len(units) == 1 or snapshot.files > MOST_COUNTED_UNASKED):
                raise _for_the_whole(refusal, snapshot, placer) from None
            if groups is None:
                raise Lacking(Need.FILES) from None
    if groups and _is_hopeless(snapshot, placer):
        placer.place(plans.as_one(units, list(groups)), budget)
    return plans.from_groups(grouping, units, list(groups), budget, placer)


def _is_hopeless(snapshot: Snapshot, placer: Placer) -> bool:
    return not snapshot.rule and plans.hopeless(snapshot.grouping, list(snapshot.units), snapshot.budget, placer)


def _uncounted(refusal: InsufficientAccountLimit, snapshot: Snapshot) -> InsufficientAccountLimit:
    if BY_TOTALS in refusal.message:
        return refusal
    return InsufficientAccountLimit(
        f"{refusal.message} {BY_TOTALS} Counting its {snapshot.files:,} files "
        "might find room, but takes too long. Raise a limit, or state a rule for each part.",
        **refusal.details,
    )


def _for_the_whole(refusal: InsufficientAccountLimit, snapshot: Snapshot, placer: Placer) -> InsufficientAccountLimit:
    """A refusal of one dataset would give neither all that the rule needs nor all that the account has left."""
    if len(snapshot.units) < 2:
        return refusal
    try:
        placer.place(plans.merged(list(snapshot.units)), snapshot.budget)
    except InsufficientAccountLimit as whole:
        refusal = whole
    return InsufficientAccountLimit(
        f"{refusal.message} It needs less if its datasets share files.", **refusal.details, at_most=True
    )


def _as_much_as_fits(snapshot: Snapshot, placer: Placer) -> Plan:
    made, groups = None, list(snapshot.groups or ())
    if not (groups and snapshot.in_doubt):
        made = _by_totals(snapshot, placer, anyhow=True)
        if not (made.shortfall and _worth_counting(snapshot, placer)):
            return made
        if snapshot.groups is None and not snapshot.uncountable:
            raise Lacking(Need.FILES)
    if groups:
        counted = plans.as_counted(list(snapshot.units), groups, placer.terms.copies)
        with suppress(*REFUSALS):
            return plans.from_groups(snapshot.grouping, counted, groups, snapshot.budget, placer)
        if not any(snapshot.reserved.values()):  # Otherwise that is carried over, and pays for the stores that it has.
            snapshot = replace(snapshot, units=counted)
    return made or _by_totals(snapshot, placer, anyhow=True)


def _worth_counting(snapshot: Snapshot, placer: Placer) -> bool:
    """The totals count a shared file once for each dataset. A rule that has fewer locks than that shares some."""
    if len(snapshot.units) < 2 or not snapshot.rule:
        return False
    if snapshot.files <= MOST_COUNTED_UNASKED:
        return True
    shares = snapshot.locks < snapshot.files * snapshot.terms.copies
    return shares and not plans.hopeless(snapshot.grouping, list(snapshot.units), snapshot.budget, placer)


def _with_reserved(snapshot: Snapshot) -> Budget:
    budget = snapshot.budget.copy()
    for store, size in snapshot.reserved.items():
        budget.charge(store, size)
    return budget


def _by_totals(snapshot: Snapshot, placer: Placer, *, anyhow: bool) -> Plan:
    made = plans.from_totals(snapshot.grouping, list(snapshot.units), _with_reserved(snapshot), placer, anyhow=anyhow)
    for store, size in snapshot.reserved.items():
        if store in made.to_move:
            made.cost[store] += size
            made.carries_over |= size > 0
        else:
            made.budget.charge(store, -size)
    return made
