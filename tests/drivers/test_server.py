"""The HTTP server, as clients that are old, hasty or broken meet it."""

import asyncio
import errno
import re
import socket
import ssl
import time
from contextlib import ExitStack, closing, suppress
from email.utils import parsedate_to_datetime
from itertools import filterfalse, pairwise

import pytest

from kestrel.launcher.planning.certificates import Authority
from kestrel.launcher.processes.ports import free_ports
from kestrel.net.listener import is_established
from kestrel.net.server import MOST_PIPELINED, Response, Server


async def pieces():
    for piece in (b"one", b"", b"two"):
        yield piece


async def broken():
    yield b"one"
    raise ConnectionAbortedError


async def handle(request):
    if request.path == "/broken":
        return Response(200, broken())
    if request.path == "/large":
        return Response(200, bytes(30_000_000))
    if request.path == "/token":
        return Response(200, f"<{request.header('token')}>".encode())
    if request.path == "/stream":
        return Response(200, pieces())
    if request.path == "/slow":
        await asyncio.sleep(0.3)
    body = await request.read(100) if request.path == "/echo" else request.path.encode()
    return Response(200, b"<" + body + b">")


@pytest.fixture(params=[None, lambda: 0.002], ids=["loop", "ticks"])
async def server(request):
    server = Server(handle, patience=0.5)
    (server.port,) = free_ports(1)
    await server.listen("127.0.0.1", server.port, None, shared=False, tick=request.param)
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
        b"CONNECT x:443 HTTP/1.1\r\nHost: x\r\n\r\n",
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
        get("/echo", "Content-Length: 5") + b"ab",
    ],
    ids=["endless head", "stalled body"],
)
async def test_a_client_cannot_hold_on_to_memory(server, sent):
    assert b"200 OK" not in await until_closed(server, sent)
    await asyncio.sleep(0.5)
    assert not server.connections


async def test_of_endless_requests_the_first_are_answered_and_the_last_answer_closes(server):
    received = await until_closed(server, get("/first") * 10_000)
    assert received.count(b"</first>") == MOST_PIPELINED
    assert b"Connection: close" in received.rpartition(b"HTTP/1.1 ")[2]


CHUNKED = get("/echo", "Transfer-Encoding: chunked")
REFUSED = {
    "no host": (b"GET / HTTP/1.1\r\n\r\n", 400),
    "two hosts": (get("/", "Host: x"), 400),
    "a host with a blank": (get("/").replace(b"x", b"x y"), 400),
    "a host with a user": (get("/").replace(b"x", b"me@x"), 400),
    "a host with a path": (get("/").replace(b"x", b"x/y"), 400),
    "a port that is no number": (get("/").replace(b"x", b"x:y"), 400),
    "a blank before the colon": (get("/", "Token : a"), 400),
    "a folded header": (get("/", "Token: a", " b"), 400),
    "a header with no name": (get("/", ": a"), 400),
    "a NUL in a header": (get("/", "Token: a\0b"), 400),
    "a bare CR in a header": (get("/", "Token: a\rb"), 400),
    "a blank in the target": (get("/a b"), 400),
    "a fragment": (get("/a#b"), 400),
    "a star for GET": (get("*"), 400),
    "another scheme": (get("ftp://x/"), 400),
    "a signed length": (get("/", "Content-Length: +1") + b"a", 400),
    "a length past 64 bits": (get("/", "Content-Length: " + "9" * 30), 400),
    "a chunk's size that is no number": (CHUNKED + b"zz\r\nab\r\n0\r\n\r\n", 400),
    "a chunk that is too long": (CHUNKED + b"1\r\nab\r\n0\r\n\r\n", 400),
    "a chunk's size past 64 bits": (CHUNKED + b"f" * 20 + b"\r\n", 400),
    "a coding after chunked": (get("/echo", "Transfer-Encoding: chunked, gzip"), 400),
    "a coding without chunked": (get("/echo", "Transfer-Encoding: gzip"), 400),
    "chunks in HTTP/1.0": (get("/echo", "Transfer-Encoding: chunked", version="1.0") + b"0\r\n\r\n", 400),
    "a stalled head": (b"GET / HTTP/1.1\r\nHost: x\r\n", 408),
    "a long URL": (get("/" + "x" * 200_000), 414),
    "an unknown expectation": (get("/", "Expect: wonders"), 417),
    "a long header": (get("/", "Long: " + "x" * 200_000), 431),
    "many headers": (get("/", *(f"Header{n}: value" for n in range(15_000))), 431),
    "an unknown method": (get("/").replace(b"GET", b"BREW"), 501),
    "an unknown coding": (get("/echo", "Transfer-Encoding: gzip, chunked") + b"0\r\n\r\n", 501),
    "another version": (get("/", version="2.0"), 505),
}


