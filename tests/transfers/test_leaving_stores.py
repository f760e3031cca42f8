"""A rule leaves a store that is full or dead, and only for a better one."""

import asyncio
import os
import random
from dataclasses import replace
from datetime import timedelta
from functools import partial

import pytest

from kestrel.catalogue.grid import stores
from kestrel.catalogue.policy import buffers, crowding, explanation, revision, rules
from kestrel.catalogue.queues import health, tasks
from kestrel.catalogue.queues.tasks import Remainder
from kestrel.catalogue.views import overview
from kestrel.daemons import evaluator, mover, reaper
from kestrel.decisions.placing import leaving
from kestrel.model.files import DidKind
from kestrel.model.rules import Clause, Grouping, Terms
from kestrel.model.tasks import NO_ROOM
from kestrel.net.clock import clock
from kestrel.standin.spec import TapeSpec
from tests.support.rig import add_together, eventually
from tests.support.rule_steps import locked_at, sql

TAPE = {"tape": TapeSpec(archive_delay=3600)}
MOVES = "SELECT count(*) FROM events WHERE kind = 'rule.replaced'"
FAIL = (
    "UPDATE tasks SET attempts = $1, blamed = store, error = $2, since = "
    "catalogue_now() - $3::interval WHERE job = 'copy'"
)


async def chosen(rig, top, other, where, **terms):
    """A rule that has had to do without the `other` store."""
    await rig.change(other, can_write=False)
    rule = await rig.add_rule(top, where, **terms)
    await rig.evaluate()
    await rig.change(other, can_write=True)
    return rule


async def read(rig, uuid):
    return (await rig.db.read(lambda tx: rules.get(tx, [uuid])))[uuid]


async def leave(rig, uuid, *names):
    id_ = (await read(rig, uuid)).id
    await rig.db.run(lambda tx: revision.replace(tx, id_, [rig.store(name).id for name in names]))
    await rig.evaluate()


async def move_the_stranded(rig):
    await evaluator.FullStores(rig.db).leave()
    await rig.evaluate()


async def edit(rig, name, change):
    await sql(rig, f"UPDATE stores SET {change} WHERE name = $1", name)
    await rig.db.refresh_grid()


async def downtime(rig, name, *, on=True):
    await rig.db.run(
        lambda tx: stores.schedule_downtime(tx, name, None, None) if on else stores.cancel_downtimes(tx, name, None)
    )
    await rig.db.refresh_grid()


@pytest.mark.parametrize(("top", "grouping"), [("set", Grouping.DATASET), ("set", Grouping.NONE), ("set-0", None)])
async def test_a_rule_whose_copies_lie_in_a_dead_tapes_buffer_is_stuck_and_then_leaves(start, top, grouping):
    rig = await start(T=TAPE, U={"tape": TapeSpec()})
    await rig.fill("set", "A", 2)
    await rig.add_rule("set", "A")
    rule = await chosen(rig, top, "U", "T|U", grouping=grouping or Grouping.DATASET)
    async with rig.running():
        await rig.until("SELECT NOT EXISTS (SELECT FROM tasks WHERE job = 'copy')")
        rig.fault("T", "down")
        await rig.until("SELECT count(*) FROM rules WHERE announced = 'STUCK'")
        await rig.db.refresh_grid()
        assert (await rig.progress(rule)).error.startswith("T is down")
        assert [(one.cause, one.store) for one in await rig.db.read(overview.stuck)] == [("failing", "T")]
        stated = await read(rig, rule)
        [group] = (await rig.db.read(lambda tx: explanation.of(tx, stated))).groups
        assert (group.stuck, group.at_fault, group.who_can_act) == (True, "T", "the operators of T")
        await rig.set("transfer.relocate_after", "1s")
        await rig.until_state(rule)
    assert await locked_at(rig, "set-0") == "AU"
    await buffers.recount(rig.db)
    assert await sql(rig, "SELECT * FROM buffered") == []


