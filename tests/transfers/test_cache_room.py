"""A cache makes room as long as anything in it can go, and gives up nothing in vain."""

import asyncio
import time
from datetime import timedelta
from unittest.mock import AsyncMock, Mock

import pytest

from kestrel.catalogue.copies import files, space
from kestrel.catalogue.policy import room
from kestrel.daemons import evaluator, mover, reaper, verifier
from kestrel.daemons.mover.room import Room
from kestrel.decisions.files import transitions
from kestrel.model.files import ReplicaState
from kestrel.model.tasks import STUCK_AFTER, Obstructed
from kestrel.standin.spec import TapeSpec
from kestrel.storage.busy import Busy
from kestrel.storage.errors import Failure, NoServerWithRoom, StorageError
from kestrel.storage.webdav.driver import WebDav
from tests.support.rule_steps import sql
from tests.support.stored import name_first
from tests.transfers.test_recalls import archive, stagings  # noqa: F401
from tests.transfers.test_space import cache

TAPE = {"tape": TapeSpec(archive_delay=0, mount_delay=0.01)}
EVICTED = "SELECT count(*) FROM events WHERE kind = 'replica.evicted'"


async def keep(rig, dataset, store):
    await rig.until_state(rule := await rig.add_rule(dataset, store))
    await rig.remove_rule(rule)
    await rig.until_idle()


def datasets_at(rig, store):
    return {name_first(path).partition("-")[0] for path in rig.files_at(store)}


def make_room(rig, *sizes, **options):
    return rig.db.run(lambda tx: space.make_room(tx, rig.store("B").id, sizes, **options))


async def test_two_full_caches_can_swap_what_is_also_on_tape(start):
    rig = await start(T=TAPE)
    async with rig.running():
        for dataset, store in (("x", "B"), ("y", "C")):
            await rig.change(store, cache=True, capacity=200)
            await archive(rig, dataset, 2)
            await keep(rig, dataset, store)
    rules = [await rig.add_rule("x", "C"), await rig.add_rule("y", "B")]
    await rig.evaluate()
    async with rig.running():
        for rule in rules:
            await rig.until_state(rule)


@pytest.mark.parametrize("source", [None, "B"])
async def test_a_cache_keeps_the_source_of_a_waiting_copy_and_gives_up_others(start, source):
    rig = await start(T=TAPE)
    await rig.change("B", cache=True, capacity=400)
    async with rig.running():
        if source:
            await cache(rig, "old", "A", 2)
        else:
            await archive(rig, "old", 2)
            await keep(rig, "old", "B")
        await cache(rig, "newer", "A", 2)
    rig.fault("C", "down")
    await sql(
        rig,
        "UPDATE stores SET sick_reading_since = catalogue_now(), sick_writing_since = catalogue_now() WHERE name = 'C'",
    )
    await rig.add_rule("old", "C", source_expression=source)
    await rig.fill("wanted", "A", 2)
    async with rig.running():
        await rig.place("wanted", "A", "B")
    assert datasets_at(rig, "B") == {"old", "wanted"}


@pytest.mark.parametrize("fault", ["busy", "dead-disks"])
async def test_a_witness_that_answers_and_fails_neither_stops_a_cache_nor_empties_it(start, monkeypatch, fault):
    monkeypatch.setattr(space, "WAITED_FOR", timedelta(seconds=2))
    monkeypatch.setattr(Busy, "sit_out", AsyncMock(side_effect=StorageError("429", store=None, kind=Failure.BUSY)))
    rig = await start()
    await rig.change("B", cache=True, capacity=600)
    async with rig.running(evaluator, mover):
        await cache(rig, "old", "C", 4)
        await cache(rig, "newer", "A", 2)
    await rig.fill("wanted", "A", 1)
    rig.fault("C", fault)
    async with rig.running():
        await rig.place("wanted", "A", "B")
    assert await rig.value(EVICTED) == 2


