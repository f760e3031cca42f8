"""The API process."""

import logging
import ssl
from typing import Any

import asyncpg
from aiohttp import web

from kestrel.api import inputs, replies
from kestrel.api.admission import Admission
from kestrel.api.authentication import Authenticator
from kestrel.api.call import Call
from kestrel.api.router import Router
from kestrel.api.table import Route, Who, all_routes
from kestrel.model.errors import InvalidObject, KestrelError
from kestrel.runner.context import Context

log = logging.getLogger(__name__)

BACKLOG = 4096
GRACE = 2.0  # Seconds for calls in progress to finish when the process is told to stop.


async def main(context: Context) -> None:
    api = Api(context)
    host, _, port = context.config.listen.rpartition(":")
    # No access log: at thousands of calls a second it would cost more than the calls, and URLs may hold signatures.
    runner = web.ServerRunner(web.Server(api.answer, access_log=None, auto_decompress=False), shutdown_timeout=GRACE)
    await runner.setup()
    try:
        site = web.TCPSite(
            runner, host.strip("[]"), int(port), ssl_context=_tls(context), backlog=BACKLOG, reuse_port=True
        )
        await site.start()
        log.info("listening on %s", site.name)
        await api.authenticator.watch_revocations()
    finally:
        await runner.cleanup()


def _tls(context: Context) -> ssl.SSLContext | None:
    if context.config.tls_cert is None:
        log.warning("KESTREL_TLS_CERT is not set, so passwords and tokens arrive unencrypted: put a TLS proxy in front")
        return None
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    tls.load_cert_chain(context.config.tls_cert, context.config.tls_key)
    return tls


class Api:
    def __init__(self, context: Context) -> None:
        self.authenticator = Authenticator(context)
        self._context = context
        self._admission = Admission(context)
        self._router = Router(all_routes())
        self._shared: dict[Any, Any] = {}

    async def answer(self, request: web.BaseRequest) -> web.StreamResponse:
        try:
            return await self._admit(request)
        except KestrelError as error:
            return replies.error_reply(error)
        except (asyncpg.DataError, asyncpg.ProgramLimitExceededError) as error:
            log.warning("the catalogue refused a value in %s %s", request.method, request.path, exc_info=error)
            reason = "A number or a text in the request is too large for the catalogue. Nothing was changed."
            return replies.error_reply(InvalidObject(reason))
        except ConnectionError:
            return web.Response(status=400)  # The client has gone.
        except Exception:
            log.exception("%s %s failed", request.method, request.path)
            return replies.error_reply(KestrelError("Kestrel met an error of its own. The API's log has the details."))

    async def _admit(self, request: web.BaseRequest) -> web.StreamResponse:
        route, path_values = self._router.find(request.method, request.raw_path.partition("?")[0])
        call = Call(self._context, self._shared, request)
        if route.who is Who.PUBLIC:
            return await self._serve(route, call, path_values)
        call.caller = caller = await self.authenticator.identify(request)
        if route.who is Who.ADMIN:
            caller.require_admin()
        self._admission.enter(caller)
        try:
            return await self._serve(route, call, path_values)
        finally:
            self._admission.leave(caller)

    @staticmethod
    async def _serve(route: Route, call: Call, path_values: list[str]) -> web.StreamResponse:
        request = call.request
        if "Expect" in request.headers:  # curl waits a second for this before it sends a large body.
            await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        outcome = route.handler(call, **await inputs.arguments(route, request, path_values))
        if route.streams:
            return await replies.stream_lines(request, outcome)
        result = await outcome
        if isinstance(result, web.StreamResponse):
            return result
        return web.Response(status=route.status) if result is None else replies.json_reply(result, route.status)
