"""Takes the cluster's measures for `kestrel status`, the dashboard and the metrics."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from dataclasses import replace
from functools import cache, partial
from typing import TypeVar

from kestrel.catalogue.db.connections import for_everyone
from kestrel.catalogue.db.database import side_by_side
from kestrel.catalogue.views import measures, summing
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.measures import Measures, Survey
from kestrel.runner.context import Context

CHEAP = 0.1  # Seconds.
LONGEST_REUSE = 30.0
LOOK_EVERY, LOOKS = 0.25, 8  # A cell is left out once it has been found silent so often in a row.

T = TypeVar("T")


class Measurer:
    """It needs cell 0. It waits for another that is slow, and goes on without one that is silent."""

    def __init__(self, context: Context) -> None:
        self._db = db = context.db
        self._survey_of = cache(lambda cell: _Reused(partial(db.cell(cell).read, measures.survey)))
        self._survey_of_all = _Reused(partial(measures.survey_all, db))

    async def measure(self) -> Measures:
        first = await self._take(0)
        if not (cells := [cell for cell in first.grid.cells if cell]):
            return first
        with for_everyone():
            others, joint = await asyncio.gather(
                side_by_side(self._unless_silent([cell], self._take(cell)) for cell in cells),
                self._unless_silent(cells, self._survey_of_all.get()),
            )
        if all(others) and not joint:  # A cell was silent for a moment.
            joint = await self._survey_of_all.get()
        summed = summing.measures(first, dict(zip(cells, others, strict=True)), joint or Survey())
        return replace(summed, closed=[cell for cell in summed.silent if self._db.cell(cell).pool.awaits_restore])

    async def _take(self, cell: int) -> Measures:
        survey = await self._survey_of(cell).get()
        return await self._db.cell(cell).read(lambda tx: measures.take(tx, survey))

    async def _unless_silent(self, cells: list[int], needing_them: Awaitable[T]) -> T | None:
        reading, silent = asyncio.ensure_future(needing_them), 0
        try:
            while not reading.done() and silent < LOOKS:
                await asyncio.wait([reading], timeout=LOOK_EVERY)
                silent = silent + 1 if any(self._db.cell(cell).silent for cell in cells) else 0
            return reading.result() if reading.done() else None
        except ServiceUnavailable:
            return None
        finally:
            reading.cancel()


class _Reused:
    """Every open dashboard asks, so a survey that was costly is reused for ten times as long as it took."""

    def __init__(self, read: Callable[[], Awaitable[Survey]]) -> None:
        self._read = read
        self._surveying = asyncio.Lock()
        self._survey, self._stale_at = Survey(), 0.0

    async def get(self) -> Survey:
        asked = time.monotonic()
        async with self._surveying:
            if asked >= self._stale_at:
                started = time.monotonic()
                with for_everyone():
                    self._survey = await self._read()
                took = time.monotonic() - started
                self._stale_at = started + (0 if took < CHEAP else took + min(10 * took, LONGEST_REUSE))
        return self._survey
