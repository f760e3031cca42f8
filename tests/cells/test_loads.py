"""Births follow what the stewards measure."""

import asyncio
from contextlib import asynccontextmanager
from datetime import UTC, datetime
from functools import partial
from itertools import count
from types import SimpleNamespace

import pytest

from kestrel.api.call import HUNG_UP
from kestrel.catalogue.cells import census
from kestrel.catalogue.db.connections import BORROWER
from kestrel.catalogue.lifecycle import spread_uploads, uploads
from kestrel.catalogue.names import homes, loads
from kestrel.catalogue.parts import following, spreading
from kestrel.catalogue.queues import workers
from kestrel.catalogue.views import machines
from kestrel.decisions.files import births
from kestrel.model.cells import home_of
from kestrel.model.errors import Conflict, ServiceUnavailable
from kestrel.model.measures import Disk, Machine
from tests.support.cells import change_grid
from tests.support.rig import did
from tests.support.rule_steps import sql


@pytest.fixture
async def report(world, monkeypatch):
    """Has every steward report. Cells 1 and 2 take births, and half a second passes at each look at the time."""
    monkeypatch.setattr(loads, "time", SimpleNamespace(monotonic=count(step=loads.EVERY).__next__))
    monkeypatch.setattr(loads, "SILENCE", 3600)
    await change_grid(world.rigs, "UPDATE cells SET births = true")
    meters = [loads.Meter(rig.db) for rig in world.rigs]

    async def report():
        for meter in meters:
            await meter.report()

    await world.create("d", cell=1)
    await report()
    return report


async def fill(world, *names):
    for name in names:
        await world.upload(name, "A", dataset="d", cell=None)
    return {home_of(world.ids[name]) for name in names}


@pytest.fixture
async def busy(world, report, monkeypatch):
    monkeypatch.setattr(births, "BUSY_CELL", 0.2)
    monkeypatch.setattr(births, "BUSY_PART", 1)
    monkeypatch.setattr(loads, "BUSY_PART", 1)
    assert await fill(world, *"efghij") == {1}
    await report()


async def widened():
    await asyncio.gather(*spread_uploads._widening.values())


async def test_no_upload_waits_for_a_busy_datasets_new_part_or_fails_with_it(world, busy, monkeypatch):
    give, tried, may_fail = spread_uploads._give_part, [], asyncio.Event()

    async def start(names):
        wanted = [uploads.Upload(did(name), 1, 1, "A", world.author, did("d")) for name in names]
        return {home_of((await spread_uploads.start(world.db, [one]))[0].file.id) for one in wanted}

    async def failing(db, id_, cell):
        assert asyncio.current_task() in spread_uploads._widening.values()
        tried.append(cell)
        await may_fail.wait()
        raise ServiceUnavailable("Cell 2 is not answering.")

    monkeypatch.setattr(spread_uploads, "_give_part", failing)
    assert await start("qrstuv") == {1}
    may_fail.set()
    await widened()
    monkeypatch.setattr(spread_uploads, "_give_part", give)
    assert (tried, await start("w")) == ([2], {1})
    await widened()
    monkeypatch.delattr(spread_uploads, "_give_part")
    assert await start("klmnop") == {1, 2}


async def test_a_busy_dataset_spreads_until_it_is_calm(world, report, busy, monkeypatch):
    assert await fill(world, *"klmnop") == {await world.claim(name, None) for name in "ABCDEF"} == {1, 2}
    monkeypatch.setattr(loads, "FALLING", 1)
    for _ in range(30):
        await report()
    assert await fill(world, *"qrstuv") == {await world.claim(name, None) for name in "GHIJKL"} == {1}


async def test_more_cells_are_used_when_many_names_are_asked_for_though_none_is_born(world, report):
    assert {await world.claim(name, None) for name in "ABCDEF"} == {1}
    await homes.claim(world.db, [births.Birth(did(f"n{number}")) for number in range(1000)])
    assert world.db.tally.claims >= 1000
    await world.db.peek(lambda tx: workers.beat(tx, 1, "api", "here", 1, {}, own=False, rates=(0, 0, 500)))
    assert {await world.claim(name, None) for name in "GHIJKL"} == {1, 2}


async def test_a_large_dataset_goes_on_in_the_next_cell(world, report, monkeypatch):
    monkeypatch.setattr(births, "LARGE_PART", 2)
    monkeypatch.setattr(loads, "LARGE_PART", 2)
    for name, cell in zip("efghi", (1, 1, 2, 2, 1), strict=True):
        assert await fill(world, name) == {cell}
        await report()


