"""Signing in at an OpenID Connect issuer, for our command and for Rucio's client."""

import asyncio
import base64
import hmac
from html import escape
from urllib.parse import unquote

import msgspec
from cryptography.fernet import Fernet, InvalidToken, MultiFernet

from kestrel.api.access.authentication import Authenticator
from kestrel.api.access.device_flow import DeviceCode, DeviceFlow, Granted, clients_of, issuer_named
from kestrel.api.call import Call
from kestrel.api.rucio_forms import rucio_wall_date
from kestrel.api.table import Input, Who, route
from kestrel.model.errors import CannotAuthenticate
from kestrel.model.grid import Grid
from kestrel.model.settings import TOKEN_ISSUER
from kestrel.net.server import Response

RUCIO_POLLS_EVERY = 2  # Seconds.
PRIVATE = {"Cache-Control": "no-store", "Referrer-Policy": "no-referrer"}
AS_PAGE = {
    "Content-Type": "text/html; charset=utf-8",
    "Content-Security-Policy": "default-src 'none'; frame-ancestors 'none'",
}
PAGE = """<!doctype html><html lang="en"><title>Sign in to Kestrel</title><h1>Sign in to Kestrel</h1>
<p>Go on only if your own command gave you this address. Whoever has it will be signed in as you.</p>
<ol><li><a href="{url}" target="_blank" rel="noopener">Sign in</a>, with the code <b>{user_code}</b>.</li>
<li>If your terminal then asks for a code, paste this:<br>
<textarea readonly rows="8" cols="80">{code}</textarea></li></ol>
"""


class IssuerChoice(Input):
    issuer: str | None = None


class Begun(msgspec.Struct):
    issuer: str
    code: DeviceCode


class Redemption(Input):
    issuer: str
    device_code: str


class Renewal(Input):
    issuer: str
    refresh_token: str


@route("GET", "/v1/login/issuers", Who.PUBLIC)
async def list_issuers(call: Call) -> list[str]:
    """Those at which one can sign in by browser."""
    return list(clients_of(await call.current_grid()))


@route("POST", "/v1/login/device", Who.PUBLIC)
async def begin_login(call: Call, body: IssuerChoice) -> Begun:
    issuer = issuer_named(await call.current_grid(), body.issuer)
    return Begun(issuer, await call.shared(DeviceFlow).begin(issuer, renewable=True))


@route("POST", "/v1/login/redeem", Who.PUBLIC)
async def redeem_device_code(call: Call, body: Redemption) -> Granted:
    return await call.shared(DeviceFlow).redeem(body.issuer, body.device_code)


@route("POST", "/v1/login/renew", Who.PUBLIC)
async def renew_login(call: Call, body: Renewal) -> Granted:
    return await call.shared(DeviceFlow).renew(body.issuer, body.refresh_token)


@route("POST", "/v1/login/revoke", Who.PUBLIC)
async def revoke_login(call: Call, body: Renewal) -> Response:
    await call.shared(DeviceFlow).revoke(body.issuer, body.refresh_token)
    return Response()


@route("GET", "/auth/oidc", Who.PUBLIC)
async def begin_rucio_login(call: Call) -> Response:
    """Answers with X-Rucio-OIDC-Auth-URL. The scopes and the audience are the server's, whatever is asked for."""
    grid = await call.current_grid()
    issuer = issuer_named(grid, call.request.header("x-rucio-client-authorize-issuer"))
    code = await call.shared(DeviceFlow).begin(issuer, renewable=False)
    state = (
        issuer,
        code.device_code,
        code.user_code,
        code.verification_uri_complete or code.verification_uri,
        code.interval,
    )
    sealed = _seal(grid).encrypt(msgspec.json.encode(state)).decode().rstrip("=")
    return Response(
        headers={"X-Rucio-OIDC-Auth-URL": f"{grid[TOKEN_ISSUER].rstrip('/')}/auth/oidc_redirect?{sealed}"} | PRIVATE
    )


@route("GET", "/auth/oidc_redirect", Who.PUBLIC)
async def finish_rucio_login(call: Call) -> Response:
    """A page for the browser, or with X-Rucio-Client-Fetch-Token a token for the client."""
    sealed = unquote(call.request.query).strip()
    try:
        state = _seal(call.grid).decrypt(sealed + "=" * (-len(sealed) % 4))
    except (InvalidToken, ValueError):
        raise CannotAuthenticate("That is not the whole code of a sign-in. Copy it again.") from None
    issuer, device_code, user_code, url, interval = msgspec.json.decode(state)
    if not call.request.header("x-rucio-client-fetch-token"):
        page = PAGE.format(url=escape(url), user_code=escape(user_code), code=escape(sealed))
        return Response(200, page.encode(), AS_PAGE | PRIVATE)
    if not (bearer := (await call.shared(DeviceFlow).redeem(issuer, device_code)).access_token):
        await asyncio.sleep(min(max(0, interval - RUCIO_POLLS_EVERY), 10))
        raise CannotAuthenticate("Sign in with your browser first.")
    token, expiry = await call.shared(Authenticator).exchange(bearer, call.request.header("x-rucio-account") or None)
    return Response(
        headers={"X-Rucio-Auth-Token": token, "X-Rucio-Auth-Token-Expires": rucio_wall_date(expiry)} | PRIVATE
    )


def _seal(grid: Grid) -> MultiFernet:
    """Or anyone could make our page link to a sign-in form of their own."""
    keys = (hmac.digest(key.private_pem.encode(), b"browser login", "sha256") for key in grid.keys)
    return MultiFernet([Fernet(base64.urlsafe_b64encode(key)) for key in keys])
