"""The reader: sums files at its site's stores for Kestrel. It has no state, no catalogue and no key for any store."""

import asyncio
import hashlib
import logging
import signal
import socket
import ssl
import zlib
from collections.abc import AsyncGenerator
from itertools import count
from urllib.parse import unquote

import msgspec

from kestrel.model.errors import InvalidObject
from kestrel.model.readers import ALIVE_PATH, HEADER, PULSE, READ_PATH, Finding, Order, ReaderConfig
from kestrel.model.store_words import without_secrets
from kestrel.net.client import LINE, Http
from kestrel.net.server import Request, Response, Server, text
from kestrel.net.tls import tls_context
from kestrel.net.wire import HttpError

log = logging.getLogger(__name__)

AT_ONCE = 2000
STALL = 30.0  # Seconds without a byte from a store.
LONGEST_ORDER = 1 << 16


class Reader:
    def __init__(self, config: ReaderConfig) -> None:
        self._roots, self.http = config.roots, Http(config.ca_file)
        self._headers = {HEADER: socket.gethostname(), "Cache-Control": "no-cache", "Pragma": "no-cache"}
        self._readings = 0
        self._lines: set[int] = set()

    async def answer(self, request: Request) -> Response:
        if (request.method, request.path) == ("GET", ALIVE_PATH):
            return text(200, "")
        if (request.method, request.path) != ("POST", READ_PATH):
            return text(404, "This is a Kestrel reader, which takes orders only from Kestrel.")
        if request.length is None or request.length > LONGEST_ORDER:
            return text(413, f"An order states its length, which is at most {LONGEST_ORDER} bytes.")
        try:
            order = msgspec.json.decode(await request.read(LONGEST_ORDER), type=Order)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            return text(400, f"That is no order: {error}")
        if not all(map(self._is_own, filter(None, (order.url or "-", order.marker)))):
            return text(403, "That store is not among its KESTREL_STORE_URLS.")
        if self._readings >= AT_ONCE:
            return text(503, "It has too many readings in hand.")
        return Response(200, self._report(order))

    def _is_own(self, url: str) -> bool:
        steps = unquote(url.partition("?")[0]).split("/")
        return (
            url.startswith(self._roots) and ".." not in steps and url.isascii() and url.isprintable() and " " not in url
        )

    async def _report(self, order: Order) -> AsyncGenerator[bytes]:
        """The reading stops when its caller is found to have gone."""
        self._readings += 1
        reading = asyncio.create_task(self._find(order))
        try:
            while not (await asyncio.wait([reading], timeout=PULSE))[0]:
                yield b"\n"
            yield msgspec.json.encode(reading.result())
        finally:
            self._readings -= 1
            reading.cancel()

    async def _find(self, order: Order) -> Finding:
        try:
            return await (self._read_beside_marker(order) if order.marker else self._read(order))
        except HttpError as error:
            return Finding(order.nonce, 0, problem=without_secrets(f"the store does not answer it: {error}"))

    async def _read_beside_marker(self, order: Order) -> Finding:
        """Each door of a store may have a mount of its own, so both requests go to one."""
        line = next(number for number in count(1) if number not in self._lines)
        self._lines.add(line)
        LINE.set(line)  # For this task alone.
        try:
            with await self.http.send("PROPFIND", order.marker, self._headers | {"Depth": "0"}, STALL) as reply:
                await reply.read(LONGEST_ORDER)
            if reply.status != 207:
                return Finding(order.nonce, reply.status, problem=f"the store answers {reply.status} for its marker")
            return await self._read(order)
        finally:
            self._lines.remove(line)

    async def _read(self, order: Order) -> Finding:
        size, adler32, md5 = 0, 1, hashlib.md5(usedforsecurity=False) if order.md5 else None
        with await self.http.send("GET", order.url, self._headers, STALL, None, order.plain) as reply:
            if reply.status != 200:
                return Finding(order.nonce, reply.status, problem=f"the store answers it with {reply.status}")
            if reply.header("age") or "hit" in reply.header("x-cache").lower():
                return Finding(order.nonce, 200, problem="a cache lies between it and the store")
            while chunk := await reply.chunk():
                size, adler32 = size + len(chunk), zlib.adler32(chunk, adler32)
                if md5:
                    md5.update(chunk)
        return Finding(order.nonce, 200, size, adler32, md5.hexdigest() if md5 else "")


async def listening(config: ReaderConfig) -> tuple[Reader, Server]:
    try:
        tls = tls_context(ssl.Purpose.CLIENT_AUTH)  # Which trusts none of the system's authorities.
        tls.load_cert_chain(config.tls_cert, config.tls_key)
        tls.load_verify_locations(config.callers)
        tls.verify_mode = ssl.CERT_REQUIRED
        reader = Reader(config)
    except OSError as error:
        files = "KESTREL_TLS_CERT, KESTREL_TLS_KEY, KESTREL_CALLERS and KESTREL_CA_FILE"
        raise InvalidObject(f"One of the files in {files} cannot be used: {error}") from None
    server = Server(reader.answer, STALL)
    try:
        await server.listen(*config.address, tls, shared=True)
    except OSError as error:
        raise InvalidObject(f"The reader cannot listen at {config.listen}: {error}") from None
    return reader, server


async def serve(config: ReaderConfig) -> None:
    stop = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    reader, server = await listening(config)
    log.info("started, for %s", " ".join(config.roots))
    await stop.wait()
    await server.close(grace=2)
    await reader.http.close()
