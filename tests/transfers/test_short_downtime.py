import time
from datetime import UTC, datetime, timedelta
from unittest.mock import Mock

from kestrel.net.clock import clock
from tests.support.scheduling import scheduler_at


async def test_copies_go_on_after_a_downtime_that_began_and_ended_between_two_looks(start, monkeypatch):
    grid = await start()
    await grid.fill("run", "A", 1)
    await grid.add_rule("run", "B")
    await grid.evaluate()
    scheduler, intake = scheduler_at(grid, "B")
    begins = datetime.now(UTC).replace(microsecond=0) + timedelta(hours=1)
    await grid.change("B", downtimes=[(begins, begins + timedelta(hours=1))])
    scheduler.observe(grid.db.grid, clock.now(), time.monotonic())

    with monkeypatch.context() as meanwhile:
        meanwhile.setattr("kestrel.daemons.mover.intake.clock", Mock(now=lambda: clock.timeline.from_wall(begins)))
        await intake.survey()
    [flow] = scheduler.backlog.flows.values()
    assert flow.route.obstacle

    scheduler.observe(grid.db.grid, clock.now(), time.monotonic())
    assert flow.ready
