"""What a recall pins in a tape store's buffer is given back, whatever becomes of the recall."""

import asyncio
import itertools

import pytest

from kestrel.daemons import mover, verifier
from kestrel.daemons.mover import pins, recalls
from kestrel.decisions.scheduling import stalls
from kestrel.standin.spec import TapeSpec
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav.driver import WebDav
from kestrel.storage.webdav.tape import TapeApi
from tests.support.standins import speaking
from tests.transfers.test_recalls import archive, stagings  # noqa: F401
from tests.transfers.test_tape_rescue import lose_to_deletion, until_available

OPEN = "SELECT count(*) FROM stage_requests"
SMALL_BUFFER = {"tape": TapeSpec(buffer=300, drive_rate=500, mount_delay=0.01)}  # Three files, and five a second.


@pytest.fixture(autouse=True)
def quick_sweeps(monkeypatch):
    monkeypatch.setattr(mover, "SWEEP_EVERY", 0.3)


@pytest.fixture
def holds(monkeypatch):
    stage, asked = TapeApi.stage, []

    async def noted(tape, store, paths, hold):
        asked.append(hold)
        return await stage(tape, store, paths, hold)

    monkeypatch.setattr(TapeApi, "stage", noted)
    return asked


async def recalling_large(rig):
    await archive(rig, "large", 40)
    await archive(rig, "small", 2)
    rule = await rig.add_rule("large", "B")
    await rig.until_true(lambda: rig.events("B"))
    return rule


@pytest.mark.parametrize("away", ["store", "mover"])
async def test_the_request_of_a_rule_that_was_removed_meanwhile_is_ended(start, away):
    rig = await start(T=SMALL_BUFFER)
    async with rig.running():
        rule = await recalling_large(rig)
        if away == "store":
            rig.fault("T", "down")
            await rig.until("SELECT count(sickness) FROM stores")
            await rig.remove_rule(rule)
            await rig.until("SELECT count(*) = 0 FROM locks WHERE store = $1", rig.store("B").id)
            await asyncio.sleep(2)
            rig.fault("T", "ok")
            await rig.place("small", "C")
    if away == "mover":
        await rig.remove_rule(rule)
        await rig.evaluate()
        await asyncio.sleep(1.5)  # The buffer fills.
    async with rig.running():
        if away == "mover":
            await rig.place("small", "C")
        await rig.until(f"SELECT ({OPEN}) = 0")


async def test_a_mover_ends_the_request_of_a_verifier_that_is_gone(start):
    rig = await start(T={"tape": TapeSpec(mount_delay=5)})
    await lose_to_deletion(rig)
    async with rig.running(verifier):
        request = await rig.until("SELECT min(id) FROM stage_requests")
    async with rig.running(mover):
        await rig.until(f"SELECT ({OPEN}) = 0")
    assert await rig.context.tape.poll(rig.store("T"), request) is None
    async with rig.running(verifier):
        await until_available(rig)


async def test_the_recall_of_an_upload_lasts_until_some_process_has_copied_it(start, monkeypatch):
    monkeypatch.setattr(verifier, "SWEEP_EVERY", 0.3)
    rig = await start(T={"tape": TapeSpec(archive_delay=0, mount_delay=600)})
    file, replica = await rig.start_upload("f", "T", b"physics")
    rig.sites["T"].plant(file.path(replica), b"physics")
    async with rig.running(verifier):
        request = await rig.until("SELECT min(id) FROM stage_requests")
        await asyncio.sleep(2)
        assert await rig.context.tape.poll(rig.store("T"), request)
        await rig.fail_upload(file, replica, "it was given up")
        await rig.until(f"SELECT ({OPEN}) = 0")
    assert await rig.context.tape.poll(rig.store("T"), request) is None


async def test_a_destination_that_is_down_keeps_neither_the_buffer_nor_the_turn_of_others(start, monkeypatch):
    monkeypatch.setattr(recalls, "PINNED_IN_OUTAGE", 1)
    rig = await start(T=SMALL_BUFFER)
    await rig.set("transfer.recalls", "40")
    async with rig.running():
        rule = await recalling_large(rig)
        rig.fault("B", "down")
        await rig.until("SELECT count(sickness) FROM stores")
        await asyncio.sleep(1)
        await rig.place("small", "C")
        assert (await rig.progress(rule)).state == "STUCK"


