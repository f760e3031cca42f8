"""While the primary feeds neither standby, a third node that is behind catches up from the synchronous one.

A failover would bring no commit before that, and would cost the old primary a rewind. The third counts as fed
meanwhile, so the primary stays, and writes go on at once if the fault ends first.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from kestrel.decisions.nodes.fitness import BEAT, Relay
from kestrel.launcher.ha import wishes
from kestrel.launcher.ha.consensus import View
from kestrel.launcher.ha.node import Node
from kestrel.launcher.ha.node_reports import NodeReports


async def catch_up_from_standby(node: Node, reports: NodeReports, view: Callable[[], View]) -> None:
    relay, source = Relay(), ""
    while True:
        await asyncio.sleep(BEAT)
        standby, before = view().synchronous or "", source
        source = standby if relay.is_due(reports.latest.get(node.name), reports.latest.get(standby)) else ""
        if source or before:
            with suppress(OSError):
                await wishes.make(node.data, wishes.SOURCE, source)
