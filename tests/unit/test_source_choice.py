from itertools import product

import pytest

from tests.support.simulated_links import World

SIZE = 8000


@pytest.mark.parametrize(("paces", "seconds"), list(product([(0.01, 5), (5, 0.01), (1, 1)], [(9, 3), (3, 9), (3, 3)])))
def test_some_source_takes_a_file_whatever_their_links_were_measured_at(paces, seconds):
    """Idle links are not measured again, so if each leaves the file to the other, it waits for good."""
    world = World({1: {}, 2: {}, 3: {}})
    world.queue(world.files([SIZE]), (1, 2), 3)
    [flow] = world.scheduler.backlog.flows.values()
    for source, pace, took in zip((1, 2), paces, seconds, strict=True):
        lane = world.scheduler.links.lane(source, flow, world.now)
        lane.pace = pace
        lane.meter.carried(SIZE, took)
    assert world.scheduler.step(world.now).prepare