async def test_a_request_whose_answer_was_lost_holds_the_buffer_only_briefly(start, monkeypatch):
    """It has three bufferfuls, and no test lasts as long as the pin of a file that waits for its copy."""
    assert pins.BRIEF_HOLD <= 15
    monkeypatch.setattr(pins, "BRIEF_HOLD", 2)
    monkeypatch.setattr(pins, "FIRST_HOLD", 3600)
    rig, stage, lost = await start(T=SMALL_BUFFER), TapeApi.stage, []

    async def losing_the_first(*arguments):
        request = await stage(*arguments)
        if not lost:
            lost.append(request)
            raise StorageError("the connection broke", store=rig.store("T").id, kind=Failure.UNREACHABLE)
        return request

    monkeypatch.setattr(TapeApi, "stage", losing_the_first)
    async with rig.running():
        await archive(rig, "set", 8)
        await rig.place("set", "B")
    assert lost


async def test_only_files_in_the_buffer_are_pinned_for_longer(start, holds, stagings, monkeypatch):  # noqa: F811
    rig, copy, go = await start(T=SMALL_BUFFER), WebDav.copy, asyncio.Event()

    async def late(*arguments):
        await go.wait()
        await copy(*arguments)

    async with rig.running():
        await archive(rig, "set", 8)
        monkeypatch.setattr(WebDav, "copy", late)
        rule = await rig.add_rule("set", "B")
        await rig.until_true(lambda: pins.FIRST_HOLD in holds)
        go.set()
        await rig.until_state(rule)
        await rig.until(f"SELECT ({OPEN}) = 0")
    assert len(stagings[holds.index(pins.FIRST_HOLD)]) <= 3


@pytest.mark.parametrize("tells", [True, False], ids=["told", "untold"])
async def test_files_that_came_and_went_between_two_polls_are_asked_for_again(start, holds, monkeypatch, tells):
    monkeypatch.setattr(pins, "BRIEF_HOLD", 1)
    monkeypatch.setattr("kestrel.verification.stagings.HOLD_GROWTH", 100)
    rig, poll = await start(T={"tape": TapeSpec(mount_delay=0.01)}), TapeApi.poll

    async def too_late(tape, store, request):
        while len(holds) == 1:
            states = await poll(tape, store, request)
            places = await tape.localities(store, list(states))
            if all(one.on_disk for one in states.values()) and not any(at.readable for at in places.values()):
                monkeypatch.setattr(pins, "LONGEST_SILENCE", 3600 if tells else 0)
                return states if tells else {}
            await asyncio.sleep(0.1)
        monkeypatch.setattr(pins, "LONGEST_SILENCE", 3600)
        return await poll(tape, store, request)

    async with rig.running():
        await archive(rig, "set", 3)
        monkeypatch.setattr(TapeApi, "poll", too_late)
        await rig.place("set", "B")
    assert holds[:2] == [1, 100] and len(rig.events("B", outcome=None)) == 3


async def test_pins_are_renewed_while_their_copies_wait(start, holds, monkeypatch):
    monkeypatch.setattr(pins, "BRIEF_HOLD", 6)
    monkeypatch.setattr(pins, "FIRST_HOLD", 7)
    monkeypatch.setattr(recalls, "LONGEST_POLL", 0.3)
    rig = await start(T={"tape": TapeSpec(mount_delay=0.01)}, B={"rate": 10_000})
    await rig.change("B", max_inbound=1)
    async with rig.running():
        await archive(rig, "set", 13, size=10_000)
        await rig.place("set", "B")
        await rig.until(f"SELECT ({OPEN}) = 0")
    assert holds[:3] == [6, 7, 7]
    assert len(rig.events("B", outcome=None)) == 13


