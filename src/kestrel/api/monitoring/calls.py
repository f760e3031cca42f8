"""Counters and histograms of calls. Each process adds its own to the catalogue, so any of them shows those of all."""

import asyncio
import logging
import math
import time
from bisect import bisect_left
from collections import Counter, defaultdict
from contextlib import suppress

from prometheus_client.core import CounterMetricFamily, HistogramMetricFamily, Metric

from kestrel.api.table import all_routes
from kestrel.catalogue.db.connections import for_everyone
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.outbox import Outbox
from kestrel.catalogue.views import call_counts
from kestrel.catalogue.views.call_counts import Count, Kind
from kestrel.model.errors import ServiceUnavailable, TookTooLong
from kestrel.net.server import Request

log = logging.getLogger(__name__)

BOUNDS = 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0, math.inf  # Seconds.
EVERY = 5.0
SLOW = 10.0
PATIENCE = 4.0  # Of the metrics, for these.


class CallCounts:
    def __init__(self, db: Database) -> None:
        self._db = db
        self._box = Outbox[dict[Kind, list[float]]](dict, call_counts.add)
        self._logged_at = -math.inf

    def note(self, request: Request, status: int, listed: bool) -> None:
        """As its answer begins, or its client hangs up."""
        took = time.monotonic() - request.began
        kind = request.label or "unknown", status, listed, BOUNDS[bisect_left(BOUNDS, took)]
        if sums := self._box.gathered.get(kind):
            sums[0] += 1
            sums[1] += took
        else:
            self._box.gathered[kind] = [1, took]
        if (status > 500 or took > SLOW) and request.began + took > self._logged_at + 1:  # A flood must not fill it.
            self._logged_at = request.began + took
            log.info("call %s, %s, got %d after %.3f s", request.id, kind[0], status, took)

    async def keep_telling(self) -> None:
        while True:
            await asyncio.sleep(EVERY)
            await self.tell()

    async def tell(self) -> None:
        try:
            with suppress(ServiceUnavailable, TookTooLong):
                await self._box.send(self._db)
        except Exception:
            log.exception("the counts of calls could not be recorded")


async def metrics(db: Database) -> list[Metric]:
    """None while the catalogue is away. A zero would pass for a counter's reset."""
    with suppress(TimeoutError, ServiceUnavailable, TookTooLong), for_everyone():
        return _families(await asyncio.wait_for(db.read(call_counts.read), PATIENCE))
    return []


def _families(counts: list[Count]) -> list[Metric]:
    answers, listed, seconds = Counter[tuple[str, str]](), Counter[str](), defaultdict[str, float](float)
    buckets: dict[str, Counter[float]] = defaultdict(Counter)
    answers.update({(route.label, "500"): 0 for route in all_routes()})  # A new series shows no increase.
    for one in counts:
        answers[one.route, str(one.status)] += one.calls
        listed[one.route] += one.calls * one.listed
        seconds[one.route] += one.seconds
        buckets[one.route][one.within] += one.calls
    calls = CounterMetricFamily("kestrel_api_calls", "Answered, or 499: given up.", labels=["route", "status"])
    for labels, count in answers.items():
        calls.add_metric(labels, count)
    in_lists = CounterMetricFamily("kestrel_api_listed_calls", "Those that were answered in lists.", labels=["route"])
    for route, count in (+listed).items():
        in_lists.add_metric([route], count)
    times = HistogramMetricFamily("kestrel_api_call_seconds", "Until the answer began.", labels=["route"])
    for route, own in buckets.items():
        below = [
            (str(bound).replace("inf", "+Inf"), sum(n for within, n in own.items() if within <= bound))
            for bound in BOUNDS
        ]
        times.add_metric([route], below, seconds[route])
    return [calls, in_lists, times]
