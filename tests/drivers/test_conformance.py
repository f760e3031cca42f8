"""What the driver must do on every kind of store, judged from the bytes there."""

import asyncio
import hashlib
import os
import secrets
import time
import zlib
from contextlib import suppress
from dataclasses import replace
from urllib.parse import urlsplit

import pytest
import requests
from rucio.rse.protocols.webdav import NoRename

from kestrel.decisions.stores.store_habits import habits_of
from kestrel.model.stores import Seal
from kestrel.standin.dialects import DIALECTS
from kestrel.storage.driver import Entry, Facts
from kestrel.storage.drivers import drivers
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.tokens import url_of
from kestrel.storage.webdav.driver import WebDav
from tests.support.checks import problems
from tests.support.seaweed import Seaweed
from tests.support.standins import GO, Standins, speaking
from tests.support.xrootd import running_xrootd

DATA = os.urandom(3000)


def facts(data):
    return Facts(len(data), zlib.adler32(data))


def drops_on_refusal(request):
    """With `ofs.persist`, XRootD deletes the file that was in a PUT's way. So no path is ever written twice."""
    return any(name in request.node.name for name in ("xrootd-5.9", "xrootd-synced", "real-xrootd"))


def soon():
    return time.time() + 60


@pytest.fixture(scope="module")
def standins(tmp_path_factory, issuer):
    # These tests share one address, and some of their clients never ask twice. test_busy_stores.py has the limit.
    stores = {name: speaking(name, requests_a_second=0) for name in DIALECTS}
    with Standins(tmp_path_factory.mktemp("stores"), issuer, stores | {"other": {}}) as standins:
        yield standins


# Each driver, with the stores that it is tried at. A new driver adds its own, and a branch to `site`.
SITES = {"webdav": [*DIALECTS, GO, pytest.param("real-xrootd", marks=pytest.mark.slow)], "s3": ["seaweedfs"]}
# For what rests on tokens, renaming or a disk. test_s3.py has what takes its place there.
only_webdav = pytest.mark.parametrize("site", SITES["webdav"], indirect=True)


@pytest.fixture
async def driver(issuer):
    """As Kestrel's processes have it, choosing by store."""
    driver = drivers(lambda: issuer.signer, str(issuer.identity.ca_file))
    yield driver
    await driver.close()


@pytest.fixture(scope="module", params=[site for sites in SITES.values() for site in sites])
def site(request, standins, issuer, tmp_path_factory):
    if request.param in DIALECTS:
        yield standins[request.param]
    elif request.param == "seaweedfs":
        with Seaweed(tmp_path_factory.mktemp("s3"), issuer.identity) as server:
            bucket = server.bucket()
            issuer.stores[bucket.store.id] = bucket.store
            yield bucket
    elif request.param == "go":
        with Standins(tmp_path_factory.mktemp("go"), issuer, {"go": {}}, language="go") as own:
            yield own["go"]
    else:
        with running_xrootd(tmp_path_factory.mktemp("xrootd"), issuer.url, issuer.identity) as site:
            yield site


@pytest.fixture
def other(standins):
    return standins["other"]


@pytest.fixture
def path():
    return f"demo/{secrets.token_hex(4)}/run7~a.root.1f-0123456789abcdef"


@pytest.mark.parametrize("size", [0, 1, 3000, 5_000_000])
async def test_a_file_is_copied_in_within_and_out(driver, site, other, path, size):
    data = os.urandom(size)
    other.plant(path, data)
    await driver.copy(other.store, path, site.store, path)
    await driver.copy(site.store, path, site.store, f"{path}2")
    await driver.copy(site.store, f"{path}2", other.store, f"{path}3")
    assert await driver.stat(site.store, path) == await driver.read_facts(site.store, path) == facts(data)
    assert (site.root / path).read_bytes() == (other.root / f"{path}3").read_bytes() == data


async def test_a_copy_never_overwrites(driver, site, other, path):
    other.plant(path, DATA)
    file = site.plant(path, b"precious")
    with pytest.raises(StorageError) as raised:
        await driver.copy(other.store, path, site.store, path)
    assert (raised.value.kind, raised.value.store) == (Failure.EXISTS, site.store.id)
    assert file.read_bytes() == b"precious"


