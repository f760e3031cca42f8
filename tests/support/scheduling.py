"""A mover's scheduler with nothing to carry out its actions."""

import time

from kestrel.daemons.mover.intake import Intake
from kestrel.decisions.scheduling.scheduler import Scheduler
from kestrel.model.transfers import WHOLE
from kestrel.net.clock import clock


def scheduler_at(rig, store, portion=WHOLE):
    """Returns it with its intake, which has taken the store on."""
    scheduler = Scheduler(rig.db.grid, clock.now(), time.monotonic(), (), lambda: None)
    intake = Intake(rig.context, scheduler)
    intake.take_on({rig.store(store).id: portion})
    return scheduler, intake
