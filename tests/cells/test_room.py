"""Three cells fill one store."""

import asyncio
from collections import Counter
from contextlib import AsyncExitStack, asynccontextmanager
from datetime import timedelta
from functools import partial
from unittest.mock import Mock, patch

import pytest

from kestrel.catalogue.cells import lending, tallies
from kestrel.catalogue.copies import space
from kestrel.catalogue.db import database
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.grid import space_reports
from kestrel.catalogue.lifecycle import recall_lines
from kestrel.catalogue.policy import revision, room
from kestrel.catalogue.queues import health
from kestrel.daemons import evaluator, mover, reaper
from kestrel.model.errors import ServiceUnavailable, UnsupportedOperation
from kestrel.model.stores import FreeSpace, Seal
from tests.cells.spread import uncommitted
from tests.cells.test_quota import in_two_cells, starting
from tests.support.cells import away
from tests.support.rig import eventually
from tests.support.rule_steps import change_store


@asynccontextmanager
async def running(world, *daemons):
    async with AsyncExitStack() as stack:
        for rig in world.rigs:
            await stack.enter_async_context(rig.running(*daemons))
        yield


async def take(world, name, size, cell):
    """Half of that is for the copy that seals the upload."""
    await world.start_upload(name, "A", b"x" * -(-size // 2), cell=cell)


async def limit(world, name="A", capacity=600, **more):
    await change_store(world.rigs[0], name, capacity=capacity, seal=Seal.COPY, **more)
    await lending.anew(world.db)


async def exchange(world):
    for rig in world.rigs * 2:
        await tallies.exchange(rig.db)


async def test_uploads_in_three_cells_race_for_a_stores_last_bytes(world):
    await limit(world, capacity=2050)
    racing = (take(world, f"f{n}", 100, n) for n in range(45))
    outcomes = Counter(type(one) for one in await asyncio.gather(*racing, return_exceptions=True))
    assert outcomes == {type(None): 20, UnsupportedOperation: 25}
    await take(world, "last", 50, 1)


async def test_room_that_another_cell_takes_meanwhile_is_not_taken_twice(world, either_way):
    await limit(world)
    await world.claim("slow", 1)
    with pytest.raises(UnsupportedOperation, match="0 B free"):
        async with uncommitted(world.rigs[1].db, starting("slow", 1)):
            await take(world, "quick", 600, 2)


async def test_one_call_that_takes_room_in_two_cells_is_judged_as_a_whole(world):
    await limit(world)
    with pytest.raises(UnsupportedOperation):
        await in_two_cells(world, 290, 11)
    await in_two_cells(world, 290, 10)


async def test_an_upload_within_the_allowance_asks_no_other_cell(world):
    await limit(world)
    never = Mock(side_effect=AssertionError("another cell was asked"))
    with patch.multiple(Database, _join=never, glance=never):
        await take(world, "f", 10, 1)


async def test_a_silent_cell_makes_no_store_seem_full(world, postgres_server, monkeypatch):
    await limit(world)
    monkeypatch.setattr(database, "CELL_PATIENCE", 0.2)
    async with away(postgres_server, world.rigs[2]):
        await take(world, "a", 200, 1)
        with pytest.raises(ServiceUnavailable, match="Cell 2"):
            await take(world, "b", 400, 1)
    await take(world, "b", 400, 1)


async def test_a_silent_cell_keeps_room_only_for_recalls_of_its_own_files(world, postgres_server, monkeypatch):
    await limit(world, "B")
    store, rules, datasets = world.rigs[0].store("B").id, {}, {}
    for cell in 0, 2:
        await world.create(name := f"d{cell}", cell=cell)
        await world.upload(f"f{cell}", "A", dataset=name, cell=cell)
        rules[cell], datasets[cell] = await world.add_rule(name, "B"), await world.id_of(name)
        await world.evaluate()
        [lock] = (file := await world.file(f"f{cell}")).locks
        wishes = await world.rigs[cell].db.read(partial(recall_lines.wishes, rule=lock.rule, store=store, files=[file]))
        await world.rigs[0].db.run(partial(recall_lines.enter, asked=wishes[file.id]))
    review = partial(recall_lines.review, store=store)
    assert set(await world.rigs[0].db.run(review)) == set(datasets.values())
    await world.remove_rule(rules[0])
    monkeypatch.setattr(database, "CELL_PATIENCE", 0.2)
    async with away(postgres_server, world.rigs[2]):
        turns = await world.rigs[0].db.run(review)
    assert {id_: turn.needs for id_, turn in turns.items() if turn.reserves} == {datasets[2]: len(b"physics")}


async def test_placing_goes_by_the_whole_store(world):
    for name in "BC":
        await limit(world, name, 1000)
    await world.upload("there", "B", b"x" * 500, cell=2)
    await world.create("coming", cell=0)
    await world.upload("on_its_way", "A", b"x" * 300, "coming", cell=0)
    await world.add_rule("coming", "B")
    await world.evaluate()
    await exchange(world)
    rig = world.rigs[1]
    free = (await rig.db.read(lambda tx: room.read(tx, []))).left_for()
    assert free == {rig.store("B").id: 200, rig.store("C").id: 1000}
    await world.upload("f", "A", b"x" * 700, cell=1)
    await world.add_rule("f", "B|C")
    await world.evaluate()
    assert await world.locked_at("f") == {"C"}


async def test_a_rule_does_not_move_to_a_store_that_has_refused_its_files_cell(world):
    await world.create("d", cell=1)
    await world.upload("f", "A", b"x" * 500, "d", cell=2)
    await world.add_rule("d", "B|C")
    await world.evaluate()
    [chosen], rig, [rule] = await world.locked_at("f"), world.rigs[2], (await world.sql("SELECT id FROM rules"))[2]
    for name in "BC":
        await rig.db.run(partial(health.mark_full, id_=rig.store(name).id, held=0))
    await revision.replace_counted(rig.db, rule, [rig.store(chosen).id], at_leisure=False)
    await world.evaluate()
    assert await world.locked_at("f") == {chosen}


async def test_a_full_mark_gives_way_when_another_cell_frees_room(world):
    await world.upload("f", "B", b"x" * 500, cell=2)
    await world.advance(timedelta(days=30))
    await exchange(world)
    db, store = world.rigs[1].db, world.rigs[1].store("B").id
    held = (await db.read(partial(space.written, stores=[store])))[store]
    await db.run(partial(health.mark_full, id_=store, held=held))
    assert (await db.read(lambda tx: room.read(tx, [], leaving_full=True))).left_for() == {store: 0}
    await world.add_rule("f", "A")
    async with world.rigs[2].running():

        async def gone():
            return not (await world.file("f")).holders.count(store) and "B" not in world.rigs[2].on_disk("f")

        await eventually(gone)
        await world.rigs[2].until_idle()
    await exchange(world)
    assert (await db.read(lambda tx: room.read(tx, [], leaving_full=True))).left_for() == {store: 500}


async def test_a_reports_free_space_is_for_all_cells_together(world):
    await limit(world, capacity=None)
    await world.upload("old", "A", b"x" * 500, cell=2)
    for rig in world.rigs:
        await rig.db.refresh_grid()
        reading = space_reports.Reading(rig.store("A"), FreeSpace(100, await rig.db.read(lambda tx: tx.now())))
        ours = await rig.db.read(partial(space_reports.on_disk, ids=[reading.store.id]))
        await rig.db.run(partial(space_reports.note, readings=[reading], ours=ours))
    await take(world, "a", 100, 1)
    with pytest.raises(UnsupportedOperation):
        await take(world, "b", 1, 0)


async def test_movers_of_three_cells_fill_a_store_and_no_more(world):
    await limit(world, "B", 1050)
    for cell in range(3):
        await world.create(f"d{cell}", cell=cell)
        for n in range(6):
            await world.upload(f"f{cell}{n}", "A", b"x" * 100, f"d{cell}", cell)
        await world.add_rule(f"d{cell}", "B")

    async def at_rest():
        trying = "SELECT 1 FROM pending UNION SELECT 1 FROM tasks WHERE job = 'copy' AND error IS NULL"
        states = Counter(one for own in await world.sql("SELECT state FROM replicas WHERE store = 2") for one in own)
        return not any(await world.sql(trying)) and states["available"] >= 10 and states

    async with running(world, evaluator, mover):
        assert await eventually(at_rest) == {"available": 10}


async def test_a_cache_keeps_a_dataset_in_use_although_its_cell_has_the_coldest_file(world):
    await limit(world, "B", 300, cache=True)
    async with running(world, evaluator, mover):
        for cell, dataset, names in (2, "hot", ["first", "read"]), (1, "unread", ["idle"]):
            await world.create(dataset, cell=cell)
            for name in names:
                await world.upload(name, "A", b"x" * 100, dataset, cell)
            await world.add_rule(dataset, "A")
            await world.rig(cell).until_state(rule := await world.add_rule(dataset, "B"))
            await world.remove_rule(rule)
            await world.rig(cell).until_idle()
            await world.advance(timedelta(hours=1))
    await world.rig(2).db.run(lambda tx: space.note_uses(tx, [world.ids["read"]]))
    assert await world.db.run(lambda tx: space.make_room(tx, world.rig(0).store("B").id, [100]))
    gone = await world.sql("SELECT name FROM replicas JOIN dids ON id = file WHERE cached_at = 'epoch'")
    assert gone == [[], ["idle"], []]


async def test_a_cache_gives_up_the_coldest_cells_files_to_another(world):
    await limit(world, "B", 400, cache=True)
    async with running(world, evaluator, mover, reaper):
        for cell, names in (2, ["cold1", "cold2"]), (0, ["warm"]), (1, ["own"]), (1, ["new1", "new2"]):
            for name in names:
                await world.upload(name, "A", b"x" * 100, cell=cell)
                await world.add_rule(name, "A")
                await world.rig(cell).until_state(rule := await world.add_rule(name, "B"))
                await world.remove_rule(rule)
                await world.rig(cell).until_idle()
            await world.advance(timedelta(hours=1))
    store = world.rigs[0].store("B").id
    assert [name for name in world.ids if store in (await world.file(name)).holders] == ["warm", "own", "new1", "new2"]
