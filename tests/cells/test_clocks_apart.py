"""What came before means the same in every cell, and so does a date, however far their clocks have drifted apart."""

import asyncio
from datetime import UTC, datetime, timedelta
from functools import partial

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.cells import following, grid_changes
from kestrel.catalogue.grid import store_removal, stores
from kestrel.catalogue.policy import subscriptions
from kestrel.daemons import expirer
from kestrel.model.rules import Grouping
from kestrel.model.subscriptions import Template
from kestrel.net.clock import clock
from tests.catalogue.test_subscriptions import ruled
from tests.cells.test_absent_cell import silent
from tests.support.cells import change_grid, running_cells
from tests.support.old_data import migrate_again
from tests.support.rule_steps import sql

HOUR = timedelta(hours=1)


@pytest.fixture
async def cells(postgres_server, tmp_path):
    async with running_cells(postgres_server, tmp_path, stores={name: {} for name in "ABCDE"}) as rigs:
        yield rigs


async def outage(world, cell, length=HOUR):
    for rig in world.rigs:
        if rig is not world.rig(cell):
            await rig.advance(length)


def drain(name, to):
    return partial(draining.start, name=name, destination=to, move_rules=True, dead=False)


async def subscribe(world, sentence, **fields):
    fields |= {"filter": {"pattern": "raw"}, "rules": [Template(sentence)]}
    await change_grid(world.rigs, lambda tx: subscriptions.add(tx, 1, "raw", **fields))


def updating(**fields):
    async def work(tx):
        await subscriptions.change(tx, await subscriptions.take(tx, 1, "raw"), **fields)

    return work


async def new_data_goes_to(world, name="raw"):
    await world.create(name, cell=1)
    await world.upload(f"{name}.file", "E", dataset=name, cell=1)
    await ruled(world.rig(1))
    await world.evaluate()
    return await world.locked_at(f"{name}.file")


async def heirs_of_rules(rig):
    ever = "SELECT name, heirs_at FROM stores UNION SELECT name, heirs_at FROM former_stores"
    rows = await sql(rig, f"SELECT name FROM rules, ({ever}) s WHERE coalesce(worded_at, created_at) <= heirs_at")
    return {name for (name,) in rows}


@pytest.mark.parametrize("down", [1, 2])
@pytest.mark.parametrize("jumps", [False, True], ids=["outage", "wrong clock"])
async def test_a_new_part_gives_a_rule_the_heirs_that_its_home_does(world, down, jumps):
    await world.create("d", cell=1)
    await change_grid(world.rigs, drain("A", "B"))
    await world.add_rule("d", "A|C", grouping=Grouping.NONE)
    await change_grid(world.rigs, drain("C", "D"))
    await (world.rig(down).leap(HOUR) if jumps else outage(world, down))
    await world.upload("f", "B", dataset="d", cell=2)
    await world.evaluate()
    assert await world.locked_at("f") == {"D"}
    assert await heirs_of_rules(world.rig(2)) == {"C"}


async def test_the_upgrade_makes_a_part_as_old_as_the_heirs_to_which_it_went(world):
    await world.create("d", cell=1)
    await world.upload("f", "B", dataset="d", cell=2)
    await world.add_rule("d", "C")
    await change_grid(world.rigs, drain("C", "D"))
    await world.evaluate()
    newer = "SET LOCAL kestrel.following = on; UPDATE rules SET created_at = catalogue_now()"
    await world.rig(2).db.run(lambda tx: tx.connection.execute(newer))
    assert await heirs_of_rules(world.rig(2)) == set()
    for rig in world.rigs:
        await migrate_again(rig, "order_of_words_and_heirs")
    assert await heirs_of_rules(world.rig(2)) == {"C"}


async def test_removing_a_store_leaves_the_age_of_its_heirs(world):
    await world.create("d", cell=1)
    await change_grid(world.rigs, drain("A", "B"))
    await world.add_rule("d", "A|C", grouping=Grouping.NONE)
    await outage(world, 0)
    await store_removal.remove(world.db, "A", partial(grid_changes.make, world.db, long=True))
    assert await heirs_of_rules(world.rig(1)) == set()


