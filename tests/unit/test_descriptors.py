"""When descriptors run short, whoever holds the most idle connections loses some."""

import asyncio
import ssl
from contextlib import ExitStack, closing

import pytest

from kestrel.launcher.processes.ports import free_ports
from kestrel.net import descriptors
from kestrel.net.server import Server, text

REQUEST = b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"


async def answer(request):
    return text(200, "Here.")


@pytest.mark.parametrize("stalls", ["before a request", "amid its head", "in the handshake at another port"])
async def test_the_longest_idle_of_the_busiest_address_is_closed(monkeypatch, stalls):
    (port, other), servers = free_ports(2), [Server(answer, 600), Server(answer, 600)]
    await servers[0].listen("127.0.0.1", port, None, shared=False)
    await servers[1].listen("127.0.0.1", other, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), shared=False)
    with ExitStack() as stack:

        async def connect(address, to):
            reader, writer = await asyncio.open_connection("127.0.0.1", to, local_addr=(address, 0))
            return reader, stack.enter_context(closing(writer))

        async with asyncio.timeout(60):
            hers, crowd = await connect("127.0.0.1", port), []
            for number in range(5):
                crowd.append(await connect("127.0.0.2", other if "handshake" in stalls else port))
                crowd[-1][1].write(REQUEST[:9] if "head" in stalls else b"")
                while len(servers[0].connections) + len(servers[1].listener._greetings) != number + 2:
                    await asyncio.sleep(0.01)
                await asyncio.sleep(0.01)
            monkeypatch.setattr(descriptors, "run_short", lambda newest: True)
            newcomer = await connect("127.0.0.3", port)
            assert await crowd[0][0].read() == b""
            for reader, writer in hers, newcomer:
                writer.write(REQUEST)
                assert b" 200 " in await reader.readline()
    for server in servers:
        await server.close()
