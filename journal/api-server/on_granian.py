"""The API on granian 3.0, embedded in the same process and loop: python -m benchmarks.api --variant THIS_FILE.

It lacks 102 Processing, which granian cannot send, and a body is always read whole.
"""

import asyncio
from contextlib import aclosing
from pathlib import Path
from urllib.parse import unquote

from granian.constants import HTTPModes, Interfaces
from granian.server.embed.asyncio import Server

import kestrel.api.server


class Headers:
    def __init__(self, headers):
        self._get = headers.get

    def get(self, name, default=None):
        value = self._get(name.decode())
        return default if value is None else value.encode("latin-1")

    def __contains__(self, name):
        return self._get(name.decode()) is not None


class Request:
    open, dismissed, when_done, complete = True, False, None, False

    def __init__(self, scope, protocol):
        headers = scope.headers
        self.method, self.raw_path, self.query = scope.method, scope.path, scope.query_string
        self.headers, self._get, self._scope, self._protocol = Headers(headers), headers.get, scope, protocol
        self.length = int(headers.get("content-length") or 0)

    wire = property(lambda self: self)
    path = property(lambda self: unquote(self.raw_path))
    remote = property(lambda self: self._scope.client.rpartition(":")[0])
    awaited = property(lambda self: self.open and not self.dismissed)
    hung_up = property(lambda self: not self.awaited)  # The socket is out of reach, so the kernel cannot be asked.

    def header(self, name):
        return self._get(name) or ""

    def read(self, limit):
        return self._protocol.read()

    def note_hang_up(self):
        self.open = False

    def reassure(self):
        pass

    def dismiss(self, response):
        self.dismissed = True
        self._protocol.write_bytes(response.status, list(response.headers.items()), response.body)


async def listen(context, answer, until, grace):
    async def application(scope, protocol):
        request = Request(scope, protocol)
        protocol._inner.watch(request.note_hang_up)  # Called from granian's thread: no task, and no delay of ours.
        try:
            response = await answer(request)
            status, body, headers = response.status, response.body, response.headers
            if request.dismissed:
                return
            if isinstance(body, bytes):
                return protocol.write_bytes(status, list(headers.items()), body)
            writer = protocol.writer(status, list(headers.items()))
            async with aclosing(body):
                async for piece in body:
                    await writer.write_bytes(piece)
        finally:
            if request.when_done:
                request.when_done()

    config = context.config
    host, _, port = config.listen.rpartition(":")
    options = {"interface": Interfaces.RSGI, "http": HTTPModes.http1, "websockets": False, "backlog": 4096}
    server = Server(
        application, host, int(port), ssl_cert=Path(config.tls_cert), ssl_key=Path(config.tls_key), **options
    )
    await asyncio.gather(server.serve(), until())


async def nothing_meanwhile(context):
    pass


kestrel.api.server._listen, kestrel.api.server.meanwhile = listen, nothing_meanwhile
