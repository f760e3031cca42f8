"""kestrel.storage.http on aiohttp: the first version."""

import asyncio
import ssl
from collections.abc import AsyncIterable, Callable, Mapping
from urllib.parse import urljoin

import aiohttp
from yarl import URL

from kestrel.storage.wire import Silent, Unreachable

Body = bytes | Callable[[], AsyncIterable[bytes]] | None  # A callable, because a redirect needs the bytes again.

_REDIRECTS = (301, 302, 303, 307, 308)
_MOST_REDIRECTS = 8


class Reply:
    """An answer whose body is still arriving. Use it in a `with` block, which frees the connection."""

    def __init__(self, response: aiohttp.ClientResponse, timeout: float) -> None:
        self.status = response.status
        self._response = response
        self._timeout = timeout

    def __enter__(self) -> "Reply":
        return self

    def __exit__(self, *_: object) -> None:
        self._response.release()

    def header(self, name: str) -> str:
        return self._response.headers.get(name, "")

    async def chunk(self) -> bytes:
        """The next piece of the body; empty at its end."""
        try:
            async with asyncio.timeout(self._timeout):
                return await self._response.content.readany()
        except TimeoutError:
            raise Silent(f"silent for {self._timeout:g} s") from None
        except aiohttp.ClientError:
            raise Unreachable("the connection broke") from None

    async def read(self, limit: int) -> bytes:
        """The body, cut off once it passes `limit` bytes."""
        body = bytearray()
        while len(body) <= limit and (chunk := await self.chunk()):
            body += chunk
        return bytes(body)


class Http:
    def __init__(self, ca_file: str | None) -> None:
        self._tls = ssl.create_default_context()
        if ca_file:
            self._tls.load_verify_locations(ca_file)
        self._session: aiohttp.ClientSession | None = None

    async def close(self) -> None:
        if self._session:
            await self._session.close()

    async def send(self, method: str, url: str, headers: Mapping[str, str], timeout: float, body: Body = None) -> Reply:
        """Redirects are followed with all headers, since data servers want the token again."""
        for _ in range(_MOST_REDIRECTS):
            reply = await self._send_once(method, url, headers, timeout, body)
            if reply.status not in _REDIRECTS:
                return reply
            with reply:
                target = urljoin(url, reply.header("location"))
            if url.startswith("https:") and not target.startswith("https:"):
                raise Unreachable("redirected to a URL without TLS, which would expose the token")
            url = target
        raise Unreachable("too many redirects")

    async def _send_once(self, method: str, url: str, headers: Mapping[str, str], timeout: float, body: Body) -> Reply:
        if not self._session:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=self._tls, limit=0, keepalive_timeout=30),
                timeout=aiohttp.ClientTimeout(),
                cookie_jar=aiohttp.DummyCookieJar(),
                auto_decompress=False,
                skip_auto_headers=("Accept-Encoding",),
            )
        retried = False
        while True:
            try:
                async with asyncio.timeout(None if callable(body) else timeout):
                    response = await self._session.request(
                        method,
                        URL(url, encoded=True),
                        headers=headers,
                        data=body() if callable(body) else body,
                        allow_redirects=False,
                    )
                return Reply(response, timeout)
            except TimeoutError:
                raise Silent(f"no answer in {timeout:g} s") from None
            except aiohttp.ClientError as error:
                if retried or isinstance(error, aiohttp.ClientConnectorError):
                    raise Unreachable(str(error)) from None
                retried = True
