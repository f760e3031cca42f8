"""Ends those of a node's processes that will never get on, and that nothing else would end."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime

import asyncpg
import psutil

from kestrel.launcher.database import stalls
from kestrel.launcher.database.stalls import Stillness
from kestrel.launcher.ha import marking
from kestrel.launcher.ha.copying import Copy, copies_into
from kestrel.launcher.ha.node import Address, Node
from kestrel.launcher.processes import roster
from kestrel.model.node import ALL_ROLES

log = logging.getLogger(__name__)

_SENDER_LOOKS = 10  # A second apart. A sender that works ends by itself once its standby has been silent for 5 s.
_COPY_LOOKS = 900
_DEPOSED_LOOKS = 3  # Patroni may know of a new leader before we do.
# In other states no replies come, as while a standby replays the rest of an old timeline.
_SENDERS = """SELECT pid, reply_time FROM pg_stat_replication
    WHERE application_name = ANY($1) AND state IN ('catchup', 'streaming')"""
_COMMIT_LOOKS = 30  # Longer than the API or a daemon waits.
_ABANDONED = """SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE wait_event = 'SyncRep' AND split_part(application_name, '@', 1) = ANY($1) AND pid = ANY($2)"""
_WAITING = "SELECT pid, query_start FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


async def end_stuck_processes(node: Node, leader: Callable[[], Address | None]) -> None:
    await asyncio.gather(
        stalls.tend(node.data), _end_orphans(node), end_senders_and_commits(node), _end_copies(node, leader)
    )


async def _end_orphans(node: Node) -> None:
    """Patroni starts a dead server again by itself, and would try for ever."""
    while True:
        await asyncio.sleep(1)
        serving = await asyncio.to_thread(roster.find_postmaster, node.data)
        if not serving and await asyncio.to_thread(roster.end_orphans, node.data):
            log.warning("Backends of %s outlived their server, and were ended.", node.name)


async def end_senders_and_commits(node: Node) -> None:
    """A stuck WAL sender keeps its standby's slot, and its place as the one that commits wait for.

    Its server ends with it, which costs one failover. The standby cannot be the cause: for its silence, a sender ends.
    """
    standbys = [other.name for other in node.others]
    while True:
        await asyncio.sleep(1)
        with suppress(OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError):
            connection = await asyncpg.connect(node.admin_url(node.address), timeout=10)
            still = Stillness[tuple[int, datetime | None]](_SENDER_LOOKS)
            commits = Stillness[tuple[int, datetime | None]](_COMMIT_LOOKS)
            try:
                while not (found := still.among(map(tuple, await connection.fetch(_SENDERS, standbys, timeout=10)))):
                    await end_abandoned_commits(connection, commits)
                    await asyncio.sleep(1)
            finally:
                connection.terminate()
            if server := await asyncio.to_thread(roster.find_postmaster, node.data):
                log.warning("The WAL sender %d of %s is stuck, so its server is ended.", found[0][0], node.name)
                await asyncio.to_thread(roster.kill, server)


async def end_abandoned_commits(connection: asyncpg.Connection, still: Stillness[tuple[int, datetime | None]]) -> None:
    """One that waits for a standby never notices that its client has left. They would use up the connections,
    which a standby needs for its rewind. Nobody is told of such a commit before a later one has been confirmed."""
    if found := still.among(map(tuple, await connection.fetch(_WAITING, timeout=10))):
        await connection.execute(marking.REMOVE, timeout=10)  # They become visible, and no look-up may show them.
        await connection.execute(_ABANDONED, ALL_ROLES, [pid for pid, _ in found], timeout=10)


async def _end_copies(node: Node, leader: Callable[[], Address | None]) -> None:
    """Patroni then clones the node from the present leader."""
    stalled, misled = Stillness[Copy](_COPY_LOOKS), Stillness[psutil.Process](_DEPOSED_LOOKS)
    while True:
        await asyncio.sleep(1)
        serving = await asyncio.to_thread(roster.find_postmaster, node.data)
        copies, now = [] if serving else await asyncio.to_thread(copies_into, node.data), leader()
        deposed = misled.among(copy.process for copy in copies if now and copy.source != (now.host, now.postgres))
        reasons = {copy.process: "has stalled" for copy in stalled.among(copies)}
        for process, reason in (reasons | dict.fromkeys(deposed, "is from a node that no longer leads")).items():
            log.warning("The copy to %s %s, and is ended.", node.name, reason)
            roster.kill(process)
