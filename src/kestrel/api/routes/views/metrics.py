"""Metrics for Prometheus."""

import asyncio
import time

from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from kestrel.api.call import Call
from kestrel.api.monitoring import accounting, calls
from kestrel.api.monitoring.gauges import Gauges
from kestrel.api.monitoring.measuring import Measurer
from kestrel.api.table import Who, route
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.measures import Measures
from kestrel.net.server import Response
from kestrel.runner.context import Context

PATIENCE = 8.0  # Prometheus gives up after ten seconds.
FRESH = 1.0
LONGEST_REUSE = 15.0


class Exposition:
    """Anyone may ask, so an answer is reused for ten times as long as it took to make."""

    def __init__(self, context: Context) -> None:
        self._db = context.db
        self._making = asyncio.Lock()
        self._text, self._stale_at = b"", 0.0

    async def text(self, measurer: Measurer) -> bytes:
        async with self._making:
            if (started := time.monotonic()) >= self._stale_at:
                gauges = Gauges(
                    *await asyncio.gather(_measure(measurer), accounting.gauges(self._db), calls.metrics(self._db))
                )
                self._text = await asyncio.to_thread(generate_latest, gauges)
                now = time.monotonic()
                self._stale_at = now + min(max(FRESH, 10 * (now - started)), LONGEST_REUSE)
            return self._text


async def _measure(measurer: Measurer) -> Measures | None:
    try:
        return await asyncio.wait_for(measurer.measure(), PATIENCE)
    except (TimeoutError, ServiceUnavailable):
        return None


@route("GET", "/metrics", Who.PUBLIC, reply=str)
async def metrics(call: Call) -> Response:
    """The whole cluster's, whichever process answers. Only `metrics.names` makes them name accounts or scopes."""
    text = await call.shared(Exposition).text(call.shared(Measurer))
    return Response(body=text, headers={"Content-Type": CONTENT_TYPE_LATEST})
