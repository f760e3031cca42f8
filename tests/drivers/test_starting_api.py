"""An API process that has yet to reach the catalogue."""

import asyncio
from contextlib import suppress
from unittest.mock import Mock

import aiohttp

from kestrel.api import server
from kestrel.launcher.processes.ports import free_ports
from kestrel.net import kept_port
from tests.support.rig import eventually


async def test_it_holds_rucios_client_until_it_can_serve_and_keeps_the_port(monkeypatch):
    monkeypatch.setattr(kept_port, "give_up", give_up := Mock())
    monkeypatch.setattr(server, "would_rather_wait", asked := Mock(wraps=server.would_rather_wait))
    [port] = free_ports(1)
    standing_in = asyncio.create_task(server.meanwhile(Mock(config=Mock(listen=f"127.0.0.1:{port}", tls_cert=None))))
    async with aiohttp.ClientSession(f"http://127.0.0.1:{port}") as session:

        async def status(**headers):
            with suppress(aiohttp.ClientConnectorError):
                async with session.get("/accounts/whoami", headers=headers) as reply:
                    return reply.status

        async def has_arrived():
            return asked.called

        assert await eventually(status) == 503
        asked.reset_mock()
        held = asyncio.create_task(status(**{"X-Rucio-Script": "a"}))
        await eventually(has_arrived)
        _, waiting = await asyncio.wait([held], timeout=1)
        standing_in.cancel()
        assert await held == 503 and waiting
    await asyncio.wait([standing_in])
    give_up.assert_not_called()
