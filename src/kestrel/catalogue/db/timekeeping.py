"""Keeps the catalogue's clock going, and this process's `clock` in step with it. See docs/clocks.md."""

import math
from datetime import UTC, datetime, timedelta
from typing import NamedTuple, cast

import asyncpg

from kestrel.model.node import ALL_ROLES
from kestrel.model.timeline import Gap, Timeline, WallTime
from kestrel.net.clock import CellClock, steady

KEPT_EVERY = 2.0  # Seconds. The catalogue's clock stops after ten in which no process has kept it.
DRIFT = 1.001  # Sound clocks differ by less in their speeds.
LEAST_GAIN, LARGEST_GAIN = 1.0, 10.0  # Seconds. More at once means that this machine was frozen, steady clock and all.
_KEEP = """SELECT keep_time(), counted + time_counted(wall_clock() - reading), gained,
    extract(epoch FROM wall_clock())::float8 FROM clock"""
# PostgreSQL ends a deadlock, a long wait or a frozen caller's transaction at a time of day, which is now far off.
_END_TIMELESS = """SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE datname = current_database() AND (usename = current_user OR usename ~ '^kestrel_[0-9]+$')
        AND split_part(application_name, '@', 1) = ANY($1)
        AND xact_start > wall_clock() + interval '1 s' AND wait_event_type IN ('Lock', 'Client')"""
# It is the total, so a gain that several processes see counts once.
_REPORT = """UPDATE clock SET gained = $1 FROM set_config('synchronous_commit', 'off', true)
    WHERE gained < $1 AND EXISTS (SELECT FROM clock FOR UPDATE SKIP LOCKED) RETURNING true"""
_EPOCH, _MICROSECOND = datetime(2000, 1, 1, tzinfo=UTC), timedelta(microseconds=1)  # Of PostgreSQL's times.
_INFINITE = {2**63 - 1: datetime.max, -(2**63): datetime.min}  # As asyncpg has them.


class Reading(NamedTuple):
    """All that there is to a catalogue's clock."""

    moment: datetime
    wall: WallTime
    gaps: list[Gap]


class Keeper:
    """Also times the catalogue's clock by the steady one, which SQL lacks, and reports what it gains."""

    def __init__(self) -> None:
        self._lead = math.inf  # The least by which the time that it has rightly counted was ahead of the steady clock.
        self._origin = math.inf  # The server's time of day when the steady clock read zero, at the earliest.

    async def keep(self, connection: asyncpg.Connection, clock: CellClock) -> datetime:
        """Outside any transaction. Returns the catalogue's time."""
        asked = steady()
        [(now, counted, gained, wall)] = await connection.fetch(_KEEP)
        clock.note_catalogue(now, asked, answered := steady())
        if wall - asked < self._origin - LEAST_GAIN:  # It has been put back.
            await connection.execute(_END_TIMELESS, ALL_ROLES)
        self._origin = wall - answered
        rightly = (counted - gained).total_seconds()
        if (gain := min(rightly - answered * DRIFT - self._lead, LARGEST_GAIN)) > LEAST_GAIN:
            if await connection.fetchval(_REPORT, gained + timedelta(seconds=gain)):
                self._lead = rightly - gain - answered * DRIFT
        else:  # A gain may make up for what a step back has lost, but not for an outage.
            self._lead = min(self._lead, rightly - asked * DRIFT + 1.5 * KEPT_EVERY)
        return cast(datetime, now)


async def follow(connection: asyncpg.Connection, clock: CellClock) -> Timeline:
    clock.timeline = Timeline(await _gaps(connection))
    asked = steady()
    clock.note_catalogue(await connection.fetchval("SELECT catalogue_clock()"), asked, steady())
    return clock.timeline


async def mark_moments(connection: asyncpg.Connection, clock: CellClock) -> None:
    """Every moment that it reads then says by which cell's clock it is."""
    epoch = _EPOCH.replace(tzinfo=clock.zone)
    await connection.set_type_codec(
        "timestamptz",
        schema="pg_catalog",
        format="tuple",
        encoder=_encoded,
        decoder=lambda sent: _INFINITE.get(sent[0]) or epoch + _MICROSECOND * sent[0],
    )


def _encoded(moment: datetime) -> tuple[int]:
    if not moment.tzinfo:
        return ({end: number for number, end in _INFINITE.items()}[moment],)
    return ((moment - _EPOCH) // _MICROSECOND,)


async def read(connection: asyncpg.Connection) -> Reading:
    [(moment, wall)] = await connection.fetch("SELECT moment, reading FROM clock")
    return Reading(moment, wall, await _gaps(connection))


async def take_over(connection: asyncpg.Connection, other: Reading) -> None:
    """In a backup: the clock of the catalogue that went on from it, so that the stamps of both can be compared."""
    await connection.execute("UPDATE clock SET moment = $1, reading = $2", other.moment, other.wall)
    await connection.execute("DELETE FROM clock_gaps")
    await connection.execute(
        "INSERT INTO clock_gaps (moment, wall) SELECT * FROM unnest($1::timestamptz[], $2::timestamptz[])",
        [gap.moment for gap in other.gaps],
        [gap.wall for gap in other.gaps],
    )


async def _gaps(connection: asyncpg.Connection) -> list[Gap]:
    return [Gap(*row) for row in await connection.fetch("SELECT moment, wall FROM clock_gaps ORDER BY id")]
