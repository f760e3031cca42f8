"""One HTTP/1.1 connection, as both the driver and the stand-ins use it. httptools (llhttp) does the parsing."""

import asyncio
from collections.abc import Callable, Mapping
from typing import cast

import httptools

_LONGEST_HEAD = 1 << 20
_PAUSED = 1.0  # Seconds by which a timer is late.
_MOST_BUFFERED = 1 << 20


class HttpError(Exception):
    """No complete message came."""


class Unreachable(HttpError):
    """The connection could not be made, or broke."""


class Silent(HttpError):
    """The peer did nothing for too long."""


class NoConnection(Silent):
    """The peer did not even accept the connection in time."""


class Message:
    """A request or an answer whose body may still be arriving."""

    def __init__(self, wire: "Wire", timeout: float) -> None:
        self.wire = wire
        self.timeout = timeout
        self.headers: dict[bytes, bytes] = {}
        self.pieces: list[bytes] = []
        self.complete = False

    def header(self, lower_case_name: str) -> str:
        return self.headers.get(lower_case_name.encode(), b"").decode("latin-1")

    async def chunk(self) -> bytes:
        """The next piece of the body; empty at its end."""
        while not self.pieces and not self.complete:
            await self.wire.wait(self.timeout)
        chunk = b"".join(self.pieces)
        self.pieces.clear()
        self.wire.resume()  # If these were the last pieces, nobody waits again, and the next request would go unread.
        return chunk

    async def read(self, limit: int) -> bytes:
        """The body, cut off once it passes `limit` bytes."""
        body = bytearray()
        while len(body) <= limit and (chunk := await self.chunk()):
            body += chunk
        return bytes(body)


class Wire(asyncio.Protocol):
    """One task at a time uses it. The `on_` methods are the parser's callbacks."""

    transport: asyncio.Transport
    message: Message
    feed: Callable[[bytes], None]

    def __init__(self) -> None:
        self.open = True
        self.in_head = True
        self._loop = asyncio.get_running_loop()
        self._waiter: asyncio.Future[None] | None = None
        self._head_bytes = 0
        self._reading = self._writable = True
        self._cause = "the connection broke"

    async def wait(self, timeout: float) -> None:
        """Until something happens on the connection."""
        if not self.open:
            raise Unreachable(self._cause)
        self.resume()
        self._waiter = self._loop.create_future()
        timer = self._loop.call_later(timeout, self._time_out, self._loop.time(), timeout)
        try:
            await self._waiter
        finally:
            timer.cancel()

    def resume(self) -> None:
        if self.open and not self._reading:
            self._reading = True
            self.transport.resume_reading()

    async def send(self, data: bytes, timeout: float) -> None:
        if not self.open or self.transport.is_closing():
            raise Unreachable(self._cause)
        self.transport.write(data)
        while not self._writable:
            await self.wait(timeout)

    def abort(self) -> None:
        self.open = False
        self.transport.abort()

    def _wake(self) -> None:
        if self._waiter and not self._waiter.done():
            self._waiter.set_result(None)

    def _time_out(self, since: float, timeout: float) -> None:
        if self._loop.time() - since > timeout + _PAUSED:
            self._wake()  # This process was paused, so the answer may be lying unread. That is not the peer's fault.
        elif self._waiter and not self._waiter.done():
            self._waiter.set_exception(Silent(f"no answer in {timeout:.3g} s"))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        self.open = False
        self._wake()

    def pause_writing(self) -> None:
        self._writable = False

    def resume_writing(self) -> None:
        self._writable = True
        self._wake()

    def data_received(self, data: bytes) -> None:
        try:
            self._head_bytes += len(data) if self.in_head else 0
            self.feed(data)
            if self._head_bytes > _LONGEST_HEAD:
                raise httptools.HttpParserError("the headers are too long")
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self._cause = f"the peer does not speak HTTP/1.1 ({error})"
            self.abort()
        self._wake()

    def end_head(self) -> None:
        self.in_head, self._head_bytes = False, 0

    def on_header(self, name: bytes, value: bytes) -> None:
        headers, name = self.message.headers, name.lower()
        headers[name] = headers[name] + b", " + value if name in headers else value

    def on_body(self, piece: bytes) -> None:
        pieces = self.message.pieces
        pieces.append(piece)
        if self._reading and len(pieces) % 8 == 0 and sum(map(len, pieces)) > _MOST_BUFFERED:
            self._reading = False
            self.transport.pause_reading()


def head(first_line: str, headers: Mapping[str, str]) -> bytes:
    text = "\r\n".join([first_line, *map(": ".join, headers.items()), "\r\n"])
    if not text.count("\n") == text.count("\r") == len(headers) + 2:
        raise Unreachable("a URL or header holds a line break")
    return text.encode()
