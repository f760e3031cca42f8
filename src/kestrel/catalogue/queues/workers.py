"""Heartbeats. They only divide work: no promise rests on a worker being really dead."""

import time
from collections.abc import Mapping
from typing import NamedTuple

import msgspec

import kestrel
from kestrel.catalogue.db.migrate import MIGRATIONS
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.traffic.sightings import Report, Sighting
from kestrel.model.timeline import WallTime
from kestrel.net.clock import clock, median_skew, steady

SQL = statements_beside(__file__)

BEAT = 0.5
SILENCE = 3.0  # After this many seconds without a beat, a worker's tasks go to others.
_RELEASE = kestrel.__version__, MIGRATIONS[-1].stem
_SIGHTINGS = msgspec.json.Decoder(dict[int, Sighting])


class Pulse(NamedTuple):
    latest_event: int | None
    wall: WallTime
    worst_arrears: dict[int, int]  # Of any live worker.
    reports: dict[int, Report]  # Of every live mover, and of any other worker that doubts a store.
    cores: float  # That all live workers use.
    grid_version: int


async def beat(
    tx: Tx,
    worker: int,
    role: str,
    host: str,
    pid: int,
    arrears: dict[int, int],
    sightings: Mapping[int, Sighting] | None = None,
    busy: float = 0.0,
    failing: Mapping[str, str] | None = None,
    *,
    own: bool = True,
    rates: tuple[float, float, float] = (0, 0, 0),
) -> Pulse:
    """In the process's `own` cell, it also sets the time of day of its `clock`."""
    asked, own_time = steady(), time.time()  # noqa: TID251 (this machine's vote)
    [(latest_event, now, worst, reports, skews, cores, version)] = await tx.rows(
        SQL.beat,
        worker,
        role,
        host,
        pid,
        arrears,
        SILENCE,
        sightings or {},
        own_time,
        busy,
        failing or {},
        *rates,
        *_RELEASE,
    )
    if own:
        clock.note(now.timestamp() + median_skew(skews), asked, steady())
    by_worker = {id_: Report(is_mover, _SIGHTINGS.decode(seen)) for id_, is_mover, seen in reports}
    return Pulse(latest_event, now, dict(worst), by_worker, cores, version)


async def neighbours(tx: Tx, role: str, host: str) -> dict[int, int]:
    """Each worker's process id."""
    return {row["id"]: row["pid"] for row in await tx.rows(SQL.neighbours, role, host)}


async def leave(tx: Tx, worker: int) -> None:
    await tx.execute(SQL.leave, worker)


async def forget_silent(tx: Tx) -> None:
    await tx.execute(SQL.forget_silent, SILENCE)
