import time
from datetime import UTC, datetime

import pytest

from kestrel.net.clock import CONVINCING, LEAP_DOUBTED, Clock, median_skew, steady


@pytest.mark.parametrize(
    ("skews", "agreed"), [([], 0), ([600], 0), ([-600], 0), ([0, 600], 0), ([600, 600], 600), ([-9, 0, 600], 0)]
)
def test_a_clock_needs_a_majority_to_overrule_the_catalogues(skews, agreed):
    assert median_skew(skews) == agreed


def read(clock, error=0.0, took=0.0):
    clock.note(time.time() + error - took, steady() - took, steady())
    return round(clock.seconds() - time.time(), -1)


def test_a_leap_counts_only_once_it_has_lasted():
    clock = Clock()
    assert [read(clock), read(clock, 7200), read(clock)] == [0, 0, 0]
    assert [read(clock, 7200) for _ in range(CONVINCING)] == [0] * (CONVINCING - 1) + [7200]


def test_a_leap_is_doubted_for_an_hour_even_if_an_earlier_one_was_believed_and_put_right():
    clock = Clock()

    def surely(error, later):
        for _ in range(CONVINCING):
            clock.note(time.time() + error + later, steady() + later, steady() + later)
        return round((clock.surely_reached().timestamp() - time.time()) / 3600)

    steps = [0, 7200, 7200, 0, 0, 7200]
    assert [surely(error, n * (LEAP_DOUBTED + 1)) for n, error in enumerate(steps)] == [0, 0, 2, 0, 0, 0]


def test_a_second_leap_is_doubted_for_an_hour_of_its_own():
    clock = Clock()
    for error, later in [(0, 0), (7200, 1), (14400, LEAP_DOUBTED), (14400, LEAP_DOUBTED + 60)]:
        for _ in range(CONVINCING):
            clock.note(time.time() + error + later, steady() + later, steady() + later)
    assert clock.surely_reached().timestamp() < time.time() + 3600


@pytest.mark.parametrize("noticed", [False, True])
@pytest.mark.parametrize(
    ("before", "stamped", "after", "skipped"),
    [
        ([0], -600, 0, 600),
        ([0, 7200], 7200, 14400, 7200),
        ([0, -600, 0], 0, 0, 0),
        ([0, 7200], 0, 0, 0),
        ([0, 7200], 0, 600, 600),
    ],
    ids=["put right", "second leap", "after it was put right", "after it was put back", "put back and ahead"],
)
def test_time_that_the_catalogues_clock_skips_is_no_age(before, stamped, after, skipped, noticed):
    clock = Clock()

    def catalogue(error, beats=True):
        asked, reading = steady(), datetime.fromtimestamp(time.time() + error, UTC)
        if beats:
            clock.note_catalogue(reading, asked, steady())
        return reading

    read(clock, 86400)  # So that no leap is doubted.
    for error in before:
        catalogue(error)
    stamp = catalogue(stamped)
    now = catalogue(after, noticed)
    assert clock.leap_since(stamp, now).total_seconds() == pytest.approx(skipped, abs=30)


def test_answers_that_were_long_on_their_way_do_not_set_the_clock_back():
    clock = Clock()
    assert {read(clock, took=60) for _ in range(2 * CONVINCING)} == {0}


def test_setting_the_machines_clock_changes_nothing_even_before_the_next_reading(monkeypatch):
    clock, right = Clock(), time.time
    read(clock)
    monkeypatch.setattr(time, "time", lambda: right() + 600)
    assert clock.seconds() == pytest.approx(right(), abs=60)


@pytest.mark.skipif(not hasattr(time, "CLOCK_BOOTTIME"), reason="Only Linux has a clock that stops during sleep.")
def test_a_machine_that_wakes_knows_the_time_before_its_next_reading(monkeypatch):
    """Or it would send a DELETE whose time is long over."""
    clock, wall, of_kind = Clock(), time.time, time.clock_gettime
    read(clock)
    monkeypatch.setattr(time, "time", lambda: wall() + 600)
    monkeypatch.setattr(time, "clock_gettime", lambda kind: of_kind(kind) + 600 * (kind != time.CLOCK_MONOTONIC))
    assert clock.seconds() == pytest.approx(wall() + 600, abs=60)