@pytest.mark.parametrize(("sent", "status"), REFUSED.values(), ids=REFUSED)
async def test_a_request_that_breaks_the_standard_gets_its_status_and_ends_the_connection(server, sent, status):
    received = await until_closed(server, sent)
    assert received.startswith(b"HTTP/1.1 %d " % status) and received.count(b"HTTP/1.1 ") == 1
    assert b"\r\nConnection: close\r\n" in received


ACCEPTED = {
    "an empty line first": (b"\r\n" + get("/first"), b"</first>"),
    "an address and a port": (get("/first").replace(b"x", b"[::1]:443"), b"</first>"),
    "an empty host": (get("/first").replace(b" x", b""), b"</first>"),
    "no host in HTTP/1.0": (b"GET /first HTTP/1.0\r\n\r\n", b"</first>"),
    "a URL with no path": (get("HTTP://x"), b"</>"),
    "a star for OPTIONS": (get("*").replace(b"GET", b"OPTIONS"), b"<*>"),
    "zeros before a length": (get("/echo", f"Content-Length: {'0' * 5000}2") + b"ab", b"<ab>"),
    "capitals in a coding": (get("/echo", "Transfer-Encoding: Chunked") + b"2\r\nab\r\n0\r\n\r\n", b"<ab>"),
    "a chunk's extension": (CHUNKED + b"2;a=b\r\nab\r\n0\r\n\r\n", b"<ab>"),
    "a repeated header": (get("/token", "Token: a", "token: b"), b"<a, b>"),
    "a head just within the limit": (get("/first", "Long: " + "x" * 130_000), b"</first>"),
    "more after a close": (get("/first", "Connection: close"), b"</first>"),
}


@pytest.mark.parametrize(("sent", "answer"), ACCEPTED.values(), ids=ACCEPTED)
async def test_what_the_standard_allows_is_answered(server, sent, answer):
    received = await until_closed(server, sent + LAST)
    assert received.startswith(b"HTTP/1.1 200") and answer in received and b"400 Bad" not in received


@pytest.mark.parametrize("bad", [b"hello\r\n\r\n", CHUNKED + b"zz\r\n"], ids=["head", "body"])
async def test_the_requests_before_a_malformed_one_are_answered(server, bad):
    received = await until_closed(server, get("/slow") + get("/first") + bad + LAST)
    assert re.findall(rb"HTTP/1.1 (\d+) ", received) == [b"200", b"200", b"400"]


async def test_an_answer_with_no_content_gives_no_length(server):
    async def handler(_):
        return Response(204)

    server.handler = handler
    assert b"Content-Length" not in await until_closed(server, LAST)


async def test_closing_lets_an_answer_finish(server):
    asking = asyncio.create_task(until_closed(server, get("/slow")))
    while not server.connections:
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.1)
    await server.close(grace=30)
    assert b"</slow>" in await asking


@pytest.mark.parametrize(
    "framing, body", [("Content-Length: 3", b"abc"), ("Transfer-Encoding: chunked", b"3\r\nabc\r\n0\r\n\r\n")]
)
async def test_an_offer_of_http2_is_ignored(server, framing, body):
    """Java's client makes it by default."""
    offer = get("/echo", "Connection: Upgrade, HTTP2-Settings", "Upgrade: h2c", "HTTP2-Settings: AAMAAABk", framing)
    received = await until_closed(server, 2 * (offer + body) + LAST)
    assert received.count(b"<abc>") == 2
    assert received.count(b"200 OK") == 3


async def test_a_target_may_be_a_whole_url(server):
    assert b"</last>" in await until_closed(server, get("http://x:80/last?from=http://y/z", "Connection: close"))


async def test_blanks_around_a_header_are_not_part_of_it(server):
    assert b"<a b>" in await until_closed(server, get("/token", "Token:  a b \t") + LAST)


