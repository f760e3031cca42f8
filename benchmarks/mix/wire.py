"""The load's HTTP client. It is not the product's, so that a change to Kestrel cannot change the instrument."""

import asyncio
import ssl
from collections import defaultdict, deque

import httptools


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


class Wire:
    """A request never waits for a connection: it opens another.

    Idle connections take turns, which spreads the requests over the processes that share a port.
    """

    def __init__(self, authority, timeout):
        self._tls = ssl.create_default_context(cadata=authority)
        self._timeout = timeout
        self._loop = asyncio.get_running_loop()
        self._idle = defaultdict(deque)
        self._busy = set()
        self.opened = 0
        self._sweep()

    async def prepare(self, host, connections):
        self._idle[host].extend([await self._connect(host) for _ in range(connections)])

    async def send(self, method, host, target, body=b"", headers=""):
        """Returns the status and the body, or raises OSError. Nothing is sent twice."""
        idle = self._idle[host]
        while idle and idle[0].transport.is_closing():
            idle.popleft()
        connection = idle.popleft() if idle else await self._connect(host)
        head = f"{method} {target} HTTP/1.1\r\nHost: {host}\r\n{headers}Content-Length: {len(body)}\r\n\r\n"
        connection.answer, connection.deadline = self._loop.create_future(), self._loop.time() + self._timeout
        self._busy.add(connection)
        reusable = False
        try:
            connection.transport.write(head.encode() + body)
            status, answer, reusable = await connection.answer
            return status, answer
        finally:
            self._busy.remove(connection)
            if reusable:
                idle.append(connection)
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
