"""Gives each store a marker folder. It shows that the store has its mount, and that no other store is there."""

import asyncio
import logging
import time
from collections.abc import Iterable
from functools import partial

from kestrel.catalogue.grid import stores
from kestrel.decisions.store_habits import is_redirector
from kestrel.model.files import DISCARDED, File, Replica
from kestrel.model.stores import Store
from kestrel.model.tasks import Later
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError
from kestrel.storage.markers import new_marker
from kestrel.verification.overlaps import ends_with, one_copy

log = logging.getLogger(__name__)

ROLL_EVERY, FIRST_RETRY = 60.0, 5.0  # Seconds.


async def mark_new_stores(context: Context) -> None:
    """But for XRootD clusters, which `RollCall` sees to."""
    known = context.db.grid.stores.values()
    new = [store for store in known if store.marker is None and store.can_write and not is_redirector(store)]
    if made := [made for made in await asyncio.gather(*(_make(context, store) for store in new)) if made]:
        await context.db.run(lambda tx: stores.set_markers(tx, made))


async def _make(context: Context, store: Store) -> tuple[int, str] | None:
    marker = new_marker()
    try:
        await context.driver.make_folder(store, marker)
        return store.id, marker
    except StorageError as error:
        log.info("%s has no marker folder yet: %s", store.name, error)
        return None


class RollCall:
    """Marks the data servers of each new XRootD cluster, and then records which of them show the marker."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._due: dict[tuple[int, str], float] = {}

    async def step(self) -> None:
        now, known = time.monotonic(), self._context.db.grid.stores.values()
        clusters = [store for store in known if is_redirector(store) and (store.can_write or store.marked_at)]
        await asyncio.gather(*(self._call(s) for s in clusters if self._due.get((s.id, s.url), now) <= now))

    async def _call(self, store: Store) -> None:
        context, rest = self._context, ROLL_EVERY
        try:
            if store.marked_at:
                roll = await context.driver.call_roll(store)
                if not set(roll.shown) <= set(store.marked_at) or tuple(roll.lacking) != store.unmarked:
                    await context.db.run(partial(stores.note_servers, store=store, **roll._asdict()))
            else:
                await context.first_markers(context.driver, store)
        except StorageError as error:
            log.info("%s does not show its marker on its data servers: %s", store.name, error)
            rest = ROLL_EVERY if store.marked_at else FIRST_RETRY
        self._due[store.id, store.url] = time.monotonic() + rest


async def require_own_bytes(context: Context, file: File, doomed: Replica, alike: Iterable[File]) -> None:
    """Raises unless its bytes differ from those of every good copy, of its file and of those with paths `alike`.

    Paths that Kestrel wrote always do. For others the markers must show it.
    """
    stores = context.db.grid.stores
    place = stores[doomed.store], file.path(doomed)
    twins = [one for one in alike if one.id != file.id and (one.bytes, one.adler32) == (file.bytes, file.adler32)]
    for owner, other in ((one, replica) for one in (file, *twins) for replica in one.replicas):
        if other.store == doomed.store or other.state in DISCARDED or not (doomed.path or other.path):
            continue
        store, path = stores[other.store], owner.path(other)
        if not (ends_with(path, place[1]) or ends_with(place[1], path)):
            continue
        if store.down or await one_copy(context.driver, place, (store, path)) is not False:
            raise Later(f"The copy of {owner.did} at {store.name} may lie on the same storage.", blamed=store.id)
