"""A copy that its destination has finished is not made again just because its check went unanswered."""

import asyncio
import os
from unittest.mock import AsyncMock

import pytest

from kestrel.catalogue.copies import files
from kestrel.daemons import evaluator, mover
from kestrel.daemons.mover.outcomes import Outcomes
from kestrel.daemons.mover.writer import Writer
from kestrel.decisions.files import transitions
from kestrel.decisions.scheduling import scheduler
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.files import ReplicaState
from kestrel.net.volleys import Volley
from kestrel.runner import worker
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav.driver import WebDav

SICK = "SELECT sickness FROM stores WHERE name = $1"
COUNTED = "SELECT ARRAY[sum(files), sum(failed)] FROM traffic_days WHERE source = 'A'"
AT_B = "SELECT array_agg(r.state::text) FROM replicas r JOIN stores s ON s.id = r.store WHERE s.name = 'B'"


def before_first_check(monkeypatch, action):
    passes = WebDav.passes

    async def first(driver, store, path, *rest):
        monkeypatch.setattr(WebDav, "passes", passes)
        await action(path)
        return await passes(driver, store, path, *rest)

    monkeypatch.setattr(WebDav, "passes", first)


@pytest.mark.parametrize(("landed", "copies"), [(b"physics", 1), (b"psychic", 2)])
async def test_a_copy_whose_check_timed_out_is_checked_again(start, monkeypatch, landed, copies):
    rig = await start()
    await rig.upload("f", "A")

    async def time_out(path):
        if landed != b"physics":
            rig.files_at("B")[0].unlink()
            rig.sites["B"].plant(path, landed)
        raise StorageError("no answer", store=rig.store("B").id, kind=Failure.TIMEOUT)

    before_first_check(monkeypatch, time_out)
    async with rig.running(evaluator, mover):
        await rig.place("f", "B")
    assert len(rig.events("B")) == copies
    assert await rig.value(COUNTED) == [1, copies - 1]


@pytest.mark.parametrize("late", ["check", "record"])
async def test_a_copy_that_is_adopted_counts_once_as_traffic(start, monkeypatch, late):
    rig, record = await start(), Writer.record
    await rig.upload("f", "A")

    async def time_out(_):
        raise StorageError("no answer", store=rig.store("B").id, kind=Failure.TIMEOUT)

    async def fail(*_):
        monkeypatch.setattr(Writer, "record", record)
        raise ServiceUnavailable("The catalogue is away.")

    before_first_check(monkeypatch, time_out) if late == "check" else monkeypatch.setattr(Writer, "record", fail)
    carried = "SELECT sum(files) FROM traffic_days WHERE source = 'A' AND destination = $1"
    async with rig.running(evaluator, mover):
        await rig.place("f", "B")
        await rig.upload("last", "A")
        await rig.place("last", "C")
        await rig.until(carried, "C")
    assert await rig.value("SELECT count(*) FROM events WHERE detail = 'adopted'") == await rig.value(carried, "B") == 1


@pytest.mark.parametrize("answer", ["arrives", "is lost"])
async def test_the_copies_of_a_killed_mover_count_once(start, monkeypatch, answer):
    rig, record = await start(), Writer.record
    await rig.fill("set", "A", 3)

    async def unanswered(*arguments):
        await record(*arguments)
        raise ServiceUnavailable("The catalogue went away while saving.")

    with monkeypatch.context() as killed:  # It gets no further than recording its copies.
        killed.setattr(Outcomes, "publish", AsyncMock(return_value=None))
        if answer == "is lost":
            killed.setattr(Writer, "record", unanswered)
        async with rig.running(evaluator, mover):
            await rig.place("set", "B")
    for _ in range(2):
        await Outcomes(rig.context).publish()
    for table, source in ("traffic_days", "A"), ("link_totals", rig.store("A").id):
        carried = f"SELECT ARRAY[sum(files), sum(bytes)] FROM {table} WHERE source = $1"
        assert await rig.value(carried, source) == [3, 300]


@pytest.mark.parametrize("record_", ["is answered", "commits unanswered", "is lost"])
async def test_the_failed_attempt_of_a_killed_mover_counts_once(start, monkeypatch, record_):
    rig, record = await start(), Writer.record
    await rig.upload("f", "A")

    async def spoil(path):
        rig.files_at("B")[0].unlink()
        rig.sites["B"].plant(path, b"psychic")

    async def first(*arguments):
        monkeypatch.setattr(Writer, "record", record)
        if record_ == "commits unanswered":
            await record(*arguments)
        raise ServiceUnavailable("The catalogue went away while saving.")

    before_first_check(monkeypatch, spoil)
    if record_ != "is answered":
        monkeypatch.setattr(Writer, "record", first)
    with monkeypatch.context() as killed:  # It gets no further than recording the attempts' ends.
        killed.setattr(Outcomes, "publish", AsyncMock(return_value=None))
        async with rig.running(evaluator, mover):
            await rig.place("f", "B")
    await Outcomes(rig.context).publish()
    assert await rig.value(COUNTED) == [1, 1]
    assert "is wrong" in await rig.value("SELECT max(error) FROM link_totals")