async def test_an_old_proxy_can_tell_a_broken_stream_from_a_whole_one(server):
    async def read_all(path):
        reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
        with closing(writer):
            writer.write(get(path, version="1.0"))
            return await reader.read()

    assert (await read_all("/stream")).endswith(b"onetwo")
    with pytest.raises(ConnectionResetError):
        await read_all("/broken")


@pytest.mark.parametrize(
    "start, more",
    [
        (get("/echo", "Transfer-Encoding: chunked") + b"0\r\n", b"Trailer: " + b"x" * 1_000_000 + b"\r\n"),
        (get("/large") + get("/echo", "Content-Length: 1000000000"), bytes(1_000_000)),
    ],
    ids=["trailers", "a body behind an unread answer"],
)
async def test_what_nobody_reads_is_not_taken_in_without_end(server, start, more):
    _, writer = await asyncio.open_connection("127.0.0.1", server.port)
    writer.write(start)
    with closing(writer), pytest.raises((ConnectionError, TimeoutError)):
        for _ in range(100):
            writer.write(more)
            await asyncio.wait_for(writer.drain(), 1)
    writer.transport.abort()


async def test_a_backlog_is_greeted_newest_first_and_those_that_have_gone_cost_no_handshake(tmp_path):
    identity = Authority(tmp_path / "authority").issue(tmp_path / "server")
    tls, greeted = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH), asyncio.Queue()
    tls.load_cert_chain(identity.cert_file, identity.key_file)
    tls.sni_callback = lambda _, name, __: greeted.put_nowait(name)
    server, (port,), client = Server(handle, patience=1), free_ports(1), ssl.create_default_context()
    await server.listen("127.0.0.1", port, tls, shared=False)

    def say_hello(name):
        plain = socket.create_connection(("127.0.0.1", port))
        plain.setblocking(False)
        connection = client.wrap_socket(plain, server_hostname=name, do_handshake_on_connect=False)
        with suppress(ssl.SSLWantReadError):
            connection.do_handshake()
        return connection

    with say_hello("old"):  # The loop does not run meanwhile.
        for _ in range(20):
            say_hello("gone").close()
        with say_hello("new"):
            assert [await greeted.get(), await greeted.get()] == ["new", "old"]
    await server.close()


async def test_a_loop_whose_turns_are_long_makes_up_the_greetings_that_it_owes():
    server, (port,) = Server(handle, patience=60), free_ports(1)
    await server.listen("127.0.0.1", port, None, shared=False)
    with ExitStack() as clients:
        for _ in range(100):
            clients.enter_context(socket.create_connection(("127.0.0.1", port)))
        for _ in range(20):
            time.sleep(0.1)
            await asyncio.sleep(0)
        assert len(server.connections) == 100
    await server.close()


async def test_a_connection_is_greeted_though_newer_ones_keep_coming():
    server, (port,) = Server(handle, patience=60), free_ports(1)
    await server.listen("127.0.0.1", port, None, shared=False)
    with ExitStack() as clients:
        first = clients.enter_context(socket.create_connection(("127.0.0.1", port))).getsockname()
        for newer in [100] + [20] * 20:
            for _ in range(newer):
                clients.enter_context(socket.create_connection(("127.0.0.1", port)))
            time.sleep(0.1)
            await asyncio.sleep(0)
        greeted = {connection.transport.get_extra_info("peername") for connection in server.connections}
        await server.close()
    assert first in greeted


async def test_a_flood_of_connections_from_one_address_neither_delays_nor_pushes_out_anothers(monkeypatch):
    server, (port,) = Server(handle, patience=60), free_ports(1)
    await server.listen("127.0.0.1", port, None, shared=False)
    monkeypatch.setattr("kestrel.net.listener.MOST_WAITING", 150)
    greeted = []

    async def note(connection):
        with connection:
            greeted.append(connection.getpeername()[0])

    monkeypatch.setattr(server.listener, "_greet", note)
    with ExitStack() as clients:
        for source in ["127.0.0.1"] * 50 + ["127.0.0.2"] + ["127.0.0.1"] * 300:
            clients.enter_context(socket.create_connection(("127.0.0.1", port), source_address=(source, 0)))
        while len(greeted) < 150:
            await asyncio.sleep(0.01)
        await server.close()
    assert greeted[1] == "127.0.0.2"


