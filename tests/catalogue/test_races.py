"""Races that break simpler protocols. Each test forces the interleaving."""

import asyncio
import os
import time
from contextlib import asynccontextmanager
from datetime import timedelta
from functools import partial
from operator import attrgetter

import aiohttp
import pytest

from kestrel.catalogue.copies import files, skipping
from kestrel.catalogue.copies.skipping import Skipper
from kestrel.catalogue.db import database
from kestrel.catalogue.db.transaction import Gate, Retry
from kestrel.catalogue.lifecycle import deletion, replicas
from kestrel.catalogue.lifecycle.deletion import Intent, Warrant
from kestrel.catalogue.lifecycle.replicas import Observation, Verdict
from kestrel.catalogue.policy import evaluation, pending, progress, quotas, rules
from kestrel.daemons import mover, reaper, verifier
from kestrel.model.errors import InsufficientAccountLimit
from kestrel.model.files import DidKind
from kestrel.runner.batcher import batched_writes, on_free_files
from tests.support.rig import eventually, only

WAITING = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND datname = current_database()"


@asynccontextmanager
async def uncommitted(rig, work):
    """Runs `work`, and keeps its transaction open until the block ends."""
    done, may_commit = asyncio.Event(), asyncio.Event()

    async def linger(tx):
        result = await work(tx)
        await tx.flush()
        done.set()
        await tx.execute("SET LOCAL idle_in_transaction_session_timeout = 0")
        await may_commit.wait()
        return result

    transaction = asyncio.create_task(rig.db.run(linger))
    await done.wait()
    try:
        yield transaction
    finally:
        may_commit.set()
        await transaction


async def blocked_or_done(rig, work):
    """Starts `work`, and returns once it waits for a lock or has ended."""
    task = asyncio.create_task(rig.db.run(work))

    async def settled():
        return task.done() or await rig.db.peek(lambda tx: tx.value(WAITING))

    await eventually(settled)
    return task


async def unlocked_copies(rig, stores):
    await rig.set("upload.keep", "0s")
    for store in stores:
        file = await rig.upload("f", store)
    return file, sorted(file.available, key=lambda replica: replica.store)


async def test_a_rule_is_not_ok_without_a_file_whose_attach_it_missed(rig):
    await rig.create("set")
    await rig.upload("f", "A")
    async with uncommitted(rig, rig.attaching("set", "f")):
        rule = await rig.add_rule("set", "B")
        await rig.evaluate()
    assert (await rig.progress(rule)).state == "REPLICATING"
    await rig.evaluate()
    assert [lock.store for lock in (await rig.file("f")).locks] == [rig.store("B").id]


@pytest.mark.parametrize("slow", ["attach", "link"])
async def test_a_container_rule_is_not_ok_without_a_file_attached_during_the_link(rig, slow):
    await rig.create("set")
    await rig.create("top", DidKind.CONTAINER)
    await rig.upload("f", "A")
    rule = await rig.add_rule("top", "B")
    steps = {"attach": rig.attaching("set", "f"), "link": rig.attaching("top", "set")}
    async with uncommitted(rig, steps.pop(slow)):
        only(await rig.db.run(*steps.values()))
        await rig.evaluate()
    assert (await rig.progress(rule)).state == "REPLICATING"
    await rig.evaluate()
    assert [lock.store for lock in (await rig.file("f")).locks] == [rig.store("B").id]


async def two_reapers(rig):
    file, (a, b) = await unlocked_copies(rig, "AB")
    async with uncommitted(rig, partial(deletion.commit, intents=[Intent(file, a, (b,))])) as first:
        second = await blocked_or_done(rig, partial(deletion.commit, intents=[Intent(file, b, (a,))]))
    return [isinstance(outcome, Warrant) for outcome in (*first.result(), *await second)]


async def test_two_reapers_do_not_each_rely_on_the_others_copy(rig):
    assert await two_reapers(rig) == [True, False]


async def test_without_the_hold_two_reapers_doom_the_last_copy(rig, monkeypatch):
    only_look = "SELECT NULL, catalogue_clock(), * FROM look_at($1::bigint[] || $2::bigint[])"
    monkeypatch.setattr(files.SQL, "hold", only_look)
    assert await two_reapers(rig) == [True, True]
    # The second also writes over the first's change to the file's row, so that is the breach which shows.
    assert "every counter equals a recount" in [outcome.invariant for outcome in await rig.breaches()]
    await rig.db.run(lambda tx: tx.execute("TRUNCATE dids, file_states, counters"))  # The fixture checks again.


