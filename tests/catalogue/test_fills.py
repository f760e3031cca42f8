"""Backfills and indexes that are done while the cluster serves."""

import asyncio

import asyncpg
import pytest

from kestrel.catalogue.filling import backfills, fills
from kestrel.catalogue.filling.backfills import Backfill
from kestrel.catalogue.grid import store_removal
from kestrel.catalogue.queues import steps
from kestrel.catalogue.views import measures
from kestrel.cli.commands import status
from kestrel.daemons import expirer, reaper
from kestrel.launcher.database.postgres import connected
from kestrel.model.measures import Fill, Survey
from tests.support.rig import eventually
from tests.support.rule_steps import sql

VALID = "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('things_n')"


async def count_up(tx, after, last):
    await tx.execute("UPDATE things SET n = n + 1 WHERE id > $1 AND id <= $2", after, last)


@pytest.fixture
async def things(rig, monkeypatch):
    await sql(rig, "CREATE TABLE things AS SELECT id / 3 AS id, 0 AS n FROM generate_series(0, 99) id")
    await sql(rig, "ANALYZE things")
    monkeypatch.setitem(backfills.ALL, "counts", Backfill("id", count_up, rows=10))


async def left(rig):
    return (await rig.db.read(lambda tx: measures.take(tx, Survey()))).fills


async def test_each_row_is_done_once_whoever_helps_and_whatever_fails(rig, things, monkeypatch):
    async def dying(tx, after, last):
        await count_up(tx, after, last)
        raise ZeroDivisionError

    await sql(rig, "SELECT fill_later('counts', 'things')")
    assert await fills.advance(rig.db)
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setitem(backfills.ALL, "counts", Backfill("id", dying))
        await fills.advance(rig.db)
    assert (await left(rig), rig.db.grid.filling) == ([Fill(0, "counts", False, False, 0.1)], {"counts"})
    await asyncio.gather(*(fills.finish(rig.db) for _ in range(3)))
    assert await sql(rig, "SELECT n, count(*) FROM things GROUP BY n") == [(1, 100)]
    assert not await left(rig)
    assert not rig.db.grid.filling


async def test_a_small_table_leaves_nothing_for_later(rig, things):
    await sql(rig, "SELECT index_later('things_n', 'things', '(n)'), fill_later('counts', 'contents')")
    assert (await sql(rig, VALID), await left(rig)) == ([(True,)], ())


async def test_an_index_lets_writers_on_gives_way_to_a_migration_and_is_begun_again(rig, things):
    async def begun():
        return await sql(rig, VALID)

    await sql(rig, "INSERT INTO things SELECT generate_series(1, 250000)")
    await sql(rig, "SELECT index_later('things_n', 'things', '(n) WHERE id > 5')")
    async with connected(rig.config.database_url) as writer, connected(rig.config.database_url) as migration:
        await writer.execute("BEGIN; INSERT INTO things VALUES (1, 1)")
        building = asyncio.create_task(fills.advance(rig.db))
        await eventually(begun)
        await sql(rig, "INSERT INTO things VALUES (2, 2)")
        assert not await fills.advance(rig.db)
        assert await left(rig) == [Fill(0, "things_n", True, False, 0)]
        altering = asyncio.create_task(migration.execute("ALTER TABLE things ADD more int"))
        assert not await building
        await writer.execute("COMMIT")
        await altering
    assert await sql(rig, VALID) == [(False,)]
    await fills.finish(rig.db)
    assert (await sql(rig, VALID), await left(rig)) == ([(True,)], ())


async def test_a_build_is_no_transaction_that_others_must_outlast(rig, things):
    async def waits():
        return await sql(
            rig, "SELECT FROM pg_stat_progress_create_index WHERE relid = 'things'::regclass AND lockers_total > 0"
        )

    async def older(since):
        return await sql(rig, store_removal.SQL.older_transactions, since) == [(True,)]

    await sql(rig, "INSERT INTO fills (name, relation, definition) VALUES ('things_n', 'things', '(n)')")
    async with connected(rig.config.database_url) as writer:
        await writer.execute("BEGIN; INSERT INTO things VALUES (1, 1)")
        building = asyncio.create_task(fills.advance(rig.db))
        await eventually(waits)
        since = await writer.fetchval("SELECT clock_timestamp()")
        assert not await writer.fetchval(
            store_removal.SQL.older_transactions.replace("AND xact", "AND pid <> pg_backend_pid() AND xact"), since
        )
        assert await older(since)
        await writer.execute("COMMIT")
    assert await building


async def test_an_index_that_cannot_be_built_stays_to_do(rig, things):
    await sql(rig, "INSERT INTO fills (name, relation, definition) VALUES ('things_n', 'things', '((1 / n))')")
    with pytest.raises(asyncpg.DivisionByZeroError):
        await fills.advance(rig.db)
    await sql(rig, "UPDATE things SET n = 1")
    await fills.finish(rig.db)
    assert await sql(rig, VALID) == [(True,)]


async def test_nothing_is_deleted_or_expires_while_a_fill_protects_data(rig, things):
    async def put_off():
        return await sql(rig, "SELECT FROM tasks WHERE job = 'reap' AND error LIKE '%filled in%'")

    await rig.upload("f", "A")
    rules = [await rig.add_rule("f", store) for store in "AB"]
    await rig.evaluate()
    await rig.upload("f", "B")
    await sql(rig, "SELECT fill_later('counts', 'things', protects => true)")
    await rig.remove_rule(rules[0])
    await rig.evaluate()
    await sql(rig, "UPDATE rules SET expires_at = catalogue_now() - interval '1 hour'")
    assert not await steps.attempt(rig.db, expirer.EXPIRING)
    assert await sql(rig, "SELECT count(*) FROM rules WHERE NOT ended") == [(1,)]
    await sql(rig, "UPDATE rules SET expires_at = NULL")
    async with rig.running(reaper):
        await eventually(put_off)
        assert len((await rig.file("f")).available) == 2
        await fills.finish(rig.db)
        await sql(rig, "UPDATE tasks SET due = catalogue_now()")
        await rig.until_on_disk("f", "B")


async def test_a_fill_that_deletion_waits_for_goes_ahead_of_earlier_ones(rig, things):
    await sql(rig, "INSERT INTO fills (name, relation, definition) VALUES ('things_n', 'things', '(n)')")
    await sql(rig, "SELECT fill_later('counts', 'things', protects => true)")
    while any(fill.protects for fill in await left(rig)):
        assert await fills.advance(rig.db)
    assert (rig.db.grid.protected, rig.db.grid.filling) == (False, {"things_n"})


def test_the_status_names_the_slowest_cell(capsys):
    each = [{"cell": cell, "name": "n", "index": True, "protects": True, "done": 0.5 - cell / 4} for cell in (0, 1)]
    status._describe_fills(each)
    assert (
        capsys.readouterr().out == "Filling in after an upgrade: the index n, 25% in cell 1. Deletion waits for it.\n"
    )
