"""The cost of links, and the way round those that fail."""

from dataclasses import replace

from kestrel.decisions.deletion.sparing import is_needed_source, spare
from kestrel.decisions.traffic import detours
from kestrel.decisions.traffic.routing import Obstacle, route
from kestrel.model.files import NOBODY, DidState, File, Lock, Replica, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.links import Break
from kestrel.model.stores import Store
from kestrel.model.transfers import Standing
from tests.support.simulated_links import MOMENT, World

RULE = Standing(1, 1, "", 3, None, False)


def grid_with(*broken, **changes):
    stores = (replace(Store(n, f"S{n}", f"https://127.0.0.1:1/{n}/"), **changes.get(f"S{n}", {})) for n in range(1, 8))
    return Grid(stores, broken=[Break(*ends, MOMENT, MOMENT, "no route", False, False) for ends in broken])


def test_a_distance_comes_before_continents_and_a_source_with_none_is_furthest():
    europe, asia = ({"attributes": {"continent": name}} for name in ("europe", "asia"))
    grid = grid_with(S1=europe, S2=europe, S3=asia, S4={"attributes": {"continent": "asia", "distance.S1": "3"}})
    assert [grid.network[ends].cost for ends in [(1, 2), (1, 3), (1, 5), (1, 4), (3, 4), (2, 4)]] == [
        1,
        10,
        1,
        3,
        4,
        10,
    ]


def test_a_stop_is_a_sound_disk_with_room_that_the_rule_may_copy_from():
    grid = grid_with((1, 2), S3={"tape": True}, S4={"can_delete": False}, S5={"sick_reading_since": MOMENT})
    assert detours.next_stop(grid, MOMENT, 2, [1], None, full=[6]) == 7
    assert detours.next_stop(grid, MOMENT, 2, [1], "S1|S6") == 6
    assert route(grid, MOMENT, 2, [1], RULE).obstacle is Obstacle.DETOUR
    assert route(grid, MOMENT, 2, [1], RULE._replace(source_expression="S1")).sources == (1,)


def test_a_store_that_fails_from_everywhere_does_not_have_the_file_spread_everywhere():
    grid = grid_with(*((source, 7) for source in (1, 2, 3, 4)))
    assert detours.next_stop(grid, MOMENT, 7, [1, 2, 3], None) in (5, 6)
    assert detours.next_stop(grid, MOMENT, 7, [1, 2, 3, 4], None) is None
    assert detours.next_stop(grid, MOMENT, 7, [1, 2, 3, 4], None, origins={1, 2, 3, 4}) in (5, 6)


def test_the_copy_at_a_stop_stays_until_it_has_been_passed_on():
    replicas = tuple(Replica(store, store, ReplicaState.AVAILABLE) for store in (1, 3))
    file = File(1, "s", "f", 1, 1, 1, DidState.REGISTERED, MOMENT, replicas, frozenset([Lock(1, 2, 1)]))
    assert is_needed_source(file, replicas[1], None, grid_with((1, 2)))
    assert not is_needed_source(file, replicas[1], None, grid_with())


def test_a_cheap_source_that_would_take_hours_is_left_for_a_dear_one():
    world = World({1: {}, 2: {}, 3: {"attributes": {"distance.S1": "1"}}}, rates={1: 50e3, 2: 100e6})
    wanted = world.queue(world.files([10**9]), (1, 2), 3)
    world.run_until(lambda: world.started and world.started[0][1].outpaced, 10)
    world.started[0][1].task.ticket.blamed = 1  # As the copier does.
    assert world.run_until(lambda: wanted <= world.present) < 20


def test_a_copy_at_a_stop_does_not_make_the_original_spare():
    replicas = tuple(Replica(store, store, ReplicaState.AVAILABLE) for store in (1, 2))
    locks = frozenset([Lock(7, 3, 1), Lock(7, 2, NOBODY, leaving=True)])
    assert spare(File(1, "s", "f", 1, 1, 1, DidState.REGISTERED, MOMENT, replicas, locks)) == []
