"""A file is written off only if each of its remains is known to have no good bytes. The rescue looks for those."""

import asyncio
import os
from contextlib import nullcontext, suppress
from unittest.mock import AsyncMock, Mock

import pytest

from kestrel.api import merging
from kestrel.api.call import Call
from kestrel.api.routes.grid.audit import WritingOff, write_off
from kestrel.catalogue.admin import drain_reports, draining
from kestrel.catalogue.db.connections import BORROWER, Loan
from kestrel.catalogue.grid import stores
from kestrel.catalogue.lifecycle import lost_files, replicas, uploads
from kestrel.catalogue.names.dids import Author
from kestrel.daemons import evaluator, expirer, reaper
from kestrel.daemons.verifier import Verifier
from kestrel.model.errors import DataIdentifierNotFound
from kestrel.model.files import ReplicaState
from kestrel.model.tasks import Later
from kestrel.standin.faults import set_fault
from kestrel.standin.spec import TapeSpec
from kestrel.storage.errors import Failure, OffMarker, StorageError
from kestrel.storage.tape import Locality
from kestrel.storage.webdav.driver import WebDav
from kestrel.storage.webdav.tape import TapeApi
from kestrel.verification.remains import as_listed, remains_of
from tests.support.rig import did, eventually, running_rig
from tests.support.trust import Doubts

LARGE = os.urandom(3000)


@pytest.fixture
async def rig(database_url, tmp_path):
    stores = {"A": {}, "B": {}, "T": {"tape": TapeSpec(archive_delay=0.1)}, "U": {"tape": TapeSpec(archive_delay=0.1)}}
    async with running_rig(database_url, tmp_path, stores) as rig:
        await rig.set("verify.read_directly", "1kB")
        yield rig
        assert await rig.breaches() == []


async def step(rig, work, store, name="f"):
    """One try of a task of the verifier's."""
    file = await rig.file(name)
    with suppress(Later):
        await work(Doubts(rig).task("rescue", store, file), file.id)
    return await rig.file(name)


async def declare_bad(rig, store):
    file = await rig.file("f")
    await rig.db.run(lambda tx: replicas.declare_bad(tx, [(file.id, rig.store(store).id)], "a slip", None))


async def lost_long_ago(rig, audit, store):
    await declare_bad(rig, store)
    await audit.sql("UPDATE losses SET found_at = found_at - interval '9 days'")


async def refusal(rig):
    [error] = await rig.write_off("f")
    return error and error.message


async def drain(rig, store, *, dead):
    await rig.db.run(lambda tx: draining.start(tx, store, None, move_rules=True, dead=dead))
    await rig.db.refresh_grid()


def rot(path):
    """Behind its cached checksum."""
    before = path.stat()
    path.write_bytes(bytes(before.st_size))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.mark.parametrize("kind", ["other", "xrootd"])
async def test_not_found_at_a_cluster_permits_a_write_off_only_once_it_has_lasted(rig, kind):
    await Doubts(rig).state_kind("A", kind)
    await rig.upload("f", "A")
    set_fault(rig.sites["A"].state, "server-away")
    await declare_bad(rig, "A")
    assert "may not be lost" in await refusal(rig)
    await rig.set("verify.patience", "0s")
    assert not await refusal(rig)


@pytest.mark.parametrize("looked", [False, True])
async def test_a_file_that_is_unlisted_after_the_look_is_not_written_off(rig, looked):
    await rig.upload("f", "A")
    if looked:
        await declare_bad(rig, "A")
        rig.on_disk("f")["A"].unlink()
    [listed] = await rig.db.read(lambda tx: as_listed(tx, [([did("f")], rig.author)]))
    remains = await remains_of(rig.context, listed)
    await rig.upload("f", "A")
    await declare_bad(rig, "A")
    [error] = await rig.db.run(lambda tx: lost_files.write_off(tx, [did("f")], rig.author, remains))
    assert "may not be lost" in error.message


async def test_a_stores_silence_permits_no_write_off_until_it_is_declared_dead(rig, audit):
    await rig.upload("f", "A")
    await lost_long_ago(rig, audit, "A")
    await rig.set("verify.patience", "0s")
    set_fault(rig.sites["A"].state, "down")
    assert "does not answer" in await refusal(rig)
    await drain(rig, "A", dead=True)
    set_fault(rig.sites["A"].state, "ok")
    assert "has its bytes" in await refusal(rig)
    set_fault(rig.sites["A"].state, "down")
    assert not await refusal(rig)


