"""One root:// connection. It has TLS before it has a token, and takes one request at a time."""

import asyncio
import ssl
import struct
from collections.abc import Callable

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


BROKEN = (OSError, EOFError, ValueError, struct.error)  # What a peer raises that is away, or speaks something else.


class Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self.redirects = False  # Its peer holds no files itself.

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

    async def ask(self, verb: Verb, parameters: bytes = b"", data: bytes = b"") -> bytes:
        while True:
            self._writer.write(protocol.request(verb, parameters, data))
            status, body = await self._message()
            if status != Status.WAIT:
                return _meaning(status, body)
            await asyncio.sleep(max(1, NUMBER.unpack_from(body)[0]))

    async def _answer(self) -> bytes:
        return _meaning(*await self._message())

    async def _message(self) -> tuple[int, bytes]:
        while True:
            status, length = ANSWER.unpack(await self._reader.readexactly(ANSWER.size))
            if not 0 <= length <= protocol.LONGEST:
                raise ValueError("it speaks another protocol")
            body = await self._reader.readexactly(length)
            if status == Status.DEFERRED:
                return ANSWER.unpack_from(body, 8)[0], body[8 + ANSWER.size :]
            if status != Status.COMING:
                return status, body


def _meaning(status: int, body: bytes) -> bytes:
    if status == Status.OK:
        return body
    [number], text = NUMBER.unpack_from(body), body[NUMBER.size :].rstrip(b"\0").decode(errors="replace")
    if status == Status.REDIRECT and 0 < number < 1 << 16:
        raise Redirected(text.partition("?")[0].strip("[]"), number)
    raise Refused(text.rstrip(".") or f"it answered {status}", number)
