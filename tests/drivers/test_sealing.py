"""Which stores may seal by a move, what a check says of a file that is open, and which stores sync."""

import asyncio
import os
import secrets
import subprocess
import time
import zlib
from contextlib import asynccontextmanager
from dataclasses import replace
from functools import partial
from urllib.parse import urlsplit

import pytest
import requests

from kestrel.decisions.stores.store_habits import seal_of
from kestrel.model.stores import Seal, Store, StoreKind
from kestrel.standin.faults import set_fault
from kestrel.standin.log import read_log
from kestrel.standin.power import cut_power
from kestrel.standin.spec import TapeSpec
from kestrel.storage.driver import Checked, Facts
from kestrel.storage.errors import Failure, StillOpen, StorageError, TooSmall
from tests.support.checks import problems
from tests.support.standins import Standins, speaking
from tests.support.xrootd import make_marker, programs, running_xrootd, running_xrootd_cluster

MARKER = ".kestrel-0123456789abcdef"
DATA = os.urandom(3 << 20)
FACTS = Facts(len(DATA), zlib.adler32(DATA))
XROOTD = {"kind": StoreKind.XROOTD}
STORES = {
    "plain": {"kind": "standin"},
    "tape": {"kind": "standin", "tape": TapeSpec(archive_delay=600)},
    "xrootd": speaking("xrootd-5.9") | XROOTD,
    "synced": speaking("xrootd-synced") | XROOTD,
    "no-persist": speaking("xrootd-5.5") | XROOTD,
    "dcache": speaking("dcache"),
    "storm": speaking("storm"),
    "storm-tape": speaking("storm") | {"tape": TapeSpec(archive_delay=600)},
    "replacing": speaking("storm", heeds_overwrite=False),
    "choosy": speaking("storm", least_bytes=100_000),
    "eos": speaking("eos"),
    "eos-of-two-accounts": speaking("eos", read_only_subject=None),
}
REAL = {"real": {}, "real-no-persist": {"persist": False}, "real-synced": {"syncing": True}}


def real(name, *more):
    return pytest.param(name, *more, marks=pytest.mark.slow)


@pytest.fixture(scope="module")
def standins(tmp_path_factory, issuer):
    with Standins(tmp_path_factory.mktemp("stores"), issuer, STORES) as standins:
        yield standins


@pytest.fixture
def site(name, standins, issuer, tmp_path):
    if name in STORES:
        yield standins[name]
    else:
        with running_xrootd(tmp_path / "xrootd", issuer.url, issuer.identity, **REAL[name]) as site:
            yield replace(site, store=replace(site.store, **XROOTD))


@pytest.fixture
def path():
    return f"demo/0/{secrets.token_hex(4)}"


async def whole():
    yield DATA


@pytest.mark.parametrize("name", [real("real-synced")])
async def test_the_checksum_program_sums_nothing_for_a_caller_without_a_token(driver, site, path):
    site.plant(path, DATA)
    query = [programs() / "xrdfs", urlsplit(site.store.url).netloc, "query", "checksum", f"/data/{path}"]
    asked = await asyncio.to_thread(subprocess.run, query, capture_output=True, text=True, timeout=120)
    assert asked.returncode and f"{zlib.adler32(DATA):08x}" not in asked.stdout
    assert await driver.stat(site.store, path) == (len(DATA), zlib.adler32(DATA))


@asynccontextmanager
async def held_open(driver, site, path):
    """A writer that has sent DATA, and has more to come."""
    go_on = asyncio.Event()

    async def chunks():
        yield DATA
        await go_on.wait()
        yield DATA

    writing = asyncio.create_task(driver.put(site.store, path, 2 * len(DATA), chunks))
    async with asyncio.timeout(20):
        while not (site.root / path).exists() or (site.root / path).stat().st_size < len(DATA):
            await asyncio.sleep(0.05)
    yield
    go_on.set()
    await writing


