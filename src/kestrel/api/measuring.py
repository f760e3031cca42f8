"""Takes the cluster's measures for `kestrel status`, the dashboard and the metrics."""

import asyncio
import time

from kestrel.catalogue.db.connections import for_everyone
from kestrel.catalogue.views import measures
from kestrel.model.measures import Measures, Survey
from kestrel.runner.context import Context

CHEAP = 0.1  # Seconds.
LONGEST_REUSE = 30.0


class Measurer:
    """Every open dashboard asks, so a survey that was costly is reused for ten times as long as it took."""

    def __init__(self, context: Context) -> None:
        self._db = context.db
        self._surveying = asyncio.Lock()
        self._survey, self._stale_at = Survey(), 0.0

    async def measure(self) -> Measures:
        asked = time.monotonic()
        async with self._surveying:
            if asked >= self._stale_at:
                started = time.monotonic()
                with for_everyone():
                    self._survey = await self._db.read(measures.survey)
                took = time.monotonic() - started
                self._stale_at = started + (0 if took < CHEAP else took + min(10 * took, LONGEST_REUSE))
        return await self._db.read(lambda tx: measures.take(tx, self._survey))
