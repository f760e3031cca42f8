"""Today's accounts as Prometheus gauges."""

import asyncio
from collections.abc import Iterator
from contextlib import suppress
from datetime import UTC, date

from prometheus_client.core import GaugeMetricFamily, Metric

from kestrel.catalogue.accounting import reports
from kestrel.catalogue.db.connections import for_everyone
from kestrel.catalogue.db.database import Database
from kestrel.model.accounting import ARROW, Holder, Series, last_days
from kestrel.model.errors import ServiceUnavailable, TookTooLong
from kestrel.model.settings import METRICS_NAMES
from kestrel.net.clock import clock

PATIENCE = 4.0
MOST_LINKS, MOST_ACTIVITIES = 500, 100
_CARRIED = {
    "files": ("copies_today", "Verified copies since midnight UTC."),
    "bytes": ("copied_bytes_today", "Their bytes."),
    "failed": ("failed_copies_today", "Failed attempts since midnight UTC."),
}
_HELD = {"files": ("files", "Its replicas, as `kestrel usage` counts them."), "bytes": ("bytes", "Their size.")}
_NAMED: tuple[Holder, ...] = ("account", "scope")


def days_up_to_today(count: int, series: int = 1) -> list[date]:
    return last_days(clock.wall().astimezone(UTC).date(), count, series)


async def gauges(db: Database) -> list[Metric]:
    """Those that cannot be had from all cells in time have no samples."""
    found: dict[str, list[Series]] = {kind: [] for kind in ("activity", "link", *_NAMED)}
    if not any(db.cell(cell).silent for cell in db.grid.cells):
        with for_everyone(), suppress(TimeoutError, ServiceUnavailable, TookTooLong):
            async with asyncio.timeout(PATIENCE):
                await _read(db, found)
    return [family for kind, series in found.items() for family in _families(kind, series)]


async def _read(db: Database, found: dict[str, list[Series]]) -> None:
    today, all_ = days_up_to_today(1), reports.Copies()
    found["activity"] = (await reports.traffic(db, "activity", today, MOST_ACTIVITIES, all_)).series
    found["link"] = (links := await reports.traffic(db, "link", today, MOST_LINKS, all_)).series
    if links.more:
        found["link"] += (await reports.traffic(db, "link", today, MOST_LINKS, all_, by_failures=True)).series
    for kind in _NAMED if (most := db.grid[METRICS_NAMES]) else ():
        found[kind] = (await reports.usage(db, kind, today, most)).series


def _families(kind: str, series: list[Series]) -> Iterator[Metric]:
    labels = ["source", "destination"] if kind == "link" else [kind]
    for field, (ending, meaning) in (_HELD if kind in _NAMED else _CARRIED).items():
        family = GaugeMetricFamily(f"kestrel_{kind}_{ending}", meaning, labels=labels)
        for name, value in {one.name: getattr(one, field)[-1] for one in series}.items():
            family.add_metric(name.split(ARROW) if kind == "link" else [name], value)
        yield family
