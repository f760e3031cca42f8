"""A rule whose dataset outgrows the store that was chosen for it."""

import asyncio

import pytest

from kestrel.catalogue.policy import crowding
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping
from tests.support.rig import eventually
from tests.support.rule_steps import locked_at


async def placed_at_b(rig, top, **terms):
    """An empty dataset under a rule for B or C, which has had to choose B."""
    await rig.create("top", DidKind.CONTAINER)
    await rig.create("set")
    await rig.attach("top", "set")
    await rig.change("B", capacity=450)
    await rig.change("C", can_write=False)
    return await rig.add_rule(top, "B|C", **terms)


async def grow(rig):
    for n in range(10):
        await rig.upload(f"f{n}", "A", bytes(100), "set")
    await rig.evaluate()


@pytest.mark.parametrize(
    ("top", "grouping"), [("set", Grouping.DATASET), ("top", Grouping.DATASET), ("set", Grouping.NONE)]
)
async def test_a_rule_leaves_a_full_store_for_one_with_room(start, top, grouping):
    rig = await start()
    rule = await placed_at_b(rig, top, grouping=grouping)
    await grow(rig)
    await rig.change("C", can_write=True)
    async with rig.running():
        await rig.until_state(rule)
    assert len(rig.files_at("C")) >= (6 if grouping is Grouping.NONE else 10)


async def test_a_rule_waits_where_it_is_until_another_store_has_room(start):
    rig = await start()
    rule = await placed_at_b(rig, "set")
    await grow(rig)
    await rig.change("C", can_write=True, capacity=900)
    async with rig.running():
        await eventually(lambda: rig.db.read(crowding.stranded))
        await asyncio.sleep(3)
        assert {await locked_at(rig, f"f{n}") for n in range(10)} == {"B"}
        await rig.change("C", capacity=1000)
        await rig.until_state(rule)
