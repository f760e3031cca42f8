import pytest

from tests.support.api import running_api
from tests.support.database import fresh_database
from tests.support.standins import Issuer


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("api")


@pytest.fixture(scope="module")
def catalogue_url(postgres_server):
    with fresh_database(postgres_server) as url:
        yield url


@pytest.fixture(scope="module")
def root(catalogue_url, folder):
    with running_api(catalogue_url, folder) as http:
        yield http


@pytest.fixture(scope="module")
def issuer(root, folder):
    with Issuer(folder) as issuer:
        root.ok("PUT", "/v1/settings", {"oidc.issuer": issuer.url})
        root.ok("GET", "/ready")
        yield issuer
