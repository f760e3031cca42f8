"""The scheduler's work for a tick does not grow with the lanes of a flood, and none of them is forgotten."""

from kestrel.decisions.scheduling.admission import Admission
from kestrel.decisions.scheduling.scheduler import TICK
from tests.support.simulated_links import World

SOURCES, DESTINATIONS = tuple(range(1, 31)), range(31, 781)


def test_a_tick_looks_at_few_of_them_and_every_copy_starts(monkeypatch):
    world = World({id_: {} for id_ in (*SOURCES, *DESTINATIONS)}, batch_every=2)
    files = world.files([1])
    for store in DESTINATIONS:
        world.queue(files, SOURCES, store)
    world.run_for(0.01)
    assert 0 < len(world.scheduler.copies) < len(DESTINATIONS) / 2

    may_admit, looked_at = Admission._may_admit, set()
    monkeypatch.setattr(
        Admission, "_may_admit", lambda self, lane, now: looked_at.add(lane) or may_admit(self, lane, now)
    )
    world.run_for(TICK)
    assert 0 < len(looked_at) < 1500

    world.run_until(lambda: not world.tasks, most=10)
    assert sorted(copy.lane.store for _, copy, _ in world.started) == list(DESTINATIONS)