@pytest.mark.parametrize("dead", [False, True])
async def test_a_write_off_waits_for_no_turn_of_its_account_before_it_writes(rig, monkeypatch, dead):
    """Each wait is as long as another write's only one, and a try that runs out loses those that it has made."""
    monkeypatch.setattr(merging, "SHARED_FOR", None)
    await rig.upload("f", "A")
    await declare_bad(rig, "A")
    if dead:
        await drain(rig, "A", dead=True)
        set_fault(rig.sites["A"].state, "down")
    steps, call = [], Call(rig.context, {}, Mock(), Mock())
    call.caller = Mock(id=rig.author.account, admin=rig.author.admin, person=rig.author.person)
    call.write_once = lambda work: steps.append("write") or rig.db.run(work)
    token = BORROWER.set(lambda _: steps.append("turn") or nullcontext(Loan()))
    [outcome] = await write_off(call, WritingOff([str(did("f"))]))
    BORROWER.reset(token)
    assert steps[:2] == ["write", "turn"]
    assert (outcome.error is None) == dead


async def test_write_offs_that_share_a_read_each_get_only_their_own_lost_files(rig):
    for name in "fg":
        await rig.upload(name, "A")
    await declare_bad(rig, "A")
    f, g, stranger = did("f"), did("g"), Author(rig.author.account + 1000)
    asked = [([f, g, f, did("unknown")], rig.author), ([f], stranger), ([g], rig.author), ([], rig.author)]
    found = await rig.db.read(lambda tx: as_listed(tx, asked))
    assert [[file.did for file in listed.lost] for listed in found] == [[f], [], [], []]


async def test_a_tape_file_that_its_store_vouches_for_is_not_written_off(rig, audit):
    await rig.upload("f", "T")
    os.utime(rig.on_disk("f")["T"], (1, 1))
    await step(rig, Verifier(rig.context).confirm_on_tape, "T")
    await lost_long_ago(rig, audit, "T")
    set_fault(rig.sites["T"].state, "tape-api-down")
    assert "may not be lost" in await refusal(rig)


async def test_a_large_file_is_written_off_only_once_these_bytes_have_been_read(rig, audit):
    await rig.upload("f", "A", LARGE)
    rot(path := rig.on_disk("f")["A"])
    await lost_long_ago(rig, audit, "A")
    assert "yet to read" in await refusal(rig)
    await step(rig, Verifier(rig.context).rescue, "A")
    os.utime(path, (1, 1))  # The site has put something back.
    assert "yet to read" in await refusal(rig)
    await step(rig, Verifier(rig.context).rescue, "A")
    assert not await refusal(rig)


@pytest.mark.parametrize("data", [b"small", LARGE], ids=["small", "large"])
async def test_a_file_that_is_listed_and_never_served_can_be_written_off_in_the_end(rig, data):
    await Doubts(rig).state_kind("A", "dcache")
    await rig.upload("f", "A", data)
    set_fault(rig.sites["A"].state, "dead-disks")
    await declare_bad(rig, "A")
    await step(rig, Verifier(rig.context).rescue, "A")
    assert "may not be lost" in await refusal(rig)
    await rig.set("verify.patience", "0s")
    await step(rig, Verifier(rig.context).rescue, "A")
    assert not await refusal(rig)


@pytest.mark.parametrize(("trouble", "copies"), [("rotten", 0), ("corrupt", 2)])
async def test_a_rescue_from_deletion_does_not_fill_the_store(rig, monkeypatch, trouble, copies):
    async def copy_badly(*arguments):
        rig.sites["A"].plant(arguments[3], bytes(len(LARGE)))

    file = await Doubts(rig).leave_spare("f", "A", keep="B", data=LARGE)
    set_fault(rig.sites["A"].state, "down")
    with pytest.raises(StorageError):
        await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    set_fault(rig.sites["A"].state, "ok")
    await declare_bad(rig, "B")
    if trouble == "rotten":
        rot(rig.on_disk("f")["A"])
    else:
        monkeypatch.setattr(rig.context.driver, "copy", copy_badly)
    verifier = Verifier(rig.context)
    for _ in range(5):
        file = await step(rig, verifier.rescue, "A")
    assert file.lost and len(file.at(rig.store("A").id, ReplicaState.LEFTOVER)) == copies


