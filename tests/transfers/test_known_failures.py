"""Failures that Rucio and its neighbours have had in production, one test each. Others are beside their subjects."""

import asyncio

import pytest

from kestrel.catalogue.copies import files
from kestrel.catalogue.lifecycle import transfers
from kestrel.daemons import evaluator, expirer, mover, reaper
from kestrel.decisions.files import transitions
from kestrel.model.errors import ServiceUnavailable
from kestrel.runner import worker
from kestrel.standin.spec import TapeSpec
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav.driver import WebDav
from tests.support.rig import eventually


def replace_first_copy(monkeypatch, instead):
    """`instead` is given the real copy, as a function with no arguments, and the destination's path."""
    copy = WebDav.copy

    async def first(driver, source, source_path, destination, path, *rest):
        monkeypatch.setattr(WebDav, "copy", copy)
        await instead(lambda: copy(driver, source, source_path, destination, path, *rest), path)

    monkeypatch.setattr(WebDav, "copy", first)


async def test_failure_3_a_late_clean_up_does_not_hit_the_retry(start, monkeypatch):
    rig = await start()

    async def time_out(copy, path):
        rig.sites["B"].plant(path, b"phys")
        raise StorageError("no progress", store=None, kind=Failure.TIMEOUT)

    replace_first_copy(monkeypatch, time_out)
    await rig.upload("f", "A")
    async with rig.running():
        await rig.place("f", "A", "B")
        await rig.until_true(lambda: rig.events("B", "delete"))
    assert rig.events("B", "delete")[0].time > rig.events("B")[0].time
    assert [path.read_bytes() for path in rig.files_at("B")] == [b"physics"]


async def test_failure_6_a_reaper_that_outlives_its_claim_hits_no_newer_copy(start, monkeypatch):
    rig = await start()
    await rig.upload("f", "A")
    delete, entered, go_on = WebDav.delete, asyncio.Event(), asyncio.Event()

    async def slow(*arguments):
        monkeypatch.setattr(WebDav, "delete", delete)
        entered.set()
        await go_on.wait()
        await delete(*arguments)

    monkeypatch.setattr(WebDav, "delete", slow)
    async with rig.running(evaluator, mover, reaper):
        await rig.place("f", "A")
        rule = await rig.add_rule("f", "B")
        await rig.until_state(rule)
        await rig.remove_rule(rule)
        await entered.wait()
        stalled = await rig.value("SELECT holder FROM tasks WHERE job = 'reap'")

        async def taken_over():
            """The stalled reaper is alive, so it may claim the freed task again before the second does."""
            await rig.value("UPDATE tasks SET holder = NULL WHERE holder = $1", stalled)
            return "B" not in rig.on_disk("f")

        async with rig.running(reaper):
            await eventually(taken_over)
            await rig.until_on_disk("f", "A")
            await rig.place("f", "B")
            go_on.set()
            # The late DELETE finds nothing, and so is sent again after a look at the marker.
            await rig.until_true(lambda: len(rig.events("B", "delete", None)) == 3)
            await rig.until_idle()
    old = rig.events("B")[0].path
    deletes = [(event.path, event.outcome) for event in rig.events("B", "delete", None)]
    assert deletes == [(old, "ok"), (old, "missing"), (old, "missing")]
    assert [path.read_bytes() for path in rig.files_at("B")] == [b"physics"]
    assert await rig.value("SELECT count(*) FROM events WHERE kind = 'replica.deleted'") == 1


async def test_failure_7_success_without_data_makes_nothing_available(start, monkeypatch):
    rig = await start()

    async def pretend(*_):
        pass

    await rig.upload("f", "A")
    async with rig.running():
        with monkeypatch.context() as patch:
            patch.setattr(WebDav, "copy", pretend)
            rule = await rig.add_rule("f", "B")
            await rig.until_state(rule, "STUCK")
            assert (await rig.file("f")).holders == (rig.store("A").id,)
        await rig.until_state(rule)


