"""What counts as a second site for a new file, and when its guard copy may go."""

import asyncio
from datetime import timedelta

import pytest

from kestrel.catalogue.grid import store_removal
from kestrel.catalogue.lifecycle import replicas, upload_steps
from kestrel.catalogue.lifecycle.replicas import Observation, Verdict
from kestrel.daemons import mover, reaper, verifier
from kestrel.daemons.mover.writer import Writer
from kestrel.decisions.uploads import saving
from kestrel.model.stores import Store
from kestrel.storage.tokens import url_of
from kestrel.storage.webdav.driver import WebDav
from tests.support.rig import eventually
from tests.support.watching import each_request
from tests.transfers import test_saving
from tests.transfers.test_saving import LARGE, SETTLING, claimed, cut, holders

grid = test_saving.grid


def good_copies(rig, data):
    return {name for name, path in rig.on_disk("f").items() if path.read_bytes() == data}


@pytest.mark.parametrize("later", [timedelta(), timedelta(hours=5)], ids=str)
async def test_a_copy_that_a_cut_has_destroyed_is_no_second_site_for_a_repeat_elsewhere(grid, later):
    rig = await grid()
    await claimed(rig, LARGE)
    assert cut(rig, "A", "zeros")
    rig.fault("A", "down")
    await rig.advance(later)
    assert not (await claimed(rig, LARGE, "B")).available
    async with rig.running(verifier, mover):
        assert await eventually(lambda: holders(rig)) == {"B", "C"}
        rig.fault("A", "ok")
        await rig.until("SELECT count(*) FROM events WHERE kind = 'upload.failed'")
    assert await holders(rig) == {"B", "C"}


@pytest.mark.parametrize("case", ["short settling", "read while it settled"])
async def test_a_reading_from_before_a_witness_had_settled_lets_no_guard_copy_go(grid, case):
    rig = await grid()
    settling = timedelta(minutes=2) if case == "short settling" else SETTLING
    await rig.change("A", settling=settling)
    await rig.set("upload.guard_stores", "B")
    await claimed(rig, LARGE)
    async with rig.running(verifier, mover):
        await eventually(lambda: holders(rig))
    await rig.advance(settling - timedelta(minutes=1))
    if case == "read while it settled":
        file = await rig.file("f")
        [own] = file.verified(rig.store("A").id)
        await rig.db.run(lambda tx: replicas.record(tx, [Observation(file.id, own, Verdict.READ, began=file.seen_at)]))
    assert cut(rig, "A", "zeros")
    await rig.advance(timedelta(seconds=61))
    async with rig.running(verifier, reaper):
        await rig.until("SELECT count(*) FROM events WHERE kind IN ('replica.bad', 'replica.deleted')")
    assert good_copies(rig, LARGE) == {"B"}


async def test_a_guard_copy_that_a_dead_mover_left_saves_nothing_until_it_is_made_again(grid, monkeypatch):
    """Its checksum may be older than a power cut, and so may the last sight of its source."""
    rig = await grid()
    await rig.set("upload.guard_stores", "B")
    await claimed(rig, LARGE)
    recording = asyncio.Event()

    async def dying(*_):
        recording.set()
        await asyncio.Future()

    with monkeypatch.context() as patch:
        patch.setattr(Writer, "record", dying)
        async with rig.running(verifier, mover):
            await asyncio.wait_for(recording.wait(), 60)
    assert cut(rig, "B", "zeros")
    await rig.advance(timedelta(minutes=1))
    async with rig.running(verifier, mover):
        assert await eventually(lambda: holders(rig)) == {"A", "B"}
    file = await rig.file("f")
    assert (rig.sites["B"].root / file.path(file.verified(rig.store("B").id)[0])).read_bytes() == LARGE


