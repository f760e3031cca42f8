"""Checks WLCG tokens against the issuer's published keys."""

import time
from typing import NamedTuple
from urllib.parse import unquote

import jwt
import msgspec

from kestrel.net.client import Http
from kestrel.storage.issuer_keys import IssuerKeys

_REMEMBERED = 20_000


class Denied(Exception):
    pass


class BadToken(Denied):
    pass


class Expired(BadToken):
    pass


class Grant(NamedTuple):
    audience: str
    expires: float
    scopes: tuple[tuple[str, str], ...]  # Rights, such as "read", with their paths.
    subject: str

    def allows(self, path: str, *rights: str) -> bool:
        return any(
            right in rights and (not top or path == top or path.startswith(top + "/")) for right, top in self.scopes
        )

    def require(self, path: str, *rights: str) -> None:
        if not self.allows(path, *rights):
            raise Denied(f"the token lacks storage.{rights[0]} for this path")


class _Claims(msgspec.Struct):
    iss: str
    sub: str
    aud: str
    exp: float
    nbf: float
    scope: str


class Access:
    def __init__(self, issuer: str, http: Http, *, rsa_only: bool = False, keys_life: float = 0) -> None:
        self._issuer, self._rsa_only = issuer, rsa_only
        self._grants: dict[str, Grant] = {}
        self._keys = IssuerKeys(issuer, http, self._grants.clear, keys_life or 3600, asks_again=not keys_life)

    async def check(self, token: str, audience: str, overrun: float = 0) -> Grant:
        grant = self._grants.get(token)
        if not grant:
            if len(self._grants) >= _REMEMBERED:
                self._grants.clear()
            grant = self._grants[token] = await self._verify(token)
        if not grant.audience.startswith(audience):  # Its folders may be stores too, all with this one base path.
            raise BadToken(f"the token is for {grant.audience}, and this store is {audience}")
        if time.time() >= grant.expires + overrun:
            raise Expired("the token has expired")
        return grant

    async def _verify(self, token: str) -> Grant:
        if not token:
            raise BadToken("no token")
        try:
            key = await self._keys.key(jwt.get_unverified_header(token).get("kid"))
            signed = jwt.api_jws.decode(token, key, ["RS256"] if self._rsa_only else ["ES256", "RS256"])
            claims = msgspec.json.decode(signed, type=_Claims)
        except (jwt.PyJWTError, ValueError, msgspec.DecodeError) as error:
            raise BadToken(f"the token is invalid: {error}") from None
        if claims.iss != self._issuer or time.time() < claims.nbf:
            raise BadToken("the token is from another issuer, or not yet valid")
        scopes = (scope.removeprefix("storage.").partition(":/") for scope in claims.scope.split())
        return Grant(claims.aud, claims.exp, tuple((a, unquote(c).rstrip("/")) for a, b, c in scopes if b), claims.sub)
