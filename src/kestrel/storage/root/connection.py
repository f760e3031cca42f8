"""One root:// connection. It has TLS before it has a token, and takes answers only in the order of their requests."""

import asyncio
import ssl
import struct
from collections.abc import Awaitable, Callable, Generator
from dataclasses import dataclass
from functools import partial
from typing import Any

from kestrel.storage.root import protocol
from kestrel.storage.root.protocol import ANSWER, NUMBER, Status, Verb

_LOGIN_FOLLOWS, _KNOWS_TLS = 3, 5
_SESSION_ID = 16  # Bytes of the answer to a login. The ways to sign in follow, if the server wants one.


class Refused(Exception):
    def __init__(self, why: str, errno: int = 0) -> None:
        super().__init__(why)
        self.errno = errno


class Redirected(Exception):
    def __init__(self, host: str, port: int) -> None:
        super().__init__(f"it redirects to {host}:{port}")
        self.place = host, port


class OutOfTurn(ValueError):
    """The server has put a request off, or answered a later one first. So they may have been done in another order."""


@dataclass(slots=True)
class _Sent:
    """Unlike a coroutine, it may be dropped with its connection."""

    answer: Callable[[], Awaitable[bytes]]

    def __await__(self) -> Generator[Any, None, bytes]:
        return self.answer().__await__()


BROKEN = (OSError, EOFError, ValueError, struct.error)  # What a peer raises that is away, or speaks something else.


class Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self.redirects = False  # Its peer holds no files itself.
        self._latest = 0  # The number of the last request.

    def close(self) -> None:
        """The server then closes the file that was open."""
        self._writer.transport.abort()

    async def log_in(self, host: str, tls: ssl.SSLContext, token: Callable[[], str]) -> None:
        self._writer.write(protocol.HANDSHAKE)
        wishes = struct.pack(">iBB", protocol.VERSION, protocol.WANT_TLS, _LOGIN_FOLLOWS)
        self._writer.write(protocol.request(Verb.PROTOCOL, wishes))
        await self._answer()
        _, flags = protocol.GREETING.unpack_from(await self._answer())
        if flags & protocol.IS_GO_BETWEEN:
            raise Refused("it is a proxy or a cache, whose sync says nothing of the disks behind it")
        if not flags & protocol.GOES_TO_TLS:
            raise Refused("it offers no TLS there")
        self.redirects = bool(flags & protocol.IS_MANAGER)
        await self._writer.start_tls(tls, server_hostname=host)
        ways = (await self.ask(Verb.LOGIN, struct.pack(">i8sxxB", 1, b"kestrel", _KNOWS_TLS)))[_SESSION_ID:]
        if b"&P=ztn" in ways:
            shown = token().encode() + b"\0"
            await self.ask(
                Verb.AUTH, struct.pack("12x4s", b"ztn"), struct.pack(">4sxc2xH", b"ztn", b"T", len(shown)) + shown
            )
        elif ways.strip(b"\0"):
            raise Refused("it lets nobody sign in with a token. It needs `sec.protocol ztn`")

    def ask(self, verb: Verb, parameters: bytes = b"", data: bytes = b"") -> Awaitable[bytes]:
        """It is sent at once. Several may be, and are then awaited in turn."""
        self._latest = self._latest % 0xFFFF + 1
        self._writer.write(request := protocol.request(verb, parameters, data, self._latest))
        return _Sent(partial(self._answer, request, self._latest))

    async def _answer(self, request: bytes = b"", expected: int = 0) -> bytes:
        while True:
            number, status, length = ANSWER.unpack(await self._reader.readexactly(ANSWER.size))
            if not 0 <= length <= protocol.LONGEST:
                raise ValueError("it speaks another protocol")
            body = await self._reader.readexactly(length)
            if status == Status.DEFERRED:
                (number, status, _), body = ANSWER.unpack_from(body, 8), body[8 + ANSWER.size :]
            if number != expected or (status in (Status.WAIT, Status.COMING) and expected != self._latest):
                raise OutOfTurn("it answers out of turn")
            if status == Status.WAIT and request:
                await asyncio.sleep(max(1, NUMBER.unpack_from(body)[0]))
                self._writer.write(request)
            elif status != Status.COMING:
                return _meaning(status, body)


def _meaning(status: int, body: bytes) -> bytes:
    if status == Status.OK:
        return body
    [number], text = NUMBER.unpack_from(body), body[NUMBER.size :].rstrip(b"\0").decode(errors="replace")
    if status == Status.REDIRECT and 0 < number < 1 << 16:
        raise Redirected(text.partition("?")[0].strip("[]"), number)
    raise Refused(text.rstrip(".") or f"it answered {status}", number)
