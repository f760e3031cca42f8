import asyncio
import os
import time
from dataclasses import replace

import pytest

from kestrel.standin.dialects import Dialect
from kestrel.standin.spec import TapeSpec
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.tape import Locality, Recall
from kestrel.storage.webdav.selftest import check_store
from kestrel.storage.webdav.tape import TapeApi
from tests.support.standins import Standins

STORES = {
    "states": {"tape": TapeSpec(archive_delay=600, mount_delay=0.05)},
    "quirky": {
        "tape": TapeSpec(archive_delay=600, mount_delay=0.05),
        "dialect": Dialect(reports_on_disk=True, archiveinfo_limit=2),
    },
    "cramped": {"tape": TapeSpec(mount_delay=0, buffer=10)},
    "jammed": {"tape": TapeSpec(mount_delay=600)},
    "disk": {},
}


@pytest.fixture(scope="module")
def standins(tmp_path_factory, issuer):
    with Standins(tmp_path_factory.mktemp("tape"), issuer, STORES) as standins:
        yield standins


@pytest.fixture
def tape(driver):
    return TapeApi(driver.session)


def archived(site, path, data=b"8 bytes!"):
    os.utime(site.plant(path, data), (0, time.time() - 3600))
    return path


async def on_disk(tape, site, request, path):
    async with asyncio.timeout(20):
        while not (recalls := await tape.poll(site.store, request))[path].on_disk:
            await asyncio.sleep(0.02)
    return recalls


@pytest.mark.parametrize("name", ["states", "quirky"])
async def test_each_path_gets_its_own_locality(tape, standins, name):
    site = standins[name]
    site.plant("a/fresh", b"new")
    expected = {
        "a/fresh": Locality.DISK,
        archived(site, "a/old one"): Locality.TAPE,
        archived(site, "a/empty", b""): Locality.NONE,
        "a/missing": Locality.UNAVAILABLE,
        archived(site, "a/last"): Locality.TAPE,
    }
    assert await tape.localities(site.store, list(expected)) == expected


@pytest.mark.parametrize("name", ["states", "quirky"])
async def test_a_file_on_tape_is_readable_only_between_recall_and_release(driver, tape, standins, name):
    site, disk = standins[name], standins["disk"]
    path = archived(site, f"b/{name}")
    assert (await driver.stat(site.store, path)).bytes == 8
    with pytest.raises(StorageError) as raised:
        await driver.copy(site.store, path, disk.store, path)
    assert (raised.value.kind, raised.value.store) == (Failure.OTHER, site.store.id)
    request = await tape.stage(site.store, [path, "b/missing"])
    assert await on_disk(tape, site, request, path) == {path: Recall(True), "b/missing": Recall(False, "no such file")}
    await driver.copy(site.store, path, disk.store, path)
    assert (disk.root / path).read_bytes() == b"8 bytes!"
    await tape.release(site.store, request, [path])
    assert await tape.localities(site.store, [path]) == {path: Locality.TAPE}
    await tape.forget(site.store, request)
    assert await tape.poll(site.store, request) is None


async def test_a_full_buffer_holds_recalls_back_until_a_release(tape, standins):
    site = standins["cramped"]
    first, second = archived(site, "c/1"), archived(site, "c/2")
    request = await tape.stage(site.store, [first, second])
    await on_disk(tape, site, request, first)
    await asyncio.sleep(0.2)
    assert (await tape.poll(site.store, request))[second] == Recall(False)
    await tape.release(site.store, request, [first])
    await on_disk(tape, site, request, second)


async def test_releasing_cancels_a_recall_and_takes_only_paths_of_that_request(tape, standins):
    site = standins["jammed"]
    paths = [archived(site, "d/1"), archived(site, "d/2")]
    request = await tape.stage(site.store, paths)
    with pytest.raises(StorageError, match="not part of this request"):
        await tape.release(site.store, request, ["d/2", "d/3"])
    await tape.release(site.store, request, ["d/1"])
    assert await tape.poll(site.store, request) == {
        "d/1": Recall(False, "the recall is CANCELLED"),
        "d/2": Recall(False),
    }


async def test_a_disk_store_has_no_tape_and_that_is_not_a_missing_file(tape, standins):
    with pytest.raises(StorageError, match="offers no tape API") as raised:
        await tape.localities(standins["disk"].store, ["a"])
    assert raised.value.kind is Failure.OTHER


@pytest.mark.parametrize(("store", "passes"), [("states", True), ("disk", False)])
async def test_the_self_test_tries_the_tape_api_of_a_store_that_is_said_to_have_tape(driver, standins, store, passes):
    checks = await check_store(driver, replace(standins[store].store, tape=True))
    assert [check.name for check in checks if check.problem] == ([] if passes else ["tape API"])