async def test_a_missing_source_is_blamed_and_its_leftover_can_be_deleted(driver, site, other, path):
    with pytest.raises(StorageError) as raised:
        await driver.copy(other.store, path, site.store, path)
    assert (raised.value.kind, raised.value.store) == (Failure.MISSING, other.store.id)
    await driver.delete(site.store, path, soon())
    assert not (site.root / path).exists()


async def test_missing_files_are_none_again_and_again(driver, site, path):
    for _ in range(20):  # Some stores close the connection after each 404.
        assert await driver.stat(site.store, path) is None
        assert await driver.read_facts(site.store, path) is None
        await driver.delete(site.store, path, soon())


@only_webdav
async def test_a_folder_goes_only_while_it_is_empty(driver, site, path, monkeypatch):
    async def listed_too_early(*_):
        return []

    file = site.plant(f"{path}/late", DATA)
    await driver.remove_if_empty(site.store, path, soon())
    await driver.remove_if_empty(site.store, f"{path}/late", soon())
    with monkeypatch.context() as patch, suppress(StorageError):
        patch.setattr(WebDav, "list_folder", listed_too_early)
        await driver.remove_if_empty(site.store, path, soon())
    file.unlink()
    await driver.remove_if_empty(site.store, path, soon())
    assert file.parent.exists() == (site.store.kind not in ("standin", "xrootd", "xrootd-cluster"))


async def test_a_delete_lands_only_while_its_token_lives(driver, site, path):
    file = site.plant(path, DATA)
    with pytest.raises(StorageError) as raised:
        await driver.delete(site.store, path, time.time() - 1)
    assert raised.value.kind is Failure.DENIED
    assert file.exists()
    await driver.delete(site.store, path, soon())
    assert not file.exists()


@only_webdav
async def test_only_reading_finds_rot(driver, site, path, request):
    file = site.plant(path, DATA)
    assert await driver.stat(site.store, path) == facts(DATA)
    before, rotten = file.stat(), DATA[::-1]
    file.write_bytes(rotten)
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert await driver.stat(site.store, path) == facts(rotten if "synced" in request.node.name else DATA)
    assert await driver.read_facts(site.store, path) == facts(rotten)
    os.utime(file, (before.st_atime, before.st_mtime + 5))
    assert await driver.stat(site.store, path) == facts(rotten)


@only_webdav
async def test_a_range_gives_those_bytes_and_a_sample_the_whole_files_facts(driver, site, path):
    site.plant(path, DATA)
    headers = {"Authorization": driver.webdav.session.store_wide(site.store, "read"), "Range": "bytes=10-19"}
    answer = await driver.webdav.session.call(site.store, "GET", url_of(site.store, path), headers)
    assert (answer.status, answer.body) == (206, DATA[10:20])
    assert await driver.sample(site.store, path, len(DATA)) == facts(DATA)


async def test_folders_are_made_found_and_listed(driver, site, path):
    folder, _, name = path.rpartition("/")
    assert not await driver.has_folder(site.store, folder)
    assert await driver.list_folder(site.store, folder) is None
    for _ in range(2):
        await driver.make_folder(site.store, f"{folder}/a/b")
    site.plant(path, DATA)
    assert await driver.has_folder(site.store, f"{folder}/a/b")
    assert not await driver.has_folder(site.store, path)
    assert await driver.list_folder(site.store, folder) == [Entry("a", None), Entry(name, len(DATA))]


async def test_put_streams_and_never_overwrites(driver, site, path, request):
    async def chunks():
        yield DATA[:1000]
        yield DATA[1000:]

    await driver.put(site.store, path, len(DATA), chunks)
    assert b"".join([chunk async for chunk in driver.get(site.store, path)]) == DATA
    file = site.plant(f"{path}2", b"precious")
    with pytest.raises(StorageError):
        await driver.put(site.store, f"{path}2", len(DATA), chunks)
    assert not file.exists() if drops_on_refusal(request) else file.read_bytes() == b"precious"


