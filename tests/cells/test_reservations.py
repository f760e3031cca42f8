"""A spread rule's reservation stays with the files that it was made for, in whatever order the cells work."""

import os
import random
from dataclasses import replace
from functools import partial

import pytest

from kestrel.catalogue.policy import evaluation, progress, revision, rules, shortfalls
from kestrel.daemons import evaluator
from kestrel.model.rules import Grouping
from tests.cells.test_quota import reserved
from tests.support.rule_steps import new_account

SEEDS = range(*map(int, os.environ.get("KESTREL_SEEDS", "0 10").split()))


async def full_rule_and_newcomer(world, target, grouping, *, home, first, late):
    """The rule has quota for `first` alone. Nothing is evaluated since it was stated."""
    await world.create("d", cell=home)
    await world.container("c", cell=home + 1)
    await world.attach("c", "d")
    await world.upload("late", "A", bytes(3), cell=late)
    await world.upload("first", "A", bytes(10), dataset="d", cell=first)
    await world.evaluate()
    account = await new_account(world.rigs[0], "mei", {"B": 10})
    rule = await world.state(replace(world.request(target, "B", grouping=grouping), account=account))
    await world.attach("d", "late")
    return rule


async def retry_hopeful(rig):
    await evaluator.retry_hopeful(rig.db, shortfalls.Outlooks({}, {}))


@pytest.mark.parametrize("grouping", [Grouping.ALL, Grouping.DATASET])
@pytest.mark.parametrize("target", "dc")
async def test_a_new_try_for_a_newcomer_leaves_another_cells_reservation_whole(world, target, grouping):
    uuid = await full_rule_and_newcomer(world, target, grouping, home=0, first=2, late=0)
    await world.rigs[0].evaluate()
    rule = (await world.home(target).db.read(partial(rules.get, uuids=[uuid])))[uuid]
    await world.home(target).db.run(partial(revision.replace, id_=rule.id))
    assert await reserved(world) == [0, 0, 10]
    await world.evaluate()
    assert (await world.locked_at("first"), await world.locked_at("late")) == ({"B"}, set())


@pytest.mark.parametrize("seed", SEEDS)
async def test_a_newcomer_spends_no_reservation_in_any_order(world, seed):
    chance = random.Random(seed)
    cells = {name: chance.randrange(3) for name in ("home", "first", "late")}
    await full_rule_and_newcomer(world, chance.choice("dc"), chance.choice(list(Grouping)), **cells)
    works = [partial(evaluation.evaluate, bulk=bulk) for bulk in (False, True)] + [partial(progress.announce, limit=99)]
    steps = [partial(rig.db.run, work) for rig in world.rigs for work in works]
    steps += [partial(retry_hopeful, rig) for rig in world.rigs] * 2
    behind = world.rig(cells["first"]).db.run
    for step in [*chance.choices([step for step in steps if step.func != behind], k=15), *chance.choices(steps, k=25)]:
        await step()
    for rig in world.rigs:
        await world.evaluate()
        await retry_hopeful(rig)
    await world.evaluate()
    assert (await world.locked_at("first"), await world.locked_at("late")) == ({"B"}, set())