@pytest.mark.parametrize("capacity", [500, None])
async def test_a_cache_whose_disk_is_full_before_its_books_evicts(start, capacity):
    rig = await start(B={"capacity": 350})
    await rig.change("B", cache=True, capacity=capacity)
    await rig.fill("wanted", "A", 1)
    async with rig.running():
        await cache(rig, "old", "A", 3)
        await rig.place("wanted", "A", "B")
    assert 1 <= await rig.value(EVICTED) <= 2


async def test_a_cache_gives_up_nothing_in_vain(start):
    rig = await start()
    await rig.change("B", cache=True, capacity=500)
    async with rig.running(evaluator, mover):
        await cache(rig, "old", "A", 2)
        await rig.fill("locked", "A", 3)
        await rig.place("locked", "A", "B")
    assert not await make_room(rig, 201)
    await rig.change("B", can_delete=False)
    assert not await make_room(rig, 100)
    assert await rig.value(EVICTED) == 0
    await rig.change("B", can_delete=True)
    assert await make_room(rig, 201, 100)
    assert await rig.value(EVICTED) == 1


async def test_a_file_that_cannot_fit_does_not_make_the_cache_look_full_to_others(start):
    rig = await start()
    await rig.change("B", cache=True, capacity=500)
    await rig.fill("large", "A", 1, size=300)
    await rig.fill("small", "A", 1)
    async with rig.running():
        await cache(rig, "old", "A", 2)
        await rig.fill("locked", "A", 3)
        await rig.place("locked", "A", "B")
        await rig.until_state(await rig.add_rule("large", "B"), "STUCK")
    async with rig.running(evaluator, mover):
        await rig.until("SELECT count(*) FROM tasks WHERE job = 'copy' AND attempts > 4")
        small = await rig.add_rule("small", "B")
        await rig.until(EVICTED)
        await asyncio.sleep(1)
        assert (await rig.progress(small)).state == "REPLICATING"
    assert await rig.value(EVICTED) == 1


async def test_a_deletion_that_is_not_yet_due_is_no_room(start):
    """The leftover of a failed upload was never counted as used."""
    rig = await start()
    await rig.change("B", cache=True, capacity=200)
    async with rig.running(evaluator, mover):
        await cache(rig, "old", "A", 2)
    later = (
        "INSERT INTO tasks (job, store, urgency, files, bytes, due) VALUES ('reap', $1, "
        "1, '{0}', 100, catalogue_now() + '30min')"
    )
    await sql(rig, later, rig.store("B").id)
    assert await make_room(rig, 100)
    assert await rig.value(EVICTED) == 1


async def test_files_are_recalled_once_for_a_full_cache(start, stagings):  # noqa: F811
    rig = await start(T=TAPE)
    await rig.change("B", cache=True, capacity=2000)
    async with rig.running():
        await cache(rig, "old", "A", 20)
        await archive(rig, "set", 20)
    async with rig.running(evaluator, mover, verifier):  # No reaper yet, so no room comes.
        rule = await rig.add_rule("set", "B")
        await rig.until(EVICTED)
        await asyncio.sleep(2)
        assert not stagings
        async with rig.running(reaper):
            await rig.until_state(rule)
    assert sum(map(len, stagings)) == 20


async def test_nothing_is_recalled_for_a_store_that_has_no_room(start, stagings):  # noqa: F811
    rig = await start(T=TAPE)
    await rig.change("B", capacity=200)
    async with rig.running():
        await archive(rig, "set", 5)
        rule = await rig.add_rule("set", "B")
        assert "B is full" in await rig.until("SELECT min(error) FROM tasks WHERE job = 'copy' AND attempts >= 4")
        assert not stagings
        await rig.change("B", capacity=500)
        await rig.until_state(rule)


