"""What the feed says of uploads that take an unusual course."""

from kestrel.catalogue.copies import files
from kestrel.catalogue.lifecycle import transfers
from kestrel.catalogue.lifecycle.transfers import Ending, Result
from kestrel.catalogue.views import feed
from kestrel.daemons import reaper, verifier
from kestrel.decisions.files import transitions
from kestrel.model.files import ReplicaState
from kestrel.standin.spec import TapeSpec
from tests.support.rig import eventually


async def test_a_replay_names_a_file_that_never_arrived(start):
    rig = await start()
    await rig.set("upload.window", "1s")
    file, replica = await rig.start_upload("f", "A", b"physics")
    rig.sites["A"].plant(file.path(replica), b"phys")
    await rig.fail_upload(file, replica, "it is cut short")
    async with rig.running(reaper):
        await rig.until("SELECT NOT EXISTS (SELECT FROM dids)")

    async def replay():
        events = (await feed.read(rig.db, None, 1000)).events
        named = {event.kind: event.did for event in events if event.kind.startswith(("upload", "replica", "file"))}
        return "replica.deleted" in named and named

    assert await eventually(replay) == dict.fromkeys(("upload.failed", "file.abandoned", "replica.deleted"), "t:f")


async def test_a_file_that_is_uploaded_to_tape_while_it_is_copied_there_is_archived_once(start):
    rig = await start(T={"tape": TapeSpec(archive_delay=0.05, mount_delay=0.05)})
    file = await rig.upload("f", "A", b"physics")

    async def begin_copy(tx):
        async with files.hold(tx, [file.id]) as held:
            return transitions.begin(held[file.id], rig.store("T").id, ReplicaState.COPYING)

    copy = await rig.db.run(begin_copy)
    await rig.upload("f", "T", b"physics")
    rig.sites["T"].plant(file.path(copy), b"physics")
    await rig.db.run(lambda tx: transfers.advance(tx, 1, [Result(file.id, copy, Ending.VERIFIED, None)]))
    async with rig.running(verifier):
        await rig.until("SELECT NOT EXISTS (SELECT FROM replicas WHERE state = 'archiving')")
    assert await rig.value("SELECT count(*) FROM events WHERE kind = 'replica.archived'") == 1
