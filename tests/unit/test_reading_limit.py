"""The limit on readings, against a store whose streams share its disks."""

import random

import pytest

from kestrel.decisions.traffic.reading_limit import FIRST, LEAST, ReadingLimit


def run(limit, filled_by, readings=5000, median=160e6, stream=100e6):
    """`filled_by` streams use all that the disks give."""
    chance = random.Random(1)
    for _ in range(readings):
        size = int(median * chance.lognormvariate(0, 1.2))
        seconds = (0.3 + size / stream * max(1, limit.limit / filled_by)) * chance.uniform(0.5, 1.5)
        limit.ended(size, seconds, pressed=True)
    return limit.limit


def test_it_reaches_the_stores_limit_within_a_few_rounds_while_streams_keep_their_speed():
    assert run(ReadingLimit(200), filled_by=360, readings=200) == 200


@pytest.mark.parametrize("filled_by", [30, 100])
def test_it_fills_the_disks_and_goes_not_far_beyond(filled_by):
    assert filled_by <= run(ReadingLimit(5000), filled_by) <= 6 * filled_by


def test_it_gives_way_when_the_disks_are_needed_elsewhere_and_comes_back():
    limit = ReadingLimit(1000)
    assert run(limit, filled_by=1000) == 1000
    assert run(limit, filled_by=20) <= 100
    assert run(limit, filled_by=1000) == 1000


def test_small_files_are_no_sign_of_a_jam_and_a_store_that_stays_slow_gets_its_streams_back():
    limit = ReadingLimit(200)
    run(limit, filled_by=1000)
    assert run(limit, filled_by=1000, median=2e6, readings=500) == 200
    assert run(limit, filled_by=1000, stream=5e6) == 200


def test_it_grows_only_when_readings_wait_and_failures_take_it_down():
    limit = ReadingLimit(200)
    for _ in range(100):
        limit.ended(1000, 1, pressed=False)
    assert limit.limit == FIRST
    for _ in range(FIRST):
        limit.overwhelmed()
    assert limit.limit == LEAST
