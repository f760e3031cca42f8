"""A sync over root://, at real XRootD and at its stand-in."""

import asyncio
import os
import secrets
import tempfile
import zlib
from dataclasses import replace
from itertools import groupby
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from kestrel.launcher.processes import unprivileged
from kestrel.model.stores import Seal, StoreKind
from kestrel.standin.disk import SYNCED
from kestrel.storage.errors import Spoilt, StorageError
from kestrel.storage.root.connection import Connection
from tests.support.standins import Standins, speaking
from tests.support.xrootd import running_xrootd, running_xrootd_cluster

DATA = os.urandom(100_000)
SIGNING_IN = "xrootd.tls all\nxrootd.seclib libXrdSec.so\nsec.protocol {}\n"


def as_xrootd(site):
    return replace(site, store=replace(site.store, kind=StoreKind.XROOTD))


@pytest.fixture(scope="module", params=["stand-in", pytest.param("real", marks=pytest.mark.slow)])
def site(request, issuer, tmp_path_factory):
    folder = tmp_path_factory.mktemp("store")
    if request.param == "real":
        with running_xrootd(folder / "xrootd", issuer.url, issuer.identity) as site:
            yield as_xrootd(site)
    else:
        with Standins(folder, issuer, {"X": speaking("xrootd-5.9")}) as standins:
            yield as_xrootd(standins["X"])


async def written(driver, store, name="f"):
    async def chunks():
        yield DATA

    await driver.put(store, path := f"demo/{secrets.token_hex(4)}/{name}", len(DATA), chunks)
    return path


def yes():
    return AsyncMock(return_value=True)


@pytest.mark.parametrize("name", ["f", "a b#ä%20&.root"])
async def test_a_synced_file_is_unchanged_and_nobody_can_read_it_meanwhile(driver, site, name):
    path = await written(driver, site.store, name)

    async def allowed():
        with pytest.raises(StorageError):
            await driver.check(site.store, path, len(DATA))
        with pytest.raises(StorageError):
            await driver.sample(site.store, path, len(DATA))
        return True

    assert await driver.sync(site.store, path, len(DATA), allowed)
    assert (await driver.check(site.store, path, len(DATA))).facts == (len(DATA), zlib.adler32(DATA))
    assert (site.root / path).read_bytes() == DATA


@pytest.mark.parametrize(("off_by", "allowed"), [(-1, True), (1, True), (0, False)])
async def test_a_file_of_another_size_or_one_that_is_no_longer_ours_is_not_touched(driver, site, off_by, allowed):
    os.utime(file := site.root / (path := await written(driver, site.store)), (1e9, 1e9))
    assert not await driver.sync(site.store, path, len(DATA) + off_by, AsyncMock(return_value=allowed))
    assert (file.read_bytes(), file.stat().st_mtime) == (DATA, 1e9)


async def test_a_sync_that_is_cut_off_leaves_the_file_and_a_missing_one_is_not_made(driver, site):
    path = await written(driver, site.store)
    with pytest.raises(RuntimeError):
        await driver.sync(site.store, path, len(DATA), AsyncMock(side_effect=RuntimeError))
    assert await driver.sync(site.store, path, len(DATA), yes())
    assert (site.root / path).read_bytes() == DATA
    with pytest.raises(StorageError, match="could not sync") as refusal:
        await driver.sync(site.store, f"{path}2", len(DATA), yes())
    assert not (site.root / f"{path}2").exists() and "eyJ" not in str(refusal.value)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("how", "problem"),
    [
        ({}, None),
        ({"more": SIGNING_IN.format("ztn")}, None),
        ({"more": SIGNING_IN.format("unix")}, "sec.protocol ztn"),
        ({"export": " nolock"}, "nolock"),
    ],
    ids=["stock", "ztn", "unix", "nolock"],
)
async def test_the_trial_says_whether_a_real_server_syncs(driver, issuer, tmp_path, how, problem):
    with running_xrootd(tmp_path / "xrootd", issuer.url, issuer.identity, **how) as site:
        found = await driver.abilities(as_xrootd(site).store)
    assert found.syncs_on_request == (not problem), found
    assert problem in found.sync_problem if problem else found.sync_problem is None


