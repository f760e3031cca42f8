import asyncio
from datetime import UTC, datetime, timedelta
from unittest.mock import Mock

from kestrel.daemons.mover.flows import FIRST_REVIEW, Backlog
from kestrel.daemons.mover.intake import Intake
from kestrel.daemons.mover.scheduler import Scheduler
from kestrel.daemons.mover.upkeep import Upkeep
from kestrel.runner.breakers import Breakers


async def test_copies_go_on_after_a_downtime_that_began_and_ended_between_two_looks(start, monkeypatch):
    grid = await start()
    await grid.fill("run", "A", 1)
    await grid.add_rule("run", "B")
    await grid.evaluate()
    backlog, breakers = Backlog(grid.context), Breakers(grid.context)
    intake = Intake(grid.context, backlog)
    upkeep = Upkeep(grid.context, backlog, Scheduler(grid.context, backlog, breakers.suspects), breakers)
    begins = datetime.now(UTC) + timedelta(hours=1)
    await grid.change("B", downtimes=[(begins, begins + timedelta(hours=1))])
    await upkeep.watch()

    with monkeypatch.context() as meanwhile:
        meanwhile.setattr("kestrel.daemons.mover.flows.clock", Mock(now=lambda: begins))
        intake.take_on({grid.store("B").id})
        await intake.survey()
    [flow] = backlog.flows.values()
    assert flow.route.obstacle

    await asyncio.sleep(FIRST_REVIEW)
    await upkeep.watch()
    await upkeep.review()
    breakers.close()
    assert flow.ready