async def test_failure_8_a_replica_keeps_its_row_until_its_delete_works(start, monkeypatch):
    rig = await start()

    async def refuse(driver, store, *_):
        raise StorageError("500 the disk is read-only", store=store.id, kind=Failure.OTHER)

    await rig.upload("f", "A")
    async with rig.running():
        await rig.place("f", "A")
        rule = await rig.add_rule("f", "B")
        await rig.until_state(rule)
        with monkeypatch.context() as patch:
            patch.setattr(WebDav, "delete", refuse)
            await rig.remove_rule(rule)
            await rig.until("SELECT count(*) FROM tasks WHERE job = 'reap' AND attempts > 1")
            assert await rig.value("SELECT count(*) FROM replicas WHERE state = 'deleting'") == 1
        await rig.until("SELECT count(*) = 1 FROM replicas")
    assert rig.files_at("B") == []


@pytest.mark.parametrize(("module", "step"), [(transitions, "admit"), (transfers, "settle")])
async def test_failure_12_a_rule_moves_on_though_a_result_is_not_saved(start, monkeypatch, module, step):
    rig = await start()
    await rig.upload("f", "A")
    real, calls = getattr(module, step), []

    def fail_once(*arguments, **options):
        calls.append(arguments)
        if len(calls) == 1:
            raise ServiceUnavailable("The catalogue went away while saving.")
        return real(*arguments, **options)

    monkeypatch.setattr(module, step, fail_once)
    async with rig.running(evaluator, mover):
        await rig.place("f", "B")
        await rig.until("SELECT NOT EXISTS (SELECT FROM tasks WHERE job = 'copy')")
    assert len(calls) > 1
    assert len(rig.events("B", outcome=None)) == 1  # The copy was adopted, not made again.


@pytest.mark.parametrize(("landed", "copies"), [(b"physics", 0), (b"psychic", 1)])
async def test_failure_14_a_write_reported_as_failed_is_adopted_or_replaced(start, monkeypatch, landed, copies):
    rig = await start(T={"tape": TapeSpec()})

    async def land_and_complain(copy, path):
        rig.sites["T"].plant(path, landed)
        raise StorageError("file exists", store=rig.store("T").id, kind=Failure.EXISTS)

    replace_first_copy(monkeypatch, land_and_complain)
    await rig.upload("f", "A")
    async with rig.running():
        await rig.place("f", "A", "T")
        await rig.until_true(lambda: [path.read_bytes() for path in rig.files_at("T")] == [b"physics"])
    assert len(rig.events("T", outcome=None)) == copies


async def test_failure_15_retries_neither_unstick_a_rule_nor_reset_its_clock(start, monkeypatch):
    rig = await start()
    monkeypatch.setattr(worker, "LONGEST_BACKOFF", 0.1)
    await rig.upload("f", "A")
    rig.fault("B", "corrupt")
    async with rig.running():
        rule = await rig.add_rule("f", "B")
        since = await rig.until("SELECT stuck_since FROM rules")
        while await rig.value("SELECT attempts < 6 FROM tasks WHERE job = 'copy'"):
            now = await rig.progress(rule)
            assert now.state == "STUCK"
            assert "is wrong" in now.error
            await asyncio.sleep(0.02)
    assert await rig.value("SELECT stuck_since FROM rules") == since
    assert await rig.value("SELECT count(*) FROM events WHERE kind = 'rule.stuck'") == 1


async def test_failure_18_a_giant_rule_is_worked_in_bounded_pieces_and_holds_up_no_expiry(start, monkeypatch):
    rig = await start()
    await rig.fill("large", "A", 600)
    await rig.fill("small", "A", 1)
    monkeypatch.setattr("kestrel.catalogue.policy.pending.MOST_HELD", 20)
    hold, sizes = files.hold, []

    def measured(tx, ids, *rest):
        sizes.append(len(ids := list(ids)))
        return hold(tx, ids, *rest)

    monkeypatch.setattr(files, "hold", measured)
    await rig.evaluate()
    sizes.clear()
    large = await rig.add_rule("large", "B")
    await rig.add_rule("small", "B", lifetime=0.01)
    async with rig.running(expirer):
        await rig.until("SELECT count(*) FROM events WHERE kind = 'rule.expired'")
    assert (await rig.progress(large)).pending
    await rig.evaluate()
    assert (await rig.progress(large)).replicating == 600
    assert max(sizes) <= 21
