"""Heirs stand in for the rules that a drain left short. To words that are stated later they are nothing."""

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.policy import subscriptions
from kestrel.model.errors import InsufficientTargetRSEs, UnsupportedOperation
from kestrel.model.rules import Clause, Grouping
from kestrel.model.subscriptions import Template
from tests.catalogue.test_later_data_stays_apart import (
    blocked_by,
    copies_of_later_files,
    drain,
    give_clauses,
    join,
    remove,
)
from tests.catalogue.test_subscriptions import ruled
from tests.catalogue.test_undo_model import World
from tests.support.old_data import migrate_again
from tests.support.rig import running_rig
from tests.support.rule_steps import change_store, locked_at, revising, settle, sql
from tests.support.tapes import erase, undo

ASIA = "continent=asia"


@pytest.fixture
async def rig(database_url, tmp_path):
    async with running_rig(database_url, tmp_path, {name: {} for name in "ABCDE"}) as rig:
        await rig.set("upload.keep", "0s")
        for name in "BC":
            await change_store(rig, name, attributes={"continent": "asia"})
        yield rig
        assert await rig.breaches() == []


async def long_after(rig, files=1):
    """Of the two stores in Asia, B has gone. Its heir is D."""
    world = await World(rig).fill(files)
    await drain(world, "B", "D")
    await remove(rig, "B")
    return world


async def test_a_later_rule_gets_no_second_copy_outside_its_words(rig):
    await long_after(rig)
    with pytest.raises(InsufficientTargetRSEs):
        await rig.db.run(revising(await rig.add_rule("set", ASIA), copies=2))


@pytest.mark.parametrize("grouping", list(Grouping))
@pytest.mark.parametrize("change", ["drained", "relabelled", "drained while erased"])
async def test_a_later_rule_that_loses_its_store_says_so(rig, grouping, change):
    world = await long_after(rig)
    rule = await rig.add_rule("box.set", ASIA, grouping=grouping)
    await world.copy()
    if change == "relabelled":
        await change_store(rig, "C", attributes={"continent": "europe"})
    elif change == "drained":
        await drain(world, "C", "E", move_rules=False)
    else:
        await erase(rig, "box.set")
        await settle(rig)
        await drain(world, "C", "E", move_rules=False)
        await undo(rig, "box.set")
    await world.copy()
    assert (await rig.progress(rule)).state == "STUCK" and "D" not in (await world.copies())[0]


@pytest.mark.parametrize("grouping", list(Grouping))
async def test_a_later_rule_goes_only_to_the_heirs_of_its_own_store(rig, grouping):
    world = await long_after(rig)
    await rig.add_rule("box.set", ASIA, grouping=grouping)
    await world.copy()
    await drain(world, "C", "E")
    assert await locked_at(rig, "set.0") == "E"
    await copies_of_later_files(world, await join(rig, "later"))
    assert await world.copies() == [{"A", "E"}] * 8


async def test_a_later_rule_with_no_files_keeps_its_store(rig):
    world = await World(rig).fill(0)
    await rig.add_rule("box.set", f"{ASIA}&*")  # This one has an heir to go to.
    await drain(world, "B", "D")
    await remove(rig, "B")
    rule = await rig.add_rule("box.set", ASIA, grouping=Grouping.NONE)
    await drain(world, "C", "E", move_rules=False)
    assert list(await blocked_by(rig, "C")) == [rule.hex]
    with pytest.raises(UnsupportedOperation, match=rule.hex):
        await remove(rig, "C")


@pytest.mark.parametrize("later", [False, True])
async def test_only_an_older_subscription_has_the_heirs(rig, later):
    async def subscribe():
        template = Template(copies=2, rse_expression=ASIA, grouping=Grouping.NONE)
        await rig.db.run(lambda tx: subscriptions.add(tx, 1, "raw", filter={"pattern": "raw"}, rules=[template]))

    if not later:
        await subscribe()
    world = await long_after(rig, 0)
    if later:
        await subscribe()
    await rig.create("raw1")
    await ruled(rig)
    assert await copies_of_later_files(world, ["raw1"]) == {0 if later else 2}
    [standing] = await rig.db.read(subscriptions.listed)
    assert ("1 writable store" in (standing.error or "")) == later
    assert len(await sql(rig, "SELECT FROM rules")) == (not later)


async def test_a_rule_that_is_stated_while_the_drain_begins_has_its_heirs(rig):
    world = await World(rig).fill(1)

    async def begin(tx):
        await tx.now()
        await rig.add_rule("set", "B")
        await draining.start(tx, "B", "D", move_rules=True, dead=False)

    await rig.db.run(begin)
    await rig.db.refresh_grid()
    await world.copy()
    assert await locked_at(rig, "set.0") == "D"


async def test_a_clause_keeps_its_heirs_when_another_is_changed(rig):
    world = await World(rig).fill(1)
    await give_clauses(rig, rule := await rig.add_rule("box.set", "B"), Clause(1, "B"), Clause(1, "C"))
    await drain(world, "B", "D")
    await give_clauses(rig, rule, Clause(1, "B"), Clause(1, "E"))
    await copies_of_later_files(world, await join(rig, "later"))
    assert await world.copies() == [{"A", "D", "E"}] * 8


async def test_a_rule_that_an_old_release_brought_back_during_a_drain_keeps_its_heirs(rig):
    world = await World(rig).fill(1)
    await rig.add_rule("box.set", "B")
    await drain(world, "B", "D")
    await sql(rig, "UPDATE rules SET created_at = catalogue_now()")
    await migrate_again(rig, "age_of_drained_rules")
    assert await copies_of_later_files(world, await join(rig, "later")) == {1}
