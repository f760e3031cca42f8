"""Backlogs on simulated links, in simulated time, so that many cost little."""

import pytest

from tests.support.simulated_links import World

HUB = 9
RATES = {1: 3e6, 2: 12e6, 3: 2e6, 4: 10e6}  # By source.
SECONDS = 20


def queue(world, sources):
    rate = sum(RATES[source] for source in sources)
    left, sizes = int(SECONDS * rate), []
    while left:
        sizes.append(min(left, int(rate), 1000 + int(world.chance.lognormvariate(11, 2))))
        left -= sizes[-1]
    return world.queue(world.files(sizes), sources, HUB)


def bandwidth_used(seed, **options):
    world = World({id_: {} for id_ in (HUB, *RATES)}, seed, rates=RATES, **options)
    for others in ((3,), (4,)):  # They compete for the destination's slots.
        queue(world, others)
    wanted = queue(world, (1, 2))
    used = SECONDS / world.run_until(lambda: wanted <= world.present)
    assert len(world.started) == len({copy.file for _, copy, _ in world.started})
    return used


@pytest.mark.parametrize("seed", range(8))
def test_a_backlog_of_mixed_sizes_fills_both_a_slow_source_and_a_fast_one(seed):
    assert bandwidth_used(seed) >= 0.9
