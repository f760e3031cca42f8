"""Checks passwords, and bounds how many anyone can guess."""

import asyncio
from contextlib import suppress
from ipaddress import IPv4Address, IPv6Address, ip_address, ip_network
from weakref import WeakValueDictionary

from kestrel.api.admission import Allowance
from kestrel.catalogue.people import access, passwords
from kestrel.model.errors import CannotAuthenticate, ServiceUnavailable, TooManyRequests
from kestrel.model.settings import API_PROXIES
from kestrel.model.units import Network
from kestrel.net.server import Request
from kestrel.runner.context import Context

FAILURES_A_MINUTE = 20  # For one user name from one address.
MOST_WAITING = 500

Guesser = tuple[str, str]  # An address and a user name.


class PasswordCheck:
    """Each try is charged before it is made, and refunded if it was right, so tries made at once count in full.

    One guesser's tries take turns. Otherwise many jobs that sign in together would use up the allowance.
    """

    def __init__(self, context: Context) -> None:
        self._db = context.db
        self._failures = Allowance(depth=60)
        self._turns: WeakValueDictionary[Guesser, asyncio.Semaphore] = WeakValueDictionary()
        self._waiting = 0

    async def __call__(self, request: Request, username: str, password: bytes, account: str | None) -> access.Login:
        origin = origin_of(request.remote or "", request.header("x-forwarded-for"), self._db.grid[API_PROXIES])
        guesser = origin, username[:500]
        if self._waiting >= MOST_WAITING:
            raise ServiceUnavailable("Too many people are signing in at once. Try again shortly.")
        self._waiting += 1
        try:
            async with self._turns.setdefault(guesser, asyncio.Semaphore(passwords.THREADS)):
                return await self._try(guesser, username, password, account)
        finally:
            self._waiting -= 1

    async def _try(self, guesser: Guesser, username: str, password: bytes, account: str | None) -> access.Login:
        login = await self._db.read(lambda tx: access.find_login(tx, username, account))
        self._require_allowance(guesser)
        self._failures.spend(guesser, 60 / FAILURES_A_MINUTE)
        right = await passwords.matches(login.password_hash if login else None, password)
        if not (login and right):
            raise CannotAuthenticate("The user name or password is wrong, or that user may not act as this account.")
        self._failures.spend(guesser, -60 / FAILURES_A_MINUTE)
        return login

    def _require_allowance(self, guesser: Guesser) -> None:
        if self._failures.used_up(guesser):
            raise TooManyRequests("Too many wrong passwords were given for this user name. Try again in a minute.")


def origin_of(peer: str, forwarded_for: str, proxies: tuple[Network, ...]) -> str:
    """The nearest address that is not one of our proxies. Each adds its own peer last, and the rest may be forged."""
    origin = peer
    with suppress(ValueError):
        for hop in [peer, *reversed(forwarded_for.split(","))]:
            address = _address(hop.strip())
            # One IPv6 machine can choose any address of its /64.
            origin = str(address if address.version == 4 else ip_network((address, 64), strict=False))
            if not any(address in network for network in proxies):
                break
    return origin


def _address(text: str) -> IPv4Address | IPv6Address:
    address = ip_address(text.partition("%")[0])
    return (address.ipv4_mapped or address) if isinstance(address, IPv6Address) else address
