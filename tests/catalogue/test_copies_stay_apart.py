"""Two rules that had a copy each still have after a drain, whatever is known of them and whichever moves first."""

import asyncio
from functools import partial
from itertools import product

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.grid import store_removal
from kestrel.catalogue.policy import limits, moves, planning, revision, room, shortfalls
from kestrel.daemons import evaluator
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.rules import Grouping
from tests.catalogue.test_undo_model import TAPES, World, as_of_the_last_release, drain
from tests.support.old_data import migrate_again
from tests.support.rig import eventually
from tests.support.rule_steps import add_as, change_store, new_account, revising, settle, sql
from tests.support.tapes import DATA, erase, rig_with_tapes, undo

UPGRADE = "unrecorded_rules", "locks_of_old_erasures"


@pytest.fixture
async def rig(database_url, tmp_path):
    async with rig_with_tapes(database_url, tmp_path) as rig:
        yield rig


async def on_tapes(world):
    return [stores & {*TAPES} for stores in await world.copies()]


@pytest.mark.parametrize("leaver", ["live", "ended", "ended, store removed", "both ended"])
@pytest.mark.parametrize("where", ["T", "type=tape"])
async def test_a_drain_keeps_apart_from_a_rule_that_the_last_release_ended(rig, leaver, where):
    worlds, bob = [], await new_account(rig, "bob", {"*": None})
    at_t = bob if leaver == "live" else rig.author.account
    at_u = bob if leaver.startswith("ended") else rig.author.account
    for grouping, prefix in product(Grouping, ["", "box."]):
        worlds.append(world := await World(rig, f"{grouping}{len(prefix)}").fill(2))
        world.top = prefix + world.name
        rule = await add_as(rig, at_t, world.top, "T", grouping=grouping)
        other = await add_as(rig, at_u, world.top, "U", grouping=grouping)
        await world.copy()
        await rig.db.run(revising(rule, where=where))
        await rig.db.run(revising(other, where="U|T|SLOW"))
        await erase(rig, world.top)
    world.ids = [id_ for one in worlds for id_ in one.ids]
    await settle(rig)
    await as_of_the_last_release(rig)
    await migrate_again(rig, *UPGRADE)
    await settle(rig)
    await drain(rig, world, "T")
    if leaver.endswith("removed") and where != "T":
        await world.forget_discarded()
        await store_removal.remove(rig.db, "T", rig.db.run)
        await rig.db.refresh_grid()
    for one in worlds:
        await undo(rig, one.top)
    await world.retry_stuck()
    await (drain(rig, world, "T") if where == "T" else world.copy())
    assert await on_tapes(world) == [{"U", "SLOW"}] * 12


@pytest.mark.parametrize("evaluator_is", ["done", "behind"])
async def test_a_drain_that_runs_across_the_upgrade_knows_the_ended_rules_copies(rig, evaluator_is):
    world = await World(rig).fill(2)
    rule = await add_as(rig, await new_account(rig, "bob", {"*": None}), "set", "T")
    await rig.add_rule("set", "U")
    await world.copy()
    if evaluator_is == "behind":
        await rig.db.run(revising(rule, where="type=tape"))
    await erase(rig, "set")
    await change_store(rig, "SLOW", capacity=2 * len(DATA))  # So U is the better home, whatever the luck.
    await rig.db.run(lambda tx: draining.start(tx, "T", None, move_rules=True, dead=False))
    await rig.db.refresh_grid()
    if evaluator_is == "done":
        await settle(rig)
    else:
        await rig.evaluate()
    await as_of_the_last_release(rig)
    await migrate_again(rig, *UPGRADE)
    for _ in range(2):
        await sql(rig, "UPDATE drains SET pass_from = catalogue_now()")
        await draining.advance(rig.db)
    await drain(rig, world, "T")
    await undo(rig, "set")
    await world.copy()
    assert await on_tapes(world) == [{"U", "SLOW"}] * 2