async def test_a_rule_leaves_a_tape_store_that_takes_its_files_and_never_archives_them(start):
    rig = await start(T=TAPE, U={"tape": TapeSpec(archive_delay=0)})
    await rig.fill("set", "A", 2)
    await rig.add_rule("set", "A")
    rule = await chosen(rig, "set", "U", "T|U")
    await rig.set("verify.archive_deadline", "1s")
    async with rig.running():
        await rig.until("SELECT count(*) FROM rules WHERE announced = 'STUCK'")
        await rig.until("SELECT sum(files) = 2 FROM buffered")
        assert "T has twice failed" in (await rig.progress(rule)).error
        assert [(one.cause, one.store) for one in await rig.db.read(overview.stuck)] == [("failing", "T")]
        stated = await read(rig, rule)
        [group] = (await rig.db.read(lambda tx: explanation.of(tx, stated))).groups
        assert (group.stuck, group.at_fault, group.who_can_act) == (True, "T", "the operators of T")
        assert await rig.db.read(crowding.stranded) == {}
        await rig.set("verify.archive_deadline", "1h")
        await rig.set("transfer.relocate_after", "1s")
        await rig.until_state(rule)
        await rig.until("SELECT NOT EXISTS (SELECT FROM buffered UNION SELECT FROM unarchived)")
    assert await locked_at(rig, "set-0") == "AU"


async def test_one_failed_archival_moves_no_rule(start):
    rig = await start(T=TAPE, U=TAPE)
    await rig.fill("set", "A", 1)
    await rig.add_rule("set", "A")
    await chosen(rig, "set", "U", "T|U")
    async with rig.running(evaluator, mover):
        file = await rig.until("SELECT min(file) FROM replicas WHERE state = 'archiving'")
    for incarnation, moves in [(1, False), (1, False), (2, True)]:
        await rig.db.run(partial(buffers.note_failures, failures=[(file, rig.store("T").id, incarnation)]))
        await sql(rig, "UPDATE unarchived SET since = since - interval '1 day'")
        await buffers.recount(rig.db)
        assert bool(await rig.db.read(crowding.stranded)) == moves


@pytest.mark.parametrize("tapes", ["T", "T|U"])
async def test_a_spare_store_of_one_clause_does_not_keep_another_from_dividing(start, tapes):
    rig = await start(T=TAPE, U=TAPE)
    await rig.fill("set", "A", 6)
    for name in "BC":
        await rig.change(name, capacity=400)
    request = replace(rig.request("set", "B"), terms=Terms((Clause(1, tapes), Clause(1, "B|C"))))
    [made] = await rig.db.run(lambda tx: add_together(tx, [request]))
    await leave(rig, made.uuid, "B", "C")
    assert (await read(rig, made.uuid)).terms.grouping is Grouping.NONE


async def test_a_container_that_is_kept_together_is_divided_though_each_dataset_would_fit(start):
    rig = await start()
    await rig.create("top", DidKind.CONTAINER)
    for name, store in [("one", "B"), ("two", "C")]:
        await rig.fill(name, "A", 3)
        await rig.attach("top", name)
        await rig.change(store, capacity=400)
    rule = await chosen(rig, "top", "C", "B|C", grouping=Grouping.ALL)
    async with rig.running():
        await rig.until_state(rule)


async def test_a_rule_does_not_go_back_to_a_store_that_said_it_had_no_room_and_is_divided_in_the_end(start):
    rig = await start(B={"capacity": 400}, C={"capacity": 400})
    await rig.fill("set", "A", 6)
    await rig.add_rule("set", "A")
    rule = await chosen(rig, "set", "C", "B|C")
    async with rig.running():
        await rig.until("SELECT count(full_until) = 2 FROM stores")
    await edit(rig, "B", f"full_until = full_until - interval '{health.FULL_FOR}', sick_writing_since = NULL")
    await leave(rig, rule, "C")
    assert await rig.value(MOVES) == 1
    async with rig.running():
        await sql(rig, "UPDATE tasks SET since = since - $1::interval", crowding.PATIENCE)
        await rig.until_state(rule)
    assert await rig.value(MOVES) == 1