async def test_a_dead_stores_unfinished_writes_end(rig):
    await rig.start_upload("open", "T", b"physics")
    file, replica = await rig.start_upload("pending", "T", b"physics")
    await rig.db.run(lambda tx: uploads.note_pending(tx, [(file.id, replica)]))
    await rig.upload("buffered", "T")
    set_fault(rig.sites["T"].state, "down")
    await drain(rig, "T", dead=True)

    async def done():
        return (await rig.db.read(lambda tx: drain_reports.report(tx, "T"))).done

    await draining.advance(rig.db)
    with pytest.raises(DataIdentifierNotFound):
        await rig.file("open")
    assert (await rig.file("pending")).lost and (await rig.file("buffered")).lost
    assert await rig.write_off("pending", "buffered") == [None, None]
    async with rig.running(expirer, evaluator):
        await eventually(done)


@pytest.mark.parametrize("sole", [False, True])
async def test_a_drain_does_not_wait_for_ever_for_what_failed_to_reach_tape(rig, sole):
    await rig.set("verify.archive_deadline", "0s")
    [stranded] = (await rig.upload("f", "T")).replicas
    os.utime(rig.on_disk("f")["T"], (2**32, 2**32))  # To a stand-in, it never reaches tape.
    if not sole:
        await rig.upload("f", "A")
    await drain(rig, "T", dead=False)

    async def given_up():
        return not (await step(rig, Verifier(rig.context).confirm_on_tape, "T")).still(stranded)

    await eventually(given_up, timeout=20)
    assert len((await rig.file("f")).at(stranded.store, ReplicaState.ARCHIVING)) == sole
    if not sole:
        async with rig.running(reaper):
            await rig.until_on_disk("f", "A")


async def test_a_dcache_that_says_tape_is_believed_only_of_a_file_that_is_online_too(rig, monkeypatch):
    await Doubts(rig).state_kind("T", "dcache")
    await rig.upload("f", "T")
    answer = Locality.TAPE

    async def localities(_, store, paths):
        return dict.fromkeys(paths, answer)

    monkeypatch.setattr(TapeApi, "localities", localities)
    verifier = Verifier(rig.context)
    for answer in (Locality.TAPE, Locality.DISK, Locality.TAPE, Locality.DISK_AND_TAPE):
        assert bool((await step(rig, verifier.confirm_on_tape, "T")).available) == (answer is Locality.DISK_AND_TAPE)


async def test_the_last_file_of_a_store_with_no_marker_can_be_written_off_in_the_end(rig, audit):
    await rig.upload("f", "A")
    await audit.sql("UPDATE stores SET marker = NULL WHERE name = 'A'")
    await rig.db.refresh_grid()
    rig.on_disk("f")["A"].unlink()
    await declare_bad(rig, "A")
    assert "may not be lost" in await refusal(rig)
    await rig.set("verify.patience", "0s")
    set_fault(rig.sites["A"].state, "unmounted")
    assert "may not be lost" in await refusal(rig)
    set_fault(rig.sites["A"].state, "ok")
    assert not await refusal(rig)


@pytest.mark.parametrize("online", [Locality.DISK, Locality.DISK_AND_TAPE])
async def test_a_file_adopted_at_a_dcache_is_no_witness_until_it_was_seen_online_and_on_tape(
    rig, audit, monkeypatch, online
):
    doubts, answer = Doubts(rig), Locality.TAPE

    async def localities(_, store, paths):
        return dict.fromkeys(paths, answer)

    async def spare_goes():
        file = await rig.file("f")
        with suppress(Later):
            await reaper.Reaper(rig.context).reap(doubts.task("reap", "A", file), file.id)
        return "A" not in rig.on_disk("f")

    monkeypatch.setattr(TapeApi, "localities", localities)
    await doubts.state_kind("T", "dcache")
    await rig.set("upload.keep", "0s")
    await rig.upload("f", "A", b"physics")
    (rig.sites["T"].root / "old").write_bytes(b"physics")
    await audit.register("f", "T", "old", b"physics")
    await rig.add_rule("f", "T")
    await rig.evaluate()
    assert not await spare_goes()
    verifier, file = Verifier(rig.context), await rig.file("f")
    with pytest.raises(Later, match="recalled"):
        await verifier.probe(doubts.task("probe", "T", file), file.id)
    answer = online
    await verifier.probe(doubts.task("probe", "T", file), file.id)
    answer = Locality.TAPE
    assert await spare_goes() == (online is Locality.DISK_AND_TAPE)
    assert bool((await rig.file("f")).at(rig.store("T").id, ReplicaState.BAD)) == (online is Locality.DISK)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="KL5-write-off-at-silent-store")
async def test_good_bytes_are_not_written_off_at_a_store_that_was_wrongly_declared_dead(rig, audit):
    await rig.upload("f", "A")
    await lost_long_ago(rig, audit, "A")
    await drain(rig, "A", dead=True)
    set_fault(rig.sites["A"].state, "down")
    assert await refusal(rig)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known-KL1-rotten-large-witnesses")
