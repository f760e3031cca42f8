"""An S3 store that throttles is busy, not broken. One that its destination cannot pull from is copied through us."""

import asyncio
import itertools
from contextlib import closing, contextmanager
from dataclasses import replace
from urllib.parse import urlsplit

import pytest

from kestrel.client.stores import Stores, sum_up
from kestrel.standin.peers import CUT, set_ways
from kestrel.storage.busy import Busy
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.s3.signing import signed_url
from tests.drivers import test_s3
from tests.drivers.test_s3 import DATA, soon
from tests.support.s3_gateway import gateway
from tests.support.standins import Standins

server, bucket, driver, path = test_s3.server, test_s3.bucket, test_s3.driver, test_s3.path
SLOW_DOWN = 503, "SlowDown"


@pytest.fixture
def disk(issuer, tmp_path):
    with Standins(tmp_path, issuer, {"disk": {}}) as standins:
        yield standins["disk"]


@contextmanager
def answering(issuer, bucket, *answers):
    """The bucket, at a proxy that gives these in turn. None passes a request on."""
    turns = itertools.cycle(answers)
    with gateway(issuer.identity, bucket, lambda *_: next(turns)) as url:
        yield replace(bucket.store, url=url)


async def read(driver, store, path):
    return b"".join([chunk async for chunk in driver.get(store, path)])


async def test_throttled_requests_are_repeated(issuer, driver, bucket, path, tmp_path):
    (local := tmp_path / "file").write_bytes(DATA)
    with answering(issuer, bucket, SLOW_DOWN, None) as store, closing(Stores(str(issuer.identity.ca_file))) as client:
        await asyncio.to_thread(client.put, signed_url(store, "PUT", path, soon()), local, sum_up(local, int), int)
        assert await read(driver, store, path) == DATA
    with answering(issuer, bucket, SLOW_DOWN, *[None] * 9) as store:
        assert (await driver.describe(store, path)).bytes == len(DATA)


@pytest.mark.parametrize(
    ("code", "kind"),
    [("SlowDown", Failure.BUSY), ("SlowDownRead", Failure.BUSY), ("ServiceUnavailable", Failure.UNREACHABLE)],
)
async def test_a_store_that_throttles_is_told_from_one_that_is_down(issuer, driver, bucket, path, code, kind):
    driver.webdav.session.busy = Busy(0)
    with answering(issuer, bucket, (503, code)) as store:
        for ask in driver.describe, lambda *where: read(driver, *where):
            with pytest.raises(StorageError) as failure:
                await ask(store, path)
            assert (failure.value.store, failure.value.kind) == (store.id, kind)


async def failures_before_a_copy(driver, source, path, disk):
    kinds = []
    for attempt in range(5):
        try:
            await driver.copy(source, path, disk.store, f"{path}{attempt}")
        except StorageError as error:
            kinds.append(error.kind)
        else:
            assert (disk.root / f"{path}{attempt}").read_bytes() == DATA
            break
    return kinds


async def test_a_pull_that_is_throttled_is_held_against_nobody(issuer, driver, bucket, disk, path, monkeypatch):
    bucket.plant(path, DATA)
    with answering(issuer, bucket, SLOW_DOWN, *[None] * 99) as store:
        monkeypatch.setitem(issuer.stores, store.id, store)
        assert await failures_before_a_copy(driver, store, path, disk) == [Failure.BUSY]


async def test_bytes_are_carried_to_a_store_that_cannot_reach_the_api(issuer, driver, bucket, disk, path):
    bucket.plant(path, DATA)
    set_ways(disk.state, {urlsplit(issuer.url).port: CUT})
    assert await failures_before_a_copy(driver, bucket.store, path, disk) == [Failure.OTHER, Failure.BUSY]
