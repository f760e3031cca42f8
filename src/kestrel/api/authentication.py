"""Tells who is calling. A token is checked in the catalogue once, and then remembered."""

import time
from contextlib import suppress
from uuid import UUID

from kestrel.api.oidc import Issuer
from kestrel.catalogue.people import access
from kestrel.model.accounts import Caller
from kestrel.model.errors import CannotAuthenticate, ServiceUnavailable
from kestrel.net.server import Request
from kestrel.runner.batcher import Batcher
from kestrel.runner.context import Context

REVOCATION_POLL = 0.25
_REMEMBERED = 200_000


def token_of(request: Request) -> str:
    return request.header("x-rucio-auth-token") or request.header("authorization").removeprefix("Bearer ")


class Authenticator:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._sessions = Batcher(self._look_up, pace=0)
        self._issuer = Issuer(context)
        self._known: dict[tuple[str, str | None], tuple[Caller, float]] = {}
        self._version: tuple[UUID, tuple[str, str]] | None = None

    async def identify(self, request: Request) -> Caller:
        token = token_of(request)
        bearer = "." in token  # Ours belong to one account, and have no dots.
        account = (request.header("x-rucio-account") or None) if bearer else None
        key = token, account
        now = time.monotonic()
        known = self._known  # If a revocation replaces it meanwhile, what we learn here is not remembered.
        if (found := known.get(key)) and found[1] > now:
            return found[0]
        if not token:
            raise CannotAuthenticate("This call needs a token. Sign in with `kestrel login`.")
        session = await (self._issuer.session(token, account) if bearer else self._sessions(token))
        if len(known) >= _REMEMBERED:
            known.clear()
        known[key] = session.caller, now + session.seconds_left
        return session.caller

    async def _look_up(self, tokens: list[str]) -> list[access.Session | Exception]:
        """A good token needs no fence, since the call's own work is fenced. A refusal does."""
        db = self._context.db
        with suppress(ServiceUnavailable):
            found = await db.peek(lambda tx: access.sessions(tx, tokens))
            if not any(isinstance(one, Exception) for one in found):
                return found
        return await db.read(lambda tx: access.sessions(tx, tokens))

    async def watch_revocations(self) -> None:
        await self._context.repeat(self._forget_if_revoked, every=REVOCATION_POLL)

    async def _forget_if_revoked(self) -> None:
        version = await self._context.db.peek(access.version), self._issuer.trusted()
        if version != self._version:
            self._version, self._known = version, {}
