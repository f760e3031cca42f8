"""A rule that chose first in a drain moves on, if a later one has nowhere else to go."""

from functools import partial
from unittest.mock import patch

import pytest

from kestrel.catalogue.admin import draining
from kestrel.daemons import evaluator
from kestrel.model.rules import Grouping
from tests.catalogue.test_undo_model import World
from tests.support.rig import running_rig
from tests.support.rule_steps import revising, settle, sql
from tests.support.tapes import DATA


async def test_drains_meet_all_rules_if_their_heirs_allow_it(database_url, tmp_path):
    """They do if the rules take E, F and G."""
    heirs = {"B": "E|F", "C": "F|G", "D": "G"}
    async with running_rig(database_url, tmp_path, {name: {} for name in "ABCDEFG"}) as rig:
        world = await World(rig).fill(30)
        stated = [await rig.add_rule("set", store, grouping=Grouping.NONE) for store in heirs]
        await world.copy()
        for store, to in heirs.items():
            await rig.db.run(partial(draining.start, name=store, destination=to, move_rules=True, dead=False))
            await rig.db.refresh_grid()
            await settle(rig)
        for _ in range(3):
            await draining.advance(rig.db)
            await evaluator.replace_all(rig.db, [id_ for (id_,) in await sql(rig, "SELECT id FROM rules")])
            await world.copy()
        assert [(one := await rig.progress(rule)).error or one.state for rule in stated] == ["OK"] * 3


@pytest.mark.parametrize(
    ("first", "second", "to"),
    [
        (Grouping.NONE, Grouping.NONE, "E"),
        (Grouping.NONE, Grouping.DATASET, "E"),
        (Grouping.NONE, Grouping.ALL, "E|F"),
        pytest.param(
            *(Grouping.DATASET, Grouping.DATASET, None),
            marks=pytest.mark.xfail(raises=AssertionError, strict=True, reason="k53-order-of-heirs-sticks-rule"),
        ),
    ],
)
async def test_a_rule_that_has_arrived_moves_on_and_no_file_lacks_a_copy(database_url, tmp_path, first, second, to):
    async def drain(store, heirs):
        await rig.db.run(partial(draining.start, name=store, destination=heirs, move_rules=True, dead=False))
        await rig.db.refresh_grid()
        await draining.advance(rig.db)

    async with running_rig(database_url, tmp_path, {name: {} for name in "ABCEF"}) as rig:
        world = await World(rig).fill(6)
        stated = [await rig.add_rule("set", "B", grouping=first), await rig.add_rule("set", "C", grouping=second)]
        await world.copy()
        await drain("B", "E|F")
        await world.copy()
        await world.reap()
        await drain("C", to or min((await world.copies())[0] & {"E", "F"}))
        for _ in range(3):
            await settle(rig)
            await world.reap()
            assert min(len(stores - {"A"}) for stores in await world.copies()) >= 2
            await world.copy()
            stuck = await sql(rig, "SELECT id FROM rules WHERE shortfall IS NOT NULL")
            await evaluator.replace_all(rig.db, [id_ for (id_,) in stuck])
        await world.reap()
        assert [stores - {"A"} for stores in await world.copies()] == [{"E", "F"}] * 6
        assert [(await rig.progress(rule)).state for rule in stated] == ["OK"] * 2


@pytest.mark.parametrize("grouping", list(Grouping))
async def test_way_is_made_for_a_file_that_joins_after_the_drains(database_url, tmp_path, grouping):
    async def rest():
        for _ in range(3):
            await settle(rig)
            await world.copy()
            await world.reap()
            stuck = await sql(rig, "SELECT id FROM rules WHERE shortfall IS NOT NULL")
            await evaluator.replace_all(rig.db, [id_ for (id_,) in stuck])
        assert [(await rig.progress(rule)).state for rule in stated] == ["OK"] * 2
        assert all(stores - {"A"} == {"E", "F"} for stores in await world.copies())

    async with running_rig(database_url, tmp_path, {name: {} for name in "ABCEF"}) as rig:
        world = await World(rig).fill(2)
        stated = [
            await rig.add_rule("set", "B|E", grouping=Grouping.NONE),
            await rig.add_rule("set", "C", grouping=grouping),
        ]
        await world.copy()
        for store, heirs in ("B", "E|F"), ("C", "E"):
            await rig.db.run(partial(draining.start, name=store, destination=heirs, move_rules=True, dead=False))
            await rig.db.refresh_grid()
            await draining.advance(rig.db)
            await world.copy()
        await rest()
        world.ids.append((await rig.upload("late", "A", DATA, "set")).id)
        await rest()


@pytest.mark.parametrize("grouping", [Grouping.DATASET, Grouping.ALL])
async def test_a_drained_rules_second_choice_costs_no_file_a_copy(database_url, tmp_path, grouping):
    """Copies are made and deleted between any two of its choices."""
    async with running_rig(database_url, tmp_path, {name: {} for name in "ABDEF"}) as rig:
        await rig.set("upload.keep", "0s")
        world = await World(rig).fill(16)
        stated = [
            await rig.add_rule("set", "B", grouping=Grouping.NONE),
            await rig.add_rule("set", "D", grouping=grouping),
        ]
        await world.copy()
        await rig.db.run(revising(stated[1], "D|F"))
        for store, heirs in ("B", "E|F"), ("D", "E"):
            await world.copy()
            await world.reap()
            await rig.db.run(partial(draining.start, name=store, destination=heirs, move_rules=True, dead=False))
            await rig.db.refresh_grid()
        for _ in range(8):
            if not await evaluator.follow_stores(rig.db):
                stuck = await sql(rig, "SELECT id FROM rules WHERE shortfall IS NOT NULL")
                await evaluator.replace_all(rig.db, [id_ for (id_,) in stuck])
            await rig.evaluate()
            with patch("tests.catalogue.test_undo_model.settle", lambda rig: rig.evaluate()):
                await world.copy()
                await world.reap()
            assert min(len(stores - {"A"}) for stores in await world.copies()) >= 2
        assert [(await rig.progress(rule)).state for rule in stated] == ["OK"] * 2
