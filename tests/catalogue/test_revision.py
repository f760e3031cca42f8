"""Rules that change in place, and stores that change beneath them."""

from functools import partial

import pytest

from kestrel.catalogue.lifecycle import replicas
from kestrel.catalogue.names import completeness
from kestrel.catalogue.policy import evaluation, revision, rules
from kestrel.daemons import evaluator
from kestrel.model.errors import DuplicateRule, InsufficientAccountLimit
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping
from kestrel.standin.faults import set_fault
from tests.catalogue.test_races import blocked_or_done, uncommitted
from tests.support.rig import eventually
from tests.support.rule_steps import add_as, change_store, locked_at, new_account, revising, settle, sql

EVERY_GROUPING = pytest.mark.parametrize("grouping", list(Grouping))


async def one_file_in_a_container(rig):
    await rig.create("set")
    await rig.create("top", DidKind.CONTAINER)
    await rig.attach("top", "set")
    return await rig.upload("f", "A", dataset="set")


@EVERY_GROUPING
async def test_a_moved_rule_makes_the_new_copy_before_it_releases_the_old(rig, grouping):
    await one_file_in_a_container(rig)
    rule = await rig.add_rule("top", "A", grouping=grouping)
    await rig.evaluate()
    await rig.db.run(revising(rule, "B"))
    assert (await rig.progress(rule)).state == "REPLICATING"
    await rig.evaluate()
    assert (await locked_at(rig, "f"), await locked_at(rig, "f", leaving=True)) == ("B", "A")
    async with rig.running():
        await rig.until_state(rule)
        await rig.until_on_disk("f", "B")


@EVERY_GROUPING
async def test_only_new_copies_need_quota(rig, grouping):
    await one_file_in_a_container(rig)
    await rig.set_quota("*", 14)
    rule = await rig.add_rule("top", "A", grouping=grouping)
    await rig.db.run(revising(rule, "A|B", 2))  # Before any lock is made, so the reservation must carry over.
    await rig.evaluate()
    assert await locked_at(rig, "f") == "AB"
    with pytest.raises(InsufficientAccountLimit, match="needs 7 B at C"):
        await rig.db.run(revising(rule, "*", 3))
    await rig.db.run(revising(rule, "*", 2))
    await rig.evaluate()
    assert await locked_at(rig, "f") == "AB"
    await rig.db.run(revising(rule, "*", 1))
    await rig.evaluate()
    assert await locked_at(rig, "f") == "A"


@EVERY_GROUPING
async def test_another_account_must_have_room_for_the_whole_rule(rig, grouping):
    await one_file_in_a_container(rig)
    rule = await rig.add_rule("top", "A|B", grouping=grouping)
    await rig.evaluate()
    poor, rich = await new_account(rig, "poor", {"*": 6}), await new_account(rig, "rich", {"*": 7})
    with pytest.raises(InsufficientAccountLimit, match="'poor' has 6 B"):
        await rig.db.run(revising(rule, account=poor))
    await rig.db.run(revising(rule, account=rich))
    await rig.evaluate()
    assert [(lock.account, lock.store) for lock in (await rig.file("f")).locks] == [(rich, rig.store("A").id)]


async def test_a_rule_cannot_become_the_twin_of_another(rig):
    await rig.upload("f", "A")
    await rig.add_rule("f", "A")
    with pytest.raises(DuplicateRule):
        await rig.db.run(revising(await rig.add_rule("f", "B"), "A"))


@EVERY_GROUPING
async def test_a_store_to_avoid_loses_only_what_is_not_there_yet(rig, grouping):
    await one_file_in_a_container(rig)
    await rig.add_rule("top", "*", 2, grouping=grouping)
    await rig.evaluate()
    [(id_,)], [other] = await sql(rig, "SELECT id FROM rules"), (await locked_at(rig, "f")).replace("A", "")
    assert await rig.db.run(partial(revision.replace, id_=id_, avoid=[rig.store("A").id, rig.store(other).id]))
    await rig.evaluate()
    assert await locked_at(rig, "f") == "ABC".replace(other, "")


