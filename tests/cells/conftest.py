import pytest

from kestrel.catalogue.db import database, migrate
from tests.cells.asking import asking
from tests.cells.spread import FILES
from tests.support.cells import running_cells
from tests.support.rule_steps import sql
from tests.support.world import World


@pytest.fixture
async def cells(postgres_server, tmp_path):
    """The rigs of three cells."""
    async with running_cells(postgres_server, tmp_path) as rigs:
        yield rigs


@pytest.fixture
async def world(cells):
    """The same three, as one. Their parts must be like their homes in the end."""
    for cell, rig in enumerate(cells):  # Ids that agree in their low bits share gates, which would hide races.
        await sql(rig, "SELECT setval('dids_id_seq', nextval('dids_id_seq') + $1)", 50 * cell)
    yield (world := World(cells))
    assert not await world.breaches()


@pytest.fixture(params=[(-1, 3600), (3600, 3600), (-1, -1)], ids=["borrows first", "tries first", "is not repeated"])
def either_way(request, monkeypatch):
    """Work that lacks an allowance is planned again once cell 0 has lent it, unless it took too long for that."""
    monkeypatch.setattr(database, "CHEAP_TO_REPEAT", request.param[0])
    monkeypatch.setattr(database, "WORTH_REPEATING", request.param[1])


@pytest.fixture
async def spread(world):
    """The dataset `d` of cell 1, in the container `c` of cell 2, with a file at A in each cell."""
    await world.create("d", cell=1)
    await world.container("c", cell=2)
    await world.attach("c", "d")
    for cell, name in enumerate(FILES):
        await world.upload(name, "A", dataset="d", cell=cell)
    await world.evaluate()
    return world


@pytest.fixture
async def api(world, tmp_path):
    async with asking(world, tmp_path / "api") as asker:
        yield asker


@pytest.fixture
def upgrade_by(world, monkeypatch, tmp_path):
    """Runs a migration again in each cell, without its changes to the schema."""

    async def run(name):
        [script] = (one.read_text() for one in migrate.MIGRATIONS if one.stem.endswith(name))
        lines = (line for line in script.splitlines() if not line.startswith("ALTER"))
        forget = "DELETE FROM migrations WHERE name = '9999_again'"
        (again := tmp_path / "9999_again.sql").write_text("\n".join([*lines, forget]))
        with monkeypatch.context() as patch:
            patch.setattr(migrate, "MIGRATIONS", [*migrate.MIGRATIONS, again])
            for rig in world.rigs:
                await migrate.migrate(rig.config.database_url)

    return run
