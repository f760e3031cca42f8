"""What each request to a store meets first: the fault switch, the link's delay, and the token check."""

import asyncio
import errno
import re
import ssl
from functools import cached_property
from urllib.parse import parse_qs, unquote

from msgspec.structs import replace

from kestrel.net.client import Http
from kestrel.net.server import IDLE_LIFE, Request, Response, text
from kestrel.net.wire import Wire
from kestrel.standin.access import Access, BadToken, Denied, Expired, Grant
from kestrel.standin.data_server import DataServer
from kestrel.standin.disk import Disk
from kestrel.standin.faults import count_unanswered, get_fault, install_switch, is_in_dead_pool
from kestrel.standin.library import Library
from kestrel.standin.limits import RateLimit, too_many
from kestrel.standin.paths import inside_root
from kestrel.standin.root_door import RootDoor
from kestrel.standin.spec import PREFIX, StoreSpec
from kestrel.standin.tape_api import API, TapeApi
from kestrel.standin.webdav import WebDav
from kestrel.storage.issuer_keys import IssuerUnreachable
from kestrel.storage.tape import DISCOVERY

SLOW_DELAY = 1.0
PATIENCE = 300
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
        self._http = http
        self._disk = Disk(spec)
        install_switch(spec.state)
        library = Library(spec.tape, self._disk) if spec.tape else None
        self._tape = TapeApi(library, self._disk, url) if library else None
        self._webdav = WebDav(self._disk, library, http)
        dialect = spec.dialect
        self._token_in_query = re.compile(rf"(?:^|&){dialect.token_parameter}([^&]+)")
        self._limit = RateLimit(spec) if dialect.requests_a_second else None
        self.data_server = DataServer(self._serve_data, PATIENCE) if dialect.plain_data_server else None
        self._hung: set[Wire] = set()
        self._watcher: asyncio.Task[None] | None = None

    @cached_property
    def _bare(self) -> WebDav:
        """The folder beneath the mount. It has a log of its own."""
        folder = f"{self._spec.state}/bare"
        beneath = replace(self._spec, root=f"{folder}/root", state=folder, tape=None, synthetic=False)
        return WebDav(Disk(beneath), None, self._http, mounted=False)

    def root_door(self, tls: ssl.SSLContext) -> RootDoor:
        return RootDoor(self._disk, lambda token: self._access.check(token, self._url), tls)

    async def handle(self, request: Request) -> Response:
        try:
            return await self._route(request, await self._arrive(request))
        except Denied as error:
            return self._denial(request, error)
        except IssuerUnreachable as error:
            return text(503, str(error))
        except OSError as error:
            return self._failure(request, error)

    async def _serve_data(self, request: Request, path: str, grant: Grant) -> Response:
        try:
            return await self._webdav.methods[request.method](request, path, grant)
        except OSError as error:
            return self._failure(request, error)

    def _denial(self, request: Request, error: Denied) -> Response:
        dialect = self._spec.dialect
        if request.method in _CHANGES:
            self._disk.log.record(request.method.lower(), request.path.removeprefix(PREFIX), "denied")
        if not isinstance(error, BadToken):
            return text(403, str(error))
        if self._limit:
            self._limit.note_bad_login(request.remote)
        late_delete = request.method == "DELETE" and isinstance(error, Expired)
        return text((late_delete and dialect.expired_delete_status) or dialect.bad_token_status, str(error))

    def _failure(self, request: Request, error: OSError) -> Response:
        if isinstance(error, ConnectionError):
            raise error
        if not isinstance(error, FileNotFoundError):
            return text(_STATUS_BY_ERRNO.get(error.errno or 0, 500), error.strerror or "")
        if self._spec.dialect.closes_after_404:
            return Response(404, headers={} if request.method == "DELETE" else {"Connection": "close"}, then_close=True)
        return text(404, "not found")

    async def _arrive(self, request: Request) -> str:
        """Returns the fault that is in force."""
        if (mode := get_fault(self._spec.state)) in ("down", "hang"):
            count_unanswered(self._spec.state)
        while mode == "hang":
            await self._hang(request.wire)
            mode = get_fault(self._spec.state)
        if mode == "down":
            raise ConnectionAbortedError
        if mode == "unmounted":
            raise FileNotFoundError
        if delay := self._disk.pacing.delay_for(request) + (SLOW_DELAY if mode == "slow" else 0):
            await asyncio.sleep(delay)
        return mode

    async def _hang(self, wire: Wire) -> None:
        """Until the switch changes or the client gives up. One watcher serves the thousands that may be waiting."""
        if not self._watcher or self._watcher.done():
            self._watcher = asyncio.create_task(self._watch_switch(get_fault(self._spec.state)))
        self._hung.add(wire)
        try:
            wire.resume()  # Or the client's leaving would go unnoticed.
            await wire.wait(IDLE_LIFE)
        finally:
            self._hung.remove(wire)

    async def _watch_switch(self, fault: str) -> None:
        while self._hung and get_fault(self._spec.state) == fault:
            await asyncio.sleep(0.1)
        for wire in self._hung:
            wire.wake()

    async def _route(self, request: Request, mode: str) -> Response:
        url_path = request.path
        if mode == "busy":
            return too_many(1)
        address = self._disk.pacing.address_of(request)
        if self._limit and not request.query.endswith("server=1") and (refusal := self._limit.refusal(address)):
            return refusal
        if url_path == DISCOVERY:
            return self._tape.discovery() if self._tape else text(404, "this store has no tape")
        if self._tape and url_path.startswith(API):
            if mode == "tape-api-down":
                return text(503, "the tape service is not running")
            return await self._tape.handle(request, await self._grant(request))
        path = inside_root(url_path)
        method = (self._bare if mode == "bare" else self._webdav).methods.get(request.method)
        if not method:
            return text(405, f"{request.method} is not supported")
        # dCache passes on a PUT itself, unless the client has said that it can follow a redirect.
        if self._spec.dialect.redirects and request.method != "PUT" and "server" not in parse_qs(request.query):
            target = f"{request.raw_path}?{request.query and request.query + '&'}server=1"
            return Response(302 if request.method == "GET" else 307, headers={"Location": target})
        grant = await self._grant(request)
        if mode in ("server-away", "dead-disks") and (found := self._disk.find(path)) and not found.folder:
            if mode == "server-away":
                raise FileNotFoundError
            if request.method == "GET":
                return text(500, "no pool with this file is online")
        while mode == "dead-pool" and request.method == "GET" and is_in_dead_pool(path):
            await self._hang(request.wire)
            mode = get_fault(self._spec.state)
        if self.data_server and request.method in ("GET", "PUT") and mode != "bare":
            return self._webdav.refusal_of(request, path, grant) or self.data_server.redirect(request, path, grant)
        return await method(request, path, grant)

    async def _grant(self, request: Request) -> Grant:
        token = request.header("authorization").removeprefix("Bearer ")
        if in_query := self._token_in_query.search(request.query):
            token = unquote(in_query[1])
        return await self._access.check(token, self._url, self._spec.dialect.token_overrun)
