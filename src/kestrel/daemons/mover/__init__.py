"""The mover: schedules and drives third-party copies to the stores that it has leased, and checks each one.

`decisions.scheduling` decides. The parts here tell it what the catalogue and the stores say, and carry out its actions.
"""

import asyncio
import time

from kestrel.catalogue.queues import leases, workers
from kestrel.daemons.mover import recall_turns, slow_stores
from kestrel.daemons.mover.cell_shares import CellShares
from kestrel.daemons.mover.copier import Copier
from kestrel.daemons.mover.intake import Intake
from kestrel.daemons.mover.outcomes import Outcomes
from kestrel.daemons.mover.recalls import Recalls
from kestrel.daemons.mover.relocation import Relocation
from kestrel.daemons.mover.reviews import Reviews
from kestrel.daemons.mover.room import Room
from kestrel.daemons.mover.store_leases import StoreLeases
from kestrel.daemons.mover.trickles import Trickles
from kestrel.daemons.mover.writer import Writer
from kestrel.decisions.scheduling.scheduler import TICK, Scheduler
from kestrel.model.tasks import Job
from kestrel.net.clock import clock
from kestrel.runner.context import Context
from kestrel.runner.pace import Patience
from kestrel.runner.process import together
from kestrel.verification.stagings import SWEEP_EVERY

STEP_AFTER = 0.001  # Seconds, in which more events gather for the same step.
ARRIVALS = Patience(0.6, 2)  # The copies of one round share their transactions, tokens and looks at markers.


class Mover:
    def __init__(self, context: Context) -> None:
        self._worked = time.thread_time()
        self._context = context
        self._next_step: asyncio.Handle | None = None
        self._closed = False
        scheduler = Scheduler(context.db.grid, clock.now(), time.monotonic(), context.breakers.suspects, self._wake)
        self._scheduler = scheduler
        self._intake = Intake(context, scheduler)
        self._outcomes = Outcomes(context)
        self._room = Room(context)
        self._recalls = Recalls(context, scheduler, self._room)
        self._shares = CellShares(context, scheduler, self._recalls)
        self._writer = Writer(context, scheduler, self._shares.take, self._recalls.turns.reserved_at)
        self._copier = Copier(context, scheduler, self._writer, self._outcomes, self._room)
        self._reviews = Reviews(context, scheduler.backlog)
        self._leases = StoreLeases(context, scheduler, self._intake, self._outcomes)

    def _wake(self) -> None:
        if not (self._next_step or self._closed):
            self._next_step = asyncio.get_running_loop().call_later(STEP_AFTER, self._step)

    def _step(self) -> None:
        self._next_step = None
        actions = self._scheduler.step(time.monotonic())
        self._copier.resume(actions.start)
        for copy in actions.prepare:
            self._copier.begin(copy)
        if self._intake.fresh:
            self._intake.fresh = False
            asyncio.get_running_loop().call_soon(self._writer.hurry)  # After those copies' first steps.
        for task in actions.settle:
            self._outcomes.links.settled(task, time.monotonic())
            self._writer.settle(task)
        for flow in actions.recall:
            self._recalls.offer(flow)
        if actions.fetch_files:
            self._intake.hunger.set()
        if actions.review:
            self._reviews.wake.set()
        if actions.borrow:
            self._leases.short_of_slots.set()

    async def _tick(self) -> None:
        now, breakers = time.monotonic(), self._context.breakers
        self._scheduler.observe(self._context.db.grid, clock.now(), now)
        self._shares.obey()
        before, self._worked = self._worked, time.thread_time()
        chores = self._scheduler.tick(now, self._worked - before)
        self._copier.resume(chores.withdraw)
        self._copier.stop(chores.stop)
        breakers.watch(self._leases.held)
        for store in chores.doubt:
            breakers.doubt(store)

    async def _mark_stalls(self) -> None:
        await self._outcomes.mark_stalls(
            self._scheduler.copies.values(), self._leases.held, self._scheduler.links.movers
        )

    async def _count_arrears(self) -> None:
        self._context.arrears = self._scheduler.arrears(time.monotonic())

    async def run(self) -> None:
        context, backlog, intake, outcomes = self._context, self._scheduler.backlog, self._intake, self._outcomes
        repeat, listen = context.repeat, context.wakeups.listen
        slow = slow_stores.SlowStores(context, self._scheduler.links)
        trickles = Trickles(context, self._scheduler)
        try:
            await together(
                repeat(self._tick, every=TICK),
                repeat(self._leases.renew, every=0.5, woken_by=listen(leases.QUEUE)),
                repeat(self._leases.borrow, every=1, woken_by=self._leases.short_of_slots),
                self._shares.keep(),
                repeat(intake.take_arrivals, every=1, woken_by=listen(Job.COPY), patience=ARRIVALS),
                repeat(intake.survey, every=1, woken_by=intake.unsurveyed),
                repeat(intake.fetch_files, every=1, woken_by=intake.hunger),
                repeat(intake.refresh_standings, every=1),
                repeat(self._reviews.review, every=1, woken_by=self._reviews.wake),
                repeat(self._room.mark_full, every=1),
                repeat(self._room.forget, every=60),
                repeat(self._recalls.admit, every=1, woken_by=self._recalls.wake),
                repeat(self._recalls.stagings.sweep, every=SWEEP_EVERY),
                repeat(lambda: outcomes.judge(self._leases.held), every=1, woken_by=outcomes.news),
                repeat(lambda: outcomes.links.judge(self._leases.held), every=1, woken_by=outcomes.links.news),
                repeat(self._mark_stalls, every=1),
                repeat(self._recalls.turns.follow, every=1),
                repeat(self._recalls.renew_turns, every=recall_turns.RENEW_EVERY),
                repeat(self._recalls.claims.save, every=0.5),
                repeat(self._recalls.share_buffers, every=0.5),
                repeat(outcomes.publish, every=2),
                repeat(slow.judge, every=slow_stores.SPELL),
                repeat(lambda: slow.watch(self._leases.held), every=slow_stores.PING_EVERY),
                repeat(Relocation(context, backlog).relocate, every=1),
                repeat(trickles.leave, every=2),
                repeat(self._count_arrears, every=workers.BEAT),
            )
        finally:
            self._closed = True
            if self._next_step:
                self._next_step.cancel()
            trickles.readings.close()
            self._copier.close()
            self._recalls.close()
            await outcomes.close()


async def main(context: Context) -> None:
    await Mover(context).run()
