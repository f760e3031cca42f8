"""The rules that the drains of earlier releases reworded get their owners' words back, and keep later data apart."""

import json

import pytest

from kestrel.catalogue.admin import draining
from kestrel.model.events import Event
from kestrel.model.rules import Grouping
from tests.catalogue.test_later_data_stays_apart import copies_of_later_files, join, remove
from tests.catalogue.test_undo_model import World
from tests.support.old_data import migrate_again
from tests.support.rig import running_rig
from tests.support.rule_steps import add_as, new_account, settle, sql
from tests.support.tapes import erase, undo

WORDS = "SELECT clauses -> 0 ->> 'expression' FROM rules WHERE NOT ended ORDER BY 1"


@pytest.fixture
async def rig(database_url, tmp_path):
    async with running_rig(database_url, tmp_path, {name: {} for name in "ABCDE"}) as rig:
        await rig.set("upload.keep", "0s")
        yield rig
        assert await rig.breaches() == []


async def reword(rig, rule, new, actor="expirer"):
    """As 0.2 did."""

    async def work(tx):
        row = await tx.row("SELECT did, clauses -> 0 ->> 'expression' FROM rules WHERE uuid = $1", rule)
        change = "UPDATE rules SET clauses = jsonb_set(clauses, '{0,expression}', $2::text::jsonb) WHERE uuid = $1"
        await tx.execute(change, rule, json.dumps(new))
        tx.events.append(Event("rule.changed", row[0], rule, detail=f"copies 1 of {row[1]} -> 1 of {new}"))

    await rig.db.run(work, actor=actor)


async def drained_by_an_old_release(rig, grouping=Grouping.DATASET, *, removed=False):
    world = await World(rig).fill(1)
    stated = [await rig.add_rule("box.set", "B", grouping=grouping)]
    stated.append(await add_as(rig, await new_account(rig, "bob", {"*": None}), "box.set", "C", grouping=grouping))
    await world.copy()
    for name, rule in zip("BC", stated, strict=True):
        await rig.db.run(lambda tx, name=name: draining.start(tx, name, "D|E", move_rules=True, dead=False))
        await world.copy()
        await world.reap()
        await world.forget_discarded()
        await reword(rig, rule, "D|E")
        if removed:
            await remove(rig, name)
    for forgetting in "UPDATE rules SET moves = NULL", "UPDATE stores SET heirs = NULL", "DELETE FROM former_stores":
        await sql(rig, forgetting)
    return world, stated


async def upgrade(rig):
    await migrate_again(rig, "words_of_drained_rules", "owners_later_words")
    await rig.db.refresh_grid()
    await settle(rig)


@pytest.mark.parametrize("grouping", list(Grouping))
@pytest.mark.parametrize("history", ["draining", "removed", "erased"])
async def test_they_stay_where_they_are_and_keep_later_datasets_apart(rig, grouping, history):
    world, _ = await drained_by_an_old_release(rig, grouping, removed=history == "removed")
    chosen = await world.chosen()
    if history == "erased":
        await erase(rig, "box.set")
    await upgrade(rig)
    if history == "erased":
        await undo(rig, "box.set")
        await settle(rig)
    assert await sql(rig, WORDS) == [("B",), ("C",)]
    assert await world.chosen() == chosen
    assert await copies_of_later_files(world, await join(rig, "later")) == {2}


@pytest.mark.parametrize("since", ["trimmed", "changed by its owner", "cancelled"])
async def test_a_rule_means_what_it_says_if_its_old_words_are_lost_or_outdated(rig, since):
    _, stated = await drained_by_an_old_release(rig)
    if since == "trimmed":
        await sql(rig, "DELETE FROM event_batches")
    for name, rule in zip("BC", stated, strict=True):
        if since == "changed by its owner":
            await reword(rig, rule, "E|D", "ada")
        elif since == "cancelled":
            await rig.db.run(lambda tx, name=name: draining.cancel(tx, name))
    before = await sql(rig, WORDS)
    await upgrade(rig)
    assert await sql(rig, WORDS) == before


async def test_old_words_that_the_account_has_stated_again_make_no_duplicate(rig):
    world = await World(rig).fill(1)
    await reword(rig, await rig.add_rule("set", "B"), "D")
    await rig.add_rule("set", "B")
    await rig.db.run(lambda tx: draining.start(tx, "B", "D", move_rules=True, dead=False))
    await upgrade(rig)
    await world.copy()
    assert await sql(rig, WORDS) == [("B",), ("B&*",)]
    assert await world.copies() == [{"A", "D"}]


@pytest.mark.parametrize("history", ["plain", "erased", "drained again", "followed by 0.4"])
async def test_an_owners_later_choice_stands_though_it_has_the_drains_words(rig, history):
    world = await World(rig).fill(1)
    rule = await rig.add_rule("set", "B")

    async def drain(store, heir):
        await rig.db.run(lambda tx: draining.start(tx, store, heir, move_rules=True, dead=False))
        await world.copy()
        await reword(rig, rule, heir)
        await sql(rig, "UPDATE rules SET moves = NULL")

    await drain("B", "D")
    for store in "CD":
        await reword(rig, rule, store, "ada")
    if history == "erased":
        await erase(rig, "set")
    elif history == "drained again":
        await drain("D", "E")
    elif history == "followed by 0.4":
        await migrate_again(rig, "words_of_drained_rules")
        await rig.db.run(lambda tx: draining.cancel(tx, "B"))
        await settle(rig)
        await sql(rig, "UPDATE rules SET stores = ARRAY(SELECT id FROM stores WHERE name = 'B')")
    await upgrade(rig)
    if history == "erased":
        await undo(rig, "set")
    await world.copy()
    assert await sql(rig, WORDS) == [("D",)]
    assert await sql(rig, "SELECT stores[1] FROM rules WHERE NOT ended") == [
        (rig.store("E" if history == "drained again" else "D").id,)
    ]


@pytest.mark.parametrize("removed", [False, True])
async def test_a_rule_goes_on_sharing_its_copy_with_a_subscriptions_that_came_after_the_drain(rig, removed):
    world, _ = await drained_by_an_old_release(rig, removed=removed)
    await rig.db.refresh_grid()
    for store in "DE":
        await rig.add_rule("set", store)
    await world.copy()
    await sql(rig, "UPDATE rules SET subscription = 1 WHERE clauses -> 0 ->> 'expression' IN ('D', 'E')")
    await upgrade(rig)
    await rig.upload("later", "A", dataset="set")
    await world.copy()
    assert not await sql(rig, "SELECT FROM clashes UNION ALL SELECT FROM locks WHERE store < 0")
    assert not await sql(rig, "SELECT FROM rules WHERE shortfall IS NOT NULL")
