"""The scheduler in simulation. The world checks the stores' limits at every start, and that no path is opened twice."""

import math

import pytest

from kestrel.decisions.traffic import balancing
from kestrel.model.tasks import Urgency
from kestrel.model.transfers import Lease
from tests.support.simulated_links import MOMENT, World

SLOW_CATALOGUE = 0.2


def storm(seed):
    """Rules of every kind, some on the same files, while copies fail and stores close and reopen."""
    stores = {id_: {"max_inbound": cap, "max_outbound": 2 * cap} for id_, cap in enumerate((1, 8, 20, 60, 200), 1)}
    world = World(stores, seed, rates={2: 20e6, 3: 5e6}, batch_every=SLOW_CATALOGUE, failing=0.03)
    chance, wanted = world.chance, set()
    files = world.files([int(chance.lognormvariate(9, 2)) + 1 for _ in range(1000)])
    for _ in range(40):
        store, *sources = chance.sample(list(stores), chance.randint(2, 4))
        some = chance.sample(files, min(300, int(5 * chance.paretovariate(0.7))))
        options = {"account": chance.randint(1, 4), "urgency": chance.choice(list(Urgency))}
        wanted |= world.queue(some, tuple(sorted(sources)), store, **options)
        if chance.random() < 0.3:
            closure = chance.choice([{"can_read": False}, {"can_write": False}, {"sick_writing_since": MOMENT}])
            world.change(closed := chance.choice(list(stores)), **closure)
            world.run_for(chance.expovariate(1))
            world.change(closed, can_read=True, can_write=True, sick_writing_since=None)
        world.run_for(chance.expovariate(5))
    world.run_until(lambda: not world.tasks)
    return world, wanted


@pytest.mark.parametrize("seed", range(20))
def test_every_copy_is_made_and_nothing_stays_counted(seed):
    world, wanted = storm(seed)
    scheduler = world.scheduler
    assert world.present == wanted
    assert not (world.paths or scheduler.copies or scheduler.backlog.flows)
    for port in (*scheduler.links.inlets.values(), *scheduler.links.outlets.values()):
        assert not (port.booked.shares or port.running.shares or port.parked)


def test_a_seed_gives_the_same_run():
    first, second = ([(at, copy.file, source) for at, copy, source in storm(1)[0].started] for _ in range(2))
    assert first == second


@pytest.mark.parametrize(("cpu_a_copy", "least", "most"), [(0, 1500, math.inf), (500e-6, 400, 700)])
def test_bulk_work_keeps_to_a_share_of_steady_ordinary_work_on_a_busy_mover(cpu_a_copy, least, most):
    wide = {"max_inbound": 1000, "max_outbound": 1000}
    world = World({1: wide, 2: wide, 3: wide, 4: wide}, batch_every=0.02, latency=0.01)
    world.cpu_a_copy = cpu_a_copy
    world.queue(world.files([1000] * 60_000), (1,), 2, urgency=Urgency.BULK)
    for step in range(60):  # 800 ordinary copies a second.
        if step == 40:
            before = len(world.started)
        world.queue(world.files([1000] * 80), (3,), 4, account=2 + step % 7)
        world.run_for(0.1)
    assert least < sum(copy.bulk for _, copy, _ in world.started[before:]) / 2 < most


def busy_store():
    """Its 60 slots could make 1,200 copies a second, and bulk work may have 48 of them."""
    world = World({1: {}, 2: {}, 3: {"max_inbound": 60}}, batch_every=SLOW_CATALOGUE, latency=0.05)
    for source in (1, 2):
        world.queue(world.files([1000] * 20_000), (source,), 3, urgency=Urgency.BULK)
    world.run_for(8)
    return world


def test_slots_do_not_wait_for_the_catalogue():
    """A slot that did would make five copies a second."""
    world = busy_store()
    before = len(world.present)
    world.run_for(5)
    assert (len(world.present) - before) / 5 > 0.8 * 48 / 0.05


