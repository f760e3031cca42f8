"""Fits a rule's units into limits that leave next to no slack.

It starts from their best stores, whatever the limits. Then it takes a store that is over a limit and one other, and
shares their units out anew so that the first is as full as it may be. What is left over goes round until it finds room.
That does well with many units, which have many fits. For a few, every arrangement is tried after it.
"""

import heapq
import math
import random
from bisect import bisect_right
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from functools import cache
from itertools import combinations

from kestrel.decisions.placing.placement import Placer, Stores, Unit
from kestrel.decisions.quota.budget import Budget
from kestrel.model.errors import InsufficientAccountLimit

ROUGHLY, EXACT_UP_TO = 16, 32  # Units at two stores of which every choice is tried. 32 take twice 65,536 sums.
EFFORT = 1_000_000  # Sums, for each way of searching: under a second.
A_LOOK = 5  # Sums that take as long as a look at one unit, or at one choice for it.
FEW = 24  # Units, for trying every arrangement.
MOST_CHOICES = 200  # Of stores for one unit, likewise.


def search(units: Sequence[Unit], budget: Budget, placer: Placer) -> dict[int, Stores] | None:
    """The stores of each unit. None if it has found no fit."""
    boundless = Budget(budget.account, [replace(limit, bytes=math.inf) for limit in budget.limits])
    try:
        fit = _Fit(units, budget, placer, {unit.id: frozenset(placer.place(unit, boundless)) for unit in units})
    except InsufficientAccountLimit:
        return None
    if fit.loads.total() > budget.room_in_all(placer.stores):
        return None
    found = fit.pass_round(ROUGHLY) or fit.pass_round(EXACT_UP_TO) or fit.try_all()
    return {id_: tuple(sorted(stores)) for id_, stores in fit.chosen.items()} if found else None


class _Fit:
    def __init__(self, units: Sequence[Unit], budget: Budget, placer: Placer, best: dict[int, frozenset[int]]) -> None:
        self._units, self._best, self._copies = sorted(units, key=lambda unit: -unit.bytes), best, placer.terms.copies
        self._usable = {id_ for id_ in placer.taking if budget.room(id_) > 0}
        self._usable -= set(placer.avoid)
        self._allowed, self._left, self._effort = cache(placer.could_hold), budget.copy(), 0
        self._keeps_media = placer.keeps_media
        self.loads = Counter[int]()
        self.chosen: dict[int, frozenset[int]] = {}
        for unit in units:
            self._put(unit, best[unit.id])

    def _put(self, unit: Unit, stores: frozenset[int] = frozenset()) -> None:
        for store in stores ^ self.chosen.get(unit.id, frozenset()):
            size = (unit.cost(store) or 0) * (1 if store in stores else -1)
            self._left.charge(store, size)
            self.loads[store] += size
        self.chosen[unit.id] = stores

    def _may_have(self, unit: Unit, stores: frozenset[int]) -> bool:
        new = stores - self._best[unit.id]
        free = new <= self._usable and new.isdisjoint((*unit.taken, *unit.barred))
        return free and self._allowed(stores) and self._keeps_media(unit, stores)

    def pass_round(self, exact_up_to: int) -> bool:
        chance, self._effort = random.Random(0), EFFORT
        tried: set[tuple[int, int, int, int]] = set()
        while over := [store for store in +self.loads if self._left.room(store) < 0]:
            one = chance.choice(over)
            if self._effort <= 0 or not (others := sorted(self._usable - {one})):
                return False
            other = max(chance.choices(others, k=chance.randint(1, len(others))), key=self._left.room)
            self._effort -= A_LOOK * (len(self._units) + FEW * len(others))
            if (state := (one, other, self.loads[one], self.loads[other])) not in tried:
                tried.add(state)
                self._fill(one, other, exact_up_to)
        return True

    def _fill(self, one: int, other: int, exact_up_to: int) -> None:
        pair = {one, other}
        movable = [
            unit
            for unit in self._units
            if len(self.chosen[unit.id] & pair) == 1
            and unit.cost(one) == unit.cost(other) is not None
            and self._may_have(unit, self.chosen[unit.id] ^ pair)
        ]
        for unit in movable:
            self._put(unit, self.chosen[unit.id] - pair)
        staying = fullest([unit.cost(one) or 0 for unit in movable], int(max(0, self._left.room(one))), exact_up_to)
        for n, unit in enumerate(movable):
            self._put(unit, self.chosen[unit.id] | {one if n in staying else other})
        self._effort -= 2 ** (min(len(movable), exact_up_to) // 2 + 1) + 4 * A_LOOK * len(movable)

    def try_all(self) -> bool:
        stores = sorted(self._usable.union(*self._best.values()))
        if len(self._units) > FEW or math.comb(len(stores), self._copies) > MOST_CHOICES:
            return False
        every = list(map(frozenset, combinations(stores, self._copies)))
        choices = [[some for some in every if self._may_have(unit, some)] for unit in self._units]
        for unit in self._units:
            self._put(unit)
        self._effort = EFFORT
        return self._extend(choices, 0)

    def _extend(self, choices: list[list[frozenset[int]]], placed: int) -> bool:
        if placed == len(self._units):
            return True
        unit = self._units[placed]
        for stores in choices[placed] if self._effort > 0 else ():
            self._effort -= A_LOOK
            self._put(unit, stores)
            fits = all(unit.cost(store) is None or self._left.room(store) >= 0 for store in stores)
            if fits and self._extend(choices, placed + 1):
                return True
        self._put(unit)
        return False


def fullest(sizes: Sequence[int], room: int, exact_up_to: int = EXACT_UP_TO) -> set[int]:
    """The indexes of sizes that add up to as much as fits. Among many it is only very near that.

    Those are first made fewer by differencing: of the two largest just one is taken, so only their difference counts.
    """
    heap = [(-size, n) for n, size in enumerate(sizes)]
    heapq.heapify(heap)
    total, taken, opposed = sum(sizes), set[int](), list[tuple[int, int]]()
    while len(heap) > exact_up_to:
        negated, n = heapq.heappop(heap)
        size = -negated
        total -= size
        if 2 * (room - size) >= total:
            taken.add(n)
            room -= size
        elif 2 * room > total and size <= room:
            second, m = heapq.heappop(heap)
            heapq.heappush(heap, (negated - second, n))
            opposed.append((m, n))
            room, total = room + second, total + size + 2 * second
    low, high = heap[::2], heap[1::2]
    low_sums, high_sums = _sums([-size for size, _ in low]), _sums([-size for size, _ in high])
    ordered = sorted(high_sums)
    best, part = max((one + ordered[bisect_right(ordered, room - one) - 1], one) for one in low_sums if one <= room)
    for half, bits in ((low, low_sums.index(part)), (high, high_sums.index(best - part))):
        taken.update(n for bit, (_, n) in enumerate(half) if bits >> bit & 1)
    for m, n in reversed(opposed):
        if n not in taken:
            taken.add(m)
    return taken


def _sums(sizes: Sequence[int]) -> list[int]:
    """Of every subset. The bits of an index say which."""
    sums = [0]
    for size in sizes:
        sums += [one + size for one in sums]
    return sums
