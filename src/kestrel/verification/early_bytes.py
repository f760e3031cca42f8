"""Measures what clients write before they register it, since no URL can bound that."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from kestrel.catalogue.lifecycle import early_paths
from kestrel.catalogue.lifecycle.early_paths import Unregistered
from kestrel.catalogue.lifecycle.uploads import Upload
from kestrel.decisions.store_habits import is_s3
from kestrel.model.settings import READ_DIRECTLY
from kestrel.model.stores import Store
from kestrel.runner.context import Context
from kestrel.storage.driver import Facts
from kestrel.storage.errors import StorageError
from kestrel.verification.checks import MISSING, difference
from kestrel.verification.md5s import OTHER_MD5

AT_ONCE = 200
PATIENCE = 20.0  # Seconds that a registration waits for the look before it.


async def size_at(context: Context, store: Store, path: str, server: str) -> int | None:
    """None if no file is there. At S3, a write that was begun at a final path shows only in a listing."""
    node = await context.driver.describe(store, path, server)
    if not node and is_s3(store) and (listed := await context.driver.describe(store, path)) and listed.bytes:
        node = listed
    return node.bytes if node else None


async def measure(context: Context) -> bool:
    """Returns whether more may be due."""
    due = await context.db.peek(partial(early_paths.take_due, most=AT_ONCE))
    sizes: dict[Unregistered, int | None] = {}

    async def look(one: Unregistered) -> None:
        if (store := context.db.grid.stores.get(one.store)) and not store.down:
            with suppress(StorageError):  # It is due again.
                async with context.driver.mounted(store):
                    sizes[one] = await size_at(context, store, one.path, one.server)

    await asyncio.gather(*map(look, due))
    if sizes:
        await context.db.run(partial(early_paths.note_sizes, sizes=sizes))
    return len(due) == AT_ONCE


async def contradiction(context: Context, store: Store, upload: Upload, paths: Sequence[Unregistered]) -> str | None:
    """How the bytes differ from what a registration states, if the store shows some and none that could be right.

    None proves nothing. The upload's own check still follows.
    """
    if store.down or context.breakers.misses(store.id):
        return None
    wrong = None
    try:
        async with asyncio.timeout(PATIENCE):
            for path in paths:
                if not (fault := await _fault(context, store, upload, path)):
                    return None
                wrong = wrong or (None if fault == MISSING else fault)
    except (StorageError, TimeoutError):
        return None
    return wrong


async def _fault(context: Context, store: Store, upload: Upload, at: Unregistered) -> str | None:
    """The size comes first, since a store may keep the checksum of a file that is still being written."""
    driver, stated = context.driver, Facts(upload.bytes, upload.adler32)
    if not (node := await driver.describe(store, at.path, at.server)) or node.bytes is None:
        return MISSING
    if node.bytes != upload.bytes:
        return f"the store has {node.bytes} bytes, not {upload.bytes} bytes"
    if is_s3(store):  # It serves nothing of a write that is yet to be sealed.
        return None
    if store.tape or upload.bytes > context.db.grid[READ_DIRECTLY]:
        facts = await driver.stat(store, at.path, upload.bytes)
        return difference(stated, facts) if facts else None
    if not (read := await driver.check(store, at.path, upload.bytes, at.server, whole=True, md5=bool(upload.md5))):
        return None
    return difference(stated, read.facts) or (OTHER_MD5 if upload.md5 and read.md5 != upload.md5 else None)
