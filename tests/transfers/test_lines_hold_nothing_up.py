"""A line of recalls orders work, but holds up none that fits while nothing ahead of it moves."""

from datetime import timedelta
from functools import partial

import pytest

from kestrel.catalogue.lifecycle import recall_lines
from kestrel.catalogue.policy import rules
from kestrel.decisions.scheduling.recall_order import Verdict
from kestrel.model.files import DidKind
from kestrel.standin.spec import TapeSpec

GO, WAIT, FULL = Verdict
MINUTE = timedelta(minutes=1)


@pytest.fixture
async def rig(start):
    tape = {"tape": TapeSpec(archive_delay=0.01, mount_delay=0.01)}
    rig = await start(T=tape, U=tape)
    await rig.create("box", DidKind.CONTAINER)
    for name in "BC":
        await rig.change(name, capacity=1000)
    return rig


async def shelve(rig, **counts):
    for name, count in counts.items():
        await rig.fill(name, "T", count)
    await rig.attach("box", *counts)
    async with rig.running():
        await rig.place("box", "T")


async def enter(rig, uuid, name):
    """As a mover does that is to recall this file to B."""
    await rig.evaluate()
    rule = (await rig.db.read(lambda tx: rules.get(tx, [uuid])))[uuid]
    wishing = partial(recall_lines.wishes, rule=rule.id, store=rig.store("B").id, files=[await rig.file(name)])
    [asked] = (await rig.db.read(wishing)).values()
    await rig.db.run(partial(recall_lines.enter, asked=asked))


async def look(rig):
    """The verdicts, oldest first, and the bytes that are reserved."""
    turns = (await rig.db.run(partial(recall_lines.review, store=rig.store("B").id))).values()
    return [one.verdict for one in turns], sum(one.needs for one in turns if one.reserves)


async def line_up(rig, *names):
    await rig.set("transfer.relocate_after", "10min")
    for name in names:
        await enter(rig, await rig.add_rule(name, "B"), f"{name}-0")


async def test_a_shared_file_reaches_the_store_of_each_dataset(rig):
    await shelve(rig, one=7, two=6)
    await rig.attach("two", "one-0")
    rule = await rig.add_rule("box", "B|C", source_expression="T")
    async with rig.running():
        await rig.until_state(rule)
    assert set(rig.on_disk("one-0")) == {"B", "C", "T"}


async def test_a_shared_file_uses_the_room_of_either_dataset(rig):
    await shelve(rig, old=6, new=1)
    await rig.attach("new", *(f"old-{n}" for n in range(6)))
    await enter(rig, rule := await rig.add_rule("box", "B"), "new-0")
    assert await look(rig) == ([GO], 700)
    async with rig.running():
        await rig.until_state(rule)


async def test_a_file_that_has_no_dataset_in_the_line_goes_alone(rig):
    """Here it is a stopgap, which lies beside its dataset's placement."""
    await rig.fill("run", "T", 1)
    for name in "BTU":
        await rig.change(name, attributes={"pool": "main" if name != "B" else "other"})
    async with rig.running():
        await rig.until_state(rule := await rig.add_rule("run", "pool=main", copies=2))
        await rig.change("B", attributes={"pool": "main"})
        await rig.change("U", attributes={"pool": "other"})
        await rig.until_state(rule, "STUCK")
        await rig.upload("late", "T", dataset="run")
        await rig.until_on_disk("late", {"B", "T"})


async def test_a_tape_that_brings_nothing_holds_the_room_once_however_many_of_its_datasets_wait(rig):
    await shelve(rig, a=9, b=9, c=9)
    await line_up(rig, "a", "b", "c")
    assert await look(rig) == ([GO, WAIT, WAIT], 900)
    await rig.advance(9 * MINUTE)
    assert await look(rig) == ([GO, WAIT, WAIT], 900)
    await rig.advance(2 * MINUTE)
    assert [await look(rig) for _ in range(3)][-1] == ([GO, GO, GO], 0)
    await rig.upload("b-0", "B", b"b-0".ljust(100))
    assert await look(rig) == ([WAIT, GO, WAIT], 800)


async def test_a_dataset_that_advances_keeps_its_room_and_the_next_gets_its_full_time(rig):
    await shelve(rig, a=3, b=8)
    await line_up(rig, "a", "b")
    await look(rig)
    for n in range(2):
        await rig.advance(9 * MINUTE)
        await rig.upload(f"a-{n}", "B", f"a-{n}".encode().ljust(100))
        assert await look(rig) == ([GO, WAIT], 200 - 100 * n)
    await rig.advance(9 * MINUTE)
    await rig.change("B", capacity=1100)
    assert [await look(rig) for _ in range(2)] == [([GO, GO], 900)] * 2


async def test_one_that_does_not_fit_is_passed_over_behind_one_that_has_stalled(rig):
    await shelve(rig, kept=5, stuck=1, large=6, small=1)
    async with rig.running():
        await rig.place("kept", "B")
    await line_up(rig, "stuck", "large", "small")
    assert await look(rig) == ([GO, WAIT, WAIT], 100)
    await rig.advance(11 * MINUTE)
    assert (await look(rig))[0] == [GO, FULL, GO]
