"""While no standby confirms commits, nothing is answered: not a write, a refusal or a read."""

import asyncio
import time
from contextlib import closing, contextmanager

import asyncpg
import psycopg
import pytest

from kestrel.catalogue.db import primary
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.migrate import migrate
from kestrel.catalogue.grid import settings
from kestrel.launcher.database import tools
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.restoring import backup
from kestrel.model.errors import InvalidObject, ServiceUnavailable
from tests.support.cluster import wait_until

WAITING = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND datname = current_database()"


@pytest.fixture
def admin(database_url):
    with psycopg.connect(database_url, autocommit=True, options="-c synchronous_commit=local") as connection:
        yield connection


@pytest.fixture
async def db(database_url):
    await migrate(database_url)
    with closing(Database(database_url, size=1)) as database:
        yield database


@contextmanager
def standby_away(admin):
    admin.execute("ALTER SYSTEM SET synchronous_standby_names = 'one_that_is_away'")
    admin.execute("SELECT pg_reload_conf()")
    try:
        wait_until(lambda: admin.execute("SHOW synchronous_standby_names").fetchone()[0])
        admin.execute("CHECKPOINT")  # It is the checkpointer that tells the other processes.
        yield
    finally:
        admin.execute("ALTER SYSTEM RESET synchronous_standby_names")
        admin.execute("SELECT pg_reload_conf()")


async def waiting_backend(admin, call):
    while not (row := admin.execute(WAITING).fetchone()):
        assert not call.done(), "it was answered, and no standby has confirmed it"
        await asyncio.sleep(0.01)
    return row


async def write(tx):
    await settings.change(tx, {"deletion.paused": "true"})


async def refuse(tx):
    raise InvalidObject("Refused on what this server believes.")


async def look(tx):
    return await tx.value("SELECT count(*) FROM rules")


async def look_last(tx):
    return await tx.last_rows("SELECT count(*) FROM rules")


@pytest.mark.parametrize(
    ("way", "work"),
    [
        ("run", write),
        ("run", look),
        ("run", refuse),
        ("read", look),
        ("read", look_last),
        ("read", refuse),
        ("look_up", look),
        ("look_up", look_last),
    ],
)
async def test_an_answer_waits_for_the_standby_even_if_the_wait_is_cancelled(db, admin, way, work):
    await db.refresh_grid()
    with standby_away(admin):
        call = asyncio.create_task(getattr(db, way)(work))
        admin.execute("SELECT pg_cancel_backend(%s)", await waiting_backend(admin, call))
        time.sleep(0.05)  # A busy process reads the warning and the commit's success together.
        await asyncio.wait([call], timeout=0.5)
        assert not call.done() or isinstance(call.exception(), ServiceUnavailable)
    await asyncio.gather(call, return_exceptions=True)


@pytest.mark.parametrize("setting", ["jit = off", "client_min_messages = error", "synchronous_commit = local"])
async def test_a_cancelled_write_is_not_acknowledged_however_the_server_is_set(db, admin, setting):
    admin.execute(f"ALTER DATABASE {admin.info.dbname} SET {setting}")
    with standby_away(admin):
        for busy in (0, 0.002) * 5:
            call = asyncio.create_task(db.run(write))
            admin.execute("SELECT pg_cancel_backend(%s)", await waiting_backend(admin, call))
            time.sleep(busy)
            with pytest.raises(ServiceUnavailable, match="went away while saving"):
                await call


async def add_row(tx):
    await tx.execute("INSERT INTO written DEFAULT VALUES")
    return "the answer"


async def test_a_callers_write_whose_commit_was_in_doubt_is_answered_once_a_standby_has_it(db, admin):
    admin.execute("CREATE TABLE written ()")
    db.serves_callers = True
    with standby_away(admin):
        call = asyncio.create_task(db.run(add_row))
        for _ in range(2):  # The commit, and then the question about it.
            admin.execute("SELECT pg_terminate_backend(%s, 20000)", await waiting_backend(admin, call))
        await waiting_backend(admin, call)
    assert await call == "the answer" and admin.execute("TABLE written").rowcount == 1


async def test_a_callers_write_whose_commit_never_arrived_is_done_again_and_a_late_commit_fails(db, admin, monkeypatch):
    admin.execute("CREATE TABLE written ()")
    db.serves_callers, execute, held_back = True, asyncpg.Connection.execute, []

    async def lose_first_commit(connection, statement, *arguments):
        if "EXECUTE note_commit" in statement and not held_back:
            held_back.append(statement)
            raise ConnectionResetError
        return await execute(connection, statement, *arguments)

    monkeypatch.setattr(asyncpg.Connection, "execute", lose_first_commit)
    assert await db.run(add_row) == "the answer" and admin.execute("TABLE written").rowcount == 1
    with pytest.raises(asyncpg.NotNullViolationError):
        await db.run(lambda tx: tx.connection.execute(held_back[0]))


async def test_a_cancelled_write_is_recognised_in_any_language(db, admin, monkeypatch):
    """The test's server has no translations, so its words are replaced as they arrive."""
    process = asyncpg.Connection._process_log_message

    def in_french(connection, fields, query):
        process(connection, fields | {"S": "ATTENTION", "M": "annulation de l'attente", "D": "déjà validée"}, query)

    monkeypatch.setattr(asyncpg.Connection, "_process_log_message", in_french)
    with standby_away(admin):
        call = asyncio.create_task(db.run(write))
        admin.execute("SELECT pg_cancel_backend(%s)", await waiting_backend(admin, call))
        with pytest.raises(ServiceUnavailable):
            await call


async def test_a_dump_that_no_standby_vouches_for_is_kept_and_not_called_a_success(
    db, admin, database_url, tmp_path, monkeypatch
):
    monkeypatch.setattr(backup, "PATIENCE", 1, raising=False)
    with standby_away(admin), pytest.raises(LaunchError, match="may lack acknowledged writes"):
        await backup.back_up(database_url, tmp_path / "dump")
    backup.verify(tmp_path / "dump")


async def test_a_deposed_primary_that_answers_first_is_not_chosen_for_a_piece_of_work(monkeypatch):
    async def answer(lookout, server):
        if server.host != "deposed":
            await asyncio.sleep(0.01 if server.host == "primary" else 600)
        lookout._note(server, "00000001" if server.host == "deposed" else "00000002")

    monkeypatch.setattr(primary.Lookout, "_watch", answer)
    assert await tools.at_primary("postgresql://deposed,primary,frozen/db") == "postgresql://primary:5432/db"
