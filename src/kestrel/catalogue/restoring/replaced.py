"""Reading a catalogue that a restore replaces. It may be damaged, so it is not asked for its grid."""

import json
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

import asyncpg

from kestrel.catalogue.db.connections import CONNECTION_ERRORS, PINNED
from kestrel.catalogue.db.database import T, Work
from kestrel.catalogue.db.migrate import UnknownSchema, migrate_privately
from kestrel.catalogue.db.primary import connect_to_primary
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.grid import Grid

# A free planner would join each page to all the names before it.
_PIN = "SET jit = off; " + "; ".join(f"SET {name} = {value}" for name, value in PINNED.items())
_UNPIN = "SET plan_cache_mode = force_custom_plan; " + "; ".join(f"RESET {name}" for name in PINNED if "enable" in name)


class Unreadable(Exception):
    """For good, unlike a connection that is lost or a lock that is not granted."""


class Replaced:
    def __init__(self, connection: asyncpg.Connection) -> None:
        self._tx = Tx(connection, Grid(), "restore")

    async def read(self, work: Work[T]) -> T:
        try:
            return await work(self._tx)
        except (*CONNECTION_ERRORS, asyncpg.LockNotAvailableError, asyncpg.TransactionRollbackError):
            raise
        except asyncpg.PostgresError as error:
            raise Unreadable(error) from error

    async def bring_up_to_date(self) -> None:
        """For as long as it is open, since an earlier release may have left it. Not while it is the live catalogue."""
        with suppress(UnknownSchema):
            await self.read(_migrate_if_known)
        await self.read(lambda tx: tx.connection.execute(_PIN))

    async def scan(self, work: Work[T]) -> T:
        """Like `read`, for whole tables."""
        await self.read(lambda tx: tx.connection.execute(_UNPIN))
        found = await self.read(work)
        await self.read(lambda tx: tx.connection.execute(_PIN))
        return found


async def attempt(catalogue: Replaced | None, work: Work[T]) -> T | None:
    """None if that part cannot be read."""
    with suppress(Unreadable):
        return await catalogue.read(work) if catalogue else None
    return None


async def _migrate_if_known(tx: Tx) -> None:
    if await tx.value("SELECT to_regclass('migrations') IS NOT NULL"):
        await migrate_privately(tx.connection)


@asynccontextmanager
async def opened(url: str) -> AsyncIterator[Replaced]:
    try:
        connection = await connect_to_primary(url)
    except asyncpg.InvalidCatalogNameError as error:
        raise Unreadable(error) from error
    try:
        await connection.set_type_codec("jsonb", schema="pg_catalog", encoder=json.dumps, decoder=json.loads)
        yield Replaced(connection)
    finally:
        connection.terminate()
