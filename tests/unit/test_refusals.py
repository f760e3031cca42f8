"""A refusal gives the least limit that would do. Of values that no store has, only a slip is refused."""

import random

import pytest

from kestrel.decisions.quota.budget import Budget, Limit
from kestrel.model.spelling import is_slip_for
from kestrel.model.stores import Store
from kestrel.model.units import exact_size, parse_size

STORE = Store(1, "A", "")


def test_the_shortfall_is_just_enough_beside_what_is_used_and_held():
    chance = random.Random(1)
    for _ in range(5000):
        limit, used, held, size = (chance.randint(0, 12) for _ in range(4))
        taken = chance.randint(0, held)

        def refusal(limit, used=used, held=held, size=size, taken=taken):
            budget = Budget("ada", [Limit("A", frozenset({1}), limit, used, held)])
            budget.weigh({1: taken}, {})
            return budget.refusal_of([(STORE, size)])

        if first := refusal(limit):
            enough = limit + first.details["shortfall"]
            assert not refusal(enough) and refusal(enough - 1)


def test_sizes_that_would_round_alike_are_given_in_full():
    refusal = Budget("ada", [Limit("A", frozenset({1}), 999_900)]).refusal_of([(STORE, 1_000_000)])
    assert "needs 1 MB at A, and account 'ada' has 999.9 kB of 999.9 kB left" in refusal.message
    assert "is 100 B short of the 1 MB that would do" in refusal.message


@pytest.mark.parametrize("size", [0, 1, 999, 1000, 1001, 10**6, 1_234_567_891_234, 2**63 - 1])
def test_an_exact_size_can_be_typed_back(size):
    assert parse_size(exact_size(size)) == size


@pytest.mark.parametrize("word", ["tokio", "Tokyo", "tokoy", "toky", "tokyoo", "otkyo", "okyo"])
def test_a_slip(word):
    assert is_slip_for(word, "tokyo")


@pytest.mark.parametrize(
    ("word", "known"),
    [
        ("osaka", "tokyo"),
        ("de", "dk"),
        ("LYON2", "LYON1"),
        ("austria", "australia"),
        ("rack-a", "rack-b"),
        ("2028", "2027"),
    ],
)
def test_no_slip(word, known):
    assert not is_slip_for(word, known)
