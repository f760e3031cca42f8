"""Whom failed copies are held against, and that what they leave does not fill their destination."""

import asyncio
from datetime import timedelta
from functools import partial

import pytest

from kestrel.catalogue.copies import files, space
from kestrel.catalogue.lifecycle import transfers
from kestrel.daemons import evaluator, mover, reaper, verifier
from kestrel.decisions.files import transitions
from kestrel.model.files import ReplicaState
from kestrel.standin.spec import TapeSpec
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav.driver import WebDav
from tests.support.rig import eventually
from tests.support.rule_steps import sql
from tests.support.standins import speaking


def failing_after(rig, monkeypatch, written):
    """Each copy from A leaves these bytes, and fails. Returns the paths that were tried."""
    copy, tried = WebDav.copy, []

    async def cut_short(driver, source, source_path, destination, path, *rest):
        if source.name != "A":
            return await copy(driver, source, source_path, destination, path, *rest)
        tried.append(path)
        if written is not None:
            rig.sites[destination.name].plant(path, written)
        raise StorageError("status code 500", store=source.id, kind=Failure.OTHER)

    monkeypatch.setattr(WebDav, "copy", cut_short)
    return tried


async def free_at_b(rig):
    [free] = (await rig.db.read(lambda tx: space.free_at(tx, [rig.store("B").id]))).values()
    return free


@pytest.mark.parametrize("fault", ["busy", "dead-disks"])
async def test_a_source_that_sends_nothing_takes_no_room_from_others(start, fault):
    rig = await start()
    await rig.change("B", capacity=300)
    await rig.fill("stuck", "A", 1)
    await rig.fill("other", "C", 2)
    rig.fault("A", fault)
    async with rig.running(evaluator, mover, reaper), asyncio.timeout(30):
        await rig.add_rule("stuck", "B")
        await rig.until("SELECT count(*) >= 3 FROM loose_paths WHERE store <> 1")
        await rig.place("other", "B")


async def test_empty_files_that_failed_copies_leave_take_no_room_and_are_deleted_later(start, monkeypatch):
    monkeypatch.setattr(transitions, "STRAGGLING", timedelta(seconds=1))
    rig = await start()
    await rig.change("B", capacity=300)
    await rig.fill("stuck", "A", 1)
    tried = failing_after(rig, monkeypatch, b"")
    async with rig.running(evaluator, mover):
        rule = await rig.add_rule("stuck", "B")
        await rig.until("SELECT count(*) >= 2 FROM loose_paths WHERE store <> 1")
        assert await free_at_b(rig) >= 200
        await rig.remove_rule(rule)
    async with rig.running():
        await rig.until_true(lambda: tried and not rig.files_at("B"))


async def test_partial_copies_do_not_pile_up_while_they_cannot_be_deleted(start, monkeypatch):
    monkeypatch.setattr("kestrel.runner.worker.LONGEST_BACKOFF", 0.2)
    rig = await start()
    await rig.fill("stuck", "A", 1)
    with monkeypatch.context() as patch:
        tried = failing_after(rig, patch, b"half")
        async with rig.running(evaluator, mover):
            rule = await rig.add_rule("stuck", "B")
            await rig.until_true(lambda: len(tried) >= 3)
            await asyncio.sleep(6)
    assert len(tried) == len((await rig.file("stuck-0")).at(rig.store("B").id, ReplicaState.LEFTOVER)) <= 5
    async with rig.running():
        await rig.until_state(rule)


async def test_a_destination_that_finds_its_own_copies_spoilt_is_blamed_for_them(start):
    rig = await start(B=speaking("dcache"))
    await rig.fill("set", "A", 20)
    rig.fault("B", "corrupt")
    async with rig.running(evaluator, mover):
        await rig.add_rule("set", "B")
        assert await rig.until("SELECT min(blamed) FROM tasks WHERE job = 'copy'") == rig.store("B").id
        await rig.until("SELECT sick_writing_since FROM stores WHERE name = 'B'")


