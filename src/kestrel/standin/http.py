"""The stand-in's HTTP server. It is small and our own because a store has to misbehave on cue, cheaply."""

import asyncio
import logging
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping
from contextlib import aclosing
from http import HTTPStatus
from typing import NamedTuple
from urllib.parse import unquote

import httptools

from kestrel.storage.wire import HttpError, Message, Wire, head

_CLIENT_TIMEOUT = 300
_STATUS_LINES = {status.value: f"HTTP/1.1 {status.value} {status.phrase}" for status in HTTPStatus}
_log = logging.getLogger(__name__)


class Request(Message):
    method = ""
    target = ""  # As it was sent.
    path = ""
    query = ""
    keep_alive = True

    def __init__(self, wire: Wire) -> None:
        super().__init__(wire, _CLIENT_TIMEOUT)
        self.names_as_sent: list[bytes] = []


class Response(NamedTuple):
    """A streamed body is sent in chunks unless the headers give its length. Raising ConnectionError cuts it off."""

    status: int = 200
    body: bytes | AsyncGenerator[bytes] = b""
    headers: Mapping[str, str] = {}
    then_close: bool = False


Handler = Callable[[Request], Awaitable[Response]]


def text(status: int, words: str) -> Response:
    return Response(status, words.encode(errors="replace"), {"Content-Type": "text/plain; charset=utf-8"})


class Connection(Wire):
    message: Request

    def __init__(self, handler: Handler) -> None:
        super().__init__()
        self._handler = handler
        self._parser = httptools.HttpRequestParser(self)
        self.feed = self._parser.feed_data
        self._waiting: deque[Request] = deque()
        self._serving: asyncio.Task[None] | None = None

    def on_message_begin(self) -> None:
        self.message = Request(self)

    def on_url(self, piece: bytes) -> None:
        self.message.target += piece.decode("latin-1")

    def on_header(self, name: bytes, value: bytes) -> None:
        self.message.names_as_sent.append(name)
        super().on_header(name, value)

    def on_headers_complete(self) -> None:
        self.end_head()
        request = self.message
        request.method = self._parser.get_method().decode()
        request.keep_alive = self._parser.should_keep_alive()
        path, _, request.query = request.target.partition("?")
        request.path = unquote(path)
        self._waiting.append(request)
        self._serving = self._serving or asyncio.create_task(self._serve())

    def on_message_complete(self) -> None:
        self.message.complete = self.in_head = True

    async def _serve(self) -> None:
        try:
            while self._waiting:
                await self._answer(self._waiting.popleft())
        except (HttpError, ConnectionError):
            self.abort()
        except Exception:
            _log.exception("A request failed")
            self.abort()
        self._serving = None

    async def _answer(self, request: Request) -> None:
        if b"expect" in request.headers:
            await self.send(b"HTTP/1.1 100 Continue\r\n\r\n", _CLIENT_TIMEOUT)
        status, body, headers, then_close = await self._handler(request)
        if isinstance(body, bytes):
            start = head(_STATUS_LINES[status], {"Content-Length": str(len(body)), **headers})
            await self.send(start if request.method == "HEAD" else start + body, _CLIENT_TIMEOUT)
        else:
            await self._stream(status, body, headers)
        while await request.chunk():  # Most clients read no answer until they have sent the whole body.
            pass
        if then_close or not request.keep_alive:
            self.transport.close()

    async def _stream(self, status: int, body: AsyncGenerator[bytes], headers: Mapping[str, str]) -> None:
        chunked = "Content-Length" not in headers
        start = head(_STATUS_LINES[status], {**headers, "Transfer-Encoding": "chunked"} if chunked else headers)
        async with aclosing(body):
            async for piece in body:
                await self.send(start + (b"%x\r\n%b\r\n" % (len(piece), piece) if chunked else piece), _CLIENT_TIMEOUT)
                start = b""
        if chunked:
            await self.send(start + b"0\r\n\r\n", _CLIENT_TIMEOUT)
