"""Passwords and tokens."""

from contextlib import nullcontext
from datetime import timedelta
from typing import Annotated

import msgspec

from kestrel.api.access.authentication import token_of
from kestrel.api.access.certificates import holder_of
from kestrel.api.access.passwords import check_password
from kestrel.api.call import Call
from kestrel.api.inputs import MOST_ITEMS
from kestrel.api.rucio_forms import rucio_wall_date
from kestrel.api.table import HAS_SECRET, Input, Who, route
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import access, certificates, passwords
from kestrel.model.accounts import is_x509
from kestrel.model.errors import CannotAuthenticate, UnsupportedOperation
from kestrel.model.settings import API_TOKEN_LIFE, X509_PORT
from kestrel.model.timeline import WallTime
from kestrel.model.units import parse_duration
from kestrel.net.server import Response


class Credentials(Input):
    username: str
    password: str
    account: str | None = None


class Trusted(Input):
    issuer: str


class Token(msgspec.Struct):
    token: str
    account: str
    expires_at: WallTime


class PasswordChange(Input):
    password: str
    old_password: str | None = None  # Needed for one's own.
    username: str | None = None  # An administrator may name someone else.


class Minting(Input):
    accounts: Annotated[list[str], msgspec.Meta(min_length=1, max_length=MOST_ITEMS)]
    lifetime: str | None = None


class Minted(msgspec.Struct):
    tokens: dict[str, str]
    expires_at: WallTime


async def _sign_in(call: Call, username: str, password: bytes, account: str | None) -> Token:
    login = await check_password(call, username, password, account)
    token, expires_at = await call.context.db.run(lambda tx: access.issue(tx, login, tx.grid[API_TOKEN_LIFE]))
    return Token(token, login.caller.account, expires_at)


@route("POST", "/v1/login", Who.PUBLIC, hashes=True)
async def log_in(call: Call, body: Credentials) -> Token:
    return await _sign_in(call, body.username, body.password.encode(), body.account)


@route("GET", "/auth/userpass", Who.PUBLIC, hashes=True)
async def log_in_with_headers(call: Call) -> Response:
    """Takes X-Rucio-Username, X-Rucio-Password and X-Rucio-Account, and answers with X-Rucio-Auth-Token."""
    username, password, account = (
        call.request.header(f"x-rucio-{name}") for name in ("username", "password", "account")
    )
    token = await _sign_in(call, username, password.encode(), account or None)
    return _in_headers(token.token, token.expires_at)


def _in_headers(token: str, expires_at: WallTime) -> Response:
    return Response(headers={"X-Rucio-Auth-Token": token, "X-Rucio-Auth-Token-Expires": rucio_wall_date(expires_at)})


@route("GET", "/auth/x509", Who.PUBLIC)
@route("GET", "/auth/x509_proxy", Who.PUBLIC)
async def log_in_with_certificate(call: Call) -> Response:
    """On the port `x509.port`. It takes X-Rucio-Account, and its token ends no later than the certificate or proxy."""
    holder, account = holder_of(call.request, call.grid[X509_PORT]), call.request.header("x-rucio-account")

    async def work(tx: Tx) -> tuple[str, WallTime]:
        if (left := holder.until - await tx.wall()) <= timedelta(0):
            raise CannotAuthenticate("The certificate or proxy has expired.")
        login = await access.find_login(tx, holder.subject, account or None) if is_x509(holder.subject) else None
        if not login or login.password_hash is not None:  # With that it is a user name that looks like a subject.
            raise CannotAuthenticate(f"{holder.subject} may not act as {'this' if account else 'any'} account.")
        issued = await access.issue(tx, login, min(left, tx.grid[API_TOKEN_LIFE]))
        await certificates.note_sign_in(tx, login.identity, holder.authority, holder.links, entitled=holder.entitled)
        return issued

    return _in_headers(*await call.context.db.run(work))


@route("POST", "/v1/logout", Who.USER)
async def log_out(call: Call) -> None:
    token = _own_token(call, "Only its issuer can revoke an OpenID Connect token.")
    await call.write(lambda tx: access.revoke(tx, token))


@route("POST", "/v1/login/copy", Who.USER, repeats=HAS_SECRET)
async def copy_sign_in(call: Call) -> Token:
    """A second token, as for a browser. Signing out with it leaves the caller's, and it ends when the caller's does."""
    parent = _own_token(call, "An OpenID Connect token cannot be copied. Use the token itself.")
    token, expires_at = await call.write(lambda tx: access.derive(tx, parent))
    return Token(token, call.caller.account, expires_at)


def _own_token(call: Call, refusal: str) -> str:
    if access.is_bearer(token := token_of(call.request)):
        raise UnsupportedOperation(refusal)
    return token


@route("PUT", "/v1/password", Who.OWNER, hashes=True)
async def change_password(call: Call, body: PasswordChange) -> None:
    """Also revokes that person's tokens."""
    username, proved = body.username or call.caller.person, None
    if username != call.caller.person:
        call.caller.require_admin()
    elif not call.caller.admin:
        proved = (await check_password(call, username, (body.old_password or "").encode(), None)).password_hash
    password_hash = await passwords.hashed(body.password)
    await call.write(lambda tx: access.set_password(tx, username, password_hash, replacing=proved))


@route("POST", "/v1/tokens", Who.ADMIN, repeats=HAS_SECRET)
async def mint_tokens(call: Call, body: Minting) -> Minted:
    """A token for each of the accounts, for robots and load tests. They end if their minter loses the right to mint."""
    life = call.grid[API_TOKEN_LIFE] if body.lifetime is None else parse_duration(body.lifetime)
    own_token = token_of(call.request)
    return Minted(*await call.write(lambda tx: access.mint(tx, body.accounts, life, call.caller, own_token)))


@route("DELETE", "/v1/tokens/{account}", Who.ADMIN)
async def revoke_tokens(call: Call, account: str) -> None:
    """Revokes every token of the account and of its own people, and those that it minted. They may sign in again."""
    caller_can_return = call.signed_in is not None and call.signed_in.session.dates.signed_in is not None

    async def work(tx: Tx) -> None:
        async with nullcontext() if caller_can_return else access.keeping_an_administrator(tx):
            await access.revoke_account(tx, account)

    await call.write(work)


@route("DELETE", "/v1/revocations/{account}", Who.ADMIN)
async def lift_revocation(call: Call, account: str) -> None:
    """Lets in again those whose issuer gives no `auth_time`. First end their old sign-ins at the issuer."""
    await call.write(lambda tx: access.lift_revocation(tx, account))


@route("DELETE", "/v1/revocations", Who.ADMIN)
async def lift_issuers_revocation(call: Call, body: Trusted) -> None:
    """The same for all people of an issuer that was dropped, and is trusted again."""
    await call.write(lambda tx: access.lift_issuer(tx, body.issuer))
