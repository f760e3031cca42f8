"""Keeps an API process in touch with every cell, at the cost of one read of cell 0. See journal/many-cells.md.

It goes by the stewards' bulletins. It turns to a cell itself only while they stop, or its own work there is held up.
"""

import asyncio
from datetime import timedelta
from functools import partial

from kestrel.catalogue.cells import bulletins
from kestrel.catalogue.cells.bulletins import Bulletin
from kestrel.catalogue.queues.workers import BEAT
from kestrel.runner.context import Context
from kestrel.runner.pace import PROMPT
from kestrel.runner.process import beat

# Readings that bring nothing new. Seconds would also count while cell 0 is away, and then all would turn to every cell.
DOUBT_AFTER, BEAT_AFTER = 3, 8
CLOCK_SLACK = timedelta(seconds=1)
TELL_EVERY = 2.0


class Visit:
    def __init__(self, there: Context) -> None:
        self._there, self._db = there, there.db
        self._last: Bulletin | None = None
        self._missed = 0
        self._has_doubts = self._clock_is_off = False
        self._loaded_for: int | None = None
        self.heard = asyncio.Event()

    def hear(self, bulletin: Bulletin | None = None, age: timedelta = timedelta()) -> None:
        if bulletin and not (self._last and self._last.pulse.wall == bulletin.pulse.wall):
            beating = self._has_doubts or self._missed >= BEAT_AFTER  # A steward that wakes first posts an old pulse.
            self._last, self._missed = bulletin, 0
            self._clock_is_off = abs(self._db.clock.now() - bulletin.moment - age) > CLOCK_SLACK
            if not beating:
                self._there.note_pulse(bulletin.pulse._replace(wall=bulletin.pulse.wall + age))
        else:
            self._missed = self._missed + 1 if self._last else BEAT_AFTER
        self._db.vouched_for = self._missed < DOUBT_AFTER
        self.heard.set()

    async def keep_up(self) -> None:
        """The cell's movers hear of our doubts about a store only by a heartbeat there. One more withdraws them."""
        had_doubts, self._has_doubts = self._has_doubts, bool(self._there.sightings.own())
        if had_doubts or self._has_doubts or self._missed >= BEAT_AFTER:
            await beat(self._there, counts=self._missed >= BEAT_AFTER)
        elif self._last and (since := self._last.same_since) not in (self._db.grid.same_since, self._loaded_for):
            await self._db.refresh_grid()
            self._loaded_for = since
        elif self._clock_is_off:
            await self._db.keep_time()

    async def watch(self) -> None:
        if self._db.pool.is_troubled(BEAT) or self._missed >= DOUBT_AFTER or self._db.silent:
            await self._db.watch()


async def attend_others(context: Context) -> None:
    visits: dict[int, Visit] = {}

    async def listen() -> None:
        for cell in context.db.grid.cells.keys() - {0, *visits}:
            visits[cell] = visit = Visit(there := context.at(cell))
            loops.create_task(there.wakeups.run())
            loops.create_task(there.repeat(visit.keep_up, every=2 * BEAT, woken_by=visit.heard, patience=PROMPT))
            loops.create_task(there.repeat(visit.watch, every=BEAT))
        found = await context.db.peek(bulletins.recent)
        for cell, visit in visits.items():
            visit.hear(*found.get(cell, ()))

    while not context.db.grid.cells:
        await asyncio.sleep(BEAT)
    context.db.pool.visiting = True
    async with asyncio.TaskGroup() as loops:
        loops.create_task(context.repeat(partial(_tell_what_is_led, context), every=TELL_EVERY))
        await context.repeat(listen, every=BEAT)


async def _tell_what_is_led(context: Context) -> None:
    rates = {cell: led for cell, there in context.others.items() if any(led := there.db.tally.rates()[:2])}
    await context.db.peek(lambda tx: bulletins.note_led(tx, context.worker, rates))
