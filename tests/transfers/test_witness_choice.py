"""A deletion's witness is read where that is quickest."""

import asyncio
import json
from contextlib import ExitStack, nullcontext

import pytest

from kestrel.catalogue.queues import tasks
from kestrel.daemons import reaper
from kestrel.decisions.deletion import dooming, sparing
from kestrel.decisions.traffic.reading_limit import FIRST
from kestrel.model.files import ReplicaState
from kestrel.model.settings import LINKS
from kestrel.model.tasks import Job, Later, Queue
from kestrel.runner import reading_slots
from kestrel.runner.reading_slots import ReadingSlots
from kestrel.storage.webdav.driver import WebDav
from tests.audit.test_lone_witness import copies_made, rot
from tests.support.rig import eventually
from tests.support.slow_readings import SlowReadings
from tests.support.trust import Doubts

LARGE = b"physics" * 400


def fill(slots, store):
    holds = [ExitStack() for _ in range(reading_slots.IN_HAND_A_READING * FIRST)]
    for hold in holds:
        hold.enter_context(slots.holding(store))
    return holds


async def test_of_two_locked_witnesses_the_less_busy_is_copied(start):
    rig = await start()
    await rig.set("verify.read_directly", "1kB")
    one, doubts = reaper.Reaper(rig.context), Doubts(rig)
    for busy, idle in ("BC", "CB"):
        file = await doubts.leave_spare(f"f{busy}", "A", keep="BC", data=LARGE)
        before = copies_made(rig, busy), copies_made(rig, idle)
        with one.proofs._scratches.slots.holding(rig.store(busy)):
            await one.reap(doubts.task("reap", "A", file), file.id)
        assert (copies_made(rig, busy), copies_made(rig, idle) - 1) == before
        assert set(rig.on_disk(f"f{busy}")) == {"B", "C"}


async def test_at_full_stores_the_smallest_file_gets_the_first_room_and_none_waits_for_ever(start, monkeypatch):
    rig = await start()
    slots, stores = ReadingSlots(rig.db), [rig.store("B"), rig.store("C")]
    _, at_c = (fill(slots, store) for store in stores)
    large, small = (asyncio.create_task(slots.choose(stores, size)) for size in (10**10, 1000))
    await asyncio.sleep(0)
    at_c[0].close()
    assert (await small).name == "C" and not large.done()
    large.cancel()
    monkeypatch.setattr(reading_slots, "LONGEST_CHOICE", 0)
    with slots.holding(stores[1]), slots.holding(stores[1]):
        assert (await slots.choose(stores, 1000)).name == "B"


async def test_a_small_reading_passes_a_large_one_that_waits(start):
    rig, began, end = await start(), [], asyncio.Event()
    await rig.change("A", max_inbound=1)
    slots = ReadingSlots(rig.db)

    async def read(size):
        async with slots.turn(rig.store("A"), size):
            began.append(size)
            await end.wait()

    readings = [asyncio.create_task(read(size)) for size in (10**10, 10**9, 1000)]
    end.set()
    await eventually(lambda: asyncio.sleep(0, all(one.done() for one in readings)))
    assert began == [1000, 10**9, 10**10]


@pytest.fixture
async def strained(start, monkeypatch):
    """The only witness of the copy at A lies at B, whose disks are full."""
    rig = await start()
    await rig.set("verify.read_directly", "1kB")
    monkeypatch.setattr(ReadingSlots, "is_strained", lambda _, store: store.name == "B")
    return rig, await Doubts(rig).leave_spare("f", "A", keep="B", data=LARGE)


async def test_a_witness_on_full_disks_is_pulled_by_the_store_of_the_copy_that_goes(strained):
    rig, file = strained
    await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    assert (copies_made(rig, "A"), copies_made(rig, "B"), rig.files_at("A")) == (1, 0, [])
    assert await rig.value("SELECT count(*) FROM replicas") == 1
    assert await rig.value("SELECT count(*) FROM events WHERE kind = 'replica.deleted'") == 1