@pytest.mark.parametrize("down", [0, 1])
@pytest.mark.parametrize("late", [False, True], ids=["in step", "all at once"])
async def test_a_subscription_has_just_the_heirs_that_were_named_after_its_stores(world, down, late):
    await subscribe(world, "one copy at E")
    await outage(world, down)
    for work in drain("A", "E"), updating(rules=[Template(copies=1, rse_expression="A|C")]), drain("C", "D"):
        await (world.db.run(work) if late else change_grid(world.rigs, work))
    for rig in world.rigs:
        await following.keep_up(rig.db)
    assert await new_data_goes_to(world) == {"D"}


async def test_heirs_that_are_named_anew_are_later_than_a_subscription(world):
    await change_grid(world.rigs, drain("A", "B"))
    await subscribe(world, "one copy at A or C")
    await change_grid(world.rigs, drain("A", "E"))
    await change_grid(world.rigs, drain("C", "D"))
    assert await new_data_goes_to(world) == {"E"}


async def test_the_upgrade_gives_every_cell_the_order_that_cell_0_had(world):
    await subscribe(world, "one copy at A or C")
    await outage(world, 0)
    await change_grid(world.rigs, drain("A", "E"))
    old = "(readings -> 0) - 'drained' - 'as_of' || jsonb_build_object('worded_at', catalogue_now())"
    await change_grid(world.rigs, f"UPDATE subscriptions SET readings = jsonb_build_array({old})")
    await change_grid(world.rigs, drain("C", "D"))
    for rig in world.rigs:
        await migrate_again(rig, "order_of_words_and_heirs")
        await following.keep_up(rig.db)
    assert await new_data_goes_to(world) == {"D"}


@pytest.mark.parametrize("down", [0, 1])
async def test_a_subscriptions_rules_end_at_its_date(world, down):
    await outage(world, down)
    await subscribe(world, "one copy at B until 2099-12-31")
    await new_data_goes_to(world)
    [(end, date)] = await sql(world.rig(1), "SELECT expires_at, expires_at + wall_ahead FROM rules")
    for shown in world.rig(1).db.grid.timeline.to_wall(end), date:
        assert abs(shown - datetime(2100, 1, 1, tzinfo=UTC)) < HOUR / 4


async def test_a_subscription_lasts_until_cell_0_has_reached_its_end(world):
    await subscribe(world, "one copy at B", lifetime=HOUR / 2)
    await outage(world, 0)
    assert await new_data_goes_to(world) == {"B"}


async def test_a_subscription_ends_everywhere_with_cell_0_and_can_be_renewed(world):
    await subscribe(world, "one copy at B", lifetime=HOUR / 2)
    await outage(world, 1)
    await expirer.end_subscriptions(world.db)
    for rig in world.rigs:
        await following.keep_up(rig.db)
    assert await new_data_goes_to(world) == set()
    await change_grid(world.rigs, updating(lifetime=HOUR))
    await outage(world, 0, 2 * HOUR)
    assert await new_data_goes_to(world, "raw2") == {"B"}


async def test_a_rule_in_another_cell_keeps_off_a_store_in_downtime(world, monkeypatch):
    await outage(world, 1, 10 * HOUR)
    now = await world.db.read(lambda tx: tx.wall())
    await change_grid(world.rigs, lambda tx: stores.change(tx, "A", downtimes=[(now - HOUR, now + HOUR)]))
    # The process is cell 0's, though each rig takes its own clock for that.
    then = await world.db.read(lambda tx: tx.now())
    monkeypatch.setattr(clock, "now", lambda: then)
    for name in "cdefghij":
        await world.create(name, cell=1)
        await world.upload(f"{name}.file", "E", dataset=name, cell=1)
        await world.add_rule(name, "A|B")
    assert await sql(world.rig(1), "SELECT DISTINCT stores FROM rules") == [([world.rig(1).store("B").id],)]


