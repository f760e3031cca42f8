from datetime import UTC, datetime, timedelta

import msgspec
import pytest

from kestrel.api import dates
from kestrel.api.table import all_routes
from kestrel.model.timeline import Gap, Timeline, WallTime
from kestrel.net.clock import clock


def at(hours):
    return datetime(2030, 1, 1, tzinfo=UTC) + timedelta(hours=hours)


STOPPED_AND_PUT_BACK = Timeline([Gap(at(1), at(11)), Gap(at(3), at(12))])


@pytest.mark.parametrize(("moment", "wall"), [(0, 0), (1, 1), (1.5, 11.5), (3.5, 12.5), (100, 109)])
def test_a_moment_is_shown_as_the_time_of_day_was_then(moment, wall):
    assert STOPPED_AND_PUT_BACK.to_wall(at(moment)) == at(wall)
    assert STOPPED_AND_PUT_BACK.from_wall(at(wall)) == at(moment)


def test_a_date_within_an_outage_is_the_moment_of_that():
    assert STOPPED_AND_PUT_BACK.from_wall(at(5)) == at(1)


def test_the_ends_of_time_stay_there():
    last = datetime.max.replace(tzinfo=UTC)
    assert STOPPED_AND_PUT_BACK.to_wall(last) == last


@pytest.mark.parametrize(("then", "now", "age"), [(0, 0.5, 0.5), (0, 2, 12), (2, 4, 3), (4, 5, 1)])
def test_evidence_ages_by_every_gap(then, now, age):
    assert STOPPED_AND_PUT_BACK.age(at(then), at(now)) == timedelta(hours=age)


class Inner(msgspec.Struct):
    moment: datetime | None
    date: WallTime | None


class Outer(msgspec.Struct):
    parts: dict[str, list[Inner]]


def test_an_answers_moments_are_converted_and_its_dates_are_not():
    clock.timeline = STOPPED_AND_PUT_BACK
    answer = Outer({"a": [Inner(at(2), at(2)), Inner(None, None)]})
    assert dates.shown([answer], list[Outer]) == [Outer({"a": [Inner(at(12), at(2)), Inner(None, None)]})]
    assert answer.parts["a"][0].moment == at(2), "an answer that is kept for the next caller was changed"


def test_every_routes_type_can_be_searched_for_moments():
    clock.timeline = STOPPED_AND_PUT_BACK
    converting = {route.path for route in all_routes() if dates.shown(at(2), route.reply) != at(2)}
    assert {"/v1/events", "/v1/erasures", "/v1/dumps/{dump}"} <= converting
    assert not {"/replicas/list", "/v1/login", "/v1/stores/{name}/downtime"} & converting
