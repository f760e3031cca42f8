"""A wait counts only the time in which its owner could act, whichever cells are away."""

from contextlib import AsyncExitStack
from datetime import datetime, timedelta

import pytest

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.erasure import erasing, erasures, pausing
from kestrel.catalogue.grid import hearing, settings
from kestrel.catalogue.names import dids
from kestrel.catalogue.policy import rules
from kestrel.daemons import reaper
from kestrel.model.rules import Clause
from tests.cells.spread import FILES
from tests.support.cells import away, change_grid
from tests.support.orders import without_an_api
from tests.support.rig import did
from tests.support.rule_steps import expire, sql

HOUR, NEARLY = timedelta(hours=1), timedelta(minutes=5)
WAIT = 72 * HOUR  # The undo window.


async def window(world, name="d"):
    await world.erase(name)
    return "SELECT FROM erasures WHERE stage = 'window'"


async def lifetime(world):
    async def work(tx):
        await erasures.set_lifetime(tx, (await dids.find_part(tx, [did("d")]))[did("d")], WAIT, world.author)

    await world.change("d", work)
    return "SELECT FROM erasures WHERE stage = 'scheduled'"


async def rule(world):
    await world.add_rule("d", "A", lifetime=WAIT.total_seconds())
    return "SELECT FROM rules WHERE NOT ended"


async def clause(world):
    await world.revise(await world.add_rule("d", "A"), clauses=(Clause(1, "A"), Clause(1, "B")))
    [(id_,)] = await sql(world.rig(1), "SELECT id FROM rules")
    await world.change("d", lambda tx: rules.set_clause_lifetimes(tx, id_, (None, WAIT)))
    return "SELECT FROM rules WHERE jsonb_array_length(clauses) = 2"


async def outage(world, server, cells, length, return_heard=True):
    """Cell 1 runs on, and its expirer with it."""
    home = world.rig(1)
    await hearing.listen(home.db)
    async with AsyncExitStack() as stack:
        for cell in cells:
            await stack.enter_async_context(away(server, world.rig(cell)))
        await hearing.listen(home.db)
        for cell in {0, 1, 2} - {*cells}:
            await world.rig(cell).advance(length)
        await expire(home)
    await world.sql("SELECT 1")
    while return_heard and await sql(home, "SELECT FROM hearings WHERE away"):
        await hearing.listen(home.db)


async def lasts(world, waiting, left):
    for passing, waits in (left - NEARLY, True), (2 * NEARLY, False):
        await world.advance(passing)
        await world.expire()
        assert bool(await sql(world.rig(1), waiting)) == waits


@pytest.mark.parametrize("wait", [window, lifetime, rule, clause])
async def test_each_outage_of_a_cell_that_its_owner_needs_is_added_once(spread, postgres_server, wait):
    await outage(spread, postgres_server, [0], 5 * HOUR)  # Before the wait.
    waiting = await wait(spread)
    await spread.advance(WAIT - 2 * HOUR)
    await outage(spread, postgres_server, [0], HOUR)
    await outage(spread, postgres_server, [2], 3 * HOUR)
    await spread.expire()
    await outage(spread, postgres_server, [0, 2], 100 * HOUR)
    await lasts(spread, waiting, 2 * HOUR)


async def test_a_file_waits_for_cell_0_and_for_no_other(spread, postgres_server):
    waiting = await window(spread, "f1")
    await outage(spread, postgres_server, [0], 100 * HOUR)
    await outage(spread, postgres_server, [2], WAIT - NEARLY)
    assert await sql(spread.rig(1), waiting)
    await outage(spread, postgres_server, [2], 2 * NEARLY)
    assert not await spread.exists("f1")


async def test_an_outage_that_nobody_watched_is_told_by_the_cells_clock(spread):
    waiting, home = await window(spread), spread.rig(1)
    await hearing.listen(home.db)
    await home.advance(WAIT + HOUR)
    await sql(home, "UPDATE hearings SET uncounted = uncounted - $1 WHERE cell = 2", WAIT + HOUR)
    await spread.expire()
    await hearing.listen(home.db)
    await lasts(spread, waiting, WAIT)


