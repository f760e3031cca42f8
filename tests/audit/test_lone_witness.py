"""A large file goes down to one copy on disk only after that copy was really read."""

import asyncio
import os
from dataclasses import replace
from datetime import timedelta

import pytest

from kestrel.catalogue.lifecycle import replicas, reports
from kestrel.daemons import evaluator, mover, reaper, verifier
from kestrel.decisions.deletion import sparing
from kestrel.decisions.files import transitions
from kestrel.model.files import ReplicaState
from kestrel.model.tasks import Later
from kestrel.runner import reading_slots
from kestrel.standin.faults import set_fault
from kestrel.standin.log import read_log
from kestrel.storage.errors import Failure, StorageError
from tests.support.rig import did, eventually
from tests.support.trust import Doubts
from tests.support.watching import each_request

LARGE = os.urandom(3000)


@pytest.fixture
async def doubts(rig):
    await rig.set("verify.read_directly", "1kB")
    return Doubts(rig)


@pytest.fixture
def calls(rig, monkeypatch):
    http, sent = rig.context.driver.webdav.session.http, []
    each_request(monkeypatch, lambda method, *_: sent.append(method), http)
    return sent


async def reap(rig, doubts, file):
    await reaper.Reaper(rig.context).reap(doubts.task("reap", "A", file), file.id)


def rot(path):
    before = path.stat()
    path.write_bytes(bytes(before.st_size))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def copies_made(rig, store):
    return sum(event.op == "copy" for event in read_log(rig.sites[store].state))


async def test_one_copy_within_the_store_proves_it_and_goes_with_the_spare_one(rig, doubts, audit, calls):
    file = await doubts.leave_spare("f", "A", keep="B", data=LARGE)
    for store in "AB":  # One look serves all their deletions.
        await rig.context.driver.webdav.mounts.require_lately(rig.store(store))
    calls.clear()
    await reap(rig, doubts, file)
    assert calls == ["COPY", "PROPFIND", "HEAD", "DELETE", "DELETE"]
    [kept] = (await rig.file("f")).replicas
    assert kept.read_at > file.seen_at
    assert (audit.paths("A"), audit.paths("B")) == ([], [file.path(kept)])


async def test_a_copy_that_outlasts_a_witnesss_validity_is_used_at_once(rig, doubts, monkeypatch):
    """Behind a backlog, the next try would come too late for its reading as well."""
    file, copy = await doubts.leave_spare("f", "A", keep="B", data=LARGE), rig.context.driver.copy

    async def slowly(*arguments):
        await copy(*arguments)
        await rig.advance(timedelta(seconds=31))

    monkeypatch.setattr(rig.context.driver, "copy", slowly)
    await reap(rig, doubts, file)
    assert set(rig.on_disk("f")) == {"B"} and copies_made(rig, "B") == 1


async def test_scratch_copies_that_are_not_deleted_do_not_pile_up(rig, doubts):
    file, prober = await rig.upload("f", "B", LARGE), verifier.Verifier(rig.context)
    for _ in range(5):
        await prober.probe(doubts.task("probe", "B", file), file.id)
        before, file = file, await rig.file("f")
        assert file.available[0].read_at > before.available[0].read_at
    assert copies_made(rig, "B") == 2


async def test_a_rotten_one_is_copied_once_and_then_left_to_the_verifier(rig, doubts, audit):
    await doubts.leave_spare("f", "A", keep="B", data=LARGE)
    rot(rig.on_disk("f")["B"])
    async with rig.running(reaper):
        await eventually(lambda: audit.sql("SELECT FROM tasks WHERE job = 'reap' AND attempts > 1"))
    assert rig.on_disk("f")["A"].read_bytes() == LARGE
    assert copies_made(rig, "B") == 1
    assert len(await audit.sql("SELECT FROM tasks WHERE job = 'probe'")) == 1


async def test_no_reading_is_made_for_a_deletion_that_is_put_off(rig, doubts, audit):
    file = await doubts.leave_spare("f", "A", keep="B", data=LARGE)
    await rig.add_rule("f", "C")
    await audit.sql("UPDATE stores SET can_delete = false WHERE name = 'A'")
    with pytest.raises(Later, match="not open for deletion"):
        await reap(rig, doubts, file)
    assert copies_made(rig, "B") == 0
    await audit.sql("UPDATE stores SET can_delete = true WHERE name = 'A'")
    await rig.evaluate()
    async with rig.running(reaper):
        await doubts.until_listed("f", "B")
    assert copies_made(rig, "B") == 1
    assert len(audit.paths("B")) == 1


