"""Forward-only migrations: the files in catalogue/migrations, applied in order of their names.

One is SQL, or Python with `async def upgrade(connection)`, to which jsonb comes decoded. All that are missing make one
transaction. A process refuses a catalogue with a migration that it does not know.

So that an upgrade needs no stop, a release has two kinds, known by their names:
- First NAME.expand.sql. The release before works on beside it, and does not refuse it.
- Last NAME.final.sql. The new release works with it and without. It waits until no older process is left.
"""

import asyncio
import json
import random
import sys
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from importlib.util import module_from_spec, spec_from_file_location
from pathlib import Path

import asyncpg

from kestrel.catalogue.db import verdicts
from kestrel.catalogue.db.fences import drop_if_unreplicated
from kestrel.catalogue.db.primary import connect_to_primary
from kestrel.model.cells import Cell
from kestrel.model.errors import KestrelError, ServiceUnavailable

MIGRATIONS = sorted((Path(__file__).parents[1] / "migrations").glob("[0-9]*"))
ATTEMPTS = 15
_BRIEF_WAITS = (
    0.25,
    0.25,
    0.25,
    0.5,
    0.5,
    1.2,
)  # Seconds for each lock, in the first attempts. All work waits meanwhile.
OLDEST_SERVER = 17  # The first with transaction_timeout, which frees what a frozen process holds.
LEAST_LOCK_SLOTS = 100_000
_TAKE_TURNS = "SELECT pg_advisory_xact_lock(0, 0)"
_SCHEMA_LOCK = "0, 1"
# Earlier releases read `additive` in order to say that they are too old.
_TABLE = "CREATE TABLE IF NOT EXISTS migrations (name text PRIMARY KEY, additive boolean, applied_at timestamptz)"
_FREEZE_LIMIT = "SET LOCAL idle_in_transaction_session_timeout = '60s'"
# Every transaction of every release starts by reading this table, so none runs across the migration. One that waits
# for it already has its snapshot, and would see the old version of a row that was only updated. A table that was
# rewritten is empty to it, so its process looks at the schema again.
_TURN_AWAY = "ALTER TABLE grid_version ALTER version TYPE bigint USING version + 1"
# Not vacuum, which gives way, nor prepared transactions, which are settled.
_HOLDING_TABLES = """SELECT virtualtransaction FROM pg_locks WHERE locktype = 'relation' AND pid <> pg_backend_pid()
    AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
    GROUP BY 1 HAVING NOT bool_or(mode = 'ShareUpdateExclusiveLock')"""
_OWE_TO_PARTS = """DO $$ BEGIN IF to_regclass('owed_to_parts') IS NOT NULL THEN
    WITH changed AS (DELETE FROM unsent RETURNING *) INSERT INTO owed_to_parts TABLE changed ON CONFLICT DO NOTHING;
END IF; END $$"""


class UnknownSchema(KestrelError):
    pass


class KeptWaiting(KestrelError):
    def __init__(self) -> None:
        super().__init__("A long transaction, such as a backup, keeps the migration waiting. Nothing was changed.")


def expands(name: str) -> bool:
    return name.endswith(".expand")


def required() -> list[Path]:
    """All that this release cannot work without."""
    last = max(index for index, migration in enumerate(MIGRATIONS) if not migration.stem.endswith(".final"))
    return MIGRATIONS[: last + 1]


async def needed(url: str) -> list[str]:
    """The required ones that it lacks."""
    connection = await connect_to_primary(url)
    try:
        return [migration.stem for migration in await _missing(connection, required())]
    except asyncpg.UndefinedTableError:
        return [migration.stem for migration in required()]
    finally:
        connection.terminate()


async def migrate(url: str, *, finalising: bool = True, reserved: asyncpg.Connection | None = None) -> list[str]:
    """Brings the schema up to date, and returns the names of the migrations that were applied.

    It uses and ends the connection that has been `reserved`, if there is one.
    """
    connection = reserved or await connect_to_primary(url)
    try:
        await _check_server(connection)
        await connection.execute(f"{_TAKE_TURNS}; {_TABLE}")
        for wait in (*_BRIEF_WAITS, *[2] * ATTEMPTS):
            if not (missing := await _missing(connection, MIGRATIONS if finalising else required())):
                return []
            await settle_crossings(url, connection)
            try:
                await _apply(connection, missing, first=f"BEGIN; {_FREEZE_LIMIT}", last="COMMIT", wait=wait)
            except (asyncpg.LockNotAvailableError, asyncpg.DeadlockDetectedError):
                pause = wait
            except asyncpg.UniqueViolationError as error:
                if error.as_dict().get("table_name") != "migrations":  # Otherwise another machine was quicker.
                    raise
                pause = 0.0
            else:
                return [migration.stem for migration in missing]
            await connection.execute("ROLLBACK")
            await asyncio.sleep(pause)
        raise KeptWaiting
    finally:
        connection.terminate()


async def reserve(connections: Sequence[asyncpg.Connection]) -> None:
    """Returns once no backup runs in any of their cells. None begins in one until its connection ends."""
    while not all([await one.fetchval(f"SELECT pg_try_advisory_lock({_SCHEMA_LOCK})") for one in connections]):
        for one in connections:  # A backup that has one cell may be waiting for another.
            await one.execute("SELECT pg_advisory_unlock_all()")
        await asyncio.sleep(random.uniform(0.1, 0.5))


