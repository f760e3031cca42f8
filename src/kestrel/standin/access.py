"""Checks WLCG tokens against the issuer's published keys."""

import asyncio
import time
from typing import Any, NamedTuple
from urllib.parse import unquote

import jwt
import msgspec

from kestrel.storage.http import Http, HttpError

_REMEMBERED = 20_000
_REFETCH_AFTER = 0.25  # Unknown key ids must not flood the issuer.
_KEYS_LIFE = 600  # A withdrawn key is noticed this many seconds later, at worst.


class Denied(Exception):
    pass


class IssuerUnreachable(Exception):
    pass


class Grant(NamedTuple):
    audience: str
    expires: float
    scopes: tuple[tuple[str, str], ...]  # Rights, such as "read", with their paths.

    def allows(self, path: str, *rights: str) -> bool:
        return any(
            right in rights and (not top or path == top or path.startswith(top + "/")) for right, top in self.scopes
        )

    def require(self, path: str, *rights: str) -> None:
        if not self.allows(path, *rights):
            raise Denied(f"the token lacks storage.{rights[0]} for this path")


class _Claims(msgspec.Struct):
    iss: str
    aud: str
    exp: float
    nbf: float
    scope: str


class Access:
    def __init__(self, issuer: str, http: Http) -> None:
        self._issuer = issuer
        self._http = http
        self._keys: dict[str | None, jwt.PyJWK] = {}
        self._fetching = asyncio.Lock()
        self._fetched_at = -1e9
        self._fetch_error: str | None = None
        self._refresh: asyncio.Task[None] | None = None
        self._grants: dict[str, Grant] = {}

    async def check(self, token: str, audience: str) -> Grant:
        grant = self._grants.get(token)
        if not grant:
            if len(self._grants) >= _REMEMBERED:
                self._grants.clear()
            grant = self._grants[token] = await self._verify(token)
        if grant.audience != audience:
            raise Denied(f"the token is for {grant.audience}, and this store is {audience}")
        if time.time() >= grant.expires:
            raise Denied("the token has expired")
        return grant

    async def _verify(self, token: str) -> Grant:
        if not token:
            raise Denied("no token")
        try:
            key = await self._key(jwt.get_unverified_header(token).get("kid"))
            claims = msgspec.json.decode(jwt.api_jws.decode(token, key, ["ES256"]), type=_Claims)
        except (jwt.PyJWTError, msgspec.DecodeError) as error:
            raise Denied(f"the token is invalid: {error}") from None
        if claims.iss != self._issuer or time.time() < claims.nbf:
            raise Denied("the token is from another issuer, or not yet valid")
        scopes = (scope.removeprefix("storage.").partition(":/") for scope in claims.scope.split())
        return Grant(claims.aud, claims.exp, tuple((a, unquote(c).rstrip("/")) for a, b, c in scopes if b))

    async def _key(self, key_id: str | None) -> jwt.PyJWK:
        now = time.monotonic()
        if key_id not in self._keys:
            await self._fetch(now)
        elif now - self._fetched_at > _KEYS_LIFE and not self._fetching.locked():
            self._refresh = asyncio.create_task(self._fetch(now))
        if key_id in self._keys:
            return self._keys[key_id]
        if self._fetch_error:
            raise IssuerUnreachable(f"cannot get the keys of {self._issuer}: {self._fetch_error}")
        raise Denied("the issuer does not list the token's key")

    async def _fetch(self, wanted_at: float) -> None:
        async with self._fetching:
            if self._fetched_at > wanted_at:
                return
            await asyncio.sleep(max(0, self._fetched_at + _REFETCH_AFTER - time.monotonic()))
            self._fetched_at = time.monotonic()
            try:
                configuration = await self._get(f"{self._issuer.rstrip('/')}/.well-known/openid-configuration")
                keys = jwt.PyJWKSet.from_dict(await self._get(configuration["jwks_uri"])).keys
            except (HttpError, KeyError, msgspec.DecodeError, jwt.PyJWTError) as error:
                self._fetch_error = str(error)
                return
            if self._keys.keys() - {key.key_id for key in keys}:
                self._grants.clear()
            self._keys, self._fetch_error = {key.key_id: key for key in keys}, None

    async def _get(self, url: str) -> dict[str, Any]:
        with await self._http.send("GET", url, {}, timeout=5) as reply:
            if reply.status != 200:
                raise HttpError(f"{url} answered {reply.status}")
            return msgspec.json.decode(await reply.read(1 << 20), type=dict[str, Any])