async def test_an_answer_is_dated(server):
    for path in ("/last", "/stream"):
        [date] = re.findall(rb"\r\nDate: (.*?)\r\n", await until_closed(server, get(path, "Connection: close")))
        assert abs(parsedate_to_datetime(date.decode()).timestamp() - time.time()) < 600


async def test_only_the_last_answer_says_that_the_connection_will_close(server):
    first, _, last = (await until_closed(server, get("/first") + LAST)).partition(b"</first>")
    assert b"Connection" not in first
    assert b"\r\nConnection: close\r\n" in last


@pytest.mark.parametrize("path", ["/first", "/stream"])
async def test_an_answer_to_head_has_no_body(server, path):
    received = await until_closed(server, get(path).replace(b"GET", b"HEAD") + LAST)
    assert received.partition(b"\r\n\r\n")[2].startswith(b"HTTP/1.1 200")


async def test_a_trailer_is_not_taken_for_a_header(server):
    """A proxy that removes a header need not remove such a trailer."""
    sent = get("/token", "Transfer-Encoding: chunked") + b"0\r\nToken: late\r\n\r\n"
    assert b"<>" in await until_closed(server, sent + LAST)


async def test_a_client_that_waits_before_its_body_is_told_to_go_on(server):
    reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
    with closing(writer):
        writer.write(get("/echo", "Expect: 100-Continue", "Content-Length: 3", "Connection: close"))
        assert await reader.readuntil(b"\r\n\r\n") == b"HTTP/1.1 100 Continue\r\n\r\n"
        writer.write(b"abc")
        assert (await reader.read()).endswith(b"<abc>")


@pytest.mark.parametrize(
    ("connection", "version", "first"),
    [("processing, close", "1.1", 102), ("close", "1.1", 200), ("processing", "1.0", 200)],
)
async def test_only_a_client_that_asks_is_told_to_wait(server, connection, version, first):
    async def handler(request):
        request.reassure()
        return Response(200, b"done")

    server.handler = handler
    received = await until_closed(server, get("/", f"Connection: {connection}", version=version))
    assert received.startswith(b"HTTP/1.1 %d" % first) and received.endswith(b"done")


async def test_an_old_proxy_gets_no_interim_answer(server):
    sent = get("/echo", "Expect: 100-continue", "Content-Length: 3", version="1.0") + b"abc"
    assert (await until_closed(server, sent)).startswith(b"HTTP/1.1 200")


@pytest.mark.parametrize("piece", [b"", b"x"], ids=["stalled", "trickling"])
async def test_a_head_that_takes_too_long_is_cut_off(server, piece):
    reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
    writer.write(get("/first") + b"GET / HTTP/1.1\r\nLong: ")
    await reader.readuntil(b"</first>")
    with closing(writer):
        async with asyncio.timeout(30):
            while server.connections:
                writer.write(piece)
                await asyncio.sleep(0.05)


async def test_a_stream_waits_for_its_reader(server):
    made = []

    async def endless():
        while len(made) < 1000:
            made.append(None)
            yield bytes(1_000_000)

    async def handler(_):
        return Response(200, endless())

    server.handler = handler
    reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
    with closing(writer):
        writer.write(get("/"))
        await reader.readexactly(5_000_000)
        await asyncio.sleep(0.2)
        assert len(made) < 100


async def test_it_rests_while_it_is_out_of_descriptors_and_then_serves_those_who_waited(server, monkeypatch):
    tries = []

    def exhausted(_):
        tries.append(time.monotonic())
        raise OSError(errno.EMFILE, "Too many open files")

    with monkeypatch.context() as patch:
        patch.setattr(socket.socket, "accept", exhausted)
        asking = asyncio.create_task(until_closed(server, LAST))
        while len(tries) < 5:
            await asyncio.sleep(0.01)
    assert min(later - earlier for earlier, later in pairwise(tries)) > 0.05
    assert (await asking).endswith(b"</last>")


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


async def test_a_call_that_is_cut_off_is_counted():
    async def cut(request):
        raise ConnectionError

    statuses, (port,) = [], free_ports(1)
    server = Server(cut, patience=60, count=lambda _, status, __: statuses.append(status))
    await server.listen("127.0.0.1", port, None, shared=False)
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with closing(writer), suppress(ConnectionError):
        writer.write(b"GET / HTTP/1.1\r\nHost: x\r\n\r\n")
        await reader.read()
    await server.close()
    assert statuses == [499]
