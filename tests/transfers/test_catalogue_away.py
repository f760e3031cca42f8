"""What a mover could not tell the catalogue during an outage, it tells afterwards."""

import time
from contextlib import suppress

import pytest

from kestrel.catalogue.queues import health
from kestrel.catalogue.queues.health import Direction
from kestrel.daemons.mover.relocation import Relocation
from kestrel.daemons.mover.reviews import Reviews
from kestrel.model.errors import ServiceUnavailable
from kestrel.net.clock import clock
from tests.support.scheduling import scheduler_at


@pytest.fixture
async def rig(start):
    """A rule that may use B or C has chosen B."""
    rig = await start()
    await rig.upload("f", "A")
    await rig.change("C", can_write=False)
    await rig.add_rule("f", "B|C")
    await rig.evaluate()
    await rig.change("C", can_write=True)
    return rig


async def backlog_as_b_goes_down(rig):
    scheduler, intake = scheduler_at(rig, "B")
    await intake.survey()
    await rig.db.run(lambda tx: health.trip(tx, rig.store("B").id, Direction.BOTH, "it is down"))
    await rig.db.refresh_grid()
    scheduler.observe(rig.db.grid, clock.now(), time.monotonic())
    return scheduler.backlog


async def during_an_outage_and_after(rig, step):
    async def away(*arguments, **options):
        raise ServiceUnavailable("The catalogue went away while saving.")

    with pytest.MonkeyPatch.context() as patch, suppress(ServiceUnavailable):
        patch.setattr(rig.db, "run", away)
        await step()
    await step()
    await rig.evaluate()


async def test_a_rule_still_leaves_a_dead_store(rig):
    await rig.set("transfer.relocate_after", "1s")
    backlog = await backlog_as_b_goes_down(rig)
    await rig.db.run(lambda tx: tx.execute("UPDATE stores SET sick_writing_since = sick_writing_since - interval '1h'"))
    await rig.db.refresh_grid()
    await during_an_outage_and_after(rig, Relocation(rig.context, backlog).relocate)
    assert await rig.value("SELECT stores FROM rules") == [rig.store("C").id]


async def test_a_rule_is_still_announced_as_stuck(rig):
    await during_an_outage_and_after(rig, Reviews(rig.context, await backlog_as_b_goes_down(rig)).review)
    assert await rig.value("SELECT count(*) FROM events WHERE kind = 'rule.stuck'") == 1
