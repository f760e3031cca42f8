"""Files that cannot go on do not keep others from a stop, and a rule that no stop has room for says so."""

import itertools
import time
from contextlib import suppress
from datetime import timedelta
from types import SimpleNamespace

import pytest

from kestrel.catalogue.copies import files
from kestrel.catalogue.lifecycle import transfers
from kestrel.catalogue.policy import revision
from kestrel.catalogue.queues import backlog
from kestrel.daemons import evaluator, mover, reaper
from kestrel.decisions.files import transitions
from kestrel.decisions.scheduling import headway, reviews
from kestrel.decisions.traffic import detours
from kestrel.model.files import NOBODY, Lock, ReplicaState
from kestrel.model.links import Stall
from kestrel.model.tasks import Later, Task
from kestrel.verification import proofs
from tests.support.rule_steps import sql

STOPS = "SELECT count(*) FROM locks WHERE account = 0"


@pytest.fixture(autouse=True)
def frequent_reviews(monkeypatch):
    monkeypatch.setattr(reviews, "LONGEST_ON_DETOUR", 1.0, raising=False)


async def only_along(rig, *lines):
    ways = [pair for line in lines for pair in itertools.pairwise(line)]
    await rig.link(("*", "*", {"off": True}), *((*pair, {"off": False}) for pair in ways))


async def under_way(rig, dataset, origin, stop, goal, **terms):
    """A rule whose two files of 100 bytes have reached the stop."""
    ids, store = [file.id for file in await rig.fill(dataset, origin, 2)], rig.store(stop)
    uuid = await rig.add_rule(dataset, goal, **terms)
    await rig.evaluate()
    rule = await rig.value("SELECT id FROM rules WHERE uuid = $1", uuid)

    async def reach_stop(tx):
        async with files.hold(tx, ids) as held:
            for file in held.values():
                file.locks |= {Lock(rule, store.id, NOBODY, leaving=True)}
                replica = transitions.begin(file, store.id, ReplicaState.COPYING)
                rig.sites[stop].plant(file.path(replica), file.name.encode().ljust(100))
                transitions.admit(file, replica, store, on_tape=True)

    await rig.db.run(reach_stop)
    return uuid


async def pause(tx):
    await revision.set_paused(tx, await revision.take(tx, await tx.value("SELECT min(id) FROM rules")), True)


async def review_all(rig):
    async def review(tx):
        await transfers.review(tx, (await backlog.survey(tx, set(tx.grid.stores), (0, 0, 0), 100))[0])

    for _ in range(5):
        await rig.db.run(review)


@pytest.mark.parametrize("full", ["B", "C"], ids=["stop", "destination"])
async def test_a_rule_that_lacks_room_to_go_round_is_stuck_until_there_is_some(start, full):
    rig = await start()
    await only_along(rig, "ABC")
    await rig.fill("set", "A", 2)
    await rig.change("B", capacity=1000)
    await rig.change(full, capacity=50)
    async with rig.running(evaluator, mover):
        await rig.until_state(rule := await rig.add_rule("set", "C"), "STUCK")
        assert f"{full} is full" in (await rig.progress(rule)).error and not rig.files_at("B")
        await rig.change(full, capacity=1000)
        await rig.until_state(rule)


async def test_a_rule_whose_own_files_are_passing_the_stop_is_not_stuck(start):
    rig = await start()
    await only_along(rig, "ABC")
    rule = await under_way(rig, "set", "A", "B", "C")
    await rig.upload("next", "A", dataset="set")
    await rig.change("B", capacity=200)
    await rig.evaluate()
    await review_all(rig)
    assert (await rig.progress(rule)).state == "REPLICATING" and await rig.value(STOPS) == 2


@pytest.mark.parametrize("trouble", ["down", {"can_write": False}, {"capacity": 1}], ids=["down", "closed", "full"])
async def test_files_for_a_store_that_takes_none_let_others_pass(start, trouble):
    rig = await start(D={})
    await only_along(rig, "ABC", "BD")
    await rig.set("transfer.recall_after", "1s")
    await under_way(rig, "first", "A", "B", "C")
    await rig.fill("second", "A", 2)
    await rig.change("B", capacity=200)
    rig.fault("C", trouble) if trouble == "down" else await rig.change("C", **trouble)
    async with rig.running():
        await rig.place("second", "D")
    assert set(rig.on_disk("first-0")) >= {"A"}


