"""A carousel's copy goes on the strength of the recall that made it, and only on those terms."""

import os
from datetime import timedelta
from functools import partial
from uuid import uuid4

import pytest

from kestrel.catalogue.lifecycle import deletion, replicas, reports
from kestrel.catalogue.lifecycle.carousel_turns import HELD
from kestrel.catalogue.names import dids
from kestrel.catalogue.policy import carousels
from kestrel.daemons import evaluator, mover, reaper
from kestrel.decisions.deletion.dooming import Intent, Unvouched, Warrant
from kestrel.decisions.deletion.sparing import spare
from kestrel.decisions.reports.carousel_end import Course, seconds_left
from kestrel.model.carousels import ACTIVITY
from kestrel.model.files import DidKind, ReplicaState
from kestrel.standin.library import work_done
from kestrel.standin.spec import TapeSpec
from kestrel.storage.tape import Locality
from kestrel.storage.webdav.tape import TapeApi
from tests.support.audit import Audit
from tests.support.rig import did, eventually
from tests.support.trust import Doubts

ID = uuid4()


@pytest.fixture
async def rig(start):
    rig = await start(T={"tape": TapeSpec(archive_delay=0.01, mount_delay=0.01)})
    await rig.create("box", DidKind.CONTAINER)
    return rig


async def shelve(rig, *names, files=1):
    for name in names:
        await rig.fill(name, "T", files)
    await rig.attach("box", *names)
    async with rig.running():
        await rig.place("box", "T")


async def begin(rig, disk, name="box"):
    async def start(tx):
        box = (await dids.find(tx, [did(name)]))[did(name)]
        await carousels.start(tx, carousels.Order(ID, box, 1, "B", disk, 3), [await carousels.members(tx, [box.id])])

    await rig.db.run(start)


async def until(rig, **wanted):
    async def reached():
        now = await rig.db.read(partial(carousels.show, prefix=ID.hex))
        return all(getattr(now, key) == value for key, value in wanted.items()) and now

    return await eventually(reached)


async def free(rig, *names):
    await rig.db.run(partial(carousels.free, prefix=ID.hex, names=list(map(did, names)), author=rig.author))


def read_from_tape(rig):
    return work_done(rig.sites["T"].state)[1]


async def test_each_file_is_recalled_once_and_the_disk_is_never_passed(rig):
    await shelve(rig, *"abc", files=4)
    await begin(rig, 800)
    async with rig.running():
        await until(rig, ready=2, waiting=1, disk_used=800)
        await rig.change("B", can_delete=False)
        await free(rig, "a")
        await rig.until("SELECT true FROM tasks WHERE job = 'reap' AND error IS NOT NULL")
        await until(rig, leaving=1, waiting=1, disk_used=800)
        await rig.change("B", can_delete=True)
        assert (await until(rig, ready=2, done=1)).seconds_left > 0
        await free(rig, "b", "c", "a")
        await until(rig, state="done", done=3, disk_used=0)
    assert (read_from_tape(rig), len(rig.files_at("T")), rig.files_at("B")) == (12, 12, [])
    assert not await rig.value("SELECT count(*) FROM temporary_copies")
    assert await rig.value("SELECT count(*) FROM events WHERE kind = 'carousel.ready'") == 3


async def nothing(rig, file):
    pass


async def another_rule(rig, file):
    rule = await rig.add_rule("a", "B")
    await rig.evaluate()
    await rig.remove_rule(rule)


async def bearing_witness(rig, file):
    async with rig.running():
        await rig.until_state(rule := await rig.add_rule("a", "C"))
        await rig.remove_rule(rule)
        await rig.until_on_disk(file.name, "BT")


async def a_report(rig, file):
    await rig.db.run(lambda tx: tx.execute(reports.SQL.suspect, [file.id], [rig.store("T").id]))


async def a_week(rig, file):
    await rig.advance(timedelta(days=7, seconds=1))


async def a_restore(rig, file):
    now = (await rig.db.read(lambda tx: tx.wall())).isoformat()
    await rig.db.run(lambda tx: tx.execute("INSERT INTO settings VALUES ('deletion.restored_at', $1)", now))


async def another_incarnation(rig, file):
    await rig.db.run(lambda tx: tx.execute("UPDATE temporary_copies SET witness = witness # 1"))


