"""Finds out whether a store is down, trips its breakers if so, and resets them once it answers again.

A store is down only if no mover reaches it. A process that alone misses a store leaves its work to the others.
"""

import asyncio
import contextvars
import heapq
import logging
import math
import time
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass
from datetime import datetime
from functools import partial
from typing import TYPE_CHECKING

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues import health, workers
from kestrel.catalogue.queues.health import Direction
from kestrel.decisions.stores.store_habits import is_redirector
from kestrel.decisions.traffic.breakers import LONGEST_PROBATION, probation
from kestrel.decisions.traffic.sightings import Sighting
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.runner.batcher import Batcher
from kestrel.storage.errors import Failure, StorageError

if TYPE_CHECKING:
    from kestrel.runner.context import Context

log = logging.getLogger(__name__)

PROMPT = 0.75
FIRST_TIMEOUT = 1.0
PING_TIMEOUT = 3.0
PATIENT_TIMEOUT = 8.0  # For a store that is down, so that one that is merely slow can come back.
PING_EVERY = 0.5
HEDGES = 8  # Pings at once at a redirector, at most.
VAIN_PINGS = 50  # A second, for all the stores that are down. Each may cost a handshake.
DEPUTY_EVERY, DEPUTY_AFTER = 5.0, LONGEST_PROBATION + 2  # For processes that do not lease the store.
TRUSTED_FOR = 2.0  # After a store has answered, doubts about it are ignored for so long.
FRESH_FOR = 3.0  # A verdict that cannot be saved in this time may say more about our own network than the store.
SWEEP_EVERY = 60.0  # Seconds between pings of all stores, by a process that alone misses some.
IDLE_FOR = 10.0  # Seconds without a sign of life, after which a store's mover pings it.
IDLE_PINGS = 20  # A second, by all movers together. With many stores each is pinged less often.
SAVE_EVERY = 0.5  # Each save has every process load all stores again, so those that fail together are saved together.


@dataclass(slots=True)
class _Chart:
    heard_at: float = -math.inf
    heard_of_at: float = -math.inf  # Through another store.
    asked_at: int = 0  # The heartbeat at which we asked the movers about it.
    examined_at: float = -math.inf
    down_at: float = -math.inf  # When the catalogue last showed it as down.
    recovered_at: float = -math.inf
    probation: float = 0.5
    visit: asyncio.Task[None] | None = None


def _is_in_use(store: Store, now: datetime) -> bool:
    return bool(store.url) and (store.readable(now) or store.writable(now))


