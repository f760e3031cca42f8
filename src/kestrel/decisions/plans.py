"""A plan: the stores for every part of a rule, and the quota that guarantees them."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from kestrel.decisions.budget import Budget
from kestrel.decisions.placement import Placer, Stores, Unit
from kestrel.model.errors import InsufficientAccountLimit
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping

PACKING_EFFORT = 5000  # Units placed, over all tries at one tight fit.
MOST_TRIES = 200


@dataclass(slots=True)
class Plan:
    budget: Budget  # The account's, with this plan charged.
    stores: Stores | None = None  # If they are the same for every file.
    # Otherwise by dataset. If each file is placed alone: where a run of files, from this id on, is sure to fit.
    placements: dict[int, Stores] = field(default_factory=dict)
    open_to: Stores = ()  # If each file is placed alone: where it may go when its turn comes.
    cost: Counter[int] = field(default_factory=Counter)  # Bytes to reserve, by store.
    to_move: Counter[int] = field(default_factory=Counter)  # Bytes that are not there yet, by store.
    files: int = 0
    bytes: int = 0
    counted: str | None = None  # The catalogue's snapshot whose files the cost is for.
    shortfall: str | None = None  # Why some parts have too few stores.

    def add(self, unit: Unit, stores: Stores) -> Stores:
        self.files += unit.files
        self.bytes += unit.bytes
        for store in stores:
            self.to_move[store] += max(0, unit.bytes - unit.present.get(store, 0))
            if cost := unit.cost(store):
                self.cost[store] += cost
                self.budget.charge(store, cost)
        return stores


class Group(NamedTuple):
    """Files that were counted one by one, and that are alike to a plan."""

    keys: Sequence[int]  # Their datasets, or their run.
    held: Sequence[int]  # Where the rule's account pays for them already.
    files: int
    bytes: int
    counted: str | None = None


def unit_of(kind: DidKind, grouping: Grouping) -> Grouping:
    """What is really placed together: a dataset or file is one whole, unless each file goes alone."""
    whole = kind is DidKind.FILE or (kind is DidKind.DATASET and grouping is Grouping.DATASET)
    return Grouping.ALL if whole else grouping


def from_totals(
    grouping: Grouping, units: list[Unit], budget: Budget, choose: Callable[[Unit, Budget], Stores]
) -> Plan:
    """An upper bound: shared files count twice, and files that go alone could all go to the same stores."""
    made = Plan(budget.copy(), counted=units[0].counted if units else None)
    if grouping is Grouping.DATASET:
        for unit in sorted(units, key=lambda unit: -unit.bytes):
            made.placements[unit.id] = made.add(unit, choose(unit, made.budget))
        if not units:
            choose(Unit(0, 0, 0), made.budget)  # An empty container must not accept what can never be met.
        return made
    whole = merged(units)
    stores = made.add(whole, choose(whole, made.budget))
    if grouping is Grouping.ALL:
        made.stores = stores
    else:
        made.placements[0] = stores
    return made


def from_groups(grouping: Grouping, units: list[Unit], groups: list[Group], budget: Budget, placer: Placer) -> Plan:
    """Exact. A tight fit is a packing problem, so it gets several tries before everything is tried in one place."""
    whole = merged(units)
    whole.counted = groups[0].counted if groups else None
    if grouping is Grouping.NONE:
        settled = {held for held in {tuple(group.held) for group in groups} if placer.keeps(Unit(0, 0, 1, {}, held))}
        groups = [group for group in groups if tuple(group.held) not in settled]
        units = [Unit(key, 0, 0) for key in {group.keys[0] for group in groups}]
    _recount(whole, ((group, group.held) for group in groups))
    if grouping is not Grouping.ALL:
        for _ in range(min(MOST_TRIES, math.ceil(PACKING_EFFORT / max(1, len(units))))):
            try:
                made = _packed(units, groups, budget, placer)
            except InsufficientAccountLimit:
                placer.draw_again()
                continue
            made.files, made.bytes, made.counted = whole.files, whole.bytes, whole.counted
            return made
    made = from_totals(Grouping.ALL, [whole], budget, placer.place)
    if grouping is not Grouping.ALL:
        made.placements, made.stores = dict.fromkeys((unit.id for unit in units), made.stores or ()), None
    return made


def _packed(units: list[Unit], groups: list[Group], budget: Budget, placer: Placer) -> Plan:
    """Largest first. A file that two datasets share is paid for once at each store."""
    members: dict[int, list[tuple[Group, set[int]]]] = defaultdict(list)
    for group in groups:
        member = group, set(group.held)
        for key in group.keys:
            members[key].append(member)
    made = Plan(budget.copy())
    for unit in sorted(units, key=lambda unit: -sum(group.bytes for group, _ in members[unit.id])):
        _recount(unit, members[unit.id])
        made.placements[unit.id] = made.add(unit, placer.place(unit, made.budget))
        for _, paid_at in members[unit.id]:
            paid_at.update(made.placements[unit.id])
    return made


def _recount(unit: Unit, members: Iterable[tuple[Group, Iterable[int]]]) -> None:
    unit.files, unit.bytes, unit.paid = 0, 0, {}
    for group, paid_at in members:
        unit.files += group.files
        unit.bytes += group.bytes
        for store in paid_at:
            unit.paid[store] = unit.paid.get(store, 0) + group.bytes


def merged(units: list[Unit]) -> Unit:
    present: Counter[int] = Counter()
    paid: Counter[int] = Counter()
    for unit in units:
        present.update(unit.present)
        paid.update(unit.paid)
    current = set.intersection(*(set(unit.current) for unit in units)) if units else ()
    first = min((unit.id for unit in units), default=0)
    return Unit(first, sum(unit.files for unit in units), sum(unit.bytes for unit in units), present, current, paid)


def hopeless(grouping: Grouping, units: list[Unit], budget: Budget, placer: Placer) -> bool:
    """Whether the largest dataset alone is too much for a new rule, so that counting files would be no use."""
    largest = max(units, key=lambda unit: unit.bytes, default=Unit(0, 0, 0))
    if grouping is Grouping.NONE:
        tightest = [min(limits, key=lambda one: one.left) for s in placer.stores if (limits := budget.covering(s))]
        room = sum({limit.expression: max(0, limit.left) for limit in tightest}.values())
        return room < largest.bytes * placer.terms.copies
    try:
        placer.place(largest, budget)
    except InsufficientAccountLimit:
        return True
    return False
