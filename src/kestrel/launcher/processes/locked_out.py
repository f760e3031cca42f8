"""Ends the processes whose database password has been retired. They would try it for ever, and never report."""

import asyncio
from collections import defaultdict
from contextlib import suppress
from urllib.parse import urlsplit

import asyncpg
import psutil

from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.launcher.database import logins
from kestrel.launcher.directory import Directory
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.roster import Entry, Roster
from kestrel.model.node import LAUNCHED_ROLES


async def end(plan: Plan, directory: Directory) -> None:
    """For a supervisor that is about to adopt them, and then starts them with the plan's password."""
    by_login = defaultdict(list)
    for entry in Roster.load(directory).entries.values():
        if entry.role in LAUNCHED_ROLES and (login := _login_of(entry)):
            by_login[plan.database_url(directory.at(entry.cell)), login].append(entry)
    await asyncio.gather(*(_end_if_retired(*key, entries) for key, entries in by_login.items()))


def _login_of(entry: Entry) -> str | None:
    with suppress(psutil.Error):
        if process := entry.find():
            return urlsplit(process.environ().get("KESTREL_DATABASE_URL", "")).username
    return None


async def _end_if_retired(url: str, login: str, entries: list[Entry]) -> None:
    with suppress(asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError, *CONNECTION_ERRORS):
        if login != urlsplit(url).username and await logins.is_retired(url, login):
            await asyncio.gather(*(asyncio.to_thread(entry.stop) for entry in entries))
