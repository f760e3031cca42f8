"""Finds the unregistered writes that a registration may be about."""

import asyncio
from functools import partial

from kestrel.api.batching.merging import for_each
from kestrel.api.call import Call
from kestrel.api.cells import name_cells
from kestrel.api.uploads.claims import PATIENCE
from kestrel.catalogue.lifecycle import early_paths
from kestrel.catalogue.lifecycle.early_paths import Unregistered
from kestrel.catalogue.lifecycle.uploads import Upload
from kestrel.model.errors import FileConsistencyMismatch, KestrelError
from kestrel.model.stores import Store
from kestrel.storage.errors import StorageError
from kestrel.verification.early_bytes import node_at


def not_as_stated(upload: Upload, why: str) -> KestrelError:
    return FileConsistencyMismatch(
        f"What was written for {upload.did} at {upload.store} is not what is stated, and stays there. {why} "
        "Correct the figures, or upload it again."
    )


async def sources_for(call: Call, store: Store, upload: Upload) -> tuple[list[Unregistered], KestrelError | None]:
    """Those of its size, and then those of which the store does not say. Also the refusal that the others deserve."""
    cell = (await name_cells.locate(call, [upload.did])).get(upload.did, 0)
    written = await call.read(partial(early_paths.of_name, did=upload.did, store=store.id), at=cell)
    sizes: dict[Unregistered, int | None] = {}

    async def look(one: Unregistered) -> None:
        try:
            node = await asyncio.wait_for(node_at(call.context, store, one), PATIENCE)
        except (StorageError, TimeoutError):
            return
        sizes[one] = node.bytes if node else None

    if written and not (store.down or call.context.breakers.misses(store.id)):
        call.stand_aside()
        await for_each(call, look, written)
    fitting = [one for one in written if sizes.get(one) == upload.bytes]
    other = next((size for one in written if (size := sizes.get(one)) not in (None, upload.bytes)), None)
    refusal = None if other is None else not_as_stated(upload, f"It has {other} bytes, not {upload.bytes}.")
    return fitting + [one for one in written if one not in sizes], refusal
