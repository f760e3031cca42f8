"""Bearer tokens from the OpenID Connect issuer that the settings name."""

import time
from typing import Any

import jwt

from kestrel.catalogue.people import access
from kestrel.model.accounts import oidc_identity
from kestrel.model.errors import CannotAuthenticate, ServiceUnavailable
from kestrel.model.settings import OIDC_AUDIENCE, OIDC_ISSUER
from kestrel.runner.context import Context
from kestrel.storage.issuer_keys import KEYS_LIFE, IssuerKeys, IssuerUnreachable

# Only public-key signatures: with a shared secret, whoever could read the published key could sign.
ALGORITHMS = ("RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA")
CLOCK_SKEW = 60


class Issuer:
    def __init__(self, context: Context) -> None:
        self._db = context.db
        self._http = context.driver.session.http
        self._keys = IssuerKeys("", self._http)

    def trusted(self) -> tuple[str, str]:
        return self._db.grid[OIDC_ISSUER], self._db.grid[OIDC_AUDIENCE]

    async def session(self, token: str, account: str | None) -> access.Session:
        claims = await self._claims(token)
        seconds_left = int(claims["exp"]) - time.time()
        if seconds_left <= 0:
            raise CannotAuthenticate("The bearer token has expired.")
        identity = oidc_identity(claims["sub"], claims["iss"])
        login = await self._db.read(lambda tx: access.find_login(tx, identity, account))
        if login is None:
            raise CannotAuthenticate(f"The identity {identity!r} may not act as {account or 'any account'}.")
        return access.Session(login.caller, min(seconds_left, KEYS_LIFE))

    async def _claims(self, token: str) -> dict[str, Any]:
        issuer, audience = self.trusted()
        if not issuer.startswith("https://"):
            raise CannotAuthenticate("This server takes no bearer tokens: the setting oidc.issuer is not an https URL.")
        if self._keys.issuer != issuer:
            self._keys = IssuerKeys(issuer, self._http)
        try:
            key = await self._keys.key_of(token)
            return jwt.decode(
                token, key, ALGORITHMS, {"require": ["exp", "sub"]}, audience=audience, issuer=issuer, leeway=CLOCK_SKEW
            )
        except (jwt.PyJWTError, UnicodeError) as error:
            raise CannotAuthenticate(f"The bearer token is not accepted: {error}.") from None
        except IssuerUnreachable as error:
            raise ServiceUnavailable(f"The bearer token cannot be checked: {error}.") from None
