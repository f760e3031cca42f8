"""Each deleter against each state of a path. Only the bytes that were judged go, and only if nobody else has them."""

import os
import time

import pytest

from kestrel.catalogue.audit import dark
from kestrel.catalogue.lifecycle import reports
from kestrel.daemons import reaper
from kestrel.daemons.auditor.cleaning import Cleaner
from kestrel.standin.faults import set_fault
from kestrel.verification import proofs
from tests.support.rig import did
from tests.support.trust import Doubts

DATA, NEWER = b"calibration 2025", b"calibration 2026"


def rewrite(path, data=NEWER, date=None):
    path.write_bytes(data)
    os.utime(path, (date or time.time() + 5,) * 2)


def make_folder(path):
    path.unlink()
    path.mkdir()


CHANGES = {
    "other bytes": rewrite,
    "another size": lambda path: rewrite(path, b"longer" + NEWER, path.stat().st_mtime),
    "a folder": make_folder,
}


def after(monkeypatch, owner, name, event):
    step = getattr(owner, name)

    async def stepping(*arguments):
        outcome = await step(*arguments)
        monkeypatch.setattr(owner, name, step)
        event()
        return outcome

    monkeypatch.setattr(owner, name, stepping)


async def reap_from_a(rig):
    await rig.add_rule("f", "B")
    await rig.evaluate()
    await rig.db.run(lambda tx: reports.release(tx, [reports.Report(did("f"), "A", rig.author)]))
    for _ in range(2):
        try:
            file = await rig.file("f")
            await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
        except reaper.Later as later:
            if "It changed" not in later.reason:
                raise
    assert [one.store for one in (await rig.file("f")).replicas] == [rig.store("B").id]


async def adopted_at_a(rig, audit):
    path = rig.sites["A"].plant("calib/current", DATA)
    await audit.register("f", "A", "calib/current", DATA)
    return path


@pytest.mark.parametrize("when", ["before", "beside the witness", "behind an absent server"])
@pytest.mark.parametrize("change", CHANGES)
async def test_the_reaper_leaves_what_has_taken_an_adopted_files_place(rig, audit, monkeypatch, change, when):
    path = await adopted_at_a(rig, audit)
    await rig.upload("f", "B", DATA)
    if when == "beside the witness":
        after(monkeypatch, proofs.Proofs, "prove", lambda: CHANGES[change](path))
    else:
        CHANGES[change](path)
    if when == "behind an absent server":
        await Doubts(rig).state_kind("A", "other")
        set_fault(rig.sites["A"].state, "server-away")
        after(monkeypatch, proofs.Proofs, "prove", lambda: set_fault(rig.sites["A"].state, "ok"))
    await reap_from_a(rig)
    assert path.exists()


@pytest.mark.parametrize("linked", [True, False])
@pytest.mark.parametrize(("name", "store"), [("g", "A"), ("g", "C"), ("f", "B")])
@pytest.mark.parametrize("target", ["adopted", "uploaded"])
async def test_the_reaper_leaves_the_target_of_a_registered_link(rig, audit, target, name, store, linked):
    if target == "adopted":
        path = await adopted_at_a(rig, audit)
    else:
        await rig.upload("f", "A", DATA)
        path = rig.on_disk("f")["A"]
    os.utime(other := rig.sites[store].plant("published/higgs", DATA), (1e9, 1e9))
    if linked:
        other.unlink()
        other.symlink_to(path)
    await audit.register(name, store, "published/higgs", DATA)
    if name != "f":
        await rig.upload("f", "B", DATA)
    await reap_from_a(rig)
    assert other.read_bytes() == DATA and path.exists() == linked


@pytest.mark.parametrize("how", ["its date was dropped by a look that found nothing", "it was listed after the link"])
async def test_nor_does_a_copys_date_of_listing_excuse_it(rig, audit, how):
    await rig.upload("f", "A", DATA)
    (link := rig.sites["B"].root / "link").symlink_to(rig.on_disk("f")["A"])
    await audit.register("f", "B", "link", DATA)
    if "dropped" in how:
        change = "verified_at = NULL"
    else:
        change = "verified_at = catalogue_now()"
        await audit.sql("UPDATE stores SET settling = '10 minutes' WHERE name = 'A'")
    await audit.sql(f"UPDATE replicas SET {change} WHERE store = $1", rig.store("A").id)
    await reap_from_a(rig)
    assert link.read_bytes() == DATA


