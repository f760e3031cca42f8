"""Looks at loose paths until nobody can write them, and has whatever lands there deleted."""

import asyncio
import logging
from collections import defaultdict
from functools import partial

from kestrel.catalogue.copies import loose_paths, paths
from kestrel.catalogue.copies.loose_paths import Loose
from kestrel.catalogue.copies.twins import Doomed
from kestrel.catalogue.lifecycle import late_bytes
from kestrel.model.stores import Store
from kestrel.model.timeline import WallTime
from kestrel.runner.context import Context
from kestrel.storage.driver import Driver, Node
from kestrel.storage.errors import StorageError
from kestrel.verification.last_look import Fate, Judged, LastLook

log = logging.getLogger(__name__)

AT_ONCE = 500


async def sweep(context: Context) -> bool:
    """Returns whether more may be due."""
    if context.db.grid.protected:  # A backfill may yet take some of them away.
        return False
    due = await context.db.peek(partial(loose_paths.take, most=AT_ONCE))
    by_store = defaultdict(list)
    for loose in due:
        by_store[loose.store].append(loose)
    stores = context.db.grid.stores
    await asyncio.gather(*(_sweep_store(context, stores[id_], some) for id_, some in by_store.items() if id_ in stores))
    return len(due) == AT_ONCE


async def _look(driver: Driver, store: Store, path: str) -> Node | None:
    async with driver.mounted(store):
        return await driver.describe(store, path)


async def delete_unlisted(context: Context, store: Store, path: str, size: int, expires: WallTime) -> Fate:
    """For a path that Kestrel gave out, and has claimed for deletion."""
    judged = Judged(Doomed(store.id, path, size, None), ours=True, open_to_client=True)
    return (await LastLook(context).delete(judged, expires.timestamp())).fate


async def _sweep_store(context: Context, store: Store, due: list[Loose]) -> None:
    """The store is asked after the catalogue, so bytes that it shows came after the path's deletion."""
    db, driver = context.db, context.driver
    if store.down or not store.readable(due[0].seen_at):
        return
    used = await db.read(lambda tx: paths.in_use(tx, store.id, [loose.path for loose in due]))
    due = [loose for loose in due if loose.path not in used]
    try:
        # One that the store refuses holds up no other.
        nodes = await asyncio.gather(*(_look(driver, store, loose.path) for loose in due), return_exceptions=True)
        found = {loose.path: node for loose, node in zip(due, nodes, strict=True) if isinstance(node, Node)}
        empty = [loose for loose, node in zip(due, nodes, strict=True) if node is None and not store.lost_markers]
        await db.run(lambda tx: loose_paths.end(tx, empty))
        if found:
            hollow = {path for path, node in found.items() if node.bytes == 0}
            fileless, expires = await db.run(lambda tx: late_bytes.hand_over(tx, store.id, found, hollow))
            for path in fileless:
                await delete_unlisted(context, store, path, found[path].bytes or 0, expires)
    except StorageError as error:
        log.info("the loose paths of %s will be looked at again: %s", store.name, error)
