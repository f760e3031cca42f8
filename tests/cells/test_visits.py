"""What a process costs the cells that it only visits."""

import asyncio
from contextlib import AsyncExitStack
from datetime import timedelta
from unittest.mock import AsyncMock

import pytest

from kestrel.catalogue.cells import bulletins
from kestrel.catalogue.db import connections, database
from kestrel.catalogue.db.transaction import Away, Tx
from kestrel.daemons import steward
from kestrel.model.errors import ServiceUnavailable
from kestrel.runner import process, visits
from kestrel.runner.context import Context
from tests.support.rig import eventually


@pytest.fixture
async def visitor(cells):
    context = Context("api", cells[0].context.config)
    await process.beat(context)
    yield context
    await context.close()


async def sql(rig, statement):
    return await rig.db.peek(lambda tx: tx.column(statement))


async def news(rig, visitor, visit):
    await process.beat(rig.context)
    await steward.post_bulletin(rig.context)
    visit.hear(*(await visitor.db.peek(bulletins.recent))[1])
    await visit.keep_up()


def connected(rig, number):
    async def look():
        ours = "FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'api@%'"
        return await sql(rig, f"SELECT count(*) {ours}") == [number]

    return eventually(look)


@pytest.fixture(autouse=True)
def bulletins_last(monkeypatch):
    monkeypatch.setattr(bulletins, "SILENCE", 3600)


async def test_a_visitor_hears_of_arrears_and_stores_with_no_heartbeat_there(cells, visitor):
    visit, cells[1].context.arrears = visits.Visit(there := visitor.at(1)), {0: 77}
    await news(cells[1], visitor, visit)
    await sql(cells[1], "UPDATE stores SET sick_reading_since = now(), sick_writing_since = now() WHERE name = 'A'")
    await news(cells[1], visitor, visit)
    await process.beat(visitor)
    assert visitor.worst_arrears == {0: 77}
    assert there.db.grid.store_named("A").sick
    assert not await sql(cells[1], "SELECT 1 FROM workers WHERE role = 'api'")
    wall = await there.db.read(Tx.wall)
    assert [there.presence.may_have_slept_on(1e12, wall + timedelta(minutes=n)) for n in (0, 1)] == [False, True]


async def test_it_beats_there_while_it_doubts_a_store_or_the_bulletins_stop(cells, visitor):
    visit, seen = visits.Visit(there := visitor.at(1)), "SELECT sightings FROM workers WHERE role = 'api'"
    there.sightings.doubted.add(1)
    await news(cells[1], visitor, visit)
    assert await sql(cells[1], seen) == [{"1": "doubted"}]
    there.sightings.doubted.clear()
    await news(cells[1], visitor, visit)
    assert await sql(cells[1], "DELETE FROM workers WHERE role = 'api' RETURNING sightings") == [{}]
    for _ in range(visits.BEAT_AFTER):
        assert not await sql(cells[1], seen)
        visit.hear(*(await visitor.db.peek(bulletins.recent))[1])
        await visit.keep_up()
    assert await sql(cells[1], seen) and not there.db.vouched_for


async def test_the_old_pulse_of_a_steward_that_wakes_makes_no_call_seem_stale(cells, visitor):
    visit = visits.Visit(there := visitor.at(1))
    visit.hear()
    await visit.keep_up()
    await bulletins.post(cells[1].db, there.pulse._replace(wall=there.pulse.wall - timedelta(hours=1)))
    wall = there.pulse.wall
    visit.hear(*(await visitor.db.peek(bulletins.recent))[1])
    assert not there.presence.may_have_slept_on(1e12, wall)


async def test_a_cell_whose_watch_failed_does_not_stay_silent(cells, visitor):
    visit = visits.Visit(there := visitor.at(1))
    there.db.pool.note_silence(True)  # As when it came back, and had yet to migrate.
    await news(cells[1], visitor, visit)
    await visit.watch()
    assert not there.db.silent


async def test_a_cell_that_has_yet_to_migrate_is_only_away(cells, visitor):
    await sql(cells[1], "DELETE FROM migrations WHERE name LIKE '1030%'")
    (visit := visits.Visit(visitor.at(1))).hear()
    with pytest.raises(ServiceUnavailable, match=r"Cell 1 .* is being upgraded"):
        await visit.keep_up()
    assert not await visitor.db.cell(1).commits_promptly()

    async def is_silent():
        return visitor.db.cell(1).silent

    watching = asyncio.create_task(visit.watch())
    await eventually(is_silent)
    assert watching.cancel()  # It was still waiting for the cell.
    await asyncio.wait([watching])
    with pytest.raises(Away):
        await visitor.db.glance(1, lambda tx: tx.value("SELECT 1"))


