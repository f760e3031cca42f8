"""What is done about copies that do not fit: a cache gives up old replicas, and any other store is reported as full."""

import asyncio
from functools import partial

from kestrel.catalogue.copies import space
from kestrel.model.settings import DELETION_PAUSED
from kestrel.model.tasks import Later, Obstructed
from kestrel.model.transfers import Ticket
from kestrel.model.units import format_size
from kestrel.runner.context import Context

WAIT, LONGEST_WAIT = 0.5, 30.0


class Room:
    def __init__(self, context: Context) -> None:
        self._db = context.db
        self._wanted: dict[int, dict[int, int]] = {}  # By cache: the files that did not fit, and their sizes.
        self._hopeless: set[int] = set()  # Caches with nothing more to evict.
        self.wake = asyncio.Event()

    def ask(self, ticket: Ticket, file: int, size: int) -> Later:
        store = self._db.grid.stores[ticket.store]
        if store.cache and size <= (store.limit or 0):
            self._wanted.setdefault(store.id, {})[file] = size
            self.wake.set()
            if store.id not in self._hopeless:
                return Later(f"{store.name} is making room.", delay=WAIT, blamed=store.id)
        reason = f"{store.name} is full: it has no room for {format_size(size)} more."
        if store.cache and self._db.grid[DELETION_PAUSED]:
            reason += " It evicts nothing while deletion is paused."
        return Obstructed(reason, delay=min(LONGEST_WAIT, 1 + ticket.attempts / 3), blamed=store.id)

    async def make(self) -> None:
        wanted, self._wanted = self._wanted, {}
        for store, sizes in wanted.items():
            hopeful = await self._db.run(partial(space.make_room, store=store, wanted=sum(sizes.values())))
            (self._hopeless.discard if hopeful else self._hopeless.add)(store)
