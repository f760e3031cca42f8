"""Collections that have files in several cells."""

from dataclasses import replace
from datetime import timedelta

import asyncpg
import pytest

from kestrel.catalogue.names import dids
from kestrel.catalogue.names.claims import Elsewhere
from kestrel.catalogue.parts import following, rows
from kestrel.catalogue.policy import planning, rules, subscriptions
from kestrel.catalogue.queues import steps
from kestrel.daemons import evaluator
from kestrel.model.errors import DataIdentifierNotFound, UnsupportedOperation
from kestrel.model.rules import Clause, Grouping
from kestrel.model.settings import ERASURE_WINDOW
from kestrel.model.subscriptions import Template
from tests.cells.spread import FILES, events, locks, pass_window
from tests.support.cells import change_grid, running_cells
from tests.support.rig import did
from tests.support.rule_steps import new_account, revising
from tests.support.world import World


async def test_every_column_of_the_shared_tables_is_copied_or_local_and_the_guard_agrees(world):
    columns = (
        "SELECT attname::text FROM pg_attribute WHERE attrelid = $1::text::regclass AND attnum > 0 AND NOT attisdropped"
    )
    stamps = f"{columns} AND atttypid IN ('timestamptz'::regtype, 'timestamptz[]'::regtype)"
    guard = "SELECT tgargs FROM pg_trigger WHERE tgname = 'guard' AND tgrelid = $1::text::regclass"
    for table in rows.SHARED:
        assert sorted((await world.sql(columns, table.name))[0]) == sorted(table.columns + table.local.split())
        assert {*(await world.sql(stamps, table.name))[0]} <= {*f"{table.moments} {table.past} {table.local}".split()}
        for [arguments] in await world.sql(guard, table.name):
            assert arguments.decode().split("\0")[1:-1] == table.local.split()


async def test_one_cell_has_no_guards(postgres_server, tmp_path):
    async with running_cells(postgres_server, tmp_path, 1) as rigs:
        world = World(rigs)
        await world.create("d", cell=1)
        await world.upload("f", "A", dataset="d", cell=2)
        rule = await world.add_rule("d", "A")
        await world.evaluate()
        assert (await world.progress(rule)).state == "OK"
        assert await world.sql("SELECT 1 FROM pg_trigger WHERE tgname = 'guard'") == [[]]


@pytest.mark.parametrize("grouping", Grouping)
@pytest.mark.parametrize("name", ["d", "c"])
async def test_a_rule_is_stated_revised_and_removed_in_every_part(spread, name, grouping):
    rule = await spread.add_rule(name, "A", grouping=grouping)
    assert (await spread.progress(rule)).state == "REPLICATING"
    assert await locks(spread) == [{"A"}] * 3
    progress = await spread.progress(rule)
    assert (progress.state, progress.ok, progress.bytes) == ("OK", 3, 21)
    assert await events(spread, "rule.ok") == ([0, 1, 0] if name == "d" else [0, 0, 1])

    await spread.revise(rule, "B")
    assert await locks(spread) == [{"B"}] * 3
    assert (await spread.progress(rule)).replicating == 3
    assert not await spread.differences()

    await spread.remove_rule(rule)
    assert await locks(spread) == [set()] * 3
    assert await spread.sql("SELECT id FROM rules UNION SELECT rule FROM placements") == [[]] * 3
    assert sum(await events(spread, "rule.removed")) == 1


async def test_stores_are_chosen_by_the_totals_of_all_parts(world):
    await world.create("d")
    await world.upload("small", "A", dataset="d")
    await world.upload("large", "B", b"x" * 1000, dataset="d", cell=1)
    await world.add_rule("d", "A|B")
    await world.evaluate()
    assert [await world.locked_at(name) for name in ("small", "large")] == [{"B"}] * 2


async def test_a_link_takes_every_container_above_into_each_part_and_an_unlink_releases_there(spread):
    await spread.container("top")
    await spread.container("middle")
    await spread.attach("top", "middle")
    await spread.add_rule("top", "B")
    await spread.attach("middle", "c")
    assert await locks(spread) == [{"B"}] * 3
    await spread.detach("c", "d")
    assert await locks(spread) == [set()] * 3


