"""A catalogue of several cells, as databases of one server. Each has a rig, and they share their stores."""

from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import replace
from pathlib import Path
from urllib.parse import urlsplit

from kestrel.catalogue.cells import grid_changes, joining
from kestrel.launcher.database.postgres import connected
from kestrel.model.cells import Cell
from tests.support.database import fresh_database, migrate_quickly
from tests.support.rig import STORES, Rig, running_rig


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


def cell_at(number, url, **roles):
    parts = urlsplit(url)
    return Cell(number, parts.netloc.rpartition("@")[2], parts.path[1:], **roles)


async def join(dbs, urls):
    for number, url in enumerate(urls[1:], 1):
        await joining.join(dbs[0], cell_at(0, urls[0]), cell_at(number, url))
    for db in dbs:
        await db.refresh_grid()


async def change_grid(rigs, work):
    """`work` may be a statement."""
    outcome = await grid_changes.make(rigs[0].db, (lambda tx: tx.execute(work)) if isinstance(work, str) else work)
    for rig in rigs:
        await rig.db.refresh_grid()
    return outcome


@asynccontextmanager
async def away(server, rig):
    name = urlsplit(rig.config.database_url).path[1:]
    async with connected(server.url()) as own:
        await own.execute(f"ALTER DATABASE {name} ALLOW_CONNECTIONS false")
        await own.execute("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE datname = $1", name)
        try:
            yield
        finally:
            await own.execute(f"ALTER DATABASE {name} ALLOW_CONNECTIONS true")
