"""What tests and benchmarks rely on in the stand-in itself."""

import asyncio
import ssl
import time
import zlib
from contextlib import closing
from datetime import UTC, datetime
from http.client import HTTPSConnection
from urllib.parse import urlsplit

import pytest
import requests

from kestrel.model.names import replica_path
from kestrel.standin import synthetic
from kestrel.standin.faults import set_fault
from kestrel.standin.log import read_log
from kestrel.standin.pacing import read_readings
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.tokens import Signer
from tests.support.rig import eventually
from tests.support.standins import GO, Standins, speaking

NAME = "run7/a.root"
BACKGROUND = replica_path("demo", NAME, 5, 1)


@pytest.fixture(params=["python", GO])
def language(request):
    return request.param


@pytest.fixture
def sites(tmp_path, issuer, language):
    with Standins(tmp_path, issuer, {"old": {"synthetic": True}, "new": {}}, language=language) as standins:
        yield standins


def soon():
    return time.time() + 60


async def test_the_log_the_fault_and_deleted_background_files_survive_a_kill(driver, sites):
    old, new, data = sites["old"], sites["new"], synthetic.content(NAME)
    assert await driver.stat(old.store, BACKGROUND) == synthetic.facts(NAME) == (len(data), zlib.adler32(data))
    assert await driver.stat(old.store, replica_path("demo", NAME, 5, 1 << 16)) is None
    assert await driver.stat(new.store, BACKGROUND) is None
    await driver.copy(old.store, BACKGROUND, new.store, "a/kept")
    await driver.copy(old.store, BACKGROUND, new.store, "a/gone")
    await driver.delete(new.store, "a/gone", soon())
    await driver.delete(old.store, BACKGROUND, soon())
    set_fault(new.state, "unmounted")
    sites.kill()
    sites.start()
    assert await driver.stat(old.store, BACKGROUND) is None
    assert await driver.stat(new.store, "a/kept") is None
    assert [(event.op, event.path, event.bytes, event.adler32, event.outcome) for event in read_log(new.state)] == [
        (op, path, *synthetic.facts(NAME), "ok")
        for op, path in [("copy", "a/kept"), ("copy", "a/gone"), ("delete", "a/gone")]
    ]
    assert {file: file.read_bytes() for file in new.root.rglob("*") if file.is_file()} == {new.root / "a/kept": data}
    assert list(old.root.iterdir()) == []


async def test_a_bare_mount_point_takes_writes_that_vanish_when_the_mount_returns(driver, tmp_path, issuer):
    with Standins(tmp_path, issuer, {"old": {"synthetic": True}, "new": {}}) as sites:
        old, new = sites["old"], sites["new"]
        await driver.copy(old.store, BACKGROUND, new.store, "a/above")
        set_fault(new.state, "bare")
        await driver.copy(old.store, BACKGROUND, new.store, "a/beneath")
        for mode, shown in [("bare", "a/beneath"), ("ok", "a/above")]:
            set_fault(new.state, mode)
            assert [path for path in ("a/above", "a/beneath") if await driver.stat(new.store, path)] == [shown]
        assert [event.path for event in read_log(new.state)] == ["a/above"]


def test_background_files_have_1_to_16_kib_and_differ():
    files = [synthetic.content(f"file{number}") for number in range(1000)]
    assert all(1024 <= len(data) <= 16384 for data in files)
    assert len(set(files)) > 950


async def test_a_dump_lists_the_files_under_its_start_time(driver, sites):
    site, before = sites["new"], datetime.now(UTC)
    site.plant("planted", b"dark")
    await driver.copy(site.store, "planted", site.store, "a/copied")
    header, *lines = b"".join([chunk async for chunk in driver.get(site.store, "dumps/latest")]).decode().splitlines()
    assert before <= datetime.fromisoformat(header.removeprefix("# taken-at: ")) <= datetime.now(UTC)
    assert sorted(lines) == [f"/data/a/copied\t4\t{zlib.adler32(b'dark'):08x}", "/data/planted\t4\t"]


async def test_keys_are_fetched_once_the_issuer_is_up_and_again_after_a_rotation(driver, issuer, sites):
    store = sites["old"].store
    issuer.available = False
    try:
        with pytest.raises(StorageError, match="cannot get the keys") as raised:
            await driver.read_facts(store, BACKGROUND)
    finally:
        issuer.available = True
    assert raised.value.kind is Failure.UNREACHABLE
    assert await driver.stat(store, BACKGROUND)
    issuer.rotate()
    assert await driver.stat(store, BACKGROUND)
    issuer.rotate()
    issuer.keys.pop()
    with pytest.raises(StorageError, match="does not list"):
        await driver.read_facts(store, BACKGROUND)
    issuer.rotate()


async def test_a_delete_held_up_past_its_token_does_not_land(driver, sites):
    site = sites["new"]
    file = site.plant("a", b"witness")
    set_fault(site.state, "hang")
    deleting = asyncio.create_task(driver.delete(site.store, "a", time.time() + 1))
    await asyncio.sleep(1.1)
    set_fault(site.state, "ok")
    with pytest.raises(StorageError, match="expired"):
        await deleting
    assert file.exists()


async def test_a_copy_from_a_hung_source_reports_no_progress_and_leaves_nothing(issuer, sites):
    old, new, impatient = sites["old"], sites["new"], issuer.driver(stall=1.5)
    set_fault(old.state, "hang")
    with pytest.raises(StorageError, match="no progress"):
        await impatient.copy(old.store, BACKGROUND, new.store, "a")
    await impatient.close()

    async def logged():
        return read_log(new.state)

    await eventually(logged)
    assert [event.outcome for event in read_log(new.state)] == ["failed"] and not (new.root / "a").exists()


