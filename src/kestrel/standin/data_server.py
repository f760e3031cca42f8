"""A data server without TLS, as EOS has by default. It goes by a permit from the redirect, and never by a token."""

import secrets
import socket
from collections.abc import Awaitable, Callable

from kestrel.net.server import Request, Response, Server, text
from kestrel.standin.access import Grant

_MOST_PERMITS = 100_000  # Those that nobody uses are forgotten, oldest first.


class DataServer:
    def __init__(self, serve: Callable[[Request, str, Grant], Awaitable[Response]], patience: float) -> None:
        self._serve = serve
        self.server = Server(self._handle, patience)
        self._origin = ""
        self._permits: dict[str, tuple[str, str, Grant]] = {}

    async def listen(self, host: str, bind: str) -> None:
        with socket.socket() as holder:  # It keeps the port that the kernel has chosen until we listen on it.
            holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
            holder.bind(("", 0))
            port = holder.getsockname()[1]
            await self.server.listen(bind, port, None, shared=True)
        self._origin = f"http://{host}:{port}"

    def redirect(self, request: Request, path: str, grant: Grant) -> Response:
        if len(self._permits) >= _MOST_PERMITS:
            del self._permits[next(iter(self._permits))]
        self._permits[permit := secrets.token_hex(16)] = request.method, path, grant
        return Response(307, headers={"Location": f"{self._origin}{request.raw_path}?permit={permit}"})

    async def _handle(self, request: Request) -> Response:
        if request.header("authorization"):
            return text(400, "a token was sent without TLS")
        permit = self._permits.pop(request.query.removeprefix("permit="), None)
        if not permit or permit[0] != request.method:
            return text(403, "no permit")
        return await self._serve(request, *permit[1:])
