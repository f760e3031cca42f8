"""A plan: the stores for every part of a rule, and the quota that guarantees them."""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence, Set
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from kestrel.decisions.placing import tight_fits
from kestrel.decisions.placing.placement import Placer, Stores, Unit
from kestrel.decisions.quota.budget import Budget
from kestrel.decisions.quota.reservations import Piece
from kestrel.model.errors import InsufficientAccountLimit, InsufficientTargetRSEs
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping, Moves
from kestrel.model.stores import Store

PACKING_EFFORT = 5000  # Units placed, over all tries at one tight fit.
MOST_TRIES = 500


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
    carries_over: bool = False  # Some of the cost is what an earlier plan had reserved.
    shortfall: str | None = None  # Why some parts have too few stores.
    moves: Moves = ()
    tapes: int | None = None  # The rule's number, as in `Terms`.
    may_share: bool = False  # It is of several datasets, so its figures may count a file twice.
    pieces: Mapping[int, Piece] = field(default_factory=dict)  # By cell, if its files lie in several.
    present: Counter[int] = field(default_factory=Counter)  # Bytes that are available, by store.
    room: dict[int, float] = field(default_factory=dict)  # What the chosen stores could take without this plan.

    @property
    def choices(self) -> Collection[Stores]:
        return self.placements.values() if self.stores is None else [self.stores]

    def add(self, unit: Unit, stores: Stores) -> Stores:
        self.files += unit.files
        self.bytes += unit.bytes
        self.present.update(unit.present)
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
    unmet: Sequence[int] = ()  # Those of `held` that have no bytes yet. Such a lock goes as soon as its rule moves.
    piece: tuple[int, str | None] | None = None  # If the rule is spread: their cell, and its `counted`.


def unit_of(kind: DidKind, grouping: Grouping) -> Grouping:
    """What is really placed together: a dataset or file is one whole, unless each file goes alone."""
    whole = kind is DidKind.FILE or (kind is DidKind.DATASET and grouping is Grouping.DATASET)
    return Grouping.ALL if whole else grouping


def from_totals(grouping: Grouping, units: list[Unit], budget: Budget, placer: Placer, *, anyhow: bool = False) -> Plan:
    """An upper bound: shared files count twice, and files that go alone could all go to the same stores.

    With `anyhow`, what cannot be placed keeps the stores that still serve, and has nothing reserved there.
    """
    made = Plan(budget.copy(), counted=units[0].counted if units else None)

    def place(unit: Unit) -> Stores:
        try:
            return _place(made, unit, placer)
        except (InsufficientAccountLimit, InsufficientTargetRSEs) as refusal:
            if not anyhow:
                raise
            made.shortfall, kept = made.shortfall or refusal.message, placer.salvage(unit)
            return made.add(replace(unit, paid={**unit.paid, **dict.fromkeys(kept, unit.bytes)}), kept)

    if grouping is Grouping.ALL:
        made.stores = place(merged(units))
    elif grouping is Grouping.NONE:
        made.placements[0] = place(merged(units))
    elif units:
        made.placements = {unit.id: place(unit) for unit in sorted(units, key=lambda unit: -unit.bytes)}
    else:
        place(Unit(0, 0, 0))  # An empty container must not accept what can never be met.
        made.to_move.clear()
    return made


def _place(made: Plan, unit: Unit, placer: Placer) -> Stores:
    placer.filling = made.to_move
    try:
        stores = made.add(unit, placer.place(unit, made.budget))
    finally:
        placer.filling = {}
    made.room |= {
        id_: placer.room_for(Unit(0, 0, 0), id_) for id_ in stores if id_ not in made.room and id_ in placer.stores
    }
    return stores


def from_groups(grouping: Grouping, units: list[Unit], groups: list[Group], budget: Budget, placer: Placer) -> Plan:
    """Exact. If the rule cannot move beside its unmet locks, their quota goes with it."""
    unmet = _by_store((group, group.unmet) for group in groups)
    try:
        made = _arranged(grouping, units, groups, budget, placer)
    except InsufficientAccountLimit:
        if unmet:
            with suppress(InsufficientAccountLimit):
                return _with_refund(grouping, units, groups, budget, placer)
        raise
    if any(store in unmet and store in made.to_move for store in placer.avoid):
        with suppress(InsufficientAccountLimit):
            return _with_refund(grouping, units, groups, budget, placer)
    return made


