"""Only Kestrel's own copy of an upload is listed, and a sole one only once a power cut cannot lose it."""

import asyncio
import hashlib
import os
import zlib
from datetime import timedelta
from functools import partial
from unittest.mock import AsyncMock, Mock, patch

import pytest

from kestrel.api.routes.copies import uploads as routes
from kestrel.api.uploads import upload_places
from kestrel.catalogue.copies import files
from kestrel.catalogue.lifecycle import replicas, uploads
from kestrel.catalogue.queues import health
from kestrel.daemons import reaper, verifier
from kestrel.decisions.uploads import attempts
from kestrel.decisions.uploads.attempts import Promised
from kestrel.model.errors import FileConsistencyMismatch, UnsupportedOperation
from kestrel.model.files import ReplicaState
from kestrel.model.tasks import Later
from kestrel.standin.spec import TapeSpec
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav.driver import WebDav
from tests.support.rig import did, eventually, only

DATA, EDITED = b"cut=121\n", b"cut=202\n"  # They have the same adler32.


async def written(rig, store="A", data=DATA, announced=DATA):
    md5 = hashlib.md5(announced).digest()
    upload = uploads.Upload(did("f"), len(announced), zlib.adler32(announced), store, rig.author, md5=md5)
    file, replica = only(await rig.db.run(lambda tx: uploads.start(tx, [upload])))
    return file, replica, rig.sites[store].plant(file.path(replica), data)


async def listed(rig):
    async def available():
        return (await rig.file("f")).available

    [replica] = await eventually(available)
    return rig.sites[rig.db.grid.stores[replica.store].name].root / (await rig.file("f")).path(replica)


async def refuse(*_):
    raise StorageError("COPY is not served", store=None, kind=Failure.OTHER)


async def kinds(rig):
    return await rig.db.read(lambda tx: tx.column("SELECT kind FROM events WHERE kind LIKE 'replica.%' ORDER BY at"))


@pytest.mark.parametrize("claimed", [True, False])
async def test_what_a_client_does_to_its_path_cannot_change_the_replica(start, claimed):
    rig = await start()
    file, replica, own = await written(rig)
    async with rig.running(verifier):
        if claimed:
            await rig.checker.claimed(file, replica, None)
        path = await listed(rig)
    own.write_bytes(b"EVIL")
    assert path.read_bytes() == DATA
    assert len(rig.events("A")) == 1


async def test_the_clients_path_goes_with_no_event(start):
    rig = await start()
    file, replica, own = await written(rig)
    await rig.checker.claimed(file, replica, None)
    async with rig.running(reaper):
        await rig.until("SELECT count(*) = 1 FROM replicas")
    assert not own.exists() and await kinds(rig) == ["replica.uploaded"]


async def test_the_clients_path_has_no_event_even_if_it_outlives_the_replica(start):
    rig = await start()
    await rig.set("upload.keep", "0s")
    file, replica, own = await written(rig)
    await rig.checker.claimed(file, replica, None)
    await rig.add_rule("f", "B")

    async def keep_clients_path(tx, until):
        async with files.hold(tx, [file.id]) as held:
            [signed] = [one for one in held[file.id].replicas if one.signed]
            held[file.id].change(signed, keep_until=held[file.id].seen_at + until)

    await rig.db.run(partial(keep_clients_path, until=timedelta(seconds=4)))
    async with rig.running():
        await rig.until("SELECT count(*) = 1 FROM events WHERE kind = 'replica.deleted'")
        await rig.until("SELECT count(*) = 1 FROM replicas")
    assert not own.exists() and (await kinds(rig)).count("replica.deleted") == 1


async def test_checks_that_race_make_one_copy(start):
    rig = await start()
    file, replica, _ = await written(rig)
    after = await asyncio.gather(*(rig.checker.claimed(file, replica, None) for _ in range(5)))
    assert all(one.available for one in after) and len(rig.events("A")) == 1


async def test_a_lost_file_is_rescued_from_the_clients_path_by_a_copy(start):
    rig = await start()
    file, replica, own = await written(rig)
    await rig.checker.claimed(file, replica, None)
    (await listed(rig)).unlink()
    await rig.db.run(lambda tx: replicas.declare_bad(tx, [(file.id, replica.store)], "gone", None))
    async with rig.running(verifier):
        path = await listed(rig)
    assert path != own and path.read_bytes() == DATA


