"""A destination draws a few of a file's many sources, and never passes over a better kind."""

from kestrel.decisions.traffic.routing import MOST_SOURCES, route
from kestrel.model.transfers import Standing
from tests.support.simulated_links import MOMENT, grid_of

SOURCES, DESTINATIONS = range(1, 101), range(101, 301)


def routes(fields, expression=None):
    grid = grid_of({id_: fields(id_) for id_ in SOURCES} | {id_: {} for id_ in DESTINATIONS})
    return [route(grid, MOMENT, store, SOURCES, Standing(1, 1, "", 3, expression, False)) for store in DESTINATIONS]


def test_together_they_use_every_source():
    found = routes(lambda _: {})
    assert {len(one.sources) for one in found} == {MOST_SOURCES}
    assert {source for one in found for source in one.sources} == set(SOURCES)


def test_each_finds_the_few_that_are_sound_disks_or_allowed():
    unfit = [{"tape": True}, {"can_read": False}, {"sick_reading_since": MOMENT}]
    for found in (routes(lambda id_: {} if id_ in (7, 70) else unfit[id_ % 3]), routes(lambda _: {}, "S7|S70")):
        assert {(frozenset(one.sources), one.tape, one.obstacle) for one in found} == {
            (frozenset([7, 70]), False, None)
        }