class Breakers:
    def __init__(self, context: "Context") -> None:
        self._context, self._sightings = context, context.sightings
        self._charts: dict[int, _Chart] = defaultdict(_Chart)
        self._ours: Collection[int] = ()
        self._questions: Collection[int] = ()
        self._swept_at = -math.inf
        self._credit = 0.0  # Pings of idle stores that may be sent now.
        self._began = self._roused_at = time.monotonic()
        self._saves, self._saved_at = Batcher(self._save), -math.inf
        self.suspects: set[int] = set()  # They have missed one ping, and are being given another.

    def heard(self, store: int, now: float) -> None:
        """The store has just done some work, so it is not down, however slowly it answers a ping."""
        self._charts[store].heard_at = self._charts[store].heard_of_at = now

    def heard_of(self, store: int, now: float) -> None:
        """The store has just served another. So it is not down, though this machine may not reach it."""
        self._charts[store].heard_of_at = now

    def misses(self, store: int) -> bool:
        return store in self._sightings.missed

    def doubt(self, store: int) -> None:
        """Examines the store in the background. Whoever finds it down keeps an eye on it, in case no mover does."""
        chart = self._charts[store]
        if not chart.visit and time.monotonic() - chart.examined_at > TRUSTED_FOR:
            chart.visit = asyncio.create_task(self._visit(store, chart), context=contextvars.Context())

    async def answers(self, store: Store) -> bool:
        """Pings the store now. If it does not answer, it is examined, however lately it passed."""
        if problem := await self._ping(store, FIRST_TIMEOUT):
            self._charts[store.id].examined_at = -math.inf
            self.doubt(store.id)
        return not problem

    async def is_prompt(self, store: Store) -> bool:
        return not await self._ping(store, PROMPT)

    async def is_prompt_elsewhere(self, store: Store) -> bool:
        """Asks the other movers."""
        sightings, asked_at = self._sightings, self._sightings.beats
        sightings.doubted.add(store.id)
        try:
            while not (seen := sightings.elsewhere(store.id, asked_at)):
                await asyncio.sleep(workers.BEAT / 2)
        finally:
            sightings.doubted.discard(store.id)
        return seen is Sighting.PROMPT

    def watch(self, stores: Collection[int]) -> None:
        """These stores are ours to judge: we watch for the return of those that are down, whoever found that out.

        Only movers call it. They also ping any store that another process has doubts about.
        """
        self._ours = stores
        for store in self._context.db.grid.down:
            self._charts[store].down_at = time.monotonic()
            if store in stores:
                self.doubt(store)
        for store in self._sightings.questions:
            if store not in self._questions:
                self._charts[store].examined_at = -math.inf
            self.doubt(store)
        self._questions = self._sightings.questions
        self._rouse(stores)

    def _rouse(self, ours: Collection[int]) -> None:
        """Pings those that have been idle for longest. Else a dead store would seem well until it had work."""
        grid, now = self._context.db.grid, time.monotonic()
        if now - self._roused_at < 1:
            return
        rate = IDLE_PINGS * len(ours) / max(1, len(grid.stores)) / max(1, len(grid.cells))
        self._credit = min(self._credit + (now - self._roused_at) * rate, 1 + 2 * rate)
        self._roused_at, moment = now, clock.now()
        idle = []
        for id_ in ours:
            chart, store = self._charts[id_], grid.stores.get(id_)
            since = max(self._began, chart.heard_of_at, chart.examined_at)
            if store and not chart.visit and now - since > IDLE_FOR and _is_in_use(store, moment):
                idle.append((since, id_))
        for _, id_ in heapq.nsmallest(int(self._credit), idle):
            self._credit -= 1
            self.doubt(id_)

    def close(self) -> None:
        for chart in self._charts.values():
            if chart.visit:
                chart.visit.cancel()

    async def _visit(self, id_: int, chart: _Chart) -> None:
        db, sightings = self._context.db, self._sightings
        try:
            while store := db.grid.stores.get(id_):
                if store.down:
                    await self._await_return(id_, chart)
                    chart.asked_at = sightings.beats
                elif id_ in sightings.missed or await self._suspect(store, chart):
                    await self._examine(store, chart)
                if id_ not in sightings.missed:
                    break
        except ServiceUnavailable as error:
            log.warning("%s", error.message)
        finally:
            for stores in (self.suspects, sightings.doubted, sightings.missed):
                stores.discard(id_)
            chart.visit, chart.examined_at = None, time.monotonic()

    async def _suspect(self, store: Store, chart: _Chart) -> bool:
        """One ping convicts nobody, since it may have run out of time while this process was paused."""
        began = time.monotonic()
        if not await self._ping(store, FIRST_TIMEOUT) or chart.heard_at > began + FIRST_TIMEOUT / 2:
            return False
        if chart.heard_of_at <= began + FIRST_TIMEOUT / 2:
            self.suspects.add(store.id)
        self._sightings.doubted.add(store.id)
        chart.asked_at = self._sightings.beats
        await self._context.db.refresh_grid()  # If this machine is cut off, the next ping waits until it no longer is.
        return True

    async def _examine(self, store: Store, chart: _Chart) -> None:
        began, sightings = time.monotonic(), self._sightings
        if not (problem := await self._ping(store, PING_TIMEOUT)) or chart.heard_at > began:
            return sightings.missed.discard(store.id)
        sightings.missed.add(store.id)
        if chart.down_at > began or store.id in self._context.db.grid.down:
            chart.asked_at = sightings.beats  # What the others saw is of that outage, which may be over.
            return None
        seen = sightings.elsewhere(store.id, chart.asked_at)
        if seen is Sighting.MISSED and chart.heard_of_at <= began:
            log.warning("%s is down: %s", store.name, problem)
            return await self._record((store.id, problem, time.monotonic()))
        if seen:
            self.suspects.discard(store.id)  # Copies from it do not pass through this machine.
            self._sweep(store, problem)
        await asyncio.sleep(max(PING_EVERY, len(sightings.missed) / VAIN_PINGS))

    def _sweep(self, store: Store, problem: str) -> None:
        """The fault is on our side, so we may miss other stores too. Their next work should not have to find out."""
        if (now := time.monotonic()) - self._swept_at > SWEEP_EVERY:
            self._swept_at = now
            log.warning("%s answers others but not us, so its work is left to them: %s", store.name, problem)
            for other in self._context.db.grid.stores:
                self.doubt(other)

    async def _await_return(self, id_: int, chart: _Chart) -> None:
        db = self._context.db
        self.suspects.discard(id_)
        self._sightings.doubted.discard(id_)
        chart.probation = probation(chart.probation, time.monotonic() - chart.recovered_at)
        answering_since = math.inf
        while (store := db.grid.stores.get(id_)) and store.down:
            needed, pause = (chart.probation, PING_EVERY) if id_ in self._ours else (DEPUTY_AFTER, DEPUTY_EVERY)
            if await self._ping(store, PATIENT_TIMEOUT):
                self._sightings.missed.add(id_)
                pinging = len(db.grid.down) * max(1, len(db.grid.cells))
                answering_since, pause = math.inf, max(pause, pinging / VAIN_PINGS)
            elif time.monotonic() - (answering_since := min(answering_since, time.monotonic())) >= needed:
                log.info("%s is back", store.name)
                await self._record((id_, None, time.monotonic()))
                break
            next_ping = time.monotonic() + pause
            while time.monotonic() < next_ping and id_ in db.grid.down:
                await asyncio.sleep(PING_EVERY)
        chart.recovered_at = time.monotonic()

    async def _record(self, verdict: tuple[int, str | None, float]) -> None:
        await asyncio.sleep(max(0, self._saved_at + SAVE_EVERY - time.monotonic()))
        await self._saves(verdict)

    async def _save(self, verdicts: list[tuple[int, str | None, float]]) -> list[None]:
        """Each is a store, what is wrong with it if anything, and when that was found."""

        async def save(tx: Tx) -> None:
            stale_before = time.monotonic() - FRESH_FOR
            for id_, problem, found_at in verdicts:
                if not problem:
                    await health.reset(tx, id_, Direction.BOTH)
                elif found_at > stale_before:
                    await health.trip(tx, id_, Direction.BOTH, problem)

        self._saved_at = time.monotonic()
        await self._context.db.run(save)
        await self._context.db.refresh_grid()
        return [None] * len(verdicts)

    async def _ping(self, store: Store, timeout: float) -> str | None:
        """What is wrong with the store, if anything."""
        began = time.monotonic()
        if problem := await self._problem(store, timeout):
            self._sightings.not_reached(store.id)
        else:
            self._sightings.reached(store.id, promptly=time.monotonic() - began < PROMPT)
        return problem

    async def _has_marker(self, store: Store, timeout: float) -> bool:
        """A redirector may send a ping to a data server that hangs. So more are sent, and the first answer counts."""
        ask = partial(self._context.pinger.has_marker, store)
        if not is_redirector(store):
            return await ask()
        asked: list[asyncio.Task[bool]] = []
        try:
            while True:
                asked.append(asyncio.create_task(ask()))
                gap = min(timeout, FIRST_TIMEOUT) / HEDGES if len(asked) < HEDGES else None
                done, _ = await asyncio.wait(asked, timeout=gap, return_when=asyncio.FIRST_COMPLETED)
                if done:
                    return done.pop().result()
        finally:
            for ping in asked:
                if not ping.cancel() and not ping.cancelled():
                    ping.exception()  # Else it would be logged.

    async def _problem(self, store: Store, timeout: float) -> str | None:
        try:
            async with asyncio.timeout(timeout):
                mounted = await self._has_marker(store, timeout)
        except TimeoutError:
            return f"it gave no answer in {timeout:g} s."
        except StorageError as error:
            return None if error.kind is Failure.BUSY else str(error)
        return None if mounted or not store.marker else "it lacks its marker folder, so it may have lost its mount."