@pytest.mark.parametrize("fault", ["queued", "busy"])
async def test_a_destination_that_takes_no_copies_keeps_neither_the_buffer_nor_the_turn_of_others(
    start, monkeypatch, fault
):
    monkeypatch.setattr(stalls, "PATIENCE", 1)
    rig = await start(T={"tape": TapeSpec(buffer=300, mount_delay=0.01)}, B=speaking("dcache"))
    await rig.set("transfer.recalls", "40")
    async with rig.running():
        await archive(rig, "large", 40)
        await archive(rig, "small", 4)
        rig.fault("B", fault)
        rule = await rig.add_rule("large", "B")
        await rig.until("SELECT count(*) FROM replicas WHERE state = 'copying'")
        async with asyncio.timeout(25):
            await rig.place("small", "C")
        rig.fault("B", "ok")
        await rig.until_state(rule)
        await rig.until(f"SELECT ({OPEN}) = 0")


async def test_a_destination_that_spoils_its_copies_leaves_its_accounts_other_recalls_their_turn(start, monkeypatch):
    monkeypatch.setattr(stalls, "PATIENCE", 2)
    rig = await start(T={"tape": TapeSpec(mount_delay=0.01)})
    await rig.set("transfer.recalls", "40")
    async with rig.running():
        await archive(rig, "large", 200)
        await archive(rig, "small", 4)
        rig.fault("B", "corrupt")
        await rig.add_rule("large", "B")
        await rig.until_true(lambda: rig.events("B"))
        async with asyncio.timeout(20):
            await rig.place("small", "C")


async def test_a_destination_whose_queue_is_always_long_is_waited_for_in_the_end(start, holds, monkeypatch):
    monkeypatch.setattr(stalls, "PATIENCE", 1)
    rig, copy = await start(T={"tape": TapeSpec(mount_delay=0.01)}), WebDav.copy

    async def queued(*arguments):
        await asyncio.sleep(3)
        await copy(*arguments)

    async with rig.running():
        await archive(rig, "set", 20)
        monkeypatch.setattr(WebDav, "copy", queued)
        await rig.place("set", "B")
    assert len(holds) <= 5


@pytest.mark.parametrize("tape", ["U", "T"])
async def test_files_that_their_tape_store_cannot_serve_leave_others_their_recalls(start, monkeypatch, stagings, tape):  # noqa: F811
    monkeypatch.setattr(stalls, "PATIENCE", 1)
    monkeypatch.setattr(stalls, "SHORTEST_PAUSE", 0.2)
    quick = {"tape": TapeSpec(mount_delay=0.01)}
    rig, copy = await start(T=quick, U=quick), WebDav.copy

    async def hanging(driver, source, path, *others):
        if "bad-" in path:
            await asyncio.sleep(600 if tape == "U" else 1.5)
            raise StorageError("500", store=source.id, kind=Failure.BUSY)
        await copy(driver, source, path, *others)

    async with rig.running():
        await archive(rig, "bad", 30)
        await rig.fill("good", tape, 2)
        await rig.place("good", tape)
        monkeypatch.setattr(WebDav, "copy", hanging)
        await rig.add_rule("bad", "B", priority=5)
        await rig.until_true(lambda: 1 in map(len, stagings[1:]))  # The first trial.
        await rig.place("good", "B")


async def test_a_long_copy_from_a_disk_does_not_hide_that_no_recalled_file_gets_on(start, monkeypatch):
    monkeypatch.setattr(stalls, "PATIENCE", 1)
    monkeypatch.setattr("kestrel.decisions.scheduling.links.LASTING", 0)
    rig = await start(T={"tape": TapeSpec(buffer=300, mount_delay=0.01)})
    copy, moving = WebDav.copy, asyncio.Event()

    async def only_the_long_one_moves(driver, source, source_path, destination, path, progress, *rest):
        if destination.name != "B":
            return await copy(driver, source, source_path, destination, path, progress, *rest)
        for done in itertools.count(1):
            await asyncio.sleep(0.05)
            if source.name == "A":
                progress(done)
                moving.set()

    await rig.fill("long", "A", 1, size=10_000)
    async with rig.running():
        await archive(rig, "large", 10)
        await archive(rig, "small", 2)
        monkeypatch.setattr(WebDav, "copy", only_the_long_one_moves)
        await rig.add_rule("long", "B")
        await moving.wait()
        await rig.add_rule("large", "B")
        await rig.until("SELECT count(*) >= 4 FROM replicas WHERE state = 'copying'")
        async with asyncio.timeout(25):
            await rig.place("small", "C")
