"""Gets tokens from an issuer by device code (RFC 8628). It keeps nothing of a sign-in, so any API can go on with it."""

import asyncio
import time
from typing import Annotated, TypeVar
from urllib.parse import urlencode

import msgspec

from kestrel.api.access.oidc import KEYS_LIFE, issuers_of
from kestrel.model.errors import CannotAuthenticate, InvalidObject, ServiceUnavailable, UnsupportedOperation
from kestrel.model.grid import Grid
from kestrel.model.settings import OIDC_ALSO_ASK, OIDC_AUDIENCE, OIDC_CLIENT, OIDC_SCOPE
from kestrel.net.client import Http
from kestrel.net.wire import Unreachable
from kestrel.runner.context import Context

T = TypeVar("T")
Https = Annotated[str, msgspec.Meta(pattern=r"^https://[!-~]+$")]
TIMEOUT = 8.0
DEVICE_GRANT = "urn:ietf:params:oauth:grant-type:device_code"


class Endpoints(msgspec.Struct):
    device_authorization_endpoint: Https
    token_endpoint: Https
    revocation_endpoint: Https | None = None


class DeviceCode(msgspec.Struct):
    device_code: str
    user_code: str
    verification_uri: Https
    expires_in: float
    verification_uri_complete: Https | None = None
    interval: float = 5


class Granted(msgspec.Struct):
    access_token: str | None = None  # None while the person has yet to sign in.
    refresh_token: str | None = None
    error: str | None = None  # Then: authorization_pending, or slow_down.


class _Refusal(msgspec.Struct):
    error: str
    error_description: str = ""


def clients_of(grid: Grid) -> dict[str, str]:
    """Kestrel's id at each issuer at which it has one."""
    issuers, ids = issuers_of(grid), grid[OIDC_CLIENT].split()
    return dict(zip(issuers, ids * len(issuers) if len(ids) == 1 else ids, strict=False))


def issuer_named(grid: Grid, words: str | None) -> str:
    """By its URL, or a part of that. By default the first."""
    if not (issuers := list(clients_of(grid))):
        raise UnsupportedOperation("This server has no sign-in by browser. That needs oidc.issuer and oidc.client.")
    if not words or words in issuers:
        return words or issuers[0]
    if len(found := [one for one in issuers if words in one]) != 1 or "://" in words:
        raise InvalidObject(f"Name one of this server's issuers: {', '.join(issuers)}")
    return found[0]


class DeviceFlow:
    def __init__(self, context: Context) -> None:
        self._db, self._http = context.db, Http(context.config.ca_file)
        self._known: dict[str, tuple[Endpoints, float]] = {}

    async def begin(self, issuer: str, *, renewable: bool) -> DeviceCode:
        grid = self._db.grid
        scopes = ["openid", *grid[OIDC_SCOPE].split(), *grid[OIDC_ALSO_ASK].split(), *["offline_access"] * renewable]
        form = self._form(issuer, scope=" ".join(dict.fromkeys(scopes)), audience=grid[OIDC_AUDIENCE])
        return await self._ask((await self._endpoints(issuer)).device_authorization_endpoint, form, DeviceCode)

    async def redeem(self, issuer: str, device_code: str) -> Granted:
        return await self._grant(issuer, grant_type=DEVICE_GRANT, device_code=device_code)

    async def renew(self, issuer: str, refresh_token: str) -> Granted:
        return await self._grant(issuer, grant_type="refresh_token", refresh_token=refresh_token)

    async def _grant(self, issuer: str, **fields: str) -> Granted:
        """INDIGO IAM takes the audience from this request alone."""
        form = self._form(issuer, audience=self._db.grid[OIDC_AUDIENCE], **fields)
        return await self._ask((await self._endpoints(issuer)).token_endpoint, form, Granted)

    async def revoke(self, issuer: str, refresh_token: str) -> None:
        form = self._form(issuer, token=refresh_token, token_type_hint="refresh_token")
        if not (url := (await self._endpoints(issuer)).revocation_endpoint):
            raise UnsupportedOperation(f"{issuer} offers no way to revoke a token.")
        await self._ask(url, form, Granted)

    def _form(self, issuer: str, **fields: str) -> bytes:
        """Call it first: it refuses an issuer that the settings do not name."""
        if not (client := clients_of(self._db.grid).get(issuer)):
            raise CannotAuthenticate("This server has no sign-in through that issuer.")
        return urlencode(fields | {"client_id": client}).encode()

    async def _endpoints(self, issuer: str) -> Endpoints:
        if issuer not in self._known or self._known[issuer][1] < time.monotonic():
            found = await self._ask(f"{issuer.rstrip('/')}/.well-known/openid-configuration", None, Endpoints)
            self._known[issuer] = found, time.monotonic() + KEYS_LIFE
        return self._known[issuer][0]

    async def _ask(self, url: str, form: bytes | None, kind: type[T]) -> T:
        headers = {"Accept": "application/json", "Content-Type": "application/x-www-form-urlencoded"}
        try:
            async with asyncio.timeout(TIMEOUT):
                with await self._http.send(
                    "POST" if form else "GET", url, headers, TIMEOUT, form, follow=False
                ) as reply:
                    body = await reply.read(1 << 18)
        except (Unreachable, TimeoutError) as error:
            raise ServiceUnavailable(f"The issuer does not answer at {url}. {error}".strip()) from None
        if reply.status >= 500 or reply.status == 429:
            raise ServiceUnavailable(f"The issuer answered with status {reply.status} at {url}.")
        try:
            if not 200 <= reply.status < 300:
                refusal = msgspec.json.decode(body, type=_Refusal)
                if refusal.error not in ("authorization_pending", "slow_down"):
                    raise CannotAuthenticate(
                        f"The issuer refused: {(refusal.error_description or refusal.error)[:300]}."
                    )
            return msgspec.json.decode(body or b"{}", type=kind, strict=False)
        except (msgspec.DecodeError, UnicodeError) as error:
            raise UnsupportedOperation(
                f"The answer of {url}, with status {reply.status}, is of no use: {error}."
            ) from None
