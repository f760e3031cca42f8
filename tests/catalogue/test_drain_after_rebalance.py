"""A drain keeps a copy apart from one that a rebalance has moved, however far that has got."""

import pytest

from kestrel.catalogue.admin.rebalancing import choosing, starting
from tests.catalogue.test_later_data_stays_apart import drain, rig  # noqa: F401
from tests.catalogue.test_undo_model import World
from tests.support.rule_steps import change_store


async def keep(world, wishes):
    """At first they can have only B and C."""
    for name in "ADE":
        await change_store(world.rig, name, can_write=False)
    stated = [await world.rig.add_rule(name, where, copies) for name, copies, where in wishes]
    await world.copy()
    for name in "ADE":
        await change_store(world.rig, name, can_write=True)
    await world.reap()
    assert await world.copies() == [{"B", "C"}]
    return stated


async def rebalance_b_to_d(world, stage):
    db, source = world.rig.db, world.rig.store("B")
    assert await starting.start(lambda work, _: db.run(work), source.id, await choosing.choose(db, source, 1, "D"))
    if stage == "over":
        await world.copy()
        await world.reap()


@pytest.mark.parametrize("stage", ["chosen", "over"])
@pytest.mark.parametrize(
    ("wishes", "copies", "states"),
    [
        pytest.param([("set", 1, "B|D"), ("other", 1, "C|D|E")], "DE", ["OK", "OK"], id="another store"),
        pytest.param([("set", 1, "B|D"), ("other", 1, "C")], "CD", ["OK", "STUCK"], id="only the heir"),
        pytest.param([("set", 2, "B|C|D")], "BD", ["OK"], id="one rule for both"),
    ],
)
async def test_the_two_copies_stay_two(rig, stage, wishes, copies, states):  # noqa: F811
    world = await World(rig).fill(1)
    await rig.create("other")
    await rig.attach("other", "set.0")
    stated = await keep(world, wishes)
    await rebalance_b_to_d(world, stage)
    await drain(world, "C", to="D")
    await world.retry_stuck()
    await world.copy()
    await world.reap()
    assert await world.copies() == [set(copies)]
    assert [(await rig.progress(rule)).state for rule in stated] == states
