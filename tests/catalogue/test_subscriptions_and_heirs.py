"""What a drain's heirs are to subscriptions, and their rules to those that have moved."""

from functools import partial

import pytest

from kestrel.catalogue.policy import rules, subscriptions
from kestrel.model.rules import Grouping
from kestrel.model.subscriptions import Template
from tests.catalogue.test_later_data_stays_apart import copies_of_later_files, drain, remove
from tests.catalogue.test_subscriptions import ruled
from tests.catalogue.test_undo_model import World
from tests.support.rig import running_rig
from tests.support.rule_steps import change_store, locked_at, revising, sql


@pytest.fixture
async def rig(database_url, tmp_path):
    async with running_rig(database_url, tmp_path, {name: {} for name in "ABCDE"}) as rig:
        await rig.set("upload.keep", "0s")
        yield rig
        assert await rig.breaches() == []


async def subscribe(rig, template, pattern="raw", **more):
    await rig.db.run(lambda tx: subscriptions.add(tx, 1, "raw", filter={"pattern": pattern}, rules=[template], **more))


async def copies_of_a_new_match(world):
    await world.rig.create("raw1")
    await ruled(world.rig)
    [copies] = await copies_of_later_files(world, ["raw1"])
    return copies


@pytest.mark.parametrize(
    ("drains", "copies"),
    [
        (["B to D|E"], 2),
        (["B to D", "C to E"], 2),
        (["B to D", "D to E"], 2),
        (["B to C"], 1),
        (["B to D", "C to D"], 1),
    ],
    ids=str,
)
@pytest.mark.parametrize("removed", [False, True])
async def test_a_copy_at_every_store_goes_on_at_the_heirs_there_are(rig, drains, copies, removed):
    world = await World(rig).fill(0)
    await subscribe(rig, Template(copies="*", rse_expression="B|C"))
    for name, to in (one.split(" to ") for one in drains):
        await drain(world, name, to)
        if removed:
            await remove(rig, name)
    assert await copies_of_a_new_match(world) == copies


async def test_every_store_is_none_that_was_drained_before(rig):
    world = await World(rig).fill(0)
    await drain(world, "B", "D")
    await subscribe(rig, Template(copies="*", rse_expression="B|C"))
    assert await copies_of_a_new_match(world) == 1


@pytest.mark.parametrize("grouping", list(Grouping))
@pytest.mark.parametrize("remedy", ["unlock", "end the other"])
async def test_a_locked_rule_keeps_its_copy_when_a_subscription_comes_to_its_heir(rig, grouping, remedy):
    world = await World(rig).fill(1)
    rule = await rig.add_rule("box.set", "B", grouping=grouping)
    await world.copy()
    await drain(world, "B", "D")
    await rig.db.run(revising(rule, locked=True))
    await drain(world, "B", "D|E")
    await subscribe(rig, Template("one copy at D"), "set$", retroactive=True)
    await ruled(rig)
    await world.copy()
    await world.reap()
    found = await rig.progress(rule)
    assert found.state == "STUCK" and "one fewer" in found.error
    assert await locked_at(rig, "set.0", leaving=True) == "D" and await world.copies() == [{"D"}]
    if remedy == "unlock":
        await rig.db.run(revising(rule, locked=False))
    else:
        ids = [id_ for (id_,) in await sql(rig, "SELECT id FROM rules WHERE subscription IS NOT NULL")]
        await rig.db.run(lambda tx: rules.end(tx, ids, "rule.removed"))
    await world.copy()
    assert (await rig.progress(rule)).state == "OK"
    assert await locked_at(rig, "set.0") == ("DE" if remedy == "unlock" else "D")


@pytest.mark.parametrize(("before", "copies"), [("E", 0), ("continent=asia", 2)])
async def test_new_words_of_an_old_subscription_get_no_old_heirs(rig, before, copies):
    async def update(tx, priority):
        template = Template(copies=2, rse_expression="continent=asia", priority=priority)
        await subscriptions.change(tx, await subscriptions.take(tx, 1, "raw"), rules=[template])

    world = await World(rig).fill(0)
    for name in "BC":
        await change_store(rig, name, attributes={"continent": "asia"})
    await subscribe(rig, Template(copies=1, rse_expression=before))
    await drain(world, "B", "D")
    await remove(rig, "B")
    for priority in 1, 2:
        await rig.db.run(partial(update, priority=priority))
    assert await copies_of_a_new_match(world) == copies
    [standing] = await rig.db.read(subscriptions.listed)
    assert ("1 writable store" in (standing.error or "")) == (not copies)
