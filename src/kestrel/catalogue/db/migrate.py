"""Forward-only migrations: the files in catalogue/migrations, applied in order of their names.

A process refuses a catalogue with a migration that it does not know, unless that migration begins with the line
`-- additive`, its author's promise that the previous release works unchanged on top of it.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

import asyncpg

from kestrel.catalogue.db.primary import connect_to_primary
from kestrel.model.errors import KestrelError

MIGRATIONS = sorted((Path(__file__).parents[1] / "migrations").glob("*.sql"))
ADDITIVE = "-- additive\n"
ATTEMPTS = 15
OLDEST_SERVER = 17  # The first with transaction_timeout, which frees what a frozen process holds.
LEAST_LOCK_SLOTS = 100_000
_TAKE_TURNS = "SELECT pg_advisory_xact_lock(0, 0)"
_SCHEMA_LOCK = "0, 1"


class UnknownSchema(KestrelError):
    pass


async def migrate(url: str) -> list[str]:
    """Brings the schema up to date, and returns the names of the migrations that were applied."""
    connection = await connect_to_primary(url)
    try:
        await _check_server(connection)
        await connection.execute(
            f"""{_TAKE_TURNS};
            CREATE TABLE IF NOT EXISTS migrations (name text PRIMARY KEY, additive boolean, applied_at timestamptz)"""
        )
        for _ in range(ATTEMPTS):
            if not (missing := await _missing(connection)):
                return []
            try:
                await connection.execute(_as_one_message(missing))
            except (asyncpg.LockNotAvailableError, asyncpg.DeadlockDetectedError):
                await asyncio.sleep(2)
            except asyncpg.UniqueViolationError as error:
                if error.as_dict().get("table_name") != "migrations":  # Otherwise another machine was quicker.
                    raise
            else:
                return [migration.stem for migration in missing]
        raise KestrelError("A long transaction, such as a backup, keeps the migration waiting. Nothing was changed.")
    finally:
        connection.terminate()


async def migrate_privately(connection: asyncpg.Connection) -> None:
    """Only this connection sees the new schema, in a transaction that it must never commit."""
    if missing := await _missing(connection):
        await connection.execute(f"BEGIN; {_as_one_message(missing)}")


@asynccontextmanager
async def held_off(url: str) -> AsyncIterator[None]:
    """No migration runs meanwhile, or even queues for a table, which would make the workers of pg_dump give up."""
    connection = await connect_to_primary(url)
    try:
        await connection.execute(f"SELECT pg_advisory_lock_shared({_SCHEMA_LOCK})")
        yield
    finally:
        connection.terminate()


def _as_one_message(missing: list[Path]) -> str:
    """The server runs it as one transaction, and commits with no word from us. So a frozen process holds no lock."""
    scripts = {migration.stem: migration.read_text() for migration in missing}
    rows = ", ".join(f"('{name}', {script.startswith(ADDITIVE)}, now())" for name, script in scripts.items())
    steps = [
        _TAKE_TURNS,
        f"INSERT INTO migrations VALUES {rows}",
        f"SET LOCAL lock_timeout = '2s'; SELECT pg_advisory_xact_lock({_SCHEMA_LOCK})",
    ]
    if len(missing) < len(MIGRATIONS):
        # Every transaction starts by reading this table. So none runs across the migration, and the next one in
        # each process finds a new version and looks at the schema again.
        steps.append("LOCK grid_version; UPDATE grid_version SET version = version + 1")
    return "\n;\n".join([*steps, *scripts.values()])


async def check_schema(connection: asyncpg.Connection) -> None:
    if missing := await _missing(connection):
        raise UnknownSchema(f"The catalogue lacks the migration {missing[0].stem}. Migrate it before starting.")


async def _missing(connection: asyncpg.Connection) -> list[Path]:
    applied = {row["name"]: row["additive"] for row in await connection.fetch("SELECT * FROM migrations")}
    known = {migration.stem for migration in MIGRATIONS}
    if unknown := [name for name, additive in applied.items() if name not in known and not additive]:
        raise UnknownSchema(f"The catalogue has the migration {min(unknown)}, from a later Kestrel. Upgrade this one.")
    return [migration for migration in MIGRATIONS if migration.stem not in applied]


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
