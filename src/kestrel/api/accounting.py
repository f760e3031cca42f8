"""Today's accounts as Prometheus gauges."""

import asyncio
from collections.abc import Iterator
from datetime import UTC, date

from prometheus_client.core import GaugeMetricFamily, Metric

from kestrel.catalogue.accounting import reports
from kestrel.catalogue.db.connections import for_everyone
from kestrel.catalogue.db.database import Database
from kestrel.model.accounting import ARROW, Holder, Report, last_days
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
    """Those that cannot be had from all cells in time are left out."""
    found: list[Metric] = []
    if any(db.cell(cell).silent for cell in db.grid.cells):
        return found
    today, all_ = days_up_to_today(1), reports.Copies()
    try:
        with for_everyone():
            async with asyncio.timeout(PATIENCE):
                found += _families("activity", await reports.traffic(db, "activity", today, MOST_ACTIVITIES, all_))
                links = await reports.traffic(db, "link", today, MOST_LINKS, all_)
                if links.more:
                    links.series += (
                        await reports.traffic(db, "link", today, MOST_LINKS, all_, by_failures=True)
                    ).series
                found += _families("link", links)
                for kind in _NAMED if (most := db.grid[METRICS_NAMES]) else ():
                    found += _families(kind, await reports.usage(db, kind, today, most))
    except (TimeoutError, ServiceUnavailable, TookTooLong):
        pass
    return found


def _families(kind: str, report: Report) -> Iterator[Metric]:
    labels = ["source", "destination"] if kind == "link" else [kind]
    for field, (ending, meaning) in (_HELD if kind in _NAMED else _CARRIED).items():
        family = GaugeMetricFamily(f"kestrel_{kind}_{ending}", meaning, labels=labels)
        for name, value in {one.name: getattr(one, field)[-1] for one in report.series}.items():
            family.add_metric(name.split(ARROW) if kind == "link" else [name], value)
        yield family
