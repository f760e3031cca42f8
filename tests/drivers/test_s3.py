"""What is special about S3, at a real server. test_conformance.py has the rest."""

import asyncio
import hashlib
import os
import secrets
import time
import zlib
from contextlib import closing
from dataclasses import replace
from itertools import permutations
from urllib.parse import urlsplit

import pytest

from kestrel.client.stores import Stores, sum_up
from kestrel.decisions.stores import store_habits
from kestrel.model.access_keys import AccessKeys, read_credentials
from kestrel.model.errors import InvalidObject
from kestrel.model.stores import Seal, Store, StoreKind
from kestrel.standin.spec import TapeSpec
from kestrel.storage import signposts
from kestrel.storage.driver import Sums
from kestrel.storage.drivers import drivers
from kestrel.storage.errors import CanOverwrite, Failure, StorageError
from kestrel.storage.s3 import lending, listings, outbound
from kestrel.storage.s3.labels import label
from kestrel.storage.s3.signing import Ban
from kestrel.storage.s3.writes import Writes
from tests.support.checks import problems
from tests.support.seaweed import KEYS, Seaweed
from tests.support.standins import Standins
from tests.support.xrootd import running_xrootd

DATA = os.urandom(3000)


def sums_of(data):
    return Sums(len(data), zlib.adler32(data), hashlib.md5(data).digest())


def soon():
    return time.time() + 600


@pytest.fixture(scope="module")
def server(issuer, tmp_path_factory):
    with Seaweed(tmp_path_factory.mktemp("s3"), issuer.identity) as server:
        yield server


@pytest.fixture(scope="module")
def bucket(issuer, server):
    bucket = server.bucket()
    issuer.stores[bucket.store.id] = bucket.store
    return bucket


@pytest.fixture(scope="module", params=["standin", pytest.param("real-xrootd", marks=pytest.mark.slow)])
def other(request, issuer, tmp_path_factory):
    if request.param == "standin":
        with Standins(tmp_path_factory.mktemp("other"), issuer, {"other": {}}) as standins:
            yield standins["other"]
    else:
        with running_xrootd(tmp_path_factory.mktemp("xrootd"), issuer.url, issuer.identity) as site:
            yield site


@pytest.fixture
async def driver(issuer):
    driver = drivers(lambda: issuer.signer, str(issuer.identity.ca_file))
    yield driver
    await driver.close()


@pytest.fixture
def path():
    return f"demo/{secrets.token_hex(4)}/a.1f-0123456789abcdef"


async def test_copies_in_and_out_do_not_pass_through_kestrel(driver, bucket, other, path, monkeypatch):
    monkeypatch.delattr(Writes, "carry")
    other.plant(path, data := os.urandom(3_000_000))
    await driver.copy(other.store, path, bucket.store, path, sums=sums_of(data))
    checked = await driver.check(bucket.store, path, len(data))
    assert (checked.facts, checked.read) == (sums_of(data)[:2], False)
    await driver.copy(bucket.store, path, other.store, f"{path}2")
    assert (other.root / f"{path}2").read_bytes() == data


@pytest.mark.parametrize("rotten", [DATA[::-1], DATA[1:], DATA + b"1"], ids=["other", "shorter", "longer"])
async def test_a_wrong_source_makes_no_object(driver, bucket, other, path, rotten):
    other.plant(path, rotten)
    with pytest.raises(StorageError, match="checksum mismatch"):
        await driver.copy(other.store, path, bucket.store, path, sums=sums_of(DATA))
    assert not (bucket / path).exists() and path not in bucket.unfinished()


async def test_a_file_whose_recorded_md5_is_wrong_is_copied_by_its_adler32(driver, bucket, other, path):
    other.plant(path, DATA)
    await driver.copy(other.store, path, bucket.store, path, sums=sums_of(DATA)._replace(md5=bytes(16)))
    assert (bucket / path).read_bytes() == DATA and path not in bucket.unfinished()