@pytest.mark.parametrize("size", ["1MiB", "1B"], ids=["small", "large"])
async def test_other_bytes_with_the_same_adler32_are_never_listed(start, size):
    """As when Rucio's client asks only for a path. Nor are they taken for the file once that is lost."""
    rig = await start()
    await rig.set("verify.read_directly", size)
    file, replica, _ = await written(rig)
    await rig.checker.claimed(file, replica, None)
    file, second, _ = await written(rig, "B", EDITED)
    with pytest.raises(FileConsistencyMismatch, match="MD5"):
        await rig.checker.claimed(file, second, None)
    for path in rig.files_at("A"):
        path.unlink()
    await rig.db.run(lambda tx: replicas.declare_bad(tx, [(file.id, replica.store)], "gone", None))
    async with rig.running(verifier):
        await rig.until("SELECT count(*) = 2 FROM tasks WHERE job = 'rescue' AND error LIKE 'No good bytes%'")
    assert (await rig.file("f")).lost


async def test_a_store_that_cannot_pull_from_itself_still_takes_uploads(start, monkeypatch):
    rig = await start()
    monkeypatch.setattr(WebDav, "copy", refuse)
    file, replica, own = await written(rig)
    with pytest.raises(StorageError):
        await rig.checker.claimed(file, replica, None)
    async with rig.running(verifier):
        path = await listed(rig)
    assert path != own and path.read_bytes() == DATA


async def test_a_second_copy_is_relayed_although_the_failed_try_has_been_deleted(start, monkeypatch):
    rig = await start()
    await rig.upload("f", "B", DATA)
    monkeypatch.setattr(WebDav, "copy", refuse)
    file, replica, _ = await written(rig)
    with pytest.raises(StorageError):
        await rig.checker.claimed(file, replica, None)
    async with rig.running(reaper):
        await rig.until("SELECT count(*) = 2 FROM replicas")
    async with rig.running(verifier):
        await rig.until("SELECT count(*) = 2 FROM replicas WHERE state = 'available'")
    [copy] = (after := await rig.file("f")).verified(replica.store)
    assert (rig.sites["A"].root / after.path(copy)).read_bytes() == DATA


async def test_the_clients_path_goes_at_a_store_that_is_closed_to_readers(start):
    rig = await start()
    await rig.change("A", can_read=False)
    file, replica, own = await written(rig)
    await rig.checker.claimed(file, replica, None)
    async with rig.running(reaper):
        await rig.until("SELECT count(*) = 1 FROM replicas")
    assert not own.exists() and (await listed(rig)).read_bytes() == DATA


async def answered_pending(rig, file, replica):
    file = await rig.step(file, replica, Promised())
    return file, file.still(replica)


async def test_a_garbled_read_does_not_end_a_pending_upload(start):
    rig = await start()
    file, replica, _ = await written(rig)
    file, replica = await answered_pending(rig, file, replica)

    async def garbled(*_):
        yield bytes(len(DATA))

    with pytest.MonkeyPatch.context() as patch, pytest.raises(FileConsistencyMismatch):
        patch.setattr(WebDav, "get", garbled)
        await rig.checker.claimed(file, replica, None)
    assert (await rig.file("f")).lost
    async with rig.running(verifier):
        assert (await listed(rig)).read_bytes() == DATA


@pytest.mark.parametrize("whole", [True, False])
async def test_a_pending_upload_that_is_missing_is_lost_if_it_was_once_whole(start, monkeypatch, whole):
    rig = await start()
    monkeypatch.setattr(WebDav, "copy", refuse)
    file, replica, own = await written(rig)
    if whole:
        with pytest.raises(StorageError):
            await rig.checker.claimed(file, replica, None)
    file, _ = await answered_pending(rig, file, replica)
    own.unlink()
    assert await rig.checker.give_up(file, None)
    assert await kinds(rig) == (["replica.bad"] if whole else [])
    if whole:
        assert (await rig.file("f")).lost


async def test_a_wrong_copy_does_not_fail_a_good_upload(start):
    rig = await start()
    file, replica, _ = await written(rig, data=DATA * 100, announced=DATA * 100)
    await rig.context.driver.stat(rig.store("A"), file.path(replica))
    seal = rig.context.driver.seal

    async def spoiling(store, own, path, *_, **__):
        rig.sites["A"].plant(path, b"spoilt")

    rig.context.driver.seal = spoiling
    with pytest.raises(Later, match="copy within the store is wrong"):
        await rig.checker.claimed(file, replica, None)
    rig.context.driver.seal = seal
    async with rig.running(verifier):
        assert (await listed(rig)).read_bytes() == DATA * 100


