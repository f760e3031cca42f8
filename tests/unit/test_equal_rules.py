"""The order among one account's equal rules, on simulated links."""

import pytest

from tests.support.simulated_links import World


@pytest.fixture
def world():
    return World({1: {}, 2: {"max_inbound": 5}}, rates={1: 200_000})


def state(world, files, **options):
    return world.queue(world.files([10_000] * files), (1,), 2, **options)


def flow_of(world, place):
    return list(world.scheduler.backlog.flows.values())[place]


def restate(world, flow, **fields):
    rule = flow.key.rule
    world.scheduler.backlog.restate([rule], {rule: flow.standing._replace(**fields)}, world.now)


def test_half_of_them_are_done_half_way(world):
    rules = [state(world, 20) for _ in range(20)]
    world.run_until(lambda: len(world.present) >= 200)
    assert sum(rule <= world.present for rule in rules) >= 9


def test_a_new_small_one_passes_the_backlog(world):
    for _ in range(50):
        state(world, 100)
    world.run_for(2)
    before, small = len(world.present), state(world, 5)
    world.run_until(lambda: small <= world.present)
    assert len(world.present) - before < 25


def test_a_stream_of_small_ones_leaves_a_large_one_most_turns(world):
    large = state(world, 200)
    for _ in range(300):
        state(world, 2)
    world.run_until(lambda: large <= world.present)
    assert len(world.present) < 320


def test_the_oldest_cannot_keep_its_place_by_growing(world):
    state(world, 200)
    growing, large = flow_of(world, 0), state(world, 1000)
    for _ in range(3000):
        state(world, 1)
    world.run_for(1)
    state(world, 5000)
    donor = flow_of(world, -1)
    world.scheduler.backlog.refile(donor, donor.waiting, growing.key, world.now)
    growing.waiting.extend(donor.waiting)
    donor.waiting.clear()
    world.run_until(lambda: large <= world.present)
    assert growing.length > 4000


def test_a_higher_priority_takes_a_rule_out_of_the_line(world):
    rules = [state(world, 100) for _ in range(5)]
    world.run_for(1)
    last, backlog = flow_of(world, -1), world.scheduler.backlog
    assert last.key.rule in backlog.take_used_rules() + backlog.take_used_rules()
    restate(world, last, priority=5)
    world.run_until(lambda: rules[-1] <= world.present)
    assert len(world.present) < 240


@pytest.mark.parametrize(("account", "source"), [(1, 1), (2, 1), (1, 3), (2, 3)])
def test_an_activitys_weight_holds_within_an_account_and_between_two(account, source):
    world = World({1: {}, 2: {"max_inbound": 20}, 3: {}}, latency=0.5)
    heavy, light = state(world, 2000), world.queue(world.files([10_000] * 2000), (source,), 2, account=account)
    world.run_for(2)
    restate(world, flow_of(world, 0), activity="Export", party="Export", share=4)
    world.run_for(2)
    before = set(world.present)
    world.run_for(20)
    assert 3.2 < len(heavy & world.present - before) / len(light & world.present - before) < 5


def test_a_paused_rule_begins_nothing_but_its_repairs(world):
    ordinary, repairs = state(world, 300), state(world, 100, urgency=0)
    world.run_for(1)
    flows = flow_of(world, 0), flow_of(world, 1)
    for flow in flows:
        restate(world, flow, paused=True)
    begun = ordinary & (world.present | world.paths)
    world.run_until(lambda: repairs <= world.present)
    assert ordinary & world.present <= begun
    restate(world, flows[0], paused=False)
    world.run_until(lambda: ordinary <= world.present)
