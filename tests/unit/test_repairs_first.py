"""Repairs get four times the share, and among them the files with one copy left go first."""

import pytest

from kestrel.model.tasks import Urgency
from tests.support.simulated_links import World


@pytest.mark.parametrize("slots", [20, 200])
@pytest.mark.parametrize("rival", [Urgency.ORDINARY, Urgency.BULK])
def test_repairs_get_four_fifths_whether_slots_or_bytes_are_short(slots, rival):
    world = World({1: {}, 2: {"max_inbound": slots}}, rates={1: 10e6})
    other = world.queue(world.files([10**6] * 1000), (1,), 2, account=2, urgency=rival)
    world.run_for(5)
    repairs = world.queue(world.files([10**6] * 1000), (1,), 2, urgency=Urgency.REPAIR)
    world.run_for(15)
    before = set(world.present)
    world.run_for(60)
    made = world.present - before
    assert 3 <= len(made & repairs) / len(made & other) <= 5 and len(made) > 540


def test_files_with_one_copy_left_come_before_those_with_two():
    world = World({n: {} for n in range(1, 5)}, rates={1: 10e6, 2: 10e6})
    safer = set()
    for store in 3, 3, 4, 4:
        safer |= world.queue(world.files([10**5] * 1000), (1, 2), store, urgency=Urgency.REPAIR)
    last = world.queue(world.files([10**5] * 1000), (1,), 3, urgency=Urgency.REPAIR)
    assert world.run_until(lambda: last <= world.present) < 12  # Alone they would take 10 s.
    assert world.run_until(lambda: safer <= world.present) < 20
