"""Work that needs no absent cell does not wait for one."""

import asyncio
from contextlib import asynccontextmanager, suppress
from dataclasses import replace
from unittest.mock import Mock, patch

import pytest

from kestrel.catalogue.cells import following, grid_changes, lending
from kestrel.catalogue.db import database
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.grid import settings
from kestrel.catalogue.names import loads
from kestrel.catalogue.policy import limits, quotas, rule_ids, rules, shortfalls
from kestrel.client import manifest
from kestrel.daemons import evaluator
from kestrel.decisions.files import births
from kestrel.model.errors import (
    DataIdentifierAlreadyExists,
    DuplicateRule,
    InsufficientAccountLimit,
    ServiceUnavailable,
)
from kestrel.runner.context import Context
from kestrel.runner.process import attend
from kestrel.verification.adoption import adopt
from tests.cells.audits import DATA, CellsAudit
from tests.cells.test_quota import take
from tests.support import history
from tests.support.cells import away, change_grid
from tests.support.crossings import writing
from tests.support.rig import did, eventually


@asynccontextmanager
async def silent(server, world, cell):
    """The other cells' rigs know it, as a process soon does."""
    for rig in world.rigs:
        await rig.db.everywhere(Database.refresh_grid)
    pools = [rig.db.cell(cell).pool for rig in world.rigs if rig is not world.rig(cell)]
    with patch.multiple(database, CELL_PATIENCE=0.2, READ_PATIENCE=0, GLANCE_DEADLINE=30):
        async with away(server, world.rig(cell)):
            try:
                for pool in pools:
                    pool.note_silence(True)
                yield
            finally:
                for pool in pools:
                    pool.note_silence(False)


async def test_a_daemon_learns_that_a_cell_is_away_and_that_it_is_back(world, postgres_server, monkeypatch):
    async def main(context):
        async def finds(silence):
            return context.db.cell(2).silent == silence

        async with silent(postgres_server, world, 2):
            with pytest.raises(ServiceUnavailable):
                await context.db.run(writing(1, 2))
            await eventually(lambda: finds(True))
            with monkeypatch.context() as patched, pytest.raises(ServiceUnavailable, match="Cell 2"):
                patched.setattr(database, "CELL_PATIENCE", 3600)
                await context.db.run(writing(1, 2))
        await eventually(lambda: finds(False))
        await context.db.run(writing(1, 2))
        daemon.cancel()

    daemon = asyncio.create_task(attend(Context("expirer", world.rig(1).config), main))
    with pytest.raises(asyncio.CancelledError):
        await daemon


@pytest.mark.parametrize(("limit", "in_the_end"), [(6, {"B"}), (7, {"B", "C"})])
async def test_a_rule_that_lacks_quota_holds_up_no_other_rule_on_its_files(world, postgres_server, limit, in_the_end):
    await change_grid(world.rigs, "INSERT INTO accounts (name) VALUES ('bob')")
    await change_grid(world.rigs, lambda tx: limits.set_limits(tx, {("bob", "*"): limit}))
    await lending.anew(world.db)
    await world.create("d", cell=1)
    await world.add_rule("d", "B")
    await world.state(replace(world.request("d", "C"), account=2))
    await world.evaluate()
    home = world.rig(1)
    async with silent(postgres_server, world, 2):
        await world.upload("f", "A", dataset="d", cell=1)
        await home.evaluate()
        assert await world.locked_at("f") == {"B"}
        assert "cell 2" in await home.db.read(lambda tx: tx.value("SELECT max(shortfall) FROM rules"))
        _, outlooks = await home.db.read(lambda tx: shortfalls.hopeful(tx, shortfalls.Outlooks({}, {})))
    await evaluator.retry_hopeful(home.db, outlooks)
    await world.evaluate()
    assert await world.locked_at("f") == in_the_end


async def test_new_files_go_to_a_part_while_the_home_is_away(spread, postgres_server, monkeypatch):
    monkeypatch.setattr(loads, "SILENCE", 3600)  # No steward reports again.
    await change_grid(spread.rigs, "UPDATE cells SET births = true")
    await spread.create("whole", cell=1)
    for rig in spread.rigs:
        await loads.Meter(rig.db).report()
    loads._known.clear()
    async with silent(postgres_server, spread, 1):
        assert await spread.claim("new", None, "d") == 2
        (audit := CellsAudit(spread)).sites["A"].plant("old", DATA)
        assert await audit.register("registered", "A", "old", DATA, "d")
        assert await spread.claim("other", None, "whole") == 1


