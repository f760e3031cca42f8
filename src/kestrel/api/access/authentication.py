"""Tells who is calling. A token is checked in the catalogue once, and then remembered until something is revoked."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Collection, Hashable, Iterable
from datetime import datetime, timedelta
from typing import Any, NamedTuple
from uuid import UUID

from kestrel.api.access.oidc import Issuer
from kestrel.catalogue.db.connections import for_everyone
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import access
from kestrel.model.accounts import Caller
from kestrel.model.errors import CannotAuthenticate
from kestrel.model.settings import API_TOKEN_LIFE
from kestrel.net.server import Request
from kestrel.runner.batcher import Batcher, batched_reads
from kestrel.runner.context import Context
from kestrel.runner.pace import PROMPT

REVOCATION_POLL = 0.25
TRUSTED_FOR = 0.75  # From the start of the last poll that succeeded.
TAKEN_AWAY = "The rights that this call began with have been taken away."
_REMEMBERED = 200_000
_EXPIRY_MARGIN = 1.0  # Seconds. The clock that judged the expiry is not ours.


def token_of(request: Request) -> str:
    if sent := request.headers.get(b"x-rucio-auth-token"):
        return sent.decode("latin-1")
    scheme, _, token = request.header("authorization").partition(" ")
    return token.lstrip(" ") if scheme.lower() == "bearer" else ""


def has_our_token(request: Request) -> bool:
    """By its form alone."""
    return bool(token := token_of(request)) and not access.is_bearer(token)


def _credentials(request: Request) -> tuple[str, str | None]:
    """The token, and the account that it asks for. One of ours belongs to one account."""
    token = token_of(request)
    return token, (request.header("x-rucio-account") or None) if access.is_bearer(token) else None


class SignIn(NamedTuple):
    session: access.Session
    expires_at: float  # Both are by the monotonic clock.
    check_again_at: float

    @property
    def caller(self) -> Caller:
        return self.session.caller


def sessions(context: Context) -> Batcher[str, access.Session]:
    return batched_reads(context.db, access.sessions, PROMPT, queue=False, look_up=True)


class Authenticator:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._sessions = sessions(context)
        self._issuer = Issuer(context)
        self._known: dict[tuple[str, str | None], SignIn] = {}
        self._version: tuple[UUID, Hashable] | None = None
        self._polls = Batcher(self._forget_if_revoked, PROMPT, limit=_REMEMBERED)
        self._polled_at = self._forgot_at = -math.inf
        self._in_use = False

    def up_to_date(self, now: float) -> bool:
        """False after a pause, an outage or a spell without calls."""
        return now - self._polled_at < TRUSTED_FOR

    def stands_by(self, since: float, now: float) -> bool:
        """Whether all that it has `remembered` since then still holds."""
        return self._forgot_at < since and self.up_to_date(now)

    async def catch_up(self) -> None:
        if not self.up_to_date(time.monotonic()):
            await self._polls(None)

    async def identify(self, request: Request) -> SignIn:
        await self.catch_up()
        return await self.recall(request)

    def remembered(self, request: Request, now: float) -> SignIn | None:
        """Unless it is `up_to_date`, the token may have been revoked long ago."""
        self._in_use = True
        found = self._known.get(_credentials(request))
        return found if found and found.check_again_at > now else None

    async def recall(self, request: Request, ask: Callable[[str], Awaitable[access.Session]] | None = None) -> SignIn:
        """What is `remembered`, or else what the catalogue says."""
        now = time.monotonic()
        if found := self.remembered(request, now):
            return found
        token, account = _credentials(request)
        known = self._known  # If a revocation replaces it meanwhile, what we learn here is not remembered.
        if not token:
            raise CannotAuthenticate("This call needs a token. Sign in with `kestrel login`.")
        if access.is_bearer(token):
            with for_everyone():  # Whose call it is, is not known yet.
                session, key_good_until = await self._issuer.session(token, account)
        else:
            session, key_good_until = await (ask or self._sessions)(token), math.inf
        if len(known) >= _REMEMBERED:
            known.clear()
        expires_at = now + session.seconds_left
        known[token, account] = found = SignIn(session, expires_at, min(expires_at, key_good_until))
        return found

    def learn(self, requests: Iterable[Request]) -> asyncio.Future[Any]:
        """Those that it can are `remembered` afterwards. It never fails."""
        distinct = {token_of(request): request for request in requests}.values()
        return asyncio.gather(*map(self.recall, distinct), return_exceptions=True)

    async def exchange(self, bearer: str, account: str | None) -> tuple[str, datetime]:
        """A token of ours for an issuer's, and its expiry. Rucio's client would show the issuer's to stores."""
        terms = self._issuer.terms()
        with for_everyone():
            session, _ = await self._issuer.session(bearer, account)

        async def work(tx: Tx) -> tuple[str, datetime]:
            if login := await access.find_login(tx, session.caller.person, session.caller.account):
                life = tx.grid[API_TOKEN_LIFE]
                if login.by_group:  # The issuer vouches for the group no longer than its token lasts.
                    life = min(life, timedelta(seconds=session.seconds_left))
                issued = await access.issue(tx, login, life)
                if await access.unrevoked(tx, bearer, session) and terms == self._issuer.terms():
                    return issued
            raise CannotAuthenticate(TAKEN_AWAY)

        return await self._context.db.run(work)

    async def confirm(self, request: Request, began: SignIn) -> None:
        """Raises if a call in progress has lost the rights that it began with.

        Mere expiry ends no call, since a long listing may well outlast an issuer's token.
        """
        try:
            caller = (await self.identify(request)).caller
            entitled = caller.id == began.caller.id and caller.admin >= began.caller.admin
        except CannotAuthenticate:
            if time.monotonic() < began.expires_at - _EXPIRY_MARGIN:
                raise
            entitled = await self._context.db.read(lambda tx: access.unrevoked(tx, token_of(request), began.session))
        if not entitled:
            raise CannotAuthenticate(TAKEN_AWAY)

    def vouches_for(self, request: Request, began: SignIn) -> bool:
        """Without asking the catalogue, and so to within the second that a revocation may take."""
        now = time.monotonic()
        found = self.remembered(request, now)
        return found is not None and found.caller == began.caller and self.up_to_date(now)

    async def require_unrevoked(self, calls: Collection[tuple[Request, SignIn]], cell: int) -> None:
        """For a transaction that is about to commit in that cell. In cell 0, its fence then covers this too.

        It asks on another connection, which sees all that others have committed and none of that transaction's changes.
        """

        async def ask(tx: Tx) -> bool:
            tokens = {(token_of(request), began.session) for request, began in calls}
            # Far from the catalogue, a statement for each would outlast the transaction that waits for this.
            if len(tokens) > 2 and (await access.version(tx), self._issuer.terms()) == self._version:
                now = time.monotonic()
                if all(self.remembered(request, now) is began for request, began in calls):
                    return True
            return all([await access.unrevoked(tx, token, session) for token, session in tokens])

        with for_everyone(queue=False):
            if not await (self._context.db.read if cell else self._context.db.peek)(ask):
                raise CannotAuthenticate(TAKEN_AWAY)

    async def watch_revocations(self) -> None:
        await self._context.repeat(self._poll_if_in_use, every=REVOCATION_POLL)

    async def _poll_if_in_use(self) -> None:
        if self._in_use:
            self._in_use = False
            await self._polls(None)

    async def _forget_if_revoked(self, waiting: list[None]) -> list[None]:
        """It is fenced, since a deposed primary knows of no later revocation."""
        began = time.monotonic()
        with for_everyone(queue=False):
            version = await self._context.db.look_up(access.version, probing=True), self._issuer.terms()
        if version != self._version:
            self._version, self._known, self._forgot_at = version, {}, time.monotonic()
        self._polled_at = max(self._polled_at, began)
        return waiting
