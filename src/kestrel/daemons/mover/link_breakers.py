"""Trips and resets the breakers of links whose copies fail though both ends answer."""

import asyncio
import logging
import math
import time
from collections.abc import Collection
from functools import partial

from kestrel.catalogue.queues import links
from kestrel.decisions.scheduling.flows import OpenTask
from kestrel.decisions.traffic import breakers, detours
from kestrel.decisions.traffic.breakers import Failures
from kestrel.model.links import Ends
from kestrel.model.tasks import STUCK_AFTER
from kestrel.net.clock import clock
from kestrel.runner.context import Context

log = logging.getLogger(__name__)


class LinkBreakers:
    def __init__(self, context: Context) -> None:
        self._db = context.db
        self._failures: dict[Ends, Failures] = {}
        self._mended: set[Ends] = set()
        self._worked_at: dict[Ends, float] = {}
        self.news = asyncio.Event()

    def succeeded(self, ends: Ends) -> None:
        self._failures.pop(ends, None)
        self._worked_at[ends] = time.monotonic()
        if ends in self._db.grid.network.broken:
            self._mended.add(ends)
            self.news.set()

    def failed(self, ends: Ends, error: str, now: float, *, persistent: bool) -> None:
        """A task whose failures are `persistent` rests so long that it would never fail often enough on each link."""
        earlier = self._failures.get(ends) or Failures(now, now, 0, error)
        decisive = persistent and now - self._worked_at.get(ends, -math.inf) > breakers.FORGIVEN_AFTER
        self._failures[ends] = Failures(earlier.first_at, now, earlier.times + 1, error, decisive)
        self.news.set()

    def settled(self, task: OpenTask, now: float) -> None:
        """A source's own failures count against its link where that link keeps files from going round from another."""
        grid, flow, store = self._db.grid, task.flow, task.ticket.store
        if not (task.left and flow.standing and grid.network.has_cuts):
            return
        blamed = {later.blamed: later.reason for later in task.left.values() if later.delay is None}
        expression, persistent = flow.standing.source_expression or None, task.ticket.failures >= STUCK_AFTER
        for source in detours.before_a_way_round(grid, clock.now(), store, flow.key.sources, expression):
            if source in blamed:
                self.failed((source, store), blamed[source], now, persistent=persistent)

    def is_tripping(self, ends: Ends) -> bool:
        return ends in self._failures and self._failures[ends].decisive and ends not in self._db.grid.network.broken

    async def judge(self, leased: Collection[int]) -> None:
        grid, now = self._db.grid, clock.now()
        broken, changes = grid.network.broken, []
        for ends, failures in list(self._failures.items()):
            if broken[ends].on_trial if ends in broken and not broken[ends].of_recall else failures.damning:
                log.warning("The link from store %d to store %d fails: %s", *ends, failures.error)
                changes.append(partial(links.trip, ends=ends, error=failures.error))
            elif not grid.network.is_cut(*ends) and time.monotonic() - failures.last_at < breakers.FORGIVEN_AFTER:
                continue
            del self._failures[ends]
        ours = {ends: link for ends, link in broken.items() if ends[1] in leased or ends[1] not in grid.stores}
        mended, self._mended = self._mended & broken.keys(), set()
        if due := [ends for ends, link in ours.items() if breakers.is_due_for_trial(link, now)]:
            changes.append(partial(links.put_on_trial, links=due))
        if mended := mended.union(ends for ends, link in ours.items() if breakers.is_forgotten(link, now)):
            changes.append(partial(links.reset, links=mended))
        for change in changes:
            await self._db.run(change)
        if changes:
            await self._db.refresh_grid()
