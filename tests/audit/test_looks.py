"""What a store leaves in doubt lists, deletes and ends nothing."""

import asyncio
import os
from contextlib import contextmanager, nullcontext, suppress
from datetime import timedelta

import pytest

from kestrel.daemons import mover, reaper
from kestrel.daemons.verifier import Verifier
from kestrel.decisions.uploads.attempts import Promised
from kestrel.model.errors import DataIdentifierNotFound, UnsupportedOperation
from kestrel.model.files import ReplicaState
from kestrel.model.tasks import Later
from kestrel.net.client import _Connection
from kestrel.standin.faults import set_fault
from kestrel.storage.errors import StorageError
from kestrel.storage.webdav.driver import WebDav
from kestrel.verification.looks import Looks
from tests.audit.test_trust import spoil_cached_checksum
from tests.support.rig import eventually
from tests.support.trust import Doubts

DATA = b"physics"


@pytest.fixture
def doubts(rig):
    return Doubts(rig)


@contextmanager
def without_marker(rig, store):
    """To Kestrel, a bare mount point that can be written."""
    marker = rig.sites[store].root / rig.store(store).marker
    marker.rmdir()
    yield
    marker.mkdir()


@pytest.mark.parametrize("kind", ["standin", "storm"])
async def test_a_bare_mount_point_confirms_no_upload(rig, doubts, audit, kind):
    await doubts.state_kind("A", kind)
    rig.sites["A"].plant("old", DATA)
    with without_marker(rig, "A"):
        file, replica = await rig.start_upload("f", "A", DATA)
        rig.sites["A"].plant(file.path(replica), DATA)
        with pytest.raises(StorageError, match="mount"):
            await rig.checker.claimed(file, replica, None)
        with pytest.raises(StorageError, match="mount"):
            await rig.checker.unclaimed(doubts.task("upload", "A", file), file.id)
        with pytest.raises(UnsupportedOperation, match="mount"):
            await audit.register("g", "A", "old", DATA)
    assert not (await rig.file("f")).available


async def test_a_bare_mount_point_takes_no_copy(rig):
    await rig.upload("f", "A")
    await rig.add_rule("f", "B")
    await rig.evaluate()

    async def ended():
        return {one.state for one in (await rig.file("f")).replicas[1:]} - {ReplicaState.COPYING}

    with without_marker(rig, "B"):
        async with rig.running(mover):
            assert await eventually(ended) == {ReplicaState.LEFTOVER}


@pytest.mark.parametrize("size", [7, 3000])
async def test_a_bare_mount_point_bears_no_witness(rig, doubts, audit, size):
    """It may hold what was listed before the store had its marker."""
    await rig.set("verify.read_directly", "1kB")
    file = await doubts.leave_spare("f", "A", keep="B", data=os.urandom(size))
    await audit.sql("UPDATE stores SET marker_since = catalogue_now()")
    await rig.db.refresh_grid()
    with without_marker(rig, "B"), pytest.raises(Later):
        await reaper.Reaper(rig.context).reap(doubts.task("reap", "A", file), file.id)
    assert "A" in rig.on_disk("f")


async def test_a_bare_mount_point_lacks_a_witness_that_was_listed_beside_the_marker(rig, doubts, audit):
    file = await doubts.leave_spare("f", "A", keep="B")
    set_fault(rig.sites["B"].state, "bare")
    with pytest.raises(Later, match="lost its mount"):
        await reaper.Reaper(rig.context).reap(doubts.task("reap", "A", file), file.id)
    assert "A" in rig.on_disk("f") and not await audit.sql("SELECT FROM tasks WHERE job = 'probe'")


@pytest.fixture(params=["in lists", "alone"])
def two_doors(rig, monkeypatch, request):
    """Every other connection leads to a door that has lost its mount."""
    begin, headed, doors = _Connection.begin, _Connection.on_headers_complete, {}
    monkeypatch.setattr("kestrel.storage.webdav.mounts.LONGEST_TURN", 0)  # So that more than one is opened.
    monkeypatch.setattr("kestrel.storage.webdav.lists.Lists.avoids", lambda *_: request.param == "alone")

    def asked(connection, sent):
        text = sent.text
        if doors.setdefault(connection, len(doors) % 2) and text.startswith(b"DELETE"):
            sent.text = text.replace(b"DELETE", b"PROPFIND", 1)
        begun = begin(connection, sent)
        sent.text = text  # It may be sent again, through the other door.
        return begun

    def answered(connection):
        headed(connection)
        if doors.get(connection):
            connection.message.status = 404

    def open_both():
        monkeypatch.setattr(_Connection, "begin", asked)
        monkeypatch.setattr(_Connection, "on_headers_complete", answered)

    return open_both


async def test_a_door_that_has_lost_its_mount_makes_no_file_lost(rig, doubts, two_doors):
    await doubts.state_kind("A", "storm")
    sole = [await rig.upload(f"f{number}", "A") for number in range(40)]
    two_doors()
    verifier = Verifier(rig.context)
    for _ in range(5):
        probes = (verifier.probe(doubts.task("check", "A", file), file.id) for file in sole)
        outcomes = await asyncio.gather(*probes, return_exceptions=True)
        assert any(isinstance(one, StorageError) for one in outcomes)
    assert not [file.name for file in sole if (await rig.file(file.name)).lost]


async def test_a_door_that_has_lost_its_mount_deletes_nothing(rig, doubts, two_doors):
    await doubts.state_kind("A", "storm")
    paths = [rig.sites["A"].plant(f"f{number}", DATA) for number in range(200)]
    expires = (await rig.db.read(lambda tx: tx.now())).timestamp() + 60
    two_doors()

    async def delete(path):
        with suppress(StorageError):
            assert not (await rig.context.driver.delete(rig.store("A"), path.name, expires) and path.exists())

    await asyncio.gather(*map(delete, paths))
    assert any(path.exists() for path in paths)


