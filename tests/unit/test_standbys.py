"""A silent standby is replaced soon, and one that is only far or loaded is left alone."""

import itertools
import random

import pytest

from kestrel.decisions.nodes.standbys import Chooser, Follower

STEP = 0.05


def moves(first, second, seconds, preferred="ab", round_trips=None):
    """When the name moves. Each standby is a function from the time to the milliseconds of WAL that it has."""
    chooser, named, found = Chooser(0.3), "a", []
    chooser.round_trips = round_trips or {}
    for now in (look * STEP for look in range(int(seconds / STEP))):
        followers = {"a": Follower(1, int(1000 * first(now))), "b": Follower(2, int(1000 * second(now)))}
        if (chosen := chooser.choose(now, named, followers, preferred)) != named:
            named = chosen
            found.append(now)
    return found


def prompt(now):
    return now


def stalling(*stalls):
    return lambda now: next((start for start, seconds in stalls if start <= now < start + seconds), now)


def test_a_silent_standby_is_replaced_within_half_a_second_and_does_not_get_its_name_back():
    [at] = moves(stalling((10, 20)), prompt, 60)
    assert 10.3 <= at < 10.5


def crawling(now):
    """From the tenth second on it runs for a moment, five times a second."""
    return now if now < 10 else now - now % 0.2


def test_a_standby_that_is_slow_but_alive_is_replaced_within_five_seconds():
    [at] = moves(crawling, prompt, 60)
    assert 10 < at < 15


def test_it_is_not_if_the_other_is_as_slow_or_its_distance_explains_it():
    assert not moves(crawling, lambda now: crawling(now + 0.1) - 0.1, 60)
    assert not moves(crawling, prompt, 60, round_trips={"a": 0.15})


def test_neither_is_blamed_while_both_are_silent():
    assert not moves(stalling((10, 20)), stalling((10, 20)), 60)


@pytest.mark.parametrize("round_trip", [0.1, 0.25])
@pytest.mark.parametrize("written", [prompt, int], ids=["busy", "a commit a second"])
def test_a_distant_standby_keeps_its_name(round_trip, written):
    assert not moves(lambda now: written(max(0, now - round_trip)), written, 600)


@pytest.mark.parametrize(("preferred", "most"), [("ab", 4), ("a", 8)])
def test_loaded_standbys_do_not_pass_the_name_back_and_forth(preferred, most):
    rng = random.Random(1)
    loaded = [stalling(*((at, rng.uniform(0.6, 0.9)) for at in range(start, 600, 6))) for start in (1, 4)]
    found = moves(*loaded, 600, preferred)
    assert len(found) <= most and max(found) < 15, "of 200 stalls"


def test_one_stall_is_no_habit_and_habits_are_forgotten():
    found = moves(stalling((10, 2), (20, 2), (30, 2), (400, 2)), prompt, 410, "a")
    assert [int(at) for at in found[::2]] == [10, 20, 400]


def test_the_start_of_a_stream_is_no_stall():
    chooser, clock = Chooser(0.3), itertools.count(0, STEP)

    def look(sender, position):
        return chooser.choose(next(clock), "a", {"a": Follower(sender, position), "b": Follower(0, 9)}, "ab")

    for sender, position in itertools.product((1, 2, 3), [5] * 20 + [9]):
        look(sender, position)
    assert [look(3, 8) for _ in range(10)][-1] == "b"


def test_a_pause_of_the_primary_is_not_a_standbys_silence():
    chooser, followers = Chooser(0.3), {"a": Follower(1, 5), "b": Follower(2, 6)}
    assert [chooser.choose(now, "a", followers, "ab") for now in (0, 3)] == ["a", "a"]


def test_a_standby_that_moves_is_replaced_only_if_it_lags_by_seconds():
    assert not moves(lambda now: (now - 2) * 1e6, lambda now: now * 1e6, 60), "gigabytes behind"
    assert moves(lambda now: now / 2, prompt, 60) == [pytest.approx(10, abs=0.3)]


def test_with_the_named_one_gone_the_one_ahead_is_chosen():
    followers = {"a": Follower(1, 5), "b": Follower(2, 6)}
    for named, preferred in itertools.product((None, "c"), "ab"):
        assert Chooser(0.3).choose(0, named, followers, preferred) == "b"
