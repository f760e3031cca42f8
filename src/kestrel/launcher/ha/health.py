"""Whether the catalogue could lose a node now and carry on."""

import asyncio
from collections.abc import Collection, Mapping
from contextlib import suppress
from typing import Any

from kestrel.launcher.ha.consensus import Consensus, Unanswered, View
from kestrel.launcher.ha.node import Node, ask_patroni


async def wait_until_redundant(node: Node, among: Collection[str]) -> View:
    """Waits for a primary and a synchronous standby, and for each of the named nodes to be in step, etcd included."""
    addresses = [address for address in node.group if address.name in among]
    written = None  # By the primary, at the look before.
    async with node.session() as session:
        while True:
            with suppress(Unanswered):
                statuses = {each.name: await ask_patroni(session, each, "GET", "patroni") for each in addresses}
                *_, view = [await Consensus(session, [address]).view() for address in addresses]
                goal, written = written, statuses.get(view.leader or "", {}).get("xlog", {}).get("location")
                if (
                    view.leader
                    and view.synchronous
                    and all(
                        status.get("role") == "primary"
                        if name == view.leader
                        else is_in_step(status, goal or written or 0)
                        for name, status in statuses.items()
                    )
                ):
                    return view
            await asyncio.sleep(0.2)


def is_in_step(status: Mapping[str, Any], goal: int) -> bool:
    """One that streams may still be gigabytes behind, and commits would wait for all of that."""
    return status.get("replication_state") == "streaming" and (status["xlog"].get("received_location") or 0) >= goal
