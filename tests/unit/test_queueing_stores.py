"""Copies that wait their turn at a store are left alone, and those that hang for their files' sake are not."""

from collections import deque

import pytest

from kestrel.model.tasks import Later
from tests.support.simulated_links import World

AT_ONCE, STREAM = 25, 100e6  # As StoRM does from one source.


class Queueing(World):
    """Its destination takes requests as they arrive, and carries out even those whose caller has hung up."""

    def __init__(self, seed, *, at_once=AT_ONCE, dead=lambda file: False):
        super().__init__({1: {}, 2: {}}, seed)
        self.stopped, self._line, self._free, self._dead, self._open = [], deque(), at_once, dead, set()

    def _stream(self, copy):
        self._open.add(copy)
        if not self._dead(copy.file):
            self.after(self.chance.uniform(0, 0.3), self._arrive, copy)  # Some need a new connection.

    def _arrive(self, copy):
        self._line.append(copy)
        self._serve()

    def _serve(self):
        while self._free and self._line:
            self._free -= 1
            size = self.sizes[(copy := self._line.popleft()).file]
            for second in range(5, int(size / STREAM), 5):
                self.after(second, self._mark, copy, int(second * STREAM))
            self.after(size / STREAM, self._leave, copy)

    def _mark(self, copy, done):
        if copy in self._open:
            self.scheduler.progressed(copy, done, self.now)

    def _leave(self, copy):
        self._free += 1
        self._serve()
        if copy in self._open:
            self._open.remove(copy)
            self._end(copy, None)

    def _stop(self, copy):
        if copy in self._open:
            self._open.remove(copy)
            self.stopped.append(copy.file)
            self._end(copy, Later("No byte of it came."))

    def _settled(self, task):
        self.scheduler.backlog.settled(task, list(task.left), self.now, wait=0.5, failures=bool(task.left))


def real_sizes(world, count, median=163e6):
    return [int(median * min(60, world.chance.lognormvariate(0, 1.2))) for _ in range(count)]


@pytest.mark.parametrize("median", [163e6, 2e9])
@pytest.mark.parametrize("seed", range(3))
def test_no_copy_is_given_up_while_it_moves_up_a_stores_queue(seed, median):
    world = Queueing(seed)
    wanted = world.queue(world.files(real_sizes(world, 600, median)), (1,), 2)
    world.run_until(lambda: len(world.present) == len(wanted), most=5000)
    assert not world.stopped


@pytest.mark.parametrize(("size", "most"), [(1_000, 60), (300_000_000, 200)])
def test_copies_that_hang_give_way_to_the_others(size, most):
    """With small files the window is full of them within a second."""
    world = Queueing(0, at_once=1000, dead=lambda file: file % 10 == 0)
    world.queue(world.files([size] * 2000), (1,), 2)
    world.run_until(lambda: len(world.present) == 1800, most=most)
    assert {file % 10 for file in world.stopped} == {0}
