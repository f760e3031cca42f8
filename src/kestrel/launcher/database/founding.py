"""Brings a catalogue from an empty server to one that Kestrel's processes can use."""

import asyncio
import time
from collections.abc import Mapping
from contextlib import closing, suppress
from functools import partial

import asyncpg

from kestrel.catalogue.admin.apply import apply
from kestrel.catalogue.admin.bootstrap import bootstrap
from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.db.acknowledged import RUN_BY_KESTREL
from kestrel.catalogue.db.connections import CONNECTION_ERRORS, SYSTEM
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.releases import migrate_unless_in_use
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.grid import settings, stores
from kestrel.launcher.database import logins
from kestrel.launcher.database.contents import Contents, Founding
from kestrel.launcher.database.postgres import OWNER, connect_when_accepting, connected
from kestrel.launcher.errors import LaunchError
from kestrel.model.grid_file import GridFile
from kestrel.model.stores import Store
from kestrel.storage.tokens import new_signing_key

FOUNDED = "SELECT EXISTS (SELECT FROM signing_keys)"
_NOTE_ON_OWNER = "SELECT shobj_description(oid, 'pg_authid') FROM pg_roles WHERE rolname = $1"


async def system_of(url: str) -> str:
    """Waits for a primary, and returns its system identifier."""
    while True:
        with suppress(asyncpg.InterfaceError, asyncpg.InternalClientError, *CONNECTION_ERRORS):
            async with connected(url) as connection:
                return str(await connection.fetchval(SYSTEM, timeout=5))
        await asyncio.sleep(0.05)


async def is_founded(url: str, admin_url: str | None) -> bool:
    """It waits for a server that is ours."""
    if admin_url:
        await (await connect_when_accepting(admin_url)).close()
    for _ in range(2):  # A connection that waited for a restore's swap is told that its database does not exist.
        with suppress(asyncpg.InvalidCatalogNameError, asyncpg.UndefinedTableError):
            async with connected(url) as connection:
                return bool(await connection.fetchval(FOUNDED))
    return False


async def was_ever_founded(admin_url: str) -> bool:
    """The server's own note, which outlives the database, and which a machine with a new folder can read."""
    await (await connect_when_accepting(admin_url)).close()
    return await is_run_by_kestrel(admin_url)


async def is_run_by_kestrel(url: str) -> bool:
    """Kestrel leaves that note only on servers of its own."""
    async with connected(url) as connection:
        return bool(await connection.fetchval(_NOTE_ON_OWNER, OWNER) == RUN_BY_KESTREL)


async def note_founded(admin_url: str) -> None:
    async with connected(admin_url) as connection:
        await connection.execute(f"COMMENT ON ROLE {OWNER} IS '{RUN_BY_KESTREL}'")


async def admit(admin_url: str, url: str) -> None:
    connection = await connect_when_accepting(admin_url)
    try:
        await logins.admit(connection, url)
    finally:
        await connection.close()


async def create_database(admin_url: str, url: str) -> None:
    await admit(admin_url, url)
    async with connected(admin_url) as connection:
        with suppress(asyncpg.DuplicateDatabaseError, asyncpg.UniqueViolationError):  # By another machine.
            await connection.execute(f"CREATE DATABASE {OWNER} OWNER {OWNER}")


async def fill(url: str, founding: Founding, changes: Contents) -> None:
    async def work(tx: Tx) -> None:
        await tx.lock(Gate.SINGLETON, [0])
        contents = changes
        if not await tx.value(FOUNDED):
            key = new_signing_key()
            await bootstrap(tx, founding.root_password, key.id, key.private_pem)
            contents = founding.contents
        if contents.grid is not None:
            _refuse_to_displace(contents.grid, await stores.hold(tx))
            await apply(tx, contents.grid)
        await stores.note_stand_ins(tx, changes.standin_kinds)
        await settings.change(tx, contents.settings)

    await migrate_unless_in_use(url)
    with closing(Database(url, "launcher", size=1)) as database:
        await database.run(partial(grid_changes.whole, work=work), long=True)


def _refuse_to_displace(grid: GridFile, known: Mapping[str, Store]) -> None:
    for name, entry in grid.stores.items():
        if entry.standin is not None and name in known and known[name].url not in ("", entry.url):
            raise LaunchError(
                f"The store {name} is at {known[name].url}. The grid file gives it no url, which would put an empty "
                "stand-in in its place. Add the url. Nothing was changed."
            )


async def wait_until_founded(url: str) -> None:
    """For the machines that leave founding to the catalogue's."""
    await wait_until(url, FOUNDED)


async def wait_until(url: str, condition: str, *arguments: object) -> None:
    while True:
        began = time.monotonic()
        with suppress(asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError, *CONNECTION_ERRORS):
            async with connected(url) as connection:
                if await connection.fetchval(condition, *arguments, timeout=5):
                    return
        await asyncio.sleep(min(max(0.5, 5 * (time.monotonic() - began)), 2))  # Hundreds of machines may be asking.
