import os
import secrets

import pytest

from tests.support.rucio import Rucio

PEOPLE = "".join(
    f'[accounts.{name}]\npassword = "{name}-secret"\nscopes = ["{name}"]\nquotas = {{ "*" = "1GB" }}\n'
    for name in ("mei", "raj")
)


@pytest.fixture(scope="module")
def people(cluster):
    cluster.client.post("/v1/apply", {"grid": PEOPLE})


def stock_client(cluster, tmp_path_factory, name):
    return Rucio(tmp_path_factory.mktemp(name), cluster.url, cluster.ca_file, name, password=f"{name}-secret")


@pytest.fixture(scope="module")
def mei(cluster, people, tmp_path_factory):
    with stock_client(cluster, tmp_path_factory, "mei") as rucio:
        yield rucio


@pytest.fixture(scope="module")
def raj(cluster, people, tmp_path_factory):
    with stock_client(cluster, tmp_path_factory, "raj") as rucio:
        yield rucio


@pytest.fixture
def new_file(tmp_path):
    def make(content=None):
        path = tmp_path / f"f{secrets.token_hex(6)}"
        path.write_bytes(os.urandom(3000) if content is None else content)
        return path

    return make


@pytest.fixture
def dataset():
    """A name that is not taken, with a slash, which the client must encode."""
    return f"runs/{secrets.token_hex(6)}"
