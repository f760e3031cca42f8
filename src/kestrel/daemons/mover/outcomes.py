"""What the copies' outcomes add up to: totals for each link, load for each store, and evidence for the breakers."""

import asyncio
import logging
import math
import time
from collections import Counter
from collections.abc import Collection, Iterable
from contextlib import suppress
from enum import Enum, auto
from functools import partial
from typing import NamedTuple

from kestrel.catalogue.queues import health, links, traffic
from kestrel.catalogue.queues.health import Direction
from kestrel.daemons.mover.link_breakers import LinkBreakers
from kestrel.decisions.scheduling.headway import Headway
from kestrel.decisions.scheduling.lanes import Copy, Lane
from kestrel.decisions.traffic.breakers import CONVINCING, REMEMBERED, Evidence
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.rules import DEFAULT_ACTIVITY
from kestrel.model.tasks import STUCK_AFTER
from kestrel.model.transfers import Ticket
from kestrel.runner.context import Context

log = logging.getLogger(__name__)

MARK_EVERY = 4.0  # Seconds, for all movers together. Each change of a mark has every process load the grid again.
UNTRIED_FOR = 60.0  # A breaker that no copy has tested for so long is reset, or an idle store would stay sick for ever.


class Side(Enum):
    SOURCE = auto()
    DESTINATION = auto()
    EITHER = auto()
    FILE = auto()  # The source lacks this one file or cannot serve it, which says nothing about the store or the link.
    BUSY = auto()  # One end asked us to come back later.


class Mishap(NamedTuple):
    text: str
    side: Side | None  # None if we stopped the copy ourselves.
    suspect: bool = False  # The source's replica should be read.
    unsent: bool = False  # The destination never began it.
    unfit: bool = False  # The destination takes no such file, which says nothing of its health or of the link.
    refused: bool = False  # It is the source that is busy.

    @property
    def is_failure(self) -> bool:
        return self.side not in (None, Side.BUSY)

    @property
    def may_be_links(self) -> bool:
        """Both ends answered us, and no bytes arrived."""
        return self.side is Side.EITHER and not self.suspect


def counts_for(copy: Copy, source: int) -> traffic.Key:
    rule = copy.task.flow.standing
    return source, copy.lane.store, traffic.label_of(rule.activity) if rule and rule.activity else DEFAULT_ACTIVITY


def _persists(ticket: Ticket) -> bool:
    """With one source, its failures all count against the same link."""
    return len(ticket.sources) > 1 and ticket.failures >= STUCK_AFTER


class Outcomes:
    def __init__(self, context: Context) -> None:
        self._db, self._breakers = context.db, context.breakers
        self.copied: Counter[int] = Counter()  # By destination, until the load is next published.
        self.news = asyncio.Event()
        self.links = LinkBreakers(context)
        self._headway, self._marked_at = Headway(), -math.inf
        self._evidence: dict[tuple[int, Direction], Evidence] = {}
        self._complaints: dict[tuple[int, Direction], str] = {}

    def advanced(self, lane: Lane, now: float) -> None:
        self._breakers.heard_of(lane.source, now)
        self._breakers.heard(lane.store, now)
        self._headway.advanced((lane.source, lane.store), now)

    def succeeded(self, copy: Copy, now: float) -> None:
        lane = copy.lane
        self.copied[lane.store] += 1
        self.advanced(lane, now)
        self.links.succeeded((lane.source, lane.store))
        if self._evidence:
            for end in ((lane.source, Direction.READING), (lane.store, Direction.WRITING)):
                if evidence := self._evidence.get(end):
                    evidence.succeeded()

    def failed(self, copy: Copy, mishap: Mishap) -> None:
        if mishap.refused:
            self._headway.refused((copy.lane.source, copy.lane.store), time.monotonic())
        if not mishap.is_failure:
            return
        now, lane, file = time.monotonic(), copy.lane, copy.file
        if mishap.unfit:
            return None
        if mishap.may_be_links:
            self.links.failed((lane.source, lane.store), mishap.text, now, persistent=_persists(copy.task.ticket))
            if (lane.source, lane.store) in self._db.grid.network.broken:  # That says nothing new of its ends.
                return None
        if mishap.side is Side.FILE:
            return self._breakers.doubt(lane.source)  # A store that has lost its mount lacks every file.
        for store, direction, peer, innocent in (
            (lane.source, Direction.READING, lane.store, Side.DESTINATION),
            (lane.store, Direction.WRITING, lane.source, Side.SOURCE),
        ):
            if mishap.side is not innocent:
                self._breakers.doubt(store)
                evidence = self._evidence.setdefault((store, direction), Evidence(now))
                evidence.failed(now, file, peer if mishap.side is Side.EITHER else None)
                self._complaints[store, direction] = mishap.text
        self.news.set()

    async def judge(self, leased: Collection[int]) -> None:
        """Trips and resets the breakers of stores that answer. Those that do not are the business of `Breakers`."""
        now = time.monotonic()
        for store in self._db.grid.stores.values():
            if (store.sick_reading_since is None) != (store.sick_writing_since is None):
                self._evidence.setdefault((store.id, health.tripped(store)), Evidence(now))
        for (id_, direction), evidence in list(self._evidence.items()):
            store_now = self._db.grid.stores.get(id_)
            untried = now - evidence.failed_at > UNTRIED_FOR
            if store_now is None or store_now.down or health.crawls(store_now) or self._breakers.misses(id_):
                pass
            elif direction in health.tripped(store_now):
                if evidence.streak < CONVINCING and not (untried and id_ in leased):
                    evidence.forgive()
                    continue
                await self._db.run(partial(health.reset, id_=id_, direction=direction))
                await self._db.refresh_grid()
            elif evidence.damning:
                if not await self._breakers.answers(store_now):
                    continue
                sickness = self._complaints[id_, direction]
                log.warning("%s fails too many copies: %s", store_now.name, sickness)
                await self._db.run(partial(health.trip, id_=id_, direction=direction, sickness=sickness))
                await self._db.refresh_grid()
            elif evidence.streak < REMEMBERED and not untried:
                continue
            del self._evidence[id_, direction]

    async def mark_stalls(self, copies: Iterable[Copy], leased: Collection[int], movers: int) -> None:
        if (now := time.monotonic()) - self._marked_at < MARK_EVERY * movers:
            return
        if stalls := self._headway.changes(self._db.grid, copies, leased, now):
            self._marked_at = now
            await self._db.run(partial(links.note_stalls, stalls=stalls))
            await self._db.refresh_grid()

    async def publish(self) -> None:
        """Adds up the attempts that any mover has ended."""
        more = await self._db.peek(traffic.any_noted)
        while more:
            more = await self._db.run(traffic.fold)

    async def close(self) -> None:
        with suppress(TimeoutError, ServiceUnavailable):
            await asyncio.wait_for(self.publish(), 1)
