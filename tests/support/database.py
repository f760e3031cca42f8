"""A real PostgreSQL on which each test gets a database of its own."""

import asyncio
import secrets
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from urllib.parse import urlsplit

import psycopg

from kestrel.catalogue.db import migrate
from kestrel.launcher.database import postgres
from kestrel.launcher.processes.ports import free_ports

_UNUSED = """
    SELECT NOT EXISTS (
        SELECT FROM pg_class WHERE relnamespace = 'public'::regnamespace
        UNION ALL SELECT FROM pg_db_role_setting
        UNION ALL SELECT FROM pg_stat_activity
        WHERE datname = current_database() AND backend_type = 'client backend' AND pid <> pg_backend_pid()
    )
"""
_TIMES = """
    SELECT c.oid::regclass::text, quote_ident(attname) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
    WHERE relnamespace = 'public'::regnamespace AND relkind = 'r' AND atttypid = 'timestamptz'::regtype
"""
_templates = {}


async def _wait_for(server):
    connection = await asyncio.wait_for(postgres.connect_when_accepting(server.url()), 60)
    await connection.close()


@contextmanager
def running_server(folder, *, durable=True, cells=1):
    """One that is not durable survives its own crashes, but not the machine's."""
    server = postgres.Server(folder / "data", free_ports(1)[0], secrets.token_hex(16))
    with (folder / "postgres.log").open("w") as log:
        sizing = postgres.Sizing(connections=cells * postgres.Sizing().connections, crossings=True)
        command = server.prepare(sizing) + ([] if durable else ["-c", "fsync=off"])
        process = subprocess.Popen(command, stdout=log, stderr=log)
    try:
        with ThreadPoolExecutor(1) as thread:  # A test may have an event loop in this thread.
            thread.submit(asyncio.run, _wait_for(server)).result()
        yield server
    finally:
        process.send_signal(signal.SIGQUIT)
        process.wait()


@contextmanager
def fresh_database(server):
    """Yields the URL of an empty database. Those whose names begin with its own are dropped with it."""
    name = f"test_{secrets.token_hex(6)}"
    with psycopg.connect(server.url(), autocommit=True) as admin:
        admin.execute(f"CREATE DATABASE {name}")
        try:
            yield server.url(name)
        finally:
            for (each,) in admin.execute("SELECT datname FROM pg_database WHERE datname ^@ %s", [name]).fetchall():
                _drop(server, admin, each)


def _drop(server, admin, name):
    for (gid,) in admin.execute("SELECT gid FROM pg_prepared_xacts WHERE database = %s", [name]).fetchall():
        with psycopg.connect(server.url(name), autocommit=True) as own:
            own.execute(f"ROLLBACK PREPARED '{gid}'")
    admin.execute(f"DROP DATABASE {name} WITH (FORCE)")


async def migrate_quickly(url):
    """Like `migrate`, but an unused database of `fresh_database` is replaced by a copy of one migrated earlier."""
    name = urlsplit(url).path.removeprefix("/")
    async with postgres.connected(url) as connection:
        unused = name.startswith("test_") and await connection.fetchval(_UNUSED)
    if not unused:
        await migrate.migrate(url)
        return
    async with postgres.connected(postgres.with_database(url, postgres.ADMIN)) as admin:
        if (key := (urlsplit(url).netloc, *migrate.MIGRATIONS)) not in _templates:
            await migrate.migrate(url)
            template, renewal = f"migrated_{secrets.token_hex(6)}", await _renewal(url)
            await admin.execute(f"CREATE DATABASE {template} TEMPLATE {name}")
            _templates[key] = template, renewal
            return
        template, renewal = _templates[key]
        await admin.execute(f"DROP DATABASE {name} WITH (FORCE)")
        await admin.execute(f"CREATE DATABASE {name} TEMPLATE {template}")
    async with postgres.connected(url) as connection:
        await connection.execute(renewal)


async def _renewal(url):
    """Statements that move on every time in this database by its age, so that a copy seems just migrated."""
    async with postgres.connected(url) as connection:
        age = f"(wall_now() - '{await connection.fetchval('SELECT wall_now()::text')}')"
        statements = [
            f"UPDATE {table} SET {column} = {column} + {age}"
            for table, column in await connection.fetch(_TIMES)
            if await connection.fetchval(f"SELECT count({column}) FROM {table}")
        ]
    return ";".join(["SET session_replication_role = replica", *statements])  # So no trigger fires.
