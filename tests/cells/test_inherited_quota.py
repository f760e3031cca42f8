"""The quota that an heir inherits is kept for the rules that come with it."""

import pytest

from kestrel.catalogue.admin import handover
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import limits
from kestrel.daemons import evaluator
from tests.support.cells import change_grid
from tests.support.rule_steps import add_as, new_account, retire, sql


@pytest.fixture
async def heir(spread):
    """It has a rule that is stuck for quota. The two rules of `omar`, in two cells, use all of his."""
    omar, ana = await new_account(spread.rig(0), "omar", {"*": 42}), await new_account(spread.rig(0), "ana", {"*": 1})
    for name in "dc":
        await add_as(spread.home(name), omar, name, "A")
    await spread.create("large", cell=1)
    await add_as(spread.rig(1), ana, "large", "A")
    await spread.upload("large.f", "A", dataset="large", cell=1)
    await spread.evaluate()
    return ana


async def used_by(world, account):
    await world.evaluate()
    return (await world.db.read(lambda tx: limits.standings(tx, [account])))[account].bytes.total()


async def test_a_stuck_rule_of_the_heir_takes_nothing_that_the_leavers_rules_need(world, heir, monkeypatch):
    give_rule = handover.give_rule

    async def after_a_try(*arguments):
        stuck = await sql(world.rig(1), "SELECT id FROM rules WHERE shortfall IS NOT NULL")
        await evaluator.replace_all(world.rig(1).db, [id_ for (id_,) in stuck])
        await world.evaluate()
        return await give_rule(*arguments)

    monkeypatch.setattr(handover, "give_rule", after_a_try)
    assert [one for one in await retire(world.rig(0), "omar", "ana") if one.kind == "refused"] == []
    assert await used_by(world, heir) == 42


async def test_a_handover_that_is_called_off_leaves_nothing_reserved(world, heir, monkeypatch):
    async def cut_off(*_):
        raise ConnectionError

    monkeypatch.setattr(handover, "give_rule", cut_off)
    with pytest.raises(ConnectionError):
        await retire(world.rig(0), "omar", "ana")
    assert await used_by(world, heir) == 42
    await change_grid(world.rigs, lambda tx: accounts.change(tx, "omar", status="active"))
    assert await used_by(world, heir) == 0
