"""No copy that was good goes on a checksum that a tape or a cache has only remembered."""

import asyncio
import os
from itertools import cycle

import pytest

from kestrel.catalogue.copies import files
from kestrel.daemons import evaluator, mover, reaper, verifier
from kestrel.decisions.deletion import dooming
from kestrel.decisions.files import transitions
from kestrel.decisions.scheduling.links import Links
from kestrel.decisions.traffic import pacing, reading_limit
from kestrel.model.files import ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.stores import Store
from kestrel.model.tasks import Later
from kestrel.runner.reading_slots import ReadingSlots
from kestrel.standin.spec import TapeSpec
from kestrel.storage.webdav.driver import WebDav
from kestrel.verification.scratch import Scratches
from tests.audit.test_lone_witness import rot
from tests.support.standins import speaking
from tests.support.trust import Doubts
from tests.support.watching import each_request
from tests.transfers.test_recalls import archive, stagings, until_released  # noqa: F401

LARGE = os.urandom(3000)
TAPE = {"tape": TapeSpec(archive_delay=0, mount_delay=0.01)}
ONE_READING = ["GET?", "PROPFIND", "DELETE"]  # The look is the deleting store's, and serves for 10 s.
SYNCED = speaking("xrootd-synced") | {"kind": "xrootd"}


def noting(rig, monkeypatch):
    """The requests that the test's own process sends from now on, and whether each asks for a checksum."""
    http, sent = rig.context.driver.webdav.session.http, []
    each_request(monkeypatch, lambda method, _, headers: sent.append(method + "?" * ("Want-Digest" in headers)), http)
    return sent


async def also_on_disk(rig):
    """One file on tape, with a copy at A that a rule holds."""
    [path] = await archive(rig, "set", 1)
    await rig.until_state(rule := await rig.add_rule("set", "A"))
    await until_released(rig, [path])
    return rule, rig.sites["T"].root / path


async def test_a_tape_copy_that_has_rotted_lets_no_copy_go_and_is_written_again(start):
    rig = await start(T=TAPE)
    async with rig.running():
        rule, taped = await also_on_disk(rig)
        good = taped.read_bytes()
        rot(taped)
        await rig.remove_rule(rule)
        await rig.until_true(lambda: not rig.files_at("A"))
        assert good in [path.read_bytes() for path in rig.files_at("T")]


@pytest.mark.parametrize(("vouched", "recalls"), [(False, 1), (True, 0)])
async def test_the_last_copy_on_disk_costs_one_recall_unless_the_site_vouches(start, stagings, vouched, recalls):  # noqa: F811
    rig = await start(T=TAPE)
    await rig.change("T", fresh_sums=vouched)
    async with rig.running():
        rule, _ = await also_on_disk(rig)
        stagings.clear()
        await rig.remove_rule(rule)
        await rig.until_true(lambda: not rig.files_at("A"))
        await rig.until("SELECT count(*) = 0 FROM stage_requests")
    assert len(stagings) == recalls


@pytest.mark.parametrize("whole", [True, False])
async def test_an_unchecked_write_goes_on_a_tapes_checksum_only_if_it_is_wrong(start, stagings, whole):  # noqa: F811
    rig = await start(T=TAPE)
    async with rig.running():
        [path] = await archive(rig, "set", 1)
    file, good = await rig.file("set-0"), (taped := rig.sites["T"].root / path).read_bytes()
    rot(taped)

    async def leave(tx):
        async with files.hold(tx, [file.id]) as held:
            return transitions.begin(held[file.id], rig.store("A").id, ReplicaState.LEFTOVER)

    left = rig.sites["A"].plant(file.path(await rig.db.run(leave)), good if whole else good[:-1])
    stagings.clear()
    async with rig.running(reaper):
        await rig.until("SELECT EXISTS (SELECT FROM tasks WHERE job = 'probe') OR (SELECT count(*) FROM replicas) = 1")
    assert left.exists() == bool(stagings) == whole


async def test_a_move_to_tape_reads_what_the_tape_has(start):
    rig = await start(T={"tape": TapeSpec(archive_delay=1, mount_delay=0.01)})
    await rig.fill("set", "A", 1)
    [good] = [path.read_bytes() for path in rig.files_at("A")]
    async with rig.running():
        await rig.until_state(first := await rig.add_rule("set", "A"))
        await rig.add_rule("set", "T")
        await rig.remove_rule(first)
        await rig.until("SELECT count(*) FROM replicas WHERE state = 'archiving'")
        rot(*rig.files_at("T"))
        await rig.until_true(lambda: not rig.files_at("A"))
        assert good in [path.read_bytes() for path in rig.files_at("T")]