async def test_an_upload_learns_of_its_dataset_and_its_rule_without_every_part(spread, postgres_server):
    await spread.add_rule("d", "A")
    async with silent(postgres_server, spread, 2):
        with pytest.raises(DataIdentifierAlreadyExists) as taken:
            await spread.create("d", cell=1)
        assert taken.value.details == {"kind": "dataset"}
        with pytest.raises(DuplicateRule):
            await spread.add_rule("d", "A")


async def test_the_short_id_that_commands_print_needs_only_its_own_cell(world, postgres_server):
    ids = []
    for cell in 1, 2:
        await world.create(f"d{cell}", cell=cell)
        ids.append(await world.add_rule(f"d{cell}", "A"))
    async with silent(postgres_server, world, 2):
        assert await rule_ids.complete(world.db, ids[0].hex[:12]) == ids[0]
        for doubtful in ids[0].hex[:4], ids[1].hex[:12]:
            with pytest.raises(ServiceUnavailable, match="Cell 2"):
                await rule_ids.complete(world.db, doubtful)


async def test_a_registration_tells_which_files_it_has_registered(world, postgres_server):
    audit, wanted = CellsAudit(world), []
    await change_grid(world.rigs, "UPDATE cells SET births = true")
    await change_grid(world.rigs, lambda tx: settings.change(tx, {"cells.births": "random"}))
    drawn = births.scatter([births.Birth(did(f"f{number}")) for number in range(30)], world.db.grid.cells.values())
    for cell in 1, 2:
        audit.sites["A"].plant(f"old{cell}", DATA)
        name = next(name.name for name, there in drawn.items() if there == cell)
        wanted.append(audit.existing(name, "A", f"old{cell}", DATA))
    audit.sites["A"].plant("first", DATA)
    await audit.adopt("first", "first", 1)
    async with silent(postgres_server, world, 2):
        made, failure = await adopt(audit.rig.context, audit.rig.store("A"), wanted)
        assert made is True and failure.details == {"cell": 2}
        with pytest.raises(ServiceUnavailable):
            await adopt(audit.rig.context, audit.rig.store("A"), wanted[1:])
    assert await adopt(audit.rig.context, audit.rig.store("A"), wanted) == [False, True]


def test_the_client_asks_again_for_the_files_whose_cell_was_away():
    away = {"ExceptionClass": "ServiceUnavailable", "ExceptionMessage": "Cell 2", "details": {"cell": 2}}
    entries, made = [manifest.Entry(f"t:{name}", name, 1, "00000001") for name in "ab"], {"new": True, "error": None}
    api = Mock(**{"call.side_effect": [[made, {"new": False, "error": away}], [made]]})
    assert manifest.register(api, "A", entries) == [(entry, True, None) for entry in entries]
    assert api.call.call_args.args[2]["files"] == [entries[1]._asdict()]


async def change_without_cell_2(world, work):
    with pytest.raises(ServiceUnavailable, match="cell 2"):
        await work
    await following.keep_up(world.rig(1).db)


async def test_a_limit_that_is_lowered_meanwhile_leaves_all_but_the_absent_cells_allowance(world, postgres_server):
    await world.rigs[0].set_quota("*", 600)
    await lending.anew(world.db)
    await take(world, "far", 30, 2)
    async with silent(postgres_server, world, 2):
        await change_without_cell_2(world, world.rigs[0].set_quota("*", 500))
        await take(world, "a", 400, 1)
        with pytest.raises(ServiceUnavailable, match="Cell 2"):
            await take(world, "b", 1, 1)
    await grid_changes.spread(world.db)
    assert not await lending.differences(world.db)
    with pytest.raises(InsufficientAccountLimit):
        await take(world, "c", 71, 2)
    await take(world, "b", 70, 1)


async def test_a_store_that_comes_under_a_limit_meanwhile_lets_nobody_pass_it(world, postgres_server):
    await history.set_zone(world, "A")
    await world.rigs[0].set_quota("zone=x", 600)
    await lending.anew(world.db)
    await take(world, "far", 580, 2, "B")
    async with silent(postgres_server, world, 2):
        await change_without_cell_2(world, history.set_zone(world, "AB"))
        with pytest.raises(ServiceUnavailable, match="Cell 2"):
            await take(world, "a", 21, 1)
    await grid_changes.spread(world.db)
    await lending.Lender(world.db).renew_lapsed()
    await take(world, "b", 10, 1)
    with pytest.raises(InsufficientAccountLimit):
        await take(world, "c", 11, 1)


