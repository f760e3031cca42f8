"""The primary, as a backup sees it.

It counts each series' cuts in its administrator's database, which no restore swaps. A folder with a cut that the
server has not counted was written by another cluster, or by this one before its disk was put back. The count is kept
for each life of a server, since a disk that was put back begins a new one, and so can never catch up.
A restore adds the cuts that it has read.
"""

import asyncio
from collections.abc import AsyncIterator, Collection, Mapping
from contextlib import asynccontextmanager
from datetime import datetime
from enum import Enum, auto
from typing import Any

import asyncpg

from kestrel.catalogue.db.fences import FENCE
from kestrel.decisions.nodes.backups import SEGMENT, Cut, History, parse_history
from kestrel.launcher.archive.folder import Series
from kestrel.launcher.database import tools
from kestrel.launcher.database.postgres import connected

_PATIENCE = 10.0
_SESSION = """SET synchronous_commit = on; SET lock_timeout = '10s'; SET client_min_messages = warning;
    SET log_min_messages = fatal"""  # Each restore point would take a line of the server's log.
_TABLE = """SELECT pg_advisory_xact_lock(0); CREATE TABLE IF NOT EXISTS backup_series (
    name text PRIMARY KEY, cuts bigint NOT NULL DEFAULT 0, inherited boolean NOT NULL DEFAULT false);
    CREATE TABLE IF NOT EXISTS backup_lives (
    series text, life text, cuts bigint NOT NULL, PRIMARY KEY (series, life))"""
_LIVES = "SELECT life, cuts FROM backup_lives WHERE series = $1 AND life = ANY($2)"
_TABLESPACES = "SELECT oid::text FROM pg_tablespace WHERE spcname NOT IN ('pg_default', 'pg_global')"
_KNOWN = "SELECT cuts, inherited FROM backup_series WHERE name = $1"
_BEGIN = "INSERT INTO backup_series (name) VALUES ($1) ON CONFLICT DO NOTHING"
_INHERIT = "INSERT INTO backup_series VALUES ($1, 0, true) ON CONFLICT (name) DO UPDATE SET inherited = true"
_READ = """WITH counted AS (UPDATE backup_series SET cuts = greatest(cuts, $3) WHERE name = $1)
    INSERT INTO backup_lives VALUES ($1, $2, $3)
    ON CONFLICT (series, life) DO UPDATE SET cuts = greatest(backup_lives.cuts, excluded.cuts)"""
_CUT = """WITH counted AS (UPDATE backup_series SET cuts = cuts + 1 WHERE name = $1 RETURNING cuts)
    INSERT INTO backup_lives SELECT $1, extract(epoch FROM pg_postmaster_start_time())::text, cuts FROM counted
    ON CONFLICT (series, life) DO UPDATE SET cuts = excluded.cuts RETURNING cuts, now(), life,
    pg_create_restore_point('cut-' || to_char(now() AT TIME ZONE 'UTC', 'YYYYMMDD"T"HH24MISS.US'))"""
_FLUSHED = "SELECT pg_current_wal_flush_lsn(), left(pg_walfile_name(pg_current_wal_lsn()), 8)"
_RECEIVED = "SELECT max(write_lsn) FROM pg_stat_replication WHERE application_name = $1"


class Kinship(Enum):
    OWN = auto()
    INHERITED = auto()  # One that this cluster follows on from, as when it was restored from it.
    FOREIGN = auto()


class Source:
    history: History

    def __init__(self, url: str, connection: asyncpg.Connection) -> None:
        self.url, self._connection = url, connection

    async def kinship(self, series: Series) -> Kinship:
        cuts = await asyncio.to_thread(series.cuts)  # First, since another machine may be making more.
        for _, inherited in await self._rows(_KNOWN, series.name):
            if inherited:
                return Kinship.INHERITED
            if await self.has_seen(series, cuts):
                return Kinship.OWN
        return Kinship.FOREIGN

    async def has_seen(self, series: Series, cuts: Collection[Cut]) -> bool:
        """Whether this server made them, or a restore here read as far. Another copy of a series may go further."""
        for counted, _ in await self._rows(_KNOWN, series.name):
            lives = {"": counted}
            if named := [cut.life for cut in cuts if cut.life]:
                lives |= {row["life"]: row["cuts"] for row in await self._rows(_LIVES, series.name, named)}
            return all(cut.number <= lives.get(cut.life, 0) for cut in cuts)
        return False

    async def begin(self, series: Series) -> None:
        await self._rows(_BEGIN, series.name)

    async def inherit(self, series: Series) -> None:
        await follow_on({series: ()}, self._connection)

    async def cut(self, series: Series) -> Cut:
        """It returns once the standby has it, so no failover takes a cut back."""
        [(number, at, life, _)] = await self._rows(_CUT, series.name)
        [(position, timeline)] = await self._rows(_FLUSHED)
        if int(timeline, 16) != self.history[-1][0]:
            raise ConnectionError("The primary has begun another timeline.")
        return Cut(number, at, position, self.history, life)

    async def received_by(self, client: str) -> int:
        return int(await self._value(_RECEIVED, client) or 0)

    async def system(self) -> int:
        return int(await self._value("SELECT system_identifier FROM pg_control_system()")) % 2**64

    async def now(self) -> datetime:
        now: datetime = await self._value("SELECT now()")
        return now

    async def current_segment(self) -> int:
        return int(await self._value(_FLUSHED)) // SEGMENT

    async def segments(self) -> set[str]:
        return set(await self._value("SELECT array_agg(name) FROM pg_ls_waldir()"))

    async def tablespaces(self) -> set[str]:
        return {oid for (oid,) in await self._rows(_TABLESPACES)}

    async def confirm(self) -> None:
        """A timeline's number is given twice if its first primary dies before any commit. So one comes first."""
        await self._connection.execute(f"{_SESSION}; {_TABLE}; {FENCE}", timeout=_PATIENCE)

    async def read_history(self) -> None:
        [(_, timeline)] = await self._rows(_FLUSHED)
        text = await self._value("SELECT pg_read_file($1, true)", f"pg_wal/{timeline}.history")
        self.history = parse_history(int(timeline, 16), text or "")

    async def _value(self, statement: str, *arguments: object) -> Any:
        return (await self._rows(statement, *arguments))[0][0]

    async def _rows(self, statement: str, *arguments: object) -> list[asyncpg.Record]:
        return await self._connection.fetch(statement, *arguments, timeout=_PATIENCE)


async def follow_on(read: Mapping[Series, Collection[Cut]], admin: asyncpg.Connection) -> None:
    """The server writes to none of these series again, and has seen each as far as its cuts."""
    for series, cuts in read.items():
        await admin.execute(_INHERIT, series.name, timeout=_PATIENCE)
        for cut in cuts:
            await admin.execute(_READ, series.name, cut.life, cut.number, timeout=_PATIENCE)


@asynccontextmanager
async def primary(admin_url: str, *, confirmed: bool = True) -> AsyncIterator[Source]:
    async with connected(url := await tools.at_primary(admin_url)) as connection:
        source = Source(url, connection)
        if confirmed:
            await source.confirm()
        await source.read_history()
        yield source