async def test_an_upload_that_has_left_a_tapes_buffer_is_recalled_and_copied(start):
    rig = await start(T={"tape": TapeSpec(archive_delay=0.05, mount_delay=0.05)})
    file, replica = await rig.start_upload("f", "T", DATA)

    async def chunks():
        yield DATA

    await rig.context.driver.put(rig.store("T"), file.path(replica), len(DATA), chunks)
    async with rig.running(verifier):
        assert (await listed(rig)).name != file.path(replica).rpartition("/")[2]


@pytest.mark.parametrize("size", ["1MiB", "1B"], ids=["small", "large"])
@pytest.mark.parametrize("power_cut", [False, True])
async def test_a_sole_upload_is_listed_only_once_it_has_settled_and_been_read(start, power_cut, size):
    rig = await start()
    await rig.set("verify.read_directly", size)
    await rig.change("A", settling=timedelta(seconds=2))
    file, replica, _ = await written(rig)
    after = await rig.checker.claimed(file, replica, None)
    [copy] = after.at(replica.store, ReplicaState.ARCHIVING)
    assert not after.available
    for path in rig.files_at("A") if power_cut else ():
        rot(path)
    async with rig.running(verifier):
        await rig.until("SELECT count(*) = 0 FROM replicas WHERE state = 'archiving'")
    after = await rig.file("f")
    if power_cut:
        assert after.lost and "replica.uploaded" not in await kinds(rig)
    else:
        assert after.available[0].verified_at - copy.read_at >= timedelta(seconds=2)
        assert await kinds(rig) == ["replica.written", "replica.uploaded"]


def rot(path):
    """The store goes on giving the checksum that it had."""
    status = path.stat()
    path.write_bytes(bytes(status.st_size))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


async def test_an_upload_of_a_file_that_is_safe_elsewhere_need_not_settle(start):
    rig = await start()
    await rig.change("B", settling=timedelta(hours=1))
    await rig.upload("f", "A")
    assert len((await rig.upload("f", "B")).available) == 2


async def test_uploads_leave_room_for_their_copies(start):
    rig = await start()
    await rig.change("A", capacity=500)
    await rig.start_upload("first", "A", bytes(200))
    with pytest.raises(UnsupportedOperation, match="copied within its store"):
        await rig.start_upload("second", "A", bytes(51))
    await rig.start_upload("second", "A", bytes(50))


async def test_repeats_at_a_store_that_is_down_use_up_no_attempts(start):
    rig = await start()
    await rig.start_upload("f", "A", DATA)
    both = health.Direction.READING | health.Direction.WRITING
    await rig.db.run(lambda tx: health.trip(tx, rig.store("A").id, both, "silent"))
    await rig.db.refresh_grid()
    with pytest.raises(UnsupportedOperation, match="not answering"):
        await rig.start_upload("f", "A", DATA)
    assert len((await rig.file("f")).replicas) == 1


def calling(rig):
    """A call to the API by the rig's account."""
    shared = {}

    async def write(work, at=0):
        return await rig.db.run(work)

    call = Mock(
        author=rig.author, grid=rig.db.grid, context=rig.context, read=lambda work, at=0: rig.db.read(work), write=write
    )
    call.caller.id, call.caller.person, call.refused_early, call.numbered_try = 1, None, False, None
    call.shared = lambda make, at=0: shared.get(make) or shared.setdefault(make, make(rig.context))
    return call


async def tickets_for(rig, data=b"a", times=1, **options):
    """The outcomes of a program's starts of one file."""

    async def each(_, wanted):
        return await rig.db.run(lambda tx: uploads.start(tx, list(wanted)))

    wanted = routes.NewFile(did="t:f", bytes=len(data), adler32=f"{zlib.adler32(data):08x}")
    body, call = routes.Starting(store="A", files=[wanted], **options), calling(rig)
    with patch.object(upload_places, "_start", each):
        return [only(await routes.start_uploads(call, body)) for _ in range(times)]


async def repeated_while_down(rig, times, **options):
    both = health.Direction.READING | health.Direction.WRITING
    await rig.db.run(lambda tx: health.trip(tx, rig.store("A").id, both, "silent"))
    await rig.db.refresh_grid()
    return await tickets_for(rig, times=times, **options)


