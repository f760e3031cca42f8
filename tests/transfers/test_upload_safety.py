"""What an upload's fate rests on is read or recorded, and never worked out from the time or a setting."""

import asyncio
from datetime import timedelta
from unittest.mock import AsyncMock, Mock

import pytest

from kestrel.api.routes.copies import rucio_uploads
from kestrel.catalogue.erasure import restore
from kestrel.catalogue.lifecycle import replicas, uploads
from kestrel.catalogue.lifecycle.replicas import Observation, Verdict
from kestrel.daemons import verifier
from kestrel.decisions.files.transitions import left_to_settle
from kestrel.model.errors import InsufficientAccountLimit, UnsupportedOperation
from kestrel.model.files import ReplicaState
from kestrel.model.tasks import Later
from kestrel.standin.spec import TapeSpec
from kestrel.storage.tape import Locality
from kestrel.verification.tape import Localities
from tests.support.rig import eventually
from tests.transfers.test_upload_copies import DATA, rot, written
from tests.transfers.test_upload_troubles import unclaimed


async def in_the_buffer(rig):
    file = await rig.upload("f", "T", DATA)
    [copy] = file.verified(rig.store("T").id)
    return file, copy


@pytest.mark.parametrize(("spoilt", "kind"), [(False, "standin"), (True, "standin"), (False, "dcache")])
async def test_an_upload_that_reaches_tape_early_is_read_back_after_its_settling(start, spoilt, kind):
    rig = await start(T={"tape": TapeSpec(archive_delay=0.05, mount_delay=0.05)})
    await rig.change("T", settling=timedelta(hours=1))
    file, copy = await in_the_buffer(rig)
    await rig.change("T", kind=kind)

    async def left_the_buffer():
        return await Localities(rig.context)(file, copy) is Locality.TAPE

    async def judged():
        now = await rig.file("f")
        return now.lost or now.available

    await rig.context.driver.stat(rig.store("T"), file.path(copy), len(DATA))
    for path in rig.files_at("T") if spoilt else ():
        rot(path)
    await eventually(left_the_buffer)
    with pytest.raises(Later, match="settling"):
        await verifier.Verifier(rig.context).confirm_on_tape(Mock(store=copy.store, since=file.seen_at), file.id)
    assert left_to_settle(file, copy, rig.store("T")) > timedelta(minutes=59)
    await rig.change("T", settling=timedelta(seconds=1))
    async with rig.running(verifier):
        await eventually(judged)
    assert (await rig.file("f")).lost == spoilt


async def test_a_lost_file_keeps_a_bad_replica_until_its_rescued_bytes_are_on_tape(start):
    rig = await start(T={"tape": TapeSpec(archive_delay=600)})
    file, copy = await in_the_buffer(rig)
    for _ in range(2):
        await rig.db.run(lambda tx: replicas.record(tx, [Observation(file.id, copy, Verdict.FAULTY)]))
        assert (await rig.file("f")).at(copy.store, ReplicaState.BAD)
        await verifier.Verifier(rig.context).rescue(Mock(store=copy.store), file.id)
        assert (await rig.file("f")).still(copy) and await rig.breaches() == []


@pytest.mark.parametrize("open_then", [False, True])
async def test_a_new_window_does_not_change_which_uploads_were_open_at_a_restore(start, open_then):
    rig = await start()
    await rig.set("upload.window", "2s")
    if not open_then:
        await rig.db.run(restore.pause_deletion)
    file, _ = await rig.start_upload("f", "A", DATA)
    if open_then:
        await rig.db.run(restore.pause_deletion)
        await rig.set("upload.window", "1s")
    else:
        await rig.set("upload.window", "1h")
    await asyncio.sleep(2.1)
    await unclaimed(rig, file)
    assert await rig.value("SELECT state::text FROM dids") == ("registered" if open_then else "abandoned")


async def redo(rig, file, store="A"):
    return await rig.db.run(lambda tx: uploads.redo(tx, file.id, rig.store(store).id))


async def test_a_file_is_not_written_once_more_at_a_store_that_has_no_room_for_that(start):
    rig = await start()
    await rig.change("A", capacity=len(DATA) * 2, can_delete=False)
    file = await rig.upload("f", "A", DATA)
    with pytest.raises(UnsupportedOperation, match="free"):
        for _ in range(10):
            file, again = await redo(rig, file)
            rig.sites["A"].plant(file.path(again), DATA)
            await rig.checker.claimed(file, again, None)
    assert len(rig.files_at("A")) == 2


async def test_a_file_is_written_once_more_without_quota_only_where_it_is_paid_for(start):
    rig = await start()
    file = await rig.upload("f", "A", DATA)
    await rig.upload("f", "B", DATA)
    rule = await rig.add_rule("f", "A|B", copies=2)
    await rig.evaluate()
    await rig.remove_rule(rule)
    await rig.evaluate()
    await rig.set_quota("*", len(DATA))
    assert (await redo(rig, file, "A")).is_to_be_written  # That copy is held.
    with pytest.raises(InsufficientAccountLimit):
        await redo(rig, file, "B")


async def test_writing_a_file_once_more_counts_among_its_open_attempts(start, monkeypatch):
    monkeypatch.setattr(uploads, "MOST_OPEN", 1)
    rig = await start()
    await redo(rig, file := await rig.upload("f", "A", DATA))
    with pytest.raises(UnsupportedOperation, match="unfinished uploads"):
        await redo(rig, file)


async def test_an_upload_that_has_outgrown_its_file_is_not_waited_for(start):
    rig = await start()
    await rig.set("upload.window", "1s")
    file, _, _ = await written(rig, data=DATA * 2)
    rig.checker._is_growing = AsyncMock(return_value=True)
    await asyncio.sleep(1.1)
    await unclaimed(rig, file)
    assert await rig.value("SELECT state::text FROM dids") == "abandoned"


async def test_rucios_wait_succeeds_for_a_file_that_has_moved_on_between_two_looks(start):
    rig = await start()
    await rucio_uploads._await_safety(Mock(context=rig.context), rig.store("A"), await rig.upload("f", "B", DATA))
