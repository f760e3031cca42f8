"""Takes the cluster's measures for `kestrel status`, the dashboard and the metrics."""

import asyncio
import time
from functools import cache

from kestrel.catalogue.db.connections import for_everyone
from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.views import measures, summing
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.measures import Measures, Survey
from kestrel.runner.context import Context

CHEAP = 0.1  # Seconds.
LONGEST_REUSE = 30.0
LOOK_EVERY, LOOKS = 0.25, 8  # A cell is left out once it has been found silent so often in a row.


class Measurer:
    """It needs cell 0. It waits for another that is slow, and goes on without one that is silent."""

    def __init__(self, context: Context) -> None:
        self._db = context.db
        self._of = cache(lambda cell: _OfCell(context.db.cell(cell)))

    async def measure(self) -> Measures:
        first, others = await asyncio.gather(self._of(0).measure(), self._others())
        if first.grid.cells.keys() - {0, *others}:  # One has just joined.
            others = await self._others()
        return summing.measures(first, others)

    async def _others(self) -> dict[int, Measures | None]:
        cells = [cell for cell in self._db.grid.cells if cell]
        with for_everyone():
            return dict(zip(cells, await side_by_side(map(self._unless_silent, cells)), strict=True))

    async def _unless_silent(self, cell: int) -> Measures | None:
        reading, silent = asyncio.create_task(self._of(cell).measure()), 0
        try:
            while not reading.done() and silent < LOOKS:
                await asyncio.wait([reading], timeout=LOOK_EVERY)
                silent = silent + 1 if self._db.cell(cell).silent else 0
            return reading.result() if reading.done() else None
        except ServiceUnavailable:
            return None
        finally:
            reading.cancel()


class _OfCell:
    """Every open dashboard asks, so a survey that was costly is reused for ten times as long as it took."""

    def __init__(self, db: Database) -> None:
        self._db = db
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