def _with_refund(grouping: Grouping, units: list[Unit], groups: list[Group], budget: Budget, placer: Placer) -> Plan:
    """The unmet locks count until the evaluator moves them, so only what fits beside them is reserved."""
    unmet, refunded = _by_store((group, group.unmet) for group in groups), budget.copy()
    for store, size in unmet.items():
        refunded.charge(store, -size)
    met = [group._replace(held=[store for store in group.held if store not in group.unmet]) for group in groups]
    made = _arranged(grouping, units, met, refunded, placer)
    made.budget = budget.copy()
    for store, size in made.cost.items():
        made.cost[store] = int(max(0, min(size - unmet[store], made.budget.room(store))))
        made.budget.charge(store, made.cost[store])
    return made


def _arranged(grouping: Grouping, units: list[Unit], groups: list[Group], budget: Budget, placer: Placer) -> Plan:
    """A tight fit is a packing problem, so it gets ever looser tries and a search. Then all is tried in one place."""
    whole = replace(merged(units), counted=groups[0].counted if groups else None)
    if grouping is Grouping.NONE:
        settled = _settled(groups, placer)
        groups = [group for group in groups if tuple(group.held) not in settled]
        units = [Unit(key, 0, 0) for key in {group.keys[0] for group in groups}]
    whole = _recounted(whole, [(group, group.held) for group in groups])
    unmet = None
    if grouping is not Grouping.ALL:
        for arrangement in _tries(units, groups, budget, placer):
            try:
                made = _packed(arrangement, groups, budget, placer)
            except InsufficientAccountLimit as refusal:
                if placer.stays and grouping is Grouping.DATASET:
                    raise _refusal_in_place(units, groups, budget, placer) or refusal from None
                unmet = refusal
                continue
            made.files, made.bytes, made.counted = whole.files, whole.bytes, whole.counted
            return made
    made = from_totals(Grouping.ALL, [whole], budget, placer)
    if unmet and not all(placer.keeps_media(unit, made.stores or ()) for unit in units):
        raise unmet
    if grouping is not Grouping.ALL:
        made.placements, made.stores = dict.fromkeys((unit.id for unit in units), made.stores or ()), None
    return made


def _refusal_in_place(
    units: list[Unit], groups: list[Group], budget: Budget, placer: Placer
) -> InsufficientAccountLimit | None:
    """For all the datasets together, each at the stores that it has."""
    kept = {unit.id: placer.keeps(unit) or () for unit in units}
    cost = _by_store(
        (group, {id_ for key in group.keys for id_ in kept.get(key, ())} - {*group.held}) for group in groups
    )
    return budget.refusal_of([(placer.stores[id_], size) for id_, size in cost.items()])


def _tries(units: list[Unit], groups: list[Group], budget: Budget, placer: Placer) -> Iterator[list[Unit]]:
    """The units to pack, once for each try."""
    tries = min(MOST_TRIES, math.ceil(PACKING_EFFORT / max(1, len(units))))
    for failed in range(1, tries + 1):
        yield units
        placer.draw_again(min(1, 4 * failed / tries) if failed < tries else 0)
    if len(units) <= PACKING_EFFORT:
        members = _members(groups)
        if found := tight_fits.search([_recounted(unit, members[unit.id]) for unit in units], budget, placer):
            yield [replace(unit, current=found[unit.id]) for unit in units]


def _settled(groups: list[Group], placer: Placer) -> set[Stores]:
    """Those of the groups' sets of stores that the evaluator will keep."""
    return {held for held in {tuple(group.held) for group in groups} if placer.keeps(Unit(0, 0, 1, {}, held))}


