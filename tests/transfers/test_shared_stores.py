"""A store that is too busy for one mover is shared, file by file."""

import asyncio

import pytest

from kestrel.catalogue.lifecycle import transfers
from kestrel.catalogue.queues.tasks import Remainder
from kestrel.daemons import evaluator, mover
from kestrel.daemons.mover import store_leases
from kestrel.daemons.mover.reviews import Reviews
from kestrel.decisions.traffic import balancing
from kestrel.model.transfers import Lease, Portion
from kestrel.storage.webdav.driver import WebDav
from tests.support.scheduling import scheduler_at

HELPERS = "SELECT cardinality(helpers) = $1 FROM leases JOIN stores ON id = store WHERE name = 'B'"
TASKS_GONE = "SELECT NOT EXISTS (SELECT FROM tasks WHERE job = 'copy')"


@pytest.fixture
def eager(monkeypatch):
    monkeypatch.setattr(balancing, "HELP_ABOVE", 5)
    monkeypatch.setattr(balancing, "HELP_BELOW", 4)
    monkeypatch.setattr(store_leases, "BALANCE_EVERY", 0.4)
    monkeypatch.setattr(store_leases, "DRAIN_TIME", 10)
    monkeypatch.setattr(store_leases, "SETTLING", 1)


async def test_a_busy_store_gains_a_helper_within_its_cap_and_loses_it_when_quiet(start, eager, monkeypatch):
    rig = await start(B={"delay": 0.05})
    await rig.fill("set", "A", 400)
    await rig.change("B", max_inbound=4)
    in_flight, most, drivers, copy = [], [], set(), WebDav.copy

    async def counted(driver, *rest):
        in_flight.append(driver)
        most.append(len(in_flight))
        drivers.add(driver)
        try:
            await copy(driver, *rest)
        finally:
            in_flight.remove(driver)

    monkeypatch.setattr(WebDav, "copy", counted)
    async with rig.running(evaluator, mover, mover):
        await rig.until("SELECT count(DISTINCT mover) = 2 FROM leases")
        rules = [await rig.add_rule("set", where) for where in ("B", "B|B")]
        await rig.until(HELPERS, 1)
        for rule in rules:
            await rig.until_state(rule)
        await rig.until(TASKS_GONE)
        await rig.until(HELPERS, 0)
    assert len(drivers) == 2
    assert max(most) <= 4
    assert len(rig.events("B", outcome=None)) == 400


async def test_a_copy_that_hangs_does_not_keep_a_busy_store_from_gaining_a_helper(start, eager, monkeypatch):
    monkeypatch.setattr(store_leases, "DRAIN_TIME", 0.5)
    rig = await start(B={"delay": 0.05})
    await rig.fill("set", "A", 400)
    await rig.change("B", max_inbound=4)
    copy, first, may_go_on = WebDav.copy, [], asyncio.Event()

    async def first_hangs(*arguments):
        if not first:
            first.append(arguments)
            await may_go_on.wait()
        await copy(*arguments)

    monkeypatch.setattr(WebDav, "copy", first_hangs)
    async with rig.running(evaluator, mover, mover):
        await rig.until("SELECT count(DISTINCT mover) = 2 FROM leases")
        rule = await rig.add_rule("set", "B")
        await rig.until(HELPERS, 1)
        may_go_on.set()
        await rig.until_state(rule)


async def test_a_helper_goes_when_the_store_has_no_slot_left_for_it(start, eager, monkeypatch):
    monkeypatch.setattr(balancing, "HELP_ABOVE", 0.01)
    monkeypatch.setattr(balancing, "HELP_BELOW", -1)  # It would never go for being idle.
    rig = await start(B={"delay": 0.05})
    await rig.fill("set", "A", 200)
    await rig.change("B", max_inbound=2)
    async with rig.running(evaluator, mover, mover):
        await rig.until("SELECT count(DISTINCT mover) = 2 FROM leases")
        rule = await rig.add_rule("set", "B")
        await rig.until(HELPERS, 1)
        await rig.change("B", max_inbound=1)
        await rig.until(HELPERS, 0)
        for done in (70, 140):  # One at a time, they take about a minute on a busy machine.
            await rig.until_true(lambda done=done: len(rig.files_at("B")) >= done)
        await rig.until_state(rule)


@pytest.mark.parametrize("dying", ["mover", "helpers[1]"])
async def test_the_survivor_makes_the_copies_of_a_dead_partner(start, eager, dying):
    rig = await start(B={"delay": 0.05})
    await rig.fill("set", "A", 400)
    await rig.change("B", max_inbound=4)
    stop = asyncio.Event()

    async def mortal():
        async with rig.running(mover):
            await stop.wait()

    async with rig.running(evaluator, mover):
        survivor = await rig.until("SELECT min(mover) FROM leases")
        partner = asyncio.create_task(mortal())
        other = await rig.until("SELECT min(mover) FROM leases WHERE mover <> $1", survivor)
        holder = other if dying == "mover" else survivor
        await rig.value("UPDATE leases SET mover = $1 WHERE store = $2", holder, rig.store("B").id)
        rule = await rig.add_rule("set", "B")
        await rig.until(HELPERS, 1)
        await asyncio.sleep(0.5)
        assert await rig.value(f"SELECT {dying} FROM leases WHERE store = $1", rig.store("B").id) == other
        stop.set()
        await partner
        await rig.until_state(rule)
        await rig.until(TASKS_GONE)


async def test_a_mover_settles_and_reviews_only_its_portion_of_a_task(start):
    rig = await start()
    await rig.fill("set", "A", 12)
    await rig.add_rule("set", "B", source_expression="C")
    await rig.evaluate()
    listed = "SELECT files FROM tasks WHERE job = 'copy'"
    task, files = await rig.value("SELECT id FROM tasks WHERE job = 'copy'"), await rig.value(listed)
    ours, theirs = Portion(0, 2), Portion(1, 2)

    scheduler, intake = scheduler_at(rig, "B", ours)
    await intake.survey()
    await Reviews(rig.context, scheduler.backlog).review()
    assert await rig.value(listed) == files

    failed = ours.pick(files)[0]
    await rig.db.run(lambda tx: transfers.settle(tx, [(Remainder(task, [failed]), ours)]))
    assert set(await rig.value(listed)) == {failed, *theirs.pick(files)}
    await rig.value("UPDATE tasks SET files = $1 WHERE id = $2", files, task)  # No copy was really made.


def test_only_a_store_that_is_more_than_a_movers_share_gets_a_helper():
    even = [Lease(store, store, 2000) for store in range(3)]
    assert balancing.helpers_for(even[0], even, range(3), 200) == ()
    uneven = [Lease(0, 0, 2000), Lease(1, 1, 900), Lease(2, 2, 300)]
    assert balancing.helpers_for(uneven[0], uneven, range(3), 200) == (2,)
    assert balancing.helpers_for(uneven[0], uneven, {0, 1}, 200) == (1,)
    assert balancing.helpers_for(uneven[0], uneven, range(3), 1) == ()


def test_a_helper_hands_its_own_stores_to_an_idle_mover():
    leases = [Lease(0, 0, 1000, (1,)), Lease(1, 1, 400), Lease(2, 2, 100)]
    assert balancing.assign(range(3), leases, range(3)) == {0: 0, 1: 2, 2: 2}