async def test_what_a_store_holds_includes_the_copies_that_were_in_flight_when_it_refused(start):
    rig = await start(B={"capacity": 200})
    await rig.fill("set", "A", 3)
    await rig.add_rule("set", "B")
    async with rig.running():
        await rig.until("SELECT count(full_until) FROM stores")
        await rig.until("SELECT full_with = 200 FROM stores WHERE name = 'B'")
        await edit(rig, "B", "full_with = 0")  # As if those had been recorded only afterwards.
        await rig.until("SELECT full_with = 200 FROM stores WHERE name = 'B'")


@pytest.mark.parametrize(
    "change", ["full_until = catalogue_now() - interval '25 hours'", "capacity = 1000", "full_with = 600"]
)
async def test_a_store_that_had_no_room_gets_another_chance(start, change):
    rig = await start()
    await rig.fill("set", "A", 6)
    rule = await chosen(rig, "set", "C", "B|C")
    await edit(rig, "C", "full_until = catalogue_now(), full_with = 400")
    await leave(rig, rule, "B")
    assert await locked_at(rig, "set-0") == "B"
    await edit(rig, "C", change)
    await leave(rig, rule, "B")
    assert await locked_at(rig, "set-0") == "C"


@pytest.mark.parametrize("grouping", [Grouping.DATASET, Grouping.NONE])
@pytest.mark.parametrize("closed", ["downtime", "sick"])
async def test_a_rule_leaves_a_full_store_only_for_one_that_can_be_written_now(start, closed, grouping):
    rig = await start()
    await rig.fill("set", "A", 2)
    rule = await chosen(rig, "set", "C", "B|C", grouping=grouping)
    await (downtime(rig, "C") if closed == "downtime" else edit(rig, "C", "sick_writing_since = catalogue_now()"))
    await leave(rig, rule, "B")
    assert await locked_at(rig, "set-0") == "B"


@pytest.mark.parametrize("top", ["set", "top"])
async def test_a_rule_leaves_a_store_at_which_it_lacks_only_an_empty_file(start, top):
    rig = await start()
    await rig.create("top", DidKind.CONTAINER)
    await rig.fill("set", "B", 2)
    await rig.create("markers")
    await rig.attach("top", "set", "markers")
    rule = await chosen(rig, top, "C", "B|C", grouping=Grouping.ALL)
    await rig.upload("done", "A", b"", "set" if top == "set" else "markers")
    await rig.evaluate()
    await leave(rig, rule, "B")
    assert await locked_at(rig, "done") == "C"
    assert await locked_at(rig, "set-0", leaving=True) == "B"


async def test_nothing_leaves_a_sick_store_in_a_downtime_and_its_time_runs_from_the_end(start):
    rig = await start()
    await rig.fill("set", "A", 2)
    rule = await chosen(rig, "set", "C", "B|C")
    rig.fault("B", "down")
    await edit(
        rig,
        "B",
        (
            "sick_writing_since = catalogue_now() - interval '1 day', "
            "sick_reading_since = catalogue_now(), sickness = 'gone'"
        ),
    )
    await downtime(rig, "B")
    await sql(rig, FAIL, 1000, "No.", timedelta(days=1))
    async with rig.running():
        await asyncio.sleep(3)
        await downtime(rig, "B", on=False)
        assert leaving.hopeless(rig.db.grid, clock.now()) == set()
        assert await rig.db.read(crowding.stranded) == {}
        assert await rig.value(MOVES) == 0
        await rig.set("transfer.relocate_after", "1s")
        await rig.until_state(rule)


