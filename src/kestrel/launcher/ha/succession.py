"""A primary that has lost its disk names its successor, when Patroni knows of none.

Between synchronous standbys, either standby may confirm a commit, and Patroni would promote neither. But each
acknowledged commit is then on one of the two, so whichever is further ahead has them all. Only the old primary can
know for certain that it will commit no more, so only it decides.
So does a new primary that no standby has been able to follow.
"""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress

import aiohttp
import asyncpg

from kestrel.decisions.nodes.backups import parse_history
from kestrel.launcher.database import belonging, data_folder
from kestrel.launcher.ha import giving_up, holders
from kestrel.launcher.ha.consensus import Consensus, View
from kestrel.launcher.ha.node import Address, Node, ask_patroni
from kestrel.launcher.processes.roster import find_postmaster

log = logging.getLogger(__name__)

_POSITION_AT_REST = """SELECT pg_last_wal_replay_lsn() FROM pg_stat_activity
    WHERE backend_type = 'startup' AND wait_event = 'RecoveryRetrieveRetryInterval'"""


async def name_successor_if_due(
    node: Node, session: aiohttp.ClientSession, consensus: Consensus, view: View, *, cannot_start: bool
) -> None:
    def is_lost() -> bool:
        if find_postmaster(node.data) or belonging.recorded(node.directory) != view.system:
            return False
        return cannot_start or not holders.usable_end(node, view)

    if view.leader or view.synchronous or view.last_primary != node.name or view.about_to_be_cloned:
        return
    if not await asyncio.to_thread(is_lost):
        return
    standings = await _standings(node, session, node.others)
    if len(standings) == len(node.others) and await asyncio.to_thread(is_lost):
        await asyncio.to_thread(giving_up.set_aside, node, view, "is of no use")
        successor = max(standings, key=standings.__getitem__)
        if await consensus.name_successor(view, successor, standings[successor][0]):
            log.warning(
                "%s has lost its disk, and names %s, which holds all that was acknowledged.", node.name, successor
            )


async def successor_of_unfollowed(node: Node) -> tuple[str, int] | None:
    """A standby, and its timeline, if that has all that this primary had at its promotion, and neither follows it.

    A standby confirms commits only on the primary's timeline, so this primary has then acknowledged nothing.
    """
    async with node.session() as session:
        standings = await _standings(node, session, node.others)
    fork = await asyncio.to_thread(_fork_of, node) if standings else None
    return _successor_at(fork, standings) if fork else None


async def may_be_handed_over(node: Node, session: aiohttp.ClientSession, view: View) -> bool:
    """For a standby: whether its primary could name a successor. That needs both standbys' disks as they are."""
    if view.synchronous or not view.history:
        return False
    standings = await _standings(node, session, [each for each in node.group if each.name != view.leader])
    parent, fork, *_ = view.history[-1]
    return bool(standings and _successor_at((parent, fork), standings))


def _successor_at(fork: tuple[int, int], standings: dict[str, tuple[int, int]]) -> tuple[str, int] | None:
    successor = max(standings, key=standings.__getitem__)
    timeline, position = standings[successor]
    return (successor, timeline) if timeline == fork[0] and position >= fork[1] else None


def _fork_of(node: Node) -> tuple[int, int] | None:
    """The timeline before its own, and where it left that."""
    with suppress(FileNotFoundError):
        if end := data_folder.end_of_wal(node.data):
            text = (node.data / "pg_wal" / f"{end.timeline:08X}.history").read_text()
            *_, (parent, _), (_, fork) = parse_history(end.timeline, text)
            return parent, fork
    return None


async def _standings(
    node: Node, session: aiohttp.ClientSession, standbys: Sequence[Address]
) -> dict[str, tuple[int, int]]:
    """Empty unless each is known."""
    found = {each.name: standing for each in standbys if (standing := await _standing(node, session, each))}
    return found if len(found) == len(standbys) else {}


async def _standing(node: Node, session: aiohttp.ClientSession, standby: Address) -> tuple[int, int] | None:
    """Its timeline and position, once it has replayed all the WAL that it has."""
    with suppress(OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError):
        connection = await asyncpg.connect(node.admin_url(standby), timeout=2)
        try:
            position = await connection.fetchval(_POSITION_AT_REST, timeout=2)
        finally:
            connection.terminate()
        timeline = (await ask_patroni(session, standby, "GET", "patroni")).get("timeline")
        if position and timeline:
            return timeline, position
    return None
