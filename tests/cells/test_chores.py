"""What every cell's daemons do at the same stores, and the operations that need all cells."""

import asyncio
from collections import Counter
from datetime import timedelta
from functools import partial

import pytest

from kestrel.catalogue.admin import drain_reports, draining, handover
from kestrel.catalogue.audit import scrubbing
from kestrel.catalogue.cells import tallies
from kestrel.catalogue.grid import markers, settings
from kestrel.catalogue.lifecycle import reports
from kestrel.model.errors import NotFound, ServiceUnavailable
from kestrel.runner.reading_slots import ReadingSlots
from kestrel.verification.markers import mark_new_stores
from tests.cells.audits import silent
from tests.cells.spread import FILES, events
from tests.support.cells import change_grid
from tests.support.rig import did, eventually
from tests.support.rule_steps import new_account, retire


async def test_each_cell_scrubs_its_own_files_with_its_part_of_the_stores_budget(world, monkeypatch):
    budgets, share_out = [], scrubbing.share_out
    monkeypatch.setattr(scrubbing, "share_out", lambda *given: budgets.append(given[1]) or share_out(*given))
    await world.rig(0).set("scrub.every", "1d")
    await world.rig(0).set("scrub.files_per_day", "100")
    for number, cell in enumerate((1, 2, 2, 2)):
        await world.upload(f"f{number}", "A", cell=cell)
    await world.advance(timedelta(days=2))
    for rig in (*world.rigs, *world.rigs):
        await tallies.exchange(rig.db)
    for rig in world.rigs:
        await rig.db.run(scrubbing.step)
    queued = await world.sql("SELECT unnest(files) FROM tasks WHERE job IN ('check', 'probe')")
    assert (list(map(len, queued)), budgets) == ([0, 1, 3], [25, 75])


async def test_the_cells_share_a_stores_slots_for_copies_within_it(world, monkeypatch):
    monkeypatch.setattr("kestrel.runner.shares.LINGERS", 1)
    store = world.rig(0).store("A")
    first, second = (ReadingSlots(world.rig(cell).db) for cell in (1, 2))
    async with first.turn(store, 1), second.turn(store, 1):
        lent = await world.sql(f"SELECT (granted->>'readings {store.id}')::int FROM shares")
    assert 0 < sum(map(sum, lent)) <= store.max_readings

    async def repaid():
        return not any(await world.sql("SELECT 1 FROM shares"))

    await eventually(repaid)


async def test_a_cell_that_is_behind_makes_no_marker_on_a_bare_mount_point(world):
    await change_grid(world.rigs, partial(markers.forget, store=world.rig(0).store("A")))
    await mark_new_stores(world.rig(0).context)
    (marker := world.rig(0).sites["A"].root / world.rig(0).store("A").marker).rmdir()
    await mark_new_stores(world.rig(1).context)
    assert not marker.exists() and world.rig(1).store("A").marker == marker.name


async def test_a_cell_with_no_files_remembers_a_longer_token_life(world):
    longer = await world.db.read(settings.token_life)
    await world.rig(0).set(settings.DELETE_TOKEN_LIFE.key, "20s")
    assert await world.db.read(settings.token_life) == longer > timedelta(seconds=20)


async def test_an_account_has_one_allowance_of_reports(spread):
    spent = []
    for rig, name in zip(spread.rigs, FILES, strict=True):
        await rig.db.run(partial(reports.suspect, reports=[reports.Report(did(name), "A", rig.author)]))
        [[until], [], []] = await spread.sql("SELECT urgent_at FROM reporters")
        spent.append(until)
    assert spent[0] < spent[1] < spent[2]


async def drain_a_pass(world, cells=range(3)):
    for cell in cells:
        db = world.rig(cell).db
        await db.run(lambda tx: tx.execute("UPDATE drains SET pass_from = catalogue_now()"))
        [number] = (await world.sql("SELECT pass FROM drains"))[cell]
        while (await world.sql("SELECT pass FROM drains"))[cell] == [number]:
            await draining.advance(db)