async def test_an_upload_shows_only_once_it_is_sealed_and_its_url_is_then_dead(driver, server, bucket, path):
    store, own, sums = bucket.store, f"{path}fffff", sums_of(DATA)
    write = await driver.server_for_upload(store, path, sums)
    [(url, _)] = driver.sign_parts(store, own, len(DATA), soon(), write)
    await driver.seal(store, own, path, Seal.MOVE, write, sums=sums)
    assert server.http.put(url, DATA + b"more").status_code == 403
    assert await driver.describe(store, own, write) is None
    assert server.http.put(url, DATA).ok
    assert (await driver.describe(store, own, write)).bytes == len(DATA)
    assert await driver.describe(store, path, write) == (len(DATA), None)  # A failed upload leaves it there.
    assert await driver.stat(store, path) is await driver.check(store, path, len(DATA)) is None
    await asyncio.gather(*(driver.seal(store, own, path, Seal.MOVE, write, sums=sums) for _ in range(8)))
    assert not server.http.put(url, DATA[::-1]).ok
    await driver.seal(store, own, path, Seal.MOVE, write, sums=sums)  # As after a crash.
    assert await driver.describe(store, own, write) is None
    assert (bucket / path).read_bytes() == DATA


async def test_a_part_that_is_sent_again_counts_once(driver, server, bucket, path):
    store, sums = bucket.store, sums_of(DATA)
    write = await driver.server_for_upload(store, path, sums)
    for _ in range(2):
        assert server.http.put(driver.sign(store, "create", "own", soon(), write), DATA).ok
    assert (await driver.describe(store, "own", write)).bytes == len(DATA)
    await driver.seal(store, "own", path, Seal.MOVE, write, sums=sums)
    assert (bucket / path).read_bytes() == DATA


async def test_a_file_too_large_for_one_request_goes_in_parts(
    driver, server, bucket, path, monkeypatch, issuer, tmp_path
):
    monkeypatch.setattr(store_habits, "LARGEST_PART", 6 << 20)
    monkeypatch.setattr(store_habits, "USUAL_PART", 5 << 20)
    (file := tmp_path / "large").write_bytes(data := os.urandom(11 << 20))
    store, sums, start = bucket.store, sums_of(data), 0
    write = await driver.server_for_upload(store, path, sums)
    parts = driver.sign_parts(store, "own", len(data), soon(), write)
    assert len(parts) == 3
    with closing(Stores(str(issuer.identity.ca_file))) as client:
        for url, size in parts:
            assert not (bucket / path).exists()
            client.put(url, file, sum_up(file, int), int, range(start, start := start + size))
            await driver.seal(store, "own", path, Seal.MOVE, write, sums=sums)
    await driver.copy(store, path, store, f"{path}2", sums=sums)
    assert (bucket / path).read_bytes() == (bucket / f"{path}2").read_bytes() == data


async def test_a_label_counts_only_beside_the_stores_own_md5(driver, server, bucket, path):
    store, sums = bucket.store, sums_of(DATA)
    write = await driver.server_for_upload(store, path, sums)
    assert server.http.put(driver.sign(store, "create", "own", soon(), write), DATA[::-1]).ok
    await driver.seal(store, "own", path, Seal.MOVE, write, sums=sums)
    bucket.plant(f"{path}2", DATA[::-1], label(sums))
    assert await driver.stat(store, path) == await driver.stat(store, f"{path}2") == sums_of(DATA[::-1])[:2]


async def test_deleting_a_path_ends_its_write(driver, server, bucket, path):
    write = await driver.server_for_upload(bucket.store, path, sums_of(DATA))
    url = driver.sign(bucket.store, "create", "own", soon(), write)
    assert server.http.put(url, DATA).ok
    assert (await driver.describe(bucket.store, path)).bytes == len(DATA)
    await driver.delete(bucket.store, path, soon())
    assert not server.http.put(url, DATA).ok and not await driver.exists(bucket.store, path)


