import time

import pytest

from kestrel.net.clock import CONVINCING, Clock, median_skew, steady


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