async def test_a_cell_with_a_full_disk_takes_no_births(world, report):
    disks = [Disk("a", 2**40, 2**30, cell=1), Disk("b", 2**30, 2**30, cell=1), Disk("c", 2**40, 2**30, cell=2)]
    await world.db.peek(partial(machines.report, machine=Machine("here", datetime(2100, 1, 1, tzinfo=UTC), disks)))
    assert await fill(world, "e") == {await world.claim("f", None)} == {2}
    assert [one.births for one in await census.take(world.db)] == ["open", "full", "open"]


async def test_a_silent_cell_takes_only_what_is_born_beside_its_own(world, report):
    await sql(world.rig(0), "UPDATE cell_loads SET seen_at = seen_at - interval '2h' WHERE cell = 1")
    assert (await world.claim("e", None), await world.claim("f", None, "d")) == (2, 1)


async def test_uploads_that_miss_one_part_share_a_crossing(world, report, monkeypatch):
    await change_grid(world.rigs, "UPDATE cells SET births = id = 2")
    all_missed, give, change = asyncio.Barrier(5), spread_uploads._give_part, spread_uploads.spread_collections.change
    changes = []

    async def together(*arguments):
        await all_missed.wait()
        await give(*arguments)

    monkeypatch.setattr(spread_uploads, "_give_part", together)
    monkeypatch.setattr(spread_uploads.spread_collections, "change", lambda *all_: changes.append(1) or change(*all_))
    wanted = [uploads.Upload(did(name), 1, 1, "A", world.author, did("d")) for name in "efghi"]
    opened = await asyncio.gather(*(spread_uploads.start(world.db, [one]) for one in wanted))
    assert {home_of(one.file.id) for [one] in opened} == {2} and len(changes) == 1


async def test_an_upload_is_not_refused_because_the_caller_who_was_to_give_its_part_hung_up(world, report):
    def hung_up():
        raise Conflict(HUNG_UP)

    @asynccontextmanager
    async def once_the_other_waits(*_):
        await asyncio.sleep(0)
        yield hung_up()

    async def give(borrower):
        BORROWER.set(borrower)
        await spread_uploads._give_part(world.db, world.ids["d"], 2)

    gone, waiting = await asyncio.gather(give(once_the_other_waits), give(None), return_exceptions=True)
    assert isinstance(gone, Conflict) and waiting is None
    assert await world.db.cell(1).run(lambda tx: tx.column(spreading.LACKING, [world.ids["d"]], 2)) == []


@pytest.mark.parametrize("new", [(2, 2, 2), (0, 2, 2)])
async def test_processes_that_miss_parts_come_to_the_gate_singly_and_send_each_once(world, report, monkeypatch, new):
    id_, listed, follow, followed = world.ids["d"], spreading._list, following._follow_own, []
    home, arrived, company = world.db.cell(1), [], []

    async def once_all_wait(tx, ids, cell):
        arrived.extend(ids)
        waiting = """SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database
            WHERE NOT granted AND datname = current_database()"""
        while ids and not company and len(arrived) + await tx.value(waiting) < 3:
            await asyncio.sleep(0.01)
        company.append(len(arrived))
        return await listed(tx, ids, cell)

    monkeypatch.setattr(spreading, "_list", once_all_wait)
    monkeypatch.setattr(following, "_follow_own", lambda *pair: followed.append(pair[1].grid.cell) or follow(*pair))
    await asyncio.gather(*(home.run(partial(spread_uploads._spread_once, id_=id_, cell=cell)) for cell in new))
    assert company[0] == 1 and sorted(followed) == sorted({*new})


async def test_only_one_process_takes_over_from_a_spreader_that_gives_up(world, report, monkeypatch):
    listed, behind = spreading._list, []
    waiting = """SELECT mode FROM pg_locks JOIN pg_database d ON d.oid = database
        WHERE NOT granted AND datname = current_database()"""

    async def once_all_wait(tx, ids, cell):
        if ids and len(behind) < 2:
            while len(modes := await tx.column(waiting)) < 3 - len(behind):
                await asyncio.sleep(0.01)
            behind.append(set(modes))
            raise LookupError
        return await listed(tx, ids, cell)

    monkeypatch.setattr(spreading, "_list", once_all_wait)
    work = partial(spread_uploads._spread_once, id_=world.ids["d"], cell=2)
    ends = await asyncio.gather(*(world.db.cell(1).run(work) for _ in range(4)), return_exceptions=True)
    assert behind == [{"ShareLock"}] * 2 and ends.count(None) == 2
    assert await world.db.cell(1).run(lambda tx: tx.column(spreading.LACKING, [world.ids["d"]], 2)) == []
