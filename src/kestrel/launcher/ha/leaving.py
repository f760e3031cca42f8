"""When a catalogue machine may stop, so that any two are enough at the next start.

For some seconds after a machine has stopped, only one node may lead. If etcd lost its majority then, that would stay
so. So the machines stop in the order in which they said that they would, each once two nodes that run are named.
A named node is slow to say so. If the third goes first, no name has to change, and it need not be fit to take one.
A primary whose fellows both stay first hands its role over.
"""

import asyncio
import logging
import time
from contextlib import suppress

import aiohttp

from kestrel.launcher.ha import switch_over
from kestrel.launcher.ha.consensus import Consensus, Unanswered, View
from kestrel.launcher.ha.health import is_in_step
from kestrel.launcher.ha.node import Address, Node, ask_patroni

log = logging.getLogger(__name__)

_HEAD_START = 2  # Seconds, for a third node that is in step.
_PATIENCE = 15  # Seconds, unless two servers run, of which one may yet be named.
_LONG_PATIENCE = 60


async def wait_for_turn(node: Node) -> None:
    """For the moment before the node's etcd member stops."""
    began, said = time.monotonic(), False
    async with node.session() as session:
        consensus = Consensus(session, node.group)
        while True:
            voting, running = await _look(node, session)
            if len(voting) < 2:  # Etcd has no majority. In an election it is silent too, but not for good.
                return
            with suppress(Unanswered):
                if not said and not await _defers(node, session, consensus, voting, time.monotonic() - began):
                    said = bool(await consensus.note(f"leaving/{node.name}", b""))
                view = await consensus.view()
                if not view.system:
                    return
                if said and is_turn_of(node.name, view, voting, running):
                    if view.leader == node.name and len(running) == len(node.group) and _others_stay(node, view):
                        await switch_over.hand_over(node, consensus)
                    return
            if time.monotonic() - began > (_LONG_PATIENCE if len(running) > 1 else _PATIENCE):
                log.warning(
                    "%s stops while the catalogue is not settled. Its next start may need all three.", node.name
                )
                return
            await asyncio.sleep(0.2)


def is_turn_of(name: str, view: View, voting: set[str], running: set[str]) -> bool:
    """Etcd goes on naming a node for a moment after it has gone."""
    named, own = {view.leader, view.synchronous}, view.revisions.get(f"leaving/{name}", 0)
    ahead = any(0 < _said_at(other, view) < own for other in voting | named)
    return not ahead and view.leader == view.last_primary and named <= running


def _others_stay(node: Node, view: View) -> bool:
    return not any(_said_at(other.name, view) for other in node.others)


def _said_at(name: str | None, view: View) -> int:
    """A node's word holds until its next start."""
    revision = view.revisions.get(f"leaving/{name}", 0)
    return revision if revision > view.revisions.get(f"starts/{name}", 0) else 0


async def _defers(
    node: Node, session: aiohttp.ClientSession, consensus: Consensus, voting: set[str], waited: float
) -> bool:
    """Whether to leave the first turn to the third node, in case that is about to stop too.

    It is there if it votes, or has Patroni's key in etcd. One that lags may have too busy a link to answer.
    """
    view = await consensus.view()
    there = voting | {each.name for each in node.group if f"members/{each.name}" in view.revisions}
    all_stay = all(each.name in there and not _said_at(each.name, view) for each in node.group)
    named = {view.leader, view.synchronous}
    if node.name not in named or not all_stay or waited > _PATIENCE:
        return False
    if waited < _HEAD_START:
        return True
    statuses = {  # The primary's first, since it moves on.
        each.name: await ask_patroni(session, each, "GET", "patroni")
        for each in sorted(node.group, key=lambda each: each.name != view.leader)
    }
    goal = statuses.get(view.leader or "", {}).get("xlog", {}).get("location", 0)
    return not all(is_in_step(status, goal) for name, status in statuses.items() if name not in named)


async def _look(node: Node, session: aiohttp.ClientSession) -> tuple[set[str], set[str]]:
    """The nodes whose etcd members run, and those whose servers do."""
    voting, running = set(), set()

    async def ask_member(address: Address) -> None:
        with suppress(Unanswered):
            await Consensus(session, [address]).membership()
            voting.add(address.name)

    async def ask_server(address: Address) -> None:
        if (await ask_patroni(session, address, "GET", "patroni")).get("state") == "running":
            running.add(address.name)

    await asyncio.gather(*(ask(address) for address in node.group for ask in (ask_member, ask_server)))
    return voting, running
