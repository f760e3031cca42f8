"""A migration beside the catalogue's other work."""

import asyncio
import os
import re
import sys
from contextlib import closing

import psycopg
import pytest

from kestrel.catalogue.db import migrate, releases
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.queues import workers
from kestrel.launcher.restoring.backup import back_up
from tests.support.cluster import wait_until
from tests.support.released import RELEASES, released_source

APPLIED = "SELECT FROM migrations WHERE name = '9000_later'"
BACKENDS = "SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = ANY(%s)"


@pytest.fixture
async def admin(database_url, tmp_path, monkeypatch):
    """A connection to a catalogue that lacks one migration, which takes a moment and changes two tables."""
    await migrate.migrate(database_url)
    later = tmp_path / "9000_later.sql"
    later.write_text("ALTER TABLE rules ADD later int; ALTER TABLE tasks ADD later int; SELECT pg_sleep(1)")
    monkeypatch.setattr(migrate, "MIGRATIONS", [*migrate.MIGRATIONS, later])
    with psycopg.connect(database_url, autocommit=True) as connection:
        yield connection


async def until_waiting(admin, *events):
    async with asyncio.timeout(60):
        while not admin.execute(BACKENDS, [list(events)]).rowcount:
            await asyncio.sleep(0.01)


async def test_a_frozen_migration_keeps_nobody_waiting(admin, database_url):
    migrating = asyncio.create_task(migrate.migrate(database_url))
    await until_waiting(admin, "PgSleep")
    # From here on the event loop stands still, and the migration with it.
    admin.execute("SET lock_timeout = '60s'; SELECT FROM grid_version, rules")
    assert admin.execute(APPLIED).rowcount == 1
    assert await migrating == ["9000_later"]


async def test_of_several_machines_one_migrates(admin, database_url):
    outcomes = await asyncio.gather(*(migrate.migrate(database_url) for _ in range(4)))
    assert sorted(outcomes) == [[], [], [], ["9000_later"]]


async def test_a_migration_that_fails_changes_nothing(admin, database_url):
    migrate.MIGRATIONS[-1].write_text("ALTER TABLE rules ADD later int; SELECT 1 / 0")
    with pytest.raises(Exception, match="division by zero"):
        await migrate.migrate(database_url)
    assert not admin.execute(APPLIED).rowcount
    assert not admin.execute("SELECT FROM information_schema.columns WHERE column_name = 'later'").rowcount


async def test_a_migration_waits_for_a_backup_and_stops_neither_it_nor_other_work(admin, database_url, tmp_path):
    with psycopg.connect(database_url) as slow:
        slow.execute("CREATE TABLE last (id int)")
        slow.commit()
        slow.execute("LOCK last")  # pg_dump stands here, with the other tables taken and no worker started.
        backing_up = asyncio.create_task(back_up(database_url, tmp_path / "backup"))
        await until_waiting(admin, "relation")
        migrating = asyncio.create_task(migrate.migrate(database_url))
        await asyncio.to_thread(wait_until, lambda: admin.execute(BACKENDS, [["relation", "advisory"]]).rowcount == 2)
        admin.execute("BEGIN; LOCK grid_version, rules IN ACCESS SHARE MODE NOWAIT; COMMIT")
    await backing_up
    assert await migrating == ["9000_later"]
    with closing(Database(database_url)) as db:
        assert await db.read(lambda tx: tx.value("SELECT count(later) FROM rules")) == 0


def add_migrations(monkeypatch, folder, scripts):
    for name, text in scripts.items():
        (folder / name).write_text(text)
    monkeypatch.setattr(migrate, "MIGRATIONS", [*migrate.MIGRATIONS, *(folder / name for name in scripts)])


@pytest.mark.parametrize("divisor", [1, 0])
async def test_a_step_in_python_runs_in_order_in_the_one_transaction(
    admin, database_url, tmp_path, monkeypatch, divisor
):
    scripts = {
        "9001_python.py": "async def upgrade(connection):\n"
        "    await connection.execute('CREATE TABLE noted AS SELECT $1::jsonb AS it, count(later) FROM rules', [7])\n",
        "9002_last.sql": f"ALTER TABLE noted RENAME TO renamed; SELECT 1 / {divisor}",
    }
    add_migrations(monkeypatch, tmp_path, scripts)
    if divisor:
        assert await migrate.migrate(database_url) == ["9000_later", "9001_python", "9002_last"]
        assert admin.execute("SELECT it FROM renamed").fetchall() == [([7],)]
    else:
        with pytest.raises(Exception, match="division by zero"):
            await migrate.migrate(database_url)
        assert not admin.execute(APPLIED).rowcount
        assert admin.execute("SELECT to_regclass('noted')").fetchone() == (None,)


