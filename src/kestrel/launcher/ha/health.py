"""Whether the catalogue could lose a node now and carry on."""

import asyncio
from collections.abc import Collection
from contextlib import suppress

from kestrel.launcher.ha.consensus import Consensus, Unanswered
from kestrel.launcher.ha.node import Node, ask_patroni


async def wait_until_redundant(node: Node, among: Collection[str]) -> None:
    """Waits for a primary and a synchronous standby, and for each of the named nodes to be in step, etcd included."""
    addresses = [address for address in node.group if address.name in among]
    async with node.session() as session:
        while True:
            with suppress(Unanswered):
                views = [await Consensus(session, [address]).view() for address in addresses]
                statuses = [await ask_patroni(session, address, "GET", "patroni") for address in addresses]
                in_step = [s.get("role") == "primary" or s.get("replication_state") == "streaming" for s in statuses]
                if all(in_step) and all(view.leader and view.synchronous for view in views):
                    return
            await asyncio.sleep(0.2)
