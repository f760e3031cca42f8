"""The way into the catalogue: transactions and reads, retried and fenced.

A deposed primary still answers reads. So no result, not even a refusal, is returned before a commit on the same
connection has reached the synchronous standby. That commit is the fence.
"""

import asyncio
import math
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import cache
from typing import TypeVar
from weakref import WeakSet

import asyncpg

from kestrel.catalogue.db import timekeeping
from kestrel.catalogue.db.connections import Pool
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.model.errors import KestrelError, ServiceUnavailable
from kestrel.model.grid import Grid, KeyRecord
from kestrel.model.stores import Store
from kestrel.net.clock import steady

T = TypeVar("T")
Work = Callable[[Tx], Awaitable[T]]

DEADLINE = 25.0
LONG_DEADLINE = 3600.0
FENCE_DEADLINE = 3.0  # After a partition, a new connection is quicker than the old one's next retransmission.
PATIENCE = 30.0  # How long a call waits for a catalogue that is away.
FENCE = "SELECT pg_logical_emit_message(true, 'f', '')"
# These share a message with BEGIN or COMMIT. Such a message is not prepared, so each would else be planned every time.
PREPARED = """PREPARE fence AS {fence}; PREPARE grid_is (bigint) AS SELECT FROM grid_version WHERE version = $1;
    PREPARE confirm (text) AS SELECT confirm_charges(convert_from(decode($1, 'hex'), 'UTF8')::jsonb)"""
# For work that reads whole tables or filters in ways that only the planner can judge.
UNPINNED = """SET transaction_timeout = 0; BEGIN {}; SET LOCAL idle_in_transaction_session_timeout = '60s';
    SET LOCAL tcp_user_timeout = '60s'; SET LOCAL plan_cache_mode = force_custom_plan; SET LOCAL enable_seqscan = on;
    SET LOCAL enable_hashjoin = on; SET LOCAL enable_mergejoin = on; SET LOCAL enable_bitmapscan = on"""
CONFLICTS = (Retry, asyncpg.DeadlockDetectedError, asyncpg.SerializationError, asyncpg.LockNotAvailableError)
LOCK_WAIT = "15s"  # Less than a transaction may take, so that waiting for another is not taken for too much work.


class _Reading(Tx):
    fenced = False  # By its latest statement.

    async def rows(self, statement: str, *arguments: object) -> list[asyncpg.Record]:
        self.fenced = False
        return await super().rows(statement, *arguments)

    async def last_rows(self, statement: str, *arguments: object) -> list[asyncpg.Record]:
        rows = await self.rows(_with_fence(statement, len(arguments)), *arguments, self.grid.version)
        self.fenced = bool(rows)
        return rows  # If there are none because the grid has changed, the whole read is repeated.


@cache
def _with_fence(statement: str, parameters: int) -> str:
    """It gives rows only if it commits the fence, and if one more parameter is the grid's version."""
    current = f"{FENCE} FROM grid_version WHERE version = ${parameters + 1}"
    return (
        f"SELECT * FROM ({statement.strip().removesuffix(';')}) answer WHERE (SELECT f IS NOT NULL FROM ({current}) f)"
    )


