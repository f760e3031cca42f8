"""Two stores behind one thin link that nobody has described. Time is simulated, since speeds decide."""

import pytest

from kestrel.model.files import DidState, File, Lock, Replica, ReplicaState
from tests.support.simulated_links import MOMENT, World


class Spreading(World):
    """Its copies see those to other stores, and can come from there."""

    locks = frozenset()

    def _file(self, id_):
        states = (ReplicaState.AVAILABLE, {(1, id_), *self.present}), (ReplicaState.COPYING, self.paths)
        replicas = tuple(Replica(at, at, state) for state, pairs in states for at, file in sorted(pairs) if file == id_)
        return File(id_, "s", "f", self.sizes[id_], 1, 1, DidState.REGISTERED, MOMENT, replicas, self.locks)

    def _holders(self, copy):
        return self._file(copy.file).sources

    def _prepared(self, copy):
        if later := self.scheduler.hold_back(copy, self.now, self._file(copy.file)):
            self.scheduler.answered(copy)
            return self.scheduler.end(copy, later)
        super()._prepared(copy)


@pytest.mark.parametrize("later", [0, 0.1, 1, 5])
def test_files_cross_a_thin_link_once_though_nobody_has_described_it(later):
    world = Spreading({1: {}, 2: {}, 3: {}}, rates={1: 40e3})
    files = world.files([10_000] * 40)
    wanted = world.queue(files, (1,), 2)
    world.run_for(later)
    wanted |= world.queue(files, (1,), 3, account=2)
    world.run_until(lambda: wanted <= world.present)
    assert sum(source == 1 for *_, source in world.started) <= 44


def test_a_tape_store_leaves_the_crossing_to_a_disk_for_as_long_as_files_keep_coming_from_there():
    asia = {"attributes": {"continent": "asia"}}
    stores = {1: {"attributes": {"continent": "europe"}}, 2: asia | {"max_inbound": 2}, 3: asia | {"tape": True}}
    world = Spreading(stores, rates={1: 10e3})
    files = world.files([10_000] * 40)
    wanted = world.queue(files, (1,), 2) | world.queue(files, (1,), 3)
    world.locks = frozenset([Lock(1, 2, 1), Lock(2, 3, 1)])
    world.run_until(lambda: wanted <= world.present)
    assert sum(source == 1 for *_, source in world.started) == 40
