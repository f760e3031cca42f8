"""What dCache, EOS and StoRM each ask of the driver, at stand-ins that are as strict as their source."""

import asyncio
import secrets
import socket
import ssl
import time
import zlib
from dataclasses import replace
from urllib.parse import urlsplit

import pytest

from kestrel.standin.faults import set_fault
from kestrel.storage.driver import UNSUMMED, Facts
from kestrel.storage.errors import CanOverwrite, Failure, StorageError
from kestrel.storage.tokens import url_of
from kestrel.storage.webdav.selftest import check_store
from kestrel.storage.webdav.uploading import UploadFolders
from tests.support.rig import eventually
from tests.support.standins import Issuer, Standins, speaking

DATA = b"physics" * 100
FACTS = Facts(len(DATA), zlib.adler32(DATA))
STORES = {
    "plain": {},
    "dcache": speaking("dcache", marker_seconds=0.1, requests_a_second=0),
    "limited": speaking("dcache"),
    "blocking": speaking("dcache", bad_logins=3),
    "unfit": speaking("dcache", bad_logins=3),
    "eos": speaking("eos"),
    "open-eos": speaking("eos", write_once_subject=None),
    "storm": speaking("storm", marker_seconds=0.1),
}


@pytest.fixture(scope="module")
def sites(tmp_path_factory, issuer):
    with Standins(tmp_path_factory.mktemp("stores"), issuer, STORES) as standins:
        yield standins


@pytest.fixture
def path():
    return f"demo/{secrets.token_hex(4)}/file"


async def failures(driver, store):
    return {check.name: check.problem for check in await check_store(driver, store) if check.problem}


@pytest.mark.parametrize(
    ("name", "kind"),
    [("eos", None), ("eos", "dcache"), ("storm", None), ("storm", "eos"), ("dcache", "eos"), ("dcache", "xrootd")],
)
async def test_the_self_test_fails_a_store_of_another_kind(driver, sites, name, kind):
    assert await failures(driver, replace(sites[name].store, kind=kind))
    assert not await failures(driver, sites[name].store)


async def test_two_stores_of_one_instance_need_their_token_base_and_stay_apart(issuer, driver, sites, path):
    site = sites["dcache"]
    disk, tape = (replace(site.store, url=f"{site.store.url}{name}/", token_base="/data/") for name in ("disk", "tape"))
    for name in ("disk", "tape"):
        site.plant(f"{name}/{path}", DATA)
    assert "signed URL" in await failures(driver, replace(disk, token_base=None))
    assert not await failures(driver, disk) and not await failures(driver, tape)
    headers = {"Authorization": driver.session.store_wide(disk, "read")}
    answers = [await driver.session.call(store, "GET", url_of(store, path), headers) for store in (disk, tape)]
    assert [answer.status for answer in answers] == [200, 403]


async def test_an_eos_where_writers_can_overwrite_fails_and_is_readied_for_no_upload(driver, sites, path):
    site = sites["open-eos"]
    assert "write-once account" in (await failures(driver, site.store))["no overwriting"]
    with pytest.raises(CanOverwrite):
        await UploadFolders(driver).prepare(site.store, path)
    assert list((site.root / path).parent.iterdir()) == []


async def test_eos_takes_an_upload_only_into_a_folder_that_was_made(issuer, driver, sites, path):
    store = sites["eos"].store
    url = issuer.signer.signed_url(store, "create", path, time.time() + 60)
    assert (await driver.session.call(store, "PUT", url, {}, DATA)).status == 409
    await UploadFolders(driver).prepare(store, path)
    assert (await driver.session.call(store, "PUT", url, {}, DATA)).status == 201


async def test_a_redirect_without_tls_is_followed_without_the_token_and_only_for_such_kinds(driver, sites, path):
    sites["eos"].plant(path, DATA)
    assert await driver.read_facts(sites["eos"].store, path) == FACTS  # Its data server refuses any token.
    with pytest.raises(StorageError, match="without TLS"):
        await driver.read_facts(replace(sites["eos"].store, kind="xrootd"), path)


