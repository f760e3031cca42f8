"""Trips the breaker of a store that has slowed to a crawl, and resets it when the store is quick again.

Slow copies alone do not convict a store: the other end may be slow, or others may be using its link. It must also be
slow to answer a ping, which moves no data, and not only to this machine.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Collection
from datetime import timedelta
from functools import partial

from kestrel.catalogue.queues import health
from kestrel.catalogue.queues.health import Direction
from kestrel.decisions.scheduling.links import Links
from kestrel.decisions.traffic.breakers import CONVINCING
from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.runner.context import Context

log = logging.getLogger(__name__)

SPELL = 5.0  # Seconds. Stores report a copy's progress this often.
PING_EVERY = 1.0
NEW_NORMAL = timedelta(minutes=10)  # A store that stays slow for so long is then used for what it can do.


class SlowStores:
    def __init__(self, context: Context, links: Links) -> None:
        self._db, self._breakers, self._links = context.db, context.breakers, links
        self._slow_spells: Counter[int] = Counter()  # In a row, by store.
        self._prompt_pings: Counter[int] = Counter()

    async def judge(self) -> None:
        """Call it every SPELL. Only one direction trips, writing first, since with both the store would be down."""
        stores = self._db.grid.stores
        slowed = {
            id_: direction
            for direction, ids in zip((Direction.READING, Direction.WRITING), self._links.end_spell(), strict=True)
            for id_ in ids
            if id_ in stores and not health.tripped(stores[id_])
        }
        prompt = await asyncio.gather(*(self._breakers.is_prompt(stores[id_]) for id_ in slowed))
        guilty = [id_ for id_, innocent in zip(slowed, prompt, strict=True) if not innocent]
        self._slow_spells = Counter({id_: self._slow_spells[id_] + 1 for id_ in guilty})
        for id_ in guilty:
            if self._slow_spells[id_] >= CONVINCING and not await self._breakers.is_prompt_elsewhere(stores[id_]):
                log.warning("%s is sick: %s", stores[id_].name, health.CRAWLING)
                await self._db.run(partial(health.trip_alone, id_=id_, direction=slowed[id_], sickness=health.CRAWLING))
                await self._db.refresh_grid()

    async def watch(self, leased: Collection[int]) -> None:
        crawling = [store for store in self._db.grid.stores.values() if health.crawls(store)]
        for store in crawling:  # Else one that stays slow would trip again at once.
            self._links.forget_throughput(store.id)
        await asyncio.gather(*(self._probe(store) for store in crawling if store.id in leased))

    async def _probe(self, store: Store) -> None:
        streak = self._prompt_pings.pop(store.id, 0) + 1 if await self._breakers.is_prompt(store) else 0
        since = store.sick_writing_since or store.sick_reading_since
        if streak >= CONVINCING or (since and clock.now() - since > NEW_NORMAL):
            await self._db.run(partial(health.reset, id_=store.id, direction=health.tripped(store)))
            await self._db.refresh_grid()
        else:
            self._prompt_pings[store.id] = streak
