"""Reads the stores' own reports of their free space."""

import asyncio
import time
from functools import partial

from kestrel.catalogue.grid import space_reports
from kestrel.catalogue.grid.space_reports import Reading
from kestrel.model.settings import SPACE_EVERY
from kestrel.model.stores import Store
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError


class SpaceWatch:
    """All stores are asked in one round, since every process reloads the grid after each change to it."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._asked: set[object] = set()
        self._asked_at = 0.0

    async def step(self) -> None:
        grid, began = self._context.db.grid, time.monotonic()
        reporting = [store for store in grid.stores.values() if store.url and self._context.driver.reports_space(store)]
        sources: set[object] = {(store.id, store.report_source) for store in reporting}
        if reporting and (not sources <= self._asked or began - self._asked_at >= grid[SPACE_EVERY].total_seconds()):
            readings = await asyncio.gather(*map(self._read, reporting))
            if news := [one for one in readings if any((*one[1:], one.store.reported_at, one.store.report_problem))]:
                ours = await self._context.db.read(partial(space_reports.on_disk, ids=[one.store.id for one in news]))
                await self._context.db.run(partial(space_reports.note, readings=news, ours=ours))
            self._asked_at = began
        self._asked = sources

    async def _read(self, store: Store) -> Reading:
        try:
            return Reading(store, await self._context.driver.free_space(store))
        except StorageError as error:
            return Reading(store, None, str(error))
