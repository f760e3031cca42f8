"""Finds the stores that send readers to plain http, since Rucio's client would follow them there."""

import asyncio
import logging
import random
import time
from functools import partial

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.copies import by_store, files
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import stores
from kestrel.decisions.stores.store_habits import habits_of, may_go_plain
from kestrel.model.files import File, Replica
from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError, WithoutTls

log = logging.getLogger(__name__)

EVERY = 60.0  # Seconds.
MENDED_AFTER = 3600.0  # Seconds of sound readings. A store may have pools of both kinds.
AT_ONCE = 16


async def note(context: Context, store: Store, *, plain: bool = True) -> None:
    if plain != bool(store.redirects_plain):
        await grid_changes.note(context.db, partial(stores.note_redirects, met=store, plain=plain))


class Watch:
    """Reads a byte of some replica at each disk that may redirect so. At tape that could start a recall."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._sound_since: dict[int, float] = {}
        self._turns = asyncio.Semaphore(AT_ONCE)

    async def step(self) -> None:
        await asyncio.gather(*map(self._try, filter(_is_watched, self._context.db.grid.stores.values())))

    async def _try(self, store: Store) -> None:
        async with self._turns:
            if not (found := await self._context.db.read(partial(_any_replica, store=store.id))):
                return
            file, replica = found
            try:
                served = await self._context.driver.sample(store, file.path(replica), file.bytes)
            except WithoutTls:
                self._sound_since.pop(store.id, None)
                return await note(self._context, store)
            except StorageError as error:
                return log.info("%s will be read again: %s", store.name, error)
        if not store.redirects_plain:
            self._sound_since.pop(store.id, None)
        elif served and time.monotonic() - self._sound_since.setdefault(store.id, time.monotonic()) >= MENDED_AFTER:
            await note(self._context, store, plain=False)


def _is_watched(store: Store) -> bool:
    suspect = store.redirects_plain or (habits_of(store).plain_data_servers and not may_go_plain(store))
    return bool(suspect) and not (store.tape or store.down) and store.readable(clock.now())


async def _any_replica(tx: Tx, store: int) -> tuple[File, Replica] | None:
    ids = await by_store.some_files(tx, store, random.random())
    known = (await files.look(tx, random.sample(ids, min(len(ids), 20)))).values()
    return next(((file, one) for file in known for one in file.available if one.store == store and file.bytes), None)
