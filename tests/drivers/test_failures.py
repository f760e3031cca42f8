"""The driver against stores that fail: each failure ends in time, names the right store and harms no other."""

import asyncio
import os
import secrets
import time
import zlib
from dataclasses import replace

import psutil
import pytest

from kestrel.standin.dialects import Dialect
from kestrel.standin.faults import set_fault, unanswered
from kestrel.standin.log import read_log
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav.driver import WebDav
from kestrel.storage.webdav.selftest import check_store
from tests.support.checks import problems
from tests.support.standins import Standins

DATA = os.urandom(200_000)
QUICK = {"marker_seconds": 0.05}
STORES = {
    "a": {"dialect": Dialect(**QUICK)},
    "b": {"dialect": Dialect(**QUICK)},
    "narrow": {"rate": 80_000, "dialect": Dialect(**QUICK)},
    "indented": {"dialect": Dialect(indented_markers=True, **QUICK)},
    "stubborn": {"dialect": Dialect(outlives_hangup=True, leaves_partial=True, **QUICK)},
    "small": {"capacity": 300_000},
    "no-copy": {"dialect": Dialect(ignores_copy=True)},
    "no-digest": {"dialect": Dialect(no_digest=True)},
    "hung-digest": {"dialect": Dialect(hangs_digest_every=2)},
}


@pytest.fixture(scope="module")
def standins(tmp_path_factory, issuer):
    with Standins(tmp_path_factory.mktemp("stores"), issuer, STORES) as standins:
        yield standins


@pytest.fixture
def sites(standins):
    yield standins
    for site in standins.sites.values():
        set_fault(site.state, "ok")


@pytest.fixture
def path(sites):
    path = f"demo/{secrets.token_hex(4)}"
    for name in ("a", "narrow"):
        sites[name].plant(path, DATA)
    return path


@pytest.fixture
async def impatient(issuer):
    driver = issuer.driver(timeout=1.5, stall=1.5)
    yield driver
    await driver.close()


async def failure(call):
    with pytest.raises(StorageError) as raised:
        await call
    assert "eyJ" not in str(raised.value)
    return raised.value.kind, raised.value.store


async def logged(site, path):
    async with asyncio.timeout(20):
        while not (events := [event for event in read_log(site.state) if event.path == path]):
            await asyncio.sleep(0.02)
    return events[-1]


async def test_a_store_that_is_down_is_unreachable_until_it_is_back(driver, sites, path):
    a, b = sites["a"], sites["b"]
    set_fault(a.state, "down")
    assert await failure(driver.stat(a.store, path)) == (Failure.UNREACHABLE, a.store.id)
    assert await failure(driver.copy(b.store, path, a.store, "new")) == (Failure.UNREACHABLE, a.store.id)
    assert await failure(driver.copy(a.store, path, b.store, path)) == (Failure.OTHER, None)
    set_fault(a.state, "ok")
    await driver.copy(a.store, path, b.store, path)


async def test_a_hung_store_fails_its_whole_queue_and_delays_no_other(impatient, sites, path):
    a, healthy = sites["a"], sites["narrow"]
    set_fault(a.state, "hang")
    stuck = asyncio.gather(*(failure(impatient.stat(a.store, path)) for _ in range(20_000)))
    await asyncio.sleep(0.2)
    assert await impatient.stat(healthy.store, path)
    async with asyncio.timeout(60):  # One slotful at a time would take eight minutes.
        assert set(await stuck) == {(Failure.TIMEOUT, a.store.id)}


async def test_a_burst_of_reads_from_a_hung_store_opens_few_connections(impatient, sites, path):
    a, process = sites["a"], psutil.Process()
    set_fault(a.state, "hang")
    before = process.num_fds()
    stuck = asyncio.gather(*(failure(impatient.read_facts(a.store, path)) for _ in range(2000)))
    while not stuck.done():
        assert process.num_fds() - before < 100
        await asyncio.sleep(0.02)
    assert set(await stuck) == {(Failure.TIMEOUT, a.store.id)}


@pytest.mark.parametrize(("max_inbound", "at_once"), [(200, 64), (400, 100)])
async def test_a_store_that_takes_more_copies_is_sent_more_calls_at_once(driver, sites, path, max_inbound, at_once):
    a = sites["a"]
    set_fault(a.state, "hang")
    store, before = replace(a.store, max_inbound=max_inbound), unanswered(a.state)
    calls = asyncio.gather(*(driver.stat(store, path) for _ in range(500)))
    async with asyncio.timeout(9):
        while unanswered(a.state) - before < at_once:
            await asyncio.sleep(0.02)
    await asyncio.sleep(0.5)
    assert unanswered(a.state) - before == at_once
    calls.cancel()
    await asyncio.wait([calls])


async def test_a_copy_from_a_hung_source_stalls_and_blames_nobody(impatient, sites, path):
    set_fault(sites["a"].state, "hang")
    assert await failure(impatient.copy(sites["a"].store, path, sites["b"].store, path)) == (Failure.TIMEOUT, None)


