"""Bearer tokens from the OpenID Connect issuers that the settings name."""

import asyncio
from collections.abc import Hashable
from functools import partial
from typing import Any

import jwt

from kestrel.catalogue.admin import enrolment
from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.people import access
from kestrel.model.accounts import oidc_identity
from kestrel.model.errors import CannotAuthenticate, ServiceUnavailable
from kestrel.model.grid import Grid
from kestrel.model.settings import OIDC_AUDIENCE, OIDC_GROUPS, OIDC_GROUPS_CLAIM, OIDC_ISSUER, OIDC_SCOPE, OIDC_TRUST
from kestrel.net.client import Http
from kestrel.net.clock import clock
from kestrel.runner.context import Context
from kestrel.storage.issuer_keys import IssuerKeys, IssuerUnreachable

# Only public-key signatures: with a shared secret, whoever could read the published key could sign.
ALGORITHMS = ("RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA")
CLOCK_SKEW = 60
KEYS_LIFE = 300  # The longest that a withdrawn key goes on working.
ANY_AUDIENCE = "https://wlcg.cern.ch/jwt/v1/any"  # People hand such tokens to sites and jobs.


def issuers_of(grid: Grid) -> list[str]:
    return [url for url in grid[OIDC_ISSUER].split() if url.startswith("https://")]


def _earliest(date: object) -> float | None:
    """By our clock. The issuer's may be ahead."""
    return date - CLOCK_SKEW if date and isinstance(date, int | float) else None


class Issuer:
    def __init__(self, context: Context) -> None:
        self._db = context.db
        self._http = Http(context.config.ca_file)
        self._withdrawals = 0
        self._enrolling = asyncio.Lock()
        self._keys: dict[str, IssuerKeys] = {}

    def terms(self) -> Hashable:
        """Changes whenever a token that was accepted may no longer be."""
        return *(self._db.grid.settings[one.key] for one in OIDC_TRUST), self._withdrawals

    def _note_withdrawal(self) -> None:
        self._withdrawals += 1

    async def session(self, token: str, account: str | None) -> tuple[access.Session, float]:
        """With it comes the time, by the monotonic clock, at which the token's key must be looked up again."""
        claims = await self._claims(token)
        key_good_until = self._keys[claims["iss"]].good_until
        seconds_left = int(claims["exp"]) - clock.seconds()
        if seconds_left <= 0:
            raise CannotAuthenticate("The bearer token has expired.")
        self._require_meant_for_us(claims)
        identity = oidc_identity(claims["sub"], claims["iss"])
        person = self._person(identity, claims)
        by_group = await self._accounts_by_group(person) if person.groups else []
        login = await self._db.read(lambda tx: access.find_login(tx, identity, account, by_group))
        if login is None:
            words = f"The identity {identity!r} may not act as {account or 'any account'}."
            if person.groups and not by_group:
                words += f" {await self._db.read(partial(enrolment.obstacle, person=person)) or ''}"
            raise CannotAuthenticate(words.rstrip())
        dates = access.Dates(_earliest(claims.get("iat")) or 0, _earliest(claims.get("auth_time")))
        if refusal := login.refusal(dates):
            raise CannotAuthenticate(refusal)
        return access.Session(login.caller, seconds_left, dates), key_good_until

    def _person(self, identity: str, claims: dict[str, Any]) -> enrolment.Person:
        grid = self._db.grid
        listed = (claims.get(name) for name in grid[OIDC_GROUPS_CLAIM].split())
        has = [group for one in listed for group in (one if isinstance(one, list) else [one])]
        first = next(iter(issuers_of(grid)), None)
        groups = [one for one in grid[OIDC_GROUPS] if one.group in has and (one.issuer or first) == claims["iss"]]
        name, email = claims.get("preferred_username") or claims["sub"], claims.get("email")
        return enrolment.Person(identity, str(name), groups, str(email) if email else None)

    async def _accounts_by_group(self, person: enrolment.Person) -> list[str]:
        """They are made and joined if need be."""
        seats = await self._db.read(partial(enrolment.seats, person=person))
        if not all(seat.ready for seat in seats):
            async with self._enrolling:  # They would queue in the catalogue anyway, each with a connection.
                enrol = partial(enrolment.enrol, person=person)
                seats = await grid_changes.make(self._db, enrol, actor=person.identity)
        return [seat.account for seat in seats]

    def _require_meant_for_us(self, claims: dict[str, Any]) -> None:
        if ANY_AUDIENCE in claims["aud"]:
            raise CannotAuthenticate(f"A token for the audience {ANY_AUDIENCE} is no sign-in. Ask for one for Kestrel.")
        given = claims.get("scope", claims.get("scp"))  # Issuers differ in the name, and in whether it is a list.
        scopes = given if isinstance(given, list) else str(given or "").split()
        if lacking := [scope for scope in self._db.grid[OIDC_SCOPE].split() if scope not in scopes]:
            raise CannotAuthenticate(f"The bearer token lacks the scope {lacking[0]!r}, which oidc.scope demands.")

    async def _claims(self, token: str) -> dict[str, Any]:
        issuers, audience = issuers_of(self._db.grid), self._db.grid[OIDC_AUDIENCE]
        if not issuers:
            raise CannotAuthenticate("This server takes no bearer tokens: the setting oidc.issuer is not an https URL.")
        leeway = CLOCK_SKEW + clock.error()  # The library goes by this machine's clock.
        try:
            if (issuer := jwt.decode(token, options={"verify_signature": False}).get("iss", "")) not in issuers:
                raise jwt.InvalidIssuerError("Invalid issuer")
            if issuer not in self._keys:
                self._keys[issuer] = IssuerKeys(issuer, self._http, self._note_withdrawal, KEYS_LIFE)
            key = await self._keys[issuer].key(jwt.get_unverified_header(token).get("kid"))
            return jwt.decode(
                token, key, ALGORITHMS, {"require": ["exp", "sub"]}, audience=audience, issuer=issuer, leeway=leeway
            )
        except (jwt.PyJWTError, UnicodeError) as error:
            raise CannotAuthenticate(f"The bearer token is not accepted: {error}.") from None
        except IssuerUnreachable as error:
            raise ServiceUnavailable(f"The bearer token cannot be checked: {error}.") from None
