"""One limit holds to the byte over three cells."""

import asyncio
import os
from collections import Counter
from dataclasses import replace
from unittest.mock import AsyncMock, Mock, patch

import pytest

from kestrel.catalogue.cells import joining, lending
from kestrel.catalogue.db import database
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.lifecycle import early_paths, uploads
from kestrel.catalogue.policy import limits, shortfalls
from kestrel.daemons import evaluator, steward
from kestrel.model.errors import InsufficientAccountLimit, KestrelError, ServiceUnavailable
from kestrel.model.rules import Grouping
from tests.cells.spread import FILES, half_committed, locks, uncommitted
from tests.support import history
from tests.support.cells import away, cell_at, change_grid, running_cells
from tests.support.database import fresh_database, migrate_quickly
from tests.support.early_writes import register_early, write_early
from tests.support.rig import did, only
from tests.support.rule_steps import sql
from tests.support.world import World

SEEDS = range(*map(int, os.environ.get("KESTREL_SEEDS", "0 3").split()))


async def take(world, name, size, cell, store="A"):
    await world.start_upload(name, store, b"x" * size, cell=cell)


async def left(world, cell, store="A"):
    """As a refusal tells it."""
    with pytest.raises(InsufficientAccountLimit) as refusal:
        await take(world, f"huge{cell}", 10**6, cell, store)
    return refusal.value.details["left"]


async def reserved(world):
    return [sum(rows) for rows in await world.sql("SELECT bytes FROM reservations")]


async def standing(world):
    own = (await world.db.read(lambda tx: limits.standings(tx, [1])))[1]
    return +own.bytes, +own.held


def starting(name, size, store="A"):
    async def work(tx):
        return only(await uploads.start(tx, [uploads.Upload(did(name), size, 1, store, World.author, None)]))

    return work


async def test_one_cell_can_use_the_whole_limit_and_no_more(world):
    await world.rigs[0].set_quota("*", 1000)
    await take(world, "a", 10, 1)
    await take(world, "b", 989, 2)
    assert [await left(world, cell) for cell in range(3)] == [1, 1, 1]
    with pytest.raises(InsufficientAccountLimit):
        await take(world, "c", 2, 1)
    await take(world, "d", 1, 1)
    assert await left(world, 0) == 0


