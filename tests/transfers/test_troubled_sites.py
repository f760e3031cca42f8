"""A site's trouble costs only the files that it touches."""

import asyncio
import re
from functools import partial

import pytest

from kestrel.client.stores import StoreFailure, Stores, sum_up
from kestrel.daemons import evaluator, mover, reaper, verifier
from kestrel.daemons.mover import dead_pools, pins
from kestrel.decisions.scheduling import scheduler
from kestrel.decisions.stores import store_habits
from kestrel.standin.faults import is_in_dead_pool
from kestrel.standin.spec import TapeSpec
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.tape import Locality
from kestrel.storage.webdav.driver import WebDav
from kestrel.storage.webdav.tape import TapeApi
from tests.support.rig import eventually
from tests.support.standins import speaking
from tests.transfers.test_recalls import archive, stagings, until_released  # noqa: F401
from tests.transfers.test_saving import SMALL, claimed
from tests.transfers.test_tape_witnesses import spare_at_a

TAPE = {"tape": TapeSpec(archive_delay=0, mount_delay=0.01)}


def hasty(monkeypatch, **limits):
    """For the drivers that are made from now on."""
    monkeypatch.setattr(WebDav.__init__, "__kwdefaults__", WebDav.__init__.__kwdefaults__ | limits)


@pytest.mark.parametrize("way", ["a copy", "an upload"])
async def test_a_slow_first_read_costs_no_second_writing(start, monkeypatch, way):
    rig = await start(B=speaking("dcache", first_read_takes=1.5))
    monkeypatch.setattr(store_habits, "LOOPBACK", re.compile("no host"))
    rig.context.driver.webdav.session.timeout = 1
    if way == "a copy":
        file = await rig.upload("f", "A")
        await rig.context.driver.copy(rig.store("A"), file.path(*file.available), rig.store("B"), "t/copy")
    else:
        await rig.change("B", seal="copy")
        assert (await claimed(rig, store="B")).available
    assert len(rig.events("B")) == 1


@pytest.mark.parametrize("seal", ["move", "copy"])
async def test_a_new_file_that_is_not_served_at_once_is_looked_at_again(start, seal):
    rig = await start(A=speaking("dcache", serves_after=1))
    await rig.change("A", seal=seal, moves_safely=True)
    file, upload = await rig.start_upload("f", "A", SMALL)
    site = rig.sites["A"].plant(file.path(upload), SMALL)
    await asyncio.sleep(1 if seal == "copy" else 0)  # So that the store can pull it.
    assert (await rig.checker.claimed(file, upload, None)).available
    assert len(rig.events("A", outcome=None)) == (seal == "copy") == site.exists()


@pytest.mark.parametrize(
    "answer",
    [
        (202, "Failed to select pool: All pools are full"),
        (202, "Failed to select pool: space with id=7 does not have enough space"),
        (400, "Unable to open file; Disk quota exceeded"),
    ],
)
async def test_a_store_is_known_to_be_full_in_any_of_its_words(start, answer):
    rig = await start(B=speaking("dcache", full_answer=answer) | {"capacity": 1})
    file = await rig.upload("f", "A")
    with pytest.raises(StorageError) as refusal:
        await rig.context.driver.copy(rig.store("A"), file.path(*file.available), rig.store("B"), "t/copy")
    assert (refusal.value.kind, refusal.value.store) == (Failure.FULL, rig.store("B").id)


async def test_an_uploader_is_told_what_the_store_said(start, tmp_path):
    rig = await start(A={"capacity": 1})
    (path := tmp_path / "f").write_bytes(SMALL)
    url = rig.context.driver.sign(rig.store("A"), "create", "t/f", 2e9)
    with pytest.raises(StoreFailure, match="507 Insufficient Storage: No space left on device"):
        await asyncio.to_thread(Stores(rig.config.ca_file).put, url, path, sum_up(path, int), int)


async def with_a_dead_pool(start, count):
    """Returns the rig, and the number of files that lie in other pools."""
    rig = await start(A=speaking("dcache", requests_a_second=0))
    files = await rig.fill("set", "A", count)
    rig.fault("A", "dead-pool")
    return rig, sum(not is_in_dead_pool(file.path(*file.available)) for file in files)


