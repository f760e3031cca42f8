"""One process reads a request, and its sibling answers it."""

import asyncio
import os
import socket
import time
import uuid
from contextlib import AsyncExitStack

import pytest

from kestrel.launcher.processes.ports import free_ports
from kestrel.net import channel, siblings
from kestrel.net.server import Response, Server
from kestrel.net.siblings import Siblings

CALL = b"POST /up?x=1 HTTP/1.1\r\nHost: h\r\nConnection: processing\r\nContent-Length: 2\r\n\r\n{}"


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.005)


class Pair:
    def __init__(self):
        name = uuid.uuid4().hex
        self.front, self.back = Siblings(name, None, None), Siblings(name, self._work, self._begin)
        self.begun, self.answers, self.age = asyncio.Queue(), asyncio.Queue(), 0
        self.aside = asyncio.Event()

    @property
    def helper(self):
        return next(iter(self.front._helpers.values()))

    async def _work(self, request, read_at):
        self.begun.put_nowait(request)
        return await self.answers.get()

    def _begin(self, question):
        self.begun.put_nowait(question)
        return None if question == "unknown" else (asyncio.ensure_future(self.answers.get()), asyncio.Future.result)

    async def relay(self, request):
        return await self.helper.ask(request, await request.read(100), time.monotonic() - self.age, self.aside.set)

    async def call(self):
        self.writer.write(CALL)
        return await self.begun.get()


@pytest.fixture
async def pair(monkeypatch):
    for name, value in {"BEAT": 0.01, "GIVEN_UP_AFTER": 10**9, "AWAKE_FOR": 1e9, "STALE_AFTER": 1000}.items():
        monkeypatch.setattr(siblings, name, value)
    monkeypatch.setattr(siblings, "SHUNNED_AFTER", 10**9)  # So short a beat may pass with each turn of a slow loop.
    async with AsyncExitStack() as stack:
        pair, [port] = Pair(), free_ports(1)
        for one in (pair.front, pair.back):
            stack.push_async_callback(one.close, 60)
            stack.callback(asyncio.create_task(one.run()).cancel)
        await (server := Server(pair.relay, 60)).listen("127.0.0.1", port, None, shared=False)
        stack.push_async_callback(server.close, 60)
        await until(lambda: not pair.front.alone)
        pair.reader, pair.writer = await asyncio.open_connection("127.0.0.1", port)
        stack.callback(pair.writer.close)
        stack.callback(pair.answers.put_nowait, Response())
        yield pair


async def test_the_sibling_sees_the_request_and_the_client_gets_its_whole_answer(pair):
    for body in (b"done", os.urandom(3_000_000)):
        request = await pair.call()
        assert (request.method, request.path, request.query, request.remote) == ("POST", "/up", "x=1", "127.0.0.1")
        assert await request.read(100) == b"{}" and not request.hung_up
        request.reassure()
        assert await pair.reader.readuntil(b"\r\n\r\n") == b"HTTP/1.1 102 Processing\r\n\r\n"
        pair.answers.put_nowait(Response(201, body, {"X-Mark": "1"}))
        head = await pair.reader.readuntil(b"\r\n\r\n")
        assert b" 201 " in head and b"X-Mark: 1" in head and await pair.reader.readexactly(len(body)) == body


async def test_a_hang_up_is_seen_although_the_reading_process_is_frozen(pair):
    request, give_up = await pair.call(), time.monotonic() + 60
    with socket.fromfd(pair.writer.get_extra_info("socket").fileno(), socket.AF_INET, socket.SOCK_STREAM) as client:
        client.shutdown(socket.SHUT_RDWR)
    while not request.hung_up:  # The loop has no turn meanwhile.
        assert time.monotonic() < give_up


async def test_the_work_is_dropped_if_the_reading_process_dies(pair):
    request = await pair.call()
    pair.helper.channel._on_end = lambda: None
    pair.helper.channel.close()
    await until(lambda: not request.awaited)


