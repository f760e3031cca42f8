"""Whichever process is first to write to an XRootD cluster gives its data servers their marker beforehand."""

import asyncio
from collections import defaultdict
from functools import partial

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.grid import stores
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.stores import Store
from kestrel.storage.driver import Driver
from kestrel.storage.errors import Failure, StorageError


class FirstMarkers:
    def __init__(self, db: Database) -> None:
        self._db = db
        self._turns: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._failures: dict[int, StorageError] = {}

    async def __call__(self, driver: Driver, store: Store) -> Store:
        """The store, with servers on record if it is open for writing. Those who wait for a try share its failure."""
        earlier = self._failures.get(store.id)
        async with self._turns[store.id]:
            if (failure := self._failures.get(store.id)) and failure is not earlier:
                raise StorageError(str(failure), store=store.id, kind=failure.kind)
            try:
                return await self._mark(driver, store)
            except ServiceUnavailable as error:
                self._failures[store.id] = StorageError(error.message, store=store.id, kind=Failure.BUSY)
            except StorageError as error:
                self._failures[store.id] = error
            raise self._failures[store.id]

    async def _mark(self, driver: Driver, store: Store) -> Store:
        if self._is_due(store):
            roots = await driver.servers(store := self._latest(store))
            await self._db.refresh_grid()  # That took seconds, and another process may have come first.
            if self._is_due(store):
                roll = await driver.mark_first(store, roots)
                await self._db.run(partial(stores.note_servers, store=store, **roll._asdict()))
                await self._db.refresh_grid()
        if self._is_due(store):
            raise StorageError(f"{store.name} was changed while it got its marker.", store=store.id, kind=Failure.BUSY)
        return self._latest(store)

    def _is_due(self, store: Store) -> bool:
        latest = self._latest(store)
        return latest.can_write and not latest.marked_at

    def _latest(self, store: Store) -> Store:
        return self._db.grid.stores.get(store.id, store)
