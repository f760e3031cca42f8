"""One transaction in several cells."""

import asyncio
import signal
from datetime import UTC, datetime

import asyncpg
import pytest

from kestrel.catalogue.db import across, connections, database, migrate, verdicts
from kestrel.catalogue.db.transaction import Gate
from kestrel.catalogue.grid import store_removal
from kestrel.daemons import evaluator
from kestrel.daemons.steward import settle_crossings
from kestrel.model.errors import InvalidObject, ServiceUnavailable
from kestrel.runner import wakeups
from tests.catalogue.test_standby_away import admin, standby_away  # noqa: F401
from tests.support.cells import away
from tests.support.crossings import DECIDED, STEPS, after, frozen_crossing, left, settle, writing, written


@pytest.fixture
def dbs(cells):
    return [rig.db for rig in cells]


async def test_crossings_at_once_level_serials_without_passing_the_highest(dbs, monkeypatch):
    skip = "SELECT max(next_serial()) FROM generate_series(1, $1::int)"
    highest = await dbs[1].run(lambda tx: tx.value(skip, 1000))
    all_have_drawn, draw = asyncio.Barrier(3), across.side_by_side

    async def together(steps):
        drawn = await draw(steps)
        await all_have_drawn.wait()
        return drawn

    async def level(tx):
        await tx.at(2)
        await tx.crossing._level_serials()
        raise InvalidObject("The serials stay drawn.")

    with monkeypatch.context() as patch:
        patch.setattr(across, "side_by_side", together)
        await asyncio.gather(*(dbs[1].run(level) for _ in range(3)), return_exceptions=True)
    assert highest < await dbs[2].run(lambda tx: tx.value(skip, 1)) < highest + 20


async def test_all_cells_commit(dbs):
    await dbs[1].run(writing(0, 1, 2))
    assert await written(dbs) == [1, 1, 1] and await left(dbs) == (0, 0)


async def test_a_refusal_leaves_nothing_anywhere(dbs):
    async def refuse(tx):
        raise InvalidObject("no")

    with pytest.raises(InvalidObject):
        await dbs[0].run(writing(0, 1, 2, then=refuse))
    assert await written(dbs) == [0, 0, 0] and await left(dbs) == (0, 0)


@pytest.mark.parametrize("objector", [0, 2])
async def test_a_conflict_at_the_very_end_rolls_back_what_was_prepared(dbs, objector):
    tries = []

    async def conflict_once(tx):
        tries.append(tx)
        if len(tries) == 1:
            (await tx.at(objector)).charges.append({"account": 1, "expression": "gone", "known": []})

    await dbs[0].run(writing(0, 1, 2, then=conflict_once))
    assert len(tries) == 2 and await written(dbs) == [1, 1, 1] and await left(dbs) == (0, 0)


async def test_a_long_crossing_leaves_its_connections_their_time_limit(dbs):
    await dbs[0].run(writing(0, 1), long=True)
    assert await dbs[0].cell(1).read(lambda tx: tx.value("SHOW transaction_timeout")) == "20s"


async def test_a_file_in_any_cell_is_locked_there(cells):
    file = await cells[2].upload("far", "A")
    await cells[2].add_rule("far", "B")
    await cells[2].evaluate()
    assert file.id >> 48 == 2 and (await cells[2].file("far")).locks


@pytest.mark.parametrize("step", STEPS)
async def test_a_kill_after_any_step_leaves_all_or_nothing(cells, dbs, step):
    async with frozen_crossing(cells[1].config.database_url, step):
        pass
    await settle(dbs)
    assert await written(dbs) == [step in DECIDED] * 3


@pytest.mark.parametrize("step", STEPS)
async def test_a_process_that_wakes_after_the_stewards_have_tidied_up_commits_nothing_alone(cells, dbs, step):
    """Its first try is void unless it was decided, so it tries again or says that it does not know."""
    async with frozen_crossing(cells[1].config.database_url, step) as process:
        await settle(dbs)
        process.send_signal(signal.SIGCONT)
        said = (await process.communicate())[0].decode().strip()
    await settle(dbs)
    assert said == "done" or (said == "ServiceUnavailable" and step not in DECIDED)
    assert await written(dbs) == [said == "done"] * 3


