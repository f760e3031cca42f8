"""Lends a backup the standby that no commit waits for, so that a base costs the other two no reading."""

import asyncio
import logging
from collections.abc import Callable, Coroutine

import asyncpg

from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.catalogue.db.primary import at_server, servers_in
from kestrel.launcher.database import tools
from kestrel.launcher.database.postgres import connected
from kestrel.launcher.ha.node import NODE_NAMES

log = logging.getLogger(__name__)

_PATIENCE, _TO_REPLAY = 10.0, 60.0  # Seconds.
_STREAMING = """SELECT application_name, sync_state = 'async' AS is_third, replay_lsn FROM pg_stat_replication
    WHERE state = 'streaming' AND application_name = ANY($1)"""


async def use(admin_url: str, copy: Callable[[str], Coroutine[None, None, None]]) -> bool:
    """Runs `copy` with that node's URL. Returns whether there was one, and it succeeded."""
    if len(servers := servers_in(admin_url)) != len(NODE_NAMES):
        return False
    try:
        async with connected(await tools.at_primary(admin_url)) as primary:
            if not (name := await _prepared(primary)):
                return False
            copying = asyncio.create_task(copy(at_server(admin_url, servers[NODE_NAMES.index(name)])))
            try:
                while not (await asyncio.wait([copying], timeout=1))[0]:
                    await _standing(primary, name)  # The copy from a frozen node would never end.
                copying.result()
            finally:
                copying.cancel()
                await asyncio.wait([copying])
    except (tools.ToolFailed, *CONNECTION_ERRORS) as error:
        log.warning("The base is taken from the primary, since the third node gave none: %r", error)
        return False
    log.info("A base was taken from %s.", name)
    return True


async def _prepared(primary: asyncpg.Connection) -> str | None:
    """A standby's base begins at the last checkpoint that it has replayed, which could be of an earlier timeline."""
    standbys = await primary.fetch(_STREAMING, NODE_NAMES, timeout=_PATIENCE)
    thirds: list[str] = [row["application_name"] for row in standbys if row["is_third"]]
    if len(standbys) < 2 or len(thirds) != 1:
        return None
    await primary.execute("CHECKPOINT")
    goal = await primary.fetchval("SELECT pg_current_wal_flush_lsn()", timeout=_PATIENCE)
    async with asyncio.timeout(_TO_REPLAY):
        while ((await _standing(primary, thirds[0]))["replay_lsn"] or 0) < goal:
            await asyncio.sleep(0.2)
    return thirds[0]


async def _standing(primary: asyncpg.Connection, name: str) -> asyncpg.Record:
    if not (row := await primary.fetchrow(_STREAMING, [name], timeout=_PATIENCE)):
        raise ConnectionError(f"{name} no longer follows the primary")
    return row