@pytest.mark.parametrize("refused", [True, False])
async def test_what_failed_copies_left_counts_for_no_more_room_than_it_takes(start, refused):
    rig = await start()
    await rig.change("B", cache=True, capacity=400)
    async with rig.running(evaluator, mover):
        await cache(rig, "old", "A", 3)
    [file] = await rig.fill("wanted", "A", 1)

    async def leave(tx):
        async with files.hold(tx, [file.id]) as held:
            attempt = transitions.begin(held[file.id], rig.store("B").id, ReplicaState.COPYING)
            transitions.discard(held[file.id], attempt)

    await rig.db.run(leave)
    earlier = """
        INSERT INTO tasks (job, store, urgency, files, bytes, error)
        SELECT 'reap', $1, 1, ARRAY[$2::bigint], 100, 'It must be kept for now.' FROM generate_series(1, 5)"""
    await sql(rig, earlier, rig.store("B").id, file.id)
    assert await make_room(rig, 100, 100, refused=refused)
    assert await rig.value(EVICTED) == (2 if refused else 1)


async def test_an_eviction_that_is_put_off_for_a_moment_is_room(start):
    rig = await start()
    await rig.change("B", cache=True, capacity=300)
    async with rig.running(evaluator, mover):
        await cache(rig, "old", "A", 3)
    for refused in (False, False, True):
        assert await make_room(rig, 100, refused=refused)
        await sql(rig, "UPDATE tasks SET error = 'Pending work may lock it.' WHERE job = 'reap'")
    assert await rig.value(EVICTED) == 1


async def test_replicas_that_a_cache_cannot_delete_neither_stop_it_nor_empty_it(start):
    rig = await start()
    await rig.change("B", cache=True, capacity=2000)
    async with rig.running(evaluator, mover):
        await cache(rig, "old", "A", 20)
    fail = (
        "UPDATE tasks SET error = '403', blamed = store, attempts = 3, since = since - $1::interval WHERE job = 'reap'"
    )
    for seconds, evicted in [(0, 1), (0, 1), (11, 2), (11, 3), (11, 3), (300, 4), (11, 4)]:
        await sql(rig, fail, timedelta(seconds=seconds))
        await make_room(rig, 100)
        assert await rig.value(EVICTED) == evicted


async def test_last_copies_are_no_room(start, monkeypatch):
    rig = await start()
    await rig.fill("sole", "B", 2)
    await rig.change("B", cache=True, capacity=400)
    async with rig.running(evaluator, mover):
        await cache(rig, "old", "A", 2)
        await keep(rig, "sole", "B")
    assert await rig.value("SELECT count(*) FILTER (WHERE cached_at > 'epoch') FROM replica_notes") == 4
    assert not await make_room(rig, 201)
    assert await rig.value(EVICTED) == 0
    assert (
        await rig.value(f"SELECT e FROM ({room.SQL.evictable.strip()[:-1]}) one (s, e)", [rig.store("B").id], 9) == 200
    )
    monkeypatch.setattr(space, "MOST_EXAMINED", 0)
    assert await make_room(rig, 201)


async def test_a_cache_that_was_once_full_of_locked_files_is_not_called_full_again(start):
    rig = await start()
    await rig.change("B", cache=True, capacity=200)
    for dataset in ("locked", "first", "second"):
        await rig.fill(dataset, "A", 2)
        await rig.add_rule(dataset, "A")
    async with rig.running(evaluator, mover):
        await rig.until_state(pin := await rig.add_rule("locked", "B"))
        await rig.until_state(first := await rig.add_rule("first", "B"), "STUCK")
        for rule in (first, pin):
            await rig.remove_rule(rule)
        await rig.until("SELECT NOT EXISTS (SELECT FROM tasks WHERE job = 'copy')")
        await rig.until("SELECT count(*) FILTER (WHERE cached_at > 'epoch') = 2 FROM replica_notes")
        await rig.add_rule("second", "B")
        await rig.until(EVICTED)
        await asyncio.sleep(1)
        assert await rig.value("SELECT max(attempts) FROM tasks WHERE job = 'copy'") == 0