@EVERY_GROUPING
async def test_failure_13_a_store_that_leaves_the_expression_loses_its_locks(rig, grouping):
    await one_file_in_a_container(rig)
    await change_store(rig, "A", attributes={"tier": "1"})
    rule = await rig.add_rule("top", "tier=1", grouping=grouping)
    async with rig.running():
        await rig.until_state(rule)
    await change_store(rig, "A", attributes={"tier": "2"})
    assert (await rig.progress(rule)).state != "OK"  # Though no daemon has looked yet.
    async with rig.running():
        await rig.until_state(rule, "STUCK")
        assert "'tier=1', which has 0 writable stores" in (await rig.progress(rule)).error
        assert await locked_at(rig, "f", leaving=True) == "A"

        set_fault(rig.sites["B"].state, "down")
        await change_store(rig, "B", attributes={"tier": "1"})
        await eventually(partial(locked_at, rig, "f"))
        await change_store(rig, "C", attributes={"tier": "1"})
        await change_store(rig, "B", attributes={})
        await rig.until_state(rule)
        await rig.until_on_disk("f", "C")
    assert len((await rig.file("f")).locks) == 1


async def test_draining_moves_what_it_can_and_says_why_the_rest_stays(rig):
    await rig.upload("f", "A")
    free, pinned = await rig.add_rule("f", "A|B"), await rig.add_rule("f", "A")
    async with rig.running():
        await rig.until_state(free)
        await change_store(rig, "A", draining=True)
        await rig.until_state(pinned, "STUCK")
        await rig.until_state(free)
        assert "A is draining" in (await rig.progress(pinned)).error and set(rig.on_disk("f")) == {"A", "B"}
        await change_store(rig, "A", draining=False)
        await rig.until_state(pinned)


async def test_a_rule_that_is_stated_while_its_store_leaves_is_not_missed(rig):
    await rig.upload("f", "A")
    await change_store(rig, "A", attributes={"tier": "1"})
    request = rig.request("f", "tier=1")
    async with uncommitted(rig, lambda tx: rules.add(tx, [request])):
        change = await blocked_or_done(rig, lambda tx: tx.execute("UPDATE stores SET attributes = '{}'"))
        await evaluator.follow_stores(rig.db)
    await change
    await settle(rig)
    assert (await rig.progress(request.uuid)).state == "STUCK"


@pytest.mark.parametrize("linked_late", [False, True])
async def test_an_evaluator_that_read_the_old_rule_does_not_spend_the_new_ones_plan(rig, monkeypatch, linked_late):
    await one_file_in_a_container(rig)
    if linked_late:
        await rig.detach("top", "set")
    rule, heir = await rig.add_rule("top", "A"), await new_account(rig, "heir", {"*": 7})
    if linked_late:
        await rig.evaluate()
        await rig.attach("top", "set")
    record = evaluation._Coverage.record

    async def revise_first(coverage, tx):
        if coverage._arrivals.placed or coverage._purse.drawn:
            monkeypatch.undo()
            await rig.db.run(revising(rule, "B" if linked_late else "A", account=heir))
        await record(coverage, tx)

    monkeypatch.setattr(evaluation._Coverage, "record", revise_first)
    await rig.db.run(partial(evaluation.evaluate, bulk=False))
    await rig.evaluate()
    assert evaluation._Coverage.record is record
    assert [(lock.account, lock.leaving) for lock in (await rig.file("f")).locks] == [(heir, False)]


@pytest.mark.parametrize(("purge", "left"), [(False, "AB"), (True, "A")])
async def test_a_cache_keeps_a_released_copy_unless_the_rule_purges(rig, purge, left):
    await change_store(rig, "B", cache=True)
    await rig.upload("f", "A")
    await rig.add_rule("f", "A")
    async with rig.running():
        rule = await rig.add_rule("f", "B", purge=purge)
        await rig.until_state(rule)
        await rig.remove_rule(rule)
        await rig.until_idle()
    assert set(rig.on_disk("f")) == set(left)


async def test_failure_21_a_store_stops_being_complete_with_the_bad_file(rig):
    file = await one_file_in_a_container(rig)
    await rig.create("other")
    await rig.attach("other", "f")
    await rig.attach("top", "other")
    await rig.upload("g", "A", dataset="other")
    await rig.upload("f", "B")
    [(top,)] = await sql(rig, "SELECT id FROM dids WHERE name = 'top'")

    async def holdings():
        return [(h.store, h.complete, h.complete_datasets) for h in await completeness.of(rig.db, top)]

    assert await holdings() == [("A", True, 2), ("B", False, 1)]
    await rig.db.run(lambda tx: replicas.declare_bad(tx, [(file.id, rig.store("A").id)], "test", None))
    assert await holdings() == [("B", False, 1), ("A", False, 0)]
    await add_as(rig, 1, "top", "A")
    async with rig.running():
        await eventually(lambda: rig.db.read(lambda tx: tx.value("SELECT announced = 'OK' FROM rules")))
    assert (await holdings())[0] == ("A", True, 2)
