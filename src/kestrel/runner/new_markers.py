"""Gets a store its marker. Whichever process needs it first does that, so that a new store can be used at once."""

import asyncio
from collections import defaultdict
from dataclasses import replace
from functools import partial

from kestrel.catalogue.cells import following, grid_changes
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import markers
from kestrel.decisions.stores.store_habits import is_redirector
from kestrel.model.errors import ServiceUnavailable, UnsupportedOperation
from kestrel.model.markers import MOUNT_SIGN, Roll, has_begun_claim, what_to_make
from kestrel.model.settings import RESTORED_AT
from kestrel.model.stores import Store
from kestrel.runner.notices import is_read_only, require_no_trial, serve_notices
from kestrel.storage.driver import Driver
from kestrel.storage.errors import Failure, OffMarker, StorageError


class NewMarkers:
    def __init__(self, db: Database) -> None:
        self._db = db
        self._turns: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._failures: dict[int, StorageError] = {}

    async def __call__(self, driver: Driver, store: Store) -> Store:
        """The store with its marker. Raises if it has none. Those who wait for a try share its failure."""
        earlier = self._failures.get(store.id)
        async with self._turns[store.id]:
            if (failure := self._failures.get(store.id)) and failure is not earlier:
                raise type(failure)(str(failure), store=store.id, kind=failure.kind)
            try:
                marked = await self._marked(driver, store)
                return replace(store, marker=marked.marker, marked_at=marked.marked_at, unmarked=marked.unmarked)
            except (ServiceUnavailable, UnsupportedOperation) as error:
                self._failures[store.id] = StorageError(error.message, store=store.id, kind=Failure.BUSY)
            except StorageError as error:
                self._failures[store.id] = error
            raise self._failures[store.id]

    async def _marked(self, driver: Driver, store: Store) -> Store:
        if not self._latest(store).marker:
            await self._hear_latest()  # Made again, it could land on a mount point that is bare by now.
        if not (store := self._latest(store)).marker:
            await self._look(driver, store)
            await self._db.refresh_grid()
        if not (store := self._latest(store)).marker:
            raise OffMarker(what_to_make(store), store=store.id, kind=Failure.OTHER)
        return store

    async def _hear_latest(self) -> None:
        if self._db.grid.cell:
            first = self._db.cell(0)
            await following.catch_up(self._db, first, await first.read(following.revision))
        await self._db.refresh_grid()

    async def _look(self, driver: Driver, store: Store) -> None:
        if not has_begun_claim(self._db.grid.stores.values()):
            await require_no_trial(self._db)
        awaited = replace(store, marker=store.next_marker)
        if is_redirector(store):
            roll = await driver.call_roll(awaited)
            if roll.shown:
                await self._claim(driver, awaited)
            if roll.shown or tuple(roll.lacking) != store.unmarked:
                await grid_changes.note(self._db, partial(_note_roll, store=store, roll=roll))
            return
        if not store.marked_by_site and store.may_be_bare:
            await driver.pass_marker_on(store, MOUNT_SIGN, store.next_marker or "")
        elif not store.marked_by_site:
            await driver.make_folder(store, store.next_marker or "")
        if await driver.has_marker(awaited):
            await self._claim(driver, awaited)
            await grid_changes.note(self._db, partial(markers.note_shown, store=store))

    async def _claim(self, driver: Driver, store: Store) -> None:
        """Another cluster may be deleting there. One that was never restored may read beside it."""
        try:
            if store.can_write or self._db.grid[RESTORED_AT]:
                await serve_notices(self._db, driver, store)
        except StorageError as error:
            if not is_read_only(store, error):
                raise

    def _latest(self, store: Store) -> Store:
        return self._db.grid.stores.get(store.id, store)


async def _note_roll(tx: Tx, store: Store, roll: Roll) -> None:
    await markers.note_servers(tx, store, roll)
    if roll.shown:
        await markers.note_shown(tx, store)
