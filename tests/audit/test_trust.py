"""A store's word is believed only as far as its kind warrants."""

import os
from datetime import timedelta

import pytest

from kestrel.catalogue.erasure import pausing, restore
from kestrel.catalogue.grid import settings
from kestrel.catalogue.lifecycle import replicas
from kestrel.daemons import reaper, verifier
from kestrel.daemons.auditor.judging import judge
from kestrel.model.files import ReplicaState
from kestrel.standin.disk import cache_adler32
from kestrel.standin.faults import set_fault
from kestrel.storage.errors import StorageError
from tests.support.rig import eventually
from tests.support.trust import Doubts
from tests.support.watching import each_request

LARGE = os.urandom(3000)


@pytest.fixture
async def doubts(rig):
    await rig.set("verify.read_directly", "1kB")
    return Doubts(rig)


def fault(rig, store, mode):
    set_fault(rig.sites[store].state, mode)


def spoil_cached_checksum(path):
    with path.open("rb") as opened:
        cache_adler32(opened.fileno(), path.stat().st_mtime_ns, path.stat().st_size, 0xBAD)


@pytest.mark.parametrize("kind", ["xrootd-cluster", "other", None])
async def test_a_replica_on_a_data_server_that_is_away_is_not_lost(rig, doubts, audit, kind):
    await doubts.state_kind("A", kind)
    await rig.upload("f", "A")
    fault(rig, "A", "server-away")
    await doubts.report("f", "A")
    async with rig.running(verifier):
        assert "may be away" in await doubts.obstacle("probe", "f")
        fault(rig, "A", "ok")
        await audit.until_probed()
    assert (await audit.overview("A")).losses == {}


@pytest.mark.parametrize(
    ("kind", "patience"), [("storm", "1d"), ("xrootd", "1d"), ("dcache", "1d"), ("xrootd-cluster", "2s")]
)
async def test_a_missing_replica_is_lost_at_once_or_when_it_has_stayed_missing(rig, doubts, audit, kind, patience):
    await doubts.state_kind("A", kind)
    await rig.set("verify.patience", patience)
    await rig.upload("f", "A")
    rig.on_disk("f")["A"].unlink()
    await doubts.report("f", "A")
    async with rig.running(verifier):
        await audit.until_probed()
    assert (await rig.file("f")).lost


async def test_a_deletion_that_finds_nothing_in_a_cluster_is_made_when_the_server_is_back(rig, doubts):
    await doubts.state_kind("A", "xrootd-cluster")
    await rig.set("verify.patience", "4s")
    await doubts.leave_spare("f", "A", keep="B")
    fault(rig, "A", "server-away")
    async with rig.running(reaper):
        assert (await doubts.deletion_tried("f", "A")).state is ReplicaState.DELETING
        fault(rig, "A", "ok")
        await doubts.until_listed("f", "B")
    assert set(rig.on_disk("f")) == {"B"}


async def test_a_deletion_that_finds_nothing_twice_is_recorded(rig, doubts):
    await doubts.state_kind("A", None)
    await rig.set("verify.patience", "1s")
    await doubts.leave_spare("f", "A", keep="B")
    rig.on_disk("f")["A"].unlink()
    async with rig.running(reaper):
        await doubts.until_listed("f", "B")


@pytest.mark.parametrize("kind", ["dcache", "standin"])
async def test_two_copies_on_dead_disks_are_no_witnesses(rig, doubts, audit, kind):
    await doubts.leave_spare("f", "A", keep="BC", data=LARGE)
    for store in "BC":
        await doubts.state_kind(store, kind)
        fault(rig, store, "dead-disks")
    async with rig.running(reaper):
        assert "could not be copied" in await doubts.obstacle("reap", "f")
        await eventually(lambda: audit.sql("SELECT FROM tasks WHERE job = 'reap' AND error LIKE '%cannot be checked%'"))
        assert set(rig.on_disk("f")) == set("ABC")
        for store in "BC":
            fault(rig, store, "ok")
        async with rig.running(verifier):
            await rig.until_on_disk("f", "BC")


async def test_a_witness_that_was_just_read_proves_itself_in_one_request(rig, doubts, audit, monkeypatch):
    file = await doubts.leave_spare("f", "A", keep="BC", data=LARGE)
    await audit.sql("UPDATE replicas SET read_at = catalogue_now()")
    await rig.context.driver.webdav.mounts.require_lately(rig.store("A"))  # One look serves all its deletions.
    session, calls = rig.context.driver.webdav.session, []
    each_request(monkeypatch, lambda method, *_: calls.append(method), session.http)
    await reaper.Reaper(rig.context).reap(doubts.task("reap", "A", file), file.id)
    assert calls == ["GET", "DELETE"]


@pytest.mark.parametrize("data", [b"small", LARGE], ids=["small", "large"])
async def test_a_copy_that_is_listed_and_never_served_is_unlisted(rig, doubts, audit, data):
    await doubts.state_kind("A", "dcache")
    await rig.set("verify.patience", "2s")
    await rig.upload("f", "A", data)
    fault(rig, "A", "dead-disks")
    await doubts.report("f", "A")
    async with rig.running(verifier):
        await doubts.obstacle("probe", "f")
        assert not (await rig.file("f")).lost
        await audit.until_probed()
        assert (await rig.file("f")).lost
        fault(rig, "A", "ok")
        await doubts.until_available("f")