async def test_a_rule_that_could_not_leave_a_dead_store_does_so_as_soon_as_another_opens(start):
    rig = await start()
    await rig.fill("set", "A", 2)
    await rig.set("transfer.relocate_after", "1s")
    rule = await chosen(rig, "set", "C", "B|C")
    await downtime(rig, "C")
    rig.fault("B", "down")
    await edit(
        rig,
        "B",
        (
            "sick_writing_since = catalogue_now() - interval '1 day', "
            "sick_reading_since = catalogue_now(), sickness = 'gone'"
        ),
    )
    async with rig.running():
        await asyncio.sleep(3)
        assert await rig.value(MOVES) == 0
        await downtime(rig, "C", on=False)
        await rig.until_state(rule)


async def test_a_rule_leaves_a_store_that_fails_its_few_files(start):
    rig = await start()
    await rig.fill("set", "A", 2)
    await rig.set("transfer.relocate_after", "1s")
    rule = await chosen(rig, "set", "C", "B|C")
    rig.fault("B", "corrupt")
    async with rig.running():
        await rig.until_state(rule)
    assert await rig.value("SELECT count(*) FROM events WHERE kind = 'store.sick'") == 0


async def test_files_that_fail_everywhere_are_not_soon_sent_back(start):
    rig = await start()
    await rig.fill("set", "A", 2)
    await chosen(rig, "set", "C", "B|C")
    for attempts, hours, store in [(9, 13, "B"), (999, 11, "B"), (999, 13, "C"), (999, 13, "C"), (9999, 121, "B")]:
        at = rig.store(await locked_at(rig, "set-0")).id
        await sql(rig, "DELETE FROM tasks WHERE job = 'copy' AND store <> $1", at)  # As a mover would.
        await sql(rig, FAIL, attempts, "No.", timedelta(hours=hours))
        await move_the_stranded(rig)
        assert await locked_at(rig, "set-0") == store


async def fail(rig, times, blamed, reason="No."):
    """As a mover records it, with a minute between tries."""
    [task] = await rig.db.read(lambda tx: tx.column("SELECT id FROM tasks WHERE job = 'copy'"))
    left = Remainder(task, await rig.value("SELECT files FROM tasks WHERE id = $1", task), 60, 1, reason)
    for _ in range(times):
        await rig.db.run(lambda tx: tasks.settle(tx, 0, [left._replace(blamed=rig.store(blamed).id)]))
        await wait(rig, timedelta(minutes=1))


async def wait(rig, time):
    await sql(rig, "UPDATE tasks SET since = since - $1::interval, due = due - $1", time)


@pytest.mark.parametrize("past", ["source", "no room", "queue", "outage", "in turn"])
async def test_a_store_answers_only_for_its_own_failures(start, past):
    rig = await start()
    await rig.fill("set", "A", 2)
    await rig.set("transfer.relocate_after", "330s")
    await chosen(rig, "set", "C", "B|C")
    if past in ("source", "outage", "no room"):
        await (fail(rig, 10, "B", f"B {NO_ROOM} 100 B more.") if past == "no room" else fail(rig, 10, "A"))
    if past in ("queue", "outage"):
        await wait(rig, timedelta(days=1))
    for _ in range(6):
        assert await rig.db.read(crowding.stranded) == {}
        await fail(rig, past == "in turn", "A")
        await fail(rig, 1, "B")
    assert await rig.db.read(crowding.stranded)


async def test_one_failure_at_a_cache_is_not_taken_for_a_lack_of_room(start):
    rig = await start()
    await rig.fill("set", "A", 2)
    await rig.fill("old", "B", 4)
    await rig.change("B", cache=True, capacity=400)
    await chosen(rig, "set", "C", "B|C")
    await sql(rig, FAIL, 1, "It hung up.", timedelta(0))
    assert await rig.db.read(crowding.stranded) == {}
    await sql(rig, FAIL, 3, f"B {NO_ROOM} 100 B more.", timedelta(0))
    assert await rig.db.read(crowding.stranded)


