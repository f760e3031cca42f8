"""Open bugs that show on three cells."""

import asyncio

import pytest

from kestrel.catalogue.cells import lending
from kestrel.catalogue.db import database
from tests.cells import conftest
from tests.cells.test_quota import take
from tests.cells.test_stranded_branches import stranded
from tests.cells.test_totals import length_during_a_change

cells, world, spread = conftest.cells, conftest.world, conftest.spread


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
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k34-figures-of-cells-are-stale")
async def test_a_spread_containers_totals_have_all_of_a_change_or_none(spread, monkeypatch):
    await spread.container("all", cell=0)
    await spread.attach("all", "d")
    assert await length_during_a_change(spread, monkeypatch, "all") in (3, 5)