async def test_a_subscription_that_is_ended_makes_no_more_rules_in_any_cell(world):
    await subscribe(world, "one copy at A")
    await change_grid(world.rigs, updating(lifetime=timedelta()))
    assert not await new_data_goes_to(world)


async def test_nor_does_one_whose_time_is_up_before_cell_0_has_said_so(world):
    await subscribe(world, "one copy at A", lifetime=HOUR)
    await world.advance(2 * HOUR)
    assert not await new_data_goes_to(world)
    await change_grid(world.rigs, updating(lifetime=HOUR))
    await world.advance(HOUR / 2)
    assert not await ruled(world.rig(1))


async def test_nor_in_a_cell_whose_own_clock_has_yet_to_reach_the_end(world):
    await subscribe(world, "one copy at A", lifetime=HOUR / 2)
    await outage(world, 1)
    assert not await new_data_goes_to(world)


async def test_a_renewal_takes_nothing_that_came_after_an_end_which_no_daemon_saw(world):
    await subscribe(world, "one copy at A", lifetime=HOUR)
    await world.advance(2 * HOUR)
    await world.create("raw", cell=1)
    await change_grid(world.rigs, updating(lifetime=HOUR))
    assert not await ruled(world.rig(1))
    assert await new_data_goes_to(world, "raw2") == {"A"}


@pytest.mark.parametrize("ended", [True, False], ids=["cut off", "down"])
async def test_without_cell_0_a_match_after_the_likely_end_waits_for_its_word(world, postgres_server, ended):
    await subscribe(world, "one copy at A", lifetime=HOUR / 2)
    await world.create("raw1", cell=1)
    async with silent(postgres_server, world, 0):
        assert set(await ruled(world.rig(1))) == {"raw1"}
    await (world.advance(HOUR) if ended else outage(world, 0))
    await world.create("raw2", cell=1)
    async with silent(postgres_server, world, 0):
        assert set(await ruled(world.rig(1))) == {"raw1"}
    await world.advance(HOUR / 60)
    assert ("raw2" in await ruled(world.rig(1))) != ended


@pytest.mark.parametrize(("down_for", "served"), [(HOUR / 4, {"raw"}), (HOUR, set())])
async def test_so_it_does_in_a_cell_that_was_down_until_after_the_end(world, postgres_server, down_for, served):
    await subscribe(world, "one copy at A", lifetime=HOUR / 2)
    await outage(world, 1, down_for)
    await world.rig(1).leap(down_for)
    await world.create("raw", cell=1)
    async with silent(postgres_server, world, 0):
        assert set(await ruled(world.rig(1))) == served


async def test_a_match_that_has_waited_for_cell_0_is_served_once_that_is_back(world, postgres_server):
    await subscribe(world, "one copy at A", lifetime=HOUR / 2)
    await outage(world, 0)
    await world.create("raw", cell=1)
    async with silent(postgres_server, world, 0):
        for _ in range(10):
            await world.rig(1).advance(HOUR / 6)
            assert not await ruled(world.rig(1))
    await world.advance(HOUR / 60)
    if not await ruled(world.rig(1)):
        pytest.fail("It has no rule a minute later.")


@pytest.mark.parametrize("change", ["added", "switched on"])
async def test_a_cell_that_has_missed_a_subscription_takes_no_collection_until_it_has_that(world, change):
    fields = {"filter": {"pattern": "raw"}, "rules": [Template("one copy at A")]}
    if change == "added":
        await world.db.run(lambda tx: subscriptions.add(tx, 1, "raw", **fields))
    else:
        await subscribe(world, "one copy at A", active=False)
        await world.db.run(updating(active=True))
    await asyncio.wait([making := asyncio.create_task(world.create("raw", cell=1))], timeout=0.5)
    await following.keep_up(world.rig(1).db)
    await making
    assert set(await ruled(world.rig(1))) == {"raw"}
