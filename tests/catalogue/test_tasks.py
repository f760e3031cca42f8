from kestrel.catalogue.lifecycle import replicas
from kestrel.catalogue.queues import tasks
from kestrel.model.tasks import Job, Queue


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
