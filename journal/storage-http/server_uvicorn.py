"""Appended to kestrel.standin.http, this serves the same handlers with uvicorn on httptools."""

from functools import cache
from types import SimpleNamespace

from uvicorn import Config
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol
from uvicorn.server import ServerState


@cache
def _config(handler):
    async def application(scope, receive, send):
        found = dict(scope["headers"])
        ours = SimpleNamespace(method=scope["method"], path=scope["path"], query="", wire=_OPEN)
        ours.header = lambda name: found.get(name.encode(), b"").decode()
        status, body, headers, _ = await handler(ours)
        if not isinstance(body, bytes):
            body = b"".join([piece async for piece in body])
        pairs = [
            (name.encode(), value.encode()) for name, value in {"Content-Length": str(len(body)), **headers}.items()
        ]
        await send({"type": "http.response.start", "status": status, "headers": pairs})
        await send({"type": "http.response.body", "body": body})

    return Config(application, access_log=False, proxy_headers=False, ws="none", timeout_keep_alive=300)


_OPEN = SimpleNamespace(open=True)


def Connection(handler):
    return HttpToolsProtocol(_config(handler), ServerState(), {})
