"""Has the cells vouch for each start of this machine's servers, in cell 0 and in the directory cells."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing, suppress

import asyncpg

from kestrel.catalogue.cells import vouching
from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.primary import CONNECT_TIMEOUT, Server, at_server
from kestrel.catalogue.restoring import mending
from kestrel.launcher.across_cells import cells
from kestrel.launcher.database.group import Group
from kestrel.launcher.database.postgres import OWNER, connected
from kestrel.model.errors import KestrelError

log = logging.getLogger(__name__)

Vouch = Callable[[], Awaitable[object]]

_LOOK = "SELECT id, awaited IS NULL, pg_is_in_recovery(), current_database() FROM this_start"
_SOON, _EVERY = 0.2, 1.0  # Seconds.
_OUTAGES = (KestrelError, asyncpg.InterfaceError, asyncpg.InternalClientError, *CONNECTION_ERRORS)
_UNMADE = (asyncpg.UndefinedTableError, asyncpg.InvalidAuthorizationSpecificationError)


async def try_once(first: Group) -> vouching.Outcome:
    """A cell that is away, or has yet to be migrated, is tried again by `keep_vouched`."""
    with suppress(*_OUTAGES), closing(Database(first.url, "launcher", size=1)) as db:
        if (outcome := await vouching.vouch(db, mending.close_for_good)).behind:
            log.warning("%s", outcome.behind)
        return outcome
    return vouching.Outcome(awaited=0)


async def try_for_all(groups: Sequence[Group]) -> vouching.Outcome:
    """A cell 0 from before the others joined knows of nobody to ask."""
    first, *further = groups
    if why := await cells.close_if_any_unlisted(first, [group for group in further if group.was_seen_to_join]):
        log.warning("%s", why)
    return await try_once(first)


async def keep_trying(groups: Sequence[Group]) -> None:
    """For an upgrade, since the directory's server may be under a supervisor of 0.5. Runs until it is cancelled."""
    while True:
        with suppress(*_OUTAGES):
            await try_for_all(groups)
        await asyncio.sleep(_EVERY)


async def keep_vouched(groups: Sequence[Group], vouch: Vouch) -> None:
    """Runs until it is cancelled."""
    async with asyncio.TaskGroup() as tasks:
        for group in groups:
            places = [Server(node.address.host, node.address.postgres) for node in group.nodes.values()]
            for url in [at_server(group.url, one) for one in places] or [group.url] * bool(group.admin_url):
                tasks.create_task(_tend(group, url, vouch))


async def _tend(group: Group, url: str, vouch: Vouch) -> None:
    while True:
        try:
            connection = await asyncpg.connect(url, timeout=CONNECT_TIMEOUT)
            try:
                await _watch(group, connection, vouch)
            finally:
                connection.terminate()
        except (*_OUTAGES, *_UNMADE):
            await asyncio.sleep(_SOON)
        except Exception as error:  # Whatever went wrong, new names wait for the next try.
            log.warning("Cell %d could not be vouched for, and is tried again: %r", group.cell, error)
            await asyncio.sleep(_EVERY)


async def _watch(group: Group, connection: asyncpg.Connection, vouch: Vouch) -> None:
    lost = asyncio.Event()
    connection.add_termination_listener(lambda _: lost.set())
    while True:
        [(start, vouched, standby, database)] = await connection.fetch(_LOOK, timeout=CONNECT_TIMEOUT)
        if database != OWNER:  # A restore has renamed it, which ends no session of a standby.
            return
        if not vouched and standby:
            async with connected(group.url) as primary:
                await primary.execute(vouching.SQL.note_standby, start, timeout=CONNECT_TIMEOUT)
        elif not vouched:
            await vouch()
        with suppress(TimeoutError):
            await asyncio.wait_for(lost.wait(), _SOON if standby and not vouched else _EVERY)