async def test_nothing_is_missing_or_deleted_without_the_marker(driver, bucket, path):
    file, store = bucket.plant(path, DATA), replace(bucket.store, marker=".kestrel-marker")
    with pytest.raises(StorageError, match="lacks its marker"):
        await driver.delete(store, path, soon())
    with pytest.raises(StorageError, match="lacks its marker"):
        await driver.check(store, f"{path}2", 1)
    assert file.exists()
    await driver.make_folder(store, ".kestrel-former")
    await driver.pass_marker_on(store, ".kestrel-former", store.marker)
    await driver.remove_marker(store, ".kestrel-former")
    assert await driver.delete(store, path, soon()) and not file.exists() and not bucket.glob(".kestrel-former/*")


async def test_a_missing_bucket_or_a_wrong_key_is_no_missing_file(driver, server, bucket, path):
    for change in ({"url": f"{server.url}/nothing/"}, {"keys": AccessKeys(KEYS.id, "wrong")}):
        with pytest.raises(StorageError) as raised:
            await driver.read_facts(replace(bucket.store, **change), path)
        assert raised.value.kind is not Failure.MISSING


async def test_a_dump_has_every_page(driver, server, monkeypatch):
    monkeypatch.setattr(listings, "PAGE", 2)
    bucket, names = server.bucket(), ["a/1", "a/2", "a.b/with space", "a-b/plus+", "b/caf\u00e9", "b/100%25", "c"]
    for name in [*names, ".kestrel-marker/x"]:
        bucket.plant(name, b"12")
    lines = b"".join([chunk async for chunk in driver.dump(bucket.store)]).decode().splitlines()
    assert sorted(lines[1:]) == sorted(f"/{bucket.store.url.split('/', 3)[3]}{name}\t2" for name in names)


async def test_a_bucket_with_versions_fails_its_test(driver, server):
    bucket = server.bucket()
    versions = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    bucket.call("PUT", None, {"versioning": ""}, versions).raise_for_status()
    assert "keeps versions" in problems(await driver.test(bucket.store))["no versions"]


@pytest.mark.parametrize("outage", ["503", "cut"])
async def test_while_the_api_is_down_no_store_is_blamed_and_copies_out_pass_through_kestrel(
    issuer, driver, bucket, other, path, monkeypatch, outage
):
    other.plant(path, DATA)
    await driver.copy(other.store, path, bucket.store, path, sums=sums_of(DATA))
    monkeypatch.setattr(issuer, "signposts", outage)
    with pytest.raises(StorageError) as failure:
        await driver.copy(bucket.store, path, other.store, f"{path}1")
    assert (failure.value.store, failure.value.kind) == (None, Failure.BUSY) and "API" in str(failure.value)
    await driver.copy(bucket.store, path, other.store, f"{path}2", (progress := []).append)
    assert (other.root / f"{path}2").read_bytes() == DATA and progress[-1] == len(DATA)

    monkeypatch.setattr(issuer, "signposts", "up")
    monkeypatch.setattr(outbound, "ASK_EVERY", 0)
    monkeypatch.setattr(driver.webdav, "put", None)
    await driver.copy(bucket.store, path, other.store, f"{path}3")
    with pytest.raises(StorageError) as failure:
        await driver.copy(bucket.store, f"{path}-absent", other.store, f"{path}4")
    assert failure.value.kind is not Failure.BUSY


def test_a_signpost_opens_one_file_for_a_while():
    store = Store(1, "S3", "https://127.0.0.1/b/", kind=StoreKind.S3, keys=KEYS)

    def follow(signer, expires):
        return signposts.follow({1: store}, signposts.signpost("", signer, "a", expires).rpartition("/")[2])

    assert follow(store, soon())[:2] == (store, "a")
    assert follow(store, time.time() - 1) is None
    assert follow(replace(store, keys=AccessKeys("other", "other")), soon()) is None


