"""Recent traffic, reduced to what fits in a chart and a grid."""

import math
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import NamedTuple

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues.traffic import BUCKET, KEPT
from kestrel.decisions.reports.link_grid import Cell, groups, most_telling
from kestrel.model.errors import InvalidObject
from kestrel.model.sums import folded
from kestrel.model.units import format_duration

SQL = statements_beside(__file__)

MOST_POINTS = 120
MOST_ERRORS = 8


@dataclass(frozen=True, slots=True)
class Point:
    at: datetime
    files: int
    bytes: int
    failed: int


@dataclass(frozen=True, slots=True)
class FailingLink:
    source: str
    destination: str
    files: int
    failed: int
    error: str | None


@dataclass(frozen=True, slots=True)
class Traffic:
    step: float  # Seconds between points. The step that is still under way has no point.
    points: list[Point]
    sources: list[str]
    destinations: list[str]
    sick: list[str]  # The groups that hold a sick store. Its breaker has stopped the copies that would fail.
    links: list[Cell]
    left_out: int  # Cells beyond those rows and columns.
    errors: list[FailingLink]


class _Own(NamedTuple):
    """One cell's."""

    points: list[Point]
    links: list[Cell]
    errors: list[FailingLink]
    sick: set[str]


async def summary(db: Database, span: timedelta, source: str | None, destination: str | None, most: int) -> Traffic:
    if not timedelta(minutes=1) <= span <= KEPT:
        raise InvalidObject(f"Traffic is shown for 1 min to {format_duration(KEPT)}.")
    step = BUCKET * math.ceil(span / BUCKET / MOST_POINTS)

    async def read(tx: Tx) -> _Own:
        rows, columns = (groups(tx.grid.stores.values(), within, most) for within in (source, destination))
        chosen = span, list(rows) if source else None, list(columns) if destination else None
        grouping = (list(part) for named in (rows, columns) for part in (named.keys(), named.values()))
        ill = [store.id for store in tx.grid.stores.values() if store.sick]
        worst = None if tx.grid.cells else MOST_ERRORS  # The worst in all may not be among any cell's worst.
        return _Own(
            [Point(*row) for row in await tx.rows(SQL.recent + SQL.over_time, *chosen, step)],
            [Cell(*row) for row in await tx.rows(SQL.recent + SQL.by_group, *chosen, *grouping)],
            [FailingLink(*row) for row in await tx.rows(SQL.recent + SQL.failing, *chosen, worst, BUCKET)],
            {named[id_] for named in (rows, columns) for id_ in ill if id_ in named},
        )

    each = list((await db.everywhere(lambda cell: cell.read(read))).values())
    links = folded((one.links for one in each), "source destination", files=sum, bytes=sum, failed=sum)
    sources = most_telling(links, lambda link: link.source, most)
    destinations = most_telling(links, lambda link: link.destination, most)
    shown = [link for link in links if link.source in sources and link.destination in destinations]
    errors = await _worst(db, span, [one.errors for one in each]) if db.grid.cells else each[0].errors
    sick = sorted(set().union(*(one.sick for one in each)))
    points = _added([one.points for one in each])
    return Traffic(step.total_seconds(), points, sources, destinations, sick, shown, len(links) - len(shown), errors)


def _added(series: list[list[Point]]) -> list[Point]:
    """The cells' steps begin at different moments, so they are counted back from now."""
    steps = zip(*map(reversed, series), strict=False)
    return [folded([points], "", files=sum, bytes=sum, failed=sum)[0] for points in steps][::-1]


async def _worst(db: Database, span: timedelta, each: list[list[FailingLink]]) -> list[FailingLink]:
    """Of the links that fail in any cell, with their figures in all."""
    errors = {(link.source, link.destination): link.error for own in each for link in own}

    async def read(tx: Tx) -> list[FailingLink]:
        rows = await tx.rows(SQL.recent + SQL.on_links, span, None, None, *zip(*errors, strict=True))
        return [FailingLink(source, to, files, failed, errors[source, to]) for source, to, files, failed in rows]

    found = (await db.everywhere(lambda cell: cell.read(read))).values() if errors else ()
    links = folded(found, "source destination", files=sum, failed=sum)
    return sorted(links, key=lambda link: (-link.failed, link.source, link.destination))[:MOST_ERRORS]