async def test_the_retry_of_a_stuck_rule_after_the_upgrade_knows_the_ended_rules_copies(rig):
    world = await World(rig).fill(2)
    rule = await add_as(rig, await new_account(rig, "bob", {"T": None}), "set", "T")
    await rig.add_rule("set", "U")
    await world.copy()
    await rig.db.run(revising(rule, where="type=tape"))
    await erase(rig, "set")
    await rig.db.run(lambda tx: draining.start(tx, "T", "A", move_rules=False, dead=False))
    await rig.db.refresh_grid()
    await settle(rig)
    await as_of_the_last_release(rig)
    await migrate_again(rig, *UPGRADE)
    await rig.db.run(lambda tx: limits.set_limits(tx, {("bob", "*"): None}))
    await change_store(rig, "SLOW", capacity=2 * len(DATA))  # So U is the better home.
    outlooks = shortfalls.Outlooks({}, {})
    for _ in range(2):
        outlooks = await evaluator.retry_hopeful(rig.db, outlooks)
        await settle(rig)
    await world.copy()
    await world.reap()
    await undo(rig, "set")
    await world.copy()
    assert await on_tapes(world) == [{"U", "SLOW"}] * 2


@pytest.mark.parametrize("order", ["together", "last first", "first moved", "never erased"])
async def test_rules_of_two_erasures_that_leave_two_drained_stores_keep_apart(rig, order):
    await change_store(rig, "B", tape=True)
    worlds = {}
    for groupings in product(Grouping, repeat=2):
        worlds[groupings] = world = await World(rig, "-".join(groupings)).fill(2)
        for top, store, grouping in zip(["box.", ""], "TU", groupings, strict=True):
            rule = await rig.add_rule(top + world.name, store, grouping=grouping)
            await world.copy()
            await rig.db.run(revising(rule, where=f"{store}|SLOW|B"))
    tops = [top + world.name for top in ("box.", "") for world in worlds.values() if order != "never erased"]
    for top in tops:
        await erase(rig, top)
    await settle(rig)
    for store in "TU":
        await change_store(rig, store, draining=True)
    if tops:
        await settle(rig)
    for top in tops:
        await undo(rig, top)
        if order == "first moved":
            await rig.evaluate()
    if not tops:
        for (id_,) in await sql(rig, "SELECT id FROM rules"):
            await rig.db.run(partial(revision.replace, id_=id_))
    if order in ("last first", "never erased"):
        await one_rule_at_a_time(rig)
    for world in worlds.values():
        await world.copy()
        await world.reap()
    found = {pair: await world.copies() for pair, world in worlds.items()}
    assert found == {pair: [{"B", "SLOW"}] * 2 for pair in worlds}


async def one_rule_at_a_time(rig):
    """As happens to large rules. Those that place each file alone go first."""
    waiting = "SELECT p.id FROM pending p JOIN rules r ON r.id = p.rule WHERE grouping <> 'NONE'"
    await sql(rig, f"CREATE TABLE later AS SELECT * FROM pending WHERE id IN ({waiting})")
    await sql(rig, "DELETE FROM pending WHERE id IN (SELECT id FROM later)")
    await rig.evaluate()
    await sql(rig, "INSERT INTO pending OVERRIDING SYSTEM VALUE TABLE later")
    await sql(rig, "DROP TABLE later")


@pytest.mark.parametrize(
    ("grouping", "bound"),
    [
        (Grouping.ALL, "datasets"),
        (Grouping.DATASET, "both"),
        *product([Grouping.ALL, Grouping.DATASET], ["files", "undo"]),
    ],
)
async def test_a_large_rule_keeps_apart_from_a_rule_on_its_last_file(rig, monkeypatch, grouping, bound):
    world = await World(rig).fill(2)
    await rig.create("last")
    await rig.attach("box.set", "last")
    world.ids = [*world.ids, *[(await rig.upload(f"last.{n}", "A", DATA, "last")).id for n in range(3)]]
    rule = await rig.add_rule("box.set", "T", grouping=grouping)
    await rig.add_rule("last.2", "U")
    await world.copy()
    await rig.db.run(revising(rule, where="type=tape"))
    await settle(rig)
    if bound in ("datasets", "both"):
        monkeypatch.setattr(planning, "MOST_REPLACED", 1)
    if bound != "datasets":
        monkeypatch.setattr(moves, "MOST_UNITS", 0)
    await change_store(rig, "SLOW", capacity=5 * len(DATA))  # So U is the better home, whatever the luck.
    if bound == "undo":
        await erase(rig, "box.set")
        await settle(rig)
    await drain(rig, world, "T")
    if bound == "undo":
        await undo(rig, "box.set")
        await settle(rig)
        await evaluator.replace_all(
            rig.db, [id_ for (id_,) in await sql(rig, "SELECT id FROM rules WHERE shortfall > ''")]
        )
        await world.copy()
    assert (await on_tapes(world))[-1] == {"U", "SLOW"}
    assert not await sql(rig, "SELECT FROM clashes")


