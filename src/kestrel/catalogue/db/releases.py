"""Migrating while the processes of an earlier release may be running. Their heartbeats say what they know.

This only keeps the cluster serving. A process that is overlooked ends at the first migration that it cannot work with.
"""

import asyncio
import logging
from typing import NamedTuple

import asyncpg

from kestrel.catalogue.db import migrate
from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.catalogue.db.database import side_by_side
from kestrel.catalogue.db.primary import connect_to_primary
from kestrel.model.cells import Cell
from kestrel.model.errors import ServiceUnavailable

log = logging.getLogger(__name__)

_BEATS_WITHIN = 2.0  # Seconds.
# In any release's schema. A row's age says nothing, since the catalogue's clock stands still in an outage.
_HEARTBEATS = """SELECT id, xmin::text, role, host, coalesce(to_jsonb(w) ->> 'release', '0.5 or earlier') FROM workers w
    WHERE coalesce(to_jsonb(w) ->> 'knows', '') < $1 COLLATE "C" """
_WAITS = (
    "The catalogue is not migrated while processes of an earlier release run: %s. "
    "Run `kestrel upgrade` on a machine that is up, or stop them."
)


class Older(NamedTuple):
    release: str
    host: str

    def __str__(self) -> str:
        return f"{self.release} on {self.host}"


async def cell_urls(url: str) -> list[str]:
    """This one's first."""
    others = await _fetch(url, "SELECT id, servers, database FROM cells WHERE id <> (SELECT id FROM this_cell)")
    return [url, *(Cell(*row).url(url) for row in others)]


async def older_processes(url: str, migration: str) -> set[Older]:
    """Those that beat in this cell, and do not know that migration."""
    if not (before := set(map(tuple, await _fetch(url, _HEARTBEATS, migration)))):
        return set()
    await asyncio.sleep(_BEATS_WITHIN)
    beating = set(map(tuple, await _fetch(url, _HEARTBEATS, migration))) - before
    return {Older(release, host) for *_, host, release in beating}


async def migrate_unless_in_use(url: str) -> None:
    """For a machine that starts. It waits until the older processes have gone, or somebody has asked for the upgrade.

    A cluster that was stopped gets the whole release at once.
    """

    async def older_in(cell_url: str) -> set[Older]:
        try:
            return await older_processes(cell_url, needed[-1])
        except (*CONNECTION_ERRORS, asyncpg.PostgresError):
            if cell_url == url:
                raise
            return set()

    said = None
    while needed := await migrate.needed(url):
        if not (older := set[Older]().union(*await side_by_side(map(older_in, await cell_urls(url))))):
            await migrate.migrate(url)
        elif older != said:
            log.warning(_WAITS, ", ".join(map(str, sorted(said := older))))


async def expand(url: str) -> list[str]:
    """Gives every cell what this release needs. Returns the migrations that any lacked."""
    applied = await migrate.migrate(url, finalising=False)
    others = (migrate.migrate(each, finalising=False) for each in (await cell_urls(url))[1:])
    return sorted(set(applied).union(*await side_by_side(others)))


async def finalise(url: str) -> tuple[list[str], set[Older]]:
    """Returns the migrations that were applied, or else the processes that stand in the way."""
    urls, last = await cell_urls(url), migrate.MIGRATIONS[-1].stem
    try:
        older = set[Older]().union(*await side_by_side(older_processes(each, last) for each in urls))
    except CONNECTION_ERRORS as error:
        raise ServiceUnavailable(f"A cell cannot say which releases work in it: {error}. Try again.") from error
    return [] if older else sorted(set[str]().union(*await side_by_side(map(migrate.migrate, urls)))), older


async def _fetch(url: str, statement: str, *arguments: object) -> list[asyncpg.Record]:
    """Nothing, from a catalogue that has no such table yet."""
    connection = await connect_to_primary(url)
    try:
        return await connection.fetch(statement, *arguments, timeout=90)
    except asyncpg.UndefinedTableError:
        return []
    finally:
        connection.terminate()
