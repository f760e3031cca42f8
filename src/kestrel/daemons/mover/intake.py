"""Keeps the backlog in step with the catalogue.

Every read is fenced, because tasks are finished and dropped on the strength of it.
"""

import asyncio
import time
from functools import partial

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues import backlog
from kestrel.decisions.scheduling.scheduler import Scheduler
from kestrel.model.transfers import Portion, Standing, Ticket
from kestrel.net.clock import clock
from kestrel.runner.context import Context

PAGE = 1000
SURVEY_EVERY = 20.0  # A safety net: arrivals should show every task.
SURVEY_SHARE = 0.02  # Of the time, at most.
START = (0, 0, 0)

News = tuple[list[Ticket], dict[int, Standing]]


class Intake:
    def __init__(self, context: Context, scheduler: Scheduler) -> None:
        self._db, self._scheduler, self._backlog = context.db, scheduler, scheduler.backlog
        self._snapshot: str | None = None
        self._polling = asyncio.Lock()
        self._new_stores: set[int] = set()
        self._next_survey = 0.0
        self.fresh = False  # Tasks have arrived since the mover last cleared this.
        self.unsurveyed, self.hunger = asyncio.Event(), asyncio.Event()

    def take_on(self, portions: dict[int, Portion]) -> None:
        self._scheduler.take_on(portions)
        self._new_stores.update(portions)
        self.unsurveyed.set()

    async def take_arrivals(self) -> None:
        async with self._polling:
            if self._backlog.stores:
                news, self._snapshot = await self._db.read(self._arrivals)
                self.fresh |= bool(news[0])
                self._add(news)
            else:
                self._snapshot = None

    async def _arrivals(self, tx: Tx) -> tuple[News, str]:
        tickets, snapshot = await backlog.arrivals(tx, self._backlog.stores, self._snapshot)
        return await self._news(tx, tickets), snapshot

    async def survey(self) -> None:
        """Reads all the tasks of new stores, and now and then of every store."""
        began = time.monotonic()
        routine = began > self._next_survey
        if not (stores := set(self._backlog.stores if routine else self._new_stores)):
            return
        self._new_stores -= stores
        try:
            await self.take_arrivals()  # So that whatever the survey is too early for will count as an arrival.
            position: backlog.Position | None = START
            while position:
                news, position = await self._db.read(partial(self._page, stores, position))
                self._add(news)
        except BaseException:
            self._new_stores |= stores
            raise
        if routine:
            self._next_survey = began + max(SURVEY_EVERY, (time.monotonic() - began) / SURVEY_SHARE)

    async def _page(self, stores: set[int], after: backlog.Position, tx: Tx) -> tuple[News, backlog.Position | None]:
        tickets, position = await backlog.survey(tx, stores, after, PAGE)
        return await self._news(tx, tickets), position

    async def _news(self, tx: Tx, tickets: list[Ticket]) -> News:
        tickets = [ticket for ticket in tickets if not self._backlog.knows(ticket)]
        return tickets, await backlog.standings(tx, {ticket.rule for ticket in tickets if ticket.rule})

    def _add(self, news: News) -> None:
        self._scheduler.observe(self._db.grid, clock.now(), now := time.monotonic())
        self._backlog.add(*news, now)

    async def fetch_files(self) -> None:
        wanted = self._backlog.wanted_files()
        ids = [ticket.id for tickets in wanted.values() for ticket in tickets]
        self._backlog.supply_files(wanted, await self._db.read(lambda tx: backlog.files_of(tx, ids)) if ids else {})

    async def refresh_standings(self) -> None:
        """Notices the removal of a rule, or a change to it, within a second of its next copy."""
        if rules := self._backlog.take_used_rules():
            standings = await self._db.read(lambda tx: backlog.standings(tx, rules))
            self._backlog.restate(rules, standings, time.monotonic())
