"""A spread collection's totals have all of a change to its members, or none."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from kestrel.api.routes.names import contents
from kestrel.catalogue.db import database
from kestrel.catalogue.db.across import Crossing
from kestrel.catalogue.lifecycle import spread_collections
from kestrel.catalogue.lifecycle.collections import Attachment
from kestrel.catalogue.names import completeness, listings, metadata, regrouping
from kestrel.model.cells import home_of
from kestrel.model.errors import ServiceUnavailable
from tests.support.crossings import after
from tests.support.rig import did


async def length_during_a_change(spread, monkeypatch, name):
    """Two files join `d` in one call, after cell 1 has been read. Cell 2 is read once they have, or have to wait."""
    describe, id_, begun, changes = listings.describe, spread.ids[name], asyncio.Event(), []

    async def slowly(tx, ids):
        if tx.grid.cell == 2:
            await begun.wait()
            await asyncio.wait(changes, timeout=3)
        found = await describe(tx, ids)
        if tx.grid.cell == 1 and not changes:
            changes.append(asyncio.create_task(spread.attach("d", "g1", "g2")))
            begun.set()
        return found

    for cell in 1, 2:
        await spread.upload(f"g{cell}", "A", cell=cell)
    at_home = await spread.rig(home_of(id_)).db.read(lambda tx: listings.describe_at_home(tx, [id_]))
    monkeypatch.setattr(listings, "describe", slowly)
    whole = await listings.summed(spread.db, at_home.values())
    await changes[0]
    return whole[id_].length


async def test_a_spread_datasets_totals_have_all_of_a_change_or_none(spread, monkeypatch):
    assert await length_during_a_change(spread, monkeypatch, "d") in (3, 5)


async def test_a_spread_containers_totals_have_all_of_a_change_or_none(spread, monkeypatch):
    await spread.container("all", cell=0)
    await spread.attach("all", "d")
    assert await length_during_a_change(spread, monkeypatch, "all") in (3, 5)


async def length_of(world, name):
    at_home = await world.rig(home_of(id_ := world.ids[name])).db.read(lambda tx: listings.describe_at_home(tx, [id_]))
    return (await listings.summed(world.db, at_home.values()))[id_].length


async def files_at_stores(world, name):
    return sum(one.available_length for one in await listings.presence(world.db, [world.ids[name]]))


async def files_where_complete(world, name):
    return sum(one.files for one in await completeness.of(world.db, world.ids[name]))


def events_of(world, name):
    return metadata.events_in_parts(world.db, [world.ids[name]])


def attach_to_two(world):
    requests = [Attachment(did(f"e{cell}"), [did(f"g{cell}")], world.author) for cell in (1, 2)]
    return world.change("e1", lambda tx: spread_collections.attach(tx, requests))


CHANGES = {
    "files join": (lambda world: world.attach("d", "g1", "g2"), 5),
    "files leave": (lambda world: world.detach("d", "f1", "f2"), 1),
    "files join two datasets": (attach_to_two, 5),
    "a dataset leaves": (lambda world: world.detach("c", "d"), 0),
}


@pytest.mark.parametrize("change", CHANGES)
async def test_no_figure_is_given_while_a_change_beneath_is_committed_in_some_cells_only(spread, monkeypatch, change):
    act, in_the_end = CHANGES[change]
    await spread.container("top", cell=0)
    await spread.attach("top", "c")
    for cell in 1, 2:
        await spread.upload(f"g{cell}", "A", cell=cell)
        await spread.create(f"e{cell}", cell=cell)
        await spread.attach("c", f"e{cell}")
    seen = []

    async def read():
        with monkeypatch.context() as impatient:
            impatient.setattr(database, "PATIENCE", 0)
            figures = (
                figure(spread, "top") for figure in (length_of, files_at_stores, files_where_complete, events_of)
            )
            seen.extend(await asyncio.gather(*figures, return_exceptions=True))

    with after("leader committed", read):
        await act(spread)
    assert [type(one) for one in seen] == [ServiceUnavailable] * 4, seen
    assert await length_of(spread, "top") == await files_at_stores(spread, "top") == in_the_end
    assert await files_where_complete(spread, "top") == in_the_end


async def test_readers_hold_up_no_reader_and_a_change_no_change_beside_it(spread, monkeypatch):
    await spread.create("e", cell=1)
    await spread.attach("c", "e")
    for name in "g1", "g2", "h1", "h2":
        await spread.upload(name, "A", cell=int(name[1]))
    with after("leader committed", lambda: asyncio.wait_for(spread.attach("e", "h1", "h2"), 20)):
        await spread.attach("d", "g1", "g2")
    describe, together = listings.describe, asyncio.Barrier(2)

    async def at_once(tx, ids):
        if tx.crossing and tx.grid.cell == 1:
            await asyncio.wait_for(together.wait(), 10)
        return await describe(tx, ids)

    monkeypatch.setattr(listings, "describe", at_once)
    assert await asyncio.gather(length_of(spread, "c"), length_of(spread, "c")) == [7, 7]


async def test_a_container_is_not_shown_with_half_of_a_change_that_begins_after_its_first_sum(spread, monkeypatch):
    """Its files are then counted again, so that each counts once."""
    for cell in 1, 2:
        await spread.upload(f"g{cell}", "A", cell=cell)
    id_, seen = spread.ids["c"], []
    first = (await spread.rig(2).db.read(lambda tx: listings.describe(tx, [id_])))[id_]
    monkeypatch.setattr(contents, "DESCRIPTIONS", SimpleNamespace(one=AsyncMock(return_value=first)))
    call = SimpleNamespace(context=SimpleNamespace(db=spread.db), read=AsyncMock(return_value={}))

    async def show():
        with monkeypatch.context() as impatient, suppress(ServiceUnavailable):
            impatient.setattr(database, "PATIENCE", 0)
            seen.append((await contents.show_did(call, "t", "c", contents.Depth())).length)

    with after("leader committed", show):
        await spread.attach("d", "g1", "g2")
    await show()
    assert seen == [5]


async def test_changes_that_always_overlap_keep_no_reader_out(spread, monkeypatch):
    """Each change stays half committed until the other dataset's is too, or has been held up for a second."""
    await spread.create("e", cell=1)
    await spread.attach("c", "e")
    for name in "d1", "d2", "e1", "e2":
        await spread.upload(name, "A", cell=int(name[1]))
    commit, arrivals, busy, done = Crossing.commit, [], asyncio.Event(), False

    async def once_relieved(crossing):
        if crossing.regrouped:
            if arrivals:
                arrivals.pop().set()
                busy.set()
            arrivals.append(relieved := asyncio.Event())
            with suppress(TimeoutError):
                await asyncio.wait_for(relieved.wait(), 1)
        return await commit(crossing)

    async def churn(name):
        while not done:
            await spread.attach(name, f"{name}1", f"{name}2")
            await spread.detach(name, f"{name}1", f"{name}2")

    monkeypatch.setattr(Crossing, "commit", once_relieved)
    monkeypatch.setattr(regrouping, "CLOSED_FOR", 10)
    changes = asyncio.gather(churn("d"), churn("e"))
    await busy.wait()
    try:
        assert await length_of(spread, "c") in (3, 5, 7)
    finally:
        done = True
        await changes
