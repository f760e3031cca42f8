"""An upload ends, one way or the other, and is never called safe before it is."""

import asyncio
import time
from contextlib import nullcontext
from datetime import timedelta
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec import structs

from kestrel.api.routes.copies import rucio_uploads
from kestrel.api.routes.copies import uploads as routes
from kestrel.catalogue.copies import space
from kestrel.catalogue.erasure import restore
from kestrel.catalogue.lifecycle import replicas, uploads
from kestrel.daemons import reaper, verifier
from kestrel.decisions.files import transitions
from kestrel.decisions.files.transitions import is_safe
from kestrel.decisions.uploads import attempts
from kestrel.decisions.uploads.attempts import Promised
from kestrel.model.errors import FileConsistencyMismatch, ServiceUnavailable, UnsupportedOperation
from kestrel.model.files import ReplicaState
from kestrel.model.tasks import STUCK_AFTER, Later
from kestrel.standin.spec import TapeSpec
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.tape import Locality
from kestrel.storage.webdav.driver import WebDav
from kestrel.verification import sealing as copying
from kestrel.verification.md5s import Md5s
from kestrel.verification.tape import Localities
from tests.support.rig import did, eventually, only
from tests.transfers.test_upload_copies import DATA, answered_pending, listed, refuse, rot, written


async def unclaimed(rig, file, store="A", attempts=0):
    await rig.checker.unclaimed(Mock(store=rig.store(store).id, attempts=attempts, since=file.seen_at), file.id)


async def lose(rig):
    file = await rig.upload("f", "B", DATA)
    rig.files_at("B")[0].unlink()
    await rig.db.run(lambda tx: replicas.declare_bad(tx, [(file.id, rig.store("B").id)], "gone", None))


async def test_an_uploads_copy_is_kept_while_its_store_sums_it(start, monkeypatch):
    rig = await start()
    await rig.upload("f", "B", DATA)
    monkeypatch.setattr(attempts, "LEASE", timedelta(seconds=3))
    file, replica, _ = await written(rig)
    check = rig.context.driver.check

    async def slow(*arguments, **options):
        await asyncio.sleep(7)
        return await check(*arguments, **options)

    rig.context.driver.check = slow
    async with rig.running(reaper, verifier):
        assert len((await rig.checker.claimed(file, replica, None)).available) == 2
    assert len(rig.events("A")) == 1


async def test_the_tasks_that_piled_up_for_one_upload_ask_its_store_no_more_than_one_does(start):
    rig, requests = await start(), []
    opened = [(await rig.start_upload(name, "A", DATA))[0] for name in ("once", "often")]
    await rig.advance(timedelta(days=1))
    rig.context.driver.describe = describe = Mock(wraps=rig.context.driver.describe)
    for file, tasks in zip(opened, (1, 6), strict=True):
        describe.reset_mock()
        await asyncio.gather(*(unclaimed(rig, file) for _ in range(tasks)))
        requests.append(describe.call_count)
    assert requests[0] == requests[1] > 0
    assert await rig.value("SELECT count(*) FROM dids WHERE state = 'abandoned'") == 2


async def test_a_rescued_copy_settles_before_it_is_listed(start):
    rig = await start()
    file, replica, _ = await written(rig)
    await rig.checker.claimed(file, replica, None)
    await rig.change("A", settling=timedelta(hours=1))
    (await listed(rig)).unlink()
    await rig.db.run(lambda tx: replicas.declare_bad(tx, [(file.id, replica.store)], "gone", None))
    async with rig.running(verifier):
        await rig.until("SELECT count(*) > 0 FROM replicas WHERE state IN ('archiving', 'available')")
        assert not (await rig.file("f")).available
        await rig.change("A", settling=timedelta())
        assert (await listed(rig)).read_bytes() == DATA


