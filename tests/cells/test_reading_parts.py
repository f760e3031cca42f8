"""Listings, totals and searches take all of a collection's parts, and each once."""

import asyncio
from datetime import timedelta

import pytest

from kestrel.catalogue.copies import lookups
from kestrel.catalogue.lifecycle import collections, spread_collections
from kestrel.catalogue.names import completeness, dids, listings, metadata, parts, search
from kestrel.model.metadata import condition
from kestrel.net.clock import clock
from tests.cells.spread import FILES
from tests.support.crossings import after
from tests.support.rig import did

WAITING = """SELECT count(*) FROM pg_locks
    WHERE NOT granted AND database = (SELECT oid FROM pg_database WHERE datname = current_database())"""


async def found(world, *filters, kind="all", recursive=False):
    wanted = search.Search("t", kind, [[condition(*pair) for pair in one.items()] for one in filters], recursive)
    return [name async for page in search.names(world.db, wanted) for name in page]


async def describe(world, name, **values):
    async def work(tx):
        await metadata.put(tx, (await dids.find_part(tx, [did(name)]))[did(name)], values, world.author)

    await world.change(name, work)


async def test_a_store_that_has_one_part_whole_does_not_have_the_dataset_whole(spread):
    await spread.detach("d", "f2")
    await spread.upload("g", "B", dataset="d", cell=2)
    await spread.create("e", cell=0)
    await spread.attach("e", "f0")
    await spread.attach("c", "e")
    db, top = spread.db, spread.ids["c"]

    def figures(rows):
        return sorted((one.name, one.store_name, one.available_length, one.length) for one in rows)

    assert figures(await listings.presence(db, [top])) == [("d", "A", 2, 3), ("d", "B", 1, 3), ("e", "A", 1, 1)]
    at_a = [one async for page in listings.presence_at(db, db.grid.store_named("A").id) for one in page]
    assert figures(at_a) == [("d", "A", 2, 3), ("e", "A", 1, 1)]
    assert await completeness.of(db, top) == [
        completeness.Holding("A", False, 1, 2, 2, 14),
        completeness.Holding("B", False, 0, 2, 1, 7),
    ]
    await spread.detach("d", "g")
    assert await completeness.of(db, top) == [completeness.Holding("A", True, 2, 2, 2, 14)]


@pytest.mark.parametrize("page", [1, 2, 100])
async def test_pages_of_several_cells_come_in_order_with_no_part_listed(spread, monkeypatch, page):
    for module in search, listings, lookups:
        monkeypatch.setattr(module, "PAGE", page)
    names = ["a", "b", "e", "g", "h", "i"]
    for name, cell in zip(names, [2, 2, 0, 2, 1, 2], strict=True):
        await spread.create(name, cell=cell)
    await spread.attach("c", *names)
    assert await found(spread) == sorted([*names, "c", "d", *FILES])
    assert await found(spread, {"name": "d"}, recursive=True) == ["d", *FILES]
    members = listings.members(spread.db, spread.ids["c"], dids.DidKind.CONTAINER)
    assert sorted([one.name async for some in members for one in some]) == sorted([*names, "d"])


async def test_a_search_judges_the_totals_of_all_parts(spread):
    for name in FILES:
        await describe(spread, name, events=10)
    await describe(spread, "c", events=5, colour="red")
    await spread.create("e", cell=0)
    await spread.attach("e", "f0")
    for filters, wanted in [
        ([{"length": 3}], "cd"),
        ([{"length": 1}], "e"),
        ([{"bytes.gt": 14}], "cd"),
        ([{"bytes.lte": 14}], "e"),
        ([{"events": 30}], "d"),
        ([{"events.lt": 11}], "ce"),
        ([{"length": 3, "colour": "red"}, {"length": 1}], "ce"),
    ]:
        assert await found(spread, *filters, kind="collection") == [*wanted], filters
    [hits] = [page async for page in search.pages(spread.db, search.Search("t", "container", [])) if page]
    assert hits == [search.Hit("t", "c", "CONTAINER", 3, 21)]


async def test_a_search_by_date_goes_by_each_cells_clock(world):
    for cell, name in enumerate("abc"):
        await world.rig(cell).advance(timedelta(days=30 * cell + 1))
        await world.create(name, cell=cell)
    since, until = ((clock.wall() + timedelta(hours=hours)).isoformat() for hours in (-1, 1))
    assert await found(world, {"created_at.gte": since, "created_at.lte": until}) == [*"abc"]
    assert await found(world, {"created_at.gte": until}) == []


async def test_a_sample_is_drawn_from_all_parts(spread):
    await spread.claim("drawn", 0)
    await spread.db.run(lambda tx: spread_collections.sample(tx, did("c"), did("drawn"), 5, spread.author))
    assert await found(spread, {"name": "drawn"}, kind="file", recursive=True) == [*FILES]
    assert len(await spread.change("c", lambda tx: collections.draw(tx, did("c"), 2))) == 2


async def test_no_reader_sees_half_of_an_attachment_while_its_cells_commit(spread):
    await spread.upload("g1", "A", cell=1)
    await spread.upload("g2", "A", cell=2)
    readers = []

    async def read():
        readers.append(reader := asyncio.create_task(parts.read_each(spread.db, [spread.ids["d"]], listings.describe)))
        while not (reader.done() or await spread.rig(2).db.read(lambda tx: tx.value(WAITING))):
            await asyncio.wait([reader], timeout=0.01)

    with after("leader committed", read):
        await spread.attach("d", "g1", "g2")
    assert sum(part[spread.ids["d"]].length for part in await readers[0]) == 5
