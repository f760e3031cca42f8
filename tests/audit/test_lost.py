"""A dump only raises suspicion. A replica is lost when its store, sound otherwise, says so."""

import gzip
import os
import shutil
import zlib
from datetime import timedelta
from unittest.mock import patch

import duckdb
import pytest

from kestrel.catalogue.audit import findings, scrubbing
from kestrel.catalogue.lifecycle import lost_files
from kestrel.daemons import verifier
from kestrel.daemons.auditor import judging
from kestrel.daemons.auditor.comparing import OWN_PATH
from kestrel.model.names import replica_path
from kestrel.standin.spec import TapeSpec
from kestrel.storage.errors import Failure, StorageError
from tests.support.audit import Audit
from tests.support.rig import eventually, only, running_rig


async def dataset_at(rig, stores, count=3):
    await rig.create("run")
    for number in range(count):
        await rig.upload(f"f{number}", stores[0], f"physics {number}".encode(), "run")
    rule = await rig.add_rule("run", "|".join(stores), len(stores))
    async with rig.running():
        await rig.until_state(rule)
    await Audit(rig).age_replicas()
    return rule


def rot(path):
    """The store's cached checksum stays as it was."""
    before = path.stat()
    path.write_bytes(path.read_bytes().upper())
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


async def test_a_lost_replica_is_copied_again_from_another_site(rig, audit):
    rule = await dataset_at(rig, "AB")
    rig.on_disk("f1")["B"].unlink()
    dump = await audit.judge("B")
    assert (dump.files, dump.missing, dump.unlisted) == (2, 1, 0)
    async with rig.running():
        await audit.until_losses("B", repaired=1)
        await rig.until_state(rule)
    assert rig.on_disk("f1")["B"].read_bytes() == b"physics 1"
    assert await audit.sql("SELECT dump, evidence FROM losses") == [
        (dump.id, f"dump {dump.id} lacks it, and the store does not have it")
    ]


async def test_a_sole_copy_that_is_gone_stays_visibly_lost_until_its_bytes_return(rig, audit):
    rule = await dataset_at(rig, "A")
    path = rig.on_disk("f1")["A"]
    path.unlink()
    await audit.judge("A", audit.listing("A").partition(b"\n")[2])  # The scan misses f0 too, which is there.
    async with rig.running():
        await audit.until_probed()
        await rig.until_state(rule, "STUCK")
        lost = await rig.db.read(lambda tx: findings.lost_page(tx, "ada", None, False, 0))
        assert [loss.did for loss in lost.values()] == ["t:f1"]
        assert (await rig.file("f1")).datasets == (await rig.file("f0")).datasets != frozenset()
        path.write_bytes(b"physics 1")
        await rig.until_state(rule)
        await audit.until_losses("A", repaired=1)


async def test_only_a_lost_file_can_be_written_off(rig, audit):
    rule = await dataset_at(rig, "A")
    rig.on_disk("f1")["A"].unlink()
    await audit.judge("A")
    async with rig.running():
        await rig.until_state(rule, "STUCK")
        for _ in range(2):
            kept, ended = await rig.write_off("f0", "f1")
            assert "is not lost" in kept.message and ended is None
        await rig.until_state(rule)
        await audit.until_losses("A", written_off=1)
    assert len(audit.paths("A")) == 2


async def test_a_store_that_lost_its_mount_loses_no_files_until_an_operator_accepts_it(rig, audit):
    await dataset_at(rig, "AB")
    shutil.rmtree(rig.sites["B"].root)
    rig.sites["B"].root.mkdir()
    assert (await audit.judge("B")).missing == 3
    async with rig.running():

        async def complains():
            return (await audit.overview("B")).waiting

        assert "kestrel audit accept B" in only(await eventually(complains))
        await eventually(lambda: audit.sql("SELECT FROM stores WHERE name = 'B' AND sickness LIKE '%mount%'"))
        assert await audit.sql("SELECT FROM losses") == []
        await rig.db.run(lambda tx: lost_files.accept_as_it_is(tx, rig.store("B")))
        await audit.until_losses("B", repaired=3)
    assert len(audit.paths("B")) == 3