@pytest.mark.parametrize("rule_ends", [False, True])
async def test_a_copy_whose_store_hangs_before_its_check_waits_for_it(start, monkeypatch, rule_ends):
    rig = await start()
    monkeypatch.setattr(scheduler, "MARKER_GAP", 0)
    await rig.upload("f", "A")

    async def hang(_):
        rig.fault("B", "hang")

    async with rig.running():
        await rig.place("f", "A")
        before_first_check(monkeypatch, hang)
        rule = await rig.add_rule("f", "B")
        await rig.until(SICK, "B")
        await asyncio.sleep(1)  # For the mover to stop the copy.
        assert await rig.value(AT_B) == ["copying"]
        if rule_ends:
            await rig.remove_rule(rule)
            await rig.until(f"SELECT ({AT_B}) = '{{leftover}}'")
        rig.fault("B", "ok")
        await (rig.until_true(lambda: not rig.files_at("B")) if rule_ends else rig.until_state(rule))
    assert len(rig.events("B")) == 1


async def test_a_source_that_goes_down_during_the_check_does_not_stop_the_copy(start, monkeypatch):
    rig = await start()
    monkeypatch.setattr(scheduler, "MARKER_GAP", 0)
    await rig.upload("f", "A")

    async def lose_source(_):
        rig.fault("A", "down")
        await rig.until(SICK, "A")
        await asyncio.sleep(1)

    before_first_check(monkeypatch, lose_source)
    async with rig.running(evaluator, mover):
        rule = await rig.add_rule("f", "B")
        await rig.until(f"SELECT ({AT_B}) <> '{{copying}}'")
        assert await rig.value(AT_B) == ["available"]
        await rig.until_state(rule)


async def test_a_copy_that_can_never_be_checked_is_made_again(start, monkeypatch):
    """As when the one disk server that has it is dead."""
    rig = await start()
    monkeypatch.setattr(worker, "LONGEST_BACKOFF", 0.1)
    await rig.upload("f", "A")
    stat, send, unanswered = WebDav.stat, Volley.send, []

    def nor_in_a_list(volley, one, url, headers):
        if one.path != rig.events("B")[0].path:
            return send(volley, one, url, headers)
        unanswered.append(asyncio.get_running_loop().call_soon(volley._tell, [(one, None)]))

    async def never_the_first(driver, store, path, *rest):
        if path == rig.events("B")[0].path:
            raise StorageError("no answer", store=store.id, kind=Failure.TIMEOUT)
        return await stat(driver, store, path, *rest)

    monkeypatch.setattr(Volley, "send", nor_in_a_list)
    monkeypatch.setattr(WebDav, "stat", never_the_first)
    async with rig.running(evaluator, mover):
        await rig.place("f", "B")
    assert unanswered and len(rig.events("B")) == 2


async def test_a_copy_that_is_found_later_is_read_before_another_goes_on_its_word(start):
    """It has rotted behind its checksum, and is too large to be read as a matter of course."""
    rig = await start()
    await rig.set("verify.read_directly", "1B")
    file = await rig.upload("f", "A")
    old = await rig.add_rule("f", "A")
    await rig.add_rule("f", "B")
    await rig.evaluate()
    await rig.remove_rule(old)
    await rig.evaluate()

    async def begin(tx):
        async with files.hold(tx, [file.id]) as held:
            return transitions.begin(held[file.id], rig.store("B").id, ReplicaState.COPYING)

    path = rig.sites["B"].plant(file.path(orphan := await rig.db.run(begin)), b"physics")
    await rig.context.driver.stat(rig.store("B"), file.path(orphan))
    written = path.stat()
    path.write_bytes(b"psychic")
    os.utime(path, ns=(written.st_atime_ns, written.st_mtime_ns))
    async with rig.running(mover):
        await rig.until(f"SELECT ({AT_B}) = '{{available}}'")
    # No reading is on record. The reaper would hide a false one here, since it takes no writing for a reading.
    assert await rig.value("SELECT read_at IS NULL FROM replicas WHERE store = $1", rig.store("B").id)
    # As if it had been waiting for another witness. A deletion that is newer than a copy has that read in any case.
    assert await rig.value("UPDATE tasks SET since = since - interval '1 minute' WHERE job = 'reap' RETURNING true")
    async with rig.running():
        await rig.until_true(lambda: not rig.files_at("A"))
    assert b"physics" in [one.read_bytes() for one in rig.files_at("B")]