async def test_files_of_several_cells_are_attached_and_detached_whole_or_not_at_all(spread):
    await spread.create("other")
    await spread.add_rule("other", "B")
    with pytest.raises(DataIdentifierNotFound):
        await spread.attach("other", *FILES, "missing")
    await spread.attach("other", "f0", "f1")
    with pytest.raises(DataIdentifierNotFound):
        await spread.detach("other", *FILES)
    assert await locks(spread) == [{"B"}, {"B"}, set()]
    await spread.detach("other", "f1")
    assert await locks(spread) == [{"B"}, set(), set()]


async def test_a_close_waits_for_an_upload_in_another_part_and_then_holds_in_all(spread):
    file, replica = await spread.start_upload("late", "A", dataset="d", cell=2)
    with pytest.raises(UnsupportedOperation, match="t:late"):
        await spread.close("d")
    await spread.rig(2).arrive(file, replica, b"physics")
    await spread.close("d")
    for cell in range(3):
        with pytest.raises(UnsupportedOperation, match="closed"):
            await spread.upload("later", "A", dataset="d", cell=cell)


async def test_a_part_refuses_a_change_and_a_reader_that_would_take_it_for_the_whole(spread):
    rule = await spread.add_rule("d", "A")
    with pytest.raises(asyncpg.RaiseError, match="only in cell 1"):
        await spread.rig(0).remove_rule(rule)
    with pytest.raises(Elsewhere, match="only a part in cell 0"):
        await spread.rig(0).add_rule("d", "B")
    for rig in spread.rigs:
        with pytest.raises(UnsupportedOperation, match="several cells"):
            await rig.db.read(lambda tx: dids.find(tx, [did("d")]))
        with pytest.raises(RuntimeError, match="cannot reach"):
            await rig.progress(rule)


async def test_the_home_cannot_commit_a_change_that_was_not_sent(spread):
    rule = await spread.add_rule("d", "A")
    with pytest.raises(asyncpg.TriggeredActionError):
        await spread.rig(1).db.peek(lambda tx: tx.execute("UPDATE rules SET ended = true"))
    await spread.rig(1).db.run(lambda tx: rules.remove(tx, rule, spread.author))
    assert await spread.sql("SELECT id FROM rules WHERE NOT ended") == [[]] * 3


async def test_the_comparison_finds_a_part_that_is_behind_and_following_mends_it(spread):
    await spread.add_rule("c", "B")

    async def damage(tx):
        await tx.execute(following.SQL.set_following, "on")
        await tx.execute("UPDATE placements SET stores = '{3}'")
        await tx.execute("UPDATE rules SET priority = 1")

    await spread.rig(0).db.run(damage)
    assert len(await spread.differences()) == 2
    await spread.db.run(lambda tx: following.follow(tx, [spread.ids["c"], spread.ids["d"]]))
    assert await locks(spread) == [{"B"}] * 3


async def test_an_erasure_takes_the_files_of_every_part(spread):
    await spread.add_rule("d", "A")
    erasure = await spread.erase("d")
    assert (erasure.stage, erasure.files) == ("window", 3)
    await spread.evaluate()
    await pass_window(spread)
    await spread.evaluate()
    assert [await spread.exists(name) for name in ("d", *FILES)] == [False] * 4
    assert await events(spread, "dataset.erased") == [0, 1, 0]
    assert await spread.sql("SELECT did FROM erasures UNION SELECT child FROM links") == [[]] * 3
    with pytest.raises(DataIdentifierNotFound):
        await spread.spread("d", 2)


async def test_an_erased_container_leaves_its_datasets_and_ends_the_wait_of_their_erasure(spread):
    await spread.add_rule("c", "B")
    assert (await spread.erase("d")).stage == "waiting"
    await spread.erase("c")
    await pass_window(spread)
    assert await locks(spread) == [set()] * 3
    assert [await spread.exists(name) for name in ("c", "d")] == [False, True]
    await pass_window(spread)
    assert [await spread.exists(name) for name in FILES] == [False] * 3


@pytest.mark.parametrize("released", [False, True])
@pytest.mark.parametrize(("name", "grouping"), [("d", Grouping.NONE), ("c", Grouping.DATASET)])
async def test_an_undo_brings_back_the_locks_of_every_part(spread, name, grouping, released):
    rule = await spread.add_rule(name, "B|C", grouping=grouping)
    before = await locks(spread)
    for cell, (file, stores) in enumerate(zip(FILES, before, strict=True)):  # A new choice would go to these.
        await spread.rig(cell).upload(file, *{"B", "C"} - stores)
    await spread.erase(name)
    if released:
        assert await locks(spread) == [set()] * 3
    assert (await spread.undo(name)).restored_rules == [rule.hex]
    assert await locks(spread) == before


