import itertools
import math
import random
from collections import Counter
from dataclasses import replace
from datetime import UTC, datetime

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kestrel.decisions.placing import moving
from kestrel.decisions.placing.placement import Placer, Unit
from kestrel.decisions.quota.budget import Budget, Limit
from kestrel.model.errors import InsufficientAccountLimit, InsufficientTargetRSEs
from kestrel.model.grid import Grid
from kestrel.model.rules import Clause, Terms
from kestrel.model.stores import Store

STORES = [Store(n, f"S{n}", "", attributes={"site": site, "w": str(n)}) for n, site in enumerate("xxyyz", start=1)]
GRID = Grid(STORES)
NOW = datetime.now(UTC)
UNLIMITED = Budget("ada", [Limit("*", frozenset(range(100)), float("inf"))])

subsets = st.frozensets(st.integers(1, 5), min_size=1)
clauses = st.builds(
    lambda n, ids, d: Clause(n, "|".join(f"S{i}" for i in ids), d), st.integers(1, 2), subsets, st.booleans()
)
limits = st.builds(Limit, st.just("limit"), subsets, st.integers(0, 45))


def meets(terms, stores):
    """Whether the stores can be dealt out to the clauses, none twice."""

    def dealt(order):
        left = iter(order)
        for clause in terms.clauses:
            own = set(itertools.islice(left, clause.copies))
            sites = {GRID.stores[store].site for store in own}
            if not own <= GRID.index.matching(clause.expression) or (clause.distinct_sites and len(sites) < len(own)):
                return False
        return True

    return len(set(stores)) == terms.copies and any(map(dealt, itertools.permutations(stores)))


def affordable(given_limits, stores):
    covered = all(any(store in limit.stores for limit in given_limits) for store in stores)
    return covered and all(10 * len(limit.stores & set(stores)) <= limit.bytes for limit in given_limits)


@settings(max_examples=500, deadline=None)
@given(
    st.lists(clauses, min_size=1, max_size=3),
    st.lists(limits, max_size=3),
    st.frozensets(st.integers(1, 5)),
    st.randoms(),
)
def test_a_placement_is_found_whenever_one_exists(wishes, given_limits, current, chance):
    terms = Terms(tuple(wishes))
    sound = [stores for stores in itertools.combinations(range(1, 6), terms.copies) if meets(terms, stores)]
    possible = [stores for stores in sound if affordable(given_limits, set(stores) - current)]
    unit = Unit(1, 1, 10, current=current, paid=dict.fromkeys(current, 10))
    try:
        chosen = Placer(terms, GRID, random.Random(chance.random()), NOW).place(unit, Budget("ada", given_limits))
    except InsufficientTargetRSEs:
        assert not sound
    except InsufficientAccountLimit:
        assert sound and not possible
    else:
        assert tuple(sorted(chosen)) in possible
        assert set(chosen) <= current or not any(set(stores) <= current for stores in possible)


def draws(copies=1, unit=None, grid=GRID, free=None, **terms):
    placer = Placer(Terms((Clause(copies, "*"),), **terms), grid, random.Random(1), NOW, free)
    return [placer.place(replace(unit or Unit(1, 1, 10), id=id_), UNLIMITED) for id_ in range(1, 1501)]


def test_copies_go_to_different_sites_when_they_can():
    assert {len({GRID.stores[store].site for store in stores}) for stores in draws(3) + draws(4)} == {3}


def test_a_copy_that_the_rule_has_is_not_moved_just_to_part_two_at_one_site():
    assert all({1, 2} < set(stores) for stores in draws(3, Unit(1, 1, 10, current={1, 2})))


def test_stores_that_have_the_data_room_and_health_come_first():
    assert set(draws(unit=Unit(1, 2, 10, {2: 3, 4: 7}))) == {(4,)}
    sick = Grid(replace(store, sick_writing_since=datetime.now(UTC)) if store.id < 3 else store for store in STORES)
    assert set(draws(grid=sick, free={3: 9, 4: 10})) == {(4,), (5,)}