async def test_each_repeat_at_a_store_that_is_down_gets_a_new_path_in_place_of_the_last(start):
    tickets = await repeated_while_down(rig := await start(), uploads.MOST_OPEN + 1)
    paths = [one.url.partition("?")[0].removeprefix(rig.store("A").url) for one in tickets]
    assert len(set(paths)) == len(tickets) and len((await rig.file("f")).replicas) == uploads.MOST_WHILE_DOWN
    kept = set(map((file := await rig.file("f")).path, file.replicas))
    assert set(await rig.value("SELECT array_agg(path) FROM loose_paths")) >= set(paths) - kept and paths[-1] in kept


async def test_a_second_job_leaves_the_first_its_path_at_a_store_that_only_counts_as_down(start):
    rig = await start()
    _, first = await rig.start_upload("f", "A", b"a")
    await repeated_while_down(rig, 1)
    assert (await rig.file("f")).still(first)


async def test_a_look_at_a_try_that_has_been_replaced_does_not_end_its_repeat(start, monkeypatch):
    monkeypatch.setattr(uploads, "MOST_WHILE_DOWN", 1)
    rig = await start()
    file, seen = await rig.start_upload("f", "A", b"a")
    await repeated_while_down(rig, 1)
    [repeat] = (await rig.fail_upload(file, seen)).at(seen.store, ReplicaState.UPLOADING)
    assert not (await rig.fail_upload(file, repeat)).still(repeat)


async def test_a_repeated_upload_gets_a_new_path_at_a_store_that_is_nearly_full(start):
    rig = await start()
    await rig.change("A", capacity=10)
    assert len({one.url.partition("?")[0] for one in await tickets_for(rig, b"a", times=2)}) == 2
    assert len((await rig.file("f")).replicas) == 1


async def test_a_try_is_replaced_only_once_its_job_has_gone_silent(start, monkeypatch):
    monkeypatch.setattr(upload_places, "HOLD", timedelta())
    monkeypatch.setattr(attempts, "HOLD", timedelta(minutes=10))
    rig = await start()
    await rig.change("A", capacity=10)
    assert only(await tickets_for(rig)).held
    await rig.advance(timedelta(minutes=1))
    first = only((file := await rig.file("f")).replicas)
    await rig.step(file, first, attempts.Sending())
    refused = only(await tickets_for(rig))
    assert refused.error and refused.error.details["contended"] and (await rig.file("f")).still(first)
    await rig.advance(timedelta(minutes=11))
    assert only(await tickets_for(rig)).url and not (await rig.file("f")).still(first)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="parallel-repeats-pass-capacity")
async def test_no_more_urls_can_be_written_than_a_store_has_room_for(start):
    rig = await start()
    await rig.change("A", capacity=10)
    first = only(await tickets_for(rig))
    await rig.advance(timedelta(minutes=1))
    assert not (first.url and only(await tickets_for(rig)).url)


async def test_a_live_job_holds_up_no_other_while_there_is_room_for_both(start, monkeypatch):
    monkeypatch.setattr(upload_places, "HOLD", timedelta())
    monkeypatch.setattr("kestrel.decisions.uploads.uploading.HOLD", timedelta(minutes=10))
    rig = await start()
    await rig.change("A", capacity=10**9)
    first, second = await tickets_for(rig, times=2)
    assert first.held and second.url and len((await rig.file("f")).replicas) == 2


async def test_a_program_may_ask_for_no_further_url_at_a_store_that_is_down(start):
    first, second = await repeated_while_down(await start(), 2, unless_down=True)
    assert first.url and second.error.details["store_silent"]


async def test_the_failure_of_a_file_that_never_arrived_is_told_with_its_name(start):
    rig = await start()
    file, replica = await rig.start_upload("f", "A", DATA)
    await rig.fail_upload(file, replica, "it is missing")
    assert await rig.value("SELECT detail FROM events WHERE kind = 'upload.failed'") == "t:f: it is missing"


async def test_an_upload_that_the_verifier_finishes_while_its_claim_is_checked_has_arrived(start):
    rig = await start()
    file, replica, path = await written(rig)
    async with rig.running(verifier, reaper):
        await rig.checker.claimed(file, replica, None)
        await eventually(AsyncMock(side_effect=lambda: not path.exists()))
    assert (await rig.checker.claimed(file, replica, None)).verified(replica.store)
