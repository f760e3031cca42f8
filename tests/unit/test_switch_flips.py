"""No flip of a store's switch lets a copy go, or changes a drain's heirs."""

import random

from kestrel.decisions.deletion.sparing import is_needed_source
from kestrel.decisions.placing.placement import Placer
from kestrel.model.files import DidState, File, Lock, Replica, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.rules import Clause, Terms
from kestrel.model.stores import Store
from tests.support.simulated_links import MOMENT


def grid_with(**changes):
    return Grid(Store(n, f"S{n}", f"https://127.0.0.1:1/{n}/", **changes.get(f"S{n}", {})) for n in (1, 2, 3))


def test_a_rules_only_source_is_kept_while_it_is_switched_out():
    replicas = tuple(Replica(store, store, ReplicaState.AVAILABLE) for store in (1, 3))
    file = File(1, "s", "f", 1, 1, 1, DidState.REGISTERED, MOMENT, replicas, frozenset([Lock(1, 2, 1)]))
    for on in True, False:
        grid = grid_with(S1={"can_write": on})
        assert [is_needed_source(file, one, "S1&availability_write=True", grid) for one in replicas] == [True, False]


def test_an_heir_that_is_switched_out_stays_an_heir_and_takes_nothing_new():
    clause = Clause(1, "S1\\availability_delete=False")
    for on, taking in (True, {2, 3}), (False, {3}):
        grid = grid_with(S1={"draining": True, "heirs": "S2|S3"}, S2={"can_delete": on})
        assert grid.stores_for(clause) == {1, 2, 3}
        assert Placer(Terms((clause,)), grid, random.Random(), MOMENT).taking == taking
