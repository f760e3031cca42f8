"""Fetches the newest dump from a store's folder of dumps, or lists a store that allows that."""

from collections.abc import AsyncIterator
from functools import partial

from kestrel.catalogue.audit import dumps
from kestrel.decisions.stores.dump_times import time_in_name
from kestrel.model.audit import DUMPS_FOLDER
from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.runner.context import Context
from kestrel.storage.errors import Failure, StorageError

PART = 1 << 20
UNDATED = f"{DUMPS_FOLDER}/latest"  # Gives its time in its first line.


async def collect(context: Context, store: Store) -> None:
    note = partial(dumps.note_collection, store=store.id)
    problem = None
    try:
        await _fetch(context, store)
    except StorageError as error:
        if error.kind is not Failure.MISSING:
            await context.db.run(partial(note, problem=str(error), retry=True))
            raise
        problem = f"There is no dump in {store.url}{DUMPS_FOLDER}/."
    await context.db.run(partial(note, problem=problem))


async def _fetch(context: Context, store: Store) -> None:
    db = context.db
    if listing := context.driver.dump(store):
        return await _save(context, store, f"listing_{clock.wall():%Y-%m-%dT%H:%M:%SZ}", listing)
    entries = await context.driver.list_folder(store, DUMPS_FOLDER) or ()
    names, now = (entry.name for entry in entries if entry.bytes is not None), clock.wall()
    dated = [(span, name) for name in names if (span := time_in_name(name, now))]
    path = f"{DUMPS_FOLDER}/{max(dated)[1]}" if dated else UNDATED
    known = await db.read(lambda tx: dumps.was_collected(tx, store.id, path))
    if dated and known:
        return
    await _save(context, store, path, context.driver.get(store, path))


async def _save(context: Context, store: Store, path: str, chunks: AsyncIterator[bytes]) -> None:
    db, parts = context.db, _in_parts(chunks)
    part: bytes | None = await anext(parts)
    id_, count = await db.run(lambda tx: dumps.begin(tx, store.id, path)), 0
    try:
        while part is not None:
            await db.run(partial(dumps.add_part, id_=id_, number=count, data=part, collected=True))
            part, count = await anext(parts, None), count + 1
    except Exception:
        await db.run(partial(dumps.abandon, id_=id_), long=True)
        raise
    await db.run(lambda tx: dumps.finish(tx, id_, count))


async def _in_parts(chunks: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    part = bytearray()
    async for chunk in chunks:
        part += chunk
        if len(part) >= PART:
            yield bytes(part)
            part.clear()
    yield bytes(part)
