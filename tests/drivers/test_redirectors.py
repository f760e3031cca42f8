"""The driver against a real XRootD redirector, which has its default look-up delay."""

import asyncio
import time
from dataclasses import replace

import pytest

from kestrel.storage.driver import Entry
from kestrel.storage.errors import StorageError
from tests.support.xrootd import running_xrootd, running_xrootd_cluster

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def source(issuer, tmp_path_factory):
    with running_xrootd(tmp_path_factory.mktemp("source"), issuer.url, issuer.identity) as site:
        site.plant("file", b"bytes")
        yield site


@pytest.fixture(scope="module")
def servers(issuer, tmp_path_factory):
    with running_xrootd_cluster(tmp_path_factory.mktemp("nodes"), issuer.url, issuer.identity, 3) as servers:
        yield servers


@pytest.fixture
def store(servers):
    return servers[0].site.store


async def test_no_copy_waits_for_the_redirector_and_scouts_leave_nothing(driver, source, servers, store, monkeypatch):
    sent, send = [], driver.session.http.send

    def noting(method, url, *more, **options):
        sent.append((method, url.startswith(store.url)))
        return send(method, url, *more, **options)

    monkeypatch.setattr(driver.session.http, "send", noting)
    await asyncio.gather(*(driver.copy(source.store, "file", store, f"many/{number}") for number in range(60)))
    assert sent.count(("COPY", False)) == 60 and ("COPY", True) not in sent and sent.count(("PUT", True)) < 60
    assert [(await driver.stat(store, f"many/{number}")).bytes for number in range(60)] == [5] * 60
    assert sum(len(list(server.site.root.glob("many/*"))) for server in servers) == 60
    assert not any(list(server.site.root.glob(".kestrel-scout*")) for server in servers)


async def test_many_files_are_copied_out_and_deleted_at_once(driver, source, servers, store):
    """They share tokens, which a redirector takes only while they are short."""
    paths = [f"out/{number}.{'f' * (number % 2 * 200)}" for number in range(100)]
    planted = [servers[number % 3].site.plant(path, b"x") for number, path in enumerate(paths)]
    await asyncio.gather(*(driver.copy(store, path, source.store, path) for path in paths))
    assert all((source.root / path).exists() for path in paths)
    expires = time.time() + 600
    assert all(await asyncio.gather(*(driver.delete(store, path, expires) for path in paths)))
    assert not any(path.exists() for path in planted)


async def test_a_listing_has_the_entries_of_all_servers(driver, servers, store):
    for number, server in enumerate(servers):
        server.site.plant(f"spread/{number}", b"x")
    assert await driver.list_folder(store, "spread") == [Entry(str(number), 1) for number in range(3)]


async def test_a_redirector_of_another_kind_is_told_so(driver, source, store):
    with pytest.raises(StorageError, match="give it the kind xrootd-cluster") as refusal:
        await driver.copy(source.store, "file", replace(store, kind=None), "unstated")
    assert refusal.value.store == store.id


async def test_a_single_server_of_this_kind_works_too(driver, source, store):
    await driver.copy(source.store, "file", replace(source.store, kind=store.kind), "twin")
    assert (source.root / "twin").read_bytes() == b"bytes"


async def test_a_dead_server_fails_one_copy_which_is_not_sent_elsewhere(driver, source, servers, store):
    await asyncio.gather(*(driver.copy(source.store, "file", store, f"before/{number}") for number in range(30)))
    dead = max(servers, key=lambda server: len(list(server.site.root.glob("before/*"))))
    dead.stop()
    failed = []
    for number in range(60):
        try:
            await driver.copy(source.store, "file", store, f"after/{number}")
        except StorageError as error:
            failed.append((number, error.store))
    landed = {int(path.name) for server in servers for path in server.site.root.glob("after/*")}
    assert len(failed) <= 2  # A scout that it had answered may have been on its way back.
    assert failed == [(number, store.id) for number in range(60) if number not in landed]