@pytest.mark.parametrize("size", [7, 100])
async def test_three_cells_race_for_one_limit(world, size):
    await world.rigs[0].set_quota("*", 20 * size + size // 2)
    racing = (take(world, f"f{n}", size, n) for n in range(45))
    outcomes = Counter(type(one) for one in await asyncio.gather(*racing, return_exceptions=True))
    assert outcomes == {type(None): 20, InsufficientAccountLimit: 25}


async def in_two_cells(world, first, second):
    async def work(tx):
        for cell, size in (1, first), (2, second):
            await starting(f"in{cell}", size)(await tx.at(cell))

    for cell in 1, 2:
        await world.claim(f"in{cell}", cell)
    await world.db.run(work)


async def test_one_call_that_charges_in_two_cells_is_judged_as_a_whole(world):
    await world.rigs[0].set_quota("*", 600)
    with pytest.raises(InsufficientAccountLimit):
        await in_two_cells(world, 590, 11)
    await in_two_cells(world, 590, 10)


async def test_a_charge_that_was_planned_before_another_cell_took_the_last_byte_is_refused(world, either_way):
    await world.rigs[0].set_quota("*", 600)
    await lending.anew(world.db)
    await world.claim("slow", 1)
    with pytest.raises(InsufficientAccountLimit):
        async with uncommitted(world.rigs[1].db, starting("slow", 1)):
            await take(world, "quick", 600, 2)


async def test_charges_ask_no_other_cell_while_all_is_lent_anew(world, monkeypatch):
    await world.rigs[0].set_quota("*", 6000)
    await lending.anew(world.db)
    await world.claim("f", 1)
    renew = lending._renew

    async def after_a_charge(db, keys):
        with patch.object(Database, "_join", Mock(side_effect=AssertionError("another cell was asked"))):
            await world.rigs[1].db.run(starting("f", 1))
        await renew(db, keys)

    monkeypatch.setattr(lending, "_renew", after_a_charge)
    await world.rigs[2].db.run(lambda tx: tx.execute("UPDATE allowances SET bytes = bytes + 1"))
    await lending.anew(world.db)
    assert not await lending.differences(world.db)


async def test_usual_charges_ask_no_other_cell(world):
    await world.rigs[0].set_quota("*", 6000)
    await lending.Lender(world.db).renew_lapsed()
    await world.create("d", cell=1)
    await world.claim("early", 1)
    never = Mock(side_effect=AssertionError("another cell was asked"))
    with patch.multiple(Database, _join=never, glance=never):
        await world.upload("f", "A", dataset="d", cell=1)
        await world.add_rule("d", "B")
        await world.upload("g", "A", dataset="d", cell=1)
        await (rig := world.rigs[1]).evaluate()
        await rig.db.run(lambda tx: early_paths.reserve(tx, did("early"), rig.store("A"), rig.author))
    assert await world.locked_at("g") == {"B"}


async def exchange_sums(world):
    """What the stewards do in the 10 s that docs/rucio.md allows. The cell that is to hear may come first."""
    turns = []
    for rig in world.rigs:
        with patch.object(steward, "together", AsyncMock()):
            await steward.main(context := Mock(db=rig.db))
        for (step,), options in context.repeat.call_args_list:
            if getattr(step, "func", None) is early_paths.exchange_sums:
                turns.append((step, options))
    assert [options for _, options in turns] == [{"every": 5}] * len(world.rigs)
    for step, _ in turns * 2:
        await step()


@pytest.mark.parametrize(("first", "second"), [(1, 2), (2, 1), (0, 1), (1, 0)])
async def test_unregistered_writes_in_one_cell_stop_further_ones_in_another(world, first, second):
    await world.rigs[0].set_quota("*", 100)
    for cell in first, second:
        await world.claim(f"f{cell}", cell)
    await write_early(writer := world.rigs[first], f"f{first}", "A")
    await sql(writer, "UPDATE early_paths SET bytes = 100")  # As its first look would.
    await exchange_sums(world)
    with pytest.raises(InsufficientAccountLimit):
        await write_early(world.rigs[second], f"f{second}", "A")
    await sql(writer, "UPDATE early_paths SET bytes = 60")  # Its own cell does not hear of it again.
    await exchange_sums(world)
    await write_early(writer, f"f{first}", "A")
    await sql(writer, "DELETE FROM early_paths")
    await exchange_sums(world)
    assert not any([await sql(rig, "SELECT FROM unregistered_elsewhere") for rig in world.rigs])


async def test_unregistered_writes_that_were_deleted_in_one_cell_at_once_stop_none_in_another(world):
    await world.rigs[0].set_quota("*", 100)
    for cell in 1, 2:
        await world.claim(f"f{cell}", cell)
    await write_early(writer := world.rigs[1], "f1", "A")
    await sql(writer, "UPDATE early_paths SET bytes = 100")
    await exchange_sums(world)
    await sql(writer, "DELETE FROM early_paths")
    await write_early(world.rigs[2], "f2", "A")
    assert await sql(world.rigs[2], "SELECT bytes FROM unregistered_elsewhere") == [(100,)]


async def test_writes_that_other_cells_have_yet_to_hear_of_are_registered_only_as_far_as_they_fit(world):
    await world.rigs[0].set_quota("*", 100)
    for cell, rig in enumerate(world.rigs):
        await world.claim(f"f{cell}", cell)
        await write_early(rig, f"f{cell}", "A")
        await sql(rig, "UPDATE early_paths SET bytes = 100")
    await register_early(world.rigs[1], "f1", "A", bytes(100))
    for cell in 0, 2:
        with pytest.raises(InsufficientAccountLimit):
            await register_early(world.rigs[cell], f"f{cell}", "A", bytes(100))
        with pytest.raises(InsufficientAccountLimit):
            await write_early(world.rigs[cell], f"f{cell}", "A")


async def test_a_silent_cell_keeps_only_its_own_allowance_and_causes_no_refusal(world, postgres_server, monkeypatch):
    await world.rigs[0].set_quota("*", 600)
    await lending.anew(world.db)
    monkeypatch.setattr(database, "CELL_PATIENCE", 0.2)
    async with away(postgres_server, world.rigs[2]):
        await take(world, "a", 500, 1)
        for size in 1, 1000:
            with pytest.raises(ServiceUnavailable, match="Cell 2"):
                await take(world, "b", size, 1)
    await take(world, "b", 100, 1)


async def test_a_lowered_limit_makes_allowances_lapse(world):
    await world.rigs[0].set_quota("*", 6000)
    await take(world, "a", 90, 1)
    await world.rigs[0].set_quota("*", 100)
    with pytest.raises(InsufficientAccountLimit):
        await take(world, "b", 11, 2)
    await take(world, "b", 10, 2)


async def test_a_limit_that_is_lowered_under_a_planned_charge_binds_it(world, either_way):
    await world.rigs[0].set_quota("*", 6000)
    await take(world, "a", 90, 2)
    await world.claim("slow", 1)
    with pytest.raises(InsufficientAccountLimit):
        async with uncommitted(world.rigs[1].db, starting("slow", 11)):
            await world.rigs[0].set_quota("*", 100)


async def test_a_store_that_comes_under_a_limit_makes_allowances_lapse(world):
    await history.set_zone(world, "A")
    await world.rigs[0].set_quota("zone=x", 100)
    await take(world, "a", 1, 2)
    await take(world, "b", 95, 1, "B")
    await history.set_zone(world, "AB")
    with pytest.raises(InsufficientAccountLimit):
        await take(world, "c", 5, 2)


async def test_old_allowances_do_not_come_back_with_their_limit(world):
    await world.rigs[0].set_quota("*", 100)
    await take(world, "a", 1, 2)
    await world.rigs[0].set_quota("*", None)
    await take(world, "b", 95, 1)
    await world.rigs[0].set_quota("*", 100)
    with pytest.raises(InsufficientAccountLimit):
        await take(world, "c", 5, 2)


async def test_bytes_that_fall_to_an_account_unasked_count_in_the_other_cells_at_once(world):
    await change_grid(world.rigs, "INSERT INTO accounts (name) VALUES ('bob')")
    await change_grid(world.rigs, lambda tx: limits.set_limits(tx, {("bob", "*"): None, ("ada", "*"): 100}))
    await world.upload("f", "A", b"x" * 95, cell=1)
    rule = await world.state(replace(world.request("f", "A"), account=2))
    await world.evaluate()
    await lending.anew(world.db)
    await sql(world.rigs[1], "UPDATE rules SET expires_at = catalogue_now() WHERE uuid = $1", rule)
    assert await left(world, 2) == 100
    await world.expire()
    await world.evaluate()
    with pytest.raises(InsufficientAccountLimit):
        await take(world, "g", 6, 2)


@pytest.mark.parametrize("grouping", Grouping)
@pytest.mark.parametrize("name", "dc")
async def test_a_spread_rule_reserves_in_each_part_and_needs_no_byte_more(spread, name, grouping):
    await spread.rigs[0].set_quota("B|C", 20)
    with pytest.raises(InsufficientAccountLimit):
        await spread.add_rule(name, "B|C", grouping=grouping)
    await spread.rigs[0].set_quota("B|C", 21)
    await spread.add_rule(name, "B|C", grouping=grouping)
    assert await reserved(spread) == [7, 7, 7] and await left(spread, 0, "B") == 0
    assert [len(stores) for stores in await locks(spread)] == [1, 1, 1]
    assert await reserved(spread) == [0, 0, 0]


async def test_files_that_datasets_share_are_reserved_once_in_their_own_cells(spread):
    await spread.create("e", cell=0)
    await spread.attach("c", "e")
    await spread.attach("e", "f0")
    await spread.evaluate()
    await spread.rigs[0].set_quota("B", 21)
    await spread.add_rule("c", "B")
    assert await reserved(spread) == [7, 7, 7]


async def test_a_spread_rule_that_is_changed_gives_back_its_parts_reservations(spread):
    await spread.rigs[0].set_quota("B|C", 21)
    await spread.revise(await spread.add_rule("d", "B"), "C")
    assert await reserved(spread) == [7, 7, 7]
    assert await locks(spread) == [{"C"}] * 3


async def test_rules_take_over_uploads_in_all_cells_under_a_full_limit(spread):
    await spread.upload("alone", "A", cell=2)
    await spread.rigs[0].set_quota("*", 28)
    await spread.add_rule("alone", "A")
    await spread.add_rule("d", "A")
    with pytest.raises(InsufficientAccountLimit):
        await spread.add_rule(FILES[0], "B")
    assert await locks(spread) == [{"A"}] * 3


async def test_a_rule_that_is_stuck_goes_on_when_another_cell_frees_quota(world):
    await world.rigs[0].set_quota("B", 7)
    await world.upload("other", "A", cell=2)
    other = await world.add_rule("other", "B")
    await world.create("d", cell=1)
    rule = await world.add_rule("d", "B")
    await world.upload("f", "A", dataset="d", cell=1)
    outlooks = shortfalls.Outlooks({}, {})
    for _ in range(3):
        await world.evaluate()
        outlooks = await evaluator.retry_hopeful(world.rigs[1].db, outlooks)
    assert (await world.progress(rule)).state == "STUCK"
    await world.remove_rule(other)
    await world.evaluate()
    await evaluator.retry_hopeful(world.rigs[1].db, outlooks)
    await world.evaluate()
    assert await world.locked_at("f") == {"B"}


async def test_use_from_before_the_second_cell_counts(postgres_server, tmp_path):
    async with running_cells(postgres_server, tmp_path, 1) as [rig]:
        await rig.set_quota("*", 100)
        await rig.upload("old", "A", b"x" * 90)
        with fresh_database(postgres_server) as url:
            await migrate_quickly(url)
            await joining.join(rig.db, cell_at(0, rig.config.database_url), cell_at(1, url))
            with pytest.raises(InsufficientAccountLimit):
                await rig.db.cell(1).run(starting("new", 11))
            await rig.db.cell(1).run(starting("new", 10))
            assert not await lending.differences(rig.db)
            rig.db.cell(1).close()


async def test_allowances_from_an_old_backup_are_found_and_lent_anew(world):
    await world.rigs[0].set_quota("*", 100)
    await take(world, "a", 100, 2)
    await sql(world.rigs[1], "UPDATE allowances SET bytes = 16")
    assert "add up to 116 bytes" in str(await lending.differences(world.db))
    await sql(world.rigs[2], "UPDATE allowances SET bytes = 84")
    assert "Cell 2 has drawn 100" in str(await lending.differences(world.db))
    await sql(world.rigs[0], "DELETE FROM allowances")
    assert "not lent together" in str(await lending.differences(world.db))
    await lending.anew(world.db)
    with pytest.raises(InsufficientAccountLimit):
        await take(world, "b", 1, 1)


class Limited(history.History):
    """Its rules have no choice of stores, which would be made by luck."""

    def _clause(self, pick):
        return pick([(pick(history.STORES), 1), ("A|B", 2)])

    def zone(self, pick):
        def set_limit(world, expression, size):
            return world.rigs[0].set_quota(expression, size)

        return set_limit, pick(["*", "A|B", "C"]), pick([None, *range(20, 200, 9)])

    close = zone


async def answer(act, world):
    try:
        await act(world)
    except KestrelError as refusal:
        return type(refusal).__name__, refusal.details.get("short")
    finally:
        await world.evaluate()
    return "done", None


@pytest.mark.parametrize("seed", SEEDS)
async def test_histories_with_limits_go_on_three_cells_as_on_one(postgres_server, tmp_path, seed):
    stores, done = {name: {} for name in history.STORES}, Counter()
    for name in "13":
        (tmp_path / name).mkdir()
    async with (
        running_cells(postgres_server, tmp_path / "1", 1, stores) as alone,
        running_cells(postgres_server, tmp_path / "3", 3, stores) as several,
    ):
        both = one, three = World(alone), World(several)
        for world in both:
            await world.rigs[0].set_quota("*", 90)
            await world.rigs[0].set_quota("A|B", 30)
        for _, (what, act) in zip(range(90), Limited(seed), strict=False):
            expected = await answer(act, one)
            print(what, "->", expected)
            assert await answer(act, three) == expected, what
            done[expected[0]] += 1
            stuck = [any(await world.sql("SELECT 1 FROM locks WHERE store < 0")) for world in both]
            assert stuck[0] == stuck[1], what
            for world in both if stuck[0] else ():  # Which file got the last of the quota is luck.
                await unstick(world)
            assert await standing(three) == await standing(one), what
        assert not await three.breaches()
        assert done["done"] > 25 and done["InsufficientAccountLimit"]


async def unstick(world):
    had = (await world.db.read(lambda tx: limits.of(tx, [1])))[1]
    await change_grid(world.rigs, "UPDATE limits SET bytes = NULL")
    for rig in world.rigs:
        await evaluator.retry_hopeful(rig.db, shortfalls.Outlooks({}, {}))
    await world.evaluate()
    for expression, size in had.items():
        await world.rigs[0].set_quota(expression, size)


async def test_borrowing_holds_up_only_the_account_that_lacks(world):
    await world.rigs[0].set_quota("*", 1000)
    alone = """SELECT objid::int4 FROM pg_locks WHERE (locktype, classid, mode) = ('advisory', 4, 'ExclusiveLock')
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())"""
    held = await half_committed(take(world, "a", 10, 1), lambda: world.sql(alone))
    assert held == [[1], [], [1]]
