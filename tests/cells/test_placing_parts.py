"""A spread dataset is at the same stores in all its parts, whoever places it and whatever moves it."""

import asyncio
from functools import partial
from unittest.mock import patch

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.copies import files
from kestrel.catalogue.policy import drift, evaluation, planning, quotas, revision, shortfalls
from kestrel.daemons import evaluator, mover, reaper, verifier
from kestrel.decisions.files import transitions
from kestrel.model.files import ReplicaState
from kestrel.model.rules import Grouping
from tests.cells.spread import FILES, events, locks, uncommitted
from tests.support.cells import change_grid
from tests.support.rig import eventually
from tests.support.rule_steps import add_as, change_store, new_account, revising


async def copy(world, names=FILES):
    """Makes the copies that the locks ask for, in the catalogue alone."""

    async def work(tx, id_):
        async with files.hold(tx, [id_]) as held:
            for store in {lock.store for lock in held[id_].locks if lock.store > 0} - {*held[id_].holders}:
                begun = transitions.begin(held[id_], store, ReplicaState.COPYING)
                transitions.admit(held[id_], begun, tx.grid.stores[store], on_tape=True)

    await world.evaluate()
    for name in names:
        await world.home(name).db.run(partial(work, id_=world.ids[name]))
    await world.evaluate()


async def test_evaluators_that_meet_a_new_dataset_in_three_cells_at_once_agree(world, monkeypatch):
    await world.container("c")
    await world.add_rule("c", "*")
    await world.create("d", cell=1)
    await world.attach("c", "d")
    await world.evaluate()
    for cell, store in enumerate("ABC"):
        await world.upload(FILES[cell], store, dataset="d", cell=cell)
    record, barrier, chosen = evaluation._Coverage.record, asyncio.Barrier(3), []

    async def once_all_have_chosen(self, tx):
        if len(chosen) < 3:
            chosen.append(self._arrivals.placed)
            await barrier.wait()
        await record(self, tx)

    monkeypatch.setattr(evaluation._Coverage, "record", once_all_have_chosen)
    await asyncio.gather(*(rig.evaluate() for rig in world.rigs))
    assert all(chosen)
    [one, *others] = await locks(world)
    assert len(one) == 1
    assert others == [one, one]


async def test_a_part_places_a_dataset_by_the_totals_of_all(world):
    await world.container("c")
    await world.add_rule("c", "A|B")
    await world.create("d", cell=1)
    await world.attach("c", "d")
    await world.upload("large", "B", b"x" * 1000, dataset="d", cell=1)
    await world.upload("small", "A", dataset="d", cell=2)
    await world.rig(2).evaluate()
    assert await world.locked_at("small") == {"B"}
    await world.evaluate()
    assert await world.locked_at("large") == {"B"}


async def test_a_revision_meets_a_placing_under_the_old_terms_in_another_cell(world):
    await world.container("c")
    await world.spread("c", 1)
    rule = await world.add_rule("c", "A")
    await world.create("d", cell=1)
    await world.upload("f", "A", dataset="d", cell=1)
    await world.evaluate()
    async with uncommitted(world.db, revising(rule, "B")):
        await world.rig(1).attach("c", "d")
        placing = asyncio.create_task(world.rig(1).evaluate())
        await asyncio.wait([placing], timeout=2)
    await placing
    await world.evaluate()
    assert await world.locked_at("f") == {"B"}


async def test_a_revision_that_has_read_its_datasets_meets_a_placing_in_another_cell(world):
    await world.container("c")
    await world.spread("c", 1)
    rule = await world.add_rule("c", "A")
    await world.create("d", cell=1)
    await world.upload("f", "A", dataset="d", cell=1)
    await world.evaluate()
    cancel, placings = quotas.cancel_in_all_parts, []
    waiting = "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND datname = current_database()"

    async def blocked_or_done():
        return placings[0].done() or (await world.sql(waiting))[1]

    async def after_a_placing(tx, old):
        """Cancelling takes the rule in its parts too, but only after the datasets have been read."""
        if not placings:
            await world.rig(1).attach("c", "d")
            placings.append(asyncio.create_task(world.rig(1).evaluate()))
            await eventually(blocked_or_done)
        return await cancel(tx, old)

    with patch.object(quotas, "cancel_in_all_parts", after_a_placing):
        await world.db.run(revising(rule, "B"))
    await placings[0]
    await world.evaluate()
    assert await world.locked_at("f") == {"B"}


@pytest.mark.parametrize("revised", [False, True])
async def test_a_dataset_that_spread_while_out_of_a_container_comes_back_whole(world, revised):
    await world.container("top")
    await world.container("c")
    await world.create("d", cell=1)
    await world.attach("top", "c")
    await world.attach("c", "d")
    await world.upload("f1", "B", dataset="d", cell=1)
    await world.upload("f0", "B", dataset="d", cell=0)
    rule = await world.add_rule("top", "A|B")
    await world.detach("top", "c")
    await world.upload("f2", "A", b"x" * 1000, dataset="d", cell=2)
    if revised:
        await world.revise(rule, "C")
    await world.evaluate()
    await world.attach("top", "c")
    assert await locks(world) == [{"C" if revised else "B"}] * 3


