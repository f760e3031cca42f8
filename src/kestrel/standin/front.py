"""What each request to a store meets first: the fault switch, the link's delay, and the token check."""

import asyncio
import errno

from aiohttp import web

from kestrel.standin.access import Access, Denied, Grant
from kestrel.standin.disk import Disk
from kestrel.standin.faults import get_fault
from kestrel.standin.library import Library
from kestrel.standin.paths import inside_root
from kestrel.standin.spec import PREFIX, StoreSpec
from kestrel.standin.tape_api import API, TapeApi
from kestrel.standin.webdav import WebDav
from kestrel.storage.http import Http
from kestrel.storage.issuer_keys import IssuerUnreachable
from kestrel.storage.tape import DISCOVERY

SLOW_DELAY = 1.0
_CHANGES = ("PUT", "COPY", "DELETE")
_STATUS_BY_ERRNO = {
    errno.ENOSPC: 507,
    errno.ENOTEMPTY: 409,
    errno.ENOTDIR: 409,
    errno.EISDIR: 409,
    errno.ENAMETOOLONG: 400,
}


class Front:
    def __init__(self, spec: StoreSpec, url: str, access: Access, http: Http) -> None:
        self._spec = spec
        self._url = url
        self._access = access
        self._disk = Disk(spec)
        library = Library(spec.tape, self._disk) if spec.tape else None
        self._tape = TapeApi(library, self._disk, url) if library else None
        self._webdav = WebDav(self._disk, library, http)

    async def handle(self, request: web.BaseRequest) -> web.StreamResponse:
        try:
            await self._arrive(request)
            return await self._route(request)
        except Denied as error:
            if request.method in _CHANGES:
                self._disk.log.record(request.method.lower(), request.path.removeprefix(PREFIX), "denied")
            return web.Response(status=403, text=str(error))
        except IssuerUnreachable as error:
            return web.Response(status=503, text=str(error))
        except FileNotFoundError:
            if self._spec.dialect.closes_after_404 and request.transport:
                asyncio.get_running_loop().call_later(0.001, request.transport.close)
            return web.Response(status=404, text="not found")
        except ConnectionError:
            if request.transport:
                request.transport.abort()
            return web.Response(status=503)
        except OSError as error:
            return web.Response(status=_STATUS_BY_ERRNO.get(error.errno or 0, 500), text=error.strerror)

    async def _arrive(self, request: web.BaseRequest) -> None:
        pause = 0.05
        while (mode := get_fault(self._spec.state)) == "hang" and request.transport:
            await asyncio.sleep(pause)
            pause = min(pause * 1.2, 1)
        if mode in ("down", "hang"):
            raise ConnectionAbortedError
        if mode == "unmounted":
            raise FileNotFoundError
        if delay := self._spec.delay + (SLOW_DELAY if mode == "slow" else 0):
            await asyncio.sleep(delay)

    async def _route(self, request: web.BaseRequest) -> web.StreamResponse:
        if request.path == DISCOVERY:
            return self._tape.discovery() if self._tape else web.Response(status=404, text="this store has no tape")
        if self._tape and request.path.startswith(API):
            return await self._tape.handle(request, await self._grant(request))
        path = inside_root(request.path)
        method = self._webdav.methods.get(request.method)
        if not method:
            return web.Response(status=405, text=f"{request.method} is not supported")
        # The stock client repeats a redirected PUT with no body.
        if self._spec.dialect.redirects and request.method != "PUT" and "server" not in request.query:
            target = f"{request.raw_path}{'&' if request.query_string else '?'}server=1"
            return web.Response(status=302 if request.method == "GET" else 307, headers={"Location": target})
        return await method(request, path, await self._grant(request))

    async def _grant(self, request: web.BaseRequest) -> Grant:
        token = request.headers.get("Authorization", "")
        if "?" in request.raw_path:
            token = request.query.get("authz", token)
        return await self._access.check(token.removeprefix("Bearer "), self._url)
