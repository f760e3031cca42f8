"""The mover: schedules and drives third-party copies to the stores that it has leased, and checks each one."""

import time

from kestrel.catalogue.queues import leases, workers
from kestrel.daemons.mover import crawls
from kestrel.daemons.mover.copier import Copier
from kestrel.daemons.mover.flows import Backlog
from kestrel.daemons.mover.intake import Intake
from kestrel.daemons.mover.ledger import Ledger
from kestrel.daemons.mover.recalls import Recalls
from kestrel.daemons.mover.relocation import Relocation
from kestrel.daemons.mover.scheduler import TICK, Scheduler
from kestrel.daemons.mover.tenancy import Tenancy
from kestrel.daemons.mover.upkeep import Upkeep
from kestrel.model.tasks import Job
from kestrel.runner.context import Context
from kestrel.runner.process import together


async def main(context: Context) -> None:
    repeat, listen = context.repeat, context.wakeups.listen
    breakers = context.breakers
    backlog = Backlog(context)
    scheduler = Scheduler(context, backlog, breakers.suspects)
    ledger = Ledger(context, breakers)
    copier = Copier(context, scheduler, backlog, ledger)
    recalls = Recalls(context, backlog, breakers)
    intake = Intake(context, backlog)
    tenancy = Tenancy(context, backlog, scheduler, intake, ledger)
    upkeep = Upkeep(context, backlog, scheduler, breakers)
    crawling = crawls.Crawls(context, scheduler, breakers)
    scheduler.on_start, backlog.on_ready, backlog.on_tape = copier.start, scheduler.offer, recalls.offer

    async def count_arrears() -> None:
        context.arrears = scheduler.arrears(time.monotonic())

    try:
        await together(
            repeat(tenancy.renew, every=0.5, woken_by=listen(leases.QUEUE)),
            repeat(tenancy.borrow, every=1, woken_by=scheduler.short_of_slots),
            repeat(intake.take_arrivals, every=1, woken_by=listen(Job.COPY)),
            repeat(intake.survey, every=1, woken_by=intake.unsurveyed),
            repeat(intake.fetch_files, every=1, woken_by=backlog.hunger),
            repeat(intake.refresh_standings, every=1),
            repeat(upkeep.watch, every=TICK),
            repeat(upkeep.review, every=1, woken_by=backlog.to_review),
            repeat(copier.make_room, every=1, woken_by=copier.out_of_room),
            repeat(recalls.admit, every=1, woken_by=recalls.wake),
            repeat(lambda: ledger.judge(backlog.stores), every=1, woken_by=ledger.news),
            repeat(crawling.judge, every=crawls.SPELL),
            repeat(lambda: crawling.watch(backlog.stores), every=crawls.PING_EVERY),
            repeat(Relocation(context, backlog).relocate, every=1),
            repeat(count_arrears, every=workers.BEAT),
            repeat(ledger.publish, every=2),
        )
    finally:
        for part in (scheduler, recalls):
            part.close()
