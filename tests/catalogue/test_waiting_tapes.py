"""A copy that waits on a tape outlasts an undo and a change of grouping."""

import pytest

from kestrel.model.errors import InsufficientTargetRSEs
from kestrel.model.rules import Grouping
from tests.catalogue.test_later_data_stays_apart import drain
from tests.catalogue.test_unasked_moves import GROUPINGS, keep, rest, set_tier, world
from tests.support.rule_steps import revising, settle
from tests.support.tapes import erase, undo

__all__ = ["world"]


@GROUPINGS
@pytest.mark.parametrize(("changes", "after"), [("before", "T"), ("meanwhile", "U")])
async def test_a_rule_whose_tape_has_changed_comes_back_waiting_for_one(world, grouping, changes, after):
    rig = world.rig
    await set_tier(world, "BT", "1")
    rule = await keep(world, "box.set", "tier=1", at="T", grouping=grouping)
    if changes == "before":
        await set_tier(world, "T", "2")
        await rest(world)
    await erase(rig, "box.set")
    await settle(rig)
    await set_tier(world, "T", "2")
    await settle(rig)
    await undo(rig, "box.set")
    await settle(rig)
    for _ in range(2):
        assert await rest(world) == {"T"} and "no other tape" in (await rig.progress(rule)).error
    await set_tier(world, after, "1")
    assert await rest(world) == {after} and (await rig.progress(rule)).state == "OK"


@GROUPINGS
async def test_a_rule_that_its_owner_was_moving_to_disk_goes_on_after_an_undo(world, grouping):
    rule = await keep(world, "set", "T", at="T", grouping=grouping)
    await world.rig.db.run(revising(rule, "B"))
    await settle(world.rig)
    await erase(world.rig, "set")
    await settle(world.rig)
    await undo(world.rig, "set")
    assert await rest(world) == {"B"} and (await world.rig.progress(rule)).state == "OK"


@pytest.mark.parametrize(
    ("grouping", "tape"),
    [(Grouping.DATASET, "drains"), (Grouping.ALL, "has changed"), (Grouping.DATASET, "has just changed")],
)
async def test_files_that_wait_on_tape_are_not_grouped_on_disk(world, grouping, tape):
    rig = world.rig
    await set_tier(world, "BT", "1")
    rule = await keep(world, "box.set", "tier=1", at="T", grouping=Grouping.NONE)
    await (drain(world, "T", to=None, move_rules=False) if tape == "drains" else set_tier(world, "T", "2"))
    if tape != "has just changed":
        await rest(world)
    with pytest.raises(InsufficientTargetRSEs, match="keeps 1 on tape, and no other tape") as refusal:
        await rig.db.run(revising(rule, grouping=grouping))
    assert tape == "has just changed" or "has yet to leave the tape T" in refusal.value.message
    assert await rest(world) == {"T"}
    await rig.db.run(revising(rule, "B", grouping=grouping))
    assert await rest(world) == {"B"}


async def test_they_can_be_grouped_on_another_tape(world):
    rule = await keep(world, "box.set", "T|U", at="T", grouping=Grouping.NONE)
    await world.rig.set_quota("U", 0)
    await drain(world, "T", to=None, move_rules=False)
    await world.rig.set_quota("U", None)
    await world.rig.db.run(revising(rule, grouping=Grouping.DATASET))
    assert await rest(world) == {"U"}