async def test_only_the_clock_of_the_home_ends_a_rule_and_its_delete_after_takes_every_part(spread):
    rule = await spread.add_rule("d", "A")
    await spread.set_lifetime(rule, 3600, erases=True)
    for cell in 0, 2:
        await spread.rig(cell).advance(timedelta(hours=2))
    await spread.expire()
    assert await locks(spread) == [{"A"}] * 3
    await spread.rig(1).advance(timedelta(hours=2))
    await spread.expire()
    assert await locks(spread) == [set()] * 3
    for cell in 0, 2:
        await spread.rig(cell).advance(2 * spread.db.grid[ERASURE_WINDOW])
    await spread.expire()
    assert [await spread.exists(name) for name in FILES] == [True] * 3
    await pass_window(spread)
    assert [await spread.exists(name) for name in FILES] == [False] * 3


async def test_a_file_that_joins_a_part_late_gets_a_whole_window(spread):
    window = spread.db.grid[ERASURE_WINDOW]
    await spread.erase("d")
    await spread.advance(window * 0.9)
    await spread.upload("late", "A", dataset="d", cell=2)
    await spread.advance(window * 0.9)
    await spread.expire()
    assert [await spread.exists(name) for name in ("d", "late")] == [True] * 2
    await spread.advance(window * 0.2)
    await spread.expire()
    assert [await spread.exists(name) for name in ("d", "late")] == [False] * 2


async def test_a_file_that_was_released_late_in_a_part_gets_a_window_of_its_own(spread):
    window = spread.db.grid[ERASURE_WINDOW]
    await spread.create("other")
    await spread.attach("other", "f2")
    await spread.erase("d")
    await spread.advance(window * 0.9)
    await spread.detach("other", "f2")
    await spread.advance(window * 0.2)
    await spread.expire()
    assert [await spread.exists(name) for name in FILES] == [False, False, True]
    await pass_window(spread)
    assert not await spread.exists("f2")


async def test_a_rule_that_is_given_away_is_paid_for_by_its_new_account_in_every_part(spread):
    bob, rule = await new_account(spread.rig(0), "bob", {"*": None}), await spread.add_rule("c", "A")
    await spread.evaluate()
    await spread.change("c", revising(rule, account=bob))
    await spread.evaluate()
    assert await spread.sql("SELECT account FROM locks") == [[bob]] * 3


async def test_only_the_home_ends_a_clause(spread):
    request = spread.request("d", "A")
    terms = replace(request.terms, clauses=(Clause(1, "A"), Clause(1, "B")))
    await spread.state(replace(request, terms=terms, clause_lifetimes=(None, timedelta(hours=1))))
    await spread.rig(0).advance(timedelta(hours=2))
    await spread.expire()
    assert await locks(spread) == [{"A", "B"}] * 3
    await spread.rig(1).advance(timedelta(hours=2))
    await spread.expire()
    assert await locks(spread) == [{"A"}] * 3


async def test_a_part_has_the_moments_of_its_home_by_its_own_clock(spread):
    await spread.rig(0).advance(timedelta(days=100))
    await spread.add_rule("d", "A", lifetime=3600)
    left = await spread.sql("SELECT round(extract(epoch FROM expires_at - catalogue_now()) / 600) FROM rules")
    assert left == [[6]] * 3


async def test_the_width_of_a_container_counts_each_collection_once(spread):
    await spread.create("other")
    await spread.attach("c", "other")
    top = spread.ids["c"]
    assert await spread.db.run(lambda tx: planning.widths(tx, [top], 10)) == {top: 2}


async def test_only_the_home_matches_a_spread_dataset_with_a_subscription(spread):
    wanted = {"filter": {"pattern": "d"}, "rules": [Template(copies=1, rse_expression="B")], "retroactive": True}
    await change_grid(spread.rigs, lambda tx: subscriptions.add(tx, 1, "all", **wanted))
    for rig in spread.rigs:
        while await evaluator.apply_subscriptions(rig.db):
            pass
        for step in evaluator.MATCHING:  # A rule that crosses gets a try of its own.
            await steps.retry(rig.db, step)
    assert await spread.sql("SELECT did FROM matches") == [[], [spread.ids["d"]], []]
    assert await locks(spread) == [{"B"}] * 3