async def test_a_broken_upload_at_storm_has_a_size_and_no_checksum(issuer, driver, sites, path):
    site = sites["storm"]
    url = urlsplit(issuer.signer.signed_url(site.store, "create", path, time.time() + 60))
    tls = ssl.create_default_context(cafile=issuer.identity.ca_file)

    async def arrived():
        return (site.root / path).exists() and (site.root / path).stat().st_size == len(DATA)

    with tls.wrap_socket(socket.create_connection((url.hostname, url.port)), server_hostname=url.hostname) as wire:
        wire.sendall(f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: x\r\nContent-Length: 9999\r\n\r\n".encode() + DATA)
        await eventually(arrived)
    assert await driver.stat(site.store, path, 9999) == Facts(len(DATA), UNSUMMED)
    assert await driver.stat(site.store, path, len(DATA)) == FACTS  # With the right size, its bytes decide.
    assert await driver.facts_of_stranger(site.store, path) == FACTS
    with pytest.raises(StorageError, match="no size and adler32"):
        await driver.stat(site.store, path)


@pytest.mark.parametrize("name", ["dcache", "storm"])
async def test_a_copy_waits_in_the_queue_for_longer_than_it_may_stall(issuer, sites, path, name):
    site, driver = sites[name], issuer.driver(stall=6)
    sites["plain"].plant(path, DATA)
    set_fault(site.state, "queued")
    copying = asyncio.create_task(driver.copy(sites["plain"].store, path, site.store, path))
    ended, _ = await asyncio.wait([copying], timeout=7)
    set_fault(site.state, "ok")
    await copying
    await driver.close()
    assert not ended and (site.root / path).read_bytes() == DATA


async def test_a_copy_that_outwaits_its_token_is_put_off_as_busy(issuer, sites, path, monkeypatch):
    monkeypatch.setattr("kestrel.storage.webdav.third_party.LONGEST_QUEUE", 0)
    site, driver = sites["dcache"], issuer.driver(stall=6)
    set_fault(site.state, "queued")
    with pytest.raises(StorageError) as raised:
        await driver.copy(sites["plain"].store, path, site.store, path)
    set_fault(site.state, "ok")
    await driver.close()
    assert raised.value.kind is Failure.BUSY


async def test_a_copy_whose_source_hangs_does_not_outwait_its_token(issuer, sites, path, monkeypatch):
    monkeypatch.setattr("kestrel.storage.webdav.third_party.LONGEST_QUEUE", 0)
    source, driver = sites["plain"], issuer.driver(stall=6)
    set_fault(source.state, "hang")
    with pytest.raises(StorageError, match="while its token lasted"):
        await driver.copy(source.store, path, sites["dcache"].store, path)
    set_fault(source.state, "ok")
    await driver.close()


async def test_a_store_that_is_too_busy_does_not_fail_its_test(issuer, sites):
    driver = issuer.driver(busy=0)
    set_fault(sites["plain"].state, "busy")
    with pytest.raises(StorageError, match="too busy"):
        await check_store(driver, sites["plain"].store)
    set_fault(sites["plain"].state, "ok")
    await driver.close()


async def test_more_requests_than_dcache_allows_all_succeed(driver, sites, path):
    site = sites["limited"]
    site.plant(path, DATA)
    asking = [ask(site.store, path) for _ in range(400) for ask in (driver.stat, driver.read_facts)]
    assert set(await asyncio.gather(*asking)) == {FACTS}


async def test_a_block_for_bad_tokens_is_sat_out_but_by_no_deletion_past_its_time(issuer, driver, sites, path):
    site, hasty = sites["blocking"], issuer.driver(busy=0)
    file = site.plant(path, DATA)
    for _ in range(3):
        assert (await hasty.session.call(site.store, "GET", url_of(site.store, path), {})).status == 401
    refusals = await asyncio.gather(
        hasty.stat(site.store, path), driver.delete(site.store, path, time.time() + 3), return_exceptions=True
    )
    await hasty.close()
    assert refusals[0].kind is Failure.BUSY and isinstance(refusals[1], StorageError)
    assert await driver.stat(site.store, path) == FACTS
    assert file.exists()


@pytest.mark.slow
async def test_the_self_test_fails_a_dcache_that_would_block_rucios_client(driver, sites):
    [(name, problem)] = (await failures(driver, sites["unfit"].store)).items()
    assert name == "Rucio's client" and "max-allowed" in problem


async def test_dcache_learns_a_new_key_only_when_it_is_restarted(tmp_path, path):
    with Issuer(tmp_path) as issuer, Standins(tmp_path, issuer, {"d": STORES["dcache"]}) as sites:
        driver, store = issuer.driver(), sites["d"].store
        assert await driver.stat(store, path) is None
        issuer.rotate()
        with pytest.raises(StorageError, match="401"):
            await driver.stat(store, path)
        sites.kill()
        sites.start()
        assert await driver.stat(store, path) is None
        await driver.close()
