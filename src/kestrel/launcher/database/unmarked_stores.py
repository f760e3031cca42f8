"""After an upgrade, names the stores of which nobody has said whether they are exclusive."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import asyncpg

from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.launcher.database.postgres import connected
from kestrel.model.stores import how_to_mark

PATIENCE = 3.0  # Seconds. `kestrel status` names them too.
_UNASKED = "SELECT array_agg(name ORDER BY name) FROM stores WHERE exclusive IS NULL AND url <> ''"


def notice(url: str) -> str | None:
    """It may be called from within an event loop."""
    with ThreadPoolExecutor(1) as thread:
        names = thread.submit(asyncio.run, _unasked(url)).result()
    return f"{how_to_mark(names)} Otherwise say --no-exclusive." if names else None


async def _unasked(url: str) -> list[str] | None:
    with suppress(TimeoutError, asyncpg.PostgresError, asyncpg.InterfaceError, *CONNECTION_ERRORS):
        async with asyncio.timeout(PATIENCE), connected(url) as connection:
            names: list[str] | None = await connection.fetchval(_UNASKED)
            return names
    return None
