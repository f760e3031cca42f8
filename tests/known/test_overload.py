"""Open bugs of an API that is flooded, or far from its catalogue."""

import asyncio
import os
import signal
import socket
from contextlib import ExitStack, closing
from itertools import filterfalse
from select import select

import pytest

from kestrel.api.gate.lines import NARROWEST
from kestrel.catalogue.db import connections, database
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.migrate import migrate
from kestrel.launcher.processes.ports import free_ports
from kestrel.net.listener import is_established
from kestrel.net.server import Server
from tests.api import test_stalled_sessions
from tests.api.test_heavy_calls import Heavy, sent
from tests.drivers.test_server import handle
from tests.support.api import locked, running_api
from tests.support.relay import through_unix_socket

pytestmark = pytest.mark.known
rig, large_call = test_stalled_sessions.rig, test_stalled_sessions.large_call


@pytest.mark.xfail(raises=AssertionError, reason="k24-flood-behind-proxy-closes-connections")
async def test_a_flood_of_connections_pushes_out_no_other_from_its_address(monkeypatch):
    server, (port,) = Server(handle, patience=60), free_ports(1)
    await server.listen("127.0.0.1", port, None, shared=False)
    monkeypatch.setattr("kestrel.net.listener.BACKLOG", 50)
    with ExitStack() as clients:
        made = [clients.enter_context(socket.create_connection(("127.0.0.1", port))) for _ in range(300)]
        while len(server.connections) + len(closed := list(filterfalse(is_established, made))) < len(made):
            await asyncio.sleep(0.01)
        await server.close()
    assert not closed


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="k56-refusals-come-late")
def test_a_call_past_the_limit_is_refused_before_a_client_gives_up_after_two_seconds(database_url, tmp_path):
    with running_api(database_url, tmp_path) as root, ExitStack() as calls, locked(database_url, "subscriptions"):
        crowd = [calls.enter_context(sent(root, Heavy("GET", "/subscriptions"))).sock for _ in range(NARROWEST + 20)]
        if not select(crowd, [], [], 2)[0]:
            assert select(crowd, [], [], 20)[0]
            pytest.fail("The first refusal came later.")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k57-proxy-hides-distance-to-catalogue")
async def test_the_distance_to_the_catalogue_is_known_behind_a_proxy(database_url):
    await migrate(database_url)
    async with through_unix_socket(database_url, delay=0.025) as url:
        with closing(Database(url)) as db:
            await db.refresh_grid()
            assert db.pool.round_trip >= 0.05


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="short-pause-counts-against-call")
async def test_a_short_pause_of_its_session_is_not_held_against_a_call(large_call, monkeypatch):
    monkeypatch.setitem(connections.SESSION, "transaction_timeout", "2s")
    tries = []

    async def work(tx):
        tries.append(pid := tx.connection.get_server_pid())
        if len(tries) == 1:
            large_call.age(database.DEADLINE)
            os.kill(pid, signal.SIGSTOP)
            await asyncio.sleep(1.5)
            os.kill(pid, signal.SIGCONT)
        return await tx.connection.fetchval("SELECT 'done' FROM pg_sleep(1)")

    assert await large_call.run(large_call.db.run(work)) == "done"
