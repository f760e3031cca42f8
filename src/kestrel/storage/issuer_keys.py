"""The keys that a token issuer publishes, found through OpenID Connect discovery and read by PyJWT's key client."""

import asyncio
import math
import time
from collections.abc import Callable

import jwt

from kestrel.net.client import Http

_REFETCH_AFTER = 0.25  # Unknown key ids must not flood the issuer.
_TIMEOUT = 5


class IssuerUnreachable(Exception):
    pass


class IssuerKeys:
    """No key is used more than `life` seconds after the issuer last listed it, even if the issuer is down.

    PyJWT's client blocks, so it runs in a thread. Its own cache is off, since every look-up would then need a thread.
    """

    def __init__(
        self, issuer: str, http: Http, on_withdrawal: Callable[[], None], life: float = 3600, *, asks_again: bool = True
    ) -> None:
        """With `asks_again`, a key id that is unknown has the keys fetched before their time."""
        self._asks_again = asks_again
        self.issuer = issuer
        self.good_until = -math.inf  # By the monotonic clock.
        self._tls, self._life, self._on_withdrawal = http.tls, life, on_withdrawal
        self._keys: dict[str | None, jwt.PyJWK] = {}
        self._fetching = asyncio.Lock()
        self._fetched_at = -math.inf
        self._fetch_error: str | None = None

    async def key(self, key_id: str | None) -> jwt.PyJWK:
        """Raises a PyJWTError if the issuer has no such key."""
        asked_at = time.monotonic()
        if (key_id not in self._keys and self._asks_again) or asked_at >= self.good_until:
            async with self._fetching:
                if self._fetched_at < asked_at:
                    await self._refresh()
        if key_id in self._keys and asked_at < self.good_until:
            return self._keys[key_id]
        if self._fetch_error:
            raise IssuerUnreachable(f"cannot get the keys of {self.issuer}: {self._fetch_error}")
        raise jwt.InvalidKeyError("the issuer does not list the token's key")

    async def _refresh(self) -> None:
        await asyncio.sleep(max(0, self._fetched_at + _REFETCH_AFTER - time.monotonic()))
        began = time.monotonic()
        try:
            keys = {key.key_id: key for key in await asyncio.to_thread(self._fetch)}
        except (jwt.PyJWTError, OSError, ValueError) as error:
            self._fetched_at, self._fetch_error = began, str(error)
            return
        if self._keys.keys() - keys.keys():
            self._on_withdrawal()
        self._keys, self._fetched_at, self._fetch_error, self.good_until = keys, began, None, began + self._life

    def _fetch(self) -> list[jwt.PyJWK]:
        discovery = self._client(f"{self.issuer.rstrip('/')}/.well-known/openid-configuration").fetch_data()
        return self._client(str(discovery.get("jwks_uri"))).get_signing_keys()

    def _client(self, url: str) -> jwt.PyJWKClient:
        if self.issuer.startswith("https://") and not url.startswith("https://"):
            raise ValueError(f"it names {url} as the place of its keys, which is not an https URL")
        return jwt.PyJWKClient(url, cache_jwk_set=False, timeout=_TIMEOUT, ssl_context=self._tls)
