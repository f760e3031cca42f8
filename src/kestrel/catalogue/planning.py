"""Works out where a rule's copies go and what they cost, from totals alone."""

import random
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from kestrel.catalogue.statements import statements_beside
from kestrel.catalogue.transaction import Tx
from kestrel.decisions.budget import Budget
from kestrel.decisions.placement import Placer, Unit
from kestrel.model.errors import InsufficientAccountLimit
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping, Terms

SQL = statements_beside(__file__)

SLICES = 64  # A rule that places each file alone is planned as this many equal parts.
CHANCE = random.Random()


@dataclass(slots=True)
class Plan:
    budget: Budget  # The account's, with this plan charged.
    stores: tuple[int, ...] | None = None  # If they are the same for every file.
    placements: dict[int, tuple[int, ...]] = field(default_factory=dict)  # Otherwise, by dataset.
    cost: Counter[int] = field(default_factory=Counter)  # Bytes to reserve, by store.
    to_move: Counter[int] = field(default_factory=Counter)  # Bytes that are not there yet, by store.
    files: int = 0
    bytes: int = 0

    def add(self, unit: Unit, stores: Iterable[int]) -> None:
        self.files += unit.files
        self.bytes += unit.bytes
        for store in stores:
            self.to_move[store] += max(0, unit.bytes - unit.present.get(store, 0))
            if store not in unit.current:
                self.cost[store] += unit.bytes
                self.budget.charge(store, unit.bytes)


async def units_beneath(tx: Tx, dids: Collection[int]) -> dict[int, list[Unit]]:
    """For each DID, the datasets beneath it, or the file that it is."""
    found: dict[int, list[Unit]] = defaultdict(list)
    for top, id_, files, size, present in await tx.rows(SQL.units, list(dids)) if dids else ():
        found[top].append(Unit(id_, files, size, dict(present)))
    return found


async def free_space(tx: Tx) -> dict[int, int]:
    """Bytes left at each store that has a capacity, counting those in flight."""
    capacity = {store.id: store.capacity for store in tx.grid.stores.values() if store.capacity is not None}
    used = {row[0]: row[1] for row in await tx.rows(SQL.stored, list(capacity))} if capacity else {}
    return {store: size - used.get(store, 0) for store, size in capacity.items()}


async def plan(
    tx: Tx, did: int, kind: DidKind, terms: Terms, units: list[Unit], budget: Budget, placer: Placer
) -> Plan:
    """Datasets may share files, so their totals are an upper bound. Only if that fails are the files counted."""
    try:
        return _plan(kind, terms, units, budget.copy(), placer)
    except InsufficientAccountLimit:
        if len(units) < 2:
            raise
        whole = _merged(units)
        whole.files, whole.bytes = (await tx.rows(SQL.exact_size, did))[0]
    exact = _plan(DidKind.DATASET, terms, [whole], budget.copy(), placer)
    if terms.grouping is Grouping.DATASET and exact.stores:
        exact.placements = dict.fromkeys((unit.id for unit in units), exact.stores)
        exact.stores = None
    return exact


def _plan(kind: DidKind, terms: Terms, units: list[Unit], budget: Budget, placer: Placer) -> Plan:
    made = Plan(budget)
    if kind is DidKind.CONTAINER and terms.grouping is Grouping.DATASET:
        placer.place(Unit(0, 0, 0), budget)  # An empty container must not accept what can never be met.
        for unit in sorted(units, key=lambda unit: -unit.bytes):
            made.placements[unit.id] = placer.place(unit, budget)
            made.add(unit, made.placements[unit.id])
    elif kind is not DidKind.FILE and terms.grouping is Grouping.NONE:
        for unit in _sliced(_merged(units)):
            made.add(unit, placer.place(unit, budget))
    else:
        whole = _merged(units)
        made.stores = placer.place(whole, budget)
        made.add(whole, made.stores)
    return made


def _merged(units: list[Unit]) -> Unit:
    if len(units) == 1:
        return units[0]
    present: Counter[int] = Counter()
    for unit in units:
        present.update(unit.present)
    current = set.intersection(*(set(unit.current) for unit in units)) if units else ()
    return Unit(0, sum(unit.files for unit in units), sum(unit.bytes for unit in units), present, current)


def _sliced(whole: Unit) -> list[Unit]:
    """Equal parts, with the bytes that each store has dealt out among them."""
    count = max(1, min(whole.files, SLICES))
    slices = [
        Unit(0, _share(whole.files, count, n), _share(whole.bytes, count, n), current=whole.current)
        for n in range(count)
    ]
    for store, size in whole.present.items():
        for unit in sorted(slices, key=lambda unit: len(unit.present)):
            if size > 0:
                unit.present[store] = min(size, unit.bytes)
                size -= unit.bytes
    return slices


def _share(total: int, parts: int, index: int) -> int:
    return total * (index + 1) // parts - total * index // parts