async def test_a_cell_that_cannot_commit_has_no_bulletin(cells, monkeypatch):
    await process.beat(cells[1].context)
    monkeypatch.setattr(cells[1].db, "commits_promptly", AsyncMock(return_value=False))
    await steward.post_bulletin(cells[1].context)
    assert not await cells[0].db.peek(bulletins.recent)


async def test_what_visitors_lead_in_a_cell_counts_there(cells, visitor):
    await visitor.db.peek(lambda tx: bulletins.note_led(tx, visitor.worker, {1: (3000, 2000), 2: (9000, 9000)}))
    await news(cells[1], visitor, visits.Visit(visitor.at(1)))
    await process.beat(cells[1].context)
    assert await sql(cells[1], "SELECT ARRAY[sum(commits)::int / 1000, sum(crossings)::int / 1000] FROM workers") == [
        [3, 2]
    ]


async def hold(pool, number):
    async with AsyncExitStack() as stack:
        for _ in range(number):
            await stack.enter_async_context(pool.borrow(60))


async def test_idle_connections_end_and_the_first_one_last(cells, visitor, monkeypatch):
    monkeypatch.setattr(connections, "FURTHER_LINGERS", 0)
    monkeypatch.setattr(connections, "BUSY", 0)
    monkeypatch.setattr(connections, "CROWDED", 1)
    await hold(visitor.db.cell(1).pool, 3)
    await connected(cells[1], 1)
    monkeypatch.setattr(connections, "LINGERS", 0)
    await connected(cells[1], 0)


async def test_a_crowded_cell_keeps_no_idle_visitor_and_a_full_one_only_admits_its_own(
    cells, visitor, monkeypatch, caplog
):
    monkeypatch.setattr(connections, "LINGERS", 3600)
    monkeypatch.setattr(connections, "CROWDED", 0)
    await hold(pool := visitor.db.cell(1).pool, 2)
    await connected(cells[1], 0)
    monkeypatch.setattr(connections, "FULL", 0)
    with pytest.raises(ConnectionError, match="no connection to spare"):
        await hold(pool, 1)
    assert "Cell 1 has no connection to spare" in caplog.text
    await hold(cells[1].db.pool, 8)
    monkeypatch.undo()


async def test_a_read_under_way_is_refused_once_its_cell_is_silent(visitor, monkeypatch):
    monkeypatch.setattr(database, "READ_PATIENCE", 0)
    db, begun = visitor.db.cell(1), asyncio.Event()

    async def endless(tx):
        begun.set()
        await asyncio.Event().wait()

    read = asyncio.create_task(db.read(endless))
    await begun.wait()
    monkeypatch.setattr(db, "await_fence", asyncio.Event().wait)
    watching = asyncio.create_task(db.watch())
    with pytest.raises(ServiceUnavailable, match="Cell 1 is not answering"):
        await asyncio.wait_for(read, 60)
    watching.cancel()


async def test_a_cell_that_commits_other_work_is_not_silent(visitor, monkeypatch):
    db = visitor.db.cell(1)
    monkeypatch.setattr(db, "await_fence", asyncio.Event().wait)
    monkeypatch.setattr(db.pool, "note_silence", (verdicts := asyncio.Queue()).put_nowait)
    watching = asyncio.create_task(db.watch())
    async with asyncio.timeout(60):
        while not await verdicts.get():
            pass
        await db.run(Tx.now)
        while await verdicts.get():
            pass
    assert watching.cancel()


async def test_a_new_connection_already_knows_arrays_of_records(visitor, monkeypatch):
    async with visitor.db.cell(1).pool.borrow(60) as connection:
        with monkeypatch.context() as patch:
            patch.delattr(type(connection), "_introspect_types")
            assert await connection.fetchval("SELECT ARRAY[(1, 2)]") == [(1, 2)]


async def test_a_crowd_needs_few_connections_and_one_who_gives_up_wastes_none(visitor, monkeypatch):
    monkeypatch.setattr(connections, "OPENS_WITHIN", 3600)
    pool, opened = visitor.db.cell(1).pool, []

    async def connect(connect=pool.connect):
        opened.append(None)
        return await connect()

    async def use():
        async with pool.borrow(60, queue=False):
            pass

    pool.drop_idle()
    monkeypatch.setattr(pool, "connect", connect)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(use(), 0.001)
    await use()
    assert len(opened) == 1
    pool.drop_idle()
    await asyncio.gather(*(use() for _ in range(50)))
    assert len(opened) <= 10
