from datetime import UTC, datetime, timedelta

import pytest

from kestrel.decisions.stores.downtimes import schedule
from kestrel.model.stores import Downtime

NOW = datetime(2027, 1, 1, tzinfo=UTC)


def spans(*hours):
    return tuple(Downtime(*(None if one is None else NOW + timedelta(hours=one) for one in pair)) for pair in hours)


@pytest.mark.parametrize(
    ("planned", "new", "result"),
    [
        ([(-1, 1)], (5, 6), [(-1, 1), (5, 6)]),
        ([(5, 6)], (0, 1), [(0, 1), (5, 6)]),
        ([(-1, 1)], (1, 2), [(-1, 1), (1, 2)]),
        ([(-3, -2)], (5, 6), [(5, 6)]),
        ([(5, 9)], (6, 7), [(6, 7)]),
        ([(5, 6)], (5, 6), [(5, 6)]),
        ([(-1, 9)], (0, 1), [(0, 1)]),
        ([(-1, 9)], (2, 3), [(-1, 9), (2, 3)]),
        ([(-1, 3)], (2, 9), [(-1, 3), (2, 9)]),
        ([(-1, None)], (5, 6), [(-1, None), (5, 6)]),
        ([(500, 506)], (0, None), [(0, None), (500, 506)]),
        ([(0, None), (500, 506)], (0, 2), [(0, 2), (500, 506)]),
    ],
)
def test_a_new_downtime_ends_no_other_that_it_does_not_correct(planned, new, result):
    assert schedule(spans(*planned), *spans(new), NOW) == spans(*result)
