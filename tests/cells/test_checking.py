"""`kestrel check` over all cells."""

import asyncio

import pytest

from kestrel.catalogue.cells import following, strays
from kestrel.catalogue.erasure import erasing
from kestrel.catalogue.grid import settings
from kestrel.model.errors import ServiceUnavailable
from tests.cells.audits import silent
from tests.support import crossings
from tests.support.cells import change_grid
from tests.support.rig import eventually
from tests.support.world import World

UNGUARDED = "SET LOCAL kestrel.following = on; "


@pytest.fixture
async def world(cells):
    """These tests leave breaches behind."""
    return World(cells)


@pytest.mark.parametrize(
    ("cell", "damage", "invariant", "words"),
    [
        (2, "UPDATE counters SET files = files + 1 WHERE kind = 'stored'", "every counter equals", "cell 2: "),
        (2, "UPDATE stores SET capacity = 5 WHERE name = 'B'", "has the grid", "Cell 2 has another capacity"),
        (1, "UPDATE this_cell SET revision = revision + 1", "has the grid", "Cell 1 is at revision"),
        (0, "DELETE FROM directory WHERE cell = 2", "the directory", "t:f2 was born in cell 2"),
        (0, "UPDATE directory SET cell = 1 WHERE cell = 2", "the directory", "the directory says 1"),
        (0, "INSERT INTO vacant_names VALUES ('t:f2')", "the directory", "the directory says 0"),
    ],
)
async def test_it_finds_damage_in_any_cell(world, monkeypatch, cell, damage, invariant, words):
    monkeypatch.setattr(strays, "NAMES_A_PAGE", 1)
    for name in ("e2", "f2"):
        await world.upload(name, "A", cell=2)
    await world.rig(cell).db.run(lambda tx: tx.connection.execute(UNGUARDED + damage))
    [breach] = await world.breaches()
    assert invariant in breach.invariant
    assert words in " ".join(breach.samples)


@pytest.mark.parametrize("pages", [100, 2], ids=["to the end", "until it dies"])
async def test_a_cells_auditor_compares_its_names_with_the_directory(world, monkeypatch, pages):
    for name, value in {"NAMES_A_PAGE": 1, "OWN_PAGES": 1, "PATIENCE": 3600}.items():
        monkeypatch.setattr(strays, name, value)
    for number in range(7):
        await world.create(f"d{number}", cell=2)
    await world.db.run(lambda tx: tx.execute("DELETE FROM directory"))
    finding = asyncio.create_task(strays.find(world.db.cell(2), asyncio.Semaphore()))
    await eventually(lambda: strays.assist(world.rig(2).db))
    await world.create("meanwhile", cell=2)
    if pages == 2:
        monkeypatch.setattr(strays, "PATIENCE", 0)
    while (pages := pages - 1) and await strays.assist(world.rig(2).db):
        pass
    names, paths = await finding
    assert (names.breaches, paths.breaches) == (7, 0)
    assert [text.split()[0] for text in names.samples] == [f"t:d{number}" for number in range(5)]
    assert not any(await world.sql("SELECT 1 FROM stray_searches"))


async def test_it_finds_a_name_that_cell_0_has_too(world):
    await world.create("twice", cell=2)
    await world.create("other", cell=0)
    await world.db.run(lambda tx: tx.execute("UPDATE dids SET name = 'twice'"))
    [breach] = await world.breaches()
    assert breach.samples == ["t:twice was born in cell 2, and the directory says 0"]


async def test_it_finds_a_part_that_differs(spread):
    await spread.db.run(lambda tx: tx.connection.execute(UNGUARDED + "UPDATE collections SET monotonic = true"))
    [breach] = await spread.breaches()
    assert (breach.invariant, breach.breaches) == ("every part is like its home", 2)


async def test_a_grid_that_changes_meanwhile_is_no_breach(spread, monkeypatch):
    catch_up, changes = following.catch_up, ["2h", "3h"]

    async def overtaken(db, first, wanted):
        if changes:
            value = changes.pop()
            await first.run(lambda tx: settings.change(tx, {"audit.grace": value}))
        for cell in (1, 2):
            await catch_up(first.cell(cell), first, await first.read(following.revision))

    monkeypatch.setattr(following, "catch_up", overtaken)
    assert not await spread.breaches()
    assert not changes


async def test_a_crossing_that_is_half_committed_is_no_breach(spread):
    checks = []

    async def check_meanwhile():
        checks.append(asyncio.create_task(spread.breaches()))
        waiting = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'advisory' AND datname = ANY($1))"
        names = [cell.database for cell in spread.db.grid.cells.values()]
        while not (checks[0].done() or await spread.db.read(lambda tx: tx.value(waiting, names))):
            await asyncio.wait(checks, timeout=0.02)

    with crossings.after("leader committed", check_meanwhile):
        await spread.add_rule("d", "B")
    assert not await checks[0]


async def test_an_order_that_only_its_home_has_yet_to_review_is_no_breach(spread):
    await spread.erase("d")
    await change_grid(spread.rigs, "UPDATE accounts SET status = 'suspended' WHERE name = 'ada'")
    for cell in (0, 2):
        while await spread.rig(cell).db.run(erasing.review_orders):
            pass
    assert not await spread.breaches()


async def test_a_silent_cell_fails_it(world, postgres_server):
    async with silent(postgres_server, world, 2):
        with pytest.raises(ServiceUnavailable, match="Cell 2"):
            await world.breaches()