@pytest.mark.parametrize(
    "text",
    [
        "aws_secret_access_key = hush",
        "[default]\nhush",
        "[default]\naws_secret_access_key = hush",
        "[default]\naws_access_key_id = a\naws_secret_access_key = hush hush",
        "[default]\naws_access_key_id = a\naws_secret_access_key = hush\naws_session_token = hush",
    ],
)
def test_a_bad_file_of_keys_is_refused_and_not_quoted(text):
    with pytest.raises(InvalidObject) as raised:
        read_credentials(text.encode())
    assert "hush" not in raised.value.message


@pytest.mark.parametrize(
    "line",
    ["{} = {}\r\n", "{} = {}\r", '{} = "{}"\n', "{}='{}'\n", "{} = {}  # ours\n", '{} = "{}" ; ours\n'],
)
def test_a_file_of_keys_is_read_as_people_save_it(line):
    values = {"aws_access_key_id": "a", "aws_secret_access_key": "h#u;s'h%=", "region": "eu-central-2"}
    text = "[default]" + line[-1] + "".join(line.format(*pair) for pair in values.items())
    assert read_credentials(text.encode("utf-8-sig")) == AccessKeys(*values.values())


def test_a_file_of_keys_in_another_encoding_is_refused_for_that():
    with pytest.raises(InvalidObject, match="UTF-8"):
        read_credentials("[default]\naws_access_key_id = a\naws_secret_access_key = b".encode("utf-16"))


@pytest.mark.parametrize("bearer", ["a client", "a pushing store"])
async def test_a_lent_url_takes_its_bytes_and_copies_no_other_object(driver, server, bucket, path, bearer, monkeypatch):
    bucket.plant(private := f"{path}-private", b"private")
    header = {"x-amz-copy-source": urlsplit(bucket.store.url).path + private}

    async def use(*arguments):
        [url] = (one for one in arguments if "uploadId" in str(one))
        assert server.http.put(url, DATA, headers=header).status_code == 403
        assert server.http.put(url, DATA).ok

    if bearer == "a client":
        write = await driver.server_for_upload(bucket.store, path, sums_of(DATA))
        await use(driver.sign_parts(bucket.store, path, len(DATA), soon(), write)[0].url)
        await use(driver.sign(bucket.store, "create", path, soon(), write))
    else:
        monkeypatch.setattr(driver.webdav, "push", use)
        await driver.s3.push(bucket.store, "source", bucket.store, path, sums_of(DATA), None)


@pytest.mark.parametrize("tape", [None, TapeSpec(archive_delay=0, mount_delay=0)], ids=["disk", "quick tape"])
async def test_a_bucket_and_a_webdav_store_pass_with_each_other(issuer, driver, bucket, tmp_path, tape):
    with Standins(tmp_path, issuer, {"peer": {"tape": tape}}) as standins:
        for pair in permutations([bucket.store, standins["peer"].store]):
            assert [check for check in await driver.test(*pair) if check.problem or check.untried] == []
        assert not [*standins["peer"].root.glob(".kestrel-test/*")]
    assert not await driver.list_folder(bucket.store, ".kestrel-test")


async def test_a_server_that_can_take_no_uploads_passes_for_copies(driver, bucket, other, monkeypatch):
    monkeypatch.setattr(lending, "BANS", [Ban.IMPLIED])
    checks = await driver.test(bucket.store, other.store)
    assert [(check.name, check.problem) for check in checks if check.problem or check.untried] == [("upload", None)]


async def test_a_server_at_which_no_signature_forbids_that_takes_no_upload(driver, bucket, path, monkeypatch):
    monkeypatch.setattr(lending, "BANS", [Ban.IMPLIED])
    with pytest.raises(CanOverwrite, match="newer version"):
        await driver.server_for_upload(bucket.store, path, sums_of(DATA))