async def test_listing_a_tape_copy_is_no_reading_of_it(start):
    rig = await start(T=TAPE)
    async with rig.running(evaluator, mover, verifier):
        rule, _ = await also_on_disk(rig)
        await rig.remove_rule(rule)
        await rig.until("SELECT count(*) FROM tasks WHERE job = 'reap' AND store = $1", rig.store("A").id)
    task = Doubts(rig).task("reap", "A", file := await rig.file("set-0"))
    just_listed = "UPDATE replicas SET read_at = catalogue_now(), verified_at = catalogue_now()"
    await rig.db.run(lambda tx: tx.execute(just_listed))
    with pytest.raises(Later, match="being recalled"):
        await reaper.Reaper(rig.context).reap(task, file.id)


async def test_a_full_cache_and_a_small_buffer_do_not_wait_for_each_other(start):
    rig = await start(T={"tape": TapeSpec(archive_delay=0, mount_delay=0.01, buffer=1000)})
    await rig.change("B", cache=True, capacity=4000)
    async with rig.running():
        for name in ("old", "new"):
            await archive(rig, name, 40)
        await rig.until_state(rule := await rig.add_rule("old", "B"))
        await rig.remove_rule(rule)
        await rig.until_idle()
        await rig.until_state(await rig.add_rule("new", "B"))


@pytest.mark.parametrize("rotten", [False, True])
async def test_a_store_that_sums_afresh_proves_a_large_witness_in_one_request(start, monkeypatch, rotten):
    rig = await start(B=SYNCED)
    await rig.set("verify.read_directly", "1kB")
    await rig.change("B", fresh_sums=True)
    file = await (doubts := Doubts(rig)).leave_spare("f", "A", keep="B", data=LARGE)
    sent, deleting = noting(rig, monkeypatch), reaper.Reaper(rig.context).reap(doubts.task("reap", "A", file), file.id)
    if rotten:
        rot(rig.on_disk("f")["B"])
        with pytest.raises(Later, match="witness at B failed"):
            await deleting
    else:
        await deleting
        assert sent == ONE_READING
    assert ("A" in rig.on_disk("f")) == rotten


async def test_a_store_whose_program_has_gone_is_not_believed(start):
    rig = await start(B=speaking("xrootd-5.9") | {"kind": "xrootd"})
    await rig.set("verify.read_directly", "1kB")
    await rig.change("B", syncs=True)
    file = await (doubts := Doubts(rig)).leave_spare("f", "A", keep="B", data=LARGE)
    rot(rig.on_disk("f")["B"])
    with pytest.raises(Later, match="witness at B failed"):
        await reaper.Reaper(rig.context).reap(doubts.task("reap", "A", file), file.id)


async def test_a_reading_that_outlasts_a_witnesss_validity_still_counts(start, monkeypatch):
    rig, check = await start(B=SYNCED), WebDav.check
    await rig.set("verify.read_directly", "1kB")
    await rig.change("B", fresh_sums=True)
    file = await (doubts := Doubts(rig)).leave_spare("f", "A", keep="B", data=LARGE)

    async def slowly(*arguments, **named):
        await asyncio.sleep(3)
        return await check(*arguments, **named)

    monkeypatch.setattr(dooming, "WITNESS_VALIDITY", dooming.WITNESS_VALIDITY / 15)
    monkeypatch.setattr(WebDav, "check", slowly)
    await reaper.Reaper(rig.context).reap(doubts.task("reap", "A", file), file.id)
    assert set(rig.on_disk("f")) == {"B"}


@pytest.mark.parametrize(("job", "readings"), [("check", 0), ("probe", 1)])
async def test_the_scrubber_has_such_a_store_read_only_what_is_in_its_budget(start, monkeypatch, job, readings):
    rig = await start(B=SYNCED)
    await rig.set("verify.read_directly", "1kB")
    await rig.change("B", fresh_sums=True)
    file = await rig.upload("f", "B", LARGE)
    sent = noting(rig, monkeypatch)
    await verifier.Verifier(rig.context).probe(Doubts(rig).task(job, "B", file), file.id)
    assert [method for method in sent if method != "PROPFIND"] == ["GET?"] * readings


@pytest.mark.parametrize("processes", [1, 4, 6])
async def test_the_copies_that_read_replicas_keep_to_one_limit_together(start, monkeypatch, processes):
    rig, copy, flying, most = await start(), WebDav.copy, set(), []
    await rig.change("A", max_inbound=10)
    files, scratches = await rig.fill("set", "A", 30), cycle([Scratches(rig.context) for _ in range(processes)])

    async def counted(*arguments):
        flying.add(arguments[4])
        most.append(len(flying))
        await asyncio.sleep(1)  # So that they overlap, however slow the catalogue is.
        await copy(*arguments)
        flying.remove(arguments[4])

    monkeypatch.setattr(WebDav, "copy", counted)
    assert all(await asyncio.gather(*(next(scratches).proof_of(file, *file.available) for file in files)))
    assert 1 < max(most) <= 10


