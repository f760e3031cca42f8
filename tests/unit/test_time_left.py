"""A forecast is near the truth, or is not given."""

from datetime import UTC, datetime

import pytest
from hypothesis import given
from hypothesis import strategies as st

from kestrel.decisions.reports.explaining import Queued, without_finished
from kestrel.decisions.reports.time_left import Ended, seconds_left

NOW = datetime.now(UTC)


def forecast(ends, now):
    """Each copy is one unit of work, and all were queued at 0."""
    buckets = {end // 10 * 10 for end in ends if end <= now}
    counts = {start: sum(start <= end <= now and end < start + 10 for end in ends) for start in buckets}
    ended = [Ended(now - start, files, files) for start, files in counts.items()]
    return seconds_left(sum(end > now for end in ends), now, ended)


COPIES = {
    "steady": [2 * n + 2 for n in range(300)],
    "in bursts": [60] + [200] * 99 + [400] * 100 + [600] * 100,
    "few and large": [120 * n + 120 for n in range(5)],
}


@pytest.mark.parametrize("kind", COPIES)
def test_every_forecast_is_near_and_the_second_half_has_one(kind):
    for now in range(5, 570, 7):
        if (left := forecast(COPIES[kind], now)) is None:
            assert now < 300
        else:
            assert (600 - now) / 1.6 <= left <= (600 - now) * 1.6, now


def test_copies_that_have_stopped_have_no_forecast():
    assert forecast([*range(1, 100), *[10_000] * 900], 400) is None


def test_copies_that_flow_again_are_not_judged_by_the_outage():
    assert forecast([*range(500, 1100)], 600) == pytest.approx(500, rel=0.2)


@given(st.lists(st.tuples(st.integers(1, 100), st.booleans()), max_size=6), st.integers(0, 600))
def test_the_groups_of_a_rule_count_no_copy_that_is_finished(tasks, finished):
    queued = [Queued(1, [], None, False, failed, False, n, 10 * n, NOW, NOW, 0, None) for n, failed in tasks]
    left = sum(n for n, _ in tasks) - min(finished, sum(n for n, failed in tasks if not failed))
    shown = without_finished(queued, left, 10 * left)
    assert sum(one.files for one in shown) == left
    assert [one for one in shown if one.failed] == [one for one in queued if one.failed]