async def test_a_store_that_was_never_writable_loses_a_file_only_once_its_site_has_marked_it(rig, audit):
    rule = await dataset_at(rig, "AB")
    root = rig.sites["B"].root
    (root / rig.store("B").marker).rmdir()
    rig.on_disk("f1")["B"].unlink()
    await audit.judge("B")
    await audit.sql("UPDATE stores SET marker = NULL, can_write = false WHERE name = 'B'")
    await rig.db.refresh_grid()
    async with rig.running():

        async def complains():
            return (await audit.overview("B")).waiting

        assert rig.store("B").next_marker in only(await eventually(complains))
        assert await audit.sql("SELECT FROM losses") == []
        (root / rig.store("B").next_marker).mkdir()
        await audit.until_losses("B", repairing=1)
        await rig.until_state(rule, "STUCK")


async def test_a_replica_that_is_younger_than_the_dump_is_not_missed(rig, audit):
    await dataset_at(rig, "A")
    stale = audit.listing("A")
    await rig.upload("fresh", "A")
    dump = await audit.judge("A", stale)
    assert (dump.state, dump.missing) == ("judged", 0)


async def test_a_dump_is_not_judged_before_its_grace_period_is_over(rig, audit):
    await dataset_at(rig, "A")
    assert (await audit.judge("A", b"", hours_ago=0.9)).state == "waiting"


@pytest.mark.parametrize("keep", [0, 0.3, 0.55])
async def test_a_dump_that_is_cut_short_causes_no_verdict(rig, audit, keep):
    await dataset_at(rig, "A", 8)
    whole = audit.listing("A")
    async with rig.running(verifier):
        for hours_ago in (4, 2):
            assert (await audit.judge("A", whole[: int(keep * len(whole))], hours_ago)).missing >= 4
            await audit.until_probed()
            await audit.clean("A")
    assert await audit.sql("SELECT FROM losses") == []
    assert (await audit.dark(), audit.listing("A")) == ({}, whole)


async def test_a_large_gap_in_a_dump_is_sampled_before_all_of_it_is_probed(rig, audit, monkeypatch):
    monkeypatch.setattr(judging, "MANY_MISSING", 2)
    await dataset_at(rig, "A", 5)
    assert "incomplete" in (await audit.judge("A", b"")).note
    assert await audit.sql("SELECT FROM probes") == []
    rig.on_disk("f1")["A"].unlink()
    assert (await audit.judge("A", b"")).note is None
    assert len(await audit.sql("SELECT FROM probes")) == 5


async def test_a_sample_that_the_store_does_not_answer_is_tried_again(rig, audit, monkeypatch):
    monkeypatch.setattr(judging, "MANY_MISSING", 2)
    await dataset_at(rig, "A", 5)
    await audit.submit("A", b"")
    with (
        patch.object(judging, "fault_of", side_effect=(silent := StorageError("", store=None, kind=Failure.TIMEOUT))),
        patch.object(rig.context.driver.webdav, "require_mount", side_effect=silent),
        pytest.raises(StorageError),
    ):
        await judging.judge(rig.context, rig.store("A"))
    assert await audit.sql("SELECT FROM probes") == []
    await judging.judge(rig.context, rig.store("A"))
    [(state, note)] = await audit.sql("SELECT state, note FROM dumps")
    assert state == "judged" and "incomplete" in note


@pytest.mark.parametrize("kind", [Failure.OTHER, Failure.TIMEOUT])
async def test_a_failing_partition_of_a_store_that_answers_holds_up_no_dump(rig, audit, monkeypatch, kind):
    monkeypatch.setattr(judging, "MANY_MISSING", 2)
    await dataset_at(rig, "A", 5)
    with patch.object(judging, "fault_of", side_effect=StorageError("failing", store=None, kind=kind)):
        assert (await audit.judge("A", b"")).state == "judged"
    assert len(await audit.sql("SELECT FROM probes")) == 5


