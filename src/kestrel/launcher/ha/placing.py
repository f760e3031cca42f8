"""Moves the primary and the synchronous standby back to where they belong.

Each watchdog measures its round trips, and tells the others through etcd. The primary's acts on them, by steps that
Patroni would take for other reasons too, so no promise rests on this.
"""

import asyncio
import logging
import time
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from urllib.parse import urlsplit

import aiohttp
import msgspec

from kestrel.decisions.nodes import roles
from kestrel.decisions.nodes.roles import Place, Roles
from kestrel.launcher.ha import switch_over, wishes
from kestrel.launcher.ha.consensus import Consensus, Unanswered, View
from kestrel.launcher.ha.node import Node
from kestrel.launcher.ha.node_reports import SAMPLES, NodeReports
from kestrel.launcher.processes.roster import Roster

log = logging.getLogger(__name__)

_STEADY_LOOKS = 15  # A second apart. For the primary, each of its moves in the last hour doubles them.
_ENOUGH_SAMPLES = 5


class Placing:
    def __init__(
        self, node: Node, session: aiohttp.ClientSession, reports: NodeReports, view: Callable[[], View]
    ) -> None:
        self._node, self._reports, self._view = node, reports, view
        self._consensus = Consensus(session, node.group)
        self._to_apis: dict[str, deque[float]] = defaultdict(partial(deque, maxlen=SAMPLES))

    async def run(self, wish: str, api_urls: Sequence[str]) -> None:
        if len({each.host for each in self._node.group}) > 1:
            await asyncio.gather(self._tell(wish), self._move(), *map(self._time, api_urls))

    async def _time(self, url: str) -> None:
        """The kernel answers, so a busy API seems no further away."""
        while True:
            began = time.monotonic()
            try:
                async with asyncio.timeout(2):
                    _, writer = await asyncio.open_connection(urlsplit(url).hostname, urlsplit(url).port)
                self._to_apis[url].append(time.monotonic() - began)
                writer.close()
            except OSError:
                pass  # What was measured stands, so that an API's restart moves nothing.
            await asyncio.sleep(1 if len(self._to_apis[url]) < _ENOUGH_SAMPLES else 5)

    async def _tell(self, wish: str) -> None:
        key = f"places/{self._node.name}"
        while True:
            await asyncio.sleep(2)
            to_nodes, to_apis = (
                {name: round(min(times), 3) for name, times in sorted(each.items()) if len(times) >= _ENOUGH_SAMPLES}
                for each in (self._reports.round_trips, self._to_apis)
            )
            word = msgspec.json.encode(Place(wish, to_nodes, to_apis))
            if len(to_nodes) == len(self._node.group) and word != self._view().values.get(key):
                with suppress(Unanswered):
                    await self._consensus.note(key, word)

    async def _move(self) -> None:
        looks, goal = 0, None
        while True:
            await asyncio.sleep(1)
            view, before = self._view(), goal
            goal = self._goal(view)
            if not goal or not before or goal.primary != before.primary:
                looks = looks if view.leader == self._node.name and not view.synchronous else 0
                goal = goal or (before if looks else None)  # The standbys are changing roles.
                continue
            rising = goal.standby if goal.primary == view.leader else goal.primary
            looks = looks + 1 if (fit := self._is_fit(rising)) else max(0, looks - 3)
            moves = [at for at in msgspec.json.decode(view.values.get("moves", b"[]")) if abs(time.time() - at) < 3600]
            if not fit or looks < _STEADY_LOOKS << len(moves) * (goal.primary != view.leader):
                continue
            with suppress(OSError, Unanswered):
                if view.synchronous != rising:
                    await wishes.make(self._node.data, wishes.STANDBY, rising)
                    continue
                if not (await asyncio.to_thread(Roster.load, self._node.directory)).ready:
                    continue  # An upgrade may have moved the primary, to compare it as a standby.
                await self._consensus.note("moves", msgspec.json.encode([*moves, time.time()]))
                log.warning("The primary belongs on %s, so %s hands over.", rising, view.leader)
                await switch_over.hand_over(self._node, self._consensus)
                looks = 0

    def _goal(self, view: View) -> Roles | None:
        """Only for a primary that has something to change. An operator stops it by `patronictl pause`."""
        words = {each.name: word for each in self._node.group if (word := view.values.get(f"places/{each.name}"))}
        leads = view.leader == view.last_primary == self._node.name
        if not leads or not view.synchronous or len(words) < len(self._node.group) or view.paused:
            return None
        now = Roles(self._node.name, view.synchronous)
        goal = roles.best({name: msgspec.json.decode(word, type=Place) for name, word in words.items()}, now)
        return None if goal == now else goal

    def _is_fit(self, rising: str) -> bool:
        reports = self._reports.latest
        whole = sum(report.replicating for report in reports.values()) == len(self._node.group)
        return whole and roles.would_last(reports[self._node.name], reports[rising])
