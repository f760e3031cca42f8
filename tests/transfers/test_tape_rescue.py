"""Lost files whose only bytes were at a tape store: at a path that was handed to deletion, or in its buffer."""

import asyncio

import pytest

from kestrel.catalogue.copies import files
from kestrel.catalogue.lifecycle import collections, replicas
from kestrel.catalogue.lifecycle.replicas import Observation, Verdict
from kestrel.daemons import verifier
from kestrel.model.files import ReplicaState
from kestrel.model.tasks import Job
from kestrel.runner.worker import Worker
from kestrel.standin.spec import TapeSpec
from tests.support.rig import did, eventually


async def until_available(rig):
    async def available():
        return (await rig.file("f")).available

    [replica] = await eventually(available)
    return replica


async def lose_to_deletion(rig):
    await rig.upload("f", "T", b"physics")
    async with rig.running(verifier):
        doomed = await until_available(rig)

    async def hand_to_deletion(tx):
        async with files.hold(tx, [file.id]) as held:
            held[file.id].change(doomed, state=ReplicaState.DELETING)

    file = await rig.file("f")
    await rig.db.run(hand_to_deletion)
    assert (await rig.file("f")).lost
    return file, doomed


@pytest.mark.parametrize("archive_delay", [0.3, 0])
async def test_they_are_recalled_and_copied_to_a_new_path(start, archive_delay):
    rig = await start(T={"tape": TapeSpec(archive_delay=archive_delay, mount_delay=0.05)})
    file, doomed = await lose_to_deletion(rig)
    async with rig.running():
        rescued = await until_available(rig)
    assert file.path(rescued) != file.path(doomed)
    assert (rig.sites["T"].root / file.path(rescued)).read_bytes() == b"physics"


async def test_they_are_rescued_again_if_the_new_copy_never_reaches_tape(start):
    rig = await start(T={"tape": TapeSpec(archive_delay=0.3, mount_delay=0.05)})
    file, _ = await lose_to_deletion(rig)
    rescue = verifier.Verifier(rig.context).rescue
    rescuing = asyncio.create_task(Worker(rig.context, Job.RESCUE, rescue, room=1).run())
    await rig.until("SELECT NOT EXISTS (SELECT FROM tasks WHERE job = 'rescue')")
    rescuing.cancel()
    [new] = (await rig.file("f")).at(rig.store("T").id, ReplicaState.ARCHIVING)

    (rig.sites["T"].root / file.path(new)).unlink()
    await rig.db.run(lambda tx: replicas.record(tx, [Observation(file.id, new, Verdict.FAULTY)]))

    assert await rig.value("SELECT count(*) FROM tasks WHERE job = 'rescue'") == 1
    async with rig.running():
        await until_available(rig)


async def test_an_upload_that_the_buffer_loses_stays_in_its_closed_dataset_as_a_lost_file(start):
    rig = await start(T={"tape": TapeSpec(archive_delay=3600)})
    await rig.create("set")
    file = await rig.upload("f", "T", b"physics", "set")
    await rig.db.run(lambda tx: collections.set_status(tx, did("set"), rig.author, open=False))
    rule = await rig.add_rule("set", "A")
    (rig.sites["T"].root / file.path(file.replicas[0])).unlink()
    await rig.db.run(lambda tx: replicas.record(tx, [Observation(file.id, file.replicas[0], Verdict.FAULTY)]))
    await rig.evaluate()

    assert (await rig.progress(rule)).state == "STUCK"
    assert (await rig.file("f")).lost
    assert await rig.value("SELECT count(*) FROM events WHERE kind = 'file.lost'") == 1
    assert await rig.breaches() == []
    await rig.upload("f", "A", b"physics")
    assert (await rig.progress(rule)).state == "OK"