@pytest.mark.parametrize(
    "meanwhile", [nothing, another_rule, bearing_witness, a_report, a_week, a_restore, another_incarnation]
)
async def test_the_recall_counts_only_if_nothing_has_come_between(rig, meanwhile):
    await shelve(rig, "a")
    await begin(rig, 100)
    async with rig.running(evaluator, mover):
        await until(rig, ready=1)
    await meanwhile(rig, await rig.file("a-0"))
    await free(rig, "a")
    async with rig.running(evaluator):
        await rig.until("SELECT NOT EXISTS (SELECT FROM locks WHERE store = $1)", rig.store("B").id)
    await rig.evaluate()
    file = await rig.file("a-0")
    [copy], [witness] = (file.at(rig.store(name).id, ReplicaState.AVAILABLE) for name in "BT")
    [outcome] = await rig.db.run(partial(deletion.commit, intents=[Intent(file, copy, (witness,), on_recall=True)]))
    assert isinstance(outcome, Warrant if meanwhile is nothing else Unvouched)


async def test_a_copy_stays_if_its_file_has_left_the_tape(rig):
    await shelve(rig, "a")
    await begin(rig, 100)
    async with rig.running():
        await until(rig, ready=1)
        rig.on_disk("a-0")["T"].unlink()
        await free(rig, "a")
        await rig.until_true(lambda: rig.events("T"))  # It is mended from the copy.
        await until(rig, state="done")  # It may be so already, since no other dataset waits for the room.
        await rig.until_true(lambda: not rig.files_at("B"))
    assert [path.read_bytes() for path in rig.files_at("T")] == [b"a-0".ljust(100)]
    assert read_from_tape(rig) == 2


@pytest.mark.parametrize("archived", [False, True])
async def test_a_file_adopted_at_a_dcache_must_be_seen_on_tape_before_its_copy_goes(rig, monkeypatch, archived):
    really = TapeApi.localities

    async def localities(*arguments):
        """A file on a write pool alone shows as on tape, until it is brought online."""
        found = await really(*arguments)
        return {
            path: Locality.DISK if at.readable and path == "old" and not archived else at for path, at in found.items()
        }

    monkeypatch.setattr(TapeApi, "localities", localities)
    await Doubts(rig).state_kind("T", "dcache")
    await rig.create("a", DidKind.DATASET)
    rig.sites["T"].plant("old", b"physics")
    os.utime(rig.sites["T"].root / "old", (1, 1))
    await Audit(rig).register("f", "T", "old", b"physics", "a")
    await rig.attach("box", "a")
    async with rig.running():
        await rig.place("box", "T")
        await begin(rig, 100)
        await until(rig, ready=1)
        assert await rig.value("SELECT count(incarnation) FROM temporary_copies")

        async def released():
            return (await really(rig.context.driver.tape(tape := rig.store("T")), tape, ["old"]))[
                "old"
            ] is Locality.TAPE

        await eventually(released)
        await free(rig, "a")
        await until(rig, state="done")
        await rig.until_true(lambda: not rig.files_at("B"))
    [left] = (file := await rig.file("f")).available
    assert left.read_at and (file.path(left) == "old") == archived


async def test_a_copy_from_the_buffer_or_for_a_rule_that_only_names_the_activity_is_not_temporary(rig):
    await shelve(rig, "a", "b")
    file, tape = await rig.file("a-0"), rig.context.tape
    await tape.stage(rig.store("T"), [path := file.path(file.replicas[0])], 600)

    async def buffered():
        return (await tape.localities(rig.store("T"), [path]))[path] is Locality.DISK_AND_TAPE

    await eventually(buffered)
    await begin(rig, 100, "a")
    async with rig.running(evaluator, mover):
        await until(rig, ready=1)
        await rig.until_state(await rig.add_rule("b", "B", activity=ACTIVITY))
    assert not await rig.value("SELECT count(*) FROM temporary_copies")


async def test_it_skips_what_no_rule_keeps_and_waits_for_quota(rig):
    await rig.fill("a", "T", 1)
    await rig.fill("b", "T", 1)
    await rig.attach("box", "a", "b")
    await rig.set_quota("B", 50)
    async with rig.running():
        await rig.place("b", "T")
        await begin(rig, 200)
        await rig.until("SELECT true FROM carousels WHERE error LIKE '%quota%'")
        await until(rig, skipped=1, waiting=1)
        await rig.set_quota("B", 200)
        await until(rig, ready=1, error=None)
        own = await rig.add_rule("b", "B")
        await rig.db.run(partial(carousels.stop, prefix=ID.hex, author=rig.author))
        await until(rig, state="stopped", disk_used=0)
        await rig.until_state(own)
    assert set(rig.on_disk("a-0")) == {"T"} and set(rig.on_disk("b-0")) == {"B", "T"}