async def test_a_copy_that_waits_in_a_queue_turns_to_another_source_when_its_own_hangs(start):
    rig = await start(B=speaking("dcache"))
    await rig.fill("set", "A", 1)
    async with rig.running():
        await rig.place("set", "A", "C")
        await rig.change("C", can_read=False)
        await asyncio.sleep(1)
        rig.fault("B", "queued")
        rule = await rig.add_rule("set", "B")
        await rig.until("SELECT count(*) FROM replicas WHERE state = 'copying'")
        rig.fault("A", "hang")
        rig.fault("B", "ok")
        await rig.change("C", can_read=True)
        async with asyncio.timeout(25):
            await rig.until_state(rule)


async def test_a_copy_rests_once_five_movers_have_ended_with_it(start, monkeypatch):
    rig, begun = await start(), []

    async def deadly(*arguments):
        begun.append(arguments)
        await asyncio.Event().wait()

    await rig.upload("f", "A")
    rule = await rig.add_rule("f", "B")
    await rig.evaluate()
    with monkeypatch.context() as patch:
        patch.setattr(WebDav, "copy", deadly)
        patch.setattr(transitions, "FREE_TRIES", 100)  # No reaper runs.
        for lives in range(1, 7):
            async with rig.running(mover):
                await eventually(partial(begun_or_resting, rig, begun, lives))
    assert len(begun) == 5
    async with rig.running():
        await rig.until_state(rule)


async def begun_or_resting(rig, begun, lives):
    return len(begun) == lives or await rig.value("SELECT error LIKE 'Several movers%' FROM tasks WHERE job = 'copy'")


@pytest.mark.parametrize("source", ["A", "T"])
async def test_a_copy_that_outages_have_cut_is_tried_again_once_its_source_is_back(start, source):
    """What it left cannot be deleted yet, as when its only witness is still settling."""
    rig = await start(T={"tape": TapeSpec(archive_delay=0, mount_delay=0.01)})
    [file] = await rig.fill("set", source, 1)

    async def leave(tx):
        async with files.hold(tx, [file.id]) as held:
            for minutes in (10, 5, 0):
                left = transitions.begin(held[file.id], rig.store("B").id, ReplicaState.LEFTOVER)
                held[file.id].change(left, keep_until=held[file.id].seen_at - timedelta(minutes=minutes))

    async with rig.running(evaluator, mover, verifier):
        await rig.place("set", source)
        await rig.db.run(leave)
        rule = await rig.add_rule("set", "B")
        await asyncio.sleep(1)
        assert not rig.events("B")
        rig.fault(source, "down")
        await sql(
            rig,
            (
                "UPDATE stores SET sick_reading_since = catalogue_now(), "
                "sick_writing_since = catalogue_now() WHERE name = $1"
            ),
            source,
        )
        await asyncio.sleep(2)
        rig.fault(source, "ok")
        await rig.until_state(rule)


async def test_a_file_is_not_charged_with_the_movers_that_cut_others_of_its_task(start, monkeypatch):
    monkeypatch.setattr("kestrel.daemons.mover.copier.DEADLY", 2)
    monkeypatch.setattr("kestrel.daemons.mover.copier.FIRST_REST", 3600)
    rig = await start()
    *earlier, last = await rig.fill("set", "A", 4)
    rule = await rig.add_rule("set", "B")
    await rig.evaluate()
    task = await rig.value("SELECT id FROM tasks WHERE job = 'copy' AND cardinality(files) = 4")

    async def cut(tx):
        for gone, file in enumerate(earlier):
            assert await transfers.note_cut(tx, -gone, [(task, file.id)]) == [1]
        async with files.hold(tx, [last.id]) as held:
            transitions.begin(held[last.id], rig.store("B").id, ReplicaState.COPYING)

    await rig.db.run(cut)
    async with rig.running():
        await rig.until_state(rule)