async def test_no_store_is_asked_for_a_guard_copy_that_a_dead_mover_began(grid, monkeypatch):
    """It could save nothing, and a redirector takes its look-up delay to say that it is missing."""
    rig = await grid()
    await rig.set("upload.guard_stores", "B")
    await claimed(rig, LARGE)
    begun, asked = asyncio.Queue(), []

    async def dying(driver, source, source_path, destination, path, *more):
        begun.put_nowait(path)
        await asyncio.Future()

    with monkeypatch.context() as patch:
        patch.setattr(WebDav, "copy", dying)
        async with rig.running(verifier, mover):
            orphan = await asyncio.wait_for(begun.get(), 60)
    each_request(monkeypatch, lambda method, url, _: method == "HEAD" and asked.append(url))
    await rig.advance(timedelta(minutes=1))
    async with rig.running(mover):
        assert await eventually(lambda: holders(rig)) == {"A", "B"}
    assert asked and url_of(rig.store("B"), orphan) not in asked


async def test_a_guard_store_that_is_removed_holds_up_no_upload(grid):
    rig = await grid()
    file = await claimed(rig)
    await rig.db.run(lambda tx: upload_steps.guard(tx, [file.id]))
    [first] = (await rig.file("f")).settling[0].attempt.guards
    gone = rig.db.grid.stores[first].name
    await store_removal.remove(rig.db, gone, rig.db.run)
    await rig.db.refresh_grid()
    async with rig.running(verifier, mover):
        assert await eventually(lambda: holders(rig), 20) == {"A", "B", "C"} - {gone}


@pytest.mark.parametrize(
    ("one", "other", "sites", "apart"),
    [
        ("https://se.lab.example/data/", "https://se.lab.example:1094/scratch/", (None, None), False),
        ("https://disk.lab.example/", "https://tape.lab.example/", ("lab", None), False),
        ("https://lab.example/", "https://se.lab.example/", (None, None), False),
        ("https://192.0.2.1/a/", "https://192.0.2.1/b/", (None, None), False),
        ("https://192.0.2.1/", "https://198.0.2.1/", (None, None), True),
        ("https://se.lab.example/", "https://se.college.example/", (None, None), True),
        ("https://se.lab.example/", "https://se.college.example/", ("lab", "lab"), False),
        ("https://north.lab.example/", "https://south.lab.example/", ("north", "south"), True),
        ("https://localhost:1/", "https://localhost:2/", (None, None), True),
    ],
)
def test_stores_in_one_domain_are_one_site_unless_both_name_theirs(one, other, sites, apart):
    stores = [
        Store(id_, f"S{id_}", url, attributes={"site": site} if site else {})
        for id_, url, site in zip((1, 2), (one, other), sites, strict=True)
    ]
    assert saving.apart(*stores) == saving.apart(*stores[::-1]) == apart


async def test_a_guard_copy_that_has_begun_and_does_not_end_is_passed_over(grid):
    rig = await grid()
    file = await claimed(rig)
    await rig.db.run(lambda tx: upload_steps.guard(tx, [file.id]))
    [first] = (await rig.file("f")).settling[0].attempt.guards
    rig.fault(busy := rig.db.grid.stores[first].name, "busy")
    async with rig.running(verifier, mover):
        assert await eventually(lambda: holders(rig), 30) == {"A", "B", "C"} - {busy}


@pytest.mark.parametrize("owed_a_copy", [False, True])
async def test_a_guard_is_asked_for_with_the_check_unless_a_rules_copy_is_about_to_save_it(grid, owed_a_copy):
    rig = await grid()
    await rig.create("set")
    if owed_a_copy:
        await rig.add_rule("set", "B")
    file, upload = await test_saving.sent(rig, LARGE, dataset="set")
    await rig.evaluate()
    await rig.checker.claimed(file, upload, None)
    assert await rig.value("SELECT array_agg(rule < 0) FROM tasks WHERE job = 'copy'") == [not owed_a_copy]
    soon = "SELECT bool_and(since < due AND due <= catalogue_clock() + $1) FROM tasks WHERE job = 'archive'"
    assert await rig.value(soon, saving.TO_BEGIN)


async def test_an_upload_whose_guard_waits_for_pending_work_is_looked_after_at_once(grid):
    rig = await grid()
    await rig.create("set")
    await rig.add_rule("set", "B")
    await rig.evaluate()
    await claimed(rig, LARGE, dataset="set")
    assert not await rig.value("SELECT count(*) FROM tasks WHERE job = 'copy'")
    assert await rig.value("SELECT bool_and(due <= catalogue_clock()) FROM tasks WHERE job = 'archive'")
