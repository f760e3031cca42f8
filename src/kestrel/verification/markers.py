"""Gives each store a marker folder. It shows that the store has its mount, and that no other store is there."""

import asyncio
import logging
import secrets

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import stores
from kestrel.model.events import Event
from kestrel.model.files import File, Replica
from kestrel.model.stores import Store
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError

log = logging.getLogger(__name__)


async def mark_new_stores(context: Context) -> None:
    new = [store for store in context.db.grid.stores.values() if store.marker is None and store.can_write]
    made = [made for made in await asyncio.gather(*(_make(context, store) for store in new)) if made]

    async def save(tx: Tx) -> None:
        owners = {store.marker: store for store in tx.grid.stores.values()}
        rows = []
        for store, marker, neighbours in made:
            twin = next((owners[name] for name in neighbours if name in owners and owners[name].id != store.id), None)
            if twin:
                detail = f"It is the same storage as {twin.name}, so it is switched off."
                tx.events.append(Event("store.overlapping", store=store.id, detail=detail))
            owners[marker] = store
            rows.append((store.id, marker, twin is not None))
        await stores.set_markers(tx, rows)

    if made:
        await context.db.run(save)


async def _make(context: Context, store: Store) -> tuple[Store, str, list[str]] | None:
    marker = f".kestrel-{secrets.token_hex(8)}"
    try:
        await context.driver.make_folder(store, marker)
        return store, marker, [entry.name for entry in await context.driver.list_folder(store, "") or ()]
    except StorageError as error:
        log.info("%s has no marker folder yet: %s", store.name, error)
        return None


async def may_be_one_copy(context: Context, file: File, first: Replica, second: Replica) -> bool:
    """Whether two replicas could be the same bytes, because one store is another name for a folder of the other.

    Then one path ends with the other, which never happens between two paths that Kestrel wrote.
    """
    if not (first.path or second.path):
        return False
    grid, suspicious = context.db.grid, False
    for outer, inner in ((first, second), (second, first)):
        long, short = file.path(outer), file.path(inner)
        if outer.store != inner.store and f"/{long}".endswith(f"/{short}"):
            if marker := grid.stores[inner.store].marker:
                return await context.driver.has_folder(grid.stores[outer.store], long.removesuffix(short) + marker)
            suspicious = True
    return suspicious
