"""Where data may go that is to leave a store, though its rules would let it stay."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from enum import StrEnum
from typing import NamedTuple

from kestrel.decisions.placing import hindrances, reaching
from kestrel.decisions.placing.hindrances import Hindrance
from kestrel.decisions.placing.placement import HEADROOM, Placer, Stores, Unit
from kestrel.decisions.placing.planner import CHANCE
from kestrel.decisions.quota.budget import Budget
from kestrel.model.grid import Grid
from kestrel.model.rules import Rule, divided
from kestrel.model.settings import PAUSED_ACTIVITIES
from kestrel.model.stores import Store

COMFORTABLE = 0.8  # Of its capacity. A store that would be fuller comes after those that are further away.


class Stays(StrEnum):
    LOCKED = "a rule is locked or paused"
    UNMET = "a rule is not OK"
    FILE_BY_FILE = "a rule places single files"
    ENTANGLED = "files are shared with too many other datasets"
    ADOPTED = "files were adopted, and their bytes would stay since the store is not marked exclusive"
    DRAINING = "a drain is moving another copy"
    NO_STORE = "the rules allow no other store of that type that lacks a copy"
    NO_ROOM = "the other stores are full or out of service"
    NO_SOURCE = "no store that can be read, and that a rule allows as its source, has the files"
    NO_LINK = "no working link leads to the other stores"
    NO_QUOTA = "an account lacks the quota for a second copy meanwhile"


class View(NamedTuple):
    grid: Grid
    now: datetime


class Choice(NamedTuple):
    """A rule's stores for one dataset, or for all that is beneath it."""

    rule: Rule
    did: int
    bytes: int
    stores: Stores

    def with_one_swapped(self, old: int, new: int) -> Stores:
        return tuple(new if id_ == old else id_ for id_ in self.stores)


@dataclass(slots=True)
class Bundle:
    """All the choices that keep some files at the store. No room is freed unless they move together."""

    choices: list[Choice] = field(default_factory=list)
    datasets: set[int] = field(default_factory=set)
    files: int = 0
    bytes: int = 0
    locked_at: set[int] = field(default_factory=set)  # By any rule, for any of its files, or about to be.
    claims: set[tuple[int, int]] = field(default_factory=set)  # Each such rule, with each dataset of those files.
    holders: set[tuple[int, frozenset[int]]] = field(default_factory=set)  # Each file's cell, and who has a copy.


def hindrance(rule: Rule, grid: Grid, *, met: bool) -> Stays | None:
    if rule.terms.locked or rule.paused or rule.terms.activity in grid[PAUSED_ACTIVITIES]:
        return Stays.LOCKED
    if rule.each_file_alone or divided(rule.moves):
        return Stays.FILE_BY_FILE
    if len(grid.index.matching(rule.terms.expression)) <= rule.terms.copies:
        return Stays.NO_STORE
    return None if met else Stays.UNMET


class Destinations:
    """Hands out the other stores' room and the accounts' quota, bundle by bundle."""

    def __init__(self, views: Mapping[int, View], source: Store, among: str, free: Mapping[int, int]) -> None:
        """Each cell has its own `views` of which stores and links fail."""
        grid, now = views[0]
        self._views, self._grid, self._now, self._source, self._free = views, grid, now, source, free
        others = map(grid.stores.__getitem__, grid.index.spelled(among) - {source.id})
        self._stores = [store for store in others if store.tape == source.tape]
        self._given = Counter[int]()

    def take(self, bundle: Bundle, budgets: Mapping[int, Budget]) -> int | Stays:
        """Invariant: every rule is met at the new store, and no file ends up with fewer copies."""
        holders = [self._grid.stores[id_] for id_ in bundle.locked_at & self._grid.stores.keys()]
        if any(store.draining for store in holders):  # It may be about to choose the same store.
            return Stays.DRAINING
        allowed = [
            one for one in self._stores if one.id not in bundle.locked_at and not any(map(one.overlaps, holders))
        ]
        costs = Counter[int]()
        for choice in bundle.choices:
            allowed = self._allowed(choice, allowed, bundle)
            costs[choice.rule.account] += choice.bytes
        obstacles = [self._obstacle(store, bundle) for store in allowed]
        roomy = [store for store, obstacle in zip(allowed, obstacles, strict=True) if not obstacle]
        paid = [one for one in roomy if all(budgets[account].room(one.id) >= size for account, size in costs.items())]
        if not paid:
            furthest = next((one for one in reversed(Stays) if one in obstacles), Stays.NO_STORE)
            return Stays.NO_QUOTA if roomy else furthest
        sites, network = {store.site for store in holders if store.id != self._source.id}, self._grid.network

        def rank(store: Store) -> tuple[object, ...]:
            fill, ends = self._fill(store, bundle), (self._source.id, store.id)
            drawbacks = store.site in sites, network.is_cut(*ends), fill > COMFORTABLE
            return *drawbacks, network[ends].cost, fill, self._given[store.id], store.id

        chosen = min(paid, key=rank).id
        self._given[chosen] += bundle.bytes
        for account, size in costs.items():
            budgets[account].charge(chosen, size)
        return chosen

    def _allowed(self, choice: Choice, stores: Sequence[Store], bundle: Bundle) -> list[Store]:
        rule, grid = choice.rule, self._grid
        placer = Placer(rule.terms, grid, CHANCE, self._now, None, rule.moves, rule.heirless, rule.worded_at)
        taking = placer.taking & grid.index.matching(rule.terms.expression)
        return [
            store
            for store in stores
            if store.id in taking
            and placer.keeps(Unit(choice.did, 0, 0, current=choice.with_one_swapped(self._source.id, store.id)))
        ]

    def _obstacle(self, store: Store, bundle: Bundle) -> Stays | None:
        """The new copy must be readable too, or the old one could not go."""
        seen = ((grid.stores.get(store.id), now) for grid, now in self._views.values())
        well = all(one and one.can_read and hindrances.is_sound(one, now) for one, now in seen)
        if not well or self._fill(store, bundle) > 1 - HEADROOM:
            return Stays.NO_ROOM
        for source in {choice.rule.terms.source_expression for choice in bundle.choices}:
            for cell, holders in bundle.holders:
                grid, now = self._views[cell]
                if store.id not in holders and (found := reaching.obstacle(grid, now, store.id, holders, source)):
                    return Stays.NO_SOURCE if found is Hindrance.NO_SOURCE else Stays.NO_LINK
        return None

    def _fill(self, store: Store, bundle: Bundle) -> float:
        if store.limit is None or store.id not in self._free:
            return 0
        return 1 - (self._free[store.id] - self._given[store.id] - bundle.bytes) / max(1, store.limit)
