"""Bearer tokens from the OpenID Connect issuer that the settings name."""

from collections.abc import Hashable
from typing import Any

import jwt

from kestrel.catalogue.people import access
from kestrel.model.accounts import oidc_identity
from kestrel.model.errors import CannotAuthenticate, ServiceUnavailable
from kestrel.model.settings import OIDC_AUDIENCE, OIDC_ISSUER, OIDC_SCOPE
from kestrel.net.client import Http
from kestrel.net.clock import clock
from kestrel.runner.context import Context
from kestrel.storage.issuer_keys import IssuerKeys, IssuerUnreachable

# Only public-key signatures: with a shared secret, whoever could read the published key could sign.
ALGORITHMS = ("RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA")
CLOCK_SKEW = 60
KEYS_LIFE = 300  # The longest that a withdrawn key goes on working.
ANY_AUDIENCE = "https://wlcg.cern.ch/jwt/v1/any"  # People hand such tokens to sites and jobs.


class Issuer:
    def __init__(self, context: Context) -> None:
        self._db = context.db
        self._http = Http(context.config.ca_file)
        self._withdrawals = 0
        self._keys = IssuerKeys("", self._http, self._note_withdrawal)

    def terms(self) -> Hashable:
        """Changes whenever a token that was accepted may no longer be."""
        grid = self._db.grid
        return grid[OIDC_ISSUER], grid[OIDC_AUDIENCE], grid[OIDC_SCOPE], self._withdrawals

    def _note_withdrawal(self) -> None:
        self._withdrawals += 1

    async def session(self, token: str, account: str | None) -> tuple[access.Session, float]:
        """With it comes the time, by the monotonic clock, at which the token's key must be looked up again."""
        claims = await self._claims(token)
        key_good_until = self._keys.good_until
        seconds_left = int(claims["exp"]) - clock.seconds()
        if seconds_left <= 0:
            raise CannotAuthenticate("The bearer token has expired.")
        self._require_meant_for_us(claims)
        identity = oidc_identity(claims["sub"], claims["iss"])
        login = await self._db.read(lambda tx: access.find_login(tx, identity, account))
        if login is None:
            raise CannotAuthenticate(f"The identity {identity!r} may not act as {account or 'any account'}.")
        if login.refuses(issued_at := float(claims.get("iat", 0)) - CLOCK_SKEW):  # The issuer's clock may be ahead.
            raise CannotAuthenticate(
                "The bearer token was revoked here. Get a new one from its issuer, a minute after that."
            )
        return access.Session(login.caller, seconds_left, issued_at), key_good_until

    def _require_meant_for_us(self, claims: dict[str, Any]) -> None:
        if ANY_AUDIENCE in claims["aud"]:
            raise CannotAuthenticate(f"A token for the audience {ANY_AUDIENCE} is no sign-in. Ask for one for Kestrel.")
        given = claims.get("scope", claims.get("scp"))  # Issuers differ in the name, and in whether it is a list.
        scopes = given if isinstance(given, list) else str(given or "").split()
        if lacking := [scope for scope in self._db.grid[OIDC_SCOPE].split() if scope not in scopes]:
            raise CannotAuthenticate(f"The bearer token lacks the scope {lacking[0]!r}, which oidc.scope demands.")

    async def _claims(self, token: str) -> dict[str, Any]:
        issuer, audience = self._db.grid[OIDC_ISSUER], self._db.grid[OIDC_AUDIENCE]
        if not issuer.startswith("https://"):
            raise CannotAuthenticate("This server takes no bearer tokens: the setting oidc.issuer is not an https URL.")
        if self._keys.issuer != issuer:
            self._keys = IssuerKeys(issuer, self._http, self._note_withdrawal, KEYS_LIFE)
        leeway = CLOCK_SKEW + clock.error()  # The library goes by this machine's clock.
        try:
            key = await self._keys.key(jwt.get_unverified_header(token).get("kid"))
            return jwt.decode(
                token, key, ALGORITHMS, {"require": ["exp", "sub"]}, audience=audience, issuer=issuer, leeway=leeway
            )
        except (jwt.PyJWTError, UnicodeError) as error:
            raise CannotAuthenticate(f"The bearer token is not accepted: {error}.") from None
        except IssuerUnreachable as error:
            raise ServiceUnavailable(f"The bearer token cannot be checked: {error}.") from None
