"""No dark file goes on too little evidence, and none that may be a listed replica under another name."""

import os
import time
from datetime import UTC, datetime
from unittest.mock import AsyncMock

import pytest

from kestrel.catalogue.audit import dark, dumps
from kestrel.catalogue.erasure import restore
from kestrel.catalogue.lifecycle import replicas
from kestrel.daemons import reaper
from kestrel.daemons.auditor import judging
from kestrel.model.errors import InvalidObject
from kestrel.model.names import replica_path, sealed
from kestrel.standin.faults import set_fault
from kestrel.standin.spec import TapeSpec
from kestrel.storage.errors import StorageError
from kestrel.verification.last_look import LastLook
from tests.support.audit import Audit
from tests.support.rig import only, running_rig
from tests.support.trust import Doubts

DATA = b"physics"


async def approve(rig, audit, store="A"):
    held = (await audit.overview(store)).dark["held"]
    await rig.db.run(lambda tx: dark.approve(tx, rig.store(store).id, held))
    await audit.clean(store)


@pytest.fixture
async def many(rig, audit):
    """Too many dark files for a clean-up without approval, of which one dump has been judged."""
    await rig.upload("good", "A")
    paths = [f"old/{number}" for number in range(2 * dark.FEW)]
    for path in paths:
        rig.sites["A"].plant(path, b"junk")
    await audit.judge("A", hours_ago=6)
    await audit.clean("A")
    return paths


async def test_what_a_cut_dump_lacks_still_counts_and_must_be_seen_twice_afresh(rig, audit, many):
    shown, cut = many[: dark.FEW], many[dark.FEW :]
    await audit.judge("A", "\n".join(shown).encode(), 4)
    await audit.clean("A")
    assert await audit.dark() == dict.fromkeys(shown, "held") | dict.fromkeys(cut, "suspected")
    await audit.judge("A", hours_ago=3.5)
    await audit.clean("A")
    assert {(await audit.dark())[path] for path in cut} == {"suspected"}
    await audit.judge("A", hours_ago=2)
    await audit.clean("A")
    assert await audit.dark() == dict.fromkeys(many, "held")


async def test_dark_files_on_a_data_server_that_is_away_still_count(rig, audit, many):
    await Doubts(rig).state_kind("A", "xrootd-cluster")
    await audit.judge("A", hours_ago=4)
    set_fault(rig.sites["A"].state, "server-away")
    await audit.sql("UPDATE dark_files SET state = 'sighted'")
    await audit.clean("A")
    assert await audit.dark() == dict.fromkeys(many, "suspected")
    await audit.judge("A", b"", 2)
    await audit.clean("A")
    assert await audit.dark() == {}


@pytest.mark.parametrize("disguise", [b"", b"# taken afresh\n"])
@pytest.mark.parametrize("release", ["approval", "new list"])
async def test_one_list_under_a_later_time_deletes_nothing_unasked(rig, audit, disguise, release):
    await rig.upload("good", "A")
    stray, listing = rig.sites["A"].plant("t/stray", b"junk"), audit.listing("A")
    for hours_ago, data in ((6, listing), (4, disguise + listing)):
        await audit.judge("A", data, hours_ago, quiet=True)
        await audit.clean("A")
    assert await audit.dark() == {"t/stray": "held"} and stray.exists()
    if release == "approval":
        await approve(rig, audit)
    else:
        await rig.upload("newer", "A")
        await audit.judge("A", hours_ago=2, quiet=True)
        await audit.clean("A")
    assert not stray.exists()


async def test_a_replica_that_shows_through_a_linked_folder_stays(rig, audit):
    file, root = await rig.upload("f", "A"), rig.sites["A"].root
    (root / "link").symlink_to("t")
    path = file.path(file.replicas[0])
    second = path.replace("t/", "link/", 1)
    for hours_ago in (4, 2):
        await audit.judge("A", f"{path}\n{second}\n".encode(), hours_ago)
        await audit.clean("A")
    await approve(rig, audit)
    assert await audit.dark() == {second: "held"}
    assert (await rig.file("f")).replicas == file.replicas


async def test_the_reaper_deletes_no_leftover_that_may_be_its_own_witness(rig, audit, monkeypatch):
    """As one that version 0.2 adopted."""
    monkeypatch.setattr(LastLook, "shared", AsyncMock(side_effect=lambda doomed: (None, doomed.adler32)))
    file, root = await rig.upload("f", "A"), rig.sites["A"].root
    (root / "link").symlink_to("t")
    path = file.path(file.replicas[0])
    for hours_ago in (4, 2):
        await audit.judge("A", f"{path}\n{path.replace('t/', 'link/', 1)}\n".encode(), hours_ago)
        await audit.clean("A")
    assert len((await rig.file("f")).replicas) == 2
    await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    assert (root / path).exists() and len((await rig.file("f")).replicas) == 1


@pytest.mark.parametrize("linked", [True, False])
async def test_the_target_of_a_registered_link_stays_and_a_true_copy_goes_on_approval(rig, audit, linked):
    target = rig.sites["A"].plant("daq/000123.dat", DATA)
    registered = rig.sites["A"].plant("run7/a.root", DATA)
    os.utime(registered, (1e9, 1e9))
    if linked:
        registered.unlink()
        registered.symlink_to(target)
    rig.sites["A"].plant("daq/other", DATA.upper())
    await audit.register("a.root", "A", "run7/a.root", DATA)
    await audit.twice("A")
    assert await audit.dark() == {"daq/000123.dat": "held", "daq/other": "deleted"}
    await approve(rig, audit)
    assert target.exists() == linked and registered.read_bytes() == DATA


