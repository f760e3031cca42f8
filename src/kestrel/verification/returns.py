"""A store that was down may have lost power, and with it replicas that were listed before they had settled."""

from datetime import datetime, timedelta
from functools import partial

from kestrel.catalogue.audit import probes
from kestrel.decisions.files.consequences import may_lose_new_replicas
from kestrel.runner.context import Context

NOTICED_WITHIN = timedelta(minutes=2)  # Between an outage's start and its record, either way.


class Returns:
    def __init__(self, context: Context) -> None:
        self._db = context.db
        self._down_since: dict[int, datetime] = {}

    async def step(self) -> None:
        for store in list(self._db.grid.stores.values()):
            if not may_lose_new_replicas(store):
                continue
            if store.sick_reading_since and store.sick_writing_since:
                self._down_since.setdefault(store.id, max(store.sick_reading_since, store.sick_writing_since))
            elif since := self._down_since.get(store.id):
                start, end = since - store.settling - NOTICED_WITHIN, since + NOTICED_WITHIN
                await self._db.run(partial(probes.add_unsettled, store=store.id, start=start, end=end), long=True)
                del self._down_since[store.id]
