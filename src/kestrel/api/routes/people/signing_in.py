"""Passwords and tokens."""

from datetime import datetime
from typing import Annotated

import msgspec

from kestrel.api.admission import Allowance
from kestrel.api.authentication import token_of
from kestrel.api.call import Call
from kestrel.api.inputs import MOST_ITEMS
from kestrel.api.rucio_forms import rucio_date
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.people import access, passwords
from kestrel.model.errors import CannotAuthenticate, ServiceUnavailable, TooManyRequests
from kestrel.model.settings import API_TOKEN_LIFE
from kestrel.model.units import parse_duration
from kestrel.net.server import Response
from kestrel.runner.context import Context

FAILURES_A_MINUTE = 20  # For one user name from one address.
MOST_WAITING = 500


class Credentials(Input):
    username: str
    password: str
    account: str | None = None


class Token(msgspec.Struct):
    token: str
    account: str
    expires_at: datetime


class PasswordChange(Input):
    password: str
    old_password: str | None = None  # Needed for one's own.
    username: str | None = None  # An administrator may name someone else.


class Minting(Input):
    accounts: Annotated[list[str], msgspec.Meta(min_length=1, max_length=MOST_ITEMS)]
    lifetime: str | None = None


class Minted(msgspec.Struct):
    tokens: dict[str, str]
    expires_at: datetime


class PasswordCheck:
    def __init__(self, context: Context) -> None:
        self._db = context.db
        self._failures = Allowance(depth=60)
        self._waiting = 0

    async def __call__(self, address: str | None, username: str, password: bytes, account: str | None) -> access.Login:
        key = address, username[:500]
        if self._failures.used_up(key):
            raise TooManyRequests("Too many wrong passwords were given for this user name. Try again in a minute.")
        if self._waiting >= MOST_WAITING:
            raise ServiceUnavailable("Too many people are signing in at once. Try again shortly.")
        self._waiting += 1
        try:
            login = await self._db.read(lambda tx: access.find_login(tx, username, account))
            right = await passwords.matches(login.password_hash if login else None, password)
        finally:
            self._waiting -= 1
        if not (login and right):
            self._failures.spend(key, 60 / FAILURES_A_MINUTE)
            raise CannotAuthenticate("The user name or password is wrong, or that user may not act as this account.")
        return login


async def _sign_in(call: Call, username: str, password: bytes, account: str | None) -> Token:
    login = await call.shared(PasswordCheck)(call.request.remote, username, password, account)
    token, expires_at = await call.context.db.run(lambda tx: access.issue(tx, login, tx.grid[API_TOKEN_LIFE]))
    return Token(token, login.caller.account, expires_at)


@route("POST", "/v1/login", Who.PUBLIC)
async def log_in(call: Call, body: Credentials) -> Token:
    return await _sign_in(call, body.username, body.password.encode(), body.account)


@route("GET", "/auth/userpass", Who.PUBLIC)
async def log_in_with_headers(call: Call) -> Response:
    """Takes X-Rucio-Username, X-Rucio-Password and X-Rucio-Account, and answers with X-Rucio-Auth-Token."""
    username, password, account = (
        call.request.header(f"x-rucio-{name}") for name in ("username", "password", "account")
    )
    token = await _sign_in(call, username, password.encode(), account or None)
    expires = str(rucio_date(token.expires_at))
    return Response(headers={"X-Rucio-Auth-Token": token.token, "X-Rucio-Auth-Token-Expires": expires})


@route("POST", "/v1/logout", Who.USER)
async def log_out(call: Call) -> None:
    await call.write(lambda tx: access.revoke(tx, token_of(call.request)))


@route("PUT", "/v1/password", Who.OWNER)
async def change_password(call: Call, body: PasswordChange) -> None:
    """Also revokes that person's tokens."""
    username = body.username or call.caller.person
    if username != call.caller.person:
        call.caller.require_admin()
    elif not call.caller.admin:
        await call.shared(PasswordCheck)(call.request.remote, username, (body.old_password or "").encode(), None)
    password_hash = await passwords.hashed(body.password)
    await call.write(lambda tx: access.set_password(tx, username, password_hash))


@route("POST", "/v1/tokens", Who.ADMIN)
async def mint_tokens(call: Call, body: Minting) -> Minted:
    """A token for each of the accounts, for robots and load tests."""
    life = call.grid[API_TOKEN_LIFE] if body.lifetime is None else parse_duration(body.lifetime)
    return Minted(*await call.write(lambda tx: access.mint(tx, body.accounts, life)))