async def outwait_transactions(connection: asyncpg.Connection) -> None:
    """Those that have a table now. It holds none of them up."""
    running = {id_ for (id_,) in await connection.fetch(_HOLDING_TABLES)}
    while running := running.intersection(id_ for (id_,) in await connection.fetch(_HOLDING_TABLES)):
        await asyncio.sleep(0.1)


async def migrate_privately(connection: asyncpg.Connection) -> None:
    """Only this connection sees the new schema, in a transaction that it must never commit."""
    if missing := await _missing(connection, MIGRATIONS):
        await _apply(connection, missing, first="BEGIN", last="SELECT")


@asynccontextmanager
async def held_off(url: str) -> AsyncIterator[None]:
    """No migration runs meanwhile, or even queues for a table, which would make the workers of pg_dump give up."""
    connection = await connect_to_primary(url)
    try:
        await connection.execute(f"SELECT pg_advisory_lock_shared({_SCHEMA_LOCK})")
        yield
    finally:
        connection.terminate()


def reach_from(url: str, connection: asyncpg.Connection) -> verdicts.Reach:
    """From one cell to the others, whatever their schemas' versions."""

    @asynccontextmanager
    async def reach(cell: int) -> AsyncIterator[asyncpg.Connection]:
        [row] = await connection.fetch("SELECT id, servers, database FROM cells WHERE id = $1", cell)
        (other := await connect_to_primary(Cell(*row).url(url))).add_log_listener(drop_if_unreplicated)
        try:
            yield other
        finally:
            other.terminate()

    return reach


async def settle_crossings(url: str, connection: asyncpg.Connection) -> None:
    """A prepared transaction keeps its locks, and no steward may be running."""
    for branch in await verdicts.prepared(connection):
        try:
            await verdicts.settle(reach_from(url, connection), branch)
        except (OSError, asyncpg.PostgresError) as error:
            raise ServiceUnavailable(
                f"The migration must first finish a change that cell {branch.leader} has led: {error}. "
                "Start that cell, and try again. Nothing was changed."
            ) from error


async def _apply(
    connection: asyncpg.Connection, missing: list[Path], *, first: str, last: str, wait: float = 2
) -> None:
    """SQL goes in few messages. The server finishes each alone, so a frozen process holds no lock for it."""
    await connection.set_type_codec("jsonb", schema="pg_catalog", encoder=json.dumps, decoder=json.loads)
    rows = ", ".join(f"('{migration.stem}', false, now())" for migration in missing)
    message = [
        first,
        _TAKE_TURNS,
        f"INSERT INTO migrations VALUES {rows}",
        f"SET LOCAL lock_timeout = '{wait}s'; SELECT pg_advisory_xact_lock({_SCHEMA_LOCK})",
    ]
    if missing[0] != MIGRATIONS[0]:
        message.append(_TURN_AWAY)
    for migration in missing:
        if migration.suffix == ".sql":
            message.append(migration.read_text())
        else:
            await connection.execute("\n;\n".join([*message, "SELECT"]))
            await connection.reload_schema_state()
            await _run_python(migration, connection)
            message = []
    await connection.execute("\n;\n".join([*message, _OWE_TO_PARTS, last]))


async def _run_python(migration: Path, connection: asyncpg.Connection) -> None:
    spec = spec_from_file_location(f"kestrel.catalogue.migrations.{migration.stem}", migration)
    assert spec and spec.loader
    sys.modules[spec.name] = module = module_from_spec(spec)
    spec.loader.exec_module(module)
    await module.upgrade(connection)


async def check_schema(connection: asyncpg.Connection) -> None:
    if missing := await _missing(connection, required()):
        raise UnknownSchema(f"The catalogue lacks the migration {missing[0].stem}. Migrate it before starting.")


async def _missing(connection: asyncpg.Connection, wanted: list[Path]) -> list[Path]:
    applied = {row["name"] for row in await connection.fetch("SELECT name FROM migrations")}
    known = {migration.stem for migration in MIGRATIONS}
    if unknown := [name for name in applied - known if not expands(name)]:
        raise UnknownSchema(f"The catalogue has the migration {min(unknown)}, from a later Kestrel. Upgrade this one.")
    return [migration for migration in wanted if migration.stem not in applied]


async def _check_server(connection: asyncpg.Connection) -> None:
    if (version := connection.get_server_version().major) < OLDEST_SERVER:
        raise KestrelError(f"Kestrel needs PostgreSQL {OLDEST_SERVER} or later, and this server is {version}.")
    encoding = connection.get_settings().server_encoding
    # One that an earlier release founded must still open.
    if encoding not in ("UTF8", "SQL_ASCII") and not await connection.fetchval("SELECT to_regclass('migrations')"):
        raise KestrelError(
            f"This database's encoding, {encoding}, cannot hold all of users' text. "
            "Make it with: CREATE DATABASE NAME TEMPLATE template0 ENCODING 'UTF8' LOCALE 'C'"
        )
    slots = await connection.fetchval(
        "SELECT current_setting('max_locks_per_transaction')::int * current_setting('max_connections')::int"
    )
    if slots < LEAST_LOCK_SLOTS:
        raise KestrelError(
            f"This server has room for {slots:,} locks, and Kestrel needs {LEAST_LOCK_SLOTS:,}. "
            "Set max_locks_per_transaction = 2048 and restart it."
        )
