"""Checks passwords, and bounds how many anyone can guess."""

import time

from kestrel.api.access.allowance import Allowance
from kestrel.api.access.origins import origin_of
from kestrel.api.call import Call
from kestrel.catalogue.people import access, passwords
from kestrel.model.errors import CannotAuthenticate, TooManyRequests
from kestrel.model.settings import API_PROXIES
from kestrel.runner.context import Context

FAILURES_A_MINUTE = 20  # For one user name from one address.


def _failures(context: Context) -> Allowance:
    return Allowance(depth=60)


async def check_password(call: Call, username: str, password: bytes, account: str | None) -> access.Login:
    """Each try is charged before it is made, and refunded if it was right, so tries made at once count in full.

    Only a few of a party's tries run at once, so many jobs that sign in together do not use up the allowance.
    """
    assert call.route.hashes
    failures, guesser = call.shared(_failures), (origin_of(call.request, call.grid[API_PROXIES]), username[:500])
    login = await call.read(lambda tx: access.find_login(tx, username, account))
    if not failures.spend(guesser, 60 / FAILURES_A_MINUTE, time.monotonic()):
        raise TooManyRequests("Too many wrong passwords were given for this user name. Try again in a minute.")
    right = await passwords.matches(login.password_hash if login else None, password)
    if not (login and right):
        raise CannotAuthenticate("The user name or password is wrong, or that user may not act as this account.")
    failures.spend(guesser, -60 / FAILURES_A_MINUTE, time.monotonic())
    return login
