"""Files at paths of the site's are listed only if they can be read, and are not deleted for Kestrel's refusals."""

import os

import pytest

from kestrel.catalogue.copies import twins
from kestrel.catalogue.erasure import restore
from kestrel.catalogue.lifecycle import replicas, reports
from kestrel.daemons import reaper
from kestrel.model.errors import ServiceUnavailable, UnsupportedOperation
from kestrel.model.names import replica_path
from kestrel.standin.faults import set_fault
from tests.support.orders import erase, wait_months
from tests.support.rig import did
from tests.support.trust import Doubts

DATA = b"calibration 2025"


@pytest.mark.parametrize("unlisted", ["bad", "spare"])
@pytest.mark.parametrize("now_there", [DATA, b"calibration 2026", b"the next calibration"])
async def test_an_adopted_path_is_deleted_only_while_it_has_its_files_bytes(rig, audit, unlisted, now_there):
    path = rig.sites["A"].plant("calib/current.db", DATA)
    await audit.register("f", "A", "calib/current.db", DATA)
    file = await rig.upload("f", "B", DATA)
    await rig.add_rule("f", "B")
    await rig.evaluate()
    path.unlink()
    path.write_bytes(now_there)
    if unlisted == "bad":
        await rig.db.run(lambda tx: replicas.declare_bad(tx, [(file.id, rig.store("A").id)], "it differs", None))
    else:
        await rig.db.run(lambda tx: reports.release(tx, [reports.Report(did("f"), "A", rig.author)]))
    await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    assert [replica.store for replica in (await rig.file("f")).replicas] == [rig.store("B").id]
    assert path.exists() == (now_there != DATA)


@pytest.mark.parametrize("kind", ["dcache", "eos"])
async def test_a_file_on_a_dead_disk_is_not_registered(rig, audit, kind):
    await Doubts(rig).state_kind("A", kind)
    rig.sites["A"].plant("old", DATA)
    set_fault(rig.sites["A"].state, "dead-disks")
    with pytest.raises(UnsupportedOperation, match="could not be checked"):
        await audit.register("f", "A", "old", DATA)


async def test_a_batch_that_is_refused_whole_counts_as_a_refusal(rig, audit):
    rig.sites["A"].plant("old", DATA)
    await rig.db.run(restore.pause_deletion)
    await rig.db.refresh_grid()
    with pytest.raises(ServiceUnavailable, match="may land"):
        await audit.register("f", "A", "old", DATA)
    assert await audit.sql("SELECT store FROM refused_registrations") == [(rig.store("A").id,)]


@pytest.mark.parametrize("linked", [True, False])
async def test_a_spare_copy_stays_if_another_files_replica_may_be_a_link_to_it(rig, audit, linked):
    target, other = rig.sites["A"].plant("daq/1", DATA), rig.sites["A"].plant("run/a", DATA)
    os.utime(other, (1e9, 1e9))
    if linked:
        other.unlink()
        other.symlink_to(target)
    await audit.register("f", "A", "daq/1", DATA)
    await audit.register("g", "A", "run/a", DATA)
    file = await rig.upload("f", "B", DATA)
    await rig.add_rule("f", "B")
    await rig.evaluate()
    await rig.db.run(lambda tx: reports.release(tx, [reports.Report(did("f"), "A", rig.author)]))
    await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    assert len((await rig.file("f")).replicas) == 1
    assert other.read_bytes() == DATA and target.exists() == linked


@pytest.mark.parametrize(("named", "most"), [("g", 100), ("link", 100), ("g", 1)])
async def test_paths_that_kestrel_wrote_before_a_restore_are_not_taken_for_links(rig, audit, monkeypatch, named, most):
    monkeypatch.setattr(twins, "MOST", most)
    paths = {"f": replica_path("t", "f", 9001, 1), "g": replica_path("t", named, 9002, 2)}
    for name, path in paths.items():
        os.utime(rig.sites["A"].plant(path, b""), (1e9, 1e9))
        await audit.register(name, "A", path, b"")
    file = await rig.upload("f", "B", b"")
    await rig.add_rule("f", "B")
    await rig.evaluate()
    await rig.db.run(lambda tx: reports.release(tx, [reports.Report(did("f"), "A", rig.author)]))
    await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    assert [(rig.sites["A"].root / path).exists() for path in paths.values()] == [named != "g", True]


async def test_a_path_stays_if_not_all_its_possible_twins_are_known(rig, audit, monkeypatch):
    monkeypatch.setattr(twins, "MOST", 2)
    for number, name in enumerate("fgh"):
        os.utime(rig.sites["A"].plant(name, DATA), (1e9 + number,) * 2)
        await audit.register(name, "A", name, DATA)
    (link := rig.sites["A"].root / "link").symlink_to("f")
    await audit.register("link", "A", "link", DATA)
    file = await rig.upload("f", "B", DATA)
    await rig.add_rule("f", "B")
    await rig.evaluate()
    await rig.db.run(lambda tx: reports.release(tx, [reports.Report(did("f"), "A", rig.author)]))
    await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    assert len((await rig.file("f")).replicas) == 1 and link.exists()


async def test_an_erased_file_goes_though_its_path_decodes_to_that_of_a_replica_with_other_bytes(rig, audit):
    paths = {}
    for name, path, data in (("esc", "odd/a%41", b"first"), ("plain", "odd/aA", b"other")):
        os.utime(paths.setdefault(name, rig.sites["A"].plant(path, data)), (1, 1))
        await audit.register(name, "A", path, data)
    await erase(rig, "esc", rig.author)
    await wait_months(rig)
    assert not paths["esc"].exists() and paths["plain"].exists()
