"""Keeps the catalogue's clock going, and this process's `clock` in step with it. See docs/clocks.md."""

from datetime import datetime
from typing import NamedTuple

import asyncpg

from kestrel.model.timeline import Gap, Timeline, WallTime
from kestrel.net.clock import clock, steady

KEPT_EVERY = 2.0  # Seconds. The catalogue's clock stops after ten in which no process has kept it.


class Reading(NamedTuple):
    """All that there is to a catalogue's clock."""

    moment: datetime
    wall: WallTime
    gaps: list[Gap]


async def keep(connection: asyncpg.Connection, *, own: bool = True) -> None:
    """Outside any transaction. A process goes by the clock of its `own` cell."""
    await (_note(connection, "SELECT keep_time()") if own else connection.execute("SELECT keep_time()"))


async def follow(connection: asyncpg.Connection, *, own: bool = True) -> Timeline:
    """Sets this process's `clock` by this catalogue's, if it is its `own`."""
    if not own:
        return Timeline(await _gaps(connection))
    clock.timeline = Timeline(await _gaps(connection))
    await _note(connection, "SELECT catalogue_clock()")
    return clock.timeline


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


async def _note(connection: asyncpg.Connection, statement: str) -> None:
    asked = steady()
    clock.note_catalogue(await connection.fetchval(statement), asked, steady())
