"""Keeps a cluster from deleting anywhere once a restored one has claimed its stores. See journal/markers.md.

The successor leaves a notice for each marker that it replaces. It cannot reach a store that its backup lacks, so a
notice at any store counts for all.
"""

import asyncio
import time
from contextlib import suppress
from contextvars import Context
from functools import partial
from math import inf

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import pausing
from kestrel.model.errors import KestrelError
from kestrel.model.markers import SEEN_FOR, notice_for, who_replaced
from kestrel.model.settings import DELETION_PAUSED
from kestrel.model.stores import Store, StoreKind
from kestrel.net.clock import clock
from kestrel.storage.driver import Driver
from kestrel.storage.errors import Failure, StorageError

PATIENCE = 2.0  # Seconds for which a silent store holds up deletion at the others. A later answer still counts.
_MOST_SERVERS = 3  # Of a cluster. Its redirector would hold the request for a missing name, and remember it for hours.

_Place = tuple[int, str, str]  # A store, its marker, and a data server's root if it has those.


class Successors:
    def __init__(self, db: Database, driver: Driver) -> None:
        self._db, self._driver = db, driver
        self._noticed: set[_Place] = set()
        self._found_anything: set[_Place] = set()
        self._looks: dict[_Place, asyncio.Task[None]] = {}
        self._round: asyncio.Task[None] | None = None
        self._asked_at = -inf  # When the last round began that is over.

    def close(self) -> None:
        for task in filter(None, (self._round, *self._looks.values())):
            task.cancel()

    async def require_none(self) -> None:
        """Before a deletion. While deletions go on, the stores are asked again before any has to wait for that."""
        age = time.monotonic() - self._asked_at
        if age > SEEN_FOR / 2 and (not self._round or self._round.done()):
            self._round = asyncio.create_task(self._ask_all(), context=Context())
        if age > SEEN_FOR and self._round:
            await asyncio.shield(self._round)
        for id_, marker, _ in self._noticed:
            if (store := self._db.grid.stores.get(id_)) and store.marker == marker:
                raise StorageError(who_replaced(store), store=None, kind=Failure.BUSY)

    async def _ask_all(self) -> None:
        began = time.monotonic()
        for store in self._db.grid.stores.values():
            if store.marker and store.in_use and not any(one.covers(clock.wall()) for one in store.downtimes):
                for place in ((store.id, store.marker, server) for server in _servers(store)):
                    if place not in self._looks:
                        self._looks[place] = asyncio.create_task(self._look(store, place))
        if self._looks:
            await asyncio.wait(self._looks.values(), timeout=PATIENCE)
        self._asked_at = began

    async def _look(self, store: Store, place: _Place) -> None:
        try:
            with suppress(StorageError, KestrelError):  # The next round tries again.
                if await self._shows_notice(store, place):
                    self._noticed.add(place)
                    await grid_changes.note(self._db, partial(_stand_down, store=store))
                else:
                    self._noticed.discard(place)
        finally:
            del self._looks[place]

    async def _shows_notice(self, store: Store, place: _Place) -> bool:
        """A store that finds any name shows nothing by finding this one."""
        _, marker, server = place
        find = partial(self._driver.describe, store, server=server)
        if not await find(notice_for(marker)):
            return False
        if place not in self._found_anything:
            self._noticed.add(place)  # Deletion waits for the other answers.
        if await find(f"{marker}-never-made"):
            self._found_anything.add(place)
            return False
        return bool(await find(notice_for(marker)))  # It may have come to its senses in between.


def _servers(store: Store) -> list[str]:
    if store.kind is not StoreKind.XROOTD_CLUSTER or not store.marked_at:
        return [""]
    marked = sorted(store.marked_at, key=lambda url: (url in store.unmarked, url))
    return [url.rpartition("/")[0] + "/" for url in marked[:_MOST_SERVERS]]


async def _stand_down(tx: Tx, store: Store) -> None:
    """Unless the marker has changed meanwhile: the notice is then this cluster's own."""
    now = tx.grid.stores.get(store.id)
    if now and now.marker == store.marker and not tx.grid[DELETION_PAUSED]:
        await pausing.pause(tx, who_replaced(store))
