"""Measures unregistered writes, since no URL can bound them, and gives up those whose bytes a saved file has."""

import asyncio
from contextlib import suppress
from functools import partial

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import early_paths
from kestrel.catalogue.lifecycle.early_paths import Unregistered
from kestrel.model.files import DidState, File
from kestrel.model.settings import DELETION_PAUSED
from kestrel.model.stores import Store
from kestrel.runner.context import Context
from kestrel.storage.driver import Node
from kestrel.storage.errors import StorageError
from kestrel.verification.checks import fault_in, fault_of
from kestrel.verification.md5s import Md5s

AT_ONCE = 200


async def node_at(context: Context, store: Store, written: Unregistered) -> Node | None:
    async with context.driver.mounted(store):
        return await context.driver.describe(store, written.path, written.server)


async def measure(context: Context) -> bool:
    """Returns whether more may be due."""
    if not (due := await context.db.peek(partial(early_paths.take_due, most=AT_ONCE))):
        return False
    namesakes, md5s = await context.db.read(partial(early_paths.namesakes, written=due)), Md5s(context)
    sizes: dict[Unregistered, int | None] = {}
    compared: list[tuple[str, int, bool]] = []
    spent: list[early_paths.Key] = []

    async def look(one: Unregistered, store: Store, file: File | None) -> None:
        node = await node_at(context, store, one)
        sizes[one] = node.bytes if node else None
        if node and node.bytes is None:  # A folder is no client's upload. XRootD lets a URL write beneath its path.
            spent.append(one.key)
        elif file and one.compared == file.id:
            if one.equal and await _is_spare(context, store, file):
                spent.append(one.key)
        elif file and sizes[one] == file.bytes and file.verified(store.id) and not store.tape:
            md5 = await md5s.wanted(file.id)
            if read := await context.driver.check(store, one.path, file.bytes, one.server, whole=True, md5=bool(md5)):
                compared.append((one.path, file.id, not fault_in(file, read.facts) and read.md5 == md5))

    async def try_look(one: Unregistered) -> None:
        if (store := context.db.grid.stores.get(one.store)) and not store.down:
            with suppress(StorageError):  # It is due again.
                await look(one, store, namesakes.get(one.did))

    async def record(tx: Tx) -> None:
        await early_paths.note_sizes(tx, sizes)
        await early_paths.give_up(tx, spent)
        for path, file, equal in compared:
            early_paths.note_compared(tx, path, file, equal=equal)

    await asyncio.gather(*map(try_look, due))
    if sizes:
        await context.db.run(record)
    return len(due) == AT_ONCE


async def _is_spare(context: Context, store: Store, file: File) -> bool:
    """Of a write with this file's bytes. It is given up only when it can go at once, and a listed copy has passed."""
    grid = context.db.grid
    if grid[DELETION_PAUSED] or not store.open_for_deletion(file.seen_at):
        return False
    for replica in sorted(file.available, key=lambda one: one.store != store.id):
        with suppress(StorageError):
            if grid.stores[replica.store].bears_witness and not await fault_of(context, file, replica):
                return True
    return file.state is DidState.ERASED
