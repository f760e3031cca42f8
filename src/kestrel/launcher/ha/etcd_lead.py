"""Keeps etcd's leader off the synchronous standby, whose replacement would else wait for an election."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import aiohttp

from kestrel.decisions.nodes.fitness import is_far_behind
from kestrel.launcher.ha.consensus import Consensus, Unanswered, View
from kestrel.launcher.ha.node import Address, Node
from kestrel.launcher.ha.node_reports import NodeReports

_NEAR = 0.02  # Seconds of round trip.


async def keep_away(node: Node, session: aiohttp.ClientSession, reports: NodeReports, view: Callable[[], View]) -> None:
    own = Consensus(session, [node.address])
    while True:
        await asyncio.sleep(1)
        if view().synchronous != node.name or not (heir := _heir(node, reports, view())):
            continue
        with suppress(Unanswered):
            status = await own.call("maintenance/status", {})
            if status.get("leader") == status["header"]["member_id"]:
                await Consensus(session, [heir]).view()  # Etcd takes no writes while it waits for one that is behind.
                await own.hand_lead_to(heir.name)


def _heir(node: Node, reports: NodeReports, view: View) -> Address | None:
    """The third node, so that the primary's loss needs no election either. If that is far, the primary.

    Unless both are well, no standby could be replaced anyway.
    """
    third, primary = sorted(node.others, key=lambda each: each.name == view.leader)
    for report in (reports.latest.get(each.name) for each in node.others):
        if not view.leader or not report or not (report.quick_disk and report.has_room and report.replicating):
            return None
    if is_far_behind(reports.latest[third.name], [reports.latest[primary.name]]):
        return None
    return third if min(reports.round_trips[third.name]) < _NEAR else primary
