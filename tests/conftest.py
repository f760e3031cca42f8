import shutil

import pytest

from tests.support.database import fresh_database, running_server


@pytest.fixture(scope="session")
def postgres_server(tmp_path_factory):
    folder = tmp_path_factory.mktemp("postgres")
    with running_server(folder) as server:
        yield server
    shutil.rmtree(server.data)


@pytest.fixture
def database_url(postgres_server):
    """A fresh, empty database. For a wider scope, use `fresh_database(postgres_server)`."""
    with fresh_database(postgres_server) as url:
        yield url
