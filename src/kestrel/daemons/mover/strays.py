"""Bytes that a mover wrote after another had given the path up and had it cleaned, as when the first was paused."""

from contextlib import suppress

from kestrel.catalogue.copies import files
from kestrel.catalogue.lifecycle import late_bytes
from kestrel.model.files import File, Replica
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError


async def hand_to_reaper(context: Context, file: File, attempt: Replica) -> None:
    """For an attempt that was no longer open when its copy ended. What this misses is left to the sweeper.

    The store is asked after the catalogue, so bytes that it shows came after the path's deletion.
    """
    latest = (await context.db.read(lambda tx: files.look(tx, [file.id]))).get(file.id)
    store = context.db.grid.stores.get(attempt.store)
    if store and latest and all(replica.incarnation != attempt.incarnation for replica in latest.replicas):
        with suppress(StorageError):
            if await context.driver.stat(store, file.path(attempt), file.bytes):
                await context.db.run(lambda tx: late_bytes.hand_over(tx, store.id, [file.path(attempt)]))
