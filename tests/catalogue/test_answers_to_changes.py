"""What a change to a rule is told, and what the rule says just after."""

from functools import partial

import pytest

from kestrel.catalogue.policy import progress
from kestrel.model.errors import InsufficientAccountLimit, InvalidRSEExpression
from tests.catalogue.test_later_data_stays_apart import drain, join, rig  # noqa: F401
from tests.catalogue.test_unasked_moves import giving
from tests.catalogue.test_undo_model import World
from tests.support.rule_steps import new_account, revising, sql
from tests.support.tapes import DATA


@pytest.fixture
async def world(rig):  # noqa: F811
    return await World(rig).fill(1)


async def with_more_datasets(world):
    world.ids += [(await world.rig.upload(f"{name}.f", "A", DATA, name)).id for name in await join(world.rig, "more")]


async def test_a_stuck_rule_that_was_mended_does_not_blame_its_quota(world):
    rule = await world.rig.add_rule("set", "B")
    await world.copy()
    await sql(world.rig, "DELETE FROM tasks WHERE job = 'copy'")  # As a mover would have.
    await drain(world, "B", move_rules=False)
    assert (await world.rig.progress(rule)).state == "STUCK"
    await world.rig.db.run(revising(rule, "C"))
    await world.rig.db.run(partial(progress.announce, limit=100))
    now = await world.rig.progress(rule)
    assert (now.state, now.error) == ("REPLICATING", None)


async def test_an_account_over_its_limit_can_reduce_a_rule_that_has_an_empty_dataset(world):
    await with_more_datasets(world)
    rule = await world.rig.add_rule("box.set", "B|C|D|E", 2)
    await world.copy()
    await join(world.rig, "empty")
    await world.rig.set_quota("*", 10 * len(DATA))
    assert not (await world.rig.db.run(revising(rule, copies=1))).cost.total()


async def test_a_refused_gift_names_the_limit_that_would_do(world):
    await with_more_datasets(world)
    rule = await world.rig.add_rule("box.set", "A")
    await world.copy()
    with pytest.raises(InsufficientAccountLimit) as refusal:
        await world.rig.db.run(giving(rule, await new_account(world.rig, "poor", {"*": 1})))
    assert refusal.value.details["shortfall"] == 9 * len(DATA) - 1


async def test_a_drained_rule_cannot_be_narrowed_to_no_store(world):
    rule = await world.rig.add_rule("set", "B")
    await world.copy()
    await drain(world, "B")
    with pytest.raises(InvalidRSEExpression):
        await world.rig.db.run(revising(rule, "B\\(B)"))
    assert await sql(world.rig, "SELECT clauses -> 0 ->> 'expression' FROM rules") == [("B",)]
