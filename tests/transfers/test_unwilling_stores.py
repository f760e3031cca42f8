"""A rule leaves a store that is well, but will not take its files."""

from datetime import timedelta
from unittest.mock import Mock

import pytest

from kestrel.daemons.mover.relocation import Relocation
from kestrel.decisions.placing import leaving
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping
from kestrel.standin.spec import TapeSpec
from tests.support.rule_steps import locked_at
from tests.support.standins import speaking


async def test_a_rule_soon_leaves_stores_that_take_no_file_so_small(start):
    rig = await start(**{name: speaking("storm", least_bytes=100_000) for name in "BD"})
    await rig.fill("set", "A", 1)
    for name, luck in ("B", "1e12"), ("D", "1e6"), ("C", "1"):
        await rig.change(name, attributes={"luck": luck})
    rule = await rig.add_rule("set", "B|C|D", weight="luck")
    await rig.evaluate()
    assert await locked_at(rig, "set-0") == "B"
    async with rig.running():
        await rig.until_state(rule)


async def test_later_files_go_to_another_tape_once_the_chosen_one_has_long_been_closed(start):
    tape = {"tape": TapeSpec(archive_delay=0, mount_delay=0.01)}
    rig = await start(T=tape, U=tape)
    await rig.fill("set", "A", 1)
    async with rig.running():
        await rig.until_state(rule := await rig.add_rule("set", "type=tape"))
    await rig.change(await locked_at(rig, "set-0"), can_write=False)
    await rig.upload("later", "A", dataset="set")
    await rig.evaluate()
    await rig.advance(timedelta(days=1))
    async with rig.running():
        await rig.until_state(rule)


async def test_only_an_unbroken_closure_counts(start):
    rig = await start()
    for name in "BC":
        await rig.change(name, can_write=False)
    await rig.advance(timedelta(hours=7))
    for name, open_ in ("B", False), ("C", True), ("C", False):
        await rig.change(name, can_write=open_)
    await rig.advance(timedelta(hours=7))
    assert leaving.hopeless(rig.db.grid, await rig.value("SELECT catalogue_now()")) == {rig.store("B").id}


@pytest.mark.parametrize(("off", "store"), [(True, "B"), (False, "C")])
async def test_a_rule_leaves_a_closed_store_for_none_that_its_files_cannot_reach(start, off, store):
    rig = await start()
    await rig.fill("set", "A", 1)
    for name, luck in ("B", "1e12"), ("C", "1"):
        await rig.change(name, attributes={"luck": luck})
    await rig.add_rule("set", "B|C", weight="luck")
    await rig.evaluate()
    await rig.link(("*", "C", {"off": off}))
    await rig.change("B", can_write=False)
    await rig.advance(timedelta(days=1))
    key = Mock(rule=await rig.value("SELECT id FROM rules"), store=rig.store("B").id, sources=(rig.store("A").id,))
    await Relocation(rig.context, Mock(hindered=[Mock(key=key, standing=None)], by_rule={})).relocate()
    await rig.evaluate()
    assert await locked_at(rig, "set-0") == store


@pytest.mark.parametrize("grouping", [Grouping.DATASET, Grouping.NONE])
async def test_a_dataset_that_can_reach_no_other_store_stays_and_keeps_no_other_back(start, grouping):
    rig = await start(D={})
    await rig.create("all", DidKind.CONTAINER)
    for name, store in ("easy", "A"), ("raw", "D"):
        await rig.fill(name, store, 1)
        await rig.attach("all", name)
    for name, luck in ("B", "1e12"), ("C", "1"):
        await rig.change(name, attributes={"luck": luck})
    await rig.add_rule("all", "B|C", weight="luck", grouping=grouping)
    await rig.evaluate()
    await rig.link(("D", "A|C", {"off": True}))
    await rig.change("B", can_write=False)
    await rig.advance(timedelta(days=1))
    rule = await rig.value("SELECT id FROM rules")
    keys = [Mock(rule=rule, store=rig.store("B").id, sources=(rig.store(name).id,)) for name in "AD"]
    await Relocation(rig.context, Mock(hindered=[Mock(key=key, standing=None) for key in keys], by_rule={})).relocate()
    await rig.evaluate()
    assert [await locked_at(rig, name) for name in ("easy-0", "raw-0")] == ["C", "B"]