async def test_a_steward_waits_for_a_leader_that_is_only_slow(dbs):
    async def steward():
        [branch] = await dbs[1].peek(lambda tx: verdicts.prepared(tx.connection))
        with pytest.raises(asyncpg.LockNotAvailableError):
            await verdicts.settle(dbs[1].reach, branch)

    with after("all prepared", steward):
        await dbs[0].run(writing(0, 1, 2))
    assert await written(dbs) == [1, 1, 1]


async def test_a_repeat_finishes_what_its_first_try_left(cells, dbs):
    async def about_seven(tx):
        tx.crossing.subjects.add(7)

    async def die():
        running.cancel()
        await asyncio.sleep(60)

    with after("leader committed", die), pytest.raises(asyncio.CancelledError):
        await (running := asyncio.create_task(dbs[0].run(writing(0, 1, 2, then=about_seven))))
    await dbs[0].finish_crossings([8])
    assert await written(dbs) == [1, 0, 0]
    await dbs[0].finish_crossings([7])
    assert await written(dbs) == [1, 1, 1] and await left(dbs) == (0, 0)


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr(database, "CELL_PATIENCE", 0.5)


async def test_a_cell_that_is_away_is_named_and_stops_no_other(postgres_server, cells, dbs, impatient):
    await dbs[0].run(writing(0, 1, 2))
    async with away(postgres_server, cells[2]):
        with pytest.raises(ServiceUnavailable, match="Cell 2 is not answering"):
            await dbs[0].run(writing(0, 1, 2))
        await dbs[0].run(writing(0, 1))
    assert await written(dbs) == [2, 2, 1]


async def test_a_cell_that_is_lost_after_the_decision_commits_when_it_is_back(postgres_server, cells, dbs, impatient):
    outage = away(postgres_server, cells[2])
    with after("leader committed", outage.__aenter__), pytest.raises(ServiceUnavailable, match="is saved"):
        await dbs[0].run(writing(0, 1, 2))
    seen = set()
    for _ in range(3):
        await settle_crossings(dbs[0], seen)
    assert await left(dbs[:2]) == (0, 1)  # Without its verdict, the last branch would be void.
    await outage.__aexit__(None, None, None)
    await settle(dbs)
    assert await written(dbs) == [1, 1, 1]


@pytest.mark.parametrize("step", ["verdict written", "all prepared"])
async def test_a_step_that_no_standby_has_confirmed_is_not_built_on(dbs, admin, step, monkeypatch):  # noqa: F811
    """Its wait is cancelled, so that it succeeds on a server that may be deposed.

    Losing the standby can take longer than a crossing may be idle. So that comes first, and counts from the step on.
    """
    waits = (
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' "
        "AND query ~ 'PREPARE TRANSACTION|; COMMIT'"
    )
    tries, usual = [], connections.SESSION["synchronous_commit"]
    monkeypatch.setitem(connections.SESSION, "synchronous_commit", "local")
    for cell in range(3):
        dbs[0].cell(cell).pool.drop_idle()

    async def once(tx):
        tries.append(tx)
        if len(tries) > 1:
            raise InvalidObject("the first try has failed")

    async def need_standby():
        for tx in tries[0].crossing.members if step == "verdict written" else tries:
            await tx.execute("SELECT set_config('synchronous_commit', $1, true)", usual)

    with after(step, need_standby):
        with standby_away(admin):
            running = asyncio.create_task(dbs[0].run(writing(0, 1, 2, then=once)))
            while not admin.execute(waits).rowcount:
                assert not running.done(), "it has ended without waiting for a standby"
                await asyncio.sleep(0.01)
        with pytest.raises(ServiceUnavailable if step == "all prepared" else InvalidObject):
            await running
    assert await written(dbs) == [step == "all prepared", 0, 0]
    await settle(dbs)
    assert await written(dbs) == [step == "all prepared"] * 3


async def test_a_reader_that_loses_a_deadlock_reads_again(dbs):
    """A waiter looks for a deadlock only once. So a third gate holds the reader back until the writer waits."""
    waiting = """SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database
        WHERE datname = current_database() AND locktype = 'advisory' AND NOT granted"""
    running, tries = [], []

    async def read(tx):
        tries.append(tx)
        await tx.lock(Gate.FOLLOWING, [1, 2, 3], shared=True)

    async def write(tx):
        await tx.execute("SET LOCAL deadlock_timeout = '1min'")
        await tx.lock(Gate.FOLLOWING, [3])
        await tx.lock(Gate.FOLLOWING, [1])

    async def hold_back(tx):
        await tx.lock(Gate.FOLLOWING, [2])
        for way, work in (dbs[1].read, read), (dbs[1].run, write):
            running.append(asyncio.create_task(way(work)))
            while await tx.value(waiting) < len(running):
                await asyncio.sleep(0.01)

    await dbs[1].run(hold_back)
    assert await asyncio.gather(*running) == [None, None] and len(tries) == 2