def in_place(units: list[Unit], groups: list[Group], budget: Budget, placer: Placer) -> Plan:
    """For files that go alone, and another account. Here `held` is where the old one has them, and they stay there."""
    settled, budget = _settled(groups, placer), budget.copy()
    cost = _by_store((group, group.held) for group in groups if tuple(group.held) in settled)
    if refusal := budget.refusal_of([(placer.stores[id_], size) for id_, size in cost.items() if id_ in placer.stores]):
        raise refusal
    cost = Counter({store: size for store, size in cost.items() if store in placer.stores})
    for store, size in cost.items():
        budget.charge(store, size)
    rest = [group._replace(held=()) for group in groups if tuple(group.held) not in settled]
    made = _arranged(Grouping.NONE, units, rest, budget, placer)
    made.cost.update(cost)
    made.counted = groups[0].counted
    return made


def with_given(
    made: Plan, given: Iterable[Group], outgrown: Set[int], stores: Mapping[int, Store], *, alone: bool
) -> Plan:
    """Also charges the copies that the rule's last account paid for, and that stay for now. Or raises the refusal."""

    def kept_at(group: Group) -> set[int]:
        homes = [] if alone else [made.stores or made.placements.get(key, ()) for key in group.keys]
        whole = [home for home in homes if outgrown.isdisjoint(home)]
        if homes and not whole:
            return set(group.held or homes[0])
        return set(group.held).difference(group.unmet).union(*whole)

    more = _by_store((group, kept_at(group)) for group in given) - made.cost
    if refusal := made.budget.refusal_of([(stores[id_], size) for id_, size in more.items()]):
        raise refusal
    for store, size in more.items():
        made.budget.charge(store, size)
    made.cost.update(more)
    return made


def _packed(units: list[Unit], groups: list[Group], budget: Budget, placer: Placer) -> Plan:
    """Largest first. A file that two datasets share is paid for once at each store."""
    members, made = _members(groups), Plan(budget.copy())
    for unit in sorted(units, key=lambda unit: -sum(group.bytes for group, _ in members[unit.id])):
        made.placements[unit.id] = _place(made, _recounted(unit, members[unit.id]), placer)
        for _, paid_at in members[unit.id]:
            paid_at.update(made.placements[unit.id])
    return made


def _members(groups: list[Group]) -> dict[int, list[tuple[Group, set[int]]]]:
    members: dict[int, list[tuple[Group, set[int]]]] = defaultdict(list)
    for group in groups:
        member = group, set(group.held)
        for key in group.keys:
            members[key].append(member)
    return members


def as_counted(units: list[Unit], groups: list[Group], copies: int) -> list[Unit]:
    """With what their locks pay for. One that has lost a store may go back to any that it has yet to leave."""
    members = _members(groups)
    counted = (_recounted(unit, members[unit.id]) for unit in units)
    return [unit if len(unit.current) >= copies else _also_at(unit, unit.paid) for unit in counted]


def _also_at(unit: Unit, left: Collection[int]) -> Unit:
    return replace(unit, current={*unit.current, *left}, leaving={*unit.leaving, *set(left).difference(unit.current)})


def _recounted(unit: Unit, members: Sequence[tuple[Group, Iterable[int]]]) -> Unit:
    files, size = sum(group.files for group, _ in members), sum(group.bytes for group, _ in members)
    return replace(unit, files=files, bytes=size, paid=_by_store(members))


def _by_store(members: Iterable[tuple[Group, Iterable[int]]]) -> Counter[int]:
    sizes: Counter[int] = Counter()
    for group, stores in members:
        for store in stores:
            sizes[store] += group.bytes
    return sizes


