"""Gives each store a marker folder. It shows that the store has its mount, and that no other store is there."""

import asyncio
import logging
import secrets

from kestrel.catalogue.grid import stores
from kestrel.model.files import File, Replica
from kestrel.model.stores import Store
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError
from kestrel.verification.overlaps import one_copy

log = logging.getLogger(__name__)


async def mark_new_stores(context: Context) -> None:
    new = [store for store in context.db.grid.stores.values() if store.marker is None and store.can_write]
    if made := [made for made in await asyncio.gather(*(_make(context, store) for store in new)) if made]:
        await context.db.run(lambda tx: stores.set_markers(tx, made))


async def _make(context: Context, store: Store) -> tuple[int, str] | None:
    marker = f".kestrel-{secrets.token_hex(8)}"
    try:
        await context.driver.make_folder(store, marker)
        return store.id, marker
    except StorageError as error:
        log.info("%s has no marker folder yet: %s", store.name, error)
        return None


async def may_be_one_copy(context: Context, file: File, first: Replica, second: Replica) -> bool:
    """Unless the markers show that the two are different bytes. Paths that Kestrel wrote always are."""
    if not (first.path or second.path):
        return False
    places = ((context.db.grid.stores[replica.store], file.path(replica)) for replica in (first, second))
    return await one_copy(context.driver, *places) is not False