@pytest.mark.parametrize("account", [1, 2])
def test_a_small_rule_passes_the_copies_that_were_prepared_before_it(account):
    world = busy_store()
    wanted = world.queue(world.files([1000] * 10), (1,), 3, account=account)
    assert world.run_until(lambda: wanted <= world.present) < 2 * SLOW_CATALOGUE + 0.05


def test_paths_that_were_prepared_for_a_store_that_closes_are_given_back():
    world = busy_store()
    world.change(3, can_write=False)
    world.run_for(0.5)
    started = len(world.started)
    world.run_for(0.5)
    assert len(world.started) == started
    assert not world.paths


def test_long_copies_are_not_prepared_ahead():
    world = World({1: {}, 2: {"max_inbound": 10}}, rates={1: 1e8}, batch_every=SLOW_CATALOGUE)
    world.queue(world.files([10**8] * 100), (1,), 2)
    for _ in range(200):
        world.run_for(0.25)
        assert sum(bool(copy.booking) for copy in world.scheduler.copies.values()) <= 10
    assert len(world.present) > 30


def test_copies_that_turn_out_long_do_not_keep_paths_being_prepared_and_given_back():
    world = World({1: {}, 2: {}}, rates={1: 1e9}, batch_every=SLOW_CATALOGUE)
    world.queue(world.files([10**5] * 20_000), (1,), 2)
    world.run_for(3)
    world.rates[1] = 1e4
    world.run_for(5)
    for _ in range(20):
        world.run_for(0.25)
        assert len(world.paths) == world.flying["in", 2]


@pytest.mark.parametrize(("now_from", "copied"), [(1, True), (2, False), (3, True)])
def test_a_recall_at_one_tape_store_lets_no_copy_start_from_another(now_from, copied):
    """Stores 1 and 2 are tape, and 3 is a disk. The route changes while store 1 is recalling the file."""
    world = World({1: {"tape": True}, 2: {"tape": True}, 3: {"can_read": False}, 4: {}})
    world.queue(files := world.files([1000]), (1, 2, 3), 4)
    backlog = world.scheduler.backlog
    [flow] = backlog.flows.values()
    task = backlog.open(flow, *backlog.take(flow, 1), files)
    task.on_finish, task.recalled_at = lambda file: None, 1
    for store in (1, 2, 3):
        world.change(store, can_read=store == now_from)
    backlog.make_ready(task, *files)
    world.run_for(2)
    assert [source for _, _, source in world.started] == [now_from] * copied


class InWaves(World):
    """As on a busy mover, where checks are answered in rounds."""

    shortest = 0.0

    def _start(self, copy):
        self._latency = self.shortest + (-self.now - self.shortest) % 0.15
        super()._start(copy)


@pytest.mark.parametrize("seed", range(4))
def test_one_link_keeps_up_with_a_busy_dataset_whose_copies_go_in_waves(seed):
    world = InWaves({id_: {"max_inbound": 1000, "max_outbound": 1000} for id_ in (1, 2)}, seed, batch_every=0.45)
    wanted = set()
    for _ in range(20):
        world.shortest = world.chance.uniform(0.2, 0.4)
        wanted |= world.queue(world.files([100] * 360), (1,), 2)
        world.run_for(0.6)
    assert world.run_until(lambda: wanted <= world.present) < 2


def test_a_store_whose_mover_is_full_gets_a_helper_in_its_first_round():
    """All six movers make about as many copies, since this one can make no more."""
    world = World({1: {}, 2: {}})
    world.queue(world.files([100] * 3000), (2,), 1)
    world.queue(world.files([100] * 9000), (1,), 2, urgency=Urgency.BULK)
    waiting = world.scheduler.waiting()
    assert waiting == {1: 3000}
    leases = [Lease(1, 1, balancing.load_of(100, 900, waiting[1])), *(Lease(n, n, 1000) for n in range(2, 7))]
    assert balancing.helpers_for(leases[0], leases, range(1, 7), 1000) == (2,)
    assert balancing.load_of(2, 2, 1_000_000) == 2  # Its links are slow, and more movers would not help.
