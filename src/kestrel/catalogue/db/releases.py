"""Migrating while an earlier release may be running. Its processes and supervisors have rows that say so.

Silence shows no end. A process that is overlooked all the same ends at the first migration that it cannot work with.
"""

import asyncio
import logging
import socket
import time
from collections.abc import Callable, Collection, Iterable
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from typing import NamedTuple

import asyncpg

import kestrel
from kestrel.catalogue.db import migrate
from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.catalogue.db.database import side_by_side
from kestrel.catalogue.db.fences import FENCE
from kestrel.catalogue.db.primary import connect_to_primary
from kestrel.model.cells import Cell
from kestrel.model.errors import KestrelError, ServiceUnavailable

log = logging.getLogger(__name__)

LOOK_EVERY = 2.0  # Seconds.
LONG_SILENCE = 180.0  # After this a start takes rows that it has never seen change for those of a crash.
CLEAR_WITHIN = 60.0  # For backups and long transactions to end.
_FORGOTTEN_WITHIN = 5.0  # By then the living have removed the rows of the dead.
# In any release's schema. A row's age says nothing, since the catalogue's clock stands still in an outage.
_WORKERS = """SELECT id, xmin::text, host, pid, coalesce(to_jsonb(w) ->> 'release', '0.5 or earlier') FROM workers w
    WHERE coalesce(to_jsonb(w) ->> 'knows', '') < $1 COLLATE "C" """
_MACHINES = """SELECT host, release_at = seen_at AND release = $1 FROM machines
    WHERE seen_at > catalogue_now() - interval '1 day' OR host = ANY($2)"""
_WAITS = (
    "The catalogue is not migrated while processes of an earlier release may run: %s. "
    "Run `kestrel upgrade` on a machine that is up. If none is, run `kestrel migrate`."
)
_OUTAGES = (*CONNECTION_ERRORS, asyncpg.InterfaceError, asyncpg.InternalClientError)


class Older(NamedTuple):
    release: str
    host: str

    def __str__(self) -> str:
        return f"{self.release} on {self.host}"


Beats = dict[int, tuple[str, Older]]  # By worker: its row's version, and where it runs.


async def cell_urls(url: str) -> list[str]:
    """This one's first."""
    others = await _fetch(url, "SELECT id, servers, database FROM cells WHERE id <> (SELECT id FROM this_cell)")
    return [url, *(Cell(*row).url(url) for row in others)]


async def _older_processes(url: str, migration: str) -> Beats:
    """Those of this cell that do not know that migration, and are not known to have ended."""
    return {
        id_: (version, Older(release, host))
        for id_, version, host, pid, release in await _fetch(url, _WORKERS, migration)
        if host != socket.gethostname() or _may_run(pid)
    }


def _may_run(pid: int) -> bool:
    try:
        return b"kestrel\0run\0" in Path(f"/proc/{pid}/cmdline").read_bytes()  # Ids are given out again.
    except OSError as error:
        return isinstance(error, PermissionError)


async def migrate_unless_in_use(url: str) -> None:
    """For a machine that starts. It waits until the older processes have left, or somebody has asked for the upgrade.

    A cluster that was stopped gets the whole release at once.
    """

    async def older_in(place: int, cell_url: str) -> Beats:
        try:
            return await _older_processes(cell_url, needed[-1])
        except (*_OUTAGES, asyncpg.PostgresError):
            if cell_url == url:
                raise
            return {-place: ("", Older("any", "a cell that does not answer"))}

    before: Beats = {}
    said, silent_since = set[Older](), time.monotonic()
    while needed := await migrate.needed(url):
        found = await side_by_side(older_in(*one) for one in enumerate(await cell_urls(url)))
        now = {id_: beat for some in found for id_, beat in some.items()}
        if any(before[id_] != now[id_] for id_ in before.keys() & now.keys()):
            silent_since = float("inf")
        # Two looks, since one that wakes from a pause may remove its own row before it beats again.
        if not (now or before) or time.monotonic() > silent_since + LONG_SILENCE:
            await migrate.migrate(url)
            continue
        if (older := {one for _, one in now.values()}) and older != said and before:
            log.warning(_WAITS, ", ".join(map(str, sorted(said := older))))
        if not await _commits(url):  # Then they could not be heard either.
            silent_since = max(silent_since, time.monotonic())
        before = now
        await asyncio.sleep(LOOK_EVERY)


async def _commits(url: str) -> bool:
    with suppress(TimeoutError):
        async with asyncio.timeout(5):
            return bool(await _fetch(url, FENCE))
    return False


async def expand(url: str, report: Callable[[str], None] = log.warning) -> list[str]:
    """Gives every cell what this release needs. Returns the migrations that any lacked.

    Nothing may serve while only some cells have them. So it begins only once nothing is in the way in any, and from
    the first cell's commit on it waits for as long as it must.
    """
    urls = await cell_urls(url)
    lacking = await side_by_side(map(migrate.needed, urls))
    if len(urls) == 1 or not any(lacking):
        return await migrate.migrate(url, finalising=False)
    async with AsyncExitStack() as stack:
        first, *others = await _clear_the_way(urls, stack) if lacking[0] else [None] * len(urls)
        await migrate.migrate(url, finalising=False, reserved=first)
        await side_by_side(_see_through(*one, report) for one in zip(urls[1:], others, strict=True))
    return sorted(set[str]().union(*lacking))


async def _clear_the_way(urls: Iterable[str], stack: AsyncExitStack) -> list[asyncpg.Connection]:
    connections = []
    for url in urls:
        connections.append(connection := await connect_to_primary(url))
        stack.callback(connection.terminate)
    try:
        async with asyncio.timeout(CLEAR_WITHIN):
            await migrate.reserve(connections)
            await side_by_side(map(migrate.outwait_transactions, connections))
    except TimeoutError:
        raise migrate.KeptWaiting from None
    return connections


async def _see_through(url: str, reserved: asyncpg.Connection | None, report: Callable[[str], None]) -> None:
    cell = url.rpartition("@")[2].partition("?")[0]
    while True:
        try:
            await migrate.migrate(url, finalising=False, reserved=reserved)
            return
        except (*_OUTAGES, ServiceUnavailable, migrate.KeptWaiting) as error:
            why = "a long transaction" if isinstance(error, migrate.KeptWaiting) else "a cell that does not answer"
            report(f"Cell 0 is migrated, and the cell at {cell} must follow. It waits for {why} ...")
            reserved = None
            await asyncio.sleep(LOOK_EVERY)
        except (KestrelError, asyncpg.PostgresError) as error:
            raise KestrelError(
                f"Cell 0 is migrated, but not the cell at {cell}. Repeat this command once that is mended: {error}"
            ) from error


async def finalise(url: str, hosts: Collection[str] = ()) -> tuple[list[str], set[Older]]:
    """Returns the migrations that were applied, or else what stands in the way.

    A machine counts for a day after its last report. The `hosts` count even if they have never made one.
    """

    async def processes() -> set[Older]:
        found = await side_by_side(_older_processes(each, migrate.MIGRATIONS[-1].stem) for each in urls)
        return {one for some in found for _, one in some.values()}

    try:
        urls = await cell_urls(url)
        if older := await processes():
            await asyncio.sleep(_FORGOTTEN_WITHIN)
            older = await processes()
        done = dict.fromkeys(hosts) | dict(map(tuple, await _fetch(url, _MACHINES, kestrel.__version__, list(hosts))))
    except CONNECTION_ERRORS as error:
        raise ServiceUnavailable(f"A cell cannot say which releases work in it: {error}. Try again.") from error
    older |= {Older("another release", host) for host, current in done.items() if not current}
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
