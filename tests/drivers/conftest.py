import pytest

from tests.support.standins import Issuer


@pytest.fixture(scope="module")
def issuer(tmp_path_factory):
    with Issuer(tmp_path_factory.mktemp("issuer")) as issuer:
        yield issuer


@pytest.fixture
async def driver(issuer):
    driver = issuer.driver()
    yield driver
    await driver.close()
