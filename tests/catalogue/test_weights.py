"""A rule's weights decide where its data goes, whatever stray files lie about and whichever store is down."""

from datetime import timedelta

import pytest

from kestrel.model.errors import InsufficientTargetRSEs
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping
from kestrel.model.stores import Downtime
from kestrel.net.clock import clock
from tests.support.rule_steps import change_store, locked_at, revising, settle

EVERY_GROUPING = pytest.mark.parametrize("grouping", list(Grouping))


async def weigh(rig, **weights):
    for name, weight in weights.items():
        await change_store(rig, name, attributes={"room": str(weight)})


async def fill(rig, dataset, stores):
    await rig.create(dataset)
    for n, store in enumerate(stores):
        await rig.upload(f"{dataset}.{n}", store, dataset=dataset)


@EVERY_GROUPING
@pytest.mark.parametrize("temptation", ["a file", "every file", "the other is down"])
async def test_a_store_of_weight_0_gets_nothing(rig, grouping, temptation):
    await weigh(rig, B=1, C=0)
    await fill(rig, "set", {"a file": "CAA", "every file": "CCC"}.get(temptation, "AAA"))
    if temptation == "the other is down":
        await change_store(rig, "B", downtimes=(Downtime(clock.wall() - timedelta(minutes=1)),))
    await rig.add_rule("set", "B|C", weight="room", grouping=grouping)
    await settle(rig)
    assert [await locked_at(rig, f"set.{n}") for n in range(3)] == ["B"] * 3


async def test_a_rule_that_needs_a_store_of_weight_0_is_refused(rig):
    await weigh(rig, B=1, C=0)
    await rig.create("set")
    with pytest.raises(InsufficientTargetRSEs, match="1 writable store with the attribute room above 0"):
        await rig.add_rule("set", "B|C", 2, weight="room")


async def test_a_store_whose_weight_becomes_0_keeps_what_it_has(rig):
    await weigh(rig, B=0, C=1)
    await fill(rig, "set", "C")
    rule = await rig.add_rule("set", "B|C", weight="room")
    await weigh(rig, B=1, C=0)
    await rig.db.run(revising(rule, where="C|B"))
    await settle(rig)
    assert await locked_at(rig, "set.0") == "C"


@pytest.mark.parametrize(("stores", "chosen"), [("CAAA", "B"), ("CCCA", "C")])
async def test_only_most_of_a_dataset_outweighs_the_weights(rig, stores, chosen):
    await weigh(rig, B=10**12, C=1)
    await fill(rig, "set", stores)
    await rig.add_rule("set", "B|C", weight="room")
    await settle(rig)
    assert await locked_at(rig, "set.0") == chosen


async def test_the_first_file_of_a_later_dataset_does_not_decide_for_the_rest(rig):
    await weigh(rig, B=10**12, C=1)
    await rig.create("box", DidKind.CONTAINER)
    await rig.add_rule("box", "B|C", weight="room")
    await fill(rig, "set", "C")
    await rig.attach("box", "set")
    await settle(rig)
    assert await locked_at(rig, "set.0") == "B"