async def test_a_lost_file_is_not_written_off_while_its_new_upload_is_pending(start):
    rig = await start()
    await lose(rig)
    file, replica, own = await written(rig)
    await answered_pending(rig, file, replica)
    own.write_bytes(DATA[:3])
    assert "that upload is pending" in (await rig.write_off("f"))[0].message


async def test_an_upload_is_not_copied_while_its_store_is_closed_for_writing(start):
    rig = await start()
    file, replica, own = await written(rig)
    await rig.change("A", can_write=False)
    with pytest.raises(Later, match="not open for writing"):
        await rig.checker.claimed(file, replica, None)
    assert rig.files_at("A") == [own]
    await rig.change("A", can_write=True)
    assert (await rig.checker.claimed(file, replica, None)).available


@pytest.mark.parametrize("left", [None, b""], ids=["missing before any try", "cut short after one"])
async def test_a_pending_upload_that_a_power_cut_takes_is_a_lost_file(start, monkeypatch, left):
    rig = await start()
    await rig.set("upload.window", "1s")
    file, replica, own = await written(rig)
    if left is None:
        monkeypatch.setattr(Md5s, "fault", refuse)
    monkeypatch.setattr(WebDav, "copy", refuse)
    with pytest.raises(StorageError):
        await rig.checker.claimed(file, replica, None)
    await answered_pending(rig, file, replica)
    own.unlink() if left is None else own.write_bytes(left)
    await asyncio.sleep(1.1)
    await unclaimed(rig, file)
    assert (await rig.file("f")).lost


async def test_a_pending_upload_that_is_taken_before_it_was_ever_seen_is_a_lost_file(start):
    rig = await start()
    await rig.set("upload.window", "1s")
    file, replica, own = await written(rig)
    await rig.step(file, replica, Promised(written=True))
    own.unlink()
    await asyncio.sleep(1.1)
    await unclaimed(rig, file)
    assert await rig.value("SELECT state::text FROM dids") == "registered"


@pytest.mark.parametrize(
    ("data", "looker"),
    [
        pytest.param(DATA[::-1], "verifier", id="other bytes"),
        pytest.param(DATA[::-1], "claim", id="at a second claim"),
        pytest.param(DATA[::-1], "owner", id="as its owner starts anew"),
        pytest.param(DATA + b"more", "owner", id="more bytes"),
        pytest.param(DATA[1:], "owner", id="fewer bytes"),
    ],
)
async def test_a_writers_word_does_not_make_other_bytes_keep_the_name(start, data, looker):
    rig = await start()
    file, replica, _ = await written(rig, data=data)
    file = await rig.step(file, replica, Promised(written=True))
    if looker == "verifier":
        await unclaimed(rig, file)
    elif looker == "owner":
        assert await rig.checker.give_up(file, None)
    else:
        with pytest.raises(FileConsistencyMismatch):
            await rig.checker.claimed(file, file.still(replica), None)
    assert (await rig.upload("f", "A", data)).available


@pytest.mark.parametrize("order", [1, -1])
async def test_other_bytes_in_an_upload_that_was_once_seen_right_make_a_lost_file(start, order):
    rig = await start()
    file, replica, _ = await written(rig, data=DATA[::-1])
    for event in (Promised(written=True), attempts.SeenRight())[::order]:
        await rig.step(file, replica, event)
    await unclaimed(rig, file)
    assert (await rig.file("f")).lost


async def test_an_upload_that_its_store_can_never_copy_ends_and_keeps_its_bytes(start, monkeypatch):
    rig = await start()
    await rig.set("upload.window", "1s")
    file, replica, own = await written(rig)
    await answered_pending(rig, file, replica)
    with monkeypatch.context() as patch:
        patch.setattr(WebDav, "copy", refuse)
        patch.setattr(WebDav, "put", refuse)
        with pytest.raises(StorageError):
            await unclaimed(rig, file, attempts=STUCK_AFTER)
        await rig.set("verify.patience", "1s")
        await asyncio.sleep(2.1)
        await unclaimed(rig, file, attempts=STUCK_AFTER)
    assert (await rig.file("f")).lost and own.exists()
    async with rig.running(verifier):
        assert (await listed(rig)).read_bytes() == DATA


