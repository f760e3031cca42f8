"""Without the mark, nothing of a site's goes, whatever it does between two of Kestrel's requests."""

import os
import random
import zlib
from contextlib import suppress

import pytest

from kestrel.catalogue.admin.rebalancing import choosing
from kestrel.catalogue.audit import dark
from kestrel.catalogue.copies import space
from kestrel.catalogue.grid import stores
from kestrel.catalogue.lifecycle import reports
from kestrel.daemons import reaper
from kestrel.launcher.database import unmarked_stores
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.grid_file import StoreEntry
from kestrel.model.names import is_own_path, moved_to, new_path, sealed
from kestrel.model.stores import Store, StoreKind
from kestrel.storage.errors import Failure, StorageError
from tests.support.rig import did, eventually
from tests.support.trust import Doubts

DATA = b"calibration 2025"


async def reap(rig, name, store):
    await rig.db.run(lambda tx: reports.release(tx, [reports.Report(did(name), store, rig.author)]))
    for _ in range(3):
        with suppress(reaper.Later):
            file = await rig.file(name)
            return await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", store, file), file.id)


async def approve(rig, audit, store):
    [(held,)] = await audit.sql("SELECT count(*) FROM dark_files WHERE state = 'held'")
    await rig.db.run(lambda tx: dark.approve(tx, rig.store(store).id, held))
    await audit.clean(store)


class HostileSite:
    """Rewrites what is spare or dark, with its old size and date, so that no look can tell."""

    def __init__(self, rig, monkeypatch, chance):
        self.written, self.loose, self._chance = {}, [], chance
        for name in ("describe", "delete", "facts_of_stranger", "list_folder"):
            monkeypatch.setattr(rig.context.driver, name, self._meddling(getattr(rig.context.driver, name)))

    def _meddling(self, request):
        async def meddled(*arguments):
            for path in self.loose:
                if self._chance.random() < 0.3:
                    self.rewrite(path)
            return await request(*arguments)

        return meddled

    def rewrite(self, path):
        was = path.stat()
        self.written[path] = self._chance.randbytes(was.st_size)
        path.write_bytes(self.written[path])
        os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))


@pytest.mark.parametrize("seed", range(3))
async def test_a_hostile_site_loses_no_bytes_and_every_listed_replica_can_be_read(rig, audit, monkeypatch, seed):
    for name in "ABC":
        await Doubts(rig).change(name, exclusive=False, attributes={"site": name})
    site, tree = HostileSite(rig, monkeypatch, chance := random.Random(seed)), rig.sites["A"]
    site.written[nested := tree.plant("inner/t/0/theirs.1-0000000000000001", DATA)] = DATA  # Its marker is away.
    site.written[stray := tree.plant("out/job17", DATA)] = DATA
    site.loose.append(stray)
    cases, own = [(adopted, linked) for adopted in (False, True) for linked in (False, True)] * 2, []
    for number, (adopted, linked) in enumerate(chance.sample(cases, len(cases))):
        name, data = f"f{number}", chance.randbytes(16)
        if adopted:
            site.written[path := tree.plant(f"calib/{name}", data)] = data
            await audit.register(name, "A", f"calib/{name}", data)
        else:
            await rig.upload(name, "A", data)
            path = rig.on_disk(name)["A"]
        if linked:
            (rig.sites["B"].root / name).symlink_to(path)
            await audit.register(name, "B", name, data)
        else:
            await rig.upload(name, "B", data)
            (site.loose if adopted else own).append(path)
        await rig.add_rule(name, "B")
        await rig.evaluate()
        await reap(rig, name, "A")
    await audit.twice("A")
    await approve(rig, audit, "A")
    assert {path: path.read_bytes() for path in site.written} == site.written and nested.exists()
    assert not any(path.exists() for path in own)
    for number in range(len(cases)):
        [replica] = (file := await rig.file(f"f{number}")).replicas
        assert zlib.adler32((rig.sites["B"].root / file.path(replica)).read_bytes()) == file.adler32
    assert not await rig.breaches()


