"""Asks a store whether a replica is what the catalogue says. An unreachable store raises; it never gives a verdict."""

import asyncio

from kestrel.catalogue.audit import lost_files
from kestrel.model.files import File, Replica
from kestrel.model.stores import Store
from kestrel.model.tasks import Later
from kestrel.runner.context import Context
from kestrel.storage.driver import Facts

MISSING = "the store does not have it"
NEIGHBOURS = 10  # Replicas that are asked for at a store that has no marker, as one that was never writable.


async def fault_of(context: Context, file: File, replica: Replica, *, read: bool = False) -> str | None:
    """What is wrong with the replica, or None. Stores cache checksums, so only `read` finds rot."""
    store, path = context.db.grid.stores[replica.store], file.path(replica)
    facts = await (context.driver.read_facts(store, path) if read else context.driver.stat(store, path, file.bytes))
    return difference(Facts(file.bytes, file.adler32), facts)


def difference(wanted: Facts, facts: Facts | None) -> str | None:
    if facts is None:
        return MISSING
    if facts != wanted:
        return (
            f"the store has {facts.bytes} bytes with adler32 {facts.adler32:08x}, "
            f"not {wanted.bytes} bytes with {wanted.adler32:08x}"
        )
    return None


async def require_sound(context: Context, store: Store, missing: int) -> None:
    """Call it before believing "not found" of a file: a store that has lost its mount says that of everything."""
    if store.marker:
        if not await context.driver.has_folder(store, store.marker):
            raise Later(f"{store.name} lacks its marker folder, so it may have lost its mount.", blamed=store.id)
        return
    paths = await context.db.peek(lambda tx: lost_files.neighbours(tx, store, missing, NEIGHBOURS))
    if not any(await asyncio.gather(*(context.driver.describe(store, path) for path in paths))):
        raise Later(f"{store.name} shows none of its other files, so it may have lost its mount.", blamed=store.id)
