"""Checks and deletions that come together go as lists, in every dialect, and whatever is unusual is handed back."""

import asyncio
import gc
import secrets
import time
import weakref
import zlib
from collections import Counter
from contextlib import asynccontextmanager
from dataclasses import replace

import pytest

from kestrel.model.stores import Seal, Store, StoreKind
from kestrel.net.client import Http
from kestrel.net.volleys import Volley
from kestrel.storage.driver import Facts
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav import lists
from tests.support.rig import eventually
from tests.support.standins import Standins, speaking

DATA = b"physics" * 100
FACTS = Facts(len(DATA), zlib.adler32(DATA))
STORES = {
    "plain": {},
    "xrootd": speaking("xrootd-5.9") | {"kind": "xrootd"},
    "synced": speaking("xrootd-synced") | {"kind": "xrootd"},
    "redirecting": speaking("plain", redirects=True) | {"kind": "standin"},
    "dcache": speaking("dcache", requests_a_second=0),
    "eos": speaking("eos"),
    "storm": speaking("storm"),
}
MARKER = ".kestrel-0123456789abcdef"
LISTING = (
    b'<multistatus xmlns="DAV:"><response><href>/m</href><propstat><prop><resourcetype><collection/></resourcetype>'
    b"</prop></propstat></response></multistatus>"
)


@pytest.fixture(scope="module")
def sites(tmp_path_factory, issuer):
    with Standins(tmp_path_factory.mktemp("stores"), issuer, STORES) as standins:
        yield standins


@pytest.fixture
def alone(monkeypatch):
    """The methods of the requests that are not in a list."""
    seen, send = Counter(), Http.send
    monkeypatch.setattr(Http, "send", lambda http, method, *rest: seen.update([method]) or send(http, method, *rest))
    return seen


def read(driver, store, path, facts=FACTS):
    return driver.check(store, path, facts.bytes, adler32=facts.adler32, whole=True, listed=True)


@pytest.mark.parametrize("name", STORES)
async def test_no_usual_file_has_a_request_by_itself(driver, sites, alone, name):
    async def chunks():
        yield DATA

    site, folder = sites[name], f"demo/{secrets.token_hex(4)}"
    store, paths = replace(site.store, marker=MARKER), [f"{folder}/caf\u00e9-{number}" for number in range(80)]
    (site.root / MARKER).mkdir(exist_ok=True)
    for path in paths:
        await driver.put(store, path, len(DATA), chunks)
    alone.clear()
    assert all(await asyncio.gather(*(driver.passes(store, path, FACTS) for path in paths)))
    checks = await asyncio.gather(*(read(driver, store, path) for path in paths))
    assert {(one.facts, one.read) for one in checks} == {(FACTS, True)}
    expires = time.time() + 60
    assert all(await asyncio.gather(*(driver.delete(store, path, expires) for path in paths)))
    assert not any((site.root / folder).iterdir())
    assert alone.keys() == {"PROPFIND"} and alone["PROPFIND"] <= 1 + len(paths) // lists.AT_ONE_DOOR


async def until_freed(references):
    async def freed():
        gc.collect()
        return not any(one() for one in references)

    assert references and await eventually(freed)


async def test_a_connection_whose_last_request_was_a_listed_deletion_is_freed_when_it_closes(driver, sites, alone):
    (site := sites["plain"]).plant(path := f"demo/{secrets.token_hex(4)}", DATA)
    assert await driver.delete(site.store, path, time.time() + 60)
    connections = [weakref.ref(one) for pool in driver.session.http._pools.values() for one in pool.members]
    assert not alone["DELETE"]
    await driver.session.http.close()
    await until_freed(connections)


async def test_the_error_of_a_whole_list_is_freed(driver, sites, monkeypatch):
    async def fail(*_):
        raise StorageError("no answer", store=None, kind=Failure.UNREACHABLE)

    async def delete():
        try:
            await driver.delete(sites["plain"].store, "demo/none", time.time() + 60)
        except StorageError as error:
            return weakref.ref(error)

    monkeypatch.setattr(lists._Asking, "run", fail)
    await until_freed(await asyncio.gather(delete(), delete()))