async def test_a_silent_sibling_is_shunned_and_then_loses_its_clients(pair, monkeypatch):
    request = await pair.call()
    [asker] = pair.back._askers
    asker.send = lambda message: None
    monkeypatch.setattr(siblings, "SHUNNED_AFTER", 4)
    asyncio.get_running_loop().remove_reader(asker.channel._connection.fileno())
    await until(lambda: pair.front.alone)
    assert not request.hung_up and pair.aside.is_set()
    monkeypatch.setattr(siblings, "GIVEN_UP_AFTER", 20)
    assert await asyncio.wait_for(pair.reader.read(), 60) == b"" and request.hung_up


async def test_a_request_that_was_read_long_ago_is_not_begun(pair):
    pair.age = 2000
    pair.answers.put_nowait(Response())
    pair.writer.write(CALL)
    assert await pair.reader.read(1) == b"" and pair.begun.empty()


async def test_what_was_read_just_after_a_pause_is_not_relayed_however_long_it_has_waited(pair, monkeypatch):
    monkeypatch.setattr(siblings, "AWAKE_FOR", 100)
    pair.front._line, pair.front._woken_at = [pair.helper], (woken := time.monotonic() - 150)
    assert pair.front.at(0, woken + 120) and not pair.front.at(0, woken + 80)


async def test_the_reading_process_hears_that_a_request_stands_aside(pair):
    (await pair.call()).stand_aside()
    await until(pair.aside.is_set)


def test_another_users_process_is_no_sibling(monkeypatch):
    one, other = socket.socketpair()
    with one, other:
        assert channel.is_of_our_user(one)
        monkeypatch.setattr(os, "geteuid", lambda own=os.geteuid(): own + 1)  # noqa: B008
        assert not channel.is_of_our_user(one)


async def test_each_errand_gets_its_own_answer_and_one_that_is_declined_gets_none(pair):
    asked = [pair.helper.errands.ask(question) for question in ("first", "unknown", "given up", "last")]
    asked.pop(2).cancel()
    for answer in (1, 2, bytes(3_000_000)):
        pair.answers.put_nowait(answer)
    assert await asyncio.gather(*asked) == [1, None, bytes(3_000_000)]


@pytest.mark.parametrize("fate", ["dies", "is silent", "has other code", "cannot pack its answer"])
async def test_an_errand_comes_back_undone_if_the_sibling(pair, monkeypatch, fate):
    asyncio.get_running_loop().set_exception_handler(lambda *_: None)
    asked = pair.helper.errands.ask("question")
    await pair.begun.get()
    if fate == "dies":
        pair.back._askers[0].channel.close()
    elif fate == "is silent":
        monkeypatch.setattr(siblings, "SHUNNED_AFTER", 4)
        monkeypatch.setattr(pair.back._askers[0], "send", lambda message: None)
    elif fate == "has other code":
        pair.helper.errands.hear(b"cno_such_module\nName\n.")
    else:
        pair.answers.put_nowait(lambda: None)
    assert await asyncio.wait_for(asked, 60) is None


async def test_an_errand_comes_back_undone_if_the_sibling_has_died_since_the_last_beat(pair):
    helper = pair.helper
    helper.channel.close()
    assert await asyncio.wait_for(helper.errands.ask("question"), 60) is None


async def test_registrars_get_the_requests_and_fronts_the_errands(pair):
    other_front, pair.front._woken_at = pair.helper, -1e10
    registrar = Siblings("", None, None, registrar=True)
    registrar._name = pair.front._name
    running = asyncio.create_task(registrar.run())
    await until(lambda: pair.front.has_registrars and len(registrar._fronts) == len(pair.front._fronts) == 2)
    assert all(pair.front.at(place, 0).registrar for place in (0, 0.5, 0.99))
    assert {pair.front.front(cell) for cell in range(6)} == {None, other_front}
    running.cancel()
    await until(lambda: not pair.front.has_registrars)
    assert {pair.front.at(place, 0) for place in (0, 0.99)} == {None, other_front}
    await registrar.close(0)
