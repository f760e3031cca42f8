"""The driver at stores whose answers mean less than they say."""

import time
import zlib

import pytest

from kestrel.standin.dialects import DIALECTS
from kestrel.standin.faults import set_fault
from kestrel.storage.errors import StorageError
from tests.support.standins import Standins, speaking

DATA = b"physics" * 1000


@pytest.fixture(scope="module")
def sites(tmp_path_factory, issuer):
    stores = {name: speaking(name) for name in DIALECTS}
    with Standins(tmp_path_factory.mktemp("stores"), issuer, stores) as standins:
        yield standins


@pytest.mark.parametrize("dialect", DIALECTS)
async def test_a_sample_gives_the_stores_facts_only_if_it_serves_a_byte(sites, driver, dialect):
    site = sites[dialect]
    site.plant("sampled", DATA)
    for expected in (1, len(DATA), len(DATA) + 1):
        assert await driver.sample(site.store, "sampled", expected) == (len(DATA), zlib.adler32(DATA))
    assert await driver.sample(site.store, "absent", 5) is None
    set_fault(site.state, "dead-disks")
    try:
        assert await driver.stat(site.store, "sampled")
        with pytest.raises(StorageError, match="no pool"):
            await driver.sample(site.store, "sampled", len(DATA))
    finally:
        set_fault(site.state, "ok")


async def test_a_404_for_a_token_that_the_store_thinks_expired_is_no_deletion(sites, driver, monkeypatch):
    file = sites["eos"].plant("kept", DATA)
    monkeypatch.setattr("kestrel.storage.webdav.session.clock.seconds", lambda: time.time() - 120)
    with pytest.raises(StorageError, match="answers its deletion with 404"):
        await driver.delete(sites["eos"].store, "kept", time.time() - 60)
    assert file.exists()