OLD_PROCESS = """
import asyncio, sys
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.migrate import migrate

async def main(url):
    await migrate(url)
    db = Database(url)
    for _ in range(2):
        await db.run(lambda tx: tx.execute("INSERT INTO written DEFAULT VALUES"))
        print(flush=True)
        await asyncio.to_thread(input)

asyncio.run(main(sys.argv[1]))
"""


@pytest.mark.parametrize("release", ["0c053eb", "44018e1", "314d8600", None])
async def test_a_transaction_that_waited_for_a_migration_does_not_go_on(release, database_url, tmp_path, monkeypatch):
    environment = os.environ | ({"PYTHONPATH": str(released_source(tmp_path, release))} if release else {})
    add_migrations(monkeypatch, tmp_path, {"9000_later.sql": "SET LOCAL lock_timeout = 0; LOCK gate"})
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), asyncio.subprocess.PIPE)
    with psycopg.connect(database_url, autocommit=True) as admin, psycopg.connect(database_url) as gate:
        admin.execute("CREATE TABLE written (); CREATE TABLE gate ()")
        old = await asyncio.create_subprocess_exec(
            sys.executable, "-c", OLD_PROCESS, database_url, env=environment, **pipes
        )
        await old.stdout.readline()
        gate.execute("LOCK gate")
        migrating = asyncio.create_task(migrate.migrate(database_url))
        await until_waiting(admin, "relation")
        old.stdin.write(b"\n\n")
        await asyncio.to_thread(wait_until, lambda: admin.execute(BACKENDS, [["relation"]]).rowcount == 2)
        gate.commit()
        await migrating
        _, said = await old.communicate()
        assert admin.execute("SELECT FROM written").rowcount == 1
        assert b"from a later Kestrel" in said


def test_once_a_release_can_work_beside_the_next_every_migration_lets_it(tmp_path):
    package = released_source(tmp_path, RELEASES[-1]) / "kestrel"
    released = {path.name for path in (package / "catalogue/migrations").iterdir()}
    kinds = "".join(path.stem.partition(".")[2] or "?" for path in migrate.MIGRATIONS if path.name not in released)
    assert re.fullmatch("((expand)*(final)+)?" if (package / "launcher/upgrade.py").exists() else r"\?*", kinds)


@pytest.mark.parametrize("end", ["orderly stop", "command", "crash before the start"])
async def test_a_start_takes_no_lull_for_the_end_of_older_processes(database_url, monkeypatch, tmp_path, caplog, end):
    monkeypatch.setattr(releases, "LOOK_EVERY", 0.05)
    await migrate.migrate(database_url)
    with closing(Database(database_url)) as db:
        await db.refresh_grid()
        looks, commits = asyncio.Queue(), releases._commits

        async def beat():
            await db.peek(lambda tx: workers.beat(tx, 1, "api", "old-host", 1, {}, own=False))

        async def looked(url):
            await (beat() if beating else asyncio.sleep(0))
            looks.put_nowait(None)
            return await commits(url)

        async def still_waits():
            for _ in range(3 + looks.qsize()):
                await asyncio.wait_for(looks.get(), 30)
            return await migrate.needed(database_url) == ["9990_more.expand"]

        for name in (later := ["9990_more.expand.sql", "9991_less.final.sql"]):
            (tmp_path / name).write_text("SELECT")
        await beat()
        beating = end != "crash before the start"
        monkeypatch.setattr(releases, "_commits", looked)
        monkeypatch.setattr(migrate, "MIGRATIONS", [*migrate.MIGRATIONS, *(tmp_path / name for name in later)])
        starting = asyncio.create_task(releases.migrate_unless_in_use(database_url))
        assert await still_waits() and "old-host" in caplog.text
        beating = False
        monkeypatch.setattr(releases, "LONG_SILENCE", 0)
        if end != "crash before the start":
            assert await still_waits()
            await (migrate.migrate(database_url) if end == "command" else db.peek(lambda tx: workers.leave(tx, 1)))
        await starting
    assert await migrate.needed(database_url) == await migrate.migrate(database_url) == []
