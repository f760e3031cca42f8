"""Limits that were made from a known arrangement, with no slack at all."""

import random
from collections import Counter
from datetime import UTC, datetime
from itertools import combinations

import pytest
from hypothesis import given
from hypothesis import strategies as st

from kestrel.decisions.placing import plans, tight_fits
from kestrel.decisions.placing.placement import Placer, Unit
from kestrel.decisions.quota.budget import Budget, Limit
from kestrel.model.errors import InsufficientAccountLimit
from kestrel.model.grid import Grid
from kestrel.model.rules import Clause, Grouping, Terms
from kestrel.model.stores import Store


@given(st.lists(st.integers(0, 100), max_size=8), st.integers(0, 500))
def test_of_a_few_sizes_the_best_are_found(sizes, room):
    sums = (sum(some) for count in range(len(sizes) + 1) for some in combinations(sizes, count))
    assert sum(sizes[n] for n in tight_fits.fullest(sizes, room)) == max(one for one in sums if one <= room)


@pytest.mark.parametrize("share", [0, 0.1, 0.5, 0.9])
def test_many_sizes_fill_the_room_to_the_byte(share):
    sizes = random.Random(1).sample(range(10**9, 10**12), 1000)
    room = int(share * sum(sizes))
    assert sum(sizes[n] for n in tight_fits.fullest(sizes, room)) == room


def plan(datasets, stores, copies, largest, slack=0):
    """Returns the bytes at each store, and the limits."""
    chance, limits = random.Random(1), Counter()
    sizes = dict(enumerate(chance.sample(range(largest // 4, largest), datasets), 1))
    for size in sizes.values():
        limits.update(dict.fromkeys(chance.sample(range(1, stores + 1), copies), size))
    grid = Grid([Store(n, f"S{n}", "") for n in limits])
    budget = Budget("ada", [Limit(f"S{n}", frozenset([n]), size + slack) for n, size in limits.items()])
    placer = Placer(Terms((Clause(copies, "*"),)), grid, chance, datetime.now(UTC))
    units = [Unit(id_, 1, size) for id_, size in sizes.items()]
    groups = [plans.Group([id_], (), 1, size) for id_, size in sizes.items()]
    made = plans.from_groups(Grouping.DATASET, units, groups, budget, placer)
    assert {len(set(chosen)) for chosen in made.placements.values()} == {copies}
    return made.cost, limits


@pytest.mark.parametrize(
    "case",
    [
        (12, 3, 1, 10**12),
        (32, 2, 1, 10**12),
        (300, 2, 1, 10**12),
        (100, 4, 1, 10**6),
        (100, 3, 2, 10**6),
        (1000, 5, 2, 10**12),
    ],
    ids=str,
)
def test_an_exact_fit_is_found(case):
    cost, limits = plan(*case)
    assert cost == limits


@pytest.mark.xfail(strict=True, raises=InsufficientAccountLimit, reason="kp3-fitting-rule-refused")
def test_the_only_fit_of_dozens_of_large_datasets_at_several_stores_is_found():
    plan(40, 5, 1, 10**12)


def test_a_fit_at_many_stores_is_found_with_a_little_slack():
    cost, limits = plan(200, 30, 2, 10**12, slack := 10**10)
    assert all(size <= limits[store] + slack for store, size in cost.items())
