"""A rule stays at an heir when its own store is back. Whoever then asks for that store gets a copy there."""

from dataclasses import replace
from functools import partial

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.policy import revision, rules, subscriptions
from kestrel.model.errors import DuplicateRule, UnsupportedOperation
from kestrel.model.rules import Clause, Grouping
from kestrel.model.subscriptions import Template
from tests.catalogue.test_later_data_stays_apart import copies_of_later_files, drain, give_clauses
from tests.catalogue.test_subscriptions import ruled
from tests.catalogue.test_undo_model import World
from tests.support.rig import running_rig
from tests.support.rule_steps import locked_at, revising


@pytest.fixture
async def rig(database_url, tmp_path):
    async with running_rig(database_url, tmp_path, {name: {} for name in "ABCDE"}) as rig:
        await rig.set("upload.keep", "0s")
        yield rig
        assert await rig.breaches() == []


async def cancel(world):
    await world.forget_discarded()
    await world.rig.db.run(partial(draining.cancel, name="B"))
    await world.rig.db.refresh_grid()
    await world.copy()


async def moved(rig, top="set", grouping=Grouping.DATASET):
    world = await World(rig).fill(1)
    rule = await rig.add_rule(top, "B", grouping=grouping)
    await world.copy()
    await drain(world, "B", "D")
    return world, rule


async def restate(world, uuid):
    async def work(tx):
        rule = await rules.take(tx, uuid, world.rig.author)
        await revision.revise(tx, rule, replace(rule.terms), restated=True)

    await world.rig.db.run(work)
    await world.copy()


@pytest.mark.parametrize("grouping", list(Grouping))
async def test_it_can_be_moved_back(rig, grouping):
    world, rule = await moved(rig, "box.set", grouping)
    await restate(world, rule)
    await cancel(world)
    await rig.db.run(revising(rule, priority=1))
    await world.copy()
    assert await locked_at(rig, "set.0") == "D"
    await restate(world, rule)
    assert await locked_at(rig, "set.0") == "B" and (await rig.progress(rule)).state == "OK"


async def test_a_locked_rule_is_not_moved_back(rig):
    world, rule = await moved(rig)
    await rig.db.run(revising(rule, locked=True))
    await cancel(world)
    with pytest.raises(UnsupportedOperation, match="locked"):
        await restate(world, rule)


async def test_a_clause_that_still_needs_its_heir_keeps_it(rig):
    world = await World(rig).fill(1)
    await give_clauses(rig, rule := await rig.add_rule("set", "B"), Clause(1, "B"), Clause(1, "C"))
    await world.copy()
    await drain(world, "B", "D")
    await drain(world, "C", "E")
    await cancel(world)
    await restate(world, rule)
    assert await locked_at(rig, "set.0") == "BE"


@pytest.mark.parametrize("grouping", list(Grouping))
async def test_a_new_rule_in_its_words_is_no_duplicate(rig, grouping):
    world, _ = await moved(rig, "box.set", grouping)
    with pytest.raises(DuplicateRule):
        await rig.add_rule("box.set", "B")
    await cancel(world)
    new = await rig.add_rule("box.set", "B")
    await world.copy()
    assert await locked_at(rig, "set.0") == "BD"
    with pytest.raises(DuplicateRule, match=new.hex):
        await rig.add_rule("box.set", "B")


async def test_it_does_not_stand_in_for_a_subscriptions_rule(rig):
    world, _ = await moved(rig)
    await cancel(world)
    wish = {"filter": {"pattern": "set$"}, "rules": [Template("one copy at B")], "retroactive": True}
    await rig.db.run(lambda tx: subscriptions.add(tx, 1, "all", **wish))
    await ruled(rig)
    await world.copy()
    assert await locked_at(rig, "set.0") == "BD"


@pytest.mark.parametrize("grouping", list(Grouping))
@pytest.mark.parametrize("files", [0, 1])
async def test_it_goes_back_to_share_its_own_store_when_it_must_leave_the_heir(rig, grouping, files):
    world = await World(rig).fill(files)
    rule = await rig.add_rule("set", "B", grouping=grouping)
    await world.copy()
    await drain(world, "B", "D")
    await cancel(world)
    for name in "BD":
        await rig.add_rule("box.set", name)
        await world.copy()
    assert await copies_of_later_files(world, ["set"]) == {2}
    assert (await rig.progress(rule)).state == "OK"


@pytest.mark.parametrize("old", list(Grouping))
@pytest.mark.parametrize("new", list(Grouping))
async def test_a_second_drain_keeps_the_copy_that_a_new_rule_made_at_the_store(rig, old, new):
    world, _ = await moved(rig, grouping=old)
    await cancel(world)
    await rig.add_rule("box.set", "B", grouping=new)
    await world.copy()
    await drain(world, "B", "D|E")
    assert await locked_at(rig, "set.0") == "DE"


async def test_a_second_drain_keeps_them_apart_for_files_that_are_yet_to_come(rig):
    world = await World(rig).fill(0)
    await rig.add_rule("set", "B")
    await world.copy()
    await drain(world, "B", "D")
    await cancel(world)
    await rig.add_rule("box.set", "B")
    await world.copy()
    await drain(world, "B", "D|E")
    assert await copies_of_later_files(world, ["set"]) == {2}


@pytest.mark.parametrize("grouping", list(Grouping))
async def test_one_that_was_moved_back_shares_its_copy_through_a_second_drain(rig, grouping):
    world, rule = await moved(rig, grouping=grouping)
    await cancel(world)
    await restate(world, rule)
    new = await rig.add_rule("box.set", "B")
    await world.copy()
    await drain(world, "B", "D")
    assert await locked_at(rig, "set.0") == "DD"
    assert [(await rig.progress(one)).state for one in (rule, new)] == ["OK", "OK"]