async def test_a_store_that_is_closed_to_deletion_meanwhile_keeps_the_scratch_copy(rig, doubts, audit, monkeypatch):
    file, copy = await doubts.leave_spare("f", "A", keep="B", data=LARGE), rig.context.driver.copy

    async def then_closed(*arguments):
        await copy(*arguments)
        await audit.sql("UPDATE stores SET can_delete = false WHERE name = 'B'")

    monkeypatch.setattr(rig.context.driver, "copy", then_closed)
    await reap(rig, doubts, file)
    assert [replica.state for replica in (await rig.file("f")).replicas] == ["available", "leftover"]
    assert len(audit.paths("B")) == 2


async def test_a_witness_at_a_store_that_never_deletes_is_read_without_a_copy(rig, doubts, audit):
    await doubts.leave_spare("f", "A", keep="B", data=LARGE)
    await doubts.change("B", can_delete=False)
    async with rig.running(reaper, verifier):
        await rig.until_on_disk("f", "B")
    assert len(audit.paths("B")) == 1


async def test_readings_at_a_hung_store_are_bounded_and_hold_up_no_others(rig, doubts, monkeypatch):
    monkeypatch.setattr(reading_slots, "IN_HAND_A_READING", 1 / 200)
    first, second = [await doubts.leave_spare(name, "A", keep="B", data=LARGE) for name in "fg"]
    other = await doubts.leave_spare("h", "A", keep="C", data=LARGE)
    set_fault(rig.sites["B"].state, "hang")
    one = reaper.Reaper(rig.context)
    hung = asyncio.create_task(one.reap(doubts.task("reap", "A", first), first.id))

    async def begun():
        return (await rig.file("f")).at(rig.store("B").id, ReplicaState.LEFTOVER)

    await eventually(begun)
    with pytest.raises(Later, match="its turn"):
        await one.reap(doubts.task("reap", "A", second), second.id)
    await one.reap(doubts.task("reap", "A", other), other.id)
    assert set(rig.on_disk("h")) == {"C"}
    assert not hung.done()
    hung.cancel()
    await asyncio.wait([hung])


async def test_a_copy_that_must_stay_keeps_no_other_of_its_task_from_being_read(rig, doubts, monkeypatch):
    """A task's files begin together, and in the same order at each try."""
    monkeypatch.setattr(reading_slots, "IN_HAND_A_READING", 1 / 200)
    for name in "fg":
        for store in "AB":
            await rig.upload(name, store, LARGE)
        await rig.add_rule(name, "B")
    await rig.add_rule("f", "C", source_expression="A")
    await rig.evaluate()
    await doubts.db.run(lambda tx: reports.release(tx, [reports.Report(did(name), "A", rig.author) for name in "fg"]))
    async with rig.running(reaper):
        await rig.until_on_disk("g", "B")
    assert set(rig.on_disk("f")) == {"A", "B"}


async def test_two_tasks_for_one_replica_make_one_copy(rig, doubts):
    file = await doubts.leave_spare("f", "A", keep="B", data=LARGE)
    one, task = reaper.Reaper(rig.context), doubts.task("reap", "A", file)
    await asyncio.gather(one.reap(task, file.id), one.reap(task, file.id), return_exceptions=True)
    assert set(rig.on_disk("f")) == {"B"}
    assert copies_made(rig, "B") == 1


async def test_a_verified_copy_is_a_reading_of_its_source(rig):
    [source] = (await rig.upload("f", "A", LARGE)).replicas
    async with rig.running(evaluator, mover):
        await rig.until_state(await rig.add_rule("f", "B"))
    assert (await rig.file("f")).still(source).read_at > source.read_at