@pytest.mark.parametrize("sites", [{}, {"A": "lyon"}, {"B": "lyon"}, {"A": "lyon", "B": "Lyon"}])
async def test_a_link_is_sought_at_an_exclusive_store_that_may_be_at_the_same_site(rig, audit, sites):
    """Stand-ins have the mark without anybody's word, and mostly name no site."""
    for name, site in sites.items():
        await Doubts(rig).change(name, attributes={"site": site})
    (link := rig.sites["B"].root / "link").symlink_to(rig.sites["A"].plant("calib/f", DATA))
    await audit.register("f", "A", "calib/f", DATA)
    await audit.register("f", "B", "link", DATA)
    await rig.add_rule("f", "B")
    await rig.evaluate()
    await reap(rig, "f", "A")
    assert len((await rig.file("f")).replicas) == 1 and link.read_bytes() == DATA


async def test_what_was_left_goes_once_the_store_is_marked(rig, audit):
    await Doubts(rig).change("A", exclusive=False)
    spare, stray = rig.sites["A"].plant("calib/f", DATA), rig.sites["A"].plant("out/job17", b"other")
    ours = rig.sites["A"].plant(new_path("t", "lost", 999, sealed(1 << 30, 1, 2)), b"x")
    await audit.register("f", "A", "calib/f", DATA)
    await rig.upload("f", "B", DATA)
    await rig.add_rule("f", "B")
    await rig.evaluate()
    await reap(rig, "f", "A")
    await audit.twice("A")
    await approve(rig, audit, "A")
    held = await audit.sql("SELECT note FROM dark_files WHERE state = 'held'")
    assert held == [("Kestrel did not name it, and A is not marked exclusive",)] * 2
    assert spare.exists() and stray.exists() and not ours.exists()
    await Doubts(rig).change("A", exclusive=True)
    await approve(rig, audit, "A")
    await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file := await rig.file("f")), file.id)
    assert not spare.exists() and not stray.exists()


async def test_a_dark_file_that_stays_can_still_be_registered(rig, audit):
    await Doubts(rig).change("A", exclusive=False)
    rig.sites["A"].plant("out/job17", DATA)
    await audit.twice("A")
    await audit.register("f", "A", "out/job17", DATA)
    assert (await rig.file("f")).available


async def test_a_rebalance_counts_on_no_bytes_that_would_stay(rig, audit):
    await Doubts(rig).change("A", exclusive=False)
    rig.sites["A"].plant("calib/f", DATA)
    await audit.register("f", "A", "calib/f", DATA)
    await rig.create("set")
    await rig.attach("set", "f")
    await rig.add_rule("set", "A|B")
    await rig.evaluate()
    with pytest.raises(UnsupportedOperation, match="not marked exclusive"):
        await choosing.choose(rig.db, rig.store("A"), 1, "B")
    await Doubts(rig).change("A", exclusive=True)
    assert await choosing.choose(rig.db, rig.store("A"), 1, "B")


async def unlisted_at_a(rig, audit):
    await Doubts(rig).change("A", exclusive=False)
    rig.sites["A"].plant("calib/f", DATA)
    await audit.register("f", "A", "calib/f", DATA)
    await rig.upload("f", "B", DATA)
    await rig.add_rule("f", "B")
    await rig.evaluate()
    await reap(rig, "f", "A")
    assert [replica.store for replica in (await rig.file("f")).replicas] == [rig.store("B").id]


async def test_a_copy_that_was_only_unlisted_can_be_registered_again(rig, audit):
    await unlisted_at_a(rig, audit)
    await audit.register("f", "A", "calib/f", DATA)
    assert len((await rig.file("f")).available) == 2 and not await rig.breaches()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="bytes-that-stay-count-as-free")
async def test_bytes_that_stay_count_against_their_stores_capacity(rig, audit):
    await Doubts(rig).change("A", capacity=1000)
    await unlisted_at_a(rig, audit)
    assert await rig.db.read(lambda tx: space.free_at(tx, [rig.store("A").id])) == {rig.store("A").id: 1000 - len(DATA)}


async def test_a_path_for_which_a_delete_may_have_been_sent_stays_spent(rig, audit, monkeypatch):
    async def unanswered(store, *_):
        raise StorageError("It did not answer.", store=store.id, kind=Failure.TIMEOUT)

    monkeypatch.setattr(rig.context.driver, "delete", unanswered)
    rig.sites["A"].plant("calib/f", DATA)
    await audit.register("f", "A", "calib/f", DATA)
    file = await Doubts(rig).leave_spare("f", "B", "C", DATA)
    with pytest.raises(StorageError):
        await reap(rig, "f", "A")
    await Doubts(rig).change("A", exclusive=False)
    await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    with pytest.raises(UnsupportedOperation, match="handed to deletion"):
        await audit.register("f", "A", "calib/f", DATA)