async def test_one_batch_never_dooms_a_witness(rig):
    file, (a, b, c) = await unlocked_copies(rig, "ABC")
    intents = [Intent(file, a, (b,)), Intent(file, b, (c,)), Intent(file, c, (a,))]
    outcomes = await rig.db.run(partial(deletion.commit, intents=intents))
    assert [isinstance(outcome, Warrant) for outcome in outcomes] == [True, False, False]


@pytest.mark.parametrize("change", ["rule", "attach", "link"])
async def test_the_reaper_spares_what_pending_work_could_lock(rig, change):
    file, (a, b) = await unlocked_copies(rig, "AB")
    await rig.create("set")
    await rig.create("top", DidKind.CONTAINER)
    steps = {
        "rule": lambda: rig.add_rule("top", "A"),
        "attach": lambda: rig.attach("set", "f"),
        "link": lambda: rig.attach("top", "set"),
    }
    last = steps.pop(change)
    for step in steps.values():
        await step()
    await rig.evaluate()
    await last()
    [outcome] = await rig.db.run(partial(deletion.commit, intents=[Intent(file, a, (b,))]))
    assert outcome.reason == "Pending work may lock it."


@pytest.mark.parametrize("first", ["rule", "evaluator"])
async def test_two_charges_that_each_fit_do_not_pass_the_limit_together(rig, first):
    await rig.set_quota("B", 100)
    await rig.create("set")
    await rig.upload("f", "A", bytes(60))
    await rig.upload("g", "A", bytes(60))
    if first == "rule":
        charge = partial(rules.add, requests=[rig.request("f", "B")])
    else:
        await rig.add_rule("set", "B")
        await rig.evaluate()
        await rig.attach("set", "f")
        charge = partial(evaluation.evaluate, bulk=False)
    async with uncommitted(rig, lambda tx: tx.lock(Gate.ACCOUNT, [1])):  # Both have planned when it lets go.
        earlier = await blocked_or_done(rig, charge)
        second = asyncio.create_task(rig.db.run(partial(rules.add, requests=[rig.request("g", "B")])))
        await eventually(lambda: rig.db.peek(lambda tx: tx.value(f"SELECT ({WAITING}) = 2")))
    await earlier
    assert isinstance((await second)[0], InsufficientAccountLimit)
    assert (await rig.db.read(partial(quotas.budgets, accounts=[1])))[1].room(rig.store("B").id) == 40


async def test_a_charge_waits_for_one_that_has_passed_its_last_check_and_has_yet_to_commit(rig):
    await rig.set_quota("B", 100)
    await rig.upload("f", "A", bytes(60))
    await rig.upload("g", "A", bytes(60))

    async def checked(tx):
        only(await rules.add(tx, requests=[rig.request("f", "B")]))
        await tx.execute(tx.last_checks())

    async with uncommitted(rig, checked):
        second = await blocked_or_done(rig, partial(rules.add, requests=[rig.request("g", "B")]))
        assert not second.done()
    assert isinstance((await second)[0], InsufficientAccountLimit)


async def _checked_but_not_committed(rig, name, tx):
    only(await rules.add(tx, requests=[rig.request(name, "B")]))
    await tx.flush()
    await tx.execute(tx.last_checks())


@pytest.mark.parametrize(("size", "waits"), [(1, False), (10_000, True)])
async def test_only_small_charges_commit_side_by_side(rig, size, waits):
    await rig.set_quota("B", 100_000)
    await rig.upload("f", "A", bytes(1))
    await rig.upload("g", "A", bytes(size))
    async with uncommitted(rig, partial(_checked_but_not_committed, rig, "f")):
        second = await blocked_or_done(rig, partial(rules.add, requests=[rig.request("g", "B")]))
        assert second.done() != waits
    assert only(await second).plan.bytes == size


async def test_a_small_charge_that_was_planned_far_from_the_limit_takes_its_turn_once_it_is_near(rig):
    await rig.set_quota("B", 100_000)
    for name, size in (("f", 1), ("g", 1), ("large", 99_999)):
        await rig.upload(name, "A", bytes(size))
    planned, go_on = asyncio.Event(), asyncio.Event()

    async def late(tx):
        outcomes = await rules.add(tx, requests=[rig.request("f", "B")])
        planned.set()
        while not go_on.is_set():
            await tx.execute("SELECT pg_sleep(0.02)")
        return outcomes

    first = asyncio.create_task(rig.db.run(late))
    await planned.wait()
    await rig.add_rule("large", "B")
    async with uncommitted(rig, partial(_checked_but_not_committed, rig, "g")):
        go_on.set()
        await eventually(lambda: rig.db.peek(lambda tx: tx.value(f"SELECT ({WAITING}) = 1")))
    assert isinstance((await first)[0], InsufficientAccountLimit)