async def test_a_reading_does_not_excuse_a_checksum_that_went_wrong_after_it(rig, doubts, audit):
    file = await doubts.leave_spare("f", "A", keep="B", data=LARGE)
    await audit.sql("UPDATE replicas SET read_at = catalogue_now()")  # As by a copy from it, or by the scrubber.
    rig.on_disk("f")["B"].write_bytes(bytes(len(LARGE)))
    one = reaper.Reaper(rig.context)
    for _ in range(2):
        with pytest.raises(Later, match="witness at B failed"):
            await one.reap(doubts.task("reap", "A", file), file.id)
    assert rig.on_disk("f")["A"].read_bytes() == LARGE


async def test_two_that_rotted_behind_their_checksums_are_no_witnesses(rig, doubts):
    await doubts.leave_spare("f", "A", keep="BC", data=LARGE)
    for store in "BC":
        rot(rig.on_disk("f")[store])
    async with rig.running(reaper):
        assert "must be read" in await doubts.obstacle("reap", "f")
    assert rig.on_disk("f")["A"].read_bytes() == LARGE


@pytest.mark.parametrize("state", ["available", "deleting", "bad"])
async def test_a_good_copy_does_not_go_on_a_reading_of_an_hour_ago(rig, doubts, audit, state):
    file = await doubts.leave_spare("f", "A", keep="B", data=LARGE)
    if state == "deleting":
        set_fault(rig.sites["A"].state, "down")
        with pytest.raises(StorageError):
            await reap(rig, doubts, file)
        set_fault(rig.sites["A"].state, "ok")
        await eventually(lambda: audit.sql("SELECT FROM replicas HAVING count(*) = 2"))  # The scratch copy has gone.
    elif state == "bad":
        await rig.db.run(lambda tx: replicas.declare_bad(tx, [(file.id, rig.store("A").id)], "a slip", None))
    await audit.sql("UPDATE replicas SET verified_at = verified_at - interval '2h'")  # So it had settled by then.
    await audit.sql("UPDATE replicas SET read_at = catalogue_now() - interval '1h'")
    rot(rig.on_disk("f")["B"])
    task = replace(doubts.task("reap", "A", file), since=file.seen_at - timedelta(hours=2))
    with pytest.raises(Later, match="must be read"):
        await reaper.Reaper(rig.context).reap(task, file.id)
    assert rig.on_disk("f")["A"].read_bytes() == LARGE


async def test_a_deletion_that_keeps_being_refused_is_tried_ever_less_often(rig, doubts, audit, monkeypatch):
    async def refuse(store, *_):
        raise StorageError("403", store=store.id, kind=Failure.DENIED)

    file = await doubts.leave_spare("f", "A", keep="B", data=LARGE)
    await audit.sql("UPDATE replicas SET read_at = catalogue_now()")
    monkeypatch.setattr(rig.context.driver, "delete", refuse)
    task = replace(doubts.task("reap", "A", file), since=file.seen_at - timedelta(days=1), attempts=9)
    with pytest.raises(Later, match="403") as put_off:
        await reaper.Reaper(rig.context).reap(task, file.id)
    assert put_off.value.delay == 3600


@pytest.mark.parametrize(("lasted", "counts"), [(5, False), (100, True)])
async def test_a_reading_from_before_a_deletion_counts_only_if_it_went_on_long_after(rig, doubts, lasted, counts):
    file = await doubts.leave_spare("f", "A", keep="B", data=LARGE)
    doomed, witness = (file.at(rig.store(name).id, ReplicaState.AVAILABLE)[0] for name in "AB")
    began = file.seen_at + timedelta(hours=1)
    file.seen_at = began + timedelta(seconds=lasted)
    file.bytes = 10**10
    transitions.note_reading(file, witness, rig.store("B"), began)
    queued = began + timedelta(seconds=1)
    assert sparing.read_lately(file, file.still(witness), doomed, queued, rig.db.grid) == counts


async def test_a_reading_since_the_deletion_was_queued_counts_for_three_minutes(rig, doubts):
    file = await doubts.leave_spare("f", "A", keep="B", data=LARGE)
    doomed, witness = (file.at(rig.store(name).id, ReplicaState.AVAILABLE)[0] for name in "AB")
    queued = file.seen_at
    file.seen_at = read_at = queued + timedelta(hours=1)
    transitions.note_reading(file, witness, rig.store("B"), read_at)
    for minutes, counts in (2, True), (4, False):
        file.seen_at = read_at + timedelta(minutes=minutes)
        assert sparing.read_lately(file, file.still(witness), doomed, queued, rig.db.grid) == counts