async def test_no_witness_is_copied_for_a_deletion_that_must_wait_anyway(start, monkeypatch):
    rig = await start()
    await rig.set("verify.read_directly", "1kB")
    file = await (doubts := Doubts(rig)).leave_spare("f", "A", keep="B", data=LARGE)
    await rig.change("A", can_delete=False)
    sent = noting(rig, monkeypatch)
    with pytest.raises(Later, match="not open for deletion"):
        await reaper.Reaper(rig.context).reap(doubts.task("reap", "A", file), file.id)
    assert not sent
    assert await rig.value("SELECT count(*) FROM replicas") == 2
    await rig.change("A", can_delete=True)
    await reaper.Reaper(rig.context).reap(doubts.task("reap", "A", file), file.id)
    assert sent.count("COPY") == 1


async def test_all_free_slots_are_handed_out_in_one_turn_of_the_loop(start):
    rig, began, end = await start(), [], asyncio.Event()
    slots, store = ReadingSlots(rig.db), rig.store("A")

    async def read():
        async with slots.turn(store, 1):
            began.append(1)
            await end.wait()

    readings = [asyncio.create_task(read()) for _ in range(100)]
    while not began:
        await asyncio.sleep(0)
    await asyncio.sleep(0)
    assert len(began) == reading_limit.FIRST
    for reading in readings[20:60]:  # Some that have a slot, and some that wait.
        reading.cancel()
    end.set()
    await asyncio.wait(readings)
    assert len(began) == reading_limit.FIRST + 40


def test_the_movers_have_all_of_a_stores_slots():
    links = Links(Grid([Store(1, "A", "https://a/", max_inbound=40)]), ())
    assert tuple(port.allowed for port in links.ports(1)) == (40, 200)


async def test_the_copies_in_flight_fill_the_movers_slots_and_no_more(start, monkeypatch):
    monkeypatch.setattr(pacing, "RESERVE", 1000)  # No slot stays free for newcomers.
    rig, copy, flying, most, full = await start(), WebDav.copy, set(), [], asyncio.Event()
    await rig.change("B", max_inbound=10)
    for source in "AC":
        await rig.fill(f"from-{source}", source, 30)

    async def counted(*arguments, **options):
        flying.add(arguments[4])
        most.append(len(flying))
        if len(flying) == 10:
            full.set()
        try:
            await full.wait()
            await asyncio.sleep(0.3)
            return await copy(*arguments, **options)
        finally:
            flying.remove(arguments[4])

    monkeypatch.setattr(WebDav, "copy", counted)
    rules = [await rig.add_rule(f"from-{source}", "B") for source in "AC"]
    await rig.evaluate()
    async with rig.running():
        for rule in rules:
            await rig.until_state(rule)
    assert max(most) == 10


async def test_a_store_with_few_slots_has_its_witnesses_read_by_kestrel(start, monkeypatch):
    rig = await start()
    await rig.set("verify.read_directly", "1kB")
    await rig.change("B", max_inbound=4)
    file = await (doubts := Doubts(rig)).leave_spare("f", "A", keep="B", data=LARGE)
    sent = noting(rig, monkeypatch)
    await reaper.Reaper(rig.context).reap(doubts.task("reap", "A", file), file.id)
    assert sent == ONE_READING


async def test_checks_at_a_store_with_several_doors_share_their_looks(start, monkeypatch):
    rig = await start(B=speaking("xrootd-5.9") | {"kind": "xrootd"})
    monkeypatch.setattr("kestrel.storage.webdav.mounts.LONGEST_TURN", 60)
    driver, store = rig.context.driver, rig.store("B")
    rig.sites["B"].plant("there", LARGE)
    sent = noting(rig, monkeypatch)
    assert all(await asyncio.gather(*(driver.check(store, "there", len(LARGE)) for _ in range(20))))
    assert sent.count("PROPFIND") <= 2
    sent.clear()  # This store hangs up after a 404, and the next connection may lead to another door.
    assert not any(await asyncio.gather(*(driver.check(store, "missing", 1) for _ in range(5))))
    assert sent == ["PROPFIND", "GET?"] * 5


async def test_a_store_that_takes_no_small_file_stays_well_and_gets_the_others(start):
    rig = await start(B=speaking("storm", least_bytes=1000))
    await rig.fill("small", "A", 30, 100)
    await rig.fill("large", "A", 3, 2000)
    async with rig.running():
        await rig.add_rule("small", "B")
        assert "too small" in await rig.until("SELECT min(error) FROM tasks WHERE job = 'copy' AND attempts >= 2")
        await rig.until_state(await rig.add_rule("large", "B"))
    assert not await rig.value("SELECT count(*) FROM events WHERE kind = 'store.sick'")


async def test_the_verifier_finds_by_itself_how_a_store_can_seal(start):
    rig = await start(B=SYNCED, C=speaking("xrootd-5.5") | {"kind": "xrootd"})
    async with rig.running(verifier):
        await rig.until("SELECT moves_safely AND syncs FROM stores WHERE name = 'B'")
        assert "ofs.persist" in await rig.until("SELECT move_problem FROM stores WHERE name = 'C'")
    await rig.change("B", kind="storm")
    assert not rig.store("B").abilities.tried