async def test_a_copy_ends_once_its_source_no_longer_hangs(driver, sites):
    old, new = sites["old"], sites["new"]
    set_fault(old.state, "hang")
    asyncio.get_running_loop().call_later(1.5, set_fault, old.state, "ok")
    for path in ("late", "prompt"):
        await driver.copy(old.store, BACKGROUND, new.store, path)
        assert (new.root / path).read_bytes() == synthetic.content(NAME)


def test_only_a_live_token_of_the_issuer_opens_a_file(sites, issuer):
    store = sites["old"].store
    good, other = (issuer.signer.token(store, "read", [path], soon()) for path in (BACKGROUND, "other"))
    tokens = {
        good: 200,
        f"{good.rpartition('.')[0]}.{other.rpartition('.')[2]}": 403,
        f"{good.rpartition('.')[0]}.": 403,
        issuer.signer.token(store, "read", [BACKGROUND], time.time() - 1): 403,
        issuer.signer.token(store, "read", [BACKGROUND[:-1]], soon()): 403,
        Signer(f"{issuer.url}/other", issuer.signer.key).token(store, "read", [BACKGROUND], soon()): 403,
    }
    for token, status in tokens.items():
        answer = requests.get(f"{store.url}{BACKGROUND}?authz={token}", verify=issuer.identity.ca_file, timeout=10)
        assert answer.status_code == status


def test_an_upload_url_opens_nothing_beneath_its_path(sites, issuer):
    url = issuer.signer.signed_url(sites["new"].store, "create", "a/upload", soon())
    for method in ("PUT", "MKCOL"):
        answer = requests.request(method, url.replace("?", "/more?"), verify=issuer.identity.ca_file, timeout=10)
        assert answer.status_code == 403
    assert requests.put(url, b"physics", verify=issuer.identity.ca_file, timeout=10).ok


@pytest.mark.parametrize("path", ["/data/%2e%2e/state/log.jsonl", "/data/a/..%2f..%2fstate/log.jsonl", "/state/x"])
async def test_no_path_leads_out_of_the_root(driver, sites, path):
    store = sites["new"].store
    headers = {"Authorization": driver.session.store_wide(store, "read")}
    answer = await driver.session.call(store, "GET", store.url.removesuffix("/data/") + path, headers)
    assert answer.status == 403


async def test_processes_that_share_a_port_share_the_files_and_the_fault(driver, issuer, tmp_path, language):
    with Standins(tmp_path, issuer, {"hot": {"synthetic": True}}, processes=2, language=language) as sites:
        site, paths = sites["hot"], [f"a/{number}" for number in range(50)]
        await asyncio.gather(*(driver.copy(site.store, BACKGROUND, site.store, path) for path in paths))
        assert set(await asyncio.gather(*(driver.stat(site.store, path) for path in paths))) == {synthetic.facts(NAME)}
        set_fault(site.state, "unmounted")
        assert set(await asyncio.gather(*(driver.stat(site.store, path) for path in paths))) == {None}
        assert sorted(event.path for event in read_log(site.state)) == sorted(paths)


def test_a_connection_outlasts_the_limit_on_one_request_s_headers(sites, issuer):
    connection = HTTPSConnection(
        urlsplit(sites["new"].store.url).netloc, context=ssl.create_default_context(cafile=issuer.identity.ca_file)
    )
    for _ in range(200):
        connection.request("HEAD", "/data/a", headers={"X-Padding": "x" * 8000})
        with connection.getresponse() as response:
            assert response.status == 403
    connection.close()


@pytest.mark.parametrize(("linger", "ahead"), [(0, range(3)), (60, range(18, 21))], ids=["gone", "still sending"])
async def test_abandoned_uploads_give_way_after_a_while_and_still_land(driver, issuer, tmp_path, linger, ahead):
    data, paths = bytes(200_000), [f"a/{number}" for number in range(20)]
    tls = ssl.create_default_context(cafile=issuer.identity.ca_file)
    with Standins(tmp_path, issuer, {"old": {}, "narrow": {"rate": 1e6, "sync": False, "linger": linger}}) as sites:
        site = sites["narrow"]
        sites["old"].plant("wanted", data * 2)
        for path in paths:
            url = urlsplit(issuer.signer.signed_url(site.store, "create", path, soon()))
            with closing(HTTPSConnection(url.netloc, context=tls)) as connection:
                connection.request("PUT", f"{url.path}?{url.query}", data)
        await driver.copy(sites["old"].store, "wanted", site.store, "wanted")

        async def all_landed():
            return len(read_log(site.state)) > len(paths)

        await eventually(all_landed)
    assert [event.path for event in read_log(site.state)].index("wanted") in ahead
    assert all((site.root / path).read_bytes() == data for path in paths)


async def test_a_paced_store_takes_a_streams_time_and_logs_each_whole_reading(driver, tmp_path, issuer):
    paced = {"stream_rate": 100_000, "disk_rate": 1e9, "summing_rate": 200_000, "region": "here", "log_readings": True}
    with Standins(tmp_path, issuer, {"paced": paced | speaking("xrootd-5.9")}) as sites:
        site = sites["paced"]
        site.plant("a", bytes(100_000))
        await driver.copy(site.store, "a", site.store, "b")
        await driver.stat(site.store, "b")
        await driver.stat(site.store, "b")
        readings = {one.path: one.ended - one.began for one in read_readings(site.state)}
        assert len(read_readings(site.state)) == 2
        assert readings["a"] > 0.9 and readings["b"] > 0.4