async def test_a_part_that_is_made_between_two_cells_sweeps_leaves_the_store_that_drifted(world):
    for store in "AB":
        await change_store(world.rig(0), store, attributes={"zone": "x"})
    await world.create("d")
    await world.upload("f0", "A", dataset="d")
    rule = await world.add_rule("d", "zone=x")
    await world.evaluate()
    await change_store(world.rig(0), "A", attributes={})
    while await evaluator.follow_stores(world.rig(1).db):
        pass
    await world.upload("f1", "A", dataset="d", cell=1)
    await world.rig(1).evaluate()
    assert (await world.progress(rule)).state == "REPLICATING"
    await copy(world, FILES[:2])
    assert [await world.locked_at(name) for name in FILES[:2]] == [{"B"}] * 2
    assert (await world.progress(rule)).state == "OK"


@pytest.mark.parametrize("wide", [False, True])
@pytest.mark.parametrize("grouping", Grouping)
async def test_a_drain_moves_every_part_to_an_heir_and_keeps_two_rules_apart(spread, grouping, wide, monkeypatch):
    if wide:
        monkeypatch.setattr(planning, "MOST_REPLACED", 0)
    moved = await spread.add_rule("c", "A", grouping=grouping)
    await spread.add_rule("d", "B")
    await copy(spread)
    await change_grid(spread.rigs, lambda tx: draining.start(tx, "A", "B|C", move_rules=True, dead=False))
    for _ in range(3):
        await copy(spread)
    assert await locks(spread) == [{"B", "C"}] * 3
    assert (await spread.progress(moved)).state == "OK"
    heirs = await spread.sql("""SELECT "to"::text || state FROM moves WHERE reason = 'drain' """)
    assert len(heirs[0]) == 1
    assert heirs == [heirs[0]] * 3
    assert "moving" not in heirs[0][0]


async def test_a_drained_rule_is_announced_when_the_last_cell_has_swept_the_store(spread):
    await spread.add_rule("d", "A|B")
    await copy(spread)
    await change_grid(spread.rigs, lambda tx: draining.start(tx, "A", "B", move_rules=False, dead=False))
    for rig in spread.rigs[:2]:
        await evaluator.follow_stores(rig.db)

    async def without_sweeping():
        for rig in 3 * spread.rigs:
            await rig.evaluate()

    with patch.object(spread, "evaluate", without_sweeping):
        await copy(spread)
    assert await events(spread, "rule.ok") == [0, 1, 0]
    await spread.evaluate()
    assert await events(spread, "rule.ok") == [0, 2, 0]


@pytest.mark.parametrize("cancelled", [False, True])
async def test_a_rule_that_is_stated_while_a_drains_sweep_is_under_way_is_announced(world, cancelled):
    await world.container("empty")
    await change_grid(world.rigs, lambda tx: draining.start(tx, "A", "B", move_rules=False, dead=False))
    [page] = await world.db.read(drift.next_pages)
    await world.add_rule("empty", "A|B")
    await world.rig(0).evaluate()
    if cancelled:
        await change_grid(world.rigs, lambda tx: draining.cancel(tx, "A"))
    await world.db.run(partial(drift.pass_page, page=page))
    await world.evaluate()
    assert await events(world, "rule.ok") == [1, 0, 0]


async def test_a_rule_that_is_stuck_in_a_part_alone_is_announced_and_placed_again_by_its_home(spread):
    bob = await new_account(spread.rig(0), "bob", {"*": 100})
    rule = await add_as(spread.rig(1), bob, "d", "A")
    await spread.evaluate()
    await spread.upload("large", "A", b"x" * 200, dataset="d", cell=2)
    await spread.evaluate()
    progress = await spread.progress(rule)
    assert (progress.state, progress.ok, progress.stuck) == ("STUCK", 3, 1)
    assert "bob" in progress.error
    assert await events(spread, "rule.stuck") == [0, 1, 0]
    await change_grid(spread.rigs, "UPDATE limits SET bytes = 1000 WHERE bytes = 100")
    await evaluator.retry_hopeful(spread.rig(2).db, shortfalls.Outlooks({}, {}))
    await spread.evaluate()
    assert (await spread.progress(rule)).state == "OK"
    assert await events(spread, "rule.ok") == [0, 2, 0]
    assert await spread.sql("SELECT id FROM rules WHERE shortfall IS NOT NULL OR stuck_since IS NOT NULL") == [[]] * 3


async def test_a_part_that_finds_a_store_full_moves_the_whole_dataset(spread):
    await spread.add_rule("c", "B|C")
    [[full], *_] = await locks(spread)
    [[rule], *_] = await spread.sql("SELECT id FROM rules")
    await revision.replace_counted(spread.db, rule, [spread.rig(0).store(full).id], at_leisure=False)
    assert await locks(spread) == [{"B", "C"} - {full}] * 3


async def test_real_daemons_in_each_cell_copy_move_and_announce_a_spread_rule(spread):
    daemons = evaluator, mover, verifier, reaper
    async with spread.rig(0).running(*daemons), spread.rig(1).running(*daemons), spread.rig(2).running(*daemons):
        rule = await spread.add_rule("c", "B")
        for times, store in enumerate("BC", 1):
            await spread.revise(rule, store)

            async def announced(times=times):
                return await events(spread, "rule.ok") == [0, 0, times]

            await eventually(announced)
            assert all(store in spread.rig(0).on_disk(name) for name in FILES)

        async def left():
            return not any("B" in spread.rig(0).on_disk(name) for name in FILES)

        await eventually(left)
