"""Puts one database in the place of another, so that nothing is acknowledged between a last look and the swap."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager, suppress

import asyncpg

from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.launcher.database.postgres import connected, quoted
from kestrel.launcher.errors import LaunchError
from kestrel.model.errors import ServiceUnavailable

_FREEZE_LIMIT = "SET idle_in_transaction_session_timeout = '8s'"  # A frozen restore must not hold the cluster up.
DOORKEEPER = "restore, swapping"  # By this name a primary's watchdog knows why no process reaches it.
_BEGIN = f"{_FREEZE_LIMIT}; BEGIN; SET LOCAL application_name = '{DOORKEEPER}'"
_PATIENCE = 2.0  # For transactions that are under way. Longer ones are ended, as the swap would end them anyway.
_END_BLOCKERS = "SELECT pg_terminate_backend(pid) FROM unnest(pg_blocking_pids($1)) pid"
_DOOR_SHUT = """SELECT EXISTS (SELECT FROM pg_locks WHERE pid = $1 AND granted AND mode = 'AccessExclusiveLock'
    AND classid = 'pg_database'::regclass AND objid = $2)"""
_END_SESSIONS = "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE datid = $1 AND pid <> $2"

Record = Callable[[asyncpg.Connection], Awaitable[None]]
Unblock = Callable[[], Awaitable[None]]


@asynccontextmanager
async def swapping(
    admin_url: str,
    live_url: str,
    live: str,
    replaced: str,
    staged: Mapping[str, str],
    record: Record | None,
    unblock: Unblock | None = None,
) -> AsyncIterator[None]:
    """Within this, every call to the live catalogue waits. On leaving it without an error, the swap is made.

    If this process dies or freezes first, the calls go on in the live catalogue. `staged` has the new name of each
    database that was loaded, and one of those is `live`. What `record` writes is committed with the swap.
    `unblock` is called again and again while the swap is kept waiting, since a prepared transaction has no session.
    """
    renames = [f"ALTER DATABASE {quoted(a)} RENAME TO {quoted(b)}" for a, b in {live: replaced, **staged}.items()]
    async with connected(admin_url) as admin:
        if not (old := await admin.fetchval("SELECT oid FROM pg_database WHERE datname = $1", live)):
            yield  # It has been dropped. If one is made meanwhile, the renaming fails.
            await admin.execute("; ".join([_BEGIN, *renames[1:]]))
            await _commit(admin, record)
            return
    async with connected(live_url) as seal, connected(admin_url) as admin, connected(admin_url) as usher:
        await _seal(seal, usher, unblock)
        async with _kept_alive(seal):
            yield
        # Renaming keeps new sessions out, and waits for the old ones to end. The seal must be the last of them.
        renaming = asyncio.ensure_future(admin.execute("; ".join([_BEGIN, *renames])))
        try:
            while not renaming.done() and (
                not await usher.fetchval(_DOOR_SHUT, admin.get_server_pid(), old)
                or await usher.fetchval(_END_SESSIONS, old, seal.get_server_pid())
            ):
                await asyncio.sleep(0.01)
            await _confirm(seal)
            await seal.close()
            await renaming
        finally:
            renaming.cancel()
        await _commit(admin, record)


async def _commit(admin: asyncpg.Connection, record: Record | None) -> None:
    if record:
        await record(admin)
    try:
        await admin.execute("COMMIT")
    except CONNECTION_ERRORS as error:
        message = f"The catalogue went away at the swap ({error}), so the backup may be in place. Restore it again."
        raise ServiceUnavailable(message) from error


async def _seal(seal: asyncpg.Connection, usher: asyncpg.Connection, unblock: Unblock | None) -> None:
    """Every transaction starts by reading this table. If it is gone, none can start anyway."""
    locking = asyncio.ensure_future(seal.execute(f"{_FREEZE_LIMIT}; BEGIN; LOCK grid_version"))
    while not (await asyncio.wait([locking], timeout=_PATIENCE))[0]:
        await usher.execute(_END_BLOCKERS, seal.get_server_pid())
        if unblock:
            await unblock()
    try:
        locking.result()
    except asyncpg.UndefinedTableError:
        await seal.execute("ROLLBACK")


@asynccontextmanager
async def _kept_alive(seal: asyncpg.Connection) -> AsyncIterator[None]:
    done = asyncio.Event()

    async def beat() -> None:
        while not done.is_set():
            await _confirm(seal)
            with suppress(TimeoutError):
                await asyncio.wait_for(done.wait(), 1)

    beating = asyncio.create_task(beat())
    try:
        yield
    except asyncio.CancelledError:
        beating.cancel()  # Its server may have gone silent.
        raise
    finally:
        done.set()
        await beating


async def _confirm(seal: asyncpg.Connection) -> None:
    try:
        await seal.execute("SELECT")
    except (OSError, asyncpg.PostgresError, asyncpg.InterfaceError):
        raise LaunchError("The catalogue went on working before it could be swapped. Nothing was changed.") from None