async def test_charges_that_share_a_lock_leave_room_for_those_that_they_cannot_see(rig):
    await rig.set_quota("B", 100_000)
    for name, size in (("f", 1), ("large", 90_000)):
        await rig.upload(name, "A", bytes(size))
    await rig.add_rule("large", "B")
    shared = []

    async def mistaken(tx):
        outcomes = await rules.add(tx, requests=[rig.request("f", "B")])
        shared.append(not shared)
        tx.charges = [charge | {"roomy": shared[-1]} for charge in tx.charges]
        return outcomes

    assert only(await rig.db.run(mistaken)).plan.bytes == 1
    assert shared == [True, False]


@pytest.mark.parametrize("lowered", ["B", "A|B", "*"])
async def test_a_charge_is_judged_by_the_limits_as_they_are_when_it_commits(rig, lowered):
    await rig.set_quota("*", 1000)
    await rig.set_quota("B", 100)
    await rig.upload("f", "C", bytes(60))
    async with uncommitted(rig, partial(rules.add, requests=[rig.request("f", "B")])) as charge:
        await rig.set_quota(lowered, 59)
    assert isinstance(charge.result()[0], InsufficientAccountLimit)


async def test_a_rule_on_a_file_waits_for_the_file_before_it_takes_the_account(rig, monkeypatch):
    monkeypatch.setattr(database, "CONFLICTS", (Retry,))  # A deadlock must fail the test, not be retried.
    await rig.set_quota("B", 100)
    file = await rig.upload("f", "A")
    rival = None

    async def file_then_account(tx):
        nonlocal rival
        async with files.hold(tx, [file.id]):
            rival = await blocked_or_done(rig, partial(rules.add, requests=[rig.request("f", "B")]))
        await quotas.confirm(tx, await quotas.budgets(tx, [1]), [(1, rig.store("B").id)])

    await rig.db.run(file_then_account)
    assert only(await rival).plan.bytes == file.bytes


async def test_a_second_client_cannot_truncate_a_verified_upload(rig):
    file, first = await rig.start_upload("f", "A", b"physics")
    file, second = await rig.start_upload("f", "A", b"physics")
    assert file.path(first) != file.path(second)
    url = rig.context.signer().signed_url(rig.store("A"), "create", file.path(first), time.time() + 600)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=False)) as client:
        assert (await client.put(url, data=b"physics")).status == 201
        await rig.checker.claimed(file, first, None)
        assert (await client.put(url, data=b"phy")).status >= 400
    assert rig.on_disk("f")["A"].read_bytes() == b"physics"


@pytest.mark.parametrize(("read_directly", "hours_old"), [("1MiB", 2), ("0B", 2), ("0B", 0)])
async def test_a_rotten_witness_with_a_cached_checksum_does_not_cost_the_good_copy(rig, read_directly, hours_old):
    await rig.set("verify.read_directly", read_directly)
    await rig.set("deletion.witness_freshness", "1h")
    await rig.upload("f", "A")
    rule = await rig.add_rule("f", "A")
    await rig.evaluate()
    await unlocked_copies(rig, "B")
    await rig.db.run(lambda tx: tx.execute("UPDATE replicas SET read_at = read_at - $1 * interval '1h'", hours_old))
    rotten = rig.on_disk("f")["A"]
    before = rotten.stat()
    rotten.write_bytes(b"biology")
    os.utime(rotten, ns=(before.st_atime_ns, before.st_mtime_ns))
    file = await rig.file("f")
    witness = next(replica for replica in file.available if replica.store == rig.store("A").id)
    assert await rig.context.driver.stat(rig.store("A"), file.path(witness)) == (file.bytes, file.adler32)

    async def replaced():
        return not rotten.exists() and "B" not in rig.on_disk("f")

    async with rig.running(reaper, verifier, mover):
        await eventually(replaced)
        await rig.until_state(rule)
    file = await rig.file("f")
    assert [(rig.sites["A"].root / file.path(replica)).read_bytes() for replica in file.available] == [b"physics"]


