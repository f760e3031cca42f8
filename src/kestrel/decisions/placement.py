"""Chooses the stores for one unit of a rule: a dataset, a file or everything."""

import math
import random
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

from kestrel.decisions.budget import Budget
from kestrel.model.errors import InsufficientTargetRSEs, InvalidObject, KestrelError
from kestrel.model.grid import Grid
from kestrel.model.rules import Terms
from kestrel.model.stores import Store

SEARCH_STEPS = 5000


@dataclass(slots=True)
class Unit:
    id: int
    files: int
    bytes: int
    present: dict[int, int] = field(default_factory=dict)  # Its bytes that are available at each store.
    current: Collection[int] = ()  # Where the rule has it already, and has paid for it.


class Placer:
    """`free` is the space left at stores that have a capacity. Stores in `avoid` are used only if nothing else fits."""

    def __init__(
        self,
        terms: Terms,
        grid: Grid,
        chance: random.Random,
        free: Mapping[int, int] | None = None,
        avoid: Collection[int] = (),
    ) -> None:
        self._terms, self._chance, self._free, self._avoid = terms, chance, free or {}, avoid
        self._eligible = [
            [
                store
                for store in map(grid.stores.__getitem__, grid.index.matching(clause.expression))
                if self._fit(store)
            ]
            for clause in terms.clauses
        ]
        self._weights = {store.id: self._weight(store) for stores in self._eligible for store in stores}

    @property
    def stores(self) -> Collection[int]:
        return self._weights.keys()

    def place(self, unit: Unit, budget: Budget, credit: Mapping[int, int] | None = None) -> tuple[int, ...]:
        """Returns the stores, or raises the refusal. `credit` is quota set aside at each store. Charges nothing."""
        credit = credit or {}
        ranked = self._ranked(unit, credit)
        cost = {
            store.id: None
            if store.id in unit.current or credit.get(store.id, -1) >= unit.bytes
            else unit.bytes - credit.get(store.id, 0)
            for stores in ranked
            for store in stores
        }
        affordable = [
            [store for store in stores if (size := cost[store.id]) is None or budget.room(store.id) >= size]
            for stores in ranked
        ]
        if chosen := self._best(affordable, budget, cost):
            return tuple(store.id for store in chosen)
        raise self._refusal(ranked, budget, cost)

    def _fit(self, store: Store) -> bool:
        return not store.draining and (self._terms.weight is None or self._terms.weight in store.attributes)

    def _weight(self, store: Store) -> float:
        if (key := self._terms.weight) is None:
            return 1.0
        try:
            weight = float(store.attributes[key])
        except ValueError:
            weight = math.nan
        if not 0 <= weight < math.inf:
            raise InvalidObject(f"{store.name} has {key}={store.attributes[key]}, and a weight must be a number.")
        return max(weight, 1e-300)

    def _ranked(self, unit: Unit, credit: Mapping[int, int]) -> list[list[Store]]:
        def rank(store: Store) -> tuple[object, ...]:
            there = unit.present.get(store.id, -1)
            return (
                store.id in self._avoid,
                store.id not in unit.current,
                there < unit.bytes and self._free.get(store.id, math.inf) < unit.bytes - max(there, 0),
                there < unit.bytes and store.sick_writing_since is not None,
                -there,
                -credit.get(store.id, 0),
                self._chance.expovariate(self._weights[store.id]),
            )

        def usable(store: Store) -> bool:
            return store.can_write or store.id in unit.current or unit.present.get(store.id, -1) >= unit.bytes

        return [sorted(filter(usable, stores), key=rank) for stores in self._eligible]

    def _best(
        self, ranked: list[list[Store]], budget: Budget, cost: Mapping[int, int | None]
    ) -> Sequence[Store] | None:
        if self._terms.copies > 1:
            wanted = [[store for store in stores if store.id not in self._avoid] for stores in ranked]
            if spread := _Search(self._terms, wanted, budget, cost, all_sites_differ=True).result():
                return spread
        return _Search(self._terms, ranked, budget, cost, all_sites_differ=False).result()

    def _refusal(self, ranked: list[list[Store]], budget: Budget, cost: Mapping[int, int | None]) -> KestrelError:
        if chosen := self._best(ranked, budget, dict.fromkeys(cost)):
            trial = budget.copy()
            for store in chosen:
                if (size := cost[store.id]) is not None:
                    if trial.room(store.id) < size:
                        return trial.refusal(store, size)
                    trial.charge(store.id, size)
        for clause, stores in zip(self._terms.clauses, ranked, strict=True):
            places, noun = ({s.site for s in stores}, "site") if clause.distinct_sites else (stores, "store")
            if len(places) < clause.copies:
                weighted = f" with the attribute {self._terms.weight}" if self._terms.weight else ""
                return InsufficientTargetRSEs(
                    f"The rule asks for {clause.copies} of {clause.expression!r}, which has "
                    f"{len(places)} writable {noun}{'' if len(places) == 1 else 's'}{weighted}."
                )
        return InsufficientTargetRSEs(f"There are too few stores for {self._terms.copies} separate copies.")


class _Search:
    """Backtracks over the ranked stores, since clauses compete for stores and stores share limits."""

    def __init__(
        self,
        terms: Terms,
        ranked: list[list[Store]],
        budget: Budget,
        cost: Mapping[int, int | None],
        *,
        all_sites_differ: bool,
    ) -> None:
        self._clauses = sorted(zip(terms.clauses, ranked, strict=True), key=lambda c: len(c[1]) - c[0].copies)
        self._budget, self._cost, self._all_sites_differ = budget, cost, all_sites_differ
        self._chosen: list[Store] = []
        self._steps = SEARCH_STEPS
        self._copies = terms.copies

    def result(self) -> list[Store] | None:
        if self._all_sites_differ and len({s.site for _, stores in self._clauses for s in stores}) < self._copies:
            return None
        return self._chosen if self._extend(0, 0, 0) else None

    def _extend(self, index: int, taken: int, start: int) -> bool:
        if index == len(self._clauses):
            return True
        clause, stores = self._clauses[index]
        if taken == clause.copies:
            return self._extend(index + 1, 0, 0)
        own = self._chosen[len(self._chosen) - taken :] if clause.distinct_sites else []
        sites = {store.site for store in (self._chosen if self._all_sites_differ else own)}
        ids = {store.id for store in self._chosen}
        for position in range(start, len(stores) - (clause.copies - taken) + 1):
            store, size = stores[position], self._cost[stores[position].id]
            if store.id in ids or store.site in sites or (size is not None and self._budget.room(store.id) < size):
                continue
            if not self._steps:
                return False
            self._steps -= 1
            self._chosen.append(store)
            self._budget.charge(store.id, size or 0)
            found = self._extend(index, taken + 1, position + 1)
            self._budget.charge(store.id, -(size or 0))
            if found:
                return True
            self._chosen.pop()
        return False