@pytest.mark.parametrize("pending", [False, True])
async def test_an_upload_with_no_room_for_its_copy_fails_and_goes_unless_it_is_pending(start, monkeypatch, pending):
    rig = await start()
    monkeypatch.setattr(WebDav, "copy", AsyncMock(side_effect=StorageError("No space", store=1, kind=Failure.FULL)))
    file, replica, own = await written(rig)
    if pending:
        with pytest.raises(StorageError):
            await rig.checker.claimed(*await answered_pending(rig, file, replica), None)
        return
    with pytest.raises(FileConsistencyMismatch, match="no room"):
        await rig.checker.claimed(file, replica, None)
    async with rig.running(reaper):
        await rig.until_true(lambda: not own.exists())


@pytest.mark.parametrize("data", [DATA, DATA[::-1]], ids=["for its MD5", "for a wrong checksum"])
async def test_a_claim_leaves_the_reading_of_a_large_upload_to_the_verifier(start, monkeypatch, data):
    rig = await start()
    monkeypatch.setattr(copying, "LARGEST_CARRIED", 1)
    file, replica, _ = await written(rig, data=data)
    with pytest.raises(Later, match="the verifier's work"):
        await rig.checker.claimed(file, replica, None)
    await answered_pending(rig, file, replica)
    await unclaimed(rig, file)
    assert await rig.value("SELECT max(kind) FROM events WHERE kind LIKE '%upload%'") == (
        "replica.uploaded" if data == DATA else "upload.failed"
    )


async def test_a_repeat_joins_an_upload_that_is_being_copied(start):
    rig = await start()
    file, replica, _ = await written(rig)
    file, replica = await answered_pending(rig, file, replica)
    replica = (await rig.step(file, replica, attempts.CopyBegun(transitions.new_incarnation(file)))).still(replica)
    again = uploads.Upload(did("f"), file.bytes, file.adler32, "A", rig.author, may_join=True)
    attempt = only(await rig.db.run(lambda tx: uploads.start(tx, [again])))
    assert attempt.replica == replica and not attempt.is_to_be_written


async def test_a_first_upload_that_never_arrives_holds_its_rule_up_only_for_its_window(start):
    rig = await start()
    await rig.set("upload.window", "1s")
    await rig.create("set")
    rule = await rig.add_rule("set", "A")
    file, _ = await rig.start_upload("f", "A", DATA, "set")
    await rig.evaluate()
    assert (await rig.progress(rule)).state == "REPLICATING"
    await asyncio.sleep(1.1)
    await unclaimed(rig, file)
    await rig.evaluate()
    assert (await rig.progress(rule)).state == "OK"


async def a_try(rig, file, replica):
    wanted = replicas.Scratch(file.id, replica.store, timedelta(), rescue=True)
    return only(await rig.db.run(lambda tx: replicas.begin_scratch(tx, [wanted])))


@pytest.mark.parametrize("copying", [True, False])
async def test_an_upload_that_was_open_at_a_restore_is_never_given_up(start, copying):
    """The catalogue that was replaced went on to list its copy, and to delete the client's path."""
    rig = await start()
    await rig.set("upload.window", "1h" if copying else "1s")
    file, replica = await rig.start_upload("f", "A", DATA)
    if copying:
        rig.sites["A"].plant(file.path(file.sealed(replica)), DATA)
    await rig.db.run(restore.pause_deletion)
    await rig.db.refresh_grid()
    await asyncio.sleep(1.1)
    await unclaimed(rig, file)
    assert (await listed(rig)).read_bytes() == DATA if copying else (await rig.file("f")).lost


