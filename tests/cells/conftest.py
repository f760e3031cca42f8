import pytest

from tests.support.cells import running_cells
from tests.support.world import World


@pytest.fixture
async def cells(postgres_server, tmp_path):
    """The rigs of three cells."""
    async with running_cells(postgres_server, tmp_path) as rigs:
        yield rigs


@pytest.fixture
async def world(cells):
    """The same three, as one. Their parts must be like their homes in the end."""
    yield (world := World(cells))
    assert not await world.breaches()