def merged(units: list[Unit]) -> Unit:
    present: Counter[int] = Counter()
    paid: Counter[int] = Counter()
    for unit in units:
        present.update(unit.present)
        paid.update(unit.paid)
    current = set.intersection(*(set(unit.current) for unit in units)) if units else ()
    first = min((unit.id for unit in units), default=0)
    files, size = sum(unit.files for unit in units), sum(unit.bytes for unit in units)
    awaited = set.intersection(*(set(unit.awaited) for unit in units)) if units else ()
    taken = {store for unit in units for store in unit.taken}
    filled = [unit for unit in units if unit.files]
    whole_at = Counter(store for unit in filled for store in unit.present if unit.complete_at(store))
    partial = [store for store in present if whole_at[store] < len(filled)]
    shared = set.intersection(*(set(unit.shared) for unit in units)) if units else ()
    contested = {store: odds for unit in units for store, odds in unit.contested.items()}
    barred = {store for unit in units for store in unit.barred}
    clashed = {store for unit in units for store in unit.clashed}
    kept_off = taken, partial, shared, contested, barred, clashed
    placed, kin = any(unit.placed for unit in units), units[0].kin if units else 0
    whole = Unit(first, files, size, present, current, paid, None, awaited, *kept_off, placed=placed, kin=kin)
    leaving = {store for unit in units for store in unit.leaving if store in current}
    return replace(whole, leaving=leaving) if leaving else whole


def pieces_of(
    made: Plan, units: Iterable[Unit], groups: Collection[Group], given: Collection[Group], *, alone: bool
) -> dict[int, Piece]:
    """Where the bytes lie that the plan must pay for. With `alone`, its placements are runs of files."""
    found: dict[int, Piece] = {}
    runs = sorted(made.placements) if alone else []

    def stores(key: int) -> Stores:
        return made.stores or made.placements.get(runs[max(0, bisect_right(runs, key) - 1)] if runs else key, ())

    for group in groups:
        if group.piece:
            unpaid = {store for key in group.keys for store in stores(key)}.difference(group.held)
            piece = found.setdefault(group.piece[0], Piece(group.piece[1], Counter(), Counter()))
            piece.unpaid.update(dict.fromkeys(unpaid, group.bytes))
    for unit in units:
        for cell, counted, size in unit.pieces:
            piece = found.setdefault(cell, Piece(counted, Counter(), Counter()))
            piece.placed.update(dict.fromkeys(made.cost if alone else stores(unit.id), size))
            piece.unpaid.update({store: size for store in stores(unit.id) if unit.cost(store) and not groups})
    for cell, piece in found.items():
        here = ((group, group.held) for group in given if group.piece and group.piece[0] == cell)
        piece.unpaid.update(_by_store(here) - piece.unpaid)
    return found


def counted_once(made: Plan, groups: Iterable[tuple[Sequence[int], Collection[int], int, int]], *, alone: bool) -> Plan:
    """The figures that the plan will come to. Each group is some files' datasets, their holders, number and bytes.

    With `alone`, each file is placed by itself.
    """
    exact = replace(made, budget=made.budget.copy(), files=0, bytes=0, may_share=False)
    kept, missing = Counter[int](), Counter[int]()
    for datasets, holders, files, size in groups:
        exact.files += files
        exact.bytes += size
        by_dataset = (store for dataset in datasets for store in made.placements.get(dataset, ()))
        for store in set(made.stores or (made.to_move if alone else by_dataset)):
            kept[store] += size
            missing[store] += 0 if store in holders else size
    exact.to_move = Counter(
        {id_: min(size, missing[id_]) if alone else missing[id_] for id_, size in made.to_move.items()}
    )
    for store, size in made.cost.items():
        exact.budget.charge(store, min(0, kept[store] - size))
    return exact


def as_one(units: list[Unit], groups: list[Group]) -> Unit:
    """Each file counts once."""
    unit = replace(merged(units), counted=groups[0].counted if groups else None)
    return _recounted(unit, [(group, group.held) for group in groups])


def hopeless(grouping: Grouping, units: list[Unit], budget: Budget, placer: Placer) -> bool:
    """Whether the largest dataset alone is too much for a new rule, so that counting files would be no use."""
    largest = max(units, key=lambda unit: unit.bytes, default=Unit(0, 0, 0))
    if grouping is Grouping.NONE:
        return budget.room_in_all(placer.stores) < largest.bytes * placer.terms.copies
    try:
        placer.place(largest, budget)
    except InsufficientAccountLimit:
        return True
    return False
