"""Whether the catalogue could lose a node now and carry on."""

import asyncio
from collections.abc import Collection
from contextlib import suppress

from kestrel.launcher.ha.consensus import Consensus, Unanswered, View
from kestrel.launcher.ha.node import Node, ask_patroni


async def wait_until_redundant(node: Node, among: Collection[str]) -> View:
    """Waits for a primary and a synchronous standby, and for each of the named nodes to be in step, etcd included."""
    addresses = [address for address in node.group if address.name in among]
    async with node.session() as session:
        while True:
            with suppress(Unanswered):
                statuses = {each.name: await ask_patroni(session, each, "GET", "patroni") for each in addresses}
                *_, view = [await Consensus(session, [address]).view() for address in addresses]
                if (
                    view.leader
                    and view.synchronous
                    and all(
                        status.get("role") == "primary"
                        if name == view.leader
                        else status.get("replication_state") == "streaming"
                        for name, status in statuses.items()
                    )
                ):
                    return view
            await asyncio.sleep(0.2)
