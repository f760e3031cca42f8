"""A process that loses the primary may turn to a deposed one. What it reads there must not make it drop work."""

import pytest

from kestrel.daemons.mover.reviews import Reviews
from kestrel.daemons.reaper import Reaper
from kestrel.model.tasks import Task
from tests.support.deposed import deposed_primary
from tests.support.scheduling import scheduler_at


@pytest.fixture
async def mislead(rig, postgres_server):
    """The deposed primary knows the file f at A, and nothing later."""
    await rig.set("upload.keep", "0s")
    await rig.upload("f", "A")
    await rig.add_rule("f", "A")
    await rig.evaluate()
    async with deposed_primary(postgres_server, rig.db) as mislead:
        yield mislead


async def test_a_mover_keeps_the_copies_of_a_rule_that_it_does_not_know(rig, mislead):
    rule = await rig.add_rule("f", "B")
    await rig.evaluate()
    scheduler, intake = scheduler_at(rig, "B")
    await intake.survey()
    [flow] = scheduler.backlog.flows.values()
    scheduler.backlog.note_use(flow)

    mislead(rig.db)
    await intake.refresh_standings()
    await Reviews(rig.context, scheduler.backlog).review()

    assert await rig.breaches() == []
    async with rig.running():
        await rig.until_state(rule)


async def test_a_mover_takes_up_no_task_that_only_it_has(rig, postgres_server):
    """The primary may give that id to another task, which the mover would then finish."""
    await rig.upload("f", "A")
    await rig.add_rule("f", "B")
    await rig.evaluate()
    async with deposed_primary(postgres_server, rig.db) as mislead:
        await rig.db.run(lambda tx: tx.execute("UPDATE tasks SET id = DEFAULT WHERE job = 'copy'"))
        scheduler, intake = scheduler_at(rig, "B")
        take_arrivals = intake.take_arrivals

        async def and_then_stray():
            await take_arrivals()
            mislead(rig.db)

        intake.take_arrivals = and_then_stray
        await intake.survey()
    [flow] = scheduler.backlog.flows.values()
    queued = await rig.db.read(lambda tx: tx.column("SELECT id FROM tasks WHERE job = 'copy'"))
    assert [opened.ticket.id for opened in flow.opened] == queued


async def test_a_worker_does_a_task_for_a_replica_that_it_does_not_know(rig, mislead):
    file = await rig.upload("f", "B")
    task = Task(1, "reap", rig.store("B").id, 1, None, None, [file.id], file.bytes, file.seen_at, 0)

    mislead(rig.db)
    await Reaper(rig.context).reap(task, file.id)

    assert set(rig.on_disk("f")) == {"A"}