async def test_a_file_that_joined_a_part_loses_none_of_its_window_to_the_homes_outage(spread):
    waiting = await window(spread)
    await spread.advance(WAIT)
    await spread.upload("late", "A", dataset="d", cell=2)
    await spread.rig(1).leap(100 * HOUR)
    await spread.rig(2).advance(100 * HOUR)
    await spread.rig(2).db.run(erasing.forget_restarts)
    await spread.expire()
    await lasts(spread, waiting, WAIT)


async def test_a_cell_that_has_yet_to_hear_of_a_pause_ends_nothing(spread):
    waiting = await window(spread, "f1")
    await spread.advance(WAIT + HOUR)
    await spread.db.run(lambda tx: pausing.pause(tx, None))
    await spread.expire()
    await grid_changes.spread(spread.db)
    assert await sql(spread.rig(1), waiting)


async def test_nor_does_it_delete(spread):
    await spread.erase("f1")
    await spread.advance(WAIT + HOUR)
    await spread.expire()
    await spread.db.run(lambda tx: pausing.pause(tx, None))
    async with (home := spread.rig(1)).running(reaper):
        while await sql(home, "SELECT FROM tasks WHERE job = 'reap' AND error IS NULL") and home.on_disk("f1"):
            pass
    await grid_changes.spread(spread.db)
    assert home.on_disk("f1")


@pytest.mark.parametrize("order", ["erase", "delete after"])
async def test_a_file_is_shown_the_date_of_its_datasets_home(spread, api, order):
    if order == "erase":
        await spread.erase("d")
    else:
        await api.state("d", None, sentence="one copy at A, delete after 3 days")
    await spread.rig(1).advance(HOUR)  # The others were down.
    shown = [await api.get("/v1/erasures", did=f"t:{name}") for name in ("d", *FILES)]
    dates = [datetime.fromisoformat(one["due"]) for [one] in shown]
    assert max(dates) - min(dates) < NEARLY


@pytest.mark.parametrize("cell", [1, 2])
async def test_lowering_the_setting_shortens_no_window_that_started_anew(spread, cell):
    waiting = await window(spread)
    await spread.advance(WAIT - HOUR)
    await spread.upload("before", "A", dataset="d", cell=cell)
    await change_grid(spread.rigs, lambda tx: settings.change(tx, {"erasure.window": "1min"}))
    await spread.upload("after", "A", dataset="d", cell=cell)
    await spread.advance(HOUR / 2)
    for rig in spread.rigs:
        await rig.db.run(erasing.forget_restarts)
    await lasts(spread, waiting, WAIT - HOUR / 2)


@pytest.mark.parametrize(("wait", "then"), [(rule, "undo"), (clause, "undo"), (clause, "extension")])
async def test_time_that_was_lost_is_still_owed_after_a_change(spread, postgres_server, wait, then):
    waiting = await wait(spread)
    await outage(spread, postgres_server, [2], 10 * HOUR)
    await outage(spread, postgres_server, [2], HOUR, return_heard=False)
    if then == "undo":
        await spread.erase("d")
        await spread.undo("d")
        await spread.evaluate()
    else:
        [(uuid,)] = await sql(spread.rig(1), "SELECT uuid FROM rules")
        await spread.set_lifetime(uuid, 10 * WAIT.total_seconds())
    await hearing.listen(spread.rig(1).db)
    await lasts(spread, f"{waiting} AND NOT ended", WAIT)


@pytest.mark.parametrize("heard", [True, False])
async def test_time_without_an_api_process_counts_in_no_cell(spread, heard):
    waiting, home = await window(spread), spread.rig(1)
    await hearing.listen(home.db)
    async with without_an_api(spread.rig(0)):
        await spread.advance(WAIT + HOUR)
        await sql(home, "UPDATE hearings SET uncounted = uncounted - $1::interval", WAIT + HOUR)  # As if days passed.
        if heard:
            await hearing.listen(home.db)
        await expire(home)
    await expire(home)
    await hearing.listen(home.db)
    await lasts(spread, waiting, WAIT)
