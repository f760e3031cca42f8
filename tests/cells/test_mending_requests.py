"""Waiting rules and carousels agree with the rules again, once one cell has gone back."""

from dataclasses import replace
from functools import partial
from uuid import uuid4

import pytest

from kestrel.catalogue.lifecycle import carousel_turns
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import approvals, carousels
from tests.cells.test_mending import backups  # noqa: F401
from tests.support.rig import did, only
from tests.support.rule_steps import sql
from tests.support.world import World

ID = uuid4()
LIVE = "SELECT uuid FROM rules WHERE activity = 'Carousel' AND NOT ended"
TURN = "SELECT state, rule FROM carousel_datasets"


async def test_a_rule_that_comes_back_from_a_part_waits_no_longer(cells, backups):  # noqa: F811
    await (world := World(cells)).create("d", cell=1)
    await world.upload("f", "A", dataset="d", cell=2)
    request = replace(cells[1].request("d", "B"), ask_approval=True)
    rule = only(await world.change("d", lambda tx: approvals.add(tx, [request]))).uuid
    await backups.take(world, 1)
    [one] = await cells[1].db.read(approvals.find)
    await world.change("d", partial(approvals.approve, one=one, author=Author(1, admin=True), name="root"))
    await world.evaluate()
    world = await backups.restore(world)
    assert await sql(world.rig(1), "SELECT uuid FROM rules WHERE NOT ended") == [(rule,)]
    assert not await world.rig(1).db.read(approvals.find)


@pytest.fixture
async def world(cells):
    await (world := World(cells)).create("d", cell=1)
    await world.upload("f", "A", dataset="d", cell=1)
    await world.add_rule("d", "A")
    await world.evaluate()
    entry = (await cells[1].db.read(lambda tx: dids.find(tx, [did("d")])))[did("d")]
    members = await cells[1].db.read(lambda tx: carousels.members(tx, [entry.id]))
    await world.db.run(lambda tx: carousels.start(tx, carousels.Order(ID, entry, 1, "B", 100, 3), [members]))
    return world


@pytest.mark.parametrize("cell", [0, 1])
async def test_a_turn_that_began_since_the_backup_has_one_rule(world, backups, cell):  # noqa: F811
    await backups.take(world, cell)
    await carousel_turns.turn_all(world.db)
    world = await backups.restore(world)
    await carousel_turns.turn_all(world.db)
    [(rule,)] = await sql(world.rig(1), LIVE)
    assert await sql(world.rig(0), TURN) == [("recalling", rule)]


async def test_the_rule_of_a_turn_that_has_ended_does_not_come_back(world, backups):  # noqa: F811
    await carousel_turns.turn_all(world.db)
    assert await sql(world.rig(1), LIVE)
    await backups.take(world, 1)
    await world.db.run(partial(carousels.stop, prefix=ID.hex, author=world.author))
    await carousel_turns.turn_all(world.db)
    world = await backups.restore(world)
    assert not await sql(world.rig(1), LIVE)
