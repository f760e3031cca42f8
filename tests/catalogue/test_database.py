import asyncio
import ctypes
import socket
import struct
from contextlib import closing

import asyncpg
import psycopg
import pytest

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.migrate import UnknownSchema, migrate
from kestrel.catalogue.grid import settings
from kestrel.model.counts import Counter
from kestrel.model.errors import InvalidObject, ServiceUnavailable
from kestrel.model.settings import DELETION_PAUSED
from tests.support.relay import through_unix_socket


@pytest.fixture
async def two(database_url):
    await migrate(database_url)
    first, second = Database(database_url), Database(database_url)
    yield first, second
    first.close()
    second.close()


async def paused(tx):
    return tx.grid[DELETION_PAUSED]


@pytest.mark.parametrize("way", ["read", "run"])
async def test_another_process_sees_a_setting_as_soon_as_it_is_acknowledged(two, way):
    first, second = two
    assert not await getattr(second, way)(paused)
    await first.run(lambda tx: settings.change(tx, {"deletion.paused": "true"}))
    assert await getattr(second, way)(paused)


async def test_a_refusal_changes_nothing(two):
    async def work(tx):
        await settings.change(tx, {"deletion.paused": "true"})
        await settings.change(tx, {"audit.grase": "5s"})

    with pytest.raises(InvalidObject, match=r"Did you mean audit\.grace"):
        await two[0].run(work)
    assert not await two[1].read(paused)


async def test_writers_of_one_counter_do_not_wait_for_each_other(two):
    all_written = asyncio.Barrier(5)

    async def count(tx):
        tx.counts[Counter.CONTENT, 1, 0][:] = 1, 10
        await tx.flush()
        await all_written.wait()

    await asyncio.gather(*(two[0].run(count) for _ in range(5)))
    assert tuple(await two[1].read(lambda tx: tx.row("SELECT files, bytes FROM totals"))) == (5, 50)


async def test_work_survives_the_loss_of_its_connection(two):
    backends = []

    async def work(tx):
        backends.append(await tx.value("SELECT pg_backend_pid()"))
        if len(backends) == 1:
            await two[1].peek(lambda other: other.execute("SELECT pg_terminate_backend($1, 5000)", backends[0]))
        await settings.change(tx, {"deletion.paused": "true"})

    await two[0].run(work, long=True)
    assert len(set(backends)) == 2
    assert await two[1].read(paused)


async def test_work_survives_a_connection_that_dies_without_a_word(two):
    drop_everything, attach_filter = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0)), 26
    tries = []

    def fall_silent(line):
        line.setsockopt(socket.SOL_SOCKET, attach_filter, struct.pack("HP", 1, ctypes.addressof(drop_everything)))

    try:
        with socket.socket() as spare:
            fall_silent(spare)
    except PermissionError:
        pytest.skip("this kernel lets only root filter a TCP socket")

    async def work(tx):
        tries.append(tx.connection)
        if len(tries) == 1:  # The statement has been sent and acknowledged, so nothing is left to retransmit.
            asyncio.get_running_loop().call_later(0.5, fall_silent, tx.connection._transport.get_extra_info("socket"))
            await tx.execute("SELECT pg_sleep(1)")

    await asyncio.wait_for(two[0].run(work, long=True), 120)  # Its own deadline is an hour.
    assert len(tries) == 2


async def test_the_catalogue_may_lie_behind_a_unix_socket(two, database_url):
    async with through_unix_socket(database_url) as url:
        with closing(Database(url)) as db:
            await db.refresh_grid()
            assert not await db.read(paused)


async def test_a_later_schema_is_refused(two, database_url):
    assert await migrate(database_url) == []
    connection = await asyncpg.connect(database_url)
    await connection.execute("INSERT INTO migrations VALUES ('9999_future')")
    await connection.close()
    with pytest.raises(UnknownSchema, match="9999_future"):
        await two[0].read(paused)


async def test_a_migration_that_lands_while_the_grid_is_being_loaded_is_noticed(two, monkeypatch):
    running, operator = two
    await running.refresh_grid()
    await operator.run(lambda tx: settings.change(tx, {"deletion.paused": "true"}))
    recognise = running.pool.recognise
    migration = "UPDATE grid_version SET version = version + 1; INSERT INTO migrations VALUES ('9999_future')"

    async def and_then_migrate(connection):
        await recognise(connection)
        monkeypatch.undo()
        await operator.run(lambda tx: tx.connection.execute(migration))

    monkeypatch.setattr(running.pool, "recognise", and_then_migrate)
    await running.refresh_grid()
    with pytest.raises(ServiceUnavailable, match="9999_future"):
        await running.run(paused)


async def test_a_read_whose_last_statement_carries_the_fence_commits_it_and_sees_a_new_grid(rig):
    query = "SELECT pg_current_xact_id_if_assigned() AS fenced_by FROM unnest($1::int[]);"

    async def work(tx):
        return tx.grid.version, await tx.last_rows(query, [1])

    await rig.db.refresh_grid()
    old, rows = await rig.db.read(work)
    assert rows[0]["fenced_by"] is not None

    await rig.db.peek(lambda tx: tx.execute("UPDATE grid_version SET version = version + 1"))
    new, rows = await rig.db.read(work)
    assert (new, len(rows)) == (old + 1, 1)


async def test_work_that_is_left_behind_opens_no_connection_after_the_close(two):
    db, _ = two
    await db.run(paused)
    db.close()
    with pytest.raises(ServiceUnavailable, match="stopping"):
        await db.run(paused)


async def test_a_statement_sees_what_was_committed_before_it_whatever_the_servers_default_isolation(database_url):
    await migrate(database_url)
    with psycopg.connect(database_url, autocommit=True) as admin:
        admin.execute(f"ALTER DATABASE {admin.info.dbname} SET default_transaction_isolation = 'repeatable read'")
        db = Database(database_url)

        async def work(tx):
            admin.execute("INSERT INTO tries VALUES (gen_random_uuid(), 0)")
            return await tx.value("SELECT count(*) FROM tries")

        with closing(db):
            assert await db.run(work) == 1


async def test_only_a_pools_first_connection_asks_the_server_about_types(two):
    asked = "SELECT count(*) FROM pg_prepared_statements WHERE statement LIKE '%typeinfo' || '_tree%'"
    db, counts = two[0], []
    for _ in range(2):
        connection = await db.pool.connect()
        assert await connection.fetchval("SELECT $1::replica_state[]", ["available"]) == ["available"]
        counts.append(await connection.fetchval(asked))
        connection.terminate()
    assert counts == [1, 0]
