"""The files of one task."""

import asyncio
from collections import Counter
from contextlib import suppress

from kestrel.catalogue.queues import tasks
from kestrel.model.tasks import Job, Later, Queue
from kestrel.runner import worker
from kestrel.runner.process import beat
from tests.support.rig import eventually


async def test_a_file_that_is_put_off_does_not_wait_for_the_slowest_of_its_task(rig, monkeypatch):
    async def handle(_, id_):
        tries[id_] += 1
        if id_ == slow:
            await again.wait()
        elif id_ == failing:
            raise Later("It failed.")
        elif id_ == kept or tries[id_] == 1:
            raise Later("Not yet.", delay=3600 if id_ == kept else 0.01)
        else:
            again.set()

    async def left():
        rows = await rig.db.peek(lambda tx: tx.column("SELECT files FROM tasks WHERE holder IS NULL AND attempts > 0"))
        return rows and sorted(rows[0])

    monkeypatch.setattr(worker, "SOONEST_AGAIN", 0.01, raising=False)
    (slow, put_off, failing, kept), tries, again = range(1, 5), Counter(), asyncio.Event()
    await beat(rig.context)
    await rig.db.run(lambda tx: tasks.enqueue(tx, {Queue(Job.PROBE, rig.store("A").id): dict.fromkeys(range(1, 5), 1)}))
    running = asyncio.create_task(worker.Worker(rig.context, Job.PROBE, handle, room=10).run())
    try:
        await asyncio.wait_for(again.wait(), 60)
        assert tries == {slow: 1, put_off: 2, failing: 1, kept: 1}
        assert await eventually(left) == [failing, kept]
    finally:
        running.cancel()


async def test_files_that_are_put_off_in_turn_do_not_keep_their_task_for_ever(rig, monkeypatch):
    """Or a file of it that has failed would never be tried again, nor shown."""

    async def handle(_, id_):
        if id_ == failing:
            tries[id_] += 1
            if tries[id_] > 1:
                again.set()
            raise Later("It failed.")
        while waiting:
            waiting.pop().set()
        waiting.append(relieved := asyncio.Event())
        with suppress(TimeoutError):
            await asyncio.wait_for(relieved.wait(), 1)  # Each ends once the other has begun again.
        raise Later("The store is busy.", delay=0.01)

    monkeypatch.setattr(worker, "SOONEST_AGAIN", 0.01)
    failing, tries, waiting, again = 3, Counter(), [], asyncio.Event()
    await beat(rig.context)
    await rig.db.run(lambda tx: tasks.enqueue(tx, {Queue(Job.PROBE, rig.store("A").id): dict.fromkeys(range(1, 4), 1)}))
    running = asyncio.create_task(worker.Worker(rig.context, Job.PROBE, handle, room=10).run())
    try:
        await asyncio.wait_for(again.wait(), 30)
    finally:
        running.cancel()