@pytest.mark.parametrize("grouping", [Grouping.ALL, Grouping.DATASET])
@pytest.mark.parametrize("wide", [False, True])
@pytest.mark.parametrize("begun", ["before", "meanwhile"])
async def test_a_large_rule_keeps_apart_from_one_that_another_drain_moves_after_it_has_chosen(
    rig, monkeypatch, grouping, wide, begun
):
    world = await World(rig).fill(3)
    await change_store(rig, "B", tape=True)  # Like its heir.
    rule = await rig.add_rule("box.set", "T", grouping=grouping)
    await rig.add_rule("set.2", "B")
    await world.copy()
    await rig.db.run(revising(rule, where="T|U|SLOW"))
    await settle(rig)
    if wide:
        monkeypatch.setattr(planning, "MOST_REPLACED", 0)
    await change_store(rig, "SLOW", capacity=3 * len(DATA))  # So U is the better home, whatever the luck.
    await change_store(rig, "T", draining=True)
    start = partial(rig.db.run, partial(draining.start, name="B", destination="U", move_rules=True, dead=False))
    if begun == "before":
        await start()
    await revision.replace_counted(rig.db, 1, (), at_leisure=False)
    await start()
    await revision.replace_counted(rig.db, 2, (), at_leisure=False)
    await world.copy()
    await world.reap()
    assert (await on_tapes(world))[-1] == {"U", "SLOW"}


@pytest.mark.parametrize("grouping", [Grouping.ALL, Grouping.DATASET])
@pytest.mark.parametrize("wide", [False, True])
@pytest.mark.parametrize("cause", ["undo", "undo, store removed", "full store"])
async def test_a_large_rule_keeps_apart_from_one_that_moves_by_itself_after_it_has_chosen(
    rig, monkeypatch, grouping, wide, cause
):
    world = await World(rig).fill(3)
    await add_as(rig, await new_account(rig, "bob", {"*": None}), "box.set", "T", grouping=grouping)
    await world.copy()
    other = await rig.add_rule("set.2", "B")
    await (settle(rig) if cause == "full store" else world.copy())
    await rig.db.run(revising(other, where="B|U"))
    await sql(rig, """UPDATE rules SET clauses = jsonb_set(clauses, '{0,expression}', '"type=tape"') WHERE id = 1""")
    await settle(rig)
    if cause != "full store":
        await erase(rig, "set.2")
        await drain(rig, world, "B")
    if cause.endswith("removed"):
        await world.forget_discarded()
        await store_removal.remove(rig.db, "B", rig.db.run)
    if wide:
        monkeypatch.setattr(planning, "MOST_REPLACED", 0)
    await change_store(rig, "SLOW", capacity=3 * len(DATA))  # So U is the better home, whatever the luck.
    await change_store(rig, "T", draining=True)
    await revision.replace_counted(rig.db, 1, (), at_leisure=False)
    if cause == "full store":
        await rig.db.run(partial(revision.replace, id_=2, avoid=[rig.store("B").id]))
    else:
        await change_store(rig, "A", can_write=False)  # Or the rule would go to that heir, and not to a tape.
        await undo(rig, "set.2")
    await world.copy()
    await world.reap()
    assert (await on_tapes(world))[-1] == {"U", "SLOW"}


