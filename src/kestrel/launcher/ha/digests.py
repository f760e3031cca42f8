"""Compares what the nodes' tables hold at one moment, while the catalogue serves. See journal/comparing-nodes.md."""

import asyncio
from collections.abc import Sequence
from contextlib import AsyncExitStack, suppress

import asyncpg

from kestrel.catalogue.db.database import side_by_side
from kestrel.launcher.database.postgres import OWNER, with_database
from kestrel.launcher.ha.node import Address, Node
from kestrel.model.errors import ServiceUnavailable

TABLES = """SELECT oid::regclass::text FROM pg_class
    WHERE relkind = 'r' AND relpersistence = 'p' AND relnamespace = 'public'::regnamespace ORDER BY 1"""
_DIGEST = "SELECT count(*), sum(hashtextextended(ctid::text || ROW(whole.*)::text, 0)) FROM ONLY {} whole"
_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT"
# Every transaction starts by reading the first table, so the others are then soon free.
_STAND_STILL = """BEGIN; SET LOCAL lock_timeout = '1s'; SET LOCAL idle_in_transaction_session_timeout = '5s';
    LOCK grid_version; LOCK {} IN SHARE MODE"""
_FLUSHED = "SELECT pg_logical_emit_message(false, '', '', true)"
_TO_REPLAY = 2.0  # Seconds.
_TRIES = 15

Digest = tuple[str, int | None]  # In words, and the sum of its rows' hashes.


async def connect(node: Node, address: Address, stack: AsyncExitStack) -> asyncpg.Connection:
    connection = await asyncpg.connect(with_database(node.admin_url(address), OWNER), timeout=10)
    stack.callback(connection.terminate)
    return connection


async def differences(node: Node, primary: Address, *, read_primary: bool) -> list[str]:
    """A line for each table that is not the same on all that are read.

    Reading on a primary sends its standbys whole pages, which replace theirs. So it is read last, if at all.
    """
    async with AsyncExitStack() as stack:
        locking, holding = [await connect(node, primary, stack) for _ in range(2)]
        standbys = {each.name: await connect(node, each, stack) for each in node.group if each != primary}
        tables = [name for (name,) in await holding.fetch(TABLES)]
        await _open_snapshots(locking, holding, list(standbys.values()), tables)
        # No vacuum may now remove or cut off what a standby is reading.
        await holding.execute(f"LOCK {', '.join(tables)} IN ACCESS SHARE MODE")

        found: dict[str, list[Digest]] = {name: [] for name in standbys}
        for table in tables:
            await locking.execute("SELECT")  # It fails once a standby may have been promoted.
            digests = await side_by_side(_digest(standby, table) for standby in standbys.values())
            for name, digest in zip(standbys, digests, strict=True):
                found[name].append(digest)
        if read_primary:
            found[primary.name] = [await _digest(holding, table) for table in tables]
    called = node.directory.program
    return [
        f"{table}: {', '.join(f'{called(name)} has {found[name][number][0]}' for name in sorted(found))}"
        for number, table in enumerate(tables)
        if len({digests[number] for digests in found.values()}) > 1
    ]


async def _open_snapshots(
    locking: asyncpg.Connection, holding: asyncpg.Connection, standbys: list[asyncpg.Connection], tables: Sequence[str]
) -> None:
    """A standby cannot import a snapshot, so nothing commits until each has taken its own."""
    for _ in range(_TRIES):
        try:
            with suppress(asyncpg.LockNotAvailableError, asyncpg.DeadlockDetectedError):
                await locking.execute(_STAND_STILL.format(", ".join(tables)))
                if await _have_replayed(standbys, await locking.fetchval(_FLUSHED)):
                    for connection in holding, *standbys:
                        await connection.execute(_SNAPSHOT, timeout=_TO_REPLAY)
                    return
        finally:
            await locking.execute("ROLLBACK")
        await asyncio.sleep(2)
    raise ServiceUnavailable("A long transaction, or a standby that lags, keeps the nodes from being compared.")


async def _have_replayed(standbys: list[asyncpg.Connection], position: int) -> bool:
    with suppress(TimeoutError):
        async with asyncio.timeout(_TO_REPLAY):
            for standby in standbys:
                while not await standby.fetchval("SELECT pg_last_wal_replay_lsn() >= $1", position):
                    await asyncio.sleep(0.005)
            return True
    return False


async def _digest(connection: asyncpg.Connection, table: str) -> Digest:
    await connection.execute("SAVEPOINT reading")
    try:
        [(count, total)] = await connection.fetch(_DIGEST.format(table))
    except (asyncpg.InternalServerError, asyncpg.PostgresSystemError) as error:  # A page or a file is damaged.
        return f"a fault ({error})", None
    finally:
        await connection.execute("ROLLBACK TO reading; RELEASE reading")
    total = int(total or 0)
    return f"{count:,} rows (hash {total % 2**32:08x})", total