async def test_no_checksum_is_asked_for_while_an_upload_is_short(rig, doubts, monkeypatch):
    file, replica = await rig.start_upload("f", "A", DATA)
    rig.sites["A"].plant(file.path(replica), DATA[:3])
    monkeypatch.delattr(WebDav, "stat")
    with pytest.raises(Later, match="not finished"):
        await rig.checker.unclaimed(doubts.task("upload", "A", file), file.id)


@pytest.mark.parametrize("asking", ["claimed", "unclaimed", "give_up"])
async def test_a_stale_checksum_fails_no_upload(rig, doubts, asking):
    await rig.set("upload.window", "0s")
    file, replica = await rig.start_upload("f", "A", DATA)
    spoil_cached_checksum(rig.sites["A"].plant(file.path(replica), DATA))
    if asking == "give_up":
        assert not await rig.checker.give_up(file, None)
        return
    if asking == "claimed":
        await rig.checker.claimed(file, replica, None)
    else:
        await rig.checker.unclaimed(doubts.task("upload", "A", file), file.id)
    assert (await rig.file("f")).available


async def pending_on_a_server_that_is_away(rig):
    await Doubts(rig).state_kind("A", "other")
    await rig.set("upload.window", "0s")
    file, replica = await rig.start_upload("f", "A", DATA)
    rig.sites["A"].plant(file.path(replica), DATA)
    set_fault(rig.sites["A"].state, "server-away")
    await rig.step(file, replica, Promised())
    return file


async def test_other_bytes_do_not_displace_a_pending_upload(rig):
    before = await pending_on_a_server_that_is_away(rig)
    await rig.checker.give_up(before, None)  # A call that had read the file before the answer was given.
    with pytest.raises(Later, match="may be away"):
        await rig.checker.give_up(await rig.file("f"), None)


async def test_a_pending_upload_that_outlasts_the_patience_is_lost_and_found_again(rig, doubts):
    await rig.set("verify.patience", "0s")
    file = await pending_on_a_server_that_is_away(rig)
    await rig.checker.unclaimed(doubts.task("upload", "A", file), file.id)
    assert (await rig.file("f")).lost
    set_fault(rig.sites["A"].state, "ok")
    await Verifier(rig.context).rescue(doubts.task("rescue", "A", file), file.id)
    assert (await rig.file("f")).available


@pytest.mark.parametrize("kind", ["other", "standin"])
async def test_no_upload_is_given_up_in_a_downtime(rig, doubts, audit, kind):
    await rig.set("verify.patience", "0s")
    file = await pending_on_a_server_that_is_away(rig)
    await doubts.state_kind("A", kind)
    await doubts.change("A", downtimes=[(file.seen_at - timedelta(hours=1), None)])
    with pytest.raises(Later, match="not open"):
        await rig.checker.unclaimed(doubts.task("upload", "A", file), file.id)
    assert await audit.sql("SELECT FROM absences") == []


async def test_time_beside_a_bare_server_does_not_use_up_the_patience(rig, doubts, audit):
    await doubts.state_kind("A", "xrootd-cluster")
    await rig.set("verify.patience", "1h")
    file = await rig.upload("f", "A")
    set_fault(rig.sites["A"].state, "server-away")
    for unmarked, earlier in (("", "0"), ("a/m", "2h"), ("", "0")):
        await audit.sql(f"UPDATE stores SET marked_at = '{{a/m}}', unmarked = '{{{unmarked}}}'")
        await audit.sql(f"UPDATE probes SET failed_at = failed_at - interval '{earlier}'")
        await rig.db.refresh_grid()
        with pytest.raises(Later, match="may be away"):
            await Verifier(rig.context).probe(doubts.task("probe", "A", file), file.id)


@pytest.mark.parametrize("pending", [False, True])
async def test_only_an_upload_that_promised_nothing_ends_unserved_beside_a_bare_server(rig, doubts, audit, pending):
    await rig.set("verify.patience", "0s")
    file, replica = await rig.start_upload("f", "A", DATA)
    if pending:
        await rig.step(file, replica, Promised())
    await doubts.state_kind("A", "xrootd-cluster")
    await audit.sql("UPDATE stores SET marked_at = '{a/m}', unmarked = '{a/m}'")
    await rig.db.refresh_grid()
    file = await rig.file("f")
    with pytest.raises(Later, match="mount may be away") if pending else nullcontext():
        assert "did not serve it" in await Looks(rig.context).unserved(file, *file.replicas)


async def test_hours_in_which_nobody_looked_do_not_use_up_the_patience(rig, doubts, audit):
    file = await pending_on_a_server_that_is_away(rig)
    for _ in range(2):
        with pytest.raises(Later, match="may be away"):
            await rig.checker.unclaimed(doubts.task("upload", "A", file), file.id)
        await audit.sql(
            "UPDATE absences SET since = catalogue_now() - interval '25h', seen_at = catalogue_now() - interval '8h'"
        )


async def test_a_store_that_is_closed_to_readers_ends_only_uploads_that_were_never_answered(rig, doubts):
    await rig.set("upload.window", "0s")
    await doubts.change("A", can_read=False)
    (silent, _), (pending, replica) = [await rig.start_upload(name, "A", DATA) for name in ("silent", "pending")]
    await rig.step(pending, replica, Promised())
    await rig.checker.unclaimed(doubts.task("upload", "A", silent), silent.id)
    with pytest.raises(DataIdentifierNotFound):
        await rig.file("silent")
    with pytest.raises(Later, match="not open"):
        await rig.checker.unclaimed(doubts.task("upload", "A", pending), pending.id)