@pytest.mark.parametrize(
    ("name", "problem"),
    [
        *((name, None) for name in ("plain", "tape", "xrootd", "synced", "dcache", "storm", "choosy")),
        ("storm-tape", "MOVE with 400"),
        ("replacing", "replaces a file"),
        real("real", None),
        real("real-synced", None),
        real("real-no-persist", "ofs.persist"),
    ],
)
async def test_the_trial_allows_a_move_only_where_it_shuts_the_writer_out(driver, site, name, problem):
    if name in STORES:
        site.plant(".kestrel-test/1000-0123456789abcdef", b"of a trial that was killed")
    found = await driver.abilities(site.store)
    assert problem in found.move_problem if problem else found.move_problem is None
    assert seal_of(replace(site.store, **found._asdict())) is (Seal.COPY if problem else Seal.MOVE)
    assert found.syncs == ("synced" in name)
    assert not list(site.root.glob(".kestrel-test/*"))


async def test_a_store_that_serves_an_open_file_may_not_move(driver, standins):
    found = await driver.abilities(standins["no-persist"].store)
    assert not found.moves_safely and "ofs.persist" in found.move_problem
    written = [e.path for e in read_log(standins["no-persist"].state) if e.op != "delete" and e.outcome == "ok"]
    assert len(written) == len(set(written))


def test_no_store_moves_before_its_trial_and_eos_never():
    store = Store(1, "A", "https://a/", kind=StoreKind.XROOTD)
    assert seal_of(store) is seal_of(replace(store, seal=Seal.MOVE)) is Seal.COPY
    passed = replace(store, moves_safely=True)
    assert (seal_of(passed), seal_of(replace(passed, seal=Seal.COPY))) == (Seal.MOVE, Seal.COPY)
    eos = replace(passed, kind=StoreKind.EOS)
    assert (seal_of(eos), seal_of(replace(eos, seal=Seal.MOVE))) == (Seal.COPY, Seal.COPY)


@pytest.mark.parametrize("how", [{}, {"whole": True}])
@pytest.mark.parametrize(
    "name", ["plain", "tape", "xrootd", "synced", "dcache", "storm", real("real"), real("real-synced")]
)
async def test_a_moved_file_that_is_still_open_fails_its_check_and_blames_nobody(issuer, driver, site, path, how):
    hasty = issuer.driver(timeout=1)
    async with held_open(driver, site, path):
        await driver.seal(site.store, path, final := f"{path}-final", Seal.MOVE)
        with pytest.raises(StillOpen) as raised:
            await hasty.check(site.store, final, len(DATA), adler32=FACTS.adler32, **how)
        assert raised.value.kind is Failure.BUSY
    await hasty.close()
    assert (await driver.check(site.store, final, len(DATA), **how)).facts.bytes == 2 * len(DATA)


@pytest.mark.parametrize("name", ["xrootd", "synced", real("real"), real("real-synced")])
async def test_only_kestrels_program_makes_a_check_say_synced_and_find_rot(driver, site, name, path):
    synced = "synced" in name
    await driver.put(site.store, path, len(DATA), whole)
    for how in ({}, {"adler32": FACTS.adler32}):
        assert await driver.check(site.store, path, len(DATA), **how) == Checked(FACTS, synced, synced)
    assert await driver.check(site.store, path, len(DATA), whole=True) == Checked(FACTS, True, synced)
    before = (file := site.root / path).stat()
    with file.open("r+b") as opened:
        opened.write(b"rot!")
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert ((await driver.check(site.store, path, len(DATA), adler32=FACTS.adler32)).facts != FACTS) == synced
    assert await driver.stat(site.store, f"{path}-missing") is None


@pytest.mark.parametrize("loss", ["missing", "empty", "zeros", "unmoved"])
@pytest.mark.parametrize("name", ["xrootd", "synced"])
async def test_a_power_cut_spares_only_what_a_check_called_synced(driver, site, path, loss):
    await driver.put(site.store, path, len(DATA), whole)
    await driver.seal(site.store, path, final := f"{path}-final", Seal.MOVE)
    checked = await driver.check(site.store, final, len(DATA))
    cut_power(site.root, site.state, loss)
    assert (await driver.read_facts(site.store, final) == FACTS) == checked.synced
    assert (site.root / path).exists() == (loss == "unmoved" and not checked.synced)


async def test_the_test_finds_that_a_readers_token_can_rename(driver, standins):
    assert not any(check.problem for check in await driver.test(standins["eos"].store))
    site = standins["eos-of-two-accounts"]
    assert "kestrel-read-only" in problems(await driver.test(site.store))["no overwriting"]
    assert not list(site.root.glob(".kestrel-test/*"))


