"""The HTTP server, as clients that are old, hasty or broken meet it."""

import asyncio

import pytest

from kestrel.launcher.ports import free_ports
from kestrel.net.server import MOST_PIPELINED, Response, Server


async def pieces():
    for piece in (b"one", b"", b"two"):
        yield piece


async def handle(request):
    if request.path == "/stream":
        return Response(200, pieces())
    if request.path == "/slow":
        await asyncio.sleep(0.3)
    body = await request.read(100) if request.path == "/echo" else request.path.encode()
    return Response(200, b"<" + body + b">")


@pytest.fixture
async def server():
    server = Server(handle, patience=0.5)
    (server.port,) = free_ports(1)
    await server.listen("127.0.0.1", server.port, None, shared=False)
    yield server
    await server.close()


async def until_closed(server, sent):
    reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
    writer.write(sent)
    received = b""
    try:
        while chunk := await reader.read(1000):
            received += chunk
    except ConnectionError:
        pass
    writer.close()
    return received


def get(path, *headers, version="1.1"):
    return "\r\n".join([f"GET {path} HTTP/{version}", "Host: x", *headers, "", ""]).encode()


LAST = get("/last", "Connection: close")


async def test_pipelined_requests_are_answered_in_order(server):
    received = await until_closed(server, get("/slow") + get("/%C3%A9") + LAST)
    assert received.index(b"</slow>") < received.index("</é>".encode()) < received.index(b"</last>")


async def test_a_body_that_was_not_read_is_not_taken_for_a_request(server):
    hidden = get("/hidden")
    received = await until_closed(server, get("/first", f"Content-Length: {len(hidden)}") + hidden + LAST)
    assert b"</last>" in received
    assert b"hidden" not in received


async def test_a_chunked_body_is_joined(server):
    body = b"2\r\nab\r\n1\r\nc\r\n0\r\n\r\n"
    assert b"<abc>" in await until_closed(server, get("/echo", "Transfer-Encoding: chunked") + body + LAST)


async def test_an_empty_piece_does_not_end_a_stream(server):
    assert b"3\r\none\r\n3\r\ntwo\r\n0\r\n\r\n" in await until_closed(server, get("/stream") + LAST)


async def test_an_old_proxy_gets_a_stream_without_chunks(server):
    assert (await until_closed(server, get("/stream", version="1.0"))).endswith(b"\r\n\r\nonetwo")


@pytest.mark.parametrize(
    "sent",
    [
        b"hello\r\n\r\n",
        get("/", "Content-Length: 1", "Transfer-Encoding: chunked"),
        get("/", "Content-Length: 1", "Content-Length: 2"),
        get("/", "Content-Length: -1"),
    ],
)
async def test_a_malformed_request_is_told_so(server, sent):
    received = await until_closed(server, sent)
    assert received.startswith(b"HTTP/1.1 400")
    assert b"This is not HTTP/1.1" in received


@pytest.mark.parametrize(
    "sent",
    [
        get("/", "Long: " + "x" * 1_000_000),
        get("/slow") * (MOST_PIPELINED + 1),
        get("/echo", "Content-Length: 5") + b"ab",
    ],
    ids=["endless head", "endless requests", "stalled body"],
)
async def test_a_client_cannot_hold_on_to_memory(server, sent):
    assert b"200 OK" not in await until_closed(server, sent)
    await asyncio.sleep(0.5)
    assert not server.connections


async def test_closing_lets_an_answer_finish(server):
    asking = asyncio.create_task(until_closed(server, get("/slow")))
    while not server.connections:
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.1)
    await server.close(grace=30)
    assert b"</slow>" in await asking