def test_stores_are_drawn_in_proportion_to_their_weight():
    assert all(abs(count - 100 * store) < 50 for (store,), count in Counter(draws(weight="w")).items())


def test_the_shortlist_among_many_stores_keeps_the_weights_and_the_preferences():
    def store(n):
        attributes = {"site": f"site{n % 3}", "w": "9" if n < 45 else "1"}
        return Store(n, f"S{n}", "", attributes=attributes, downtimes=[(NOW, None)] if n % 2 else [])

    grid = Grid(map(store, range(90)))
    assert 1300 < sum(store < 45 for (store,) in draws(grid=grid, weight="w")) < 1400
    for stores in draws(3, Unit(1, 2, 10, {88: 1}), grid, free=dict.fromkeys(range(20), 0)):
        assert 88 in stores and {n % 3 for n in stores} == {0, 1, 2} and all(n >= 20 and n % 2 == 0 for n in stores)


def test_rules_that_ask_the_same_of_a_dataset_choose_the_same_stores():
    for grid in (GRID, Grid(Store(n, f"S{n}", "") for n in range(90))):
        one, other = (Placer(Terms((Clause(2, "*"),)), grid, random.Random(seed), NOW) for seed in (1, 2))
        chosen = [one.place(Unit(id_, 0, 0), UNLIMITED) for id_ in range(1, 50)]
        assert chosen == [other.place(Unit(id_, 3, 30), UNLIMITED) for id_ in range(1, 50)]
        assert len(set(chosen)) > 5


def test_a_dataset_goes_where_another_rule_is_sending_it():
    assert set(draws(unit=Unit(1, 2, 10, {2: 3}, awaited={4}))) == {(4,)}


def test_an_empty_dataset_keeps_off_a_nearly_full_store():
    grid = Grid(replace(store, capacity=1000) for store in STORES)
    assert set(draws(unit=Unit(1, 0, 0), grid=grid, free={1: 20, 2: 20, 3: 20, 4: 500, 5: 900})) == {(4,), (5,)}


def test_a_dataset_leaves_an_avoided_store_only_for_one_with_room():
    def placed(room):
        placer = Placer(
            Terms((Clause(1, "S1|S2"),)), GRID, random.Random(1), NOW, {1: 0, 2: room}, moving.avoiding((), [1], NOW)
        )
        return placer.place(Unit(1, 2, 10, {1: 4}, current={1}), UNLIMITED)

    assert (placed(9), placed(10)) == ((1,), (2,))


def test_copies_on_different_continents_use_only_stores_that_have_one():
    continents = [{"continent": "europe"}, {"continent": "europe"}, {"continent": "asia"}, {}]
    grid = Grid(Store(n, f"S{n}", "", attributes=one) for n, one in enumerate(continents, start=1))

    def placed(copies, id_):
        placer = Placer(Terms((Clause(copies, "*", True, "continent"),)), grid, random.Random(1), NOW)
        return frozenset(placer.place(Unit(id_, 1, 10), UNLIMITED))

    assert {placed(2, id_) for id_ in range(1, 30)} == {frozenset({1, 3}), frozenset({2, 3})}
    with pytest.raises(InsufficientTargetRSEs, match="2 writable continents"):
        placed(3, 1)


@pytest.mark.parametrize("stray_at", [1, 2])
def test_a_stray_file_does_not_bias_the_draw_among_many_stores(stray_at):
    grid = Grid(Store(n, f"S{n}", "", attributes={"room": "50" if n == 1 else "1"}) for n in range(1, 52))
    placer = Placer(Terms((Clause(1, "*"),), weight="room"), grid, random.Random(1), NOW)
    budget = Budget("ada", [Limit("*", frozenset(grid.stores), math.inf)])
    chosen = Counter(placer.place(Unit(n, 50, 50, {stray_at: 1}), budget) for n in range(1, 2001))
    assert 900 < chosen[1,] < 1100 and chosen[2,] < 50
