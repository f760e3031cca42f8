"""Builds an index while its table is being written."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from functools import partial

import asyncpg

from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.model.errors import ServiceUnavailable

log = logging.getLogger(__name__)
SQL = statements_beside(__file__)

WORTH_SHRINKING = 64 << 20  # Bytes that an index has too many.
LOOK_EVERY = 0.5  # Seconds. Less than a migration waits for a table.


async def build(db: Database, name: str, relation: str, definition: str) -> bool:
    """False if another process is at it, or if it was cut off. It then begins again."""
    return await _beside_writers(
        db, name, relation, partial(_build, name=name, relation=relation, definition=definition)
    )


async def shrink(db: Database, relations: Collection[str]) -> None:
    """Builds those indexes anew that deletions have left mostly empty. Each vacuum would else read all their pages."""
    for name, relation in await db.peek(lambda tx: tx.rows(SQL.emptied, list(relations), WORTH_SHRINKING)):
        await _beside_writers(db, name, relation, partial(_rebuild, name=name, relation=relation))


async def _beside_writers(
    db: Database, name: str, relation: str, work: Callable[[asyncpg.Connection], Awaitable[None]]
) -> bool:
    try:
        connection = await db.pool.connect()
        building, pid = asyncio.create_task(_alone(connection, work)), connection.get_server_pid()
        try:
            while not (await asyncio.wait([building], timeout=LOOK_EVERY))[0]:
                with suppress(ServiceUnavailable):  # Hours of work must outlast a busy moment.
                    if await db.peek(lambda tx: tx.value(SQL.is_in_the_way, pid, relation)):
                        raise ConnectionError("it gave way to a change of its table")
            return building.result()
        finally:
            connection.terminate()
            await asyncio.gather(building, return_exceptions=True)
    except CONNECTION_ERRORS as error:
        log.warning("The index %s will be begun again: %s", name, error)
        return False


async def _alone(connection: asyncpg.Connection, work: Callable[[asyncpg.Connection], Awaitable[None]]) -> bool:
    await connection.execute("SET transaction_timeout = 0")
    if not await connection.fetchval("SELECT pg_try_advisory_lock(hashtext('building an index'))"):
        return False
    await work(connection)
    return True


async def _rebuild(connection: asyncpg.Connection, name: str, relation: str) -> None:
    for (remnant,) in await connection.fetch(SQL.remains, relation):
        await connection.execute(f"DROP INDEX CONCURRENTLY {remnant}")
    await connection.execute(f"REINDEX INDEX CONCURRENTLY {name}")


async def _build(connection: asyncpg.Connection, name: str, relation: str, definition: str) -> None:
    if not await connection.fetchval(SQL.is_valid, name):
        await connection.execute(f"DROP INDEX CONCURRENTLY IF EXISTS {name}")
        await connection.execute(f"CREATE INDEX CONCURRENTLY {name} ON {relation} {definition}")