async def test_a_store_with_a_least_size_passes_its_test_and_says_why_it_takes_no_small_file(driver, standins, path):
    choosy, source = standins["choosy"], standins["plain"]
    assert not any(check.problem for check in await driver.test(choosy.store))
    source.plant(path, b"small")
    with pytest.raises(TooSmall) as raised:
        await driver.copy(source.store, path, choosy.store, path)
    assert (raised.value.least, raised.value.store) == (100_000, choosy.store.id)


@pytest.mark.parametrize(("fault", "kind"), [("unmounted", Failure.MISSING), ("busy", Failure.BUSY)])
async def test_a_sources_status_is_not_taken_for_the_destinations(issuer, driver, standins, tmp_path, fault, kind):
    with Standins(tmp_path, issuer, {"source": {}}) as own:
        set_fault(own["source"].state, fault)
        with pytest.raises(StorageError) as raised:
            await asyncio.wait_for(driver.copy(own["source"].store, "a", standins["synced"].store, fault), 10)
        assert (raised.value.store, raised.value.kind) == (own["source"].store.id, kind)


@pytest.mark.slow
async def test_a_cluster_seals_at_the_one_server_that_was_signed_for(issuer, driver, tmp_path, path):
    with running_xrootd_cluster(tmp_path, issuer.url, issuer.identity, lookup=1) as servers:
        store = servers[0].site.store
        for server in servers:
            make_marker(server.site, MARKER)
        roll = await driver.call_roll(replace(store, marker=MARKER))
        store = replace(store, marker=roll.marker, marked_at=roll.shown)
        store = replace(store, **(await driver.abilities(store))._asdict())
        assert seal_of(store) is Seal.MOVE and len(store.moving_servers) == 2
        newcomer = issuer.driver()
        newcomer._redirectors._scout = lambda *_: asyncio.Event().wait()  # It must not wait for the redirector's delay.
        server = await asyncio.wait_for(newcomer.server_for_upload(store), 60)
        await newcomer.close()
        [other] = set(store.moving_servers) - {server}
        url = driver.sign(store, "create", path, time.time() + 60, server)
        assert (await driver.session.call(store, "PUT", url.replace(server, other, 1), {}, b"other")).status == 403
        assert (await driver.session.call(store, "PUT", url, {}, DATA)).status == 201
        await driver.seal(replace(store, moving_servers=[other]), path, final := f"{path}-final", Seal.MOVE, server)
        assert await driver.check(store, final, len(DATA), server) is None
        await driver.seal(store, path, final, Seal.MOVE, server)
        assert (await driver.check(store, final, len(DATA), server)).facts == FACTS
        assert await driver.sample(store, final, len(DATA)) == FACTS
        with pytest.raises(StorageError, match="lacks its marker"):
            await driver.check(replace(store, marker=".kestrel-gone"), final, len(DATA), server)


@pytest.mark.parametrize("name", ["xrootd", real("real"), real("real-no-persist")])
async def test_xrootd_shows_a_writer_under_the_name_that_it_opened(driver, site, path):
    store = replace(site.store, moves_safely=True)
    async with held_open(driver, site, path):
        assert await driver.seal(store, path, f"{path}.final", Seal.MOVE)
        with pytest.raises(StillOpen):
            await driver.require_closed(store, path)
    await driver.require_closed(store, path)


@pytest.mark.parametrize("name", [real("real")])
def test_an_uploads_url_reaches_no_path_beside_its_own(issuer, site, path):
    """Its listed replica is such a path. It does reach all beneath its own, and XRootD has no token that does not."""
    token = issuer.signer.signed_url(site.store, "create", path, time.time() + 600).partition("?")[2]
    send = partial(requests.request, verify=issuer.identity.ca_file, timeout=60)
    beside = site.plant(f"{path}-final", b"listed")
    assert send("PUT", f"{site.store.url}{path}?{token}", data=b"own").ok
    for other in f"{path}-final", f"{path}-new", f"{path}/%2e%2e/{beside.name}":
        for method in "PUT", "PUT", "DELETE":
            assert not send(method, f"{site.store.url}{other}?{token}", data=b"other").ok
        assert not send("MOVE", f"{site.store.url}{path}?{token}", headers={"Destination": site.store.url + other}).ok
    assert {one.name: one.read_bytes() for one in beside.parent.iterdir() if one.name != path.rpartition("/")[2]} == {
        beside.name: b"listed"
    }