@pytest.mark.parametrize("name", ["with space", "plus+and=sign", "caf\u00e9", "100%25"])
async def test_an_imported_name_reaches_that_very_file(driver, site, other, path, name, monkeypatch):
    path, share = f"{path}/{name}", driver.webdav.session.share

    def sharing(store, operation, opened, expires, bearer):
        assert opened == path or bearer.id == store.id, "another store was lent more than its file"
        return share(store, operation, opened, expires, bearer)

    monkeypatch.setattr(driver.webdav.session, "share", sharing)
    file = site.plant(path, DATA)
    assert await driver.stat(site.store, path) == facts(DATA)
    await driver.copy(site.store, path, other.store, path)
    assert (other.root / path).read_bytes() == DATA
    await driver.delete(site.store, path, soon())
    assert not file.exists()


@pytest.mark.parametrize("name", ["a,b(1):#&", "with space", "100%25"])
@pytest.mark.parametrize(("operation", "method"), [("read", "GET"), ("delete", "DELETE")])
@only_webdav
async def test_a_stores_token_for_an_imported_name_opens_nothing_else(
    issuer, driver, site, path, name, operation, method, request
):
    for planted in (f"in/{name}", "in/neighbour", "outside"):
        site.plant(f"{path}/{planted}", DATA)
    token = await driver.webdav.session.for_path(site.store, operation, f"{path}/in/{name}", soon(), site.store)

    async def opens(other):
        url = url_of(site.store, f"{path}/{other}")
        return (await driver.webdav.session.call(site.store, method, url, {"Authorization": token})).status < 300

    unspellable = "real-xrootd" in request.node.name and not {" ", "%"}.isdisjoint(name)
    assert [await opens(each) for each in (f"in/{name}", "in/neighbour", "outside")] == [True, unspellable, False]


@pytest.mark.parametrize("name", ["a,b(1):#&", "with space", "100%25", "%2F"])
@only_webdav
def test_a_users_url_for_an_imported_name_opens_nothing_else(issuer, site, path, name, request):
    def status(url):
        return requests.get(url, verify=issuer.identity.ca_file, timeout=10).status_code

    for planted in (name, "neighbour"):
        site.plant(f"{path}/{planted}", DATA)
    url = issuer.signer.signed_url(site.store, "read", f"{path}/{name}", soon())
    assert status(f"{site.store.url}{path}/neighbour?{urlsplit(url).query}") == 403
    unspellable = "real-xrootd" in request.node.name and not {" ", "%"}.isdisjoint(name)
    assert status(url) == (403 if unspellable else 200)


async def test_many_copies_and_checks_at_once(driver, site, other, path):
    async def verified(number):
        other.plant(f"{path}{number}", DATA[number:])
        await driver.copy(other.store, f"{path}{number}", site.store, f"{path}{number}")
        return await driver.stat(site.store, f"{path}{number}")

    assert await asyncio.gather(*map(verified, range(40))) == [facts(DATA[number:]) for number in range(40)]


async def test_the_self_test_passes_and_leaves_no_file(driver, site, other):
    checks = await driver.test(site.store, other.store)
    assert len(checks) == (10 if site.store.keys else 12)
    assert [check for check in checks if check.problem] == []
    assert [*site.root.glob(".kestrel-test/*"), *other.root.glob(".kestrel-test/*")] == []


@pytest.mark.filterwarnings("ignore:Unverified HTTPS")
@only_webdav
def test_the_stock_clients_webdav_code_works_with_signed_urls(issuer, site, path, tmp_path):
    url = urlsplit(site.store.url)
    protocol = {"scheme": "https", "hostname": url.hostname, "port": url.port, "prefix": url.path, "auth_token": None}
    webdav = NoRename(protocol, {"deterministic": False, "sign_url": "kestrel"})
    create, read = (issuer.signer.signed_url(site.store, right, path, soon()) for right in ("create", "read"))
    (tmp_path / "up").write_bytes(DATA)
    webdav.connect()
    assert not webdav.exists(read)
    if habits_of(site.store).redirects_uploads:  # Kestrel refuses its uploads there: see test_storage_systems.py.
        site.plant(path, DATA)
    else:
        webdav.put("up", create, str(tmp_path))
    assert int(webdav.stat(create)["filesize"]) == len(DATA)
    assert webdav.exists(read)
    webdav.get(read, str(tmp_path / "down"))
    webdav.close()
    assert (tmp_path / "down").read_bytes() == (site.root / path).read_bytes() == DATA


