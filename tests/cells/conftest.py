import pytest

from tests.support.cells import running_cells


@pytest.fixture
async def cells(postgres_server, tmp_path):
    """The rigs of three cells."""
    async with running_cells(postgres_server, tmp_path) as rigs:
        yield rigs
