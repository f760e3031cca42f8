"""When a catalogue machine may stop, so that any two are enough at the next start.

For some seconds after a machine has stopped, only one node may lead. If etcd lost its majority then, that would stay
so. So the machines stop in the order in which they said that they would, each once two nodes that run are named.
"""

import asyncio
import logging
import time
from contextlib import suppress

import aiohttp

from kestrel.launcher.ha.consensus import Consensus, Unanswered, View
from kestrel.launcher.ha.node import Address, Node, ask_patroni

log = logging.getLogger(__name__)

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
                said = said or bool(await consensus.note(f"leaving/{node.name}", b""))
                view = await consensus.view()
                if not view.system or is_turn_of(node.name, view, voting, running):
                    return
            if time.monotonic() - began > (_LONG_PATIENCE if len(running) > 1 else _PATIENCE):
                log.warning(
                    "%s stops while the catalogue is not settled. Its next start may need all three.", node.name
                )
                return
            await asyncio.sleep(0.2)


def is_turn_of(name: str, view: View, voting: set[str], running: set[str]) -> bool:
    """Etcd goes on naming a node for a moment after it has gone. A node's word holds until its next start."""
    named, revisions = {view.leader, view.synchronous}, view.revisions
    own = revisions.get(f"leaving/{name}", 0)
    ahead = any(
        revisions.get(f"starts/{other}", 0) < revisions.get(f"leaving/{other}", 0) < own for other in voting | named
    )
    return not ahead and view.leader == view.last_primary and named <= running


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