@pytest.mark.parametrize("destination", ["b", "indented"])
async def test_a_slow_copy_outlives_the_stall_timeout_while_it_progresses(impatient, sites, path, destination):
    seen, started = [], time.monotonic()
    await impatient.copy(sites["narrow"].store, path, sites[destination].store, path, seen.append)
    assert time.monotonic() - started > 2.3
    assert len(seen) > 3 and seen == sorted(set(seen)) and seen[-1] == len(DATA)


@pytest.mark.parametrize(("destination", "outcome"), [("b", "failed"), ("stubborn", "ok")])
async def test_a_cancelled_copy_stops_unless_the_store_ignores_hangups(driver, sites, path, destination, outcome):
    site, moving = sites[destination], asyncio.Event()
    copy = asyncio.create_task(driver.copy(sites["narrow"].store, path, site.store, path, lambda _: moving.set()))
    await moving.wait()
    copy.cancel()
    assert (await logged(site, path)).outcome == outcome
    assert (site.root / path).exists() == (outcome == "ok")


async def test_a_source_that_dies_midway_fails_the_copy_and_the_read(driver, sites, path):
    source, site = sites["narrow"], sites["stubborn"]
    reading = asyncio.create_task(failure(driver.read_facts(source.store, path)))
    copy = driver.copy(source.store, path, site.store, path, lambda _: set_fault(source.state, "down"))
    assert await failure(copy) == (Failure.OTHER, None)
    assert await reading == (Failure.UNREACHABLE, source.store.id)
    assert 0 < (await logged(site, path)).bytes == (site.root / path).stat().st_size < len(DATA)


@pytest.mark.parametrize("corrupt", [["a"], ["b"], ["a", "b"]])
async def test_a_corrupt_copy_succeeds_and_only_its_checksum_tells(driver, sites, path, corrupt):
    for name in corrupt:
        set_fault(sites[name].state, "corrupt")
    await driver.copy(sites["a"].store, path, sites["b"].store, path)
    stored = (sites["b"].root / path).read_bytes()
    assert await driver.stat(sites["b"].store, path) == (len(DATA), zlib.adler32(stored))
    assert zlib.adler32(stored) != zlib.adler32(DATA)


async def test_an_unmounted_store_has_lost_its_marker_too(driver, sites, path):
    site = sites["a"]
    await driver.make_folder(site.store, ".marker")
    set_fault(site.state, "unmounted")
    assert await driver.stat(site.store, path) is None
    assert not await driver.has_folder(site.store, ".marker")


async def test_an_unmounted_store_has_deleted_nothing(driver, sites, path):
    site = sites["a"]
    store = replace(site.store, marker=".mounted")
    await driver.make_folder(store, store.marker)
    await driver.delete(store, "never-written", time.time() + 60)
    set_fault(site.state, "unmounted")
    with pytest.raises(StorageError, match="lost its mount") as failure:
        await driver.delete(store, path, time.time() + 60)
    assert failure.value.store == store.id


async def test_a_full_store_says_so_until_room_is_made(driver, sites, path):
    a, small = sites["a"].store, sites["small"].store
    await driver.copy(a, path, small, "one")
    assert await failure(driver.copy(a, path, small, "two")) == (Failure.FULL, small.id)
    await driver.delete(small, "one", time.time() + 60)
    await driver.copy(a, path, small, "three")


async def test_an_ok_that_copied_nothing_is_a_failure(driver, sites, path):
    store = sites["no-copy"].store
    assert await failure(driver.copy(sites["a"].store, path, store, path)) == (Failure.OTHER, store.id)


@pytest.mark.parametrize(
    ("name", "step", "cause"), [("no-copy", "copy", "third-party"), ("no-digest", "checksum", "adler32")]
)
async def test_the_self_test_names_what_is_wrong(driver, sites, name, step, cause):
    assert cause in problems(await check_store(driver, sites[name].store))[step]


async def test_a_checksum_that_never_comes_costs_one_request(impatient, sites, path):
    site = sites["hung-digest"]
    site.plant(path, DATA)
    assert await impatient.stat(site.store, path)
    assert await failure(impatient.stat(site.store, path)) == (Failure.TIMEOUT, site.store.id)
    assert await impatient.stat(site.store, path)


async def test_an_untrusted_certificate_is_refused(issuer, sites, path):
    driver = WebDav(lambda: issuer.signer, None)
    with pytest.raises(StorageError, match="certificate"):
        await driver.stat(sites["a"].store, path)
    await driver.close()


@pytest.mark.parametrize("bad", ["", "demo/", "../state/log.jsonl", "demo/../demo", "/demo"])
async def test_a_delete_must_name_a_file_under_the_root(driver, sites, bad):
    assert await failure(driver.delete(sites["a"].store, bad, time.time() + 60)) == (Failure.OTHER, None)


def test_errors_hide_tokens_and_signatures(issuer, sites):
    url = issuer.signer.signed_url(sites["a"].store, "read", "f", 0)
    error = StorageError(f"{url}\nBearer {url.partition('=')[2]} s3?X-Sig=abc", store=None, kind=Failure.OTHER)
    assert str(error) == f"{sites['a'].store.url}f?[hidden] Bearer [hidden] s3?[hidden]"