@pytest.mark.parametrize("folder", ["userlogs/v1.2", "userlogs/0", "t/v1.2"])
async def test_a_sites_path_that_has_the_form_of_kestrels_stays(rig, audit, folder):
    await Doubts(rig).change("A", exclusive=False)
    adopted, stray = (f"{folder}/job.{number}-1799609386123456" for number in (42, 43))
    kept = [rig.sites["A"].plant(adopted, DATA), rig.sites["A"].plant(stray, b"other")]
    ours = rig.sites["A"].plant(new_path("t", "lost", 999, sealed(1 << 30, 1, zlib.adler32(b"x"))), b"x")
    await audit.register("f", "A", adopted, DATA)
    await rig.upload("f", "B", DATA)
    await rig.add_rule("f", "B")
    await rig.evaluate()
    await reap(rig, "f", "A")
    await audit.twice("A")
    if not folder.startswith("t/"):  # In a scope's folder, an approval takes it for a write that was cut short.
        await approve(rig, audit, "A")
    assert all(path.exists() for path in kept) and not ours.exists()
    await audit.register("f", "A", adopted, DATA)


@pytest.mark.parametrize("can_write", [True, False])
async def test_a_lost_file_comes_back_from_a_copy_that_was_only_unlisted(rig, audit, can_write):
    async def back():
        return (await rig.file("f")).verified(rig.store("B").id)

    await unlisted_at_a(rig, audit)
    await Doubts(rig).change("A", can_write=can_write)
    rig.on_disk("f")["B"].unlink()
    await audit.age_replicas()
    await audit.submit("B")
    async with rig.running():
        await audit.until_losses("B", lost=1)
    await audit.twice("A")
    async with rig.running():
        await eventually(back)
    assert rig.on_disk("f")["B"].read_bytes() == DATA


@pytest.mark.parametrize("name", ["f", "a/b.root", "n" * 250])
def test_only_the_whole_form_is_kestrels_own(name):
    path = new_path("t", name, 0x12345, 7)
    assert is_own_path(path) and is_own_path(moved_to("run.2a", path))
    assert not any(map(is_own_path, (f"copy/{path}", moved_to("backup", path), moved_to("13", path), f"{path}.old")))


async def test_the_mark_is_for_one_url(rig):
    await Doubts(rig).change("A", url="https://127.0.0.1:1/a/")
    await Doubts(rig).change("B", url="https://127.0.0.1:1/b/", exclusive=True)
    await Doubts(rig).change("C", capacity=5)
    assert [bool(rig.store(name).exclusive) for name in "ABC"] == [False, True, True]


def test_a_new_stand_in_has_the_mark_unless_its_entry_says_otherwise():
    url = "https://127.0.0.1:1/data/"
    assert StoreEntry(url, standin={}).changes(None)["exclusive"]
    assert not StoreEntry(url, standin={}, exclusive=False).changes(None)["exclusive"]
    assert "exclusive" not in StoreEntry(url, standin={}).changes(Store(1, "A", url)) | StoreEntry(url).changes(None)


async def test_an_upgrade_marks_the_stand_ins_and_names_the_other_stores(rig, audit):
    await audit.sql("UPDATE stores SET exclusive = CASE name WHEN 'C' THEN false END, kind = 'xrootd'")
    by_url = {rig.store(name).url: StoreKind.XROOTD for name in "AC"}
    await rig.db.run(lambda tx: stores.note_stand_ins(tx, by_url))
    assert await audit.sql("SELECT name FROM stores WHERE exclusive") == [("A",)]
    assert "`kestrel store set B --exclusive`" in unmarked_stores.notice(rig.config.database_url)


async def test_a_stand_in_that_was_pointed_at_real_storage_is_not_marked_at_the_next_start(rig, audit):
    """It keeps its kind until somebody changes that."""
    by_url = {rig.store(name).url: StoreKind.STANDIN for name in "ABC"}
    await Doubts(rig).change("A", url="https://127.0.0.1:1/a/")
    await rig.db.run(lambda tx: stores.note_stand_ins(tx, by_url))
    assert await audit.sql("SELECT name FROM stores WHERE exclusive IS NOT TRUE") == [("A",)]
