from hypothesis import given
from hypothesis import strategies as st

from kestrel.decisions.traffic.dividing import Need, divide

AMOUNTS = st.integers(0, 40)


@given(AMOUNTS, st.lists(st.tuples(AMOUNTS, AMOUNTS, st.integers(-5, 5)), min_size=1, max_size=8))
def test_nothing_is_granted_that_another_may_be_using(whole, wishes):
    needs = {holder: Need(whole, *wish) for holder, wish in enumerate(wishes)}
    granted, held = divide(needs), sum(need.held for need in needs.values())
    assert sum(max(granted[holder], need.held) for holder, need in needs.items()) <= max(whole, held)
    assert sum(granted.values()) <= whole and min(granted.values()) >= 0


def test_small_needs_are_met_and_large_ones_share_the_rest():
    assert divide({1: Need(100, 10, 0), 2: Need(100, 500, 0), 3: Need(100, 60, 0)}) == {1: 10, 2: 45, 3: 45}


def test_thirty_holders_take_turns_at_two_slots():
    granted, waited, served = dict.fromkeys(range(30), 0), dict.fromkeys(range(30), 0.0), set()
    for _ in range(120):  # Of half a second.
        latest = divide({one: Need(2, 4, granted[one], waited[one]) for one in granted})
        waited = {one: min(0, waited[one]) - 0.5 if latest[one] else max(0, waited[one]) + 0.5 for one in granted}
        granted = latest
        served.update(one for one in granted if granted[one])
    assert len(served) == 30