async def test_a_drains_report_adds_up_the_cells(spread, postgres_server):
    rule = await spread.add_rule("d", "A")
    await spread.evaluate()
    with pytest.raises(NotFound):
        await drain_reports.of_all(spread.db, "A")
    await change_grid(spread.rigs, lambda tx: draining.start(tx, "A", None, move_rules=False, dead=False))
    await drain_a_pass(spread)
    report = await drain_reports.of_all(spread.db, "A")
    assert (report.done, report.files, [(one.rule, one.files) for one in report.groups]) == (False, 3, [(rule.hex, 3)])
    async with silent(postgres_server, spread, 2):
        with pytest.raises(ServiceUnavailable, match="Cell 2"):
            await drain_reports.of_all(spread.db, "A")


@pytest.mark.parametrize("last", [(0,), (2,), (0, 1, 2)])
async def test_a_drain_is_done_and_announced_once_the_last_cell_has_finished(world, last):
    await change_grid(world.rigs, lambda tx: draining.start(tx, "A", None, move_rules=False, dead=False))
    await world.evaluate()
    await drain_a_pass(world, {0, 1, 2} - set(last))
    assert not (await drain_reports.of_all(world.db, "A")).done and not any(await events(world, "store.drained"))
    await asyncio.gather(*(drain_a_pass(world, [cell]) for cell in last))
    assert (await drain_reports.of_all(world.db, "A")).done and sum(await events(world, "store.drained")) == 1


def counted(items):
    counts = Counter()
    for item in items:
        counts[item.kind] += item.count
    return [counts[kind] for kind in ("collections", "files", "rules", "erasures", "refused")]


async def test_an_heir_gets_all_that_any_cell_has(spread, monkeypatch):
    monkeypatch.setattr(handover, "COLLECTIONS_A_PAGE", 1)
    await spread.create("e", cell=1)
    await spread.spread("e", 2)
    await spread.erase("e")
    for name in ("c", "d", "f0"):
        await spread.add_rule(name, "A")
    await spread.evaluate()
    await new_account(spread.rig(0), "bob", {})
    await change_grid(spread.rigs, "SELECT")
    who = await spread.db.read(lambda tx: handover.parties(tx, "ada", "bob"))
    assert counted(await spread.db.run(lambda tx: handover.preview(tx, who), long=True)) == [3, 3, 3, 1, 0]
    assert counted(await retire(spread.rig(0), "ada", "bob")) == [3, 3, 3, 1, 0]
    await spread.evaluate()
    owners = "SELECT owner FROM dids UNION SELECT account FROM rules UNION SELECT account FROM locks"
    assert await spread.sql(f"{owners} UNION SELECT account FROM limits") == [[who.heir.id]] * 3
    assert not any(await spread.sql("SELECT did FROM erasures"))


@pytest.mark.parametrize("step", ["_give_next_collections", "give_files"])
async def test_an_inheritance_is_later_than_what_any_cell_has_ordered_meanwhile(world, monkeypatch, step):
    await (world.create("x", cell=1) if step == "_give_next_collections" else world.upload("x", "A", cell=1))
    await new_account(world.rig(0), "bob", {})
    give, ordered = getattr(handover, step), []

    async def overtaken(tx, **arguments):
        if tx.grid.cell == 1 and not ordered:
            many = "SELECT max(next_serial()) FROM generate_series(1, 100)"
            ordered.append(await world.rig(2).db.run(lambda other: other.value(many)))
        return await give(tx, **arguments)

    monkeypatch.setattr(handover, step, overtaken)
    await retire(world.rig(0), "ada", "bob")
    [[], [inherited], []] = await world.sql("SELECT inherited FROM dids")
    assert ordered[0] < inherited < min(await world.sql("SELECT next_serial()"))[0]
