"""Kept-alive connections to the API. They use the standard library, whose import every command can afford."""

import http.client
import os
import ssl
from collections import deque
from collections.abc import Iterator, Mapping
from contextlib import suppress
from urllib.parse import urlsplit

from kestrel.model.errors import InvalidObject

CONNECT_TIMEOUT = 3.0  # Includes the TLS handshake, which is where a hung server shows on a new connection.
BLOCK = 1 << 16
BROKEN = (OSError, http.client.HTTPException)


class Absent(OSError):
    """Nothing accepted the connection."""


class _FinalResponse(http.client.HTTPResponse):
    """Passes over the server's signs of life, each of which starts the timeout anew."""

    def begin(self) -> None:
        super().begin()
        while self.status == http.HTTPStatus.PROCESSING:
            self.headers = None  # type: ignore[assignment]  # Or it would not read another head.
            super().begin()


class Reply:
    """An answer whose body is still to be read. Once it has been, the connection is used again."""

    def __init__(self, connection: http.client.HTTPConnection, idle: deque[http.client.HTTPConnection]) -> None:
        self._connection, self._idle = connection, idle
        self._socket = connection.sock
        self._response = connection.getresponse()
        self._content: bytes | None = None
        self.doubt: str | None = None  # About the earlier tries of its call.
        self.status, self.reason = self._response.status, self._response.reason
        self.headers = self._response.headers
        self.content_type = self.headers.get_content_type()

    def allow(self, silence: float) -> None:
        """So many seconds of it, from now on."""
        self._socket.settimeout(silence)

    def read(self) -> bytes:
        if self._content is None:
            self._content = b"".join(self._blocks())
        return self._content

    def whole_lines(self) -> Iterator[bytes]:
        """As many at a time as have arrived."""
        rest = b""
        for block in self._blocks():
            whole, _, rest = (rest + block).rpartition(b"\n")
            yield whole
        yield rest

    def _blocks(self) -> Iterator[bytes]:
        try:
            while block := self._response.read1(BLOCK):
                yield block
            if self._response.length:  # A short body is an error to `read`, but not to `read1`.
                raise http.client.IncompleteRead(b"")
        except BaseException:
            self._connection.close()
            raise
        self._response.close()
        if not self._response.will_close:
            self._idle.append(self._connection)


class Server:
    """One URL of the API. Threads may share it, and processes inherit it."""

    def __init__(self, url: str, tls: ssl.SSLContext) -> None:
        with suppress(ValueError):
            parts = urlsplit(url)
            if parts.scheme in ("http", "https") and parts.hostname and url.isascii() and " " not in url:
                self._host, self._port, self._prefix = parts.hostname, parts.port, parts.path.rstrip("/")
                self._tls = tls if parts.scheme == "https" else None
                self._idle: deque[http.client.HTTPConnection] = deque()
                self._process = os.getpid()
                return
        raise InvalidObject(f"{url!r} is not a URL: write it as https://HOST:PORT.")

    def send(self, method: str, path: str, body: bytes | None, headers: Mapping[str, str], timeout: float) -> Reply:
        """Raises one of BROKEN if the server is silent for `timeout` seconds."""
        if self._process != os.getpid():  # Its parent and its siblings have the same connections, and would read them.
            self._idle, self._process = deque(), os.getpid()
        try:
            connection = self._idle.pop()
        except IndexError:
            connection = self._connect()
        try:
            connection.sock.settimeout(timeout)
            with suppress(BrokenPipeError, ConnectionResetError):  # It may have refused before reading the whole body.
                connection.request(method, self._prefix + path, body, {"Connection": "processing", **headers})
            return Reply(connection, self._idle)
        except BaseException:
            connection.close()
            self.close()  # The idle ones are likely to be as dead.
            raise

    def close(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle.pop().close()

    def _connect(self) -> http.client.HTTPConnection:
        connection = (
            http.client.HTTPSConnection(self._host, self._port, timeout=CONNECT_TIMEOUT, context=self._tls)
            if self._tls
            else http.client.HTTPConnection(self._host, self._port, timeout=CONNECT_TIMEOUT)
        )
        connection.response_class = _FinalResponse
        try:
            connection.connect()
        except OSError as error:
            connection.close()
            if isinstance(error, ssl.SSLError | TimeoutError | ConnectionResetError):
                raise
            raise Absent(error.errno, error.strerror) from error
        return connection


def trusting(ca_file: str | None) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise InvalidObject(f"Cannot read the certificate authority in {ca_file}: {error.strerror}.") from None
