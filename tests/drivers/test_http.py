"""The HTTP client against scripted answers."""

import asyncio
import gc
import time
import weakref
from contextlib import asynccontextmanager, suppress

import pytest

from kestrel.net.client import Http, Pool, Request
from kestrel.net.wire import Silent, Unreachable

OK = b"HTTP/1.1 200 OK\r\n"
HELLO = OK + b"Content-Length: 5\r\n\r\nhello"


@asynccontextmanager
async def scripted(*connections):
    """Each connection gives its listed answers, one for each request, and closes."""
    scripts, http = list(connections), Http(None)

    async def serve(reader, writer):
        for answer in scripts.pop(0):
            await reader.readuntil(b"\r\n\r\n")
            await answer(writer) if callable(answer) else writer.write(answer)
        writer.close()

    async def fetch(method="GET", timeout=10, **headers):
        with await http.send(method, f"http://127.0.0.1:{port}/a", headers, timeout) as reply:
            return await reply.read(1 << 30)

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        port = server.sockets[0].getsockname()[1]
        yield fetch
        await http.close()
    assert not scripts


async def dribble(writer):
    for byte in HELLO:
        writer.write(bytes([byte]))
        await asyncio.sleep(0.001)


@pytest.mark.parametrize(
    "answer",
    [
        HELLO,
        dribble,
        b"HTTP/1.1 100 Continue\r\n\r\n" + HELLO,
        OK + b"Transfer-Encoding: chunked\r\n\r\n2\r\nhe\r\n3\r\nllo\r\n0\r\n\r\n",
        b"HTTP/1.0 200 OK\r\n\r\nhello",
    ],
)
async def test_each_framing_gives_the_body(answer):
    async with scripted([answer]) as fetch:
        assert await fetch() == b"hello"


@pytest.mark.parametrize(
    "answer",
    [
        HELLO[:-1],
        OK,
        OK + b"Transfer-Encoding: chunked\r\n\r\n2\r\nhe\r\n",
        b"SSH-2.0\r\n",
        OK + b"A: " + b"a" * 3_000_000,
    ],
    ids=["short body", "short head", "no last chunk", "not HTTP", "endless header"],
)
async def test_a_broken_answer_is_never_taken_for_a_whole_one(answer):
    async with scripted([answer]) as fetch:
        with pytest.raises(Unreachable):
            await fetch()


async def test_a_connection_is_reused_after_head_and_replaced_once_dead():
    async with scripted([HELLO[:-5], HELLO, b""], [HELLO]) as fetch:
        assert [await fetch("HEAD"), await fetch(), await fetch()] == [b"", b"hello", b"hello"]


async def test_an_answer_that_was_not_asked_for_never_reaches_the_next_request():
    async with scripted([HELLO + HELLO.replace(b"hello", b"stale")], [HELLO]) as fetch:
        assert [await fetch(), await fetch()] == [b"hello", b"hello"]


async def test_a_request_that_timed_out_leaves_nothing_in_memory():
    async def never(writer):
        await ended.wait()

    async def ask():
        callers_own = asyncio.Event()
        with pytest.raises(Silent):
            await fetch(timeout=0.05)
        return weakref.ref(callers_own)

    ended = asyncio.Event()
    async with scripted([never]) as fetch:
        left = await asyncio.create_task(ask())
        ended.set()
    gc.collect()
    assert left() is None


async def test_a_late_answer_never_reaches_the_next_request():
    async def late(writer):
        await asyncio.sleep(0.4)
        writer.write(HELLO.replace(b"hello", b"stale"))

    async with scripted([late], [HELLO]) as fetch:
        with pytest.raises(Silent):
            await fetch(timeout=0.2)
        assert await fetch() == b"hello"


async def test_a_pause_of_our_own_is_not_blamed_on_the_peer():
    async def after_a_pause(writer):
        time.sleep(1.6)
        await asyncio.sleep(0.01)
        writer.write(HELLO)

    async with scripted([after_a_pause]) as fetch:
        assert await fetch(timeout=0.5) == b"hello"


async def test_a_header_cannot_hold_a_line_break():
    async with scripted() as fetch:
        with pytest.raises(Unreachable, match="line break"):
            await fetch(Source="a\r\nOverwrite: T")