@pytest.mark.slow
async def test_two_real_servers_copy_to_each_other(driver, issuer, tmp_path):
    with (
        running_xrootd(tmp_path / "one", issuer.url, issuer.identity, "ONE") as one,
        running_xrootd(tmp_path / "two", issuer.url, issuer.identity, "TWO") as two,
    ):
        assert problems(await driver.test(one.store, two.store))["copy"] is None


@only_webdav
async def test_a_signed_url_opens_one_path_for_one_purpose(issuer, driver, site, other, path, request):
    def status(method, url, **more):
        return requests.request(method, url, verify=issuer.identity.ca_file, timeout=10, **more).status_code

    await driver.prepare_upload(site.store, path)
    no_token = 401 if site.store.kind in ("dcache", "storm") else 403
    create = issuer.signer.signed_url(site.store, "create", path, soon())
    read = issuer.signer.signed_url(site.store, "read", path, soon())
    assert status("GET", read) == status("GET", create) == 404
    assert status("PUT", read, data=DATA) == 403
    assert status("PUT", create, data=DATA) in (200, 201)
    assert status("PROPFIND", create, headers={"Depth": "1"}) == 207
    assert status("GET", read) == 200
    assert status("DELETE", create) == 403
    assert status("PUT", create.replace(path, f"{path}2", 1), data=DATA) == 403
    assert status("GET", site.store.url + path) == no_token
    elsewhere = issuer.signer.signed_url(replace(other.store, kind=site.store.kind), "read", path, soon())
    assert status("GET", f"{site.store.url}{path}?{urlsplit(elsewhere).query}") == no_token
    assert (site.root / path).read_bytes() == DATA
    assert status("PUT", create, data=b"again") >= 400
    assert not (site.root / path).exists() if drops_on_refusal(request) else (site.root / path).read_bytes() == DATA


@pytest.mark.parametrize("size", [0, 1, 3_000_000])
@pytest.mark.parametrize(("how", "relay"), [(Seal.MOVE, False), (Seal.COPY, False), (Seal.COPY, True)])
@only_webdav
async def test_a_sealed_upload_is_checked_and_out_of_its_writers_reach(issuer, driver, site, path, size, how, relay):
    def status(method, url, **more):
        return requests.request(method, url, verify=issuer.identity.ca_file, timeout=10, **more).status_code

    data, final, store = os.urandom(size), f"{path}0", site.store
    server = await driver.server_for_upload(store)
    await driver.prepare_upload(store, path)
    url = driver.sign(store, "create", path, soon(), server)
    assert status("PUT", url, data=data) in (200, 201)
    assert await driver.check(store, final, size, server) is None
    await driver.seal(store, path, final, how, server, relay=size if relay else None)
    assert (site.root / path).exists() == (how is Seal.COPY)
    assert status("PUT", url.replace(path, final, 1), data=b"other") == 403
    if how is Seal.MOVE:
        assert status("PUT", url, data=b"other") in (200, 201)
        await driver.seal(store, path, final, how, server)  # As after a crash.
    assert (await driver.check(store, final, size, server)).facts == facts(data)
    whole = await driver.check(store, final, size, server, md5=True)
    assert (whole.facts, whole.read, whole.md5) == (facts(data), True, hashlib.md5(data).digest())
    assert (site.root / final).read_bytes() == data


@pytest.mark.parametrize("whole", [False, True])
@pytest.mark.parametrize("expected", [0, len(DATA) - 1, len(DATA) + 1])
async def test_a_check_gives_the_true_size_of_a_wrong_file(driver, site, path, expected, whole):
    site.plant(path, DATA)
    assert (await driver.check(site.store, path, expected, whole=whole)).facts.bytes == len(DATA)


@only_webdav
async def test_a_move_makes_the_folder_that_it_needs(driver, site, path):
    site.plant(path, DATA)
    await driver.seal(site.store, path, final := f"{path}-folder/file", Seal.MOVE)
    assert (site.root / final).read_bytes() == DATA