async def test_a_rescue_does_not_rest_for_the_tries_of_the_upload(start):
    rig = await start()
    file, replica, _ = await written(rig)
    file, replica = await answered_pending(rig, file, replica)
    for _ in range(7):
        await a_try(rig, file, replica)
    await rig.fail_upload(file, replica, "a garbled read", sure=False)
    await verifier.Verifier(rig.context).rescue(Mock(store=replica.store), file.id)
    assert (await rig.file("f")).available


async def test_a_claim_makes_no_try_at_an_upload_that_has_left_a_tapes_buffer(start):
    rig = await start(T={"tape": TapeSpec(archive_delay=0.05, mount_delay=0.05)})
    file, replica = await rig.start_upload("f", "T", DATA)

    async def chunks():
        yield DATA

    async def left_the_buffer():
        return await Localities(rig.context)(file, replica) is Locality.TAPE

    await rig.context.driver.put(rig.store("T"), file.path(replica), len(DATA), chunks)
    await eventually(left_the_buffer)
    with pytest.raises((Later, StorageError)):
        await rig.checker.claimed(file, replica, None)
    [after] = (await rig.file("f")).replicas
    assert after.incarnation == replica.incarnation and not after.attempt.tries


async def test_an_attempt_is_not_confirmed_by_another_file_with_its_id(start, monkeypatch):
    """As a restore gives one out again."""
    rig = await start()
    file, replica = await rig.start_upload("f", "A", DATA)
    attempt = routes.attempt_id(file, replica)
    file = await rig.arrive(file, replica, DATA)
    for name, state in {"f": "available", "other": "failed"}.items():
        monkeypatch.setattr(routes, "_FINISHING", Mock(one=AsyncMock(return_value=structs.replace(file, name=name))))
        assert (
            await routes._finish(Mock(caller=Mock(id=file.owner)), routes.Finishing(attempts=[attempt]), attempt)
        ).state == state


async def free(rig):
    return (await rig.db.run(lambda tx: space.hold_room(tx, {rig.store("A").id: 0})))[rig.store("A").id]


async def test_an_upload_takes_its_size_twice_at_every_stage(start):
    rig = await start()
    await rig.change("A", capacity=100, settling=timedelta(hours=1))
    file, replica, _ = await written(rig)
    seen, copy = [await free(rig)], rig.context.driver.seal

    async def watched(*arguments, **options):
        seen.append(await free(rig))
        await copy(*arguments, **options)

    rig.context.driver.seal = watched
    await rig.checker.claimed(file, replica, None)
    assert [*seen, await free(rig)] == [100 - 2 * len(DATA)] * 3


async def test_uploads_that_start_at_once_take_no_more_room_than_there_is(start):
    rig = await start()
    await rig.change("A", capacity=600)
    started = await asyncio.gather(
        *(rig.start_upload(f"f{n}", "A", bytes(100)) for n in range(20)), return_exceptions=True
    )
    assert sum(isinstance(one, UnsupportedOperation) for one in started) == 17 and await free(rig) == 0


async def test_an_upload_that_a_lock_pays_for_still_needs_room(start):
    rig = await start()
    await rig.upload("f", "B", DATA)
    await rig.add_rule("f", "A")
    await rig.evaluate()
    await rig.change("A", capacity=len(DATA))
    with pytest.raises(UnsupportedOperation, match="copied within its store"):
        await rig.start_upload("f", "A", DATA)


async def claim_by_rucio(rig, monkeypatch, file, check):
    async def note(_, step):
        return await rig.step(file, step.replica, step.event)

    async def look(*_):
        return await rig.file("f")

    monkeypatch.setattr(rucio_uploads, "STEPS", Mock(one=note))
    monkeypatch.setattr(rucio_uploads, "FILES", Mock(one=look))
    call = Mock(
        shared=lambda *_: Mock(check=check),
        context=rig.context,
        read=lambda work, at: rig.db.read(work),
        read_at=time.monotonic(),
        request=Mock(headers={}),
    )
    await rucio_uploads._await_safety(call, rig.store("A"), *await rucio_uploads._checked(call, rig.store("A"), file))