async def test_a_store_that_leaves_a_limit_meanwhile_stops_no_upload_and_may_come_back(world, postgres_server):
    await history.set_zone(world, "AB")
    await world.rigs[0].set_quota("zone=x", 600)
    await lending.anew(world.db)
    await take(world, "near", 50, 1, "B")
    async with silent(postgres_server, world, 2):
        await change_without_cell_2(world, history.set_zone(world, "A"))
        await take(world, "a", 10, 1)
        await take(world, "b", 440, 1)
        with pytest.raises(ServiceUnavailable, match="Cell 2"):
            await take(world, "c", 1, 1)
        await change_without_cell_2(world, history.set_zone(world, "AB"))
    await grid_changes.spread(world.db)
    assert not await lending.differences(world.db)
    with pytest.raises(InsufficientAccountLimit):
        await take(world, "d", 101, 2)
    await history.set_zone(world, "A")
    await take(world, "e", 150, 2)
    with pytest.raises(InsufficientAccountLimit):
        await take(world, "f", 1, 1)


async def test_daemons_plan_on_no_more_than_can_be_lent_after_a_store_has_left_a_limit(world, postgres_server):
    await history.set_zone(world, "AB")
    await world.rigs[0].set_quota("zone=x", 600)
    await lending.anew(world.db)
    await take(world, "first", 20, 0, "B")
    await take(world, "near", 50, 1, "B")
    rig = world.rig(1)

    async def counted(tx):
        [budget] = (await quotas.budgets_within_reach(tx, [1])).values()
        if budget.uncounted is not None:
            budget.require_whole()
        return budget.room(rig.store("A").id)

    async with silent(postgres_server, world, 2):
        await change_without_cell_2(world, history.set_zone(world, "A"))
        assert await rig.db.run(counted) == 430  # Cell 2 was lent 100.
        await take(world, "fits", 430, 1)
        with pytest.raises(ServiceUnavailable, match="Cell 2"):
            await take(world, "more", 1, 1)


async def test_a_dry_run_needs_no_more_cells_than_its_rule(world, postgres_server):
    await world.rigs[0].set_quota("B", 600)
    await lending.anew(world.db)
    for name, size in ("fits", 500), ("doubtful", 501):  # Cell 2 was lent 100.
        await world.create(name, cell=1)
        await world.upload(f"{name}.file", "A", bytes(size), dataset=name, cell=1)

    async def tried(name):
        rig = world.rig(1)
        [outcome] = await rig.db.run(lambda tx: rules.add(tx, [rig.request(name, "B")], dry_run=True))
        assert isinstance(outcome, rules.Accepted)

    async with silent(postgres_server, world, 2):
        with pytest.raises(ServiceUnavailable, match="Cell 2"):
            await tried("doubtful")
        await tried("fits")
        await world.add_rule("fits", "B")


async def test_a_limit_that_is_raised_meanwhile_and_put_back_holds(world, postgres_server):
    await world.rigs[0].set_quota("*", 600)
    await lending.anew(world.db)
    taken = []

    async def attempt(size, cell):
        with suppress(ServiceUnavailable, InsufficientAccountLimit):
            await take(world, f"f{size}", size, cell)
            taken.append(size)

    async with silent(postgres_server, world, 2):
        await change_without_cell_2(world, world.rigs[0].set_quota("*", 6000))
        await take(world, "a", 400, 1)
        await attempt(3000, 1)
        await change_without_cell_2(world, world.rigs[0].set_quota("*", 600))
    await grid_changes.spread(world.db)
    await attempt(50, 2)
    assert taken in ([3000], [50])


async def test_a_capacity_that_is_lowered_meanwhile_stops_no_upload(world, postgres_server):
    await change_grid(world.rigs, "UPDATE stores SET capacity = 6000")
    await lending.anew(world.db)
    async with silent(postgres_server, world, 2):
        await change_without_cell_2(world, change_grid(world.rigs, "UPDATE stores SET capacity = 5000"))
        await take(world, "a", 2000, 1)  # It needs as much again to be sealed.
        with pytest.raises(ServiceUnavailable, match="Cell 2"):
            await take(world, "b", 1, 1)
    await grid_changes.spread(world.db)