async def test_the_only_source_of_a_rule_that_may_come_back_is_removed_only_once_it_has_heirs(rig):
    await World(rig).fill(1)
    await rig.add_rule("set", "U")
    await rig.add_rule("set", "T", source_expression="B")
    await erase(rig, "set")
    await settle(rig)
    with pytest.raises(UnsupportedOperation, match="erasure of t:set"):
        await store_removal.remove(rig.db, "B", rig.db.run)
    await rig.db.run(lambda tx: draining.start(tx, "B", "A", move_rules=True, dead=False))
    await rig.db.refresh_grid()
    await draining.advance(rig.db)
    await store_removal.remove(rig.db, "B", rig.db.run)
    await undo(rig, "set")
    assert await sql(rig, "SELECT source_expression FROM rules WHERE NOT ended ORDER BY 1") == [("B",), (None,)]
    assert rig.db.grid.sources_for("B") == {rig.store("A").id}


async def two_leaving_tapes(rig, groupings, *, tapes_for_both=True):
    """Rules 1 and 2 must leave T and U. If A is a tape, both are drawn to it, since it has the files."""
    world = await World(rig).fill(2)
    for store, grouping in zip("TU", groupings, strict=True):
        rule = await rig.add_rule("set", store, grouping=grouping)
        await world.copy()
        await rig.db.run(revising(rule, where=f"{store}|SLOW|A"))
    await sql(rig, "UPDATE stores SET tape = $1 WHERE name = 'A'", tapes_for_both)
    await rig.db.refresh_grid()
    await settle(rig)
    for store in "TU":
        await change_store(rig, store, draining=True)
    return world


async def overtake(rig, monkeypatch, first, other, module, name):
    """When the `first` comes to that function, the `other` goes as far as it can."""
    real, overtaking = getattr(module, name), []

    async def overtaken(*arguments, **options):
        if not overtaking:
            overtaking.append(asyncio.create_task(other()))
            await eventually(has_gone_as_far_as_it_can)
        return await real(*arguments, **options)

    async def has_gone_as_far_as_it_can():
        waiting = "SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory'"
        return overtaking[0].done() or await sql(rig, waiting)

    monkeypatch.setattr(module, name, overtaken)
    await first()
    await overtaking[0]


@pytest.mark.parametrize("tapes_for_both", [True, False])
@pytest.mark.parametrize("late", ["whole", "file by file"])
async def test_two_rules_that_choose_at_the_same_moment_keep_apart(rig, monkeypatch, late, tapes_for_both):
    """The `late` one is overtaken by the other between looking and choosing, unless the other has to wait."""
    world = await two_leaving_tapes(rig, [Grouping.ALL, Grouping.NONE], tapes_for_both=tapes_for_both)
    await rig.db.run(partial(revision.replace, id_=2))
    whole = partial(rig.db.run, partial(revision.replace, id_=1))
    if late == "whole":
        await overtake(rig, monkeypatch, whole, rig.evaluate, moves, "by_id")
    else:
        await overtake(rig, monkeypatch, rig.evaluate, whole, planning, "runs_of")
    await world.copy()
    await world.reap()
    if tapes_for_both:
        assert await world.copies() == [{"A", "SLOW"}] * 2
    else:  # One rule keeps its tape, and waits.
        assert await on_tapes(world) in ([{"T", "SLOW"}] * 2, [{"U", "SLOW"}] * 2)


async def test_two_rules_that_have_yet_to_choose_take_turns(rig, monkeypatch):
    """The evaluator would part them afterwards, so only their first choices show it."""
    await two_leaving_tapes(rig, [Grouping.ALL] * 2)
    first, other = (partial(rig.db.run, partial(revision.replace, id_=id_)) for id_ in (1, 2))
    await overtake(rig, monkeypatch, first, other, room, "for_rule")
    chosen = await sql(rig, "SELECT s.name FROM rules r JOIN stores s ON s.id = ANY(r.stores) ORDER BY r.id")
    assert chosen == [("A",), ("SLOW",)]
