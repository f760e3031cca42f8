"""Open bugs that show on three cells."""

import asyncio

import pytest

from kestrel.catalogue.cells import lending
from kestrel.catalogue.db import database
from tests.cells import conftest, test_mending
from tests.cells.test_quota import standing, take
from tests.cells.test_stranded_branches import stranded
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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="restored-cell-passes-quota")
async def test_quota_that_a_lost_cell_gave_back_is_not_used_twice_after_its_restore(cells, backups):
    world = World(cells)
    for cell in 1, 2:
        await world.create(f"d{cell}", cell=cell)
        await world.upload(f"f{cell}", "A", b"x" * 100, dataset=f"d{cell}", cell=cell)
    await cells[0].set_quota("B", 100)
    first = await world.add_rule("d2", "B")
    await world.evaluate()
    await backups.take(world, 2)
    await world.remove_rule(first)
    await world.evaluate()
    await world.add_rule("d1", "B")
    await world.evaluate()
    world = await backups.restore(world)
    await world.evaluate()
    assert (await standing(world))[0][cells[0].store("B").id] <= 100