async def test_a_copy_counts_against_the_disk_until_it_has_mended_the_tapes(rig):
    await shelve(rig, "a", "b")
    await begin(rig, 100)
    async with rig.running():
        await until(rig, ready=1)
        await rig.change("T", can_write=False)
        rig.on_disk("a-0")["T"].unlink()
        file, tape = await rig.file("a-0"), rig.store("T").id
        await rig.db.run(lambda tx: replicas.suspect(tx, [(file.id, tape)]))

        async def lost():
            return not (await rig.file("a-0")).at(tape, ReplicaState.AVAILABLE)

        await eventually(lost)
        await free(rig, "a")
        assert await rig.until("SELECT state FROM carousel_datasets WHERE state = 'gone' OR note = $1", HELD) != "gone"
        await until(rig, leaving=1, waiting=1, disk_used=100)
        await rig.change("T", can_write=True)
        await until(rig, done=1, ready=1)
    assert set(rig.on_disk("a-0")) == {"T"}


@pytest.mark.parametrize("other", ["ends in its turn", "is never met"])
async def test_a_carousels_copy_does_not_stay_in_place_of_the_one_on_tape(rig, other):
    await rig.set("upload.keep", "0s")
    await rig.fill("a", "T", 1)
    async with rig.running():
        await rig.until_state(rule := await rig.add_rule("a", "T"))
    if other == "is never met":
        await rig.remove_rule(rule)
        rule = await rig.add_rule("a", "C")
        await rig.change("C", can_write=False)
        await rig.evaluate()
    await begin(rig, 100, "a")
    async with rig.running(evaluator, mover):
        await until(rig, ready=1)
    if other == "ends in its turn":
        await rig.remove_rule(rule)
    await rig.evaluate()
    async with rig.running(reaper):
        await rig.until("SELECT count(*) = 0 FROM tasks WHERE job = 'reap' AND error IS NULL")
    assert set(rig.on_disk("a-0")) == {"B", "T"}
    await free(rig, "a")
    async with rig.running(evaluator):
        await rig.until("SELECT NOT EXISTS (SELECT FROM locks WHERE store = $1)", rig.store("B").id)
    if other == "is never met":
        await rig.remove_rule(rule)
    await rig.evaluate()
    assert [one.store for one in spare(await rig.file("a-0"))] == [rig.store("B").id]
    async with rig.running():
        await until(rig, state="done")
        await rig.until_on_disk("a-0", "T")


@pytest.mark.parametrize("mended", [False, True])
async def test_copies_that_a_stuck_rule_keeps_hold_up_later_datasets_but_not_the_end(rig, mended):
    await shelve(rig, "a", "b")
    await rig.create("more", DidKind.CONTAINER)
    stuck = await rig.add_rule("more", "T|C", copies=2)
    await rig.set_quota("C", 0)
    await rig.attach("more", "a")
    await rig.evaluate()
    await begin(rig, 100)
    notes = "SELECT array_agg(note ORDER BY position) FILTER (WHERE note IS NOT NULL) FROM carousel_datasets"
    async with rig.running():
        await until(rig, ready=1)
        await free(rig, "a")
        assert await rig.until(notes) == [HELD]
        await until(rig, leaving=1, waiting=1, disk_used=100)
        if mended:
            await rig.remove_rule(stuck)
            await until(rig, done=1, ready=1)
        await rig.db.run(partial(carousels.stop, prefix=ID.hex, author=rig.author))
        await until(rig, state="stopped", disk_used=0)
    assert (HELD in (await rig.value(notes) or ())) != mended
    assert set(rig.on_disk("a-0")) == ({"T"} if mended else {"B", "T"})


@pytest.mark.parametrize(
    ("course", "left"),
    [
        (Course(100, 0, 0, 5, None, None), None),
        (Course(100, 20, 0, 10, 5, None), 40),
        (Course(100, 40, 30, 20, 5, 2), 32),
        (Course(100, 30, 10, 110, 100, 100), 900),
        (Course(100, 100, 0, 10, 5, None), None),
    ],
)
def test_the_slower_of_the_tape_and_the_jobs_sets_the_end(course, left):
    assert seconds_left(course) == left
