"""A real XRootD cluster without room. Its servers are told to keep more free than any disk has."""

from dataclasses import replace
from unittest.mock import AsyncMock

import pytest

from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav.driver import WebDav
from tests.support.xrootd import running_xrootd_cluster

pytestmark = pytest.mark.slow


async def failure_of_copy(driver, store):
    with pytest.raises(StorageError) as refusal:
        await driver.copy(store, "file", store, "copy")
    assert refusal.value.store == store.id
    return refusal.value.kind


@pytest.mark.parametrize("delay", ["", "cms.delay full 1\n"], ids=["writers are refused", "writers are held"])
async def test_a_cluster_whose_servers_have_no_room_is_full_and_one_with_no_servers_is_not(issuer, tmp_path, delay):
    driver = issuer.driver(timeout=5)
    full = f"cms.space min 1000t 1001t\n{delay}"
    with running_xrootd_cluster(tmp_path, issuer.url, issuer.identity, 1, lookup=1, full=full) as [server]:
        for _ in range(10):  # Until the server has joined, and has answered in time.
            if (kind := await failure_of_copy(driver, server.site.store)) is Failure.FULL:
                break
        assert kind is Failure.FULL
        server.stop()
        assert await failure_of_copy(driver, server.site.store) is not Failure.FULL
    await driver.close()


async def test_one_full_server_is_passed_over_and_only_the_last_makes_the_store_full(
    issuer, driver, tmp_path, monkeypatch
):
    """The redirector hears of a server's room only now and then."""
    full, tried = set(), []

    async def pull(_, pull):
        tried.append(pull.root)
        if len(tried) == 1 or pull.root in full:
            full.add(pull.root)
            raise StorageError("No space left on device", store=store.id, kind=Failure.FULL)

    monkeypatch.setattr(WebDav, "_pull", pull)
    with running_xrootd_cluster(tmp_path, issuer.url, issuer.identity, lookup=1) as servers:
        store = servers[0].site.store
        assert await failure_of_copy(driver, store) is not Failure.FULL
        for _ in range(20):
            await driver.copy(store, "file", store, "copy")
        full.update(tried)
        assert await failure_of_copy(driver, store) is Failure.FULL
        full.clear()
        await driver.copy(store, "file", store, "copy")


@pytest.mark.parametrize("who_says", ["the server", "the redirector"])
async def test_a_server_without_the_marker_is_no_room(issuer, driver, tmp_path, monkeypatch, who_says):
    monkeypatch.setattr("kestrel.storage.webdav.driver._MOST_TRIES", 2)
    with running_xrootd_cluster(tmp_path, issuer.url, issuer.identity, lookup=1) as (marked, _):
        store = replace(marked.site.store, marker=".kestrel-0123456789abcdef")
        (marked.site.root / store.marker).mkdir()
        store = replace(store, marked_at=(await driver.call_roll(store)).shown)
        if who_says == "the server":
            refusal = StorageError("No space left on device", store=store.id, kind=Failure.FULL)
            monkeypatch.setattr(WebDav, "_pull", AsyncMock(side_effect=refusal))
            assert await failure_of_copy(driver, store) is Failure.FULL
            return
        marked.stop()
        later = issuer.driver(timeout=5)
        assert await failure_of_copy(later, store) is not Failure.FULL
        with (marked.site.state / "xrootd.cfg").open("a") as configuration:
            configuration.write("cms.space min 1000t 1001t\n")
        marked.start()
        for _ in range(10):  # Until it has joined.
            if (kind := await failure_of_copy(later, store)) is Failure.FULL:
                break
        await later.close()
        assert kind is Failure.FULL