@pytest.mark.parametrize("name", STORES)
async def test_uploads_are_moved_and_checked_in_lists_as_they_are_alone(driver, sites, alone, monkeypatch, name):
    async def chunks():
        yield DATA

    async def sealed(path, how):
        moved = await driver.seal(store, path, f"{path}.final", Seal.MOVE)
        await driver.require_closed(store, path)
        return moved, await driver.check(store, f"{path}.final", len(DATA), adler32=FACTS.adler32, **how)

    async def all_sealed(folder):
        ways = {f"{folder}/{number}": [{}, {"whole": True}, {"md5": True}][number % 3] for number in range(24)}
        for path in ways:
            await driver.put(store, path, len(DATA), chunks)
        alone.clear()
        return await asyncio.gather(*map(sealed, ways, ways.values()))

    store = replace((site := sites[name]).store, marker=MARKER, moves_safely=True)
    (site.root / MARKER).mkdir(exist_ok=True)
    in_lists = await all_sealed(f"demo/{secrets.token_hex(4)}")
    assert alone.keys() == {"PROPFIND"} and all(moved and checked.facts == FACTS for moved, checked in in_lists)
    monkeypatch.setattr(lists.Lists, "avoids", lambda *_: True)
    assert in_lists == await all_sealed(f"demo/{secrets.token_hex(4)}")


@pytest.mark.parametrize("whole", [False, True])
async def test_an_uploads_check_in_a_list_passes_only_the_right_bytes_beneath_the_marker(driver, sites, whole):
    def check(store, name):
        return driver.check(store, f"{folder}/{name}", len(DATA), adler32=FACTS.adler32, whole=whole)

    site, folder = sites["plain"], secrets.token_hex(4)
    contents = {"good": DATA, "rotten": DATA[::-1], "short": DATA[:5], "long": DATA + b"\0" * 65521}
    for name, data in contents.items():
        site.plant(f"{folder}/{name}", data)
    with pytest.raises(StorageError):
        await check(replace(site.store, marker=".kestrel-ffffffffffffffff"), "good")
    *checks, missing = await asyncio.gather(*(check(site.store, name) for name in (*contents, "missing")))
    assert [one.facts for one in checks] == [(len(data), zlib.adler32(data)) for data in contents.values()]
    assert missing is None


async def test_each_unusual_file_is_judged_alone_and_spoils_no_other(driver, sites):
    site, folder = sites["plain"], secrets.token_hex(4)
    contents = {"good": DATA, "rotten": DATA[::-1], "short": DATA[:5], "long": DATA * 5000, "also-good": DATA}
    for name, data in contents.items():
        site.plant(f"{folder}/{name}", data)
    paths = [f"{folder}/{name}" for name in (*contents, "missing")]
    passed = await asyncio.gather(*(driver.passes(site.store, path, FACTS) for path in paths))
    assert list(map(bool, passed)) == [True, False, False, False, True, False]
    *checks, missing = await asyncio.gather(*(read(driver, site.store, path) for path in paths))
    assert [one.facts for one in checks] == [(len(data), zlib.adler32(data)) for data in contents.values()]
    assert missing is None


async def test_nothing_passes_or_goes_at_a_store_without_its_marker(driver, sites):
    site = sites["plain"]
    kept, store = site.plant("bare/f", DATA), replace(site.store, marker=".kestrel-lost")
    for asked in driver.passes(store, "bare/f", FACTS), driver.delete(store, "bare/f", time.time() + 60):
        with pytest.raises(StorageError, match="lacks its marker"):
            await asked
    assert kept.exists()


