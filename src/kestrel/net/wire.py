"""One HTTP/1.1 connection, as both clients and servers use it. httptools (llhttp) does the parsing."""

import asyncio
from collections.abc import Mapping
from contextvars import Context
from typing import cast

import httptools

from kestrel.net.heap import note_closed_connection

LONGEST_HEAD = 1 << 17
_PAUSED = 1.0  # Seconds by which a timer is late.
MOST_BUFFERED = 1 << 20


class HttpError(Exception):
    """No complete message came."""


class Unreachable(HttpError):
    """The connection could not be made, or broke."""


class Unprotected(Unreachable):
    """The peer redirects to a URL without TLS."""


class Silent(HttpError):
    """The peer did nothing for too long."""


class NoConnection(Silent):
    """The peer did not even accept the connection in time."""


class Malformed(HttpError):
    """The peer broke the protocol. A server answers with `status`."""

    def __init__(self, cause: str, status: int = 400) -> None:
        super().__init__(cause)
        self.status = status


class Message:
    """A request or an answer whose body may still be arriving."""

    buffered = 0  # Bytes in `pieces`.
    complete = False
    fault: Malformed | None = None  # Why the rest of it will not come.

    def __init__(self, wire: "Wire", timeout: float) -> None:
        self.wire = wire
        self.timeout = timeout
        self.headers: dict[bytes, bytes] = {}
        self.pieces: list[bytes] = []

    def header(self, lower_case_name: str) -> str:
        value = self.headers.get(lower_case_name.encode())
        return value.decode("latin-1") if value else ""

    async def chunk(self) -> bytes:
        """The next piece of the body; empty at its end."""
        while not self.pieces and not self.complete:
            if self.fault:
                raise self.fault
            self.wire.resume()
            await self.wire.wait(self.timeout)
        chunk = b"".join(self.pieces)
        self.pieces.clear()
        self.buffered = 0
        if not self.complete:
            self.wire.resume()
        return chunk

    async def read(self, limit: int) -> bytes:
        """The body, cut off once it passes `limit` bytes."""
        if self.complete and len(self.pieces) < 2:
            return self.pieces.pop() if self.pieces else b""
        body = bytearray()
        while len(body) <= limit and (chunk := await self.chunk()):
            body += chunk
        return bytes(body)


class Wire(asyncio.Protocol):
    """One task at a time uses it. The `on_` methods are the parser's callbacks."""

    transport: asyncio.Transport
    message: Message
    _parser: httptools.HttpRequestParser | httptools.HttpResponseParser

    def __init__(self) -> None:
        self.open = True
        self.in_head = True
        self._loop = asyncio.get_running_loop()
        self._waiter: asyncio.Future[None] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._deadline = self._timer_due = self._timeout = 0.0
        self._head_bytes = 0  # Since the last head or piece of a body, so trailers count too.
        self._reading = self._writable = True
        self._cause = "the connection broke"

    def wait(self, timeout: float, waiter: asyncio.Future[None] | None = None) -> asyncio.Future[None]:
        """Until something happens on the connection. A timer costs as much as a request, so one serves many waits."""
        if not self.open:
            raise Unreachable(self._cause)
        self._waiter = waiter or self._loop.create_future()
        self._timeout, self._deadline = timeout, self._loop.time() + timeout
        if not self._timer or self._deadline < self._timer_due:
            self._set_timer()
        return self._waiter

    def resume(self) -> None:
        if self.open and not self._reading:
            self._reading = True
            self.transport.resume_reading()

    def write(self, data: bytes) -> bool:
        """Returns whether more may be written before a `drain`."""
        if not self.open or self.transport.is_closing():
            raise Unreachable(self._cause)
        self.transport.write(data)
        return self._writable

    async def drain(self, timeout: float) -> None:
        while not self._writable:
            await self.wait(timeout)

    async def send(self, data: bytes, timeout: float) -> None:
        if not self.write(data):
            await self.drain(timeout)

    def abort(self) -> None:
        self.open = False
        self.transport.abort()

    def refuse(self, fault: Malformed) -> None:
        self._cause = f"the peer does not speak HTTP/1.1 ({fault})"
        self.abort()

    def wake(self) -> None:
        if self._waiter and not self._waiter.done():
            self._waiter.set_result(None)

    def _set_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
        # It outlives the request at hand, so it must not keep that one's context.
        self._timer = self._loop.call_at(self._deadline, self._time_out, context=Context())
        self._timer_due = self._deadline

    def _time_out(self) -> None:
        self._timer = None
        if not self._waiter or self._waiter.done():
            return
        if self._deadline > self._timer_due:
            self._set_timer()
        elif self._loop.time() > self._deadline + _PAUSED:
            self.wake()  # This process was paused, so the answer may be lying unread. That is not the peer's fault.
        else:
            self._waiter.set_exception(Silent(f"no answer in {self._timeout:.3g} s"))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        self.open = False
        if self._timer:
            self._timer.cancel()
        self.wake()
        # These refer back to it. The collector seldom runs, and does not know how large the transport's buffers are.
        del self.message, self._parser
        self._waiter = None
        note_closed_connection()

    def pause_writing(self) -> None:
        self._writable = False

    def resume_writing(self) -> None:
        self._writable = True
        self.wake()

    def data_received(self, data: bytes) -> None:
        self.parse(data)
        self.wake()

    def parse(self, data: bytes) -> None:
        try:
            self._head_bytes += len(data)
            self.feed(data)
            if self._head_bytes > LONGEST_HEAD:
                self.refuse(self.too_long())
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            cause = error.__context__ or error  # The parser wraps what its callbacks raise.
            self.refuse(cause if isinstance(cause, Malformed) else Malformed(str(cause)))

    def feed(self, data: bytes) -> None:
        self._parser.feed_data(data)

    def too_long(self) -> Malformed:
        return Malformed("the headers are too long", 431)

    def end_head(self) -> None:
        self.in_head, self._head_bytes = False, 0

    def on_header(self, name: bytes, value: bytes) -> None:
        if self.in_head:  # A trailer must not pass for a header, which a proxy may have vetted.
            headers, name, value = self.message.headers, name.lower(), value.rstrip(b" \t")
            headers[name] = headers[name] + b", " + value if name in headers else value

    def on_body(self, piece: bytes) -> None:
        message, self._head_bytes = self.message, 0
        message.pieces.append(piece)
        message.buffered += len(piece)
        if self._reading and message.buffered > MOST_BUFFERED:
            self._reading = False
            self.transport.pause_reading()


def head(start: str, headers: Mapping[str, str], lines_in_start: int = 1) -> bytes:
    fields = "".join([*headers, *headers.values()])  # Tokens are long, and a search is far quicker than a count.
    if "\n" in fields or "\r" in fields or not start.count("\n") == start.count("\r") == lines_in_start - 1:
        raise Unreachable("a URL or header holds a line break")
    return "\r\n".join([start, *map(": ".join, headers.items()), "\r\n"]).encode()
