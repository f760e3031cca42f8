"""The verifier's recalls keep a tape's buffer only for as long as it takes to use them."""

import asyncio
from datetime import timedelta

import pytest

from kestrel.daemons import verifier
from kestrel.model.tasks import Later
from kestrel.standin.spec import TapeSpec
from kestrel.storage.tape import Locality
from kestrel.storage.webdav.tape import TapeApi
from kestrel.verification import tape
from kestrel.verification.sealing import Sealer
from kestrel.verification.tape import Localities, SingleRecalls
from tests.support.rig import eventually
from tests.transfers.test_recalls import stagings  # noqa: F401

DATA = b"x" * 100


@pytest.fixture
def holds(monkeypatch):
    stage, asked = TapeApi.stage, []

    async def noted(api, store, paths, hold):
        asked.append(hold)
        return await stage(api, store, paths, hold)

    monkeypatch.setattr(TapeApi, "stage", noted)
    return asked


async def until_at(rig, upload, locality):
    async def there():
        return await Localities(rig.context)(*upload) is locality

    await eventually(there)


async def unread_on_tape(start, count, mount_delay=0.01):
    """Uploads that have left a buffer of one file before their settling was over."""
    rig = await start(T={"tape": TapeSpec(buffer=len(DATA), archive_delay=0.05, mount_delay=mount_delay)})
    await rig.change("T", settling=timedelta(hours=1))
    files = [await rig.upload(f"f{number}", "T", DATA) for number in range(count)]
    uploads = [(file, *file.verified(rig.store("T").id)) for file in files]
    for upload in uploads:
        await until_at(rig, upload, Locality.TAPE)
    return rig, uploads


async def ask(recalls, upload):
    with pytest.raises(Later) as later:
        await recalls.require_on_disk(*upload, Locality.TAPE)
    return later.value


async def test_more_uploads_than_the_buffer_holds_are_read_back_without_backing_off(start, stagings):  # noqa: F811
    rig, _ = await unread_on_tape(start, 12)
    await rig.change("T", settling=timedelta(seconds=1))
    async with rig.running(verifier), asyncio.timeout(55):  # Twelve turns that back off take five minutes.
        await rig.until("SELECT count(*) = 12 FROM replicas WHERE state = 'available'")
    assert sum(map(len, stagings)) == 12


async def test_a_store_has_only_so_many_open(start, holds, monkeypatch):
    monkeypatch.setattr(tape, "MOST_OPEN", 2, raising=False)
    rig, uploads = await unread_on_tape(start, 3, mount_delay=600)
    recalls = SingleRecalls(rig.context)
    assert all([(await ask(recalls, upload)).delay for upload in uploads]) and len(holds) == 2
    await recalls.end(uploads[0][1])
    await ask(recalls, uploads[2])
    assert len(holds) == 3


async def test_a_verifier_that_is_stopped_leaves_at_most_one_short_pin_unrecorded(start, holds, monkeypatch):
    rig, uploads = await unread_on_tape(start, 4)
    stage, recalls = TapeApi.stage, SingleRecalls(rig.context)

    async def unanswered(*arguments):
        await stage(*arguments)
        await asyncio.Event().wait()

    monkeypatch.setattr(TapeApi, "stage", unanswered)
    asking = [asyncio.create_task(ask(recalls, upload)) for upload in uploads]
    await asyncio.wait(asking, timeout=1)
    for task in asking:
        task.cancel()
    await asyncio.wait(asking)
    assert len(holds) == 1 and holds[0] <= 300


async def test_a_pin_that_ran_out_unused_is_followed_by_a_longer_one(start, holds, monkeypatch):
    monkeypatch.setattr(tape, "FIRST_HOLD", 1, raising=False)
    rig, [upload] = await unread_on_tape(start, 1)
    recalls = SingleRecalls(rig.context)

    async def asked_again():
        await ask(recalls, upload)
        return len(holds) == 2

    await eventually(asked_again, 20)
    assert holds == [1, 4]


async def test_a_file_that_arrives_just_after_a_look_keeps_its_pin(start, holds):
    rig, [upload] = await unread_on_tape(start, 1)
    await ask(recalls := SingleRecalls(rig.context), upload)
    await until_at(rig, upload, Locality.DISK_AND_TAPE)
    await ask(recalls, upload)
    assert len(holds) == 1


async def test_an_upload_that_may_not_be_copied_is_not_recalled_and_gives_up_its_pin(start, holds):
    rig = await start(T={"tape": TapeSpec(buffer=len(DATA), archive_delay=0.05, mount_delay=600)})
    uploads = [await rig.start_upload(name, "T", DATA) for name in "fg"]
    for file, replica in uploads:
        rig.sites["T"].plant(file.path(replica), DATA)
    await until_at(rig, uploads[0], Locality.TAPE)
    copies = Sealer(rig.context)
    for can_write, why, requests in ((True, "being recalled", 1), (False, "not open", 0), (False, "not open", 0)):
        await rig.change("T", can_write=can_write)
        with pytest.raises(Later, match=why):
            await copies.seal(*uploads[0], uploads[0][1], by_verifier=True)
        assert await rig.value("SELECT count(*) FROM stage_requests") == requests
    assert len(holds) == 1
