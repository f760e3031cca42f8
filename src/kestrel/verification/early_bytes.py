"""Measures what clients write before they register it, since no URL can bound that."""

import asyncio
from contextlib import suppress
from functools import partial

from kestrel.catalogue.lifecycle import early_paths
from kestrel.catalogue.lifecycle.early_paths import Unregistered
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError

AT_ONCE = 200


async def measure(context: Context) -> bool:
    """Returns whether more may be due."""
    due = await context.db.peek(partial(early_paths.take_due, most=AT_ONCE))
    sizes: dict[Unregistered, int] = {}

    async def look(one: Unregistered) -> None:
        if (store := context.db.grid.stores.get(one.store)) and not store.down:
            with suppress(StorageError):  # It is due again.
                node = await context.driver.describe(store, one.path, one.server)
                if node and node.bytes:
                    sizes[one] = node.bytes

    await asyncio.gather(*map(look, due))
    if sizes:
        await context.db.run(partial(early_paths.note_sizes, sizes=sizes))
    return len(due) == AT_ONCE