async def test_a_claim_by_rucios_client_that_the_store_leaves_open_is_pending_and_no_success(start, monkeypatch):
    rig = await start()
    file, replica, _ = await written(rig)
    monkeypatch.setattr(rucio_uploads, "RUCIOS_PATIENCE", 0.5)
    with pytest.raises(ServiceUnavailable, match="Keep your own copy"):
        await claim_by_rucio(rig, monkeypatch, file, AsyncMock(return_value=None))
    assert (await rig.file("f")).still(replica).pending


@pytest.mark.parametrize("power_cut", [False, True])
async def test_rucios_client_is_answered_only_once_its_upload_has_settled(start, monkeypatch, power_cut):
    rig = await start()
    await rig.change("A", settling=timedelta(seconds=1))
    file, replica, _ = await written(rig)
    claim = asyncio.create_task(claim_by_rucio(rig, monkeypatch, file, rig.checker.claimed))

    async def copied():
        return (await rig.file("f")).at(replica.store, ReplicaState.ARCHIVING)

    await eventually(copied)
    for path in rig.files_at("A") if power_cut else ():
        rot(path)
    async with rig.running(verifier):
        [answer] = await asyncio.gather(claim, return_exceptions=True)
        after = await rig.file("f")
    assert isinstance(answer, FileConsistencyMismatch) if power_cut else answer is None and after.available


@pytest.mark.parametrize("damage", [None, rot, lambda path: path.write_bytes(b"x")], ids=["none", "rot", "cut"])
async def test_an_upload_in_a_tapes_buffer_is_safe_only_once_it_has_been_read_after_its_settling(start, damage):
    rig = await start(T={"tape": TapeSpec(archive_delay=600, mount_delay=0.05)})
    await rig.change("T", settling=timedelta(seconds=1))
    file, replica = await rig.start_upload("f", "T", DATA)

    async def chunks():
        yield DATA

    async def judged():
        now = await rig.file("f")
        return now.lost or is_safe(now, rig.store("T"))

    await rig.context.driver.put(rig.store("T"), file.path(replica), len(DATA), chunks)
    await rig.checker.claimed(file, replica, None)
    for path in rig.files_at("T") if damage else ():
        damage(path)
    await asyncio.sleep(1.1)
    assert not await judged()
    async with rig.running(verifier):
        await eventually(judged)
    assert is_safe(await rig.file("f"), rig.store("T")) == (not damage)


async def test_a_pending_upload_waits_for_as_long_as_its_store_is_closed_for_writing(start):
    rig = await start()
    await rig.set("upload.window", "1s")
    await rig.set("verify.patience", "1s")
    file, replica, _ = await written(rig)
    file, replica = await answered_pending(rig, file, replica)
    await rig.change("A", can_write=False)
    await asyncio.sleep(2.1)
    with pytest.raises(Later, match="not open for writing"):
        await unclaimed(rig, file, attempts=STUCK_AFTER)
    assert (await rig.file("f")).still(replica)


async def test_a_rescue_writes_nothing_while_its_store_is_closed_for_writing(start):
    rig = await start()
    file, replica, own = await written(rig)
    file, replica = await answered_pending(rig, file, replica)
    await rig.fail_upload(file, replica, "garbled", sure=False)
    await rig.change("A", can_write=False)
    with pytest.raises(Later, match="not open for writing"):
        await verifier.Verifier(rig.context).rescue(Mock(store=replica.store), file.id)
    assert rig.files_at("A") == [own]
    await rig.change("A", can_write=True)
    await verifier.Verifier(rig.context).rescue(Mock(store=replica.store), file.id)
    assert (await rig.file("f")).available


