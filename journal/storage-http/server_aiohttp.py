"""Appended to kestrel.standin.http, this serves the same handlers with aiohttp's low-level server."""

from functools import cache
from types import SimpleNamespace

from aiohttp import web


@cache
def _server(handler):
    async def adapter(theirs):
        path, _, query = theirs.raw_path.partition("?")
        ours = SimpleNamespace(method=theirs.method, path=path, query=query, header=lambda n: theirs.headers.get(n, ""))
        ours.wire = _OPEN
        status, body, headers, _ = await handler(ours)
        if isinstance(body, bytes):
            return web.Response(status=status, body=body, headers=headers)
        pieces = [piece async for piece in body]  # The benchmark's files are small, and this saves a packet.
        return web.Response(status=status, body=b"".join(pieces), headers=headers)

    return web.Server(adapter, access_log=None)


_OPEN = SimpleNamespace(open=True)


def Connection(handler):
    return _server(handler)()
