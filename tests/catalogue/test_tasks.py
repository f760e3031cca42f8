from functools import partial

from kestrel.catalogue.lifecycle import replicas
from kestrel.catalogue.queues import tasks
from kestrel.model.tasks import Job, Queue
from tests.support.rule_steps import sql


async def test_what_is_left_of_a_task_keeps_its_true_size(rig):
    small, large = await rig.upload("small", "A", b"x"), await rig.upload("large", "A", b"x" * 999)
    queued = {Queue(Job.CHECK, rig.store("A").id): {small.id: small.bytes, large.id: large.bytes}}
    await rig.db.run(lambda tx: tasks.enqueue(tx, queued))
    task = await rig.db.read(lambda tx: tx.value("SELECT id FROM tasks WHERE job = 'check'"))
    await rig.db.run(lambda tx: tasks.settle(tx, 0, [tasks.Remainder(task, [large.id])]))
    assert await rig.db.read(lambda tx: tx.value("SELECT bytes FROM tasks WHERE id = $1", task)) == 999


async def test_a_replica_that_is_doubted_again_and_again_is_read_once(rig):
    file = await rig.upload("f", "A")
    for _ in range(3):
        await rig.db.run(lambda tx: replicas.suspect(tx, [(file.id, rig.store("A").id)]))
    assert await rig.db.read(lambda tx: tx.value("SELECT count(*) FROM tasks WHERE job = 'probe'")) == 1


async def test_a_task_rests_once_five_workers_in_a_row_have_ended_with_it(rig):
    async def take_over(tx, worker):
        await tasks.free_orphans(tx, Job.REAP, worker, ())
        return await tasks.claim(tx, Job.REAP, worker, 100, {})

    await sql(rig, "INSERT INTO tasks (job, store, urgency, files, bytes) VALUES ('reap', 1, 1, '{7}', 0)")
    for _ in range(10):  # Its own worker's letting go is no death.
        [task] = await rig.db.run(lambda tx: take_over(tx, 1))
    assert [len(await rig.db.run(partial(take_over, worker=worker))) for worker in range(2, 7)] == [1, 1, 1, 1, 0]
    assert await sql(rig, "SELECT FROM tasks WHERE error LIKE 'Several%' AND due < catalogue_now() + '11 s'")
    await sql(rig, "UPDATE tasks SET due = catalogue_now()")
    assert await rig.db.run(lambda tx: take_over(tx, 7))
    await rig.db.run(lambda tx: tasks.settle(tx, 7, [tasks.Remainder(task.id, task.files)]))
    assert all([await rig.db.run(partial(take_over, worker=worker)) for worker in (8, 9)])
    await sql(rig, "DELETE FROM tasks")
