"""Work that is far heavier than its number of files, or that fails, does not stand in others' way."""

from functools import partial
from types import SimpleNamespace

import pytest

from kestrel.catalogue.copies import packing
from kestrel.catalogue.policy import evaluation, pending, rules, shortfalls
from kestrel.daemons import evaluator
from kestrel.decisions.files import locking, portions
from kestrel.model.files import DidKind, Lock
from kestrel.model.rules import Grouping
from tests.support.rig import eventually
from tests.support.rule_steps import add_as, locked_at, new_account, sql


@pytest.fixture
def calls(monkeypatch):
    def count(module, name):
        real, made = getattr(module, name), []
        monkeypatch.setattr(module, name, lambda *arguments: made.append(arguments) or real(*arguments))
        return made

    return count


async def fill(rig, dataset, count):
    await rig.create(dataset)
    names = [f"{dataset}-{n}" for n in range(count)]
    for name in names:
        await rig.upload(name, "A", dataset=dataset)
    return names


async def test_files_with_many_rules_leave_the_small_lane_and_are_locked_in_bounded_portions(rig, monkeypatch):
    monkeypatch.setattr(portions, "CROWDED", 3)
    monkeypatch.setattr(portions, "MOST_PAIRS", 20)
    names = await fill(rig, "source", 12)
    await fill(rig, "other", 1)
    await rig.create("popular")
    crowd = [await add_as(rig, await new_account(rig, f"u{n}", {"*": None}), "popular", "A") for n in range(5)]
    await rig.evaluate()
    await rig.attach("popular", *names)
    bystander = await rig.add_rule("other", "A")

    async def locks():
        return sum([len((await rig.file(name)).locks) for name in names])

    await rig.db.run(partial(evaluation.evaluate, bulk=False))
    assert (await rig.progress(bystander)).state == "OK"
    assert await locks() == 0
    assert {(await rig.progress(rule)).state for rule in crowd} == {"REPLICATING"}
    await rig.db.run(partial(evaluation.evaluate, bulk=True))
    assert await locks() == 20
    await rig.evaluate()
    assert [(await rig.progress(rule)).ok for rule in crowd] == [12] * 5


@pytest.mark.parametrize("datasets", ["one", "each its own"])
async def test_many_accounts_rules_on_the_same_files_write_each_file_once(rig, monkeypatch, calls, datasets):
    monkeypatch.setattr(pending, "SMALL_AT_ONCE", 20)
    names, crowd = await fill(rig, "source", 4), []
    tops = ["source"] * 30 if datasets == "one" else [f"own{n}" for n in range(30)]
    for top in set(tops) - {"source"}:
        await rig.create(top)
        await rig.attach(top, *names)
    await rig.evaluate()
    for n, top in enumerate(tops):
        crowd.append(await add_as(rig, await new_account(rig, f"u{n}", {"*": None}), top, "A"))
    written = calls(packing, "pack_locks")
    await rig.evaluate()
    assert len(written) == len(names)
    assert {(await rig.progress(rule)).ok for rule in crowd} == {4}


async def test_what_an_account_holds_of_a_file_is_worked_out_once_for_all_its_rules(rig, calls):
    names = await fill(rig, "source", 4)
    await rig.set_quota("B", 1)
    await rig.create("popular")
    crowd = [await rig.add_rule("popular", "B" + "|B" * n) for n in range(10)]
    await rig.evaluate()
    await rig.attach("popular", *names)
    await rig.set_quota("*", 1)
    looks = calls(locking, "unlocked_for")
    await rig.evaluate()
    assert len(looks) == len(names)
    assert {(await rig.progress(rule)).stuck for rule in crowd} == {4}


async def test_rules_that_place_each_file_alone_fill_a_transaction_sooner_and_after_the_others(rig, monkeypatch):
    monkeypatch.setattr(portions, "MOST_DECISIONS", 7)
    names = await fill(rig, "source", 6)
    await fill(rig, "other", 1)
    await rig.create("popular")
    crowd = [await rig.add_rule("popular", "A" + "|A" * n, grouping=Grouping.NONE) for n in range(3)]
    await rig.evaluate()
    await rig.attach("popular", *names)
    bystanders = [await rig.add_rule("other", where) for where in ("A", "A|A")]
    await rig.db.run(partial(evaluation.evaluate, bulk=False))
    assert {(await rig.progress(rule)).state for rule in bystanders} == {"OK"}
    assert [(await rig.progress(rule)).ok for rule in crowd] == [1] * 3
    await rig.evaluate()
    assert [(await rig.progress(rule)).ok for rule in crowd] == [6] * 3


async def test_accounts_take_turns_to_have_their_stuck_rules_tried(rig, monkeypatch):
    monkeypatch.setattr(shortfalls, "A_TURN", 2)
    names = await fill(rig, "source", 1)
    await rig.create("set")
    for name, count in (("ben", 5), ("cho", 1)):
        account = await new_account(rig, name, {"*": 1})
        for n in range(count):
            await add_as(rig, account, "set", "B" + "|B" * n)
    await rig.attach("set", *names)
    await rig.evaluate()
    outlooks, rounds = shortfalls.Outlooks({}, {}), []
    for _ in range(4):
        hopeful, outlooks = await rig.db.read(partial(shortfalls.hopeful, earlier=outlooks))
        rounds.append(sorted(hopeful))
    assert rounds == [[1, 2, 6], [3, 4], [5], []]


