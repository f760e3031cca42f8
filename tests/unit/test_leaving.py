"""A model of one rule among stores that fill, die, close and return."""

import random
from dataclasses import replace
from datetime import UTC, datetime, timedelta

import pytest

from kestrel.decisions.placing import leaving, moving
from kestrel.decisions.placing.placement import Placer, Unit
from kestrel.decisions.quota.budget import Budget, Limit
from kestrel.model.grid import Grid
from kestrel.model.rules import Clause, Terms
from kestrel.model.stores import Downtime, Store

NOW = datetime.now(UTC)
DAY = timedelta(days=1)
UNLIMITED = Budget("ada", [Limit("*", frozenset(range(9)), float("inf"))])
STATES = {
    "well": {},
    "full": {"capacity": 5},
    "refusing": {"full_until": NOW + DAY},
    "sick": {"sick_writing_since": NOW},
    "dead": {"sick_writing_since": NOW - DAY},
    "downtime": {"sick_writing_since": NOW - DAY, "downtimes": (Downtime(NOW - DAY / 24),)},
    "switched off": {"can_write": False},
}
WISHES = [
    [Clause(1, "*")],
    [Clause(2, "*")],
    [Clause(2, "*", distinct_sites=True)],
    [Clause(1, "S1|S2"), Clause(1, "S3|S4|S5")],
]


def store(id_, state="well", **fields):
    return replace(Store(id_, f"S{id_}", "", attributes={"site": "xxyyz"[id_ - 1]}), **STATES[state], **fields)


@pytest.mark.parametrize("clauses", WISHES)
def test_a_rule_leaves_a_full_or_dead_store_if_it_can_and_only_for_a_better_one(clauses):
    chance, terms, moves = random.Random(1), Terms(tuple(clauses)), 0
    states = dict.fromkeys(range(1, 6), "well")
    current = set(Placer(terms, Grid(map(store, states)), chance, NOW).place(Unit(1, 2, 10), UNLIMITED))
    for _ in range(2000):
        states[chance.randint(1, 5)] = chance.choice(["well", *STATES])
        grid = Grid(store(*pair) for pair in states.items())
        bad = {id_ for id_ in current if states[id_] in ("full", "refusing")} | leaving.hopeless(grid, NOW) & current
        if not bad:
            continue
        full = moving.avoiding((), bad, NOW)
        placer = Placer(terms, grid, chance, NOW, {id_: 5 for id_ in states if states[id_] == "full"}, full)
        chosen = set(placer.place(Unit(1, 2, 10, current=current), UNLIMITED))
        well = {id_ for id_ in states if states[id_] == "well"}
        assert placer.could_hold(chosen)
        assert chosen - current <= well, states
        assert current - chosen <= bad, states
        if (placer.could_hold(well | current - bad) and len(bad) == terms.copies) or (terms.copies == 1 and well):
            assert not chosen & bad, states
        moves, current = moves + (chosen != current), chosen
    assert moves > 50


@pytest.mark.parametrize(
    ("clauses", "rooms", "divided"),
    [
        ([Clause(1, "S1|S2"), Clause(1, "S3|S4")], [6, 6, 99, 99], True),
        ([Clause(1, "S1|S2"), Clause(1, "S3|S4")], [4, 4, 99, 99], False),
        ([Clause(1, "S1|S2"), Clause(1, "S3|S4")], [4, 10, 0, 99], False),
        ([Clause(1, "S1|S2"), Clause(1, "S1|S2"), Clause(1, "S3|S4")], [6, 6, 99, 99], False),
        ([Clause(2, "*", distinct_sites=True)], [99, 99, 6, 6], True),
        ([Clause(2, "*", distinct_sites=True)], [99, 99, 3, 3], False),
    ],
)
def test_dividing_is_judged_clause_by_clause(clauses, rooms, divided):
    free = dict(enumerate(rooms, start=1))
    placer = Placer(Terms(tuple(clauses)), Grid(map(store, free)), random.Random(1), NOW, free)
    assert leaving.fits_only_divided(placer, Unit(1, 10, 10), list(free), ()) == divided


@pytest.mark.parametrize(
    ("fields", "hopeless"),
    [
        ({}, True),
        ({"downtimes": (Downtime(NOW + DAY),)}, True),
        ({"downtimes": (Downtime(NOW - DAY, NOW - DAY * 0.6),)}, True),
        ({"downtimes": (Downtime(NOW - DAY, NOW - DAY * 0.4),)}, False),
        ({"downtimes": (Downtime(NOW - DAY, NOW + DAY),)}, False),
        ({"reopened_at": NOW - DAY * 0.4}, False),
    ],
)
def test_a_sick_stores_time_runs_from_the_end_of_its_last_downtime(fields, hopeless):
    assert bool(leaving.hopeless(Grid([store(1, "dead", **fields)]), NOW)) == hopeless
