"""A rebalance sends data only where it can get to, says truly what holds it, and counts only what was at the store."""

from datetime import timedelta
from functools import partial

import pytest

from kestrel.catalogue.admin.rebalancing import choosing, reports, starting
from kestrel.model.errors import UnsupportedOperation
from tests.support.rule_steps import sql


@pytest.fixture
async def rule(spread):
    rule = await spread.add_rule("d", "A|B|C")
    await spread.evaluate()
    return rule


def choosing_among(world, among):
    return choosing.choose(world.db, world.rig(0).store("A"), 1, among)


async def test_a_store_that_fails_in_one_cell_is_passed_over(world, rule):
    await sql(world.rig(2), "UPDATE stores SET sick_writing_since = catalogue_now() WHERE name = 'B'")
    [(_, store)] = await choosing_among(world, "*")
    assert store == world.rig(0).store("C").id


async def test_a_store_that_nothing_leads_to_is_refused(world, rule):
    await world.rig(0).set("transfer.links", '[{"source": "*", "destination": "B", "off": true}]')
    with pytest.raises(UnsupportedOperation, match="no working link"):
        await choosing_among(world, "B")
    assert await choosing_among(world, "C")


async def test_the_refusal_names_a_source_that_lacks_the_files(world, rule):
    await world.revise(rule, source_expression="C")
    with pytest.raises(UnsupportedOperation, match="as its source"):
        await choosing_among(world, "B")


async def test_files_that_join_elsewhere_have_not_left_the_store(world, rule):
    store = world.rig(0).store("A")
    await starting.start(lambda work, _: world.db.run(work), store.id, await choosing_among(world, "B"))
    report = partial(reports.of, world.db, store)
    before = await report()
    await world.upload("late", "B", bytes(1000), dataset="d", cell=2)
    await world.evaluate()
    after = await report()
    assert (after.files, after.bytes) == (after.files_left, after.bytes_left) == (3, before.bytes)


async def test_an_outage_of_their_cell_does_not_make_files_seem_to_have_left(world, rule, api):
    await api("PUT", "/v1/stores/A/rebalance", {"bytes": 1, "to": "B"})
    await world.rig(0).advance(timedelta(days=1))
    await world.rig(0).set("history.keep", "100d")  # So the API reads the clock again.
    report = await api.get("/v1/stores/A/rebalance")
    assert (report["files_left"], report["done"]) == (3, False)