async def test_uploads_that_replace_bad_replicas_overdraw_by_one_file_at_most(start):
    rig = await start()
    names = [f"f{n}" for n in range(8)]
    bad = [((await rig.upload(name, "A", bytes(100))).id, rig.store("A").id) for name in names]
    for name in names:
        await rig.add_rule(name, "A")
    await rig.evaluate()
    await rig.db.run(lambda tx: replicas.declare_bad(tx, bad, "rotten", None))
    await rig.change("A", capacity=10_000)
    await rig.change("A", capacity=10_000 - await free(rig) + 200)
    started = await asyncio.gather(*(rig.start_upload(one, "A", bytes(100)) for one in names), return_exceptions=True)
    assert sum(isinstance(one, UnsupportedOperation) for one in started) == 6 and await free(rig) == -200


@pytest.mark.parametrize("spoilt", [False, True])
async def test_an_upload_that_failed_in_the_buffer_is_rescued_from_tape_only_once_it_is_read(start, spoilt):
    rig = await start(T={"tape": TapeSpec(archive_delay=600, mount_delay=0.05)})
    file, replica = await rig.start_upload("f", "T", DATA)

    async def chunks():
        yield DATA

    await rig.context.driver.put(rig.store("T"), file.path(replica), len(DATA), chunks)
    [copy] = (await rig.checker.claimed(file, replica, None)).verified(replica.store)
    await rig.db.run(lambda tx: replicas.record(tx, [replicas.Observation(file.id, copy, replicas.Verdict.FAULTY)]))
    for path in rig.files_at("T") if spoilt else ():
        rot(path)
    rescuer = verifier.Verifier(rig.context)
    rescuer._locality = rescuer._proven_locality = AsyncMock(return_value=Locality.DISK_AND_TAPE)
    with pytest.raises(Later, match="No good bytes") if spoilt else nullcontext():
        await rescuer.rescue(Mock(store=replica.store, since=file.seen_at), file.id)
    assert bool((await rig.file("f")).available) != spoilt


@pytest.mark.parametrize(
    ("token", "left", "dataset", "ends"),
    [("a.b.c", 1, None, True), ("a.b.c", 3600, None, False), ("ours", 1, None, False), ("a.b.c", 1, "set", True)],
)
async def test_rucios_wait_ends_while_an_issuers_token_can_still_attach(start, token, left, dataset, ends):
    rig = await start()
    await rig.fill("set", "B", 1)
    await rig.change("A", settling=timedelta(hours=1))
    file, replica = await rig.start_upload("f", "A", b"x", dataset)
    file = await rig.step(file, replica, Promised(written=True))
    call = Mock(context=rig.context, read_at=time.monotonic(), caller=Mock(id=file.owner))
    call.request = Mock(method="PUT", headers={b"x-rucio-auth-token": token.encode()})
    call.signed_in.expires_at = time.monotonic() + left
    call.require_caller.side_effect = InterruptedError("It has begun to wait.")
    with pytest.raises(UnsupportedOperation if ends else InterruptedError):
        await rucio_uploads._await_safety(call, rig.store("A"), file)


async def test_rucios_wait_goes_on_if_the_token_outlasts_the_settling(start):
    rig = await start()
    await rig.fill("set", "B", 1)
    await rig.change("A", settling=timedelta(seconds=2))
    file, replica = await rig.start_upload("f", "A", b"x", None)
    file = await rig.step(file, replica, Promised(written=True))
    call = Mock(context=rig.context, read_at=time.monotonic(), caller=Mock(id=file.owner))
    call.request = Mock(method="PUT", headers={b"x-rucio-auth-token": b"a.b.c"})
    call.signed_in.expires_at = time.monotonic() + 19
    call.require_caller.side_effect = InterruptedError("It has begun to wait.")
    with pytest.raises(InterruptedError):
        await rucio_uploads._await_safety(call, rig.store("A"), file)
