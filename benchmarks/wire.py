"""The HTTP client of api.py. It is not the product's, so that a change to Kestrel cannot change the instrument."""

import asyncio
import ssl
import time
from collections import deque
from functools import partial

import httptools

HANDSHAKES = 4


class _Connection(asyncio.Protocol):
    def __init__(self):
        self.answer = None
        self.deadline = 0.0
        self._pieces = []
        self._parser = httptools.HttpResponseParser(self)
        self.data_received = self._parser.feed_data

    def connection_made(self, transport):
        self.transport = transport

    def on_body(self, piece):
        self._pieces.append(piece)

    def on_message_complete(self):
        body, self._pieces = b"".join(self._pieces), []
        if not self.answer.done():
            self.answer.set_result((self._parser.get_status_code(), body, self._parser.should_keep_alive()))

    def connection_lost(self, error):
        self.fail(ConnectionError("the connection broke"))

    def fail(self, error):
        if self.answer and not self.answer.done():
            self.answer.set_exception(error)


class _Pool:
    """The connections to one host. Idle ones take turns, which spreads requests over the processes that share a port.

    It grows without limit, but by few handshakes at a time: each costs as much as thirty requests, so one for every
    waiting request would turn a short stall into a collapse of the caller itself.
    """

    def __init__(self, connect):
        self._connect = connect
        self._idle, self._waiting, self._opening = deque(), deque(), set()

    def take(self):
        while self._idle:
            if not (connection := self._idle.popleft()).transport.is_closing():
                return connection
        return None

    async def wait(self):
        """For a connection that is new or has become free."""
        self._waiting.append(waiter := asyncio.get_running_loop().create_future())
        if len(self._opening) < HANDSHAKES:
            self._opening.add(asyncio.create_task(self._grow()))
        return await waiter

    def give(self, connection):
        if waiter := self._next_waiter():
            waiter.set_result(connection)
        else:
            self._idle.append(connection)

    def _next_waiter(self):
        while self._waiting:
            if not (waiter := self._waiting.popleft()).done():
                return waiter
        return None

    async def _grow(self):
        while self._waiting:
            try:
                self.give(await self._connect())
            except OSError as error:
                if waiter := self._next_waiter():
                    waiter.set_exception(error)
        self._opening.remove(asyncio.current_task())


class Wire:
    def __init__(self, authority, timeout):
        self._tls = ssl.create_default_context(cadata=authority)
        self._timeout = timeout
        self._loop = asyncio.get_running_loop()
        self._pools, self._busy = {}, set()
        self.opened = 0
        self._sweep()

    def _pool(self, host):
        if host not in self._pools:
            self._pools[host] = _Pool(partial(self._connect, host))
        return self._pools[host]

    async def prepare(self, host, connections):
        for _ in range(connections):
            self._pool(host).give(await self._connect(host))

    async def send(self, method, host, target, body=b"", headers=""):
        """Returns the status, the body and the time of sending, or raises OSError. Nothing is sent twice."""
        pool, deadline = self._pool(host), self._loop.time() + self._timeout
        if not (connection := pool.take()):
            async with asyncio.timeout(self._timeout):
                connection = await pool.wait()
        head = f"{method} {target} HTTP/1.1\r\nHost: {host}\r\n{headers}Content-Length: {len(body)}\r\n\r\n"
        connection.answer, connection.deadline = self._loop.create_future(), deadline
        self._busy.add(connection)
        reusable, sent = False, time.time()
        try:
            connection.transport.write(head.encode() + body)
            status, answer, reusable = await connection.answer
            return status, answer, sent
        finally:
            self._busy.remove(connection)
            if reusable:
                pool.give(connection)
            else:
                connection.transport.abort()

    async def _connect(self, host):
        name, _, port = host.rpartition(":")
        self.opened += 1
        async with asyncio.timeout(self._timeout):
            _, connection = await self._loop.create_connection(_Connection, name, int(port), ssl=self._tls)
        return connection

    def _sweep(self):
        """One timer for all requests costs far less than one each."""
        now = self._loop.time()
        for connection in self._busy:
            if connection.deadline < now:
                connection.fail(TimeoutError(f"no answer in {self._timeout} s"))
        self._loop.call_later(0.25, self._sweep)


def split(url):
    """The host with its port, and the rest."""
    host, slash, rest = url.partition("://")[2].partition("/")
    return host, slash + rest