async def test_a_deletion_that_waits_for_its_witness_to_settle_is_room(start):
    rig = await start()
    await rig.change("B", cache=True, capacity=400)
    async with rig.running():
        await cache(rig, "old", "A", 4)
    await rig.change("A", settling=timedelta(hours=1))
    assert await make_room(rig, 100)
    async with rig.running(reaper):
        await rig.until("SELECT count(*) FROM tasks WHERE job = 'reap' AND error LIKE '%settling%'")
    for waited in (timedelta(), timedelta(minutes=30)):
        await sql(rig, "UPDATE tasks SET since = since - $1::interval", waited)
        assert await make_room(rig, 100)
        assert await rig.value(EVICTED) == 1


def refusal_at_b(rig):
    return Mock(store=rig.store("B").id, attempts=STUCK_AFTER)


async def test_each_file_of_a_batch_gets_its_own_answer(start):
    rig = await start()
    await rig.change("B", cache=True, capacity=500)
    async with rig.running(evaluator, mover):
        await cache(rig, "old", "A", 2)
        await rig.fill("locked", "A", 3)
        await rig.place("locked", "A", "B")
    asker, ticket = Room(rig.context), refusal_at_b(rig)
    answers = await asyncio.gather(asker.ask(ticket, 1, 300), asker.ask(ticket, 2, 100))
    assert [isinstance(answer, Obstructed) for answer in answers] == [True, False]


async def test_a_cache_is_not_emptied_again_for_a_file_that_its_disk_cannot_hold(start):
    rig = await start()
    await rig.change("B", cache=True)
    asker, ticket = Room(rig.context), refusal_at_b(rig)
    await rig.fill("locked", "A", 1)
    async with rig.running():
        await rig.place("locked", "A")
        await rig.until_state(pin := await rig.add_rule("locked", "B"))
        assert not await asker.refused(ticket, 1, 1000)
        await cache(rig, "later", "A", 2)
        assert not await asker.refused(ticket, 1, 1000)
        assert await rig.value(EVICTED) == 0
        await rig.remove_rule(pin)
        await rig.until_idle()
        assert await asker.refused(ticket, 1, 1000)  # There is more to give up than there was.


async def test_an_upload_that_has_no_bytes_there_does_not_keep_a_cache_from_evicting(start):
    rig = await start()
    await rig.change("B", cache=True)
    asker, ticket = Room(rig.context), refusal_at_b(rig)
    await rig.fill("locked", "A", 1)
    async with rig.running():
        await rig.place("locked", "A")
        await rig.until_state(pin := await rig.add_rule("locked", "B"))
        assert not await asker.refused(ticket, 1, 50)
        await rig.remove_rule(pin)
        await rig.until_idle()
        await rig.start_upload("refused", "B", bytes(5000))
        assert await asker.refused(ticket, 1, 50)


async def test_a_stuck_copy_that_is_larger_than_the_disk_lets_the_cache_fill_again(start, monkeypatch):
    monkeypatch.setattr("kestrel.runner.worker.LONGEST_BACKOFF", 0.3)
    rig = await start(B={"capacity": 350})
    await rig.change("B", cache=True)
    await rig.fill("huge", "A", 1, size=1000)
    await rig.fill("small", "A", 2)
    await rig.add_rule("small", "A")
    tries = "SELECT max(attempts) FROM tasks WHERE job = 'copy'"
    async with rig.running():
        await rig.until_state(await rig.add_rule("huge", "B"), "STUCK")
        await rig.until_state(rule := await rig.add_rule("small", "B"))
        await rig.remove_rule(rule)
        await rig.until(f"SELECT count(*) FILTER (WHERE cached_at > 'epoch') = 2 OR ({EVICTED}) > 0 FROM replica_notes")
        await rig.until(f"SELECT ({tries}) > $1 OR ({EVICTED}) > 0", await rig.value(tries) + 2)
    assert await rig.value(EVICTED) == 0


