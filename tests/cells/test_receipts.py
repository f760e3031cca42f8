"""An undo window counts only time in which an undo could have committed."""

import asyncio
from contextlib import asynccontextmanager, closing
from datetime import timedelta
from unittest.mock import patch

import psycopg
import pytest

from kestrel.catalogue.cells import lending
from kestrel.catalogue.db import database
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.grid import hearing, receipts
from tests.catalogue.test_standby_away import standby_away
from tests.cells.test_waits import HOUR, WAIT, lasts, window
from tests.support.cells import away
from tests.support.rule_steps import sql


@asynccontextmanager
async def api_cut_from_the_home(world, api):
    with patch.object(api.cell(1).pool, "borrow", side_effect=ConnectionError("no route")):
        yield


@asynccontextmanager
async def no_room(world, api):
    """As on a full disk, no file of the home's can grow, but a row that is there can be changed."""
    limit = "set_config('temp_file_limit', CASE (SELECT id FROM this_cell) WHEN 1 THEN '0' ELSE '-1' END, true)"
    with patch.object(receipts.SQL, "spill_early", receipts.SQL.spill_early.replace("SELECT", f"SELECT {limit},")):
        yield


@asynccontextmanager
async def no_standby(world, api):
    url, options = world.rig(0).config.database_url, "-c synchronous_commit=local"
    with psycopg.connect(url, autocommit=True, options=options) as admin, standby_away(admin):
        yield


@asynccontextmanager
async def directory_unvouched(world, api):
    await sql(world.rig(0), "UPDATE starts SET awaited = 2")
    yield
    await sql(world.rig(0), "UPDATE starts SET awaited = NULL")


async def give_all(api, patience=None):
    tries = [asyncio.create_task(receipts.give(api, cell)) for cell in range(3)]
    await asyncio.wait(tries, timeout=patience)
    for one in tries:
        one.cancel()
    return await asyncio.gather(*tries, return_exceptions=True)


async def pass_without_receipts(world, time):
    await world.advance(time)
    await world.sql("UPDATE clock SET reached_until = reached_until - $1::interval", time)


async def keep_receipts(world):
    await world.sql("UPDATE clock SET reached_until = catalogue_now() + interval '1 hour'")


@pytest.mark.parametrize("fault", [api_cut_from_the_home, no_room, no_standby, directory_unvouched])
async def test_a_window_stands_still_while_no_undo_could_commit(spread, fault):
    waiting = await window(spread, "f1")
    with closing(Database(spread.rig(0).config.database_url, "api")) as api:
        await api.refresh_grid()
        assert await give_all(api) == [True] * 3
        await pass_without_receipts(spread, WAIT + HOUR)
        async with fault(spread, api):
            with patch.object(database, "PATIENCE", 0.5):
                await give_all(api, patience=2 if fault is no_standby else None)
        assert (await sql(spread.rig(1), receipts.SQL.left))[0][0] < 0
        await spread.expire()
        assert await sql(spread.rig(1), waiting)
        assert await give_all(api) == [True] * 3
    await keep_receipts(spread)
    await hearing.listen(spread.rig(1).db)
    await lasts(spread, waiting, WAIT)


async def test_a_cell_without_receipts_ends_nothing_although_cell_0_has_them(spread):
    waiting = await window(spread, "f1")
    await spread.advance(WAIT + HOUR)
    await sql(spread.rig(1), "UPDATE clock SET reached_until = catalogue_now() - $1::interval", timedelta(days=3))
    await spread.expire()
    assert await sql(spread.rig(1), waiting)


async def test_an_undo_needs_no_cell_that_has_nothing_of_the_data(world, postgres_server, monkeypatch):
    await world.rigs[0].set_quota("*", 1000)
    await world.create("d", cell=1)
    await world.upload("f", "A", b"x" * 490, dataset="d", cell=1)
    rule = await world.add_rule("d", "A|B", copies=2)
    await world.evaluate()
    await world.erase("d")
    await world.evaluate()
    await world.upload("small", "A", b"x" * 10, cell=2)
    await lending.anew(world.db)
    monkeypatch.setattr(database, "CELL_PATIENCE", 0.2)
    async with away(postgres_server, world.rigs[2]):
        assert (await world.undo("d")).restored_rules == [rule.hex]
    await world.sql("SELECT 1")
