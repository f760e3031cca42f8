"""A drain leaves as many copies as it found: separate ones stay apart, and rules that shared one go on sharing."""

import pytest

from kestrel.daemons import evaluator, mover
from kestrel.model.rules import Grouping
from tests.support.rule_steps import locked_at, settle, sql
from tests.transfers.test_leaving_copies import drain, with_a_file

BY_DATASET_OR_FILE = pytest.mark.parametrize("grouping", [Grouping.DATASET, Grouping.NONE])


async def copy_all(rig, *rules):
    async with rig.running(evaluator, mover):
        for rule in rules:
            await rig.until_state(rule)


async def move_rules(rig, name, destination):
    await drain(rig, name, destination)
    await settle(rig)


@BY_DATASET_OR_FILE
@pytest.mark.parametrize(("allowed", "left"), [("*", "BC"), ("A|B", "BC")])
async def test_a_rule_keeps_off_anothers_copy_even_if_it_allows_no_other_store(start, grouping, allowed, left):
    rig = await with_a_file(await start())
    await copy_all(rig, await rig.add_rule("set", allowed, grouping=grouping), await rig.add_rule("set", "B"))
    await move_rules(rig, "A", "*")
    assert await locked_at(rig, "f") == left


@BY_DATASET_OR_FILE
async def test_two_rules_that_leave_two_stores_at_once_choose_two_others(start, grouping):
    rig = await with_a_file(await start(D={}))
    await rig.upload("f", "B")
    for where in ("A|C|D", "B|C|D"):
        await rig.add_rule("set", where, grouping=grouping)
    await rig.evaluate()
    for name in "AB":
        await drain(rig, name, "*")
    await evaluator.replace_all(rig.db, [id_ for (id_,) in await sql(rig, "SELECT id FROM rules")])
    await settle(rig)
    assert await locked_at(rig, "f") == "CD"


@BY_DATASET_OR_FILE
@pytest.mark.parametrize("spare", [True, False])
async def test_drains_in_turn_never_merge_rules_that_named_two_stores(start, grouping, spare):
    rig = await with_a_file(await start(D={}, E={}))
    rules = [await rig.add_rule("set", where, grouping=grouping) for where in "AB"]
    await copy_all(rig, *rules)
    for name, others in {"A": "DE", "B": "E"}.items():
        for other in "DE":
            await rig.change(other, can_write=other not in others)
        await move_rules(rig, name, "*")
        await copy_all(rig, *rules)
    await rig.change("E", can_write=spare)
    await move_rules(rig, "C", "*")
    assert await locked_at(rig, "f") == ("DE" if spare else "D")
    assert spare or "would leave one fewer" in (await rig.progress(rules[0])).error


@pytest.mark.parametrize(("second", "destination"), [("A&*", "B"), ("A|B", "B"), ("A|B", "*")])
async def test_rules_that_shared_a_copy_go_on_sharing_though_one_has_moved_already(start, second, destination):
    rig = await with_a_file(await start())
    _, other = [await rig.add_rule("set", where) for where in ("A", second)]
    await rig.evaluate()
    await drain(rig, "A", destination)
    await settle(rig)
    if second == "A|B":
        await copy_all(rig, other)
    await move_rules(rig, "A", destination)
    assert await locked_at(rig, "f") == "BB"