async def test_one_rules_locks_are_found_among_many(rig):
    locks = frozenset(Lock(rule, store, 1) for rule in range(2, 600, 2) for store in range(-1, rule % 3))
    asked = "SELECT rule, locks_of_rule($1, rule) FROM generate_series(0, 601) rule"
    for rule, found in await sql(rig, asked, packing.pack_locks(locks)):
        assert packing.unpack_locks(found) == {lock for lock in locks if lock.rule == rule}


async def test_of_files_that_arrive_together_those_that_fit_the_quota_get_their_locks(rig):
    names = await fill(rig, "source", 9)
    await rig.create("set")
    rule = await add_as(rig, await new_account(rig, "ben", {"B": 5 * len(b"physics") + 3}), "set", "B")
    await rig.evaluate()
    await rig.attach("set", *names)
    await rig.evaluate()
    progress = await rig.progress(rule)
    assert (progress.replicating, progress.stuck) == (5, 4)


async def test_a_rule_reaches_the_foot_of_a_chain_of_containers_in_two_transactions(rig):
    await fill(rig, "c0", 2)
    for depth in range(1, 30):
        await rig.create(f"c{depth}", DidKind.CONTAINER)
        await rig.attach(f"c{depth}", f"c{depth - 1}")
    await rig.evaluate()
    rule = await rig.add_rule("c29", "A")
    for _ in range(2):
        await rig.db.run(partial(evaluation.evaluate, bulk=False))
    assert (await rig.progress(rule)).state == "OK"


@pytest.mark.parametrize("trouble", ["fails", "overruns"])
async def test_a_file_that_cannot_be_evaluated_is_set_aside_alone(rig, monkeypatch, caplog, trouble):
    names = await fill(rig, "set", 9)
    await fill(rig, "other", 1)
    await rig.evaluate()
    culprit, record = (await rig.file(names[4])).id, evaluation._Coverage.read

    async def read(tx, pieces, held, for_every_rule):
        if culprit in held:
            await tx.execute("SELECT 1 / 0" if trouble == "fails" else "SELECT pg_sleep(3)")
        return await record(tx, pieces, held, for_every_rule)

    monkeypatch.setattr(evaluation._Coverage, "read", read)
    monkeypatch.setattr(evaluator, "SMALL_OVERRUN", 2)
    monkeypatch.setattr(evaluator, "BULK_OVERRUN", 2)
    rule, bystander = await rig.add_rule("set", "A"), await rig.add_rule("other", "A")
    async with rig.running(evaluator):
        await rig.until_state(bystander)
        await eventually_only(rig, names, names[4])
    assert (await rig.progress(rule)).state == "REPLICATING"
    monkeypatch.undo()
    async with rig.running(evaluator):
        await rig.until_state(rule)
    assert "set aside" in caplog.text
    caplog.get_records("call").clear()


async def eventually_only(rig, names, unlocked):
    async def others_are_locked():
        return [name for name in names if not await locked_at(rig, name)] == [unlocked]

    await eventually(others_are_locked)


async def test_stuck_rules_are_not_read_again_while_nothing_about_their_account_changes(rig, monkeypatch):
    names = await fill(rig, "source", 1)
    await rig.create("set")
    await add_as(rig, await new_account(rig, "ben", {"*": 1}), "set", "B")
    await rig.attach("set", *names)
    await rig.evaluate()
    hopeful, outlooks = await rig.db.read(partial(shortfalls.hopeful, earlier=shortfalls.Outlooks({}, {})))
    assert len(hopeful) == 1
    monkeypatch.delattr(rules, "from_row")
    assert await rig.db.read(partial(shortfalls.hopeful, earlier=outlooks)) == ([], outlooks)


@pytest.mark.parametrize("enough", [False, True])
async def test_a_stuck_rule_rests_while_its_room_grows_by_too_little(rig, monkeypatch, enough):
    await rig.upload("large", "A", bytes(1000))
    await rig.create("set")
    await rig.set_quota("B", 1)
    await rig.add_rule("set", "B")
    await rig.attach("set", "large")
    await rig.evaluate()
    outlooks, clock = shortfalls.Outlooks({}, {}), SimpleNamespace(monotonic=lambda: 0)
    monkeypatch.setattr(shortfalls, "time", clock, raising=False)

    async def tries_with(quota):
        nonlocal outlooks
        await rig.set_quota("B", quota)
        hopeful, outlooks = await rig.db.read(partial(shortfalls.hopeful, earlier=outlooks))
        return len(hopeful)

    assert [await tries_with(quota) for quota in range(2, 12)] == [1] * 4 + [0] * 6
    if not enough:
        clock.monotonic = lambda: 11  # It is owed a try, though nothing changes any more.
    assert [await tries_with(1000 if enough else 11) for _ in range(2)] == [1, 0]