async def test_a_check_at_a_name_database_asks_for_a_byte(rig, doubts):
    await doubts.state_kind("A", "eos")
    await rig.set("verify.patience", "0s")
    file = await rig.upload("f", "A", LARGE)
    fault(rig, "A", "dead-disks")
    await verifier.Verifier(rig.context).probe(doubts.task("check", "A", file), file.id)
    assert (await rig.file("f")).lost


@pytest.mark.parametrize("job", ["check", "probe"])
@pytest.mark.parametrize("data", [b"small", LARGE], ids=["small", "large"])
async def test_a_wrong_cached_checksum_does_not_convict_good_bytes(rig, doubts, data, job):
    file = await rig.upload("f", "A", data)
    spoil_cached_checksum(rig.on_disk("f")["A"])
    await verifier.Verifier(rig.context).probe(doubts.task(job, "A", file), file.id)
    assert not (await rig.file("f")).lost


async def test_a_wrong_cached_checksum_does_not_keep_a_file_lost(rig, doubts):
    file = await rig.upload("f", "A")
    spoil_cached_checksum(rig.on_disk("f")["A"])
    await rig.db.run(lambda tx: replicas.declare_bad(tx, [(file.id, rig.store("A").id)], "a slip", None))
    async with rig.running(verifier):
        await doubts.until_available("f")


async def test_a_witness_with_a_wrong_cached_checksum_serves_once_it_has_been_read(rig, doubts):
    await doubts.leave_spare("f", "A", keep="B", data=LARGE)
    spoil_cached_checksum(rig.on_disk("f")["B"])
    async with rig.running(reaper, verifier):
        await rig.until_on_disk("f", "B")
    assert (await rig.file("f")).holders == (rig.store("B").id,)


@pytest.mark.parametrize(("kind", "seconds"), [("dcache", 600), ("storm", 60), (None, 600), ("xrootd", 0)])
async def test_quiet_is_promised_only_once_no_store_honours_an_old_token(rig, doubts, kind, seconds):
    await doubts.state_kind("A", kind)

    async def pause(tx):
        return await tx.now(), await pausing.pause(tx, None), await restore.pause_deletion(tx)

    now, quiet_at, _ = await rig.db.run(pause)
    await rig.db.refresh_grid()
    resume_after = (await rig.db.read(pausing.state)).resume_after
    assert 60 + seconds <= (rig.db.grid.timeline.from_wall(resume_after) - now).total_seconds() < 90 + seconds
    assert quiet_at - now >= timedelta(seconds=110 + seconds)


async def test_an_import_neither_waits_for_a_stores_overrun_nor_cuts_short_a_restores_wait(rig, doubts):
    async def wait_after(step):
        await rig.db.run(step)
        await rig.db.refresh_grid()
        return (await rig.db.read(settings.old_tokens_left)).total_seconds()

    await doubts.state_kind("A", None)
    assert 0 < await wait_after(restore.finish_import) <= 60
    assert await wait_after(restore.pause_deletion) > 600
    assert await wait_after(restore.finish_import) > 600


async def test_what_an_uploader_wrote_beneath_its_path_goes_with_the_upload(rig, doubts):
    await rig.set("upload.window", "1s")
    file, replica = await rig.start_upload("f", "A", b"physics")
    for name in ("more", "deeper/still"):
        rig.sites["A"].plant(f"{file.path(replica)}/{name}", b"unpaid")
    async with rig.running(verifier, reaper):
        await rig.until_on_disk("f", "")
    assert not any(path.is_file() for path in rig.sites["A"].root.rglob("*"))


async def test_dark_files_are_not_forgotten_while_their_store_has_lost_its_mount(rig, audit):
    rig.sites["A"].plant("stray", b"somebody's only copy")
    await audit.judge("A")
    fault(rig, "A", "unmounted")
    with pytest.raises(StorageError, match="mount"):
        await audit.clean("A")
    fault(rig, "A", "ok")
    await audit.clean("A")
    assert await audit.dark() == {"stray": "suspected"}


async def test_what_a_fresh_dump_lacks_is_probed_at_once_and_its_dark_files_wait(rig, audit):
    await rig.upload("f", "A")
    await rig.upload("g", "A")
    await audit.age_replicas()
    rig.on_disk("f")["A"].unlink()
    rig.sites["A"].plant("stray", b"dark")
    dump = await audit.judge("A", hours_ago=0)
    assert (dump.state, dump.missing) == ("waiting", 1)
    async with rig.running(verifier):
        await audit.until_probed()
    assert (await rig.file("f")).lost
    assert await audit.dark() == {}

    await rig.set("audit.grace", "0s")
    await judge(rig.context, rig.store("A"))
    judged = (await audit.overview("A")).last_judged
    assert (judged.id, judged.missing, judged.unlisted) == (dump.id, 1, 1)
    assert await audit.dark() == {"stray": "sighted"}