async def test_files_for_a_busy_store_let_others_pass_and_arrive_later(start, monkeypatch):
    monkeypatch.setattr(headway, "STALLED_AFTER", 1.0)
    rig = await start(D={})
    await only_along(rig, "ABC", "BD")
    await rig.set("transfer.recall_after", "1s")
    first = await under_way(rig, "first", "A", "B", "C")
    await rig.fill("second", "A", 2)
    for name in "third", "fourth":
        await rig.upload(name, "A", bytes(100), "first")
    await rig.change("B", capacity=200)
    rig.fault("C", "busy")
    async with rig.running():
        await rig.place("second", "D")
        rig.fault("C", "ok")
        await rig.until_state(first)


async def test_files_that_go_opposite_ways_through_two_full_stops_all_arrive(start):
    rig = await start(D={})
    await only_along(rig, "ABCDCBA")
    rules = await under_way(rig, "out", "A", "B", "D"), await under_way(rig, "back", "D", "C", "A")
    for stop in "BC":
        await rig.change(stop, capacity=200)
    async with rig.running():
        for rule in rules:
            await rig.until_state(rule)


async def test_a_stop_with_room_keeps_its_files_for_a_while(start):
    rig = await start()
    await only_along(rig, "ABC")
    await under_way(rig, "set", "A", "B", "C")
    await rig.change("B", capacity=1000)
    await rig.change("C", can_write=False)
    await review_all(rig)
    assert await rig.value(STOPS) == 2
    await rig.advance(timedelta(hours=1))
    await review_all(rig)
    assert await rig.value(STOPS) == 0


async def test_a_paused_rule_lets_its_stops_go_and_is_met_when_it_is_resumed(start):
    rig = await start()
    await only_along(rig, "ABC")
    rule = await under_way(rig, "set", "A", "B", "C")
    await rig.db.run(pause)
    async with rig.running(evaluator, mover, reaper):
        await rig.until_true(lambda: not rig.files_at("B"))
        assert await rig.value(STOPS) == 0
        await rig.db.run(lambda tx: tx.execute("UPDATE rules SET paused = false"))
        await rig.until_state(rule)


async def test_a_copy_that_gives_way_stays_listed_until_its_witness_has_passed(start):
    rig = await start()
    await only_along(rig, "ABC")
    await under_way(rig, "set", "A", "B", "C")
    file = await rig.file("set-0")
    rig.sites["A"].plant(file.path(file.verified(rig.store("A").id)[0]), bytes(100))
    await rig.db.run(pause)
    await review_all(rig)
    assert await rig.value(STOPS) == 0 and len((await rig.file("set-0")).holders) == 2
    async with rig.running():
        await rig.until("SELECT count(*) = 2 FROM replicas WHERE state = 'available'")
    assert [(await rig.file(f"set-{n}")).holders for n in (0, 1)] == [(rig.store(name).id,) for name in "BA"]
    assert not await rig.value("SELECT count(*) FROM events WHERE kind = 'file.lost'")


@pytest.mark.parametrize("origin", ["sound", "rotten", "deleted"])
async def test_a_copy_that_gives_way_goes_only_on_a_witness_that_its_rule_may_copy_from(start, origin):
    async def reap(name):
        task = Task(1, "reap", rig.store(name).id, 1, None, None, [file.id], file.bytes, file.seen_at, 0)
        with suppress(Later):
            await reaper.Reaper(rig.context).reap(task, file.id)

    rig = await start(D={})
    await only_along(rig, "ABC")
    await under_way(rig, "set", "A", "B", "C", source_expression="A|B")
    await rig.upload("set-0", "D", b"set-0".ljust(100))
    await rig.add_rule("set-0", "D")
    await rig.evaluate()
    await rig.db.run(pause)
    await review_all(rig)
    await rig.advance(timedelta(days=30))
    file = await rig.file("set-0")
    assert await rig.value(STOPS) == 0 and len(file.holders) == 3
    if origin == "rotten":
        rig.sites["A"].plant(file.path(file.verified(rig.store("A").id)[0]), bytes(100))
    if origin == "deleted":
        await reap("A")
    await reap("B")
    assert set(rig.on_disk("set-0")) == {"sound": {"A", "D"}, "rotten": {"A", "B", "D"}, "deleted": {"B", "D"}}[origin]


