"""Password hashes: Argon2id with OWASP's recommended least cost, worked out in threads."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from functools import cache

import argon2

from kestrel.model.errors import InvalidObject

THREADS = 4
WITHDRAWN = f"$argon2id$v=19$m=19456,t=2,p=1${'A' * 22}${'A' * 43}"  # Its digest is all zeros, so no password fits.
_HASHER = argon2.PasswordHasher(time_cost=2, memory_cost=19 * 1024, parallelism=1)
_THREADS = ThreadPoolExecutor(THREADS, "passwords")


async def hashed(password: str) -> str:
    # A password travels in an HTTP header, which drops spaces at its ends and cannot hold control characters.
    if not 0 < len(password) <= 1000 or password != password.strip() or not password.isprintable():
        raise InvalidObject("A password needs 1 to 1,000 printable characters, with no space at either end.")
    return await asyncio.get_running_loop().run_in_executor(_THREADS, _HASHER.hash, password)


async def matches(password_hash: str | None, password: bytes) -> bool:
    """Takes as long with no hash as with one, so that the delay does not tell which user names exist."""
    return await asyncio.get_running_loop().run_in_executor(_THREADS, _matches, password_hash, password)


def _matches(password_hash: str | None, password: bytes) -> bool:
    try:
        return _HASHER.verify(password_hash or _decoy(), password) and password_hash is not None
    except argon2.exceptions.VerifyMismatchError:
        return False


@cache
def _decoy() -> str:
    return _HASHER.hash("")
