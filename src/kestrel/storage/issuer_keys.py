"""The keys that a token issuer publishes, found through OpenID Connect discovery."""

import asyncio
import time
from collections.abc import Callable
from typing import Any

import jwt
import msgspec

from kestrel.net.client import Http
from kestrel.net.wire import HttpError

KEYS_LIFE = 600  # A withdrawn key is noticed this many seconds later, at worst.
_REFETCH_AFTER = 0.25  # Unknown key ids must not flood the issuer.


class IssuerUnreachable(Exception):
    pass


class IssuerKeys:
    def __init__(self, issuer: str, http: Http, on_withdrawal: Callable[[], None] = lambda: None) -> None:
        self.issuer = issuer
        self._http = http
        self._on_withdrawal = on_withdrawal
        self._keys: dict[str | None, jwt.PyJWK] = {}
        self._fetching = asyncio.Lock()
        self._fetched_at = -1e9
        self._fetch_error: str | None = None
        self._refresh: asyncio.Task[None] | None = None

    async def key_of(self, token: str) -> jwt.PyJWK:
        """The key that the token claims to be signed with. Raises a PyJWTError if the issuer has no such key."""
        return await self.key(jwt.get_unverified_header(token).get("kid"))

    async def key(self, key_id: str | None) -> jwt.PyJWK:
        now = time.monotonic()
        if key_id not in self._keys:
            await self._fetch(now)
        elif now - self._fetched_at > KEYS_LIFE and not self._fetching.locked():
            self._refresh = asyncio.create_task(self._fetch(now))
        if key_id in self._keys:
            return self._keys[key_id]
        if self._fetch_error:
            raise IssuerUnreachable(f"cannot get the keys of {self.issuer}: {self._fetch_error}")
        raise jwt.InvalidKeyError("the issuer does not list the token's key")

    async def _fetch(self, wanted_at: float) -> None:
        async with self._fetching:
            if self._fetched_at > wanted_at:
                return
            await asyncio.sleep(max(0, self._fetched_at + _REFETCH_AFTER - time.monotonic()))
            self._fetched_at = time.monotonic()
            try:
                configuration = await self._get(f"{self.issuer.rstrip('/')}/.well-known/openid-configuration")
                keys = jwt.PyJWKSet.from_dict(await self._get(configuration["jwks_uri"])).keys
            except (HttpError, KeyError, msgspec.DecodeError, jwt.PyJWTError) as error:
                self._fetch_error = str(error)
                return
            if self._keys.keys() - {key.key_id for key in keys}:
                self._on_withdrawal()
            self._keys, self._fetch_error = {key.key_id: key for key in keys}, None

    async def _get(self, url: str) -> dict[str, Any]:
        with await self._http.send("GET", url, {}, timeout=5) as reply:
            if reply.status != 200:
                raise HttpError(f"{url} answered {reply.status}")
            return msgspec.json.decode(await reply.read(1 << 20), type=dict[str, Any])