@pytest.mark.parametrize("junk", [b"junk", bytes(len(DATA))], ids=["other size", "same size and date"])
async def test_a_dark_path_that_decodes_to_a_replicas_waits_for_an_operator(rig, audit, junk):
    stat = rig.sites["A"].plant("old/run 7.dat", DATA).stat()
    os.utime(rig.sites["A"].plant("old/run%207.dat", junk), (stat.st_atime, stat.st_mtime))
    await audit.register("run7", "A", "old/run 7.dat", DATA)
    await audit.twice("A")
    assert await audit.dark() == {"old/run%207.dat": "held"}
    await approve(rig, audit)
    assert audit.paths("A") == ["old/run 7.dat"]


async def test_an_upload_in_a_tape_buffer_is_no_dark_file_of_the_store_around_it(database_url, tmp_path):
    async with running_rig(database_url, tmp_path, {"A": {}, "T": {"tape": TapeSpec(archive_delay=3600)}}) as rig:
        await rig.set("audit.grace", "1h")
        audit, file = Audit(rig), await rig.upload("f", "T")
        (rig.sites["A"].root / "inner").symlink_to(rig.sites["T"].root)
        path = f"inner/{file.path(file.replicas[0])}"
        for hours_ago in (4, 2):
            await audit.judge("A", path.encode(), hours_ago, prefix="")
            await audit.clean("A")
        assert await audit.dark() == {path: "held"}
        await approve(rig, audit)
        assert "T" in rig.on_disk("f")


@pytest.mark.parametrize("whose", ["kestrel", "site"])
async def test_a_lost_file_does_not_take_a_namesake_that_is_newer_than_the_backup(rig, audit, whose):
    file = await rig.upload("calib.root", "A")
    rig.on_disk("calib.root")["A"].unlink()
    await rig.db.run(lambda tx: replicas.declare_bad(tx, [(file.id, rig.store("A").id)], "it is gone", None))
    path = replica_path("omar", "calib.root", file.id + 3, sealed(12345 << 40, file.bytes, file.adler32))
    path = path if whose == "kestrel" else "omar/calib.root"
    rig.sites["A"].plant(path, DATA)
    await rig.db.run(restore.pause_deletion)
    await rig.db.refresh_grid()
    await audit.judge("A")
    await audit.clean("A")
    assert await audit.dark() == {path: "suspected"}


async def test_a_job_number_in_a_dumps_name_does_not_age_it(rig, audit):
    await rig.upload("f", "A")
    now = datetime.now(UTC).replace(microsecond=0)
    dump = await audit.submit("A", hours_ago=None, name=f"dump_{now:%Y%m%dT%H%M%SZ}_job1204518833.txt")
    assert (dump.earliest, dump.latest) == (now, now)
    dump = await audit.submit("A", hours_ago=None, name=f"dump_{now:%Y%m%dT%H%M%SZ}_job{time.time() - 1e6:.0f}.txt")
    assert dump.latest == now
    assert (await audit.submit("A", hours_ago=None, name="dump_job1204518833.txt")).state == "refused"


@pytest.mark.parametrize(
    "data",
    [
        b"x" * 300,
        b'<?xml version="1.0" encoding="Shift_JIS"?><dump><entry name="/a"/></dump>',
        b'<?xml version="1.0" encoding="no-such"?><dump><entry name="/a"/></dump>',
        b"# taken-at: 0001-01-01T00:00:00Z\n",
    ],
    ids=["long", "multibyte", "unknown", "year one"],
)
async def test_an_unfit_dump_is_refused_and_holds_up_no_other(rig, audit, data):
    await rig.upload("f", "A")
    assert (await audit.submit("A", data)).state == "refused"
    assert (await audit.judge("A")).state == "judged"


async def test_a_stated_time_that_was_never_set_is_refused(rig):
    with pytest.raises(InvalidObject, match="before the year"):
        await rig.db.run(lambda tx: dumps.begin(tx, rig.store("A").id, "dump", datetime.min.replace(tzinfo=UTC)))


async def test_a_dump_that_keeps_failing_is_shown_and_then_refused(rig, audit, monkeypatch):
    await rig.upload("f", "A")
    await audit.submit("A")
    monkeypatch.setattr(judging, "DumpReader", lambda _: 1 / 0)
    for _ in range(dumps.MOST_FAILURES):
        with pytest.raises(ZeroDivisionError):
            await judging.judge(rig.context, rig.store("A"))
        assert "ZeroDivisionError" in only((await audit.overview("A")).waiting)
    assert (await audit.overview("A")).last_dump.state == "refused"


async def test_a_stores_outage_refuses_no_dump(rig, audit):
    rig.sites["A"].plant("t/stray", b"junk")
    set_fault(rig.sites["A"].state, "unmounted")
    for _ in range(dumps.MOST_FAILURES + 1):
        with pytest.raises(StorageError):
            await audit.submit("A")
    assert "does not advance" in only((await audit.overview("A")).waiting)
    set_fault(rig.sites["A"].state, "ok")
    await audit.submit("A")
    assert await audit.sql("SELECT DISTINCT state FROM dumps") == [("waiting",)]
