"""Copies whose bytes pass through Kestrel."""

import asyncio
from dataclasses import replace
from math import inf
from types import SimpleNamespace

import pytest

from kestrel.model.stores import Store, StoreKind
from kestrel.net.clock import clock
from kestrel.storage.driver import Node

SOURCE, SIZE = Store(1, "SOURCE", "https://source.example/"), 500_000


@pytest.fixture
async def slow(issuer, monkeypatch):
    """A destination that takes each write's bytes, and answers only once `done` is set."""
    driver, writes, done = issuer.driver(timeout=0.5, stall=0.5), asyncio.Queue(), asyncio.Event()

    async def serve(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writes.put_nowait(await reader.readexactly(SIZE))
        await done.wait()
        writer.write(b"HTTP/1.1 201 Created\r\nContent-Length: 0\r\n\r\n")
        writer.close()

    async def describe(*_):
        return Node(SIZE, clock.wall())

    async def get(*_):
        yield bytes(SIZE)

    def carry(name):
        source = SimpleNamespace(describe=describe, get=get)
        return asyncio.create_task(driver.carry(source, SOURCE, name, store, name, None, inf))

    monkeypatch.setattr(driver, "has_marker", lambda _: asyncio.sleep(0, True))
    server = await asyncio.start_server(serve, "127.0.0.1", 0)
    url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/"
    store = Store(2, "SLOW", url, kind=StoreKind.XROOTD, marker=".kestrel-2")
    yield SimpleNamespace(driver=driver, store=store, carry=carry, writes=writes, done=done)
    done.set()
    server.close()
    await driver.close()


async def test_they_hold_up_no_check_at_their_destination(slow):
    slow.driver.session.timeout = 60
    copies = [slow.carry(f"f{number}") for number in range(70)]
    async with asyncio.timeout(15):
        for _ in range(64):
            await slow.writes.get()
        async with slow.driver.mounted(slow.store):
            assert not any(copy.done() for copy in copies)
    slow.done.set()
    await asyncio.gather(*copies)


async def test_a_store_has_time_for_the_bytes_that_wait_in_buffers(slow):
    copy = slow.carry("f")
    await slow.writes.get()
    ended, _ = await asyncio.wait([copy], timeout=2 * slow.driver.stall)
    assert not ended
    slow.done.set()
    await copy


async def test_they_hold_up_no_other_reading_at_their_source(slow, monkeypatch):
    begun, driver = asyncio.Queue(), slow.driver
    driver.stall = driver.session.timeout = 60

    async def serve(reader, writer):
        request = await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n" % SIZE)
        if b"/held" in request:
            begun.put_nowait(None)
            await slow.done.wait()
        writer.write(bytes(SIZE))
        writer.close()

    def carry(name, to):
        return asyncio.create_task(driver.carry(driver, source, name, to, name, None, inf))

    monkeypatch.setattr(driver, "describe", lambda *_: asyncio.sleep(0, Node(SIZE, clock.wall())))
    server = await asyncio.start_server(serve, "127.0.0.1", 0)
    source = replace(slow.store, id=1, name="SOURCE", url=f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/")
    copies = [carry(f"held{number}", slow.store) for number in range(64)]
    async with asyncio.timeout(30):
        for _ in copies:
            await begun.get()
        copies.append(carry("other", replace(slow.store, id=3, name="IDLE")))
        await slow.writes.get()
        assert (await driver.read_facts(source, "other")).bytes == SIZE
    slow.done.set()
    await asyncio.gather(*copies)
    server.close()