@pytest.mark.parametrize("last_copies", [False, True])
async def test_a_rule_moves_to_a_full_cache_only_if_that_can_evict_enough(start, last_copies):
    rig = await start()
    await rig.fill("set", "A", 2)
    await rig.fill("old", "C", 4)
    if not last_copies:
        async with rig.running(evaluator, mover):
            await rig.place("old", "A")
    await rig.change("C", cache=True, capacity=400)
    pin = await rig.add_rule("old", "C")
    rule = await chosen(rig, "set", "C", "B|C")
    await leave(rig, rule, "B")
    assert await locked_at(rig, "set-0") == "B"
    await rig.remove_rule(pin)
    await rig.evaluate()
    await leave(rig, rule, "B")
    assert await locked_at(rig, "set-0") == ("B" if last_copies else "C")


@pytest.mark.parametrize("seed", range(int(os.environ.get("KESTREL_LEAVING_SEEDS", "2"))))
async def test_a_rule_is_met_after_stores_have_filled_died_closed_and_returned(start, seed):
    """In the end one store has room, none is closed, and the others stay as full or as dead as they are."""
    chance, names = random.Random(seed), ["B", "C", "D"]
    rig = await start(D={})
    await rig.set("transfer.relocate_after", "1s")
    await rig.fill("set", "A", 3)
    await rig.add_rule("set", "A")
    rule = await rig.add_rule("set", "B|C|D", grouping=chance.choice([Grouping.DATASET, Grouping.NONE]))

    async def become(name, state):
        rig.fault(name, {"dead": "down", "spoiling": "corrupt"}.get(state, "ok"))
        await rig.change(name, capacity=chance.choice([100, 300]) if state == "full" else None)
        await downtime(rig, name, on=state == "closed")

    async with rig.running(evaluator, mover, reaper):
        for step in range(10):
            await become(chance.choice(names), chance.choice(["well", "full", "full", "dead", "spoiling", "closed"]))
            await rig.upload(f"f{step}", "A", bytes(chance.choice([0, 100])), "set")
            await asyncio.sleep(chance.random())
        await become(refuge := chance.choice(names), "well")
        for name in names:
            await downtime(rig, name, on=False)

        async def met():
            return (await rig.progress(rule)).state == "OK"

        await eventually(met, timeout=120)
    for name in (f"f{step}" for step in range(10)):
        assert set(rig.on_disk(name)) >= set(await locked_at(rig, name)) > {"A"}, refuge


async def test_a_copy_that_failed_to_archive_is_not_written_again_once_no_rule_wants_it(start):
    rig = await start(T=TAPE)
    await rig.fill("set", "A", 1)
    await rig.add_rule("set", "A")
    rule = await rig.add_rule("set", "T")
    async with rig.running(evaluator, mover):
        await rig.until("SELECT count(*) FROM replicas WHERE state = 'archiving'")
    await rig.remove_rule(rule)
    await rig.evaluate()
    await rig.set("verify.archive_deadline", "1s")
    async with rig.running():
        await rig.until("SELECT count(*) = 0 FROM replicas WHERE state = 'archiving'")
    assert len(rig.events("T")) == 1


async def test_a_rule_leaves_a_store_that_spoils_files_too_large_to_read_directly(start):
    rig = await start()
    await rig.fill("set", "A", 1)
    await rig.set("verify.read_directly", "10B")
    await rig.set("transfer.relocate_after", "1s")
    rule = await chosen(rig, "set", "C", "B|C")
    rig.fault("B", "corrupt")
    async with rig.running():
        await rig.until_state(rule)
    assert "C" in await locked_at(rig, "set-0")


async def test_a_store_that_spoils_a_large_file_from_tape_is_blamed(start):
    rig = await start(T={"tape": TapeSpec(archive_delay=0, mount_delay=0.01)})
    await rig.fill("set", "T", 1)
    async with rig.running():
        await rig.place("set", "T")
        await rig.set("verify.read_directly", "10B")
        rig.fault("B", "corrupt")
        await rig.add_rule("set", "B")
        blamed = await rig.until("SELECT min(blamed) FROM tasks WHERE job = 'copy' AND attempts >= 3")
    assert blamed == rig.store("B").id