NO_COMMON_SOURCE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="stop-of-two-sources-never-gives-way")


async def given_up_by_two_rules(rig):
    """A file at the stop B, whose two paused rules have the other sources A and D."""
    await only_along(rig, "ABC", "DBE")
    await under_way(rig, "set", "A", "B", "C", source_expression="A|B")
    await rig.upload("set-0", "D", b"set-0".ljust(100))
    await rig.add_rule("set-0", "E", source_expression="D|B")
    await rig.evaluate()
    await rig.db.run(pause)
    await review_all(rig)
    await rig.advance(timedelta(days=30))
    return await rig.file("set-0")


@pytest.mark.parametrize("rotten", [pytest.param(None, marks=NO_COMMON_SOURCE), "A", "D"])
async def test_it_goes_on_a_witness_for_each_rule_if_their_sources_differ(start, rotten):
    file = await given_up_by_two_rules(rig := await start(D={}, E={}))
    if rotten:
        rig.sites[rotten].plant(file.path(file.verified(rig.store(rotten).id)[0]), bytes(100))
    task = Task(1, "reap", rig.store("B").id, 1, None, None, [file.id], file.bytes, file.seen_at, 0)
    with suppress(Later):
        await reaper.Reaper(rig.context).reap(task, file.id)
    assert ("B" in rig.on_disk("set-0")) == bool(rotten)


async def test_slow_witnesses_of_two_such_rules_are_not_read_again_and_again(start, monkeypatch):
    async def in_a_minute(readings, file, witness, on_disk=proofs.Readings.on_disk):
        read.append(witness.store)
        await rig.advance(timedelta(minutes=1))
        return await on_disk(readings, file, witness)

    rig, read = await start(D={}, E={}), []
    file = await given_up_by_two_rules(rig)
    await rig.set("verify.read_directly", "1B")
    for name in "AD":  # With so few slots they make no scratch copies, and the reaper reads them.
        await rig.change(name, max_outbound=8)
    monkeypatch.setattr(proofs.Readings, "on_disk", in_a_minute)
    monkeypatch.setattr(proofs, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + 60 * len(read)))
    task = Task(1, "reap", rig.store("B").id, 1, None, None, [file.id], file.bytes, file.seen_at, 0)
    for _ in range(3):
        with suppress(Later):
            await reaper.Reaper(rig.context).reap(task, file.id)
    assert len(read) == len(set(read))


@pytest.mark.parametrize("cut", [False, True], ids=["unreadable", "cut off"])
async def test_a_stop_stays_if_the_file_could_not_be_brought_there_again(start, cut):
    rig = await start()
    await only_along(rig, "BC" if cut else "ABC")
    await under_way(rig, "set", "A", "B", "C")
    await rig.change("A", can_read=cut)
    await rig.db.run(pause)
    await review_all(rig)
    assert await rig.value(STOPS) == 2


async def test_a_stop_stays_while_it_is_the_only_source_of_another_rule(start):
    rig = await start(D={})
    await only_along(rig, "ABC", "BD")
    await under_way(rig, "set", "A", "B", "C")
    other = await rig.add_rule("set", "D", source_expression="B")
    await rig.evaluate()
    await rig.db.run(pause)
    await review_all(rig)
    assert await rig.value(STOPS) == 2
    async with rig.running(evaluator, mover):
        await rig.until_state(other)
        await rig.until(f"SELECT ({STOPS}) = 0")


@pytest.mark.parametrize(("ends", "stall"), [("AB", Stall.IDLE), ("BD", Stall.REFUSED)])
async def test_a_stop_whose_links_stand_still_comes_last(start, ends, stall):
    rig = await start(D={})
    await rig.link(("A", "D", {"off": True}), ("A", "C", {"cost": 5}))
    ids, now = {name: rig.store(name).id for name in "ABCD"}, await rig.value("SELECT catalogue_now()")
    assert detours.next_stop(rig.db.grid, now, ids["D"], [ids["A"]], None) == ids["B"]
    await sql(rig, "INSERT INTO stalled_links VALUES ($1, $2, $3)", *map(ids.get, ends), stall)
    await rig.db.refresh_grid()
    assert detours.next_stop(rig.db.grid, now, ids["D"], [ids["A"]], None) == ids["C"]