async def test_two_crossings_that_wait_for_each_other_both_finish(dbs):
    begun = [asyncio.Event(), asyncio.Event()]

    def locking(own):
        async def work(tx):
            await tx.lock(Gate.SINGLETON, [99])
            begun[own].set()
            await begun[1 - own].wait()
            await (await tx.at(1 - own)).lock(Gate.SINGLETON, [99])
            await writing(0, 1)(tx)

        return work

    async with asyncio.timeout(14):  # A wait within one cell lasts longer.
        await asyncio.gather(dbs[0].run(locking(0)), dbs[1].run(locking(1)))
    assert await written(dbs) == [2, 2, 0]


async def test_a_cell_waits_while_the_work_is_long_in_another(dbs):
    tries = []

    async def plan(tx):
        tries.append(await (await tx.at(1)).execute("SELECT pg_sleep(3.5)"))

    await dbs[0].run(writing(0, 1, 2, then=plan))
    assert len(tries) == 1


async def test_nobody_queues_behind_one_that_waits_for_a_prepared_share(dbs):
    async def share(tx):
        await (await tx.at(1)).lock(Gate.COLLECTION, [5], shared=True)

    async def close(tx):
        waiting.set()
        async with tx.impatient():
            await tx.lock(Gate.COLLECTION, [5])

    async def meanwhile():
        closing.append(asyncio.create_task(dbs[1].run(close)))
        await waiting.wait()
        await asyncio.sleep(0.1)
        await asyncio.wait_for(dbs[1].run(share), 10)
        assert not closing[0].done()

    waiting, closing = asyncio.Event(), []
    with after("leader committed", meanwhile):
        await dbs[0].run(writing(0, 1, 2, then=share))
    await closing[0]


async def test_a_prepared_transaction_counts_as_running(cells, dbs):
    async with frozen_crossing(cells[0].config.database_url, "all prepared"):
        pass
    long_ago = datetime(2000, 1, 1, tzinfo=UTC)
    assert await dbs[1].read(lambda tx: tx.value(store_removal.SQL.older_transactions, long_ago))


@pytest.mark.parametrize("step", ["all prepared", "leader committed"])
async def test_a_migration_settles_what_is_prepared(cells, dbs, tmp_path, monkeypatch, step):
    async with frozen_crossing(cells[0].config.database_url, step):
        pass
    (later := tmp_path / "9000_later.sql").write_text("ALTER TABLE erasure_requests ADD later int")
    monkeypatch.setattr(migrate, "MIGRATIONS", [*migrate.MIGRATIONS, later])
    for rig in cells:
        assert await migrate.migrate(rig.config.database_url) == ["9000_later"]
    assert await written(dbs) == [step in DECIDED] * 3


async def test_a_daemon_outlives_the_closing_of_its_database(cells, postgres_server):
    async with cells[0].running(evaluator):
        await cells[0].create("d")
        await cells[0].until_state(await cells[0].add_rule("d", "A"))
        async with away(postgres_server, cells[0]):
            await asyncio.sleep(wakeups.QUIET + 1.5)
        await asyncio.wait_for(cells[0].until_state(await cells[0].add_rule("d", "B")), 20)


@pytest.mark.parametrize("frozen", [1, 2], ids=["its leader", "another"])
async def test_a_crossing_lets_go_when_one_of_its_cells_falls_silent(cells, frozen, monkeypatch):
    db, tries = cells[1].db, []

    async def silent():
        return len(tries) > 1

    async def work(tx):
        await writing(0, 1, 2)(tx)
        tries.append(tx)
        if len(tries) == 1:
            monkeypatch.setattr(db.cell(frozen), "commits_promptly", silent)
            await (await tx.at(frozen)).execute("SELECT pg_sleep(3000)")

    await asyncio.wait_for(db.run(work, long=True), 60)
    assert await written([rig.db for rig in cells]) == [1, 1, 1]
