"""A catalogue of several cells, as databases of one server. Each has a rig, and they share their stores."""

from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import replace
from pathlib import Path
from urllib.parse import urlsplit

from kestrel.model.cells import ID_BITS
from tests.support.database import fresh_database, migrate_quickly
from tests.support.rig import STORES, Rig, running_rig

_COPIED = ("accounts", "scopes", "signing_keys", "settings", "stores", "limits", "cells")


@asynccontextmanager
async def running_cells(server, folder, count=3, stores=STORES):
    """Yields the rigs, by cell."""
    async with AsyncExitStack() as stack:
        urls = [stack.enter_context(fresh_database(server)) for _ in range(count)]
        rigs = [await stack.enter_async_context(running_rig(urls[0], folder, stores))]
        for url in urls[1:]:
            await migrate_quickly(url)
            rigs.append(rig := Rig(replace(rigs[0].config, database_url=url), rigs[0].sites))
            stack.push_async_callback(rig.context.close)
            await rig.db.run(lambda tx: tx.connection.execute(Path(__file__).with_name("editable.sql").read_text()))
        if count > 1:
            await join([rig.db for rig in rigs], urls)
        yield rigs


async def join(dbs, urls):
    for number, parts in enumerate(map(urlsplit, urls)):
        row = number, parts.netloc.rpartition("@")[2], parts.path[1:]
        await dbs[0].run(
            lambda tx, row=row: tx.execute("INSERT INTO cells (id, servers, database) VALUES ($1, $2, $3)", *row)
        )

    async def export(tx):
        return {table: await tx.value(f"SELECT coalesce(jsonb_agg(t), '[]') FROM {table} t") for table in _COPIED}

    tables = await dbs[0].read(export)
    for number, db in enumerate(dbs[1:], 1):

        async def fill(tx, number=number):
            await tx.execute("UPDATE this_cell SET id = $1", number)
            for table, rows in tables.items():
                copy = f"SELECT * FROM jsonb_populate_recordset(NULL::{table}, $1)"
                await tx.execute(f"INSERT INTO {table} OVERRIDING SYSTEM VALUE {copy} ON CONFLICT DO NOTHING", rows)
            for table in ("dids", "rules"):
                await tx.execute("SELECT setval(pg_get_serial_sequence($1, 'id'), $2)", table, number << ID_BITS)

        await db.run(fill)
    for db in dbs:
        await db.refresh_grid()
