"""Deletions whose witness is on tape go as fast as a tape brings it, with one reaper or several."""

import asyncio
from unittest.mock import Mock

import pytest

from kestrel.catalogue.views import measures
from kestrel.daemons import evaluator, mover, reaper, verifier
from kestrel.runner.worker import outcome_of, remainder_of
from kestrel.standin.spec import TapeSpec
from kestrel.storage.tape import Locality
from kestrel.verification import tape
from tests.support.rig import eventually
from tests.transfers.test_recalls import stagings  # noqa: F401

QUICK, STALLED = ({"tape": TapeSpec(buffer=2000, archive_delay=0, mount_delay=delay)} for delay in (0.01, 3600))


async def spare_at_a(rig, count, *tapes):
    """Files that have left these tapes' buffers, and whose copies at A no rule wants."""
    await rig.fill("set", "A", count)
    await rig.fill("filler", "B", 1, size=2000)
    async with rig.running(evaluator, mover, verifier):
        await rig.until_state(on_disk := await rig.add_rule("set", "A"))
        await rig.place("set", *tapes)
        await rig.place("filler", "B", *tapes)
    files = [await rig.file(f"set-{number}") for number in range(count)]
    taped = [(file, replica) for file in files for replica in file.available if replica.store != rig.store("A").id]
    locality = tape.Localities(rig.context)

    async def only_on_tape():
        return set(await asyncio.gather(*(locality(*one) for one in taped))) == {Locality.TAPE}

    await eventually(only_on_tape)
    await rig.remove_rule(on_disk)
    await rig.evaluate()
    return files


def one_try(rig, by, files):
    task = Mock(store=rig.store("A").id, since=files[0].seen_at, attempts=0)
    return asyncio.gather(*(outcome_of(by.reap(task, file.id)) for file in files))


async def test_the_witnesses_of_a_dataset_share_requests_and_pass_through_a_small_buffer(start, stagings):  # noqa: F811
    await spare_at_a(rig := await start(T=QUICK), 50, "T")
    stagings.clear()
    async with rig.running(reaper):
        await rig.until_true(lambda: not rig.files_at("A"))
        await rig.until("SELECT count(*) = 0 FROM stage_requests")
    assert sum(map(len, stagings)) == 50 and len(stagings) <= 10


async def test_a_witness_that_finds_the_requests_full_comes_back_as_soon_as_the_others(start, monkeypatch):
    monkeypatch.setattr(tape, "MOST_OPEN", 1)
    first, second = await spare_at_a(rig := await start(T=STALLED), 2, "T")
    [asked] = await one_try(rig, by := reaper.Reaper(rig.context), [first])
    [waiting] = await one_try(rig, by, [second])
    assert await rig.value("SELECT count(*) FROM stage_requests") == 1
    assert waiting.delay == asked.delay


async def test_a_recall_ends_when_another_reaper_has_used_it(start):
    files = await spare_at_a(rig := await start(T=QUICK), 3, "T")
    asker, other = reaper.Reaper(rig.context), reaper.Reaper(rig.context)
    assert all(await one_try(rig, asker, files))

    async def deleted():
        return not any(await one_try(rig, other, files))

    await eventually(deleted)
    await asker.proofs.readings.recalls.end_needless()
    assert not rig.files_at("A") and await rig.value("SELECT count(*) FROM stage_requests") == 0


async def test_a_deletion_that_awaits_a_recall_shows_as_waiting_work(start):
    await spare_at_a(rig := await start(T=STALLED), 2, "T")
    async with rig.running(reaper):
        await rig.until(
            "SELECT bool_and(coalesce(error, '') LIKE '%recalled.') FROM tasks WHERE job = 'reap' AND store = 1"
        )
    await rig.db.run(lambda tx: tx.execute("UPDATE tasks SET holder = NULL, due = catalogue_now() + '30s'"))
    survey = await measures.survey_all(rig.db)
    queues = (await rig.db.read(lambda tx: measures.take(tx, survey))).queues
    assert [queue.files >= 2 for queue in queues if queue.job == "reap"] == [True]


@pytest.mark.parametrize("tapes", [("T", "U"), ("U", "T")])
async def test_another_tape_bears_witness_while_one_brings_nothing(start, tapes):
    await spare_at_a(rig := await start(T=STALLED, U=QUICK), 2, *tapes)
    await rig.set("transfer.relocate_after", "1s")
    async with rig.running(reaper):
        await rig.until_true(lambda: not rig.files_at("A"))
    assert len(rig.files_at("T")) == len(rig.files_at("U")) == 3


async def test_those_that_find_no_room_line_up_and_cost_no_commit(start, monkeypatch):
    monkeypatch.setattr(tape, "MOST_FILES", 1)
    monkeypatch.setattr(tape, "RETURNS_A_SECOND", 0.01)
    first, *others = await spare_at_a(rig := await start(T=STALLED), 4, "T")
    [asked] = await one_try(rig, by := reaper.Reaper(rig.context), [first])
    by.proofs._commit = Mock(side_effect=AssertionError)
    again, *waiting = await one_try(rig, by, [first, *others])
    assert sorted(round(one.delay, -2) for one in waiting) == [100, 200, 300]
    assert [remainder_of(1, 0, {1: one}).pressing for one in (asked, again, *waiting)] == [True] * 2 + [False] * 3


async def test_a_task_whose_recall_has_begun_goes_ahead_of_the_backlog(start):
    await spare_at_a(rig := await start(T=STALLED), 2, "T")
    assert await rig.value("SELECT min(urgency) FROM tasks WHERE job = 'reap'")
    async with rig.running(reaper):
        await rig.until("SELECT min(urgency) = 0 FROM tasks WHERE job = 'reap'")
