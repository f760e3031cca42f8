"""The users as which Kestrel's processes sign in to a catalogue that it runs.

The first is the owner. A user has one password, so each new one comes with a user of its own, which acts as the owner.
None is ever dropped or changed, so a machine with an old plan cannot bring one back.
"""

import re
from collections.abc import Iterable
from contextlib import suppress
from urllib.parse import urlsplit

import asyncpg

from kestrel.launcher.database.postgres import OWNER, connected
from kestrel.launcher.errors import LaunchError

_NAME = rf"^{OWNER}(_[0-9]+)?$"
_ACTIVE = "SELECT rolname FROM pg_roles WHERE rolname ~ $1 AND rolcanlogin"
_RETIRED = "SELECT NOT rolcanlogin FROM pg_roles WHERE rolname = $1"
_USERS = "SELECT DISTINCT coalesce(nullif(application_name, ''), usename) FROM pg_stat_activity WHERE usename = ANY($1)"
_END = """SELECT pg_terminate_backend(pid) FROM pg_stat_activity JOIN pg_roles ON rolname = usename
    WHERE rolname ~ $1 AND NOT rolcanlogin"""
_MADE = asyncpg.DuplicateObjectError, asyncpg.UniqueViolationError  # Several machines may do this at once.


def after(names: Iterable[str]) -> str:
    return f"{OWNER}_{max(map(_number, names)) + 1}"


def acts_as(login: str) -> str:
    return OWNER if re.match(_NAME, login) else login


def _number(name: str) -> int:
    return int(name.partition("_")[2] or 1)


async def admit(admin: asyncpg.Connection, url: str) -> None:
    """The owner is no superuser, so its password opens the catalogue's tables but not the catalogue's machines."""
    signs_in = "" if _later_login(url) else await _signs_in(admin, url)
    with suppress(*_MADE):
        await admin.execute(f"CREATE ROLE {OWNER} {signs_in} IN ROLE pg_monitor")
    await admit_later(admin, url)


async def admit_later(admin: asyncpg.Connection, url: str) -> None:
    """Once there is an owner. That must be able to end the new user's sessions."""
    if (login := _later_login(url)) and not await admin.fetchval("SELECT to_regrole($1)::oid", login, timeout=5):
        with suppress(*_MADE):
            await admin.execute(
                f"CREATE ROLE {login} {await _signs_in(admin, url)} IN ROLE {OWNER}; "
                f"ALTER ROLE {login} SET role = {OWNER}; GRANT pg_signal_backend TO {OWNER}"
            )


def _later_login(url: str) -> str | None:
    login = urlsplit(url).username or ""
    return login if login != acts_as(login) else None


async def _signs_in(admin: asyncpg.Connection, url: str) -> str:
    await admin.execute("SET log_min_error_statement = panic")  # A failed statement would log the password.
    return f"LOGIN PASSWORD {await admin.fetchval('SELECT quote_literal($1::text)', urlsplit(url).password)}"


async def is_retired(url: str, login: str) -> bool:
    async with connected(url) as connection:
        return bool(await connection.fetchval(_RETIRED, login, timeout=5))


async def retire_earlier(admin_url: str, url: str, *, force: bool) -> list[str]:
    """Returns their names. With `force`, their sessions are ended."""
    own = _number(urlsplit(url).username or "")
    async with connected(admin_url) as admin:
        earlier = sorted(name for (name,) in await admin.fetch(_ACTIVE, _NAME) if _number(name) < own)
        if not force and (users := sorted(name for (name,) in await admin.fetch(_USERS, earlier))):
            raise LaunchError(
                f"An earlier password is still in use, by {', '.join(users[:5])}. "
                "Give that machine its new plan.json, and run `kestrel upgrade` there."
            )
        for name in earlier:
            await admin.execute(f"ALTER ROLE {name} NOLOGIN PASSWORD NULL")
        await admin.execute(_END, _NAME)
    return earlier