async def test_the_connections_of_a_burst_are_closed_but_for_two(monkeypatch):
    monkeypatch.setattr("kestrel.net.client._SPARE_LIFE", 0.01)
    all_asked, closed = asyncio.Barrier(6), asyncio.Queue()

    async def serve(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        await all_asked.wait()
        writer.write(HELLO)
        closed.put_nowait(await reader.read(1))
        writer.close()

    async def fetch():
        with await http.send("GET", f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/", {}, 10) as reply:
            await reply.read(5)

    http = Http(None)
    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server, asyncio.timeout(30):
        await asyncio.gather(*(fetch() for _ in range(6)))
        assert [await closed.get() for _ in range(4)] == [b""] * 4
        last = asyncio.create_task(fetch())
        assert await closed.get() == b"G"  # The next request came on a connection that was kept.
        last.cancel()
        await asyncio.wait([last])
        await http.close()


async def connections_for_a_burst(delay, starved):
    """How many connections a burst opens, at a server that takes `delay` seconds over each."""
    writers, http = [], Http(None)

    async def serve(reader, writer):
        writers.append(writer)
        with suppress(asyncio.IncompleteReadError, ConnectionError):
            while await reader.readuntil(b"\r\n\r\n"):
                await asyncio.sleep(delay)
                writer.write(HELLO)
        writer.close()

    async def fetch():
        with await http.send("GET", f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/", {}, 30) as reply:
            assert await reply.read(5) == b"hello"

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        burst = asyncio.gather(*(fetch() for _ in range(30)))
        while starved and not burst.done():
            time.sleep(0.04)
            await asyncio.sleep(0)
        await burst
        await http.close()
    return len(writers)


async def test_a_process_that_gets_no_cpu_does_not_take_that_for_a_slow_server():
    assert await connections_for_a_burst(0, starved=True) <= 10


async def test_a_slow_server_gets_many_connections():
    assert await connections_for_a_burst(1, starved=False) > 20


async def test_requests_that_hang_do_not_hold_up_the_others_of_a_busy_process(monkeypatch):
    """As copies from a hung source do. A busy process finds all its handshakes slow. Time is counted in ticks."""
    http, ended, note = Http(None, lambda: 0.04), asyncio.Event(), Pool.note_handshake

    async def serve(reader, writer):
        with suppress(asyncio.IncompleteReadError, ConnectionError):
            while b"hangs" not in await reader.readuntil(b"\r\n\r\n"):
                writer.write(HELLO)
            await ended.wait()
        writer.close()

    async def fetch(path):
        with await http.send("GET", url + path, {}, 60) as reply:
            return await reply.read(5)

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/"
        pool = http.way_to(url)[0]
        pool.note_handshake(0.002)
        monkeypatch.setattr(Pool, "note_handshake", lambda pool, _: note(pool, 0.1))
        await fetch("first")
        asked = [asyncio.create_task(fetch("hangs" if number % 4 == 3 else "quick")) for number in range(240)]
        await asyncio.gather(*(one for number, one in enumerate(asked) if number % 4 != 3))
        ticks = pool._ticks
        for one in asked:
            one.cancel()
        ended.set()
        await asyncio.gather(*asked, return_exceptions=True)
        await http.close()
    assert ticks < 200


async def handshakes_in_a_second(each_takes, *, answering):
    """At a pool with a long queue, whose origin once shook hands in 2 ms. Its timer is ticked by hand."""
    pool, opened = Pool(), 0
    pool.size, pool._ticking = 20, True
    pool._set_timer = lambda: None
    pool.note_handshake(0.002)
    waiting = [Request(b"", False, False, 10, asyncio.get_running_loop().create_future()) for _ in range(200)]
    for request in waiting:
        pool.submit(request)
    for _ in range(100):
        pool._answers += answering
        pool._tick(0, 0)
        before, opened = opened, sum(request.news.done() for request in waiting)
        for _ in range(opened - before):
            pool.note_handshake(each_takes)
    return opened


def connections_for_a_queue(gathering, answers_a_tick, ticks):
    """Those that a process which never rests opens beside the two that it has."""
    pool = Pool(lambda: gathering)
    pool.size, pool._set_timer = 2, lambda: None
    waiting = [Request(b"", False, False, 10, asyncio.get_running_loop().create_future()) for _ in range(200)]
    for request in waiting:
        pool.submit(request)
    for _ in range(ticks):
        pool._answers += answers_a_tick
        pool._tick(0, 0)
    return sum(request.news.done() for request in waiting)


async def test_under_pressure_a_queue_opens_connections_only_if_those_that_it_has_are_slow_or_well_used():
    assert connections_for_a_queue(0, answers_a_tick=2, ticks=0)
    assert not connections_for_a_queue(0.04, answers_a_tick=2, ticks=50)
    assert connections_for_a_queue(0.04, answers_a_tick=1, ticks=50)
    assert connections_for_a_queue(0.04, answers_a_tick=0, ticks=50) == 200
    assert connections_for_a_queue(0.04, answers_a_tick=2, ticks=100)
    assert [connections_for_a_queue(0.04, answers_a_tick=100, ticks=ticks) for ticks in (4, 5)] == [0, 1]


async def test_a_server_that_answers_gets_few_more_connections_once_its_handshakes_are_slow():
    assert 1 <= await handshakes_in_a_second(0.3, answering=True) <= 5
    assert await handshakes_in_a_second(0.002, answering=True) == 200
    assert await handshakes_in_a_second(0.3, answering=False) == 200  # Long copies may hold all that it has.
