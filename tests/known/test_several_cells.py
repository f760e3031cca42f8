"""Open bugs that show on three cells."""

import asyncio

import pytest

from kestrel.catalogue.names import listings, parts
from tests.cells import conftest
from tests.cells.test_quota import take
from tests.cells.test_stranded_branches import stranded

cells, world, spread = conftest.cells, conftest.world, conftest.spread


@pytest.mark.known
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k48-down-cell-keeps-locks-in-others")
async def test_a_borrower_that_is_down_holds_up_no_charge_in_another_cell(world, postgres_server):
    await world.rigs[0].set_quota("*", 1000)
    async with stranded(world, postgres_server, take(world, "far", 1, 2), "all prepared"):
        done, _ = await asyncio.wait([charge := asyncio.create_task(take(world, "near", 1, 1))], timeout=15)
    await charge
    assert done


@pytest.mark.known
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k34-figures-of-cells-are-stale")
async def test_a_spread_datasets_totals_have_all_of_a_change_or_none(spread):
    changed = asyncio.Event()

    async def length(tx, ids):
        if tx.grid.cell == 2:
            await changed.wait()
        [found] = (await listings.describe(tx, ids)).values()
        if tx.grid.cell == 1 and not changed.is_set():
            await spread.attach("d", "g1", "g2")
            changed.set()
        return found.length

    for cell in 1, 2:
        await spread.upload(f"g{cell}", "A", cell=cell)
    assert sum(await parts.read_each(spread.db, [spread.ids["d"]], length)) in (3, 5)