@asynccontextmanager
async def answering(answer, kind=StoreKind.STANDIN):
    """A store that gives `answer(method, path)`: a status, or else nothing. It notes connection, method and path."""
    seen, writers = [], []

    async def serve(reader, writer):
        writers.append(writer)
        while line := await reader.readline():
            await reader.readuntil(b"\r\n\r\n")
            method, path, _ = line.decode().split()
            seen.append((writers.index(writer), method, path))
            status, body = (207, LISTING) if method == "PROPFIND" else (await answer(method, path), DATA)
            if not status:
                break
            lines = f"HTTP/1.1 {status} S\r\nDigest: adler32={FACTS.adler32:x}\r\nContent-Length: {len(body)}\r\n\r\n"
            writer.write(lines.encode() + body * (method != "HEAD"))
        writer.close()

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        yield Store(1, "S", f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/", kind=kind, marker="m"), seen
        for writer in writers:
            writer.transport.abort()


async def test_a_slow_file_holds_up_no_other_of_its_list(driver):
    async def answer(_, path):
        await (late.wait() if path == "/slow" else asyncio.sleep(0))
        return 200

    late = asyncio.Event()
    async with answering(answer) as (store, _):
        slow, *others = (asyncio.ensure_future(read(driver, store, path)) for path in ("slow", *"abcdefgh"))
        assert all(await asyncio.gather(*others)) and not slow.done()
        late.set()
        assert await slow


async def test_a_list_keeps_the_stores_limit_and_sends_no_deletion_late_or_unwanted(driver, monkeypatch):
    async def answer(*_):
        await late.wait()
        return 200

    monkeypatch.setattr("kestrel.storage.webdav.session._CALLS_AT_ONCE", 2)
    late, now = asyncio.Event(), time.time()
    for spoil in "time", "cancel":
        async with answering(answer) as (store, seen), asyncio.timeout(60):
            store = replace(store, max_inbound=1)
            late.clear()
            deletions = [asyncio.ensure_future(driver.delete(store, path, now + 600)) for path in "abcde"]
            await eventually(lambda seen=seen: asyncio.sleep(0, len(seen) == 3))
            with monkeypatch.context() as patch:
                if spoil == "time":
                    patch.setattr(lists.clock, "seconds", lambda: now + 601)
                for one in deletions[2:] if spoil == "cancel" else ():
                    one.cancel()
                late.set()
                outcomes = await asyncio.gather(*deletions, return_exceptions=True)
            assert outcomes[:2] == [True, True] and all(isinstance(one, BaseException) for one in outcomes[2:])
            assert await driver.exists(store, "m")  # Its slots are free again.
            assert sorted(path for _, method, path in seen if method == "DELETE") == ["/a", "/b"]


async def test_lists_that_wait_at_a_hung_store_do_not_time_out_one_slotful_at_a_time(driver, monkeypatch):
    sent, send, late = [], Volley.send, asyncio.Event()
    monkeypatch.setattr(Volley, "send", lambda volley, one, *rest: sent.append(one.path) or send(volley, one, *rest))
    monkeypatch.setattr("kestrel.storage.webdav.session._CALLS_AT_ONCE", 2)
    monkeypatch.setattr(lists, "PATIENCE", 0.5)

    async def answer(*_):
        await late.wait()

    async with answering(answer) as (store, _), asyncio.timeout(60):
        stores = [replace(store, max_inbound=1) for _ in range(3)]  # Each has a list of its own.
        asked = [
            driver._lists.read(one, f"{number}{name}", FACTS) for number, one in enumerate(stores) for name in "ab"
        ]
        assert not any(await asyncio.gather(*asked))
        late.set()
    assert sent == ["0a", "0b"]


async def test_a_store_that_refuses_a_deletion_is_asked_once_and_quoted(driver):
    async with answering(lambda *_: asyncio.sleep(0, 500)) as (store, seen):
        for path in "ab":
            with pytest.raises(StorageError, match=f"answered 500 to DELETE .*/{path}: physics") as refused:
                await driver.delete(store, path, time.time() + 60)
            assert (refused.value.kind, refused.value.store) == (Failure.OTHER, store.id)
        assert [path for _, method, path in seen if method == "DELETE"] == ["/a", "/b"]


async def test_a_store_that_fails_checks_is_soon_asked_only_once_for_each_file(driver):
    async with answering(lambda *_: asyncio.sleep(0, 500)) as (store, seen):
        for path in "ab":
            assert not await read(driver, store, path)
        assert [path for _, method, path in seen if method == "GET"] == ["/a", "/a", "/b"]


async def test_a_deletion_that_is_one_too_many_is_made_again(driver):
    statuses = [200, 429]
    async with answering(lambda *_: asyncio.sleep(0, statuses.pop())) as (store, _):
        assert await driver.delete(store, "a", time.time() + 600)
    assert not statuses


async def test_at_one_door_of_several_only_the_connection_that_showed_the_marker_is_asked(driver):
    async with answering(lambda _, path: asyncio.sleep(0, path != "/c" and 200), StoreKind.XROOTD) as (store, seen):
        passed = await asyncio.gather(*(driver.passes(store, path, FACTS) for path in "abcde"))
    assert list(map(bool, passed)) == [True, True, False, False, False]
    assert seen == [(0, "PROPFIND", "/m"), *((0, "HEAD", f"/{path}") for path in "abc")]


async def test_nor_is_another_opened_when_that_has_closed(driver, monkeypatch):
    async def then_closed(*given):
        await look(*given)
        for pool in driver.session.http._pools.values():
            pool.close_idle(time.monotonic() + 3600, 0)

    look = driver.mounts._require_marker
    monkeypatch.setattr(driver.mounts, "_require_marker", then_closed)
    async with answering(lambda *_: asyncio.sleep(0, 200), StoreKind.XROOTD) as (store, seen):
        assert not await driver.passes(store, "a", FACTS)
    assert seen == [(0, "PROPFIND", "/m")]


async def test_a_listed_request_that_was_one_too_many_waits_as_long_as_it_is_asked_to(driver):
    times = []

    async def answer(*_):
        times.append(time.monotonic())
        return 200 if times[1:] else "429 Too Many\r\nRetry-After: 1\r\nServer:"

    async with answering(answer) as (store, _):
        assert await driver.delete(store, "a", time.time() + 600)
    assert times[1] - times[0] > 0.99
