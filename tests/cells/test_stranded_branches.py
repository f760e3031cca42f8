"""What an absent leader has left prepared holds up only its own data."""

import asyncio
from contextlib import asynccontextmanager
from unittest.mock import AsyncMock, patch

import pytest

from kestrel.catalogue.cells import following, lending
from kestrel.catalogue.views import feed, webhooks
from kestrel.daemons import steward
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.events import Event
from tests.cells.test_quota import take
from tests.support.cells import away
from tests.support.crossings import after, settle
from tests.support.rig import eventually
from tests.support.rule_steps import sql


@asynccontextmanager
async def stranded(world, server, work, step="one prepared"):
    """Cell 2 leads the work, and is away from that step until the block ends. Cell 1's steward runs meanwhile."""
    reached, back = asyncio.Event(), asyncio.Event()

    async def outage():
        async with away(server, world.rig(2)):
            reached.set()
            await back.wait()

    with after(step, outage):
        crossing = asyncio.create_task(work)
        await asyncio.wait([crossing, asyncio.create_task(reached.wait())], return_when=asyncio.FIRST_COMPLETED)
    assert reached.is_set()
    try:
        async with world.rig(1).running(steward):
            yield
    finally:
        back.set()
        [outcome] = await asyncio.gather(crossing, return_exceptions=True)
        assert isinstance(outcome, ServiceUnavailable | None)
        with patch.object(feed, "pass_stranded", AsyncMock()):  # The feed has yet to hear of the outcome.
            await settle([rig.db for rig in world.rigs])


@pytest.mark.parametrize(("step", "in_the_end"), [("one prepared", []), ("leader committed", ["stranded"])])
async def test_the_feed_passes_it_and_gives_its_events_once_if_it_commits(world, postgres_server, step, in_the_end):
    cursor, told = await feed.now(world.db), []

    def saying(word):
        async def work(tx):
            (await tx.at(1)).events.append(Event("store.changed", detail=word))

        return work

    async def has_told(word):
        nonlocal cursor
        events, cursor, _ = await world.rig(1).db.read(lambda tx: feed._stretch(tx, cursor, 100, whole=True))
        cursor = events[-1][0] if events else cursor
        told.extend(event.detail for _, event in events if event.kind == "store.changed")
        return word in told

    cursor = feed._parse_cursors(cursor)[1]
    async with stranded(world, postgres_server, world.rig(2).db.run(saying("stranded")), step):
        await world.rig(1).db.run(saying("meanwhile"))
        await eventually(lambda: has_told("meanwhile"))
    await world.rig(1).db.run(saying("later"))
    await has_told("later")
    async with world.rig(1).running(steward):
        for word in *in_the_end, "later":
            await eventually(lambda word=word: has_told(word))
    assert told == ["meanwhile", *in_the_end, "later"]
    at_first, cursor, told[:] = list(told), None, []
    await has_told("")
    assert told == at_first


async def test_a_webhook_that_is_added_just_before_it_commits_gets_its_events(world, postgres_server):
    db = world.rig(1).db

    async def work(tx):
        (await tx.at(1)).events.append(Event("store.changed", detail="stranded"))

    async with stranded(world, postgres_server, world.rig(2).db.run(work), "leader committed"):
        await eventually(lambda: sql(world.rig(1), "SELECT true FROM stranded WHERE place > tx"))
        id_ = await world.db.run(lambda tx: webhooks.add(tx, "https://127.0.0.1:1/", ["store"], "s" * 32))
        await following.keep_up(db)
    await feed.pass_stranded(db, [])
    await sql(world.rig(1), "UPDATE webhooks SET sender = 1")

    async def is_due():
        stretch = await db.read(lambda tx: webhooks.next_stretch(tx, id_, 1))
        return stretch and [event.detail for _, event in stretch.events] == ["stranded"]

    await eventually(is_due)


async def test_other_containers_take_datasets_meanwhile(world, postgres_server):
    for cell, container in (2, "far"), (1, "near"):
        await world.container(container, cell=cell)
        await world.create(f"in-{container}", cell=1)
    async with stranded(world, postgres_server, world.attach("far", "in-far")):
        await world.attach("near", "in-near")


async def test_a_borrower_that_is_down_holds_up_no_charge_in_another_cell(world, postgres_server):
    await world.rigs[0].set_quota("*", 600)
    await lending.anew(world.db)
    async with world.rig(2).running(steward), stranded(world, postgres_server, take(world, "far", 150, 2)):
        done, _ = await asyncio.wait([charge := asyncio.create_task(take(world, "near", 150, 1))], timeout=15)
    assert done
    await charge
