"""Forward-only migrations: the files in migrations/, applied in order of their names."""

from pathlib import Path

import asyncpg
from asyncpg.connect_utils import SessionAttribute

from kestrel.model.errors import KestrelError

MIGRATIONS = sorted((Path(__file__).parent / "migrations").glob("*.sql"))
OLDEST_SERVER = 17  # The first with transaction_timeout, which frees what a frozen process holds.
LEAST_LOCK_SLOTS = 100_000


class UnknownSchema(KestrelError):
    pass


async def migrate(url: str) -> list[str]:
    """Brings the schema up to date, and returns the names of the migrations that were applied."""
    connection = await asyncpg.connect(url, target_session_attrs=SessionAttribute.primary)
    try:
        await _check_server(connection)
        async with connection.transaction():
            await connection.execute("SELECT pg_advisory_xact_lock(0, 0)")
            await connection.execute(
                "CREATE TABLE IF NOT EXISTS migrations (name text PRIMARY KEY, applied_at timestamptz DEFAULT now())"
            )
            missing = await _missing(connection)
            for migration in missing:
                await connection.execute(migration.read_text())
                await connection.execute("INSERT INTO migrations VALUES ($1)", migration.stem)
        return [migration.stem for migration in missing]
    finally:
        await connection.close()


async def check_schema(connection: asyncpg.Connection) -> None:
    if missing := await _missing(connection):
        raise UnknownSchema(f"The catalogue lacks the migration {missing[0].stem}. Migrate it before starting.")


async def _missing(connection: asyncpg.Connection) -> list[Path]:
    applied = {row["name"] for row in await connection.fetch("SELECT name FROM migrations")}
    if unknown := applied - {migration.stem for migration in MIGRATIONS}:
        raise UnknownSchema(f"The catalogue has the migration {min(unknown)}, from a later Kestrel. Upgrade this one.")
    return [migration for migration in MIGRATIONS if migration.stem not in applied]


async def _check_server(connection: asyncpg.Connection) -> None:
    if (version := connection.get_server_version().major) < OLDEST_SERVER:
        raise KestrelError(f"Kestrel needs PostgreSQL {OLDEST_SERVER} or later, and this server is {version}.")
    slots = await connection.fetchval(
        "SELECT current_setting('max_locks_per_transaction')::int * current_setting('max_connections')::int"
    )
    if slots < LEAST_LOCK_SLOTS:
        raise KestrelError(
            f"This server has room for {slots:,} locks, and Kestrel needs {LEAST_LOCK_SLOTS:,}. "
            "Set max_locks_per_transaction = 2048 and restart it."
        )
