"""Restarts a cell's servers if they were started with limits that are too low for the cells that there are now."""

import asyncio
import logging
from contextlib import suppress
from typing import NamedTuple

import asyncpg

from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.launcher.database.group import Group
from kestrel.launcher.database.postgres import Sizing
from kestrel.launcher.ha.health import wait_until_redundant
from kestrel.launcher.ha.node import NODE_NAMES, Node
from kestrel.launcher.ha.patroni import raise_limits
from kestrel.launcher.processes.supervisor import Supervisor

log = logging.getLogger(__name__)

# No restart would change what an operator has set with ALTER SYSTEM.
_LOOK = """SELECT pg_is_in_recovery(), EXISTS (
    SELECT FROM pg_settings JOIN unnest($1::text[], $2::int[]) wanted (name, least_) USING (name)
    WHERE current_setting(wanted.name)::int < least_ AND coalesce(sourcefile, '') NOT LIKE '%.auto.conf')"""


class _Server(NamedTuple):
    standby: bool
    cramped: bool


async def enlarge(group: Group, supervisor: Supervisor, slack: int = 0) -> None:
    """Limits that are too low by no more than `slack` wait for the next start."""
    if not group.admin_url or not (await _look(group.admin_url, group.sizing, "primary", slack)).cramped:
        return
    if node := next(iter(group.nodes.values()), None):
        await _roll(group, node, supervisor)
    else:
        await _restart(supervisor, group.directory.program("catalogue"))
    await _look(group.admin_url, group.sizing, "primary")


async def _roll(group: Group, node: Node, supervisor: Supervisor) -> None:
    """Each machine restarts its own node in turn. The primary is last, since no standby may have lower limits."""
    while True:
        await wait_until_redundant(node, NODE_NAMES)
        await raise_limits(node, group.sizing.limits)
        servers = {each.name: await _look(node.admin_url(each), group.sizing, "any") for each in node.group}
        if not (cramped := sorted((not one.standby, name) for name, one in servers.items() if one.cramped)):
            return
        if (name := cramped[0][1]) in group.nodes:
            await wait_until_redundant(node, NODE_NAMES)  # Another machine's may have come back only just now.
            await _restart(supervisor, group.directory.program(name, "patroni"))
        await asyncio.sleep(0.5)


async def _restart(supervisor: Supervisor, name: str) -> None:
    log.warning("Restarting %s, with room for more cells.", name)
    await supervisor.restart(name)


async def _look(url: str, sizing: Sizing, which: str, slack: int = 0) -> _Server:
    least = [limit - slack for limit in sizing.limits.values()]
    while True:
        with suppress(asyncpg.InterfaceError, asyncpg.InternalClientError, *CONNECTION_ERRORS):
            connection = await asyncpg.connect(f"{url}&target_session_attrs={which}", timeout=5)
            try:
                [row] = await connection.fetch(_LOOK, list(sizing.limits), least, timeout=5)
                return _Server(*row)
            finally:
                connection.terminate()
        await asyncio.sleep(0.1)
