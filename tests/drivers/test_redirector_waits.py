"""How often a copy into a real XRootD cluster waits for the redirector to look a new name up. No scout returns here."""

import asyncio
import secrets
import time
from dataclasses import replace

import pytest

from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav.redirectors import CHOICE_LIFE, MOST_SCOUTS, Redirectors
from tests.drivers import test_redirectors
from tests.support.xrootd import make_marker

pytestmark = pytest.mark.slow
source, servers = test_redirectors.source, test_redirectors.servers


class Waited(Exception):
    pass


@pytest.fixture
async def store(driver, servers):
    store = replace(servers[0].site.store, marker=f".kestrel-{secrets.token_hex(8)}")
    for server in servers:
        make_marker(server.site, store.marker)
    roots = await Redirectors(driver.session).servers_for_listing(store, store.marker)
    assert len(roots) == 3
    return replace(store, moving_servers=tuple(roots))


@pytest.fixture
def copy(driver, source, store, monkeypatch):
    """Copies and checks a new file, as the mover does. Returns whether that waited."""
    send, denials = driver.session.http.send, []

    async def noting(method, url, *more, **options):
        if ".kestrel-scout" in url:
            await asyncio.Future()
        reply = await send(method, url, *more, **options)
        if reply.status == 404 and reply.url.startswith(store.url):
            denials.append(url)
        return reply

    async def waiting(*_):
        raise Waited

    async def copy(to=store):
        path = f"{secrets.token_hex(4)}/file"
        try:
            await driver.copy(source.store, "file", to, path)
        except Waited:
            return True
        async with driver.mounted(to):
            assert (await driver.stat(to, path, 5)).bytes == 5
        await driver.require_own_mount(to, path)
        return bool(denials)

    monkeypatch.setattr(driver.session.http, "send", noting)
    monkeypatch.setattr(Redirectors, "server_for_new_file", waiting)
    return copy


async def test_the_first_copies_of_a_process_wait_for_no_look_up_and_a_flood_waits_for_its_choices(copy):
    assert [await copy() for _ in range(MOST_SCOUTS + 1)] == [False] * MOST_SCOUTS + [True]


async def test_after_a_quiet_spell_each_earlier_choice_takes_one_copy(driver, store, copy):
    long_ago = time.monotonic() - 2 * CHOICE_LIFE
    driver._redirectors._clusters[store.url].choices = [(long_ago, root) for root in store.moving_servers]
    assert [await copy(replace(store, moving_servers=())) for _ in range(4)] == [False] * 3 + [True]


async def test_a_redirector_that_has_turned_a_writer_away_is_not_passed_by(driver, store, copy, monkeypatch):
    async def refusing(*_):
        raise StorageError("No servers are available to write the file.", store=store.id, kind=Failure.MISSING)

    monkeypatch.setattr(Redirectors, "_follow", refusing)
    await driver._redirectors.servers_for_new_files(store)
    assert await copy()


async def test_a_dead_server_makes_no_copy_wait(servers, copy):
    servers[0].stop()
    try:
        assert not any([await copy() for _ in range(6)])
    finally:
        servers[0].start()