async def test_a_packed_dump_that_breaks_off_late_is_refused_whole(rig, audit):
    await dataset_at(rig, "A")
    text = audit.listing("A").partition(b"\n")[2] * 20_000
    dump = await audit.judge("A", gzip.compress(text)[:-50])
    assert dump.state == "refused" and "cut short" in dump.note
    assert await audit.sql("SELECT FROM probes UNION ALL SELECT FROM dump_parts") == []


async def test_another_stores_dump_is_refused(rig, audit):
    await dataset_at(rig, "AB")
    dump = await audit.judge("A", audit.listing("B"))
    assert dump.state == "refused" and "the files of B, not of A" in dump.note
    dump = await audit.judge("A", b"/pnfs/elsewhere/a/b.root\n")
    assert dump.state == "refused" and "pnfs/elsewhere/a/b.root" in dump.note


async def test_a_checksum_in_the_dump_finds_rot_that_the_stores_cache_hides(rig, audit):
    await dataset_at(rig, "AB")
    rot(rig.on_disk("f2")["A"])
    root = rig.sites["A"].root
    lines = [f"/data/{path}|9|1392079559|{zlib.adler32((root / path).read_bytes()):x}\n" for path in audit.paths("A")]
    assert (await audit.judge("A", "".join(lines).encode())).differing == 1
    async with rig.running():
        await audit.until_losses("A", repaired=1)


async def test_the_scrubber_finds_loss_and_rot_with_no_dump(rig, audit):
    await dataset_at(rig, "AB")
    rot(rig.on_disk("f0")["A"])
    rig.on_disk("f1")["A"].unlink()
    await audit.sql("UPDATE replicas SET read_at = catalogue_now() - '20d'::interval")
    await audit.sql("UPDATE scrubber SET moved_at = catalogue_now() - '31d'::interval")
    async with rig.running():
        await audit.until_losses("A", repaired=2)


async def test_the_scrubber_keeps_to_its_budget(rig, audit):
    await dataset_at(rig, "A", 10)
    for key, value in {"every": "1d", "files_per_day": "6", "bytes_per_day": "18B"}.items():
        await rig.set(f"scrub.{key}", value)
    await audit.sql("UPDATE replicas SET read_at = catalogue_now() - file * '1d'::interval")
    await audit.sql("UPDATE scrubber SET moved_at = catalogue_now() - $1::interval", timedelta(days=5))
    await rig.db.run(scrubbing.step)
    await rig.db.run(scrubbing.step)
    (_, checked), (_, read) = await audit.sql("SELECT job::text, files FROM tasks WHERE urgency = 2 ORDER BY 1")
    assert read == [(await rig.file(name)).id for name in ("f9", "f8")]
    assert len(set(checked) - set(read)) == 4


async def test_a_file_that_was_wrongly_declared_lost_on_tape_comes_back(database_url, tmp_path):
    async with running_rig(database_url, tmp_path, {"T": {"tape": TapeSpec()}}) as rig:
        audit = Audit(rig)
        rule = await dataset_at(rig, "T", 1)
        file = await rig.file("f0")
        await rig.db.run(lambda tx: lost_files.declare(tx, rig.store("T"), [file], "a mistake"))
        assert (await rig.file("f0")).lost
        async with rig.running():
            await rig.until_state(rule)
            await audit.until_losses("T", repaired=1)


def test_the_comparison_spells_a_path_as_the_code_does():
    for name, *numbers in [
        ("a", 1, 0),
        ("/a/b//c", 4096 * 17 + 5, 2**63 - 1),
        ("x" * 199 + "/" + "y" * 50, 2**40, 255),
    ]:
        row = "SELECT 'user.ada' AS scope, $1 AS name, $2::BIGINT AS file, $3::BIGINT AS incarnation"
        [(path,)] = duckdb.execute(f"SELECT {OWN_PATH} FROM ({row})", [name, *numbers]).fetchall()
        assert path == replica_path("user.ada", name, *numbers)