@pytest.mark.slow
@pytest.mark.parametrize("assigned", [False, True])
async def test_a_file_whose_name_lies_on_another_file_system_is_not_synced(driver, issuer, tmp_path, assigned):
    """A site may send only some paths to its partitions, so no trial can speak for a file."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as partition:
        assert os.stat(partition).st_dev != tmp_path.stat().st_dev
        unprivileged.hand_over(Path(partition))
        more = f"oss.space public {partition}\n" * (not assigned)
        with running_xrootd(tmp_path / "xrootd", issuer.url, issuer.identity, more=more) as site:
            found = await driver.abilities(store := as_xrootd(site).store)
            assert found.moves_safely and found.syncs_on_request == assigned
            assert assigned or "checksum program" in found.sync_problem
            name = site.root / (path := await written(driver, store))
            if assigned:
                (bytes_ := Path(partition, "bytes")).write_bytes(DATA)
                bytes_.chmod(0o666)
                name.unlink()
                name.symlink_to(bytes_)
            with pytest.raises(StorageError, match="different file systems"):
                await driver.sync(store, path, len(DATA), yes())
            assert name.is_symlink() and (await driver.check(store, path, len(DATA))).facts[1] == zlib.adler32(DATA)


async def test_a_sync_leaves_nothing_behind(driver, site):
    path, before = await written(driver, site.store), set(site.root.rglob("*"))
    assert await driver.sync(site.store, path, len(DATA), yes())
    assert set(site.root.rglob("*")) == before


async def test_a_server_answers_in_turn(driver, site):
    assert await driver.sync(site.store, await written(driver, site.store), len(DATA), yes())
    assert not driver._syncs._one_by_one


async def test_a_port_that_speaks_only_https_fails_that_part_of_the_trial(driver, issuer, tmp_path):
    with Standins(tmp_path, issuer, {"X": speaking("xrootd-5.9", speaks_root=False)}) as standins:
        found = await driver.abilities(as_xrootd(standins["X"]).store)
    assert found.moves_safely and not found.syncs_on_request and "over root://" in found.sync_problem


async def test_a_sync_takes_two_round_trips(driver, issuer, tmp_path, monkeypatch):
    """Nothing is awaited between the requests of one round trip."""
    trips, ask, loop = [], Connection.ask, asyncio.get_running_loop()

    def noted(self, verb, *rest):
        loop.call_soon(trips.append, None)
        trips.append(verb)
        return ask(self, verb, *rest)

    with Standins(tmp_path, issuer, {"X": speaking("xrootd-5.9")}) as standins:
        path = await written(driver, store := standins["X"].store)
        assert await driver.sync(store, path, len(DATA), yes())
        monkeypatch.setattr(Connection, "ask", noted)
        assert await driver.sync(store, path, len(DATA), yes())
    assert [len(list(verbs)) for sent, verbs in groupby(trips, bool) if sent] == [1, 5]


async def test_a_sync_that_overtakes_its_truncation_does_not_count(driver, issuer, tmp_path):
    with Standins(tmp_path, issuer, {"X": speaking("xrootd-5.9", puts_off_truncation=True)}) as standins:
        path = await written(driver, store := standins["X"].store)
        with pytest.raises(Spoilt, match="out of turn"):
            await driver.sync(store, path, len(DATA), yes())
        path = await written(driver, store)
        assert await driver.sync(store, path, len(DATA), yes())
        assert SYNCED in os.listxattr(standins["X"].root / path)
        driver._syncs._one_by_one.clear()
        assert (await driver.abilities(as_xrootd(standins["X"]).store)).syncs_on_request


async def test_a_connection_that_a_restart_has_closed_is_replaced(driver, issuer, tmp_path):
    with Standins(tmp_path, issuer, {"X": speaking("xrootd-5.9")}) as standins:
        path = await written(driver, store := standins["X"].store)
        assert await driver.sync(store, path, len(DATA), yes())
        standins.kill()
        standins.start()
        assert await driver.sync(store, path, len(DATA), yes())


@pytest.mark.slow
async def test_a_redirector_leads_to_the_server_that_has_the_file(driver, issuer, tmp_path):
    with running_xrootd_cluster(tmp_path / "nodes", issuer.url, issuer.identity, lookup=1) as servers:
        store = servers[0].site.store
        for number, server in enumerate(servers):
            (file := server.site.plant(f"f{number}", DATA)).chmod(0o666)
            os.utime(file, (1e9, 1e9))
            assert await driver.sync(store, file.name, len(DATA), yes())
            assert file.stat().st_mtime > 1e9 and file.read_bytes() == DATA


async def test_a_file_that_is_open_for_a_sync_is_served_under_another_name(driver, site):
    path = await written(driver, site.store)

    async def allowed():
        assert await driver.seal(site.store, path, f"{path}2", Seal.MOVE)
        assert (await driver.check(site.store, f"{path}2", len(DATA), whole=True)).facts[1] == zlib.adler32(DATA)
        return False

    assert not await driver.sync(site.store, path, len(DATA), allowed)