@pytest.mark.parametrize("lost", [False, True])
async def test_after_a_long_pull_the_witness_must_show_again(strained, monkeypatch, lost):
    async def long_copy(*arguments):
        await copy(*arguments)
        await slow.go_on_for(2 * dooming.WITNESS_VALIDITY)
        if lost:
            rig.on_disk("f")["B"].unlink()

    (rig, file), copy = strained, WebDav.copy
    slow = SlowReadings(rig, monkeypatch)
    monkeypatch.setattr(WebDav, "copy", long_copy)
    with pytest.raises(Later) if lost else nullcontext():
        await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    after = await rig.file("f")
    assert bool(after.verified(rig.store("A").id)) == lost and copies_made(rig, "A") == 1
    assert after.verified(rig.store("B").id)[0].read_at < file.seen_at + dooming.WITNESS_VALIDITY


async def test_a_long_copy_within_a_store_counts_though_another_task_was_queued_meanwhile(start, monkeypatch):
    """As when the copy that is to go bears witness for another deletion. Each reading would else be outdated."""

    async def long_copy(*arguments):
        await copy(*arguments)
        await slow.go_on_for(2 * dooming.WITNESS_VALIDITY)
        await rig.db.run(lambda tx: tasks.enqueue(tx, {Queue(Job.REAP, rig.store("A").id): {file.id: file.bytes}}))

    rig, copy = await start(), WebDav.copy
    await rig.set("verify.read_directly", "1kB")
    file = await Doubts(rig).leave_spare("f", "A", keep="B", data=LARGE)
    slow = SlowReadings(rig, monkeypatch)
    monkeypatch.setattr(WebDav, "copy", long_copy)
    await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    assert (copies_made(rig, "B"), len(rig.files_at("B")), rig.files_at("A")) == (1, 1, [])


async def test_a_witness_is_not_pulled_from_a_store_that_has_lost_its_mount(strained, monkeypatch):
    rig, file = strained
    monkeypatch.setattr(sparing, "listed_on_mount", lambda *_: False)
    (rig.sites["B"].root / rig.store("B").marker).rmdir()
    with pytest.raises(Later):
        await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    assert not copies_made(rig, "A") and "A" in rig.on_disk("f")


async def test_no_witness_is_pulled_for_what_a_failed_copy_has_left(strained):
    rig, file = strained
    [doomed], [witness] = (file.verified(rig.store(name).id) for name in "AB")
    assert sparing.may_pull(file, witness, doomed, rig.db.grid)
    assert not sparing.may_pull(file, witness, file.change(doomed, state=ReplicaState.LEFTOVER), rig.db.grid)


async def test_a_rotten_witness_that_is_pulled_lets_nothing_go(strained):
    rig, file = strained
    rot(rig.on_disk("f")["B"])
    with pytest.raises(Later, match="must be read first"):
        await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    assert copies_made(rig, "A") == 1 and LARGE in [path.read_bytes() for path in rig.files_at("A")]
    async with rig.running():
        await eventually(lambda: asyncio.sleep(0, [path.read_bytes() for path in rig.files_at("B")] == [LARGE]))


@pytest.mark.parametrize("why", ["off", "rate", "cost", "no room", "closed"])
async def test_it_is_copied_within_its_store_where_it_may_not_be_pulled(strained, why):
    rig, file = strained
    if why in ("no room", "closed"):
        await rig.change("A", **{"capacity": len(LARGE) + 1} if why == "no room" else {"can_write": False})
    else:
        await rig.set(LINKS.key, json.dumps([{"source": "B", "destination": "A", why: why == "off" or 10**6}]))
    await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    assert (copies_made(rig, "A"), copies_made(rig, "B"), rig.files_at("A")) == (0, 1, [])


async def test_a_store_is_strained_while_its_readings_are_slow_and_a_few_go_on(start):
    rig = await start()
    slots, store = ReadingSlots(rig.db), rig.store("B")
    holds = fill(slots, store)
    assert not slots.is_strained(store)  # It may hang.
    async with slots.turn(store, 1):
        pass
    assert slots.is_strained(store)
    holds.pop().close()
    assert not slots.is_strained(store)
    for seconds in [3] * 20 + [4.5] * 40:
        slots._limit(store).ended(10**8, seconds, pressed=False)
    assert slots.is_strained(store)
    for hold in holds[reading_slots.SCOUTS - 1 :]:
        hold.close()
    assert not slots.is_strained(store)