async def test_a_tape_copy_that_has_rotted_behind_its_checksum_is_no_witness(rig):
    doubts = Doubts(rig)
    await rig.upload("f", "T", LARGE)
    while not (await step(rig, Verifier(rig.context).confirm_on_tape, "T")).available:
        await asyncio.sleep(0.1)
    file = await doubts.leave_spare("f", "A", keep="T", data=LARGE)
    before = (path := rig.on_disk("f")["T"]).stat()
    path.write_bytes(bytes(len(LARGE)))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    with suppress(Later):
        await reaper.Reaper(rig.context).reap(doubts.task("reap", "A", file), file.id)
    assert "A" in rig.on_disk("f")


@pytest.mark.parametrize("data", [b"small", LARGE], ids=["small", "large"])
async def test_a_reading_that_belies_the_stores_checksum_permits_a_write_off_only_once_it_has_lasted(rig, audit, data):
    await rig.upload("f", "A", data)
    await lost_long_ago(rig, audit, "A")
    set_fault(rig.sites["A"].state, "corrupt")
    await step(rig, Verifier(rig.context).rescue, "A")
    assert "may not be lost" in (await refusal(rig) or "")
    await audit.sql("UPDATE absences SET rotten_since = rotten_since - interval '25 hours'")
    assert not await refusal(rig)


@pytest.mark.parametrize("dead", [False, True])
async def test_a_file_on_a_server_without_its_marker_is_never_written_off(rig, audit, monkeypatch, dead):
    await rig.upload("f", "A")
    await lost_long_ago(rig, audit, "A")
    if dead:
        await drain(rig, "A", dead=True)
    await rig.set("verify.patience", "0s")
    unmarked = OffMarker("It lacks its marker.", store=rig.store("A").id, kind=Failure.OTHER)
    monkeypatch.setattr(WebDav, "require_own_mount", AsyncMock(side_effect=unmarked))
    assert "a store still shows it" in (await refusal(rig) or "")


@pytest.mark.parametrize(("had_it", "kind"), [(True, "xrootd-cluster"), (False, "xrootd-cluster"), (True, "xrootd")])
async def test_nothing_is_written_off_while_a_server_has_lost_its_marker(rig, audit, had_it, kind):
    """Unless the store is no longer a cluster, so that nobody asks that server again."""
    await rig.upload("f", "A")
    await lost_long_ago(rig, audit, "A")
    await Doubts(rig).state_kind("A", kind)
    rig.on_disk("f")["A"].unlink()
    await rig.set("verify.patience", "0s")
    await audit.sql(f"UPDATE stores SET marked_at = '{{a/m}}', unmarked = '{{{'a' if had_it else 'b'}/m}}'")
    await rig.db.refresh_grid()
    assert bool(await refusal(rig)) == (had_it and kind == "xrootd-cluster")


async def test_nothing_is_written_off_at_a_failing_server_until_the_store_is_accepted(rig, audit, monkeypatch):
    await rig.upload("f", "A")
    await lost_long_ago(rig, audit, "A")
    await Doubts(rig).state_kind("A", "xrootd-cluster")
    await rig.set("verify.patience", "0s")
    await audit.sql("UPDATE stores SET marked_at = '{a/m}', unmarked = '{a/m}'")
    await rig.db.refresh_grid()
    failure = StorageError("It answered 500.", store=rig.store("A").id, kind=Failure.OTHER)
    monkeypatch.setattr(WebDav, "stat", AsyncMock(side_effect=failure))
    assert "may not be lost" in (await refusal(rig) or "")
    await rig.db.run(lambda tx: lost_files.accept_as_it_is(tx, rig.store("A")))
    await rig.db.refresh_grid()
    assert not await refusal(rig)


async def test_accepting_a_cluster_forgets_its_servers_and_no_late_roll_call_brings_them_back(rig, audit):
    store, marker = rig.store("A"), ".kestrel-old"
    await audit.sql(f"UPDATE stores SET marker = '{marker}', marked_at = '{{a/{marker}}}', unmarked = '{{b/{marker}}}'")
    await rig.db.run(lambda tx: lost_files.accept_as_it_is(tx, store))
    await rig.db.run(lambda tx: stores.note_servers(tx, store, marker, [], [f"a/{marker}"]))
    await rig.db.refresh_grid()
    assert not (rig.store("A").marker or rig.store("A").marked_at or rig.store("A").unmarked)
