"""Measures unregistered writes, since no URL can bound them, and deletes those whose bytes a saved file has."""

import asyncio
from contextlib import suppress
from functools import partial

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import early_paths, late_bytes, spent_writes
from kestrel.catalogue.lifecycle.early_paths import Unregistered
from kestrel.catalogue.lifecycle.spent_writes import Spent
from kestrel.decisions.deletion import sparing
from kestrel.model.files import DidState, File, Replica, ReplicaState
from kestrel.model.settings import READ_DIRECTLY
from kestrel.model.stores import Store
from kestrel.runner.batcher import batched_writes
from kestrel.runner.context import Context
from kestrel.storage.driver import Node
from kestrel.storage.errors import StorageError
from kestrel.verification.checks import fault_in, fault_of
from kestrel.verification.last_look import Fate
from kestrel.verification.long_readings import LongReadings
from kestrel.verification.md5s import Md5s
from kestrel.verification.sweeper import delete_unlisted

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
    doom, readings = batched_writes(context.db, spent_writes.doom), LongReadings(context)

    async def has_gone(one: Unregistered, store: Store, file: File) -> bool:
        if not ((vouched := await _as_spent(context, readings, one, file)) and (expires := await doom(vouched))):
            return False
        return await delete_unlisted(context, store, one.path, file.bytes, expires) is Fate.GONE

    async def look(one: Unregistered, store: Store, file: File | None) -> None:
        node = await node_at(context, store, one)
        sizes[one] = node.bytes if node else None
        if node and node.bytes is None:  # A folder is no client's upload. XRootD lets a URL write beneath its path.
            spent.append(one.key)
        elif file and one.compared == file.id:
            if one.equal and await has_gone(one, store, file):
                spent.append(one.key)
        elif one.equal and one.compared:  # That file was given up, so it is its writer's concern again.
            compared.append((one.path, one.compared, False))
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


async def _as_spent(context: Context, readings: LongReadings, one: Unregistered, file: File) -> Spent | None:
    """Of a write with this file's bytes, if it could go now and a listed copy has passed."""
    grid = context.db.grid
    if not late_bytes.may_delete(grid, one.store, file.seen_at):
        return None
    if file.state is DidState.ERASED:
        return Spent(one, file.id, None)
    doomed = Replica(one.incarnation, one.store, ReplicaState.LEFTOVER)
    for witness in sorted(sparing.witnesses(file, doomed, grid), key=lambda each: each.store != one.store):
        store = grid.stores[witness.store]
        if store.tape and store.id != one.store:  # It cannot be read, and its checksum may be old.
            continue
        # A cached checksum hides rot. That of a large copy will do only just after it was worked out or read.
        fresh = witness.read_at and grid.timeline.age(witness.read_at, file.seen_at) <= sparing.LATELY
        read = not store.tape and (file.bytes <= grid[READ_DIRECTLY] or not fresh)
        with suppress(StorageError):
            fault, last = await readings.follow(file, partial(fault_of, context, file, witness, read=read))
            if not fault:
                proven_at = file.seen_at if read or store.tape else witness.read_at
                return Spent(one, file.id, witness, proven_at, last.seen_at)
    return None
