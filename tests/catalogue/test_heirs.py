"""What a drained store's heirs stand in for, and for how long."""

from functools import partial

import pytest

from kestrel.catalogue.admin import draining
from kestrel.model.errors import InsufficientTargetRSEs
from kestrel.model.rules import Clause, Grouping
from tests.catalogue.test_later_data_stays_apart import (
    blocked_by,
    copies_of_later_files,
    drain,
    give_clauses,
    join,
    kept_from_merging,
    remove,
)
from tests.catalogue.test_undo_model import World
from tests.support.rig import running_rig
from tests.support.rule_steps import locked_at, revising, settle, sql
from tests.support.tapes import DATA

EVERY_GROUPING = pytest.mark.parametrize("grouping", list(Grouping))


@pytest.fixture
async def rig(database_url, tmp_path):
    async with running_rig(database_url, tmp_path, {name: {} for name in "ABCDE"}) as rig:
        await rig.set("upload.keep", "0s")
        yield rig
        assert await rig.breaches() == []


async def at_b(rig, **options):
    world = await World(rig).fill(1)
    rule = await rig.add_rule("box.set", "B", **options)
    await world.copy()
    return world, rule


async def start(rig, name, to):
    await rig.db.run(partial(draining.start, name=name, destination=to, move_rules=True, dead=False))
    await rig.db.refresh_grid()
    await settle(rig)


@EVERY_GROUPING
async def test_what_has_moved_stays_when_the_drain_is_cancelled(rig, grouping):
    world, _ = await at_b(rig, grouping=grouping)
    await drain(world, "B", "D")
    await rig.db.run(partial(draining.cancel, name="B"))
    await settle(rig)
    assert await locked_at(rig, "set.0") == "D"
    await copies_of_later_files(world, (await join(rig, "later"))[:1])
    assert await locked_at(rig, "later0.f") == ("D" if grouping is Grouping.ALL else "B")
    await start(rig, "D", "E")
    assert await locked_at(rig, "set.0") == "B"


@EVERY_GROUPING
@pytest.mark.parametrize("arrived", [False, True])
async def test_other_heirs_turn_back_only_a_rule_that_is_on_its_way(rig, grouping, arrived):
    world, _ = await at_b(rig, grouping=grouping)
    await start(rig, "B", "D")
    if arrived:
        await world.copy()
    await start(rig, "B", "E")
    assert await locked_at(rig, "set.0") == ("D" if arrived else "E")


async def test_a_person_who_names_a_drained_store_is_told_so(rig):
    world, rule = await at_b(rig)
    await drain(world, "B", "D")
    with pytest.raises(InsufficientTargetRSEs, match="B is draining"):
        await rig.add_rule("set", "B")
    with pytest.raises(InsufficientTargetRSEs, match="B is draining"):
        await rig.db.run(revising(rule, "B|B"))


@EVERY_GROUPING
async def test_a_locked_rule_goes_to_an_heir_as_soon_as_it_is_unlocked(rig, grouping):
    world, rule = await at_b(rig, grouping=grouping, locked=True)
    await drain(world, "B", "D")
    assert "is locked" in (await blocked_by(rig, "B"))[rule.hex]
    await rig.db.run(revising(rule, locked=False))
    await settle(rig)
    assert await locked_at(rig, "set.0") == "D"


async def test_a_clause_does_not_take_another_clauses_heir(rig):
    world, rule = await at_b(rig)
    await give_clauses(rig, rule, Clause(1, "B"), Clause(1, "C"))
    await world.copy()
    await drain(world, "B", "D|E")
    await drain(world, "C", "A", move_rules=False)
    assert (await rig.progress(rule)).state == "STUCK" and "C" in (await world.copies())[0]


@EVERY_GROUPING
async def test_a_rule_gives_way_when_its_file_joins_an_older_rule_at_its_heir(rig, grouping):
    world, rule = await at_b(rig, grouping=grouping)
    await rig.create("other")
    await rig.add_rule("other", "D")
    await drain(world, "B", "D")
    await rig.attach("other", "set.0")
    await settle(rig)
    assert await kept_from_merging(rig) == {rule}
    await drain(world, "B", "D|E")
    await world.retry_stuck()
    assert await locked_at(rig, "set.0") == "DE"


@EVERY_GROUPING
async def test_a_rule_that_is_stated_for_the_heir_afterwards_shares_it_through_the_next_drain(rig, grouping):
    world, _ = await at_b(rig, grouping=grouping)
    await drain(world, "B", "D")
    await world.forget_discarded()
    await remove(rig, "B")
    await rig.add_rule("set", "D")
    await world.copy()
    await drain(world, "D", "E")
    world.ids.append((await rig.upload("later", "A", DATA, "set")).id)
    await world.copy()
    assert [stores - {"A"} for stores in await world.copies()] == [{"E"}] * 2
    assert not await kept_from_merging(rig)
    assert await sql(rig, "SELECT DISTINCT reason, state FROM moves") == [("drain", "done")]