async def test_copies_that_hang_for_a_dead_pool_give_way_to_the_others(start, monkeypatch):
    """None would end by itself in the test's time, and the store has slots for a quarter of them."""
    hasty(monkeypatch, stall=3600)
    monkeypatch.setattr(scheduler, "MARKER_GAP", 0.5)
    rig, sound = await with_a_dead_pool(start, 300)
    await rig.change("A", max_outbound=8)
    rule = await rig.add_rule("set", "B")
    async with rig.running(evaluator, mover), asyncio.timeout(50):  # The stand-in gives its source a minute.
        await rig.until("SELECT count(*) = $1 FROM replicas WHERE store = 2 AND state = 'available'", sound)
        rig.fault("A", "ok")
        await rig.until_state(rule)


async def test_a_dead_pools_failures_are_not_held_against_its_store_or_link(start, monkeypatch):
    hasty(monkeypatch, stall=0.5, timeout=1)
    monkeypatch.setattr(dead_pools, "PROMPTLY", 1)
    rig, sound = await with_a_dead_pool(start, 200)
    await rig.add_rule("set", "B")
    async with rig.running(evaluator, mover):
        await rig.until("SELECT count(*) = $1 FROM replicas WHERE store = 2 AND state = 'available'", sound)
        await rig.until("SELECT bool_and(attempts >= 3) FROM tasks WHERE job = 'copy'")
        await rig.db.refresh_grid()
        assert not rig.store("A").sick and not rig.db.grid.network.broken


async def localities(rig, paths):
    return set((await rig.context.tape.localities(rig.store("T"), paths)).values())


async def test_witnesses_leave_a_buffer_that_counts_its_pins(start):
    rig = await start(T=speaking("eos-tls") | TAPE)
    files = await spare_at_a(rig, 3, "T")
    async with rig.running(reaper):
        await rig.until_true(lambda: not rig.files_at("A"))
        paths = [file.path(*file.verified(rig.store("T").id)) for file in files]
        await asyncio.wait_for(until_released(rig, paths), 20)


@pytest.mark.parametrize("ended_by", ["its maker", "another process"])
async def test_each_staging_is_released_there_however_its_request_ends(start, ended_by):
    rig = await start(T=speaking("eos-tls") | TAPE)
    tape, store, paths = rig.context.tape, rig.store("T"), ["t/1/a", "t/1/b"]
    for path in paths:
        rig.sites["T"].plant(path, SMALL)
    first, renewal = [await tape.stage(store, paths, pins.BRIEF_HOLD) for _ in range(2)]

    async def staged():
        states = [await tape.poll(store, id_) for id_ in (first, renewal)]
        return all(one.on_disk for each in states for one in each.values())

    await eventually(staged)
    await tape.release(store, first, paths[:1])
    forget = partial((tape if ended_by == "its maker" else TapeApi(rig.context.driver.webdav.session)).forget, store)
    await forget(first)
    assert await localities(rig, paths) == {Locality.DISK_AND_TAPE}
    await forget(renewal)
    assert await localities(rig, paths) == {Locality.TAPE}


@pytest.mark.parametrize("work", ["witnesses", "copies"])
async def test_requests_shrink_to_what_a_tape_store_takes(start, stagings, work):  # noqa: F811
    rig = await start(T=speaking("plain", most_staged=10) | TAPE)
    if work == "witnesses":
        await spare_at_a(rig, 60, "T")
        stagings.clear()
        async with rig.running(reaper):
            await rig.until_true(lambda: not rig.files_at("A"))
    else:
        async with rig.running(evaluator, mover, verifier):
            await until_released(rig, await archive(rig, "set", 60))
            await rig.place("set", "A")
    assert sum(len(paths) > 10 for paths in stagings) <= 3


async def test_an_upload_to_eos_does_not_wait_for_a_deletion_that_another_store_holds_up(start, monkeypatch):
    rig, answered = await start(A=speaking("eos-tls")), asyncio.Event()
    monkeypatch.setattr(rig.context.driver.webdav, "_may_delete", lambda *_: answered.wait())
    await asyncio.wait_for(rig.context.driver.prepare_upload(rig.store("A"), "t/new/f"), 30)
    answered.set()
    await rig.until_true(lambda: not rig.files_at("A"))
