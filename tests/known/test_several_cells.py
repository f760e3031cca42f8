"""Open bugs that show on three cells."""

import asyncio

import pytest

from kestrel.daemons.steward import settle_crossings
from kestrel.model.errors import ServiceUnavailable
from tests.cells import conftest
from tests.support.cells import away
from tests.support.crossings import after, settle

cells, world = conftest.cells, conftest.world


async def keep_settling(db):
    seen = set()
    while True:
        await asyncio.gather(settle_crossings(db, seen), asyncio.sleep(0.5), return_exceptions=True)


@pytest.mark.known
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k48-down-cell-keeps-locks-in-others")
async def test_what_a_cell_that_is_down_left_prepared_holds_up_no_other_collections(world, postgres_server):
    for cell, container in (2, "far"), (1, "near"):
        await world.container(container, cell=cell)
        await world.create(f"in-{container}", cell=1)
    work, ended = [], []

    async def attach_in_an_outage():
        async with away(postgres_server, world.rig(2)):
            work.append(asyncio.create_task(world.attach("near", "in-near")))
            steward = asyncio.create_task(keep_settling(world.rig(1).db))
            await asyncio.wait(work, timeout=15)
            ended.append(work[0].done() and not work[0].exception())
            steward.cancel()

    with after("one prepared", attach_in_an_outage), pytest.raises(ServiceUnavailable):
        await world.attach("far", "in-far")
    await settle([rig.db for rig in world.rigs])
    await asyncio.gather(*work, return_exceptions=True)
    assert ended == [True]