async def test_bytes_that_were_to_be_deleted_get_a_new_path_if_the_witness_is_lost(rig):
    file, (a, b) = await unlocked_copies(rig, "AB")
    only(await rig.db.run(partial(deletion.commit, intents=[Intent(file, a, (b,))])))
    doomed = rig.on_disk("f")["A"]
    rig.on_disk("f")["B"].unlink()

    async def rescued():
        return not doomed.exists()

    async with rig.running(reaper, verifier):
        await eventually(rescued)
    [survivor] = (await rig.file("f")).available
    assert survivor.incarnation != a.incarnation
    assert (rig.sites["A"].root / file.path(survivor)).read_bytes() == b"physics"


@pytest.mark.parametrize(("source", "deleted"), [(None, True), ("B", False)])
async def test_an_unfinished_copy_keeps_only_the_source_that_it_needs(rig, source, deleted):
    file, (a, b) = await unlocked_copies(rig, "AB")
    await rig.add_rule("f", "A")
    await rig.add_rule("f", "C", source_expression=source)
    await rig.evaluate()
    [outcome] = await rig.db.run(partial(deletion.commit, intents=[Intent(file, b, (a,))]))
    assert isinstance(outcome, Warrant) == deleted


async def test_a_rule_that_ends_while_its_state_is_asked_for_is_not_ok(rig):
    await rig.upload("f", "A")
    uuid = await rig.add_rule("f", "B")
    await rig.evaluate()

    async def ask(tx):
        rule = (await rules.get(tx, [uuid]))[uuid]
        await rig.remove_rule(uuid)
        while await rig.db.run(partial(evaluation.evaluate, bulk=False)):
            pass
        return await progress.of(tx, [rule.id])

    assert await rig.db.read(ask) == {}


async def test_a_deletion_is_not_put_off_by_as_much_as_the_clock_is_slow(rig):
    await unlocked_copies(rig, "AB")
    await rig.leap(timedelta(hours=-2))
    async with rig.running(reaper):
        await eventually(lambda: rig.db.peek(lambda tx: tx.value("SELECT count(*) = 1 FROM replicas")))
    assert len(rig.on_disk("f")) == 1


def holding(id_):
    return lambda tx: files.hold_free(tx, [id_], [])


async def test_the_evaluator_goes_on_without_a_held_file_and_its_rule_stays_pending(rig):
    await rig.create("set")
    held, _ = [await rig.upload(name, "A", dataset="set") for name in "fg"]
    await rig.evaluate()
    rule = await rig.add_rule("set", "A")
    evaluate = partial(evaluation.evaluate, bulk=False, skipper=Skipper())
    async with uncommitted(rig, holding(held.id)):
        await rig.db.run(evaluate)
        await rig.db.run(partial(progress.announce, limit=100))
        assert [len((await rig.file(name)).locks) for name in "fg"] == [0, 1]
        assert (await rig.progress(rule)).state == "REPLICATING"
        assert await rig.db.read(lambda tx: pending.could_lock(tx, {held.id: held.datasets})) == {held.id}
        insisting = await blocked_or_done(rig, evaluate)
        assert not insisting.done()
    await insisting
    assert (await rig.progress(rule)).state == "OK"
    assert await rig.breaches() == []


async def test_a_file_that_is_always_held_when_asked_for_is_waited_for_in_the_end(rig, monkeypatch):
    free, held = [await rig.upload(name, "A") for name in "fg"]
    work = partial(Skipper().hold, ids={free.id, held.id})
    monkeypatch.setattr(skipping, "PATIENCE", 3600)
    monkeypatch.setattr(skipping, "FORGET_EVERY", 3600)
    async with uncommitted(rig, holding(held.id)):
        assert await rig.db.run(work) == await rig.db.run(work) == {held.id}
        monkeypatch.setattr(skipping, "PATIENCE", 0)
        insisting = await blocked_or_done(rig, work)
    assert await insisting == set()


async def test_a_held_file_does_not_keep_the_rest_of_its_batch_held(rig):
    free, held = [await rig.upload(name, "A") for name in "fg"]
    record = batched_writes(rig.db, on_free_files(replicas.record, attrgetter("file")))
    async with uncommitted(rig, holding(held.id)):
        first, second = (record(Observation(file.id, file.available[0], Verdict.READ)) for file in (free, held))
        assert await first
        assert not second.done()
    assert await second