async def test_a_copy_stays_listed_while_a_store_that_may_have_a_link_to_it_is_down(rig, audit):
    path = await adopted_at_a(rig, audit)
    await rig.upload("f", "B", DATA)
    os.utime(rig.sites["C"].plant("mirror", DATA), (1e9, 1e9))
    await audit.register("f", "C", "mirror", DATA)
    set_fault(rig.sites["C"].state, "down")
    with pytest.raises(reaper.Later, match="may be a link"):
        await reap_from_a(rig)
    file = await rig.file("f")
    assert len(file.available) == 3
    set_fault(rig.sites["C"].state, "ok")
    await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    assert not path.exists()


async def test_a_mirror_with_the_same_date_at_an_exclusive_store_of_another_site_is_no_link(rig, audit):
    for store in "AB":
        await Doubts(rig).change(store, exclusive=True, attributes={"site": store})
    for store in "BA":
        os.utime(path := rig.sites[store].plant(f"{store}/f", DATA), (1e9, 1e9))
        await audit.register("f", store, f"{store}/f", DATA)
    await reap_from_a(rig)
    assert not path.exists()


async def test_the_reaper_leaves_the_target_of_a_link_at_a_store_of_another_site(rig, audit):
    await audit.sql("UPDATE stores SET attributes = jsonb_build_object('site', name), exclusive = name = 'A'")
    await rig.db.refresh_grid()
    (link := rig.sites["B"].root / "link").symlink_to(await adopted_at_a(rig, audit))
    await audit.register("f", "B", "link", DATA)
    await reap_from_a(rig)
    assert link.read_bytes() == DATA


async def test_the_reaper_leaves_what_is_written_just_before_its_delete(rig, audit, monkeypatch):
    """No DELETE is sent, so there is no such moment."""
    await Doubts(rig).change("A", exclusive=False)
    path = await adopted_at_a(rig, audit)
    await rig.upload("f", "B", DATA)
    monkeypatch.setattr(rig.context.driver, "delete", lambda *at: pytest.fail(f"{at} is deleted"))
    await reap_from_a(rig)
    assert path.read_bytes() == DATA


@pytest.mark.parametrize("linked", [True, False])
async def test_the_audit_leaves_the_target_of_a_link_at_another_store(rig, audit, linked):
    path = rig.sites["A"].plant("legacy/1", DATA)
    os.utime(other := rig.sites["B"].plant("published/higgs", DATA), (1e9, 1e9))
    if linked:
        other.unlink()
        other.symlink_to(path)
    await audit.register("f", "B", "published/higgs", DATA)
    await audit.twice("A")
    assert other.read_bytes() == DATA and path.exists() == linked


@pytest.mark.parametrize("when", ["after the probe", "after the approval", "after the verdict"])
@pytest.mark.parametrize("change", CHANGES)
async def test_the_audit_leaves_what_has_taken_a_dark_files_place(rig, audit, monkeypatch, change, when):
    path = rig.sites["A"].plant("out/job17", DATA)
    await audit.judge("A", hours_ago=4)
    await audit.clean("A")
    await audit.judge("A", hours_ago=2)
    if when == "after the approval":
        await audit.sql("UPDATE dark_files SET state = 'held'")
        assert await rig.db.run(lambda tx: dark.approve(tx, rig.store("A").id, 1)) == 1
    if when == "after the verdict":
        after(monkeypatch, Cleaner, "_decide", lambda: CHANGES[change](path))
    else:
        CHANGES[change](path)
    for _ in range(2):
        await audit.clean("A")
    assert path.exists() and set((await audit.dark()).values()) <= {"suspected"}


async def test_a_file_that_is_younger_than_its_dumps_needs_two_more(rig, audit):
    path = rig.sites["A"].plant("out/job17", DATA)
    for hours_ago in (8, 6):
        await audit.judge("A", hours_ago=hours_ago)
    rewrite(path)
    await audit.clean("A")
    assert await audit.dark() == {"out/job17": "suspected"}
    for hours_ago in (4, 2):
        assert path.exists()
        await audit.judge("A", hours_ago=hours_ago)
        await audit.sql("UPDATE dumps SET shows_until = shows_until + '1 minute'")
        await audit.clean("A")
    assert not path.exists()


async def test_the_audit_leaves_all_that_lies_in_another_clusters_store(rig, audit):
    marker = rig.sites["A"].plant("inner/.kestrel-0123456789abcdef/.kestrel-folder", b"")
    theirs, stray = rig.sites["A"].plant("inner/t/0/theirs", DATA), rig.sites["A"].plant("outer/stray", DATA)
    await audit.twice("A")
    await rig.db.run(lambda tx: dark.approve(tx, rig.store("A").id, 1))
    await audit.clean("A")
    assert marker.exists() and theirs.exists() and not stray.exists()
