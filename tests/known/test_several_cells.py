"""Open bugs that show on three cells."""

import asyncio

import pytest

from kestrel.catalogue.cells import lending
from kestrel.catalogue.db import database
from kestrel.catalogue.names import dids, metadata
from tests.cells import conftest, test_mending
from tests.cells.test_quota import standing, take
from tests.cells.test_stranded_branches import stranded
from tests.support.rig import did
from tests.support.world import World

cells, world, spread = conftest.cells, conftest.world, conftest.spread
backups = test_mending.backups


@pytest.mark.known
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k48-down-cell-keeps-locks-in-others")
async def test_the_first_borrower_under_a_new_limit_holds_up_no_charge_if_it_goes_down(world, postgres_server):
    await world.rigs[0].set_quota("*", 1000)
    async with stranded(world, postgres_server, take(world, "far", 1, 2), "all prepared"):
        done, _ = await asyncio.wait([charge := asyncio.create_task(take(world, "near", 1, 1))], timeout=15)
    await charge
    assert done


@pytest.mark.known
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k48-down-cell-keeps-locks-in-others")
async def test_long_work_that_borrows_and_goes_down_holds_up_no_charge_in_another_cell(
    world, postgres_server, monkeypatch
):
    monkeypatch.setattr(database, "WORTH_REPEATING", 0)
    await world.rigs[0].set_quota("*", 600)
    await lending.anew(world.db)
    async with stranded(world, postgres_server, take(world, "far", 150, 2)):
        done, _ = await asyncio.wait([charge := asyncio.create_task(take(world, "near", 150, 1))], timeout=15)
    await charge
    assert done


@pytest.mark.known
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k13-restored-cell-loses-metadata")
async def test_a_lost_home_gets_its_newer_metadata_back(cells, backups):
    id_ = await (world := World(cells)).create("d", cell=1)
    await world.upload("f", "A", dataset="d", cell=2)
    await backups.take(world, 1)
    entry = (await world.rig(1).db.read(lambda tx: dids.find_part(tx, [did("d")])))[did("d")]
    await world.change("d", lambda tx: metadata.put(tx, entry, {"quality": "bad"}, world.rig(1).author))
    world = await backups.restore(world)
    assert (await world.sql(f"SELECT text FROM metadata WHERE did = {id_}"))[1] == ["bad"]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="restored-cell-passes-quota")
async def test_quota_that_a_lost_cell_gave_back_is_not_used_twice_after_its_restore(cells, backups):
    world = await test_mending.with_quota_spent_twice(cells, backups)
    assert (await standing(world))[0][cells[0].store("B").id] <= 100