async def test_a_cache_gives_its_redirector_time_to_hear_of_the_room(start, monkeypatch):
    rig = await start()
    await rig.change("B", cache=True)
    async with rig.running():
        await cache(rig, "old", "A", 8)
    asker, ticket, now = Room(rig.context), refusal_at_b(rig), [time.monotonic()]
    monkeypatch.setattr("kestrel.daemons.mover.room.time", Mock(monotonic=lambda: now[0]))
    for seconds, evicted in [(0, 1), (20, 1), (580, 1), (40, 3), (20, 3)]:
        now[0] += seconds
        assert await asker.refused(ticket, 1, 100, lagging=True)
        assert await rig.value(EVICTED) == evicted
        async with rig.running(reaper):
            await rig.until_idle()


async def test_a_copy_that_a_redirector_keeps_turning_away_has_room_made_once(start, monkeypatch):
    rig = await start()
    await rig.change("B", cache=True)
    await rig.fill("wanted", "A", 1)
    async with rig.running():
        await cache(rig, "old", "A", 4)
    copy = AsyncMock(side_effect=NoServerWithRoom("B is full.", store=rig.store("B").id, kind=Failure.FULL))
    monkeypatch.setattr(WebDav, "copy", copy)
    monkeypatch.setattr("kestrel.daemons.mover.room.STUCK_AFTER", 1)
    async with rig.running():
        await rig.add_rule("wanted", "B")
        await rig.until_true(lambda: copy.await_count >= 4)
    assert await rig.value(EVICTED) == 1


@pytest.mark.parametrize(("size", "evicted"), [(1000, 0), (200, 2)])
async def test_a_cache_is_emptied_again_only_once_it_has_held_as_much_as_the_file(start, monkeypatch, size, evicted):
    rig = await start()
    await rig.change("B", cache=True)
    room, ticket = Room(rig.context), refusal_at_b(rig)
    await rig.fill("locked", "A", 1)
    async with rig.running(evaluator, mover):
        await rig.place("locked", "A", "B")
        await room.refused(ticket, 1, size)
        await cache(rig, "later", "A", 2)
    for hours in 13, 26:
        later = Mock(monotonic=lambda hours=hours: time.monotonic() + hours * 3600)
        monkeypatch.setattr("kestrel.daemons.mover.room.time", later)
        await rig.advance(timedelta(hours=13))
        await room.forget()
        await room.refused(ticket, 1, size)
    assert await rig.value(EVICTED) == evicted


async def test_no_other_mover_empties_it_again(start):
    rig = await start()
    await rig.change("B", cache=True)
    await rig.fill("locked", "A", 1)
    async with rig.running(evaluator, mover):
        await rig.place("locked", "A", "B")
        await Room(rig.context).refused(refusal_at_b(rig), 1, 10_000)
        await cache(rig, "later", "A", 2)
    await Room(rig.context).refused(refusal_at_b(rig), 1, 10_000)
    assert await rig.value(EVICTED) == 0


async def test_a_larger_dataset_leaves_the_file_that_it_shares_with_a_smaller(start):
    rig = await start()
    await rig.change("B", cache=True, capacity=500)
    async with rig.running(evaluator, mover):
        await cache(rig, "large", "A", 4)
        await cache(rig, "small", "A", 1)
    [(coldest,)] = await sql(rig, "SELECT name FROM replicas JOIN dids ON id = file ORDER BY cached_at, id LIMIT 1")
    await rig.attach("small", coldest)
    await rig.evaluate()
    assert await make_room(rig, 200)
    gone = await sql(rig, "SELECT name FROM replicas JOIN dids ON id = file WHERE cached_at = 'epoch'")
    assert len(gone) == 2 and {(coldest,), ("small-0",)}.isdisjoint(gone)
