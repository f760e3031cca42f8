"""A lone server has no standby, so after a crash everything waits while it replays its WAL.

More frequent checkpoints would cost a steady load more WAL. So one is added only when a burst of writes has ended.
"""

import asyncio
from contextlib import suppress

import asyncpg

from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.launcher.database.postgres import connected

_EVERY = 1.0  # Seconds.
_WORTH_IT = 96 * 2**20  # Bytes of WAL.
_CALM = 600  # Seconds that the present rate would need for as much. A steady load has a checkpoint every 300.
_POSITIONS = "SELECT (pg_current_wal_lsn() - '0/0')::bigint, (redo_lsn - '0/0')::bigint FROM pg_control_checkpoint()"


def is_due(unreplayed: int, written_lately: int) -> bool:
    return unreplayed > max(_WORTH_IT, _CALM * written_lately / _EVERY)


async def after_bursts(admin_url: str) -> None:
    while True:
        await asyncio.sleep(_EVERY)
        with suppress(asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError, *CONNECTION_ERRORS):
            async with connected(admin_url) as connection:
                before = 0
                while True:
                    [(end, redo)] = await connection.fetch(_POSITIONS)
                    if is_due(end - redo, end - before):
                        await connection.execute("CHECKPOINT")
                    before = end
                    await asyncio.sleep(_EVERY)