class Database:
    def __init__(self, url: str, name: str = "kestrel", size: int = 10) -> None:
        self.name = name
        self.pool = Pool(url, name, size)
        self.grid = Grid()  # The newest version seen. Inside a transaction, use its own.
        self.on_wake: Callable[[set[str]], None] = lambda queues: None
        self._loading_grid = asyncio.Lock()
        self._prepared: WeakSet[asyncpg.Connection] = WeakSet()
        self._time_kept = -math.inf

    async def run(self, work: Work[T], *, actor: str | None = None, long: bool = False) -> T:
        """Runs `work` in a transaction, again if need be, so it must do nothing but talk to the catalogue.

        A KestrelError rolls it back. `long` lifts the time limit and the pinned plans.
        """
        return await self._persist(lambda: self._transact(work, actor or self.name, long))

    async def read(self, work: Work[T]) -> T:
        """Runs statements that change nothing, each on its own snapshot, and then the fence."""
        return await self._persist(lambda: self._read(work))

    async def peek(self, work: Work[T]) -> T:
        """Runs statements with no transaction and no fence, so each write commits by itself.

        For hints, claims and heartbeats: nothing may be promised on the result, and no work given up.
        """
        async with self._reaching(DEADLINE) as connection:
            result = await work(tx := Tx(connection, self.grid, self.name))
            await tx.flush()
            return result

    @asynccontextmanager
    async def snapshot(self, same_as: str | None = None) -> AsyncIterator[Tx]:
        """One unchanging view with no retry and no time limit. It holds back vacuum, so prefer pages of short reads.

        `same_as` is the name under which another has exported its view.
        """
        shared = f"; SET TRANSACTION SNAPSHOT '{same_as}'" if same_as else ""
        async with self._reaching(math.inf) as connection:
            await self._begin(connection, UNPINNED.format(f"ISOLATION LEVEL REPEATABLE READ{shared}"))
            yield Tx(connection, self.grid, self.name)
            await connection.execute(f"{FENCE}; COMMIT; RESET transaction_timeout")

    async def await_fence(self) -> None:
        """Waits until the catalogue can commit, however long that takes, and however busy the pool is."""
        while not await self.commits_promptly():
            await asyncio.sleep(0.1)

    async def commits_promptly(self) -> bool:
        with suppress(ConnectionError):
            async with self.pool.borrow(FENCE_DEADLINE, queue=False) as connection:
                await connection.execute(FENCE)
            return True
        return False

    async def refresh_grid(self) -> None:
        async with self._reaching(DEADLINE) as connection:
            await self._begin(connection, "")

    async def keep_time(self) -> None:
        """The catalogue's clock goes on only while some process calls this, or writes."""
        async with self._reaching(DEADLINE) as connection:
            await self._keep_time(connection)

    async def _keep_time(self, connection: asyncpg.Connection) -> None:
        if steady() - self._time_kept > timekeeping.KEPT_EVERY:
            await timekeeping.keep(connection)
            self._time_kept = steady()

    def close(self) -> None:
        self.pool.close()

    @asynccontextmanager
    async def _reaching(self, deadline: float) -> AsyncIterator[asyncpg.Connection]:
        try:
            async with self.pool.borrow(deadline) as connection:
                yield connection
        except ConnectionError as error:
            raise ServiceUnavailable(f"The catalogue is not answering: {error}.") from error

    async def _persist(self, attempt: Callable[[], Awaitable[T | Exception]]) -> T:
        give_up = time.monotonic() + PATIENCE
        pause = 0.002
        while True:
            try:
                outcome = await attempt()
            except ConnectionError as error:
                if isinstance(error.__cause__, asyncpg.DiskFullError):
                    raise ServiceUnavailable("The catalogue's disk is full. It is safe to try again.") from error
                outcome = error
            if not isinstance(outcome, Exception):
                return outcome
            if isinstance(outcome, KestrelError):
                raise outcome
            if time.monotonic() > give_up:
                raise ServiceUnavailable(f"The catalogue is away or too busy: {outcome}. It is safe to try again.")
            await asyncio.sleep(random.uniform(0, pause))
            pause = min(2 * pause, 0.4)

    async def _transact(self, work: Work[T], actor: str, long: bool) -> T | Exception:
        """Refusals and conflicts are returned, not raised, so that their connection goes back to the pool."""
        committing = False
        reset = "; RESET transaction_timeout" if long else ""
        deadline = LONG_DEADLINE if long else DEADLINE
        try:
            async with self.pool.borrow(deadline, repeatable=lambda: not committing) as connection:
                await self._keep_time(connection)
                await self._begin(
                    connection, UNPINNED.format("") if long else f"BEGIN; SET LOCAL lock_timeout = '{LOCK_WAIT}'"
                )
                tx = Tx(connection, self.grid, actor)
                try:
                    result = await work(tx)
                    await tx.flush()
                    committing = True
                    await connection.execute(f"{tx.last_checks()}; EXECUTE fence; COMMIT{reset}")
                except (KestrelError, *CONFLICTS) as refusal:
                    committing = False
                    await connection.execute(f"ROLLBACK; EXECUTE fence{reset}")
                    return refusal
        except ConnectionError as error:
            if committing:
                raise ServiceUnavailable("The catalogue went away while saving. It is safe to try again.") from error
            raise
        if tx.wakes:
            self.on_wake(tx.wakes)
        return result

    async def _read(self, work: Work[T]) -> T | Exception:
        async with self.pool.borrow(DEADLINE, repeatable=lambda: True) as connection:
            tx = _Reading(connection, self.grid, self.name)
            outcome: T | Exception
            try:
                outcome = await work(tx)
            except (KestrelError, Retry) as refusal:
                outcome = refusal
            except KeyError:  # Perhaps a store that is newer than our grid.
                if await self._is_current(connection, "", tx.grid):
                    raise
                outcome = Retry()
            if tx.fenced or await self._is_current(connection, "EXECUTE fence", tx.grid):
                return outcome
            await self._load_grid(connection, tx.grid)
            return Retry("the stores or settings keep changing")

    async def _begin(self, connection: asyncpg.Connection, opening: str) -> None:
        grid = self.grid
        if not await self._is_current(connection, opening, grid):
            await self._load_grid(connection, grid)

    async def _is_current(self, connection: asyncpg.Connection, first: str, grid: Grid) -> bool:
        if connection not in self._prepared:  # Not on connecting, since a migration would hold up `await_fence`.
            await connection.execute(PREPARED.format(fence=FENCE))
            self._prepared.add(connection)
        # The row count of the last statement comes back with its status, which saves a round trip.
        status = await connection.execute(f"{first}; EXECUTE grid_is({grid.version:d})")
        return status == "SELECT 1"

    async def _load_grid(self, connection: asyncpg.Connection, stale: Grid) -> None:
        async with self._loading_grid:
            if self.grid is stale or not await self._is_current(connection, "", self.grid):
                # The version is read first, so a change or a migration made meanwhile only causes another load.
                version = await connection.fetchval("SELECT version FROM grid_version")
                await self.pool.recognise(connection)
                self.grid = await _read_grid(connection, version)


async def _read_grid(connection: asyncpg.Connection, version: int) -> Grid:
    stores = await connection.fetch("SELECT * FROM stores ORDER BY id")
    former = await connection.fetch("SELECT *, '' AS url, true AS draining FROM former_stores ORDER BY id")
    settings = await connection.fetch("SELECT key, value FROM settings")
    keys = await connection.fetch(
        "SELECT id, private_pem, extract(epoch FROM signs_from)::float8 FROM signing_keys ORDER BY signs_from"
    )
    timeline = await timekeeping.follow(connection)
    return Grid(
        [Store(**dict(row.items()), timeline=timeline) for row in stores],
        {row["key"]: row["value"] for row in settings},
        [KeyRecord(*row) for row in keys],
        version,
        timeline,
        former=[Store(**dict(row.items())) for row in former],
    )
