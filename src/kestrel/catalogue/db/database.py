"""The way into the catalogue: transactions and reads, retried and fenced.

A deposed primary still answers reads. So no result, not even a refusal, is returned before a commit on the same
connection has reached the synchronous standby. That commit is the fence.
"""

import asyncio
import math
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import AsyncExitStack, asynccontextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from functools import cache, partial
from typing import TypeVar
from weakref import WeakSet

import asyncpg

from kestrel.catalogue.db import allowances, changed_stores, last_commits, migrate, timekeeping, verdicts
from kestrel.catalogue.db.across import Crossing
from kestrel.catalogue.db.connections import BORROWER, SESSION, Pool, Silenced, for_everyone
from kestrel.catalogue.db.directory import Directory
from kestrel.catalogue.db.fences import FENCE, FENCE_IF_REPLICATED, require_replicated
from kestrel.catalogue.db.primary import servers_in
from kestrel.catalogue.db.right_of_way import INSISTS_FOR, YIELDS_AFTER, RightOfWay
from kestrel.catalogue.db.standbys import Declined, Standbys
from kestrel.catalogue.db.tally import Tally
from kestrel.catalogue.db.transaction import Away, NeedsTime, Retry, Tx
from kestrel.catalogue.db.transaction import side_by_side as side_by_side
from kestrel.catalogue.db.verdicts import Verdict
from kestrel.model.cells import Cell
from kestrel.model.errors import KestrelError, ServiceUnavailable
from kestrel.model.funds import Uncounted
from kestrel.model.grid import Grid, KeyRecord
from kestrel.model.links import Break
from kestrel.model.settings import API_OUTAGE_PATIENCE, DELETION_DOUBT
from kestrel.model.stores import Store, own_columns
from kestrel.net.clock import CellClock, clock, steady

T = TypeVar("T")
Work = Callable[[Tx], Awaitable[T]]
Remember = Callable[[], Awaitable[None]]

DEADLINE = 25.0
LONG_DEADLINE = 3600.0
FENCE_DEADLINE = 3.0  # After a partition, a new connection is quicker than the old one's next retransmission.
GLANCE_DEADLINE = 2.5  # Less than the transaction that waits for it may be idle.
PATIENCE = 30.0  # How long a call waits for a catalogue that is away.
CELL_PATIENCE = 10.0  # How long it waits for another cell, which may be failing over.
SILENT_AFTER = 1.0  # Seconds without a commit.
CUT_OFF_AFTER = 3.0  # The same, while the cell's steward says that it commits.
READ_PATIENCE = 3.0  # How long a read waits for a cell that is known to be silent.
# These share a message with BEGIN or COMMIT. Such a message is not prepared, so each would else be planned every time.
PREPARED = """PREPARE fence AS {fence}; PREPARE grid_is (bigint) AS SELECT FROM grid_version WHERE version = $1;
    PREPARE confirm (text) AS SELECT confirm_charges(convert_from(decode($1, 'hex'), 'UTF8')::jsonb);
    PREPARE confirm_in_cell (text, text, text) AS SELECT confirm_allowances(
        convert_from(decode($1, 'hex'), 'UTF8')::jsonb, convert_from(decode($2, 'hex'), 'UTF8')::jsonb,
        convert_from(decode($3, 'hex'), 'UTF8')::jsonb)"""
# For work that reads whole tables or filters in ways that only the planner can judge.
UNPINNED = """SET transaction_timeout = 0; BEGIN {}; SET LOCAL idle_in_transaction_session_timeout = '60s';
    SET LOCAL tcp_user_timeout = '60s'; SET LOCAL plan_cache_mode = force_custom_plan; SET LOCAL enable_seqscan = on;
    SET LOCAL enable_hashjoin = on; SET LOCAL enable_mergejoin = on; SET LOCAL enable_bitmapscan = on"""
UNTIMED = "SET transaction_timeout = 0; BEGIN"
# The server's timer takes a new limit only if it has been stopped.
STRETCHED = """BEGIN; SET LOCAL transaction_timeout = 0; SET LOCAL transaction_timeout = '{:d}s';
    SET LOCAL idle_in_transaction_session_timeout = '{:d}s'"""
CONFLICTS = (Retry, asyncpg.DeadlockDetectedError, asyncpg.SerializationError, asyncpg.LockNotAvailableError)
# The SQLSTATE 09000, with which a cell refuses to commit a change that other cells have yet to be sent.
UNSENT = asyncpg.TriggeredActionError
SHORT = asyncpg.WithCheckOptionViolationError  # With this it refuses to commit beyond an allowance.
CHEAP_TO_REPEAT = 0.25  # Seconds. Longer work sees to its allowances before it tries to commit.
WORTH_REPEATING = 5.0  # Seconds. Longer work borrows within its own transaction.
LOCK_WAIT = "15s"  # Less than a transaction may take, so that waiting for another is not taken for too much work.


@dataclass(slots=True)
class _Hindsight:
    """What the earlier tries of some work have shown that it needs from other cells."""

    stretch: int = 1  # This alone is known beforehand.
    sending: bool = False
    untimed: bool = False
    yielded: bool = False
    patience: float = YIELDS_AFTER
    borrowing: bool = False
    lent_ahead: bool = False
    counted: set[int] = field(default_factory=set)


class _Reading(Tx):
    fenced = False  # By its latest statement.
    fence = FENCE

    async def rows(self, statement: str, *arguments: object) -> list[asyncpg.Record]:
        self.fenced = False
        return await super().rows(statement, *arguments)

    async def last_rows(self, statement: str, *arguments: object) -> list[asyncpg.Record]:
        rows = await self.rows(_with_fence(statement, len(arguments), self.fence), *arguments, self.grid.version)
        self.fenced = bool(rows)
        return rows  # If there are none because the grid has changed, the whole read is repeated.


@cache
def _with_fence(statement: str, parameters: int, fence: str) -> str:
    """It gives rows only if it commits the fence, and if one more parameter is the grid's version."""
    current = f"{fence} FROM grid_version WHERE version = ${parameters + 1}"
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
        self._keeper, self._time_kept = timekeeping.Keeper(), -math.inf
        # Brings the other cells up to what a transaction has changed. It is run before a commit that may need it.
        self.send: Work[None] = _nothing
        self.directory = Directory(self.reach, self.know_of, lambda: self.grid, lambda cell: self.cell(cell).either)
        self.tally = Tally()
        self._right_of_way = RightOfWay()
        self._borrowers = asyncio.Semaphore(size)  # They wait for no turn in any pool.
        self._probe: asyncio.Future[tuple[bool | BaseException]] | None = None  # Slow crossings share it.
        self.vouched_for = False  # Its steward has lately said that it commits.
        self.serves_callers = False  # It sees a failover out for them, so that no call fails.
        self.silent_since = math.inf  # As `watch` has found, whoever takes its verdicts.
        self._fences = 0
        replicated = len(servers_in(url)) > 2
        self._standbys = Standbys(self.pool, url, lambda: self._fences, self.await_fence) if replicated else None
        self.url, self._size, self._own = url, size, True
        self._cells: dict[int, Database] = {}  # All the cells of one process share this.

    def cell(self, number: int) -> "Database":
        """The way into that cell, opened on demand. It must be in the grid that was last read."""
        if number == self.grid.cell:
            return self
        if number not in self._cells:
            self._cells.setdefault(self.grid.cell, self)
            self._cells[number] = other = self.beside(self.grid.cells[number])
            other.pool.on_estranged, other.send, other._cells = self.pool.on_estranged, self.send, self._cells
            other.serves_callers, other.pool.seldom_used = self.serves_callers, bool(number) and self.name != "api"
            other.grid, other.pool.listed, other.pool.visiting = self.grid.lent_to(number), True, True
        return self._cells[number]

    @property
    def silent(self) -> bool:
        """As `watch` has found."""
        return self.pool.silent

    @property
    def may_be_failing_over(self) -> bool:
        """It is silent, but not yet for so long that calls are refused."""
        lasted = time.monotonic() - self.silent_since
        return self.serves_callers and 0 <= lasted < self.grid[API_OUTAGE_PATIENCE].total_seconds()

    @property
    def takes_look_ups(self) -> bool:
        """Although it is silent: its standby has just answered one."""
        return bool(self._standbys and time.monotonic() - self._standbys.answered_at < READ_PATIENCE)

    @property
    def is_replicated(self) -> bool:
        return self._standbys is not None

    @property
    def clock(self) -> CellClock:
        return clock if self._own else clock.beside(self.pool.cell)

    async def everywhere(self, ask: Callable[["Database"], Awaitable[T]]) -> dict[int, T]:
        """Each cell's answer, asked side by side. `ask` must read, so that a cell that has just joined shows."""
        answers: dict[int, T] = {}
        while wanted := sorted({self.grid.cell, *self.grid.cells} - answers.keys()):
            answers |= zip(wanted, await side_by_side(ask(self.cell(cell)) for cell in wanted), strict=True)
        return answers

    async def watch(self, note: Callable[[bool], None] | None = None, *, patience: float = 0) -> None:
        """Finds out whether the cell is `silent`. It waits in steps, so that a pause of our own does not count.

        Any other work that commits meanwhile shows that the cell is only slow, as with a new connection under load.
        The steps are short, so that a loop that is behind gives the fence many turns.
        `note` takes the verdicts in place of the pool. `patience` is in seconds, if not the usual.
        """
        note = note or self.pool.note_silence
        async with asyncio.TaskGroup() as tasks:
            fence = tasks.create_task(self.await_fence())
            await self.allow_for_distance(fence)
            quiet, step = 0.0, SILENT_AFTER / 16
            while not fence.done():
                silent = quiet >= (patience or (CUT_OFF_AFTER if self.vouched_for else SILENT_AFTER))
                self.silent_since = min(self.silent_since, time.monotonic()) if silent else math.inf
                note(silent)
                fences = self._fences
                await asyncio.wait([fence], timeout=step)
                quiet = quiet + step if fences == self._fences else 0
        self.silent_since = math.inf
        note(False)

    async def allow_for_distance(self, fence: asyncio.Task[None]) -> None:
        """Before a fence's silence is timed."""
        if (seconds := self.pool.allowance) > 0.01:
            await asyncio.wait([fence], timeout=seconds)

    async def know_of(self, cells: Iterable[int]) -> None:
        """For cells that may have joined since this process last read the grid."""
        if unknown := set(cells) - {self.grid.cell, *self.grid.cells}:
            await self.refresh_grid()
            if unknown := unknown - {self.grid.cell, *self.grid.cells}:
                raise ServiceUnavailable(f"Cell {min(unknown)} is still joining. It is safe to try again.")

    def beside(self, cell: Cell) -> "Database":
        """A way of its own into that database, which need not be a cell yet. The process does not go by its clock."""
        other = Database(cell.url(self.url), self.name, self._size)
        other.pool.system, other.pool.cell, other._own = cell.system, cell.id, False
        other.pool.enters_closed = self.pool.enters_closed
        other.pool.set_up = lambda connection: timekeeping.mark_moments(connection, other.clock)
        return other

    @asynccontextmanager
    async def reach(self, cell: int) -> AsyncIterator[asyncpg.Connection]:
        """A bare connection, for `verdicts`."""
        with for_everyone(queue=False):
            async with self.cell(cell).pool.borrow(FENCE_DEADLINE) as connection:
                yield connection

    async def finish_crossings(self, subjects: Iterable[int]) -> None:
        """Returns once every cell has what this one has committed about these collections.

        A repeat that finds its work done calls this before it answers, since the first try may have died half-way.
        """
        if self.grid.cells and (wanted := list(subjects)):
            for verdict in await self.read(lambda tx: verdicts.unfinished(tx.connection, wanted)):
                await self._finish(verdict)

    async def run(self, work: Work[T], *, actor: str | None = None, long: bool = False, stretch: int = 1) -> T:
        """Runs `work` in a transaction, again if need be, so it must do nothing but talk to the catalogue.

        A KestrelError rolls it back. `long` lifts the time limit and the pinned plans. `stretch` multiplies the limits.
        """
        needs = _Hindsight(stretch)

        async def attempt() -> T | Exception:
            if not needs.yielded or self.cell(0).silent:
                return await self._transact(work, actor or self.name, long, needs)
            async with self._right_of_way.taken(self.cell(0).pool) as needs.patience:
                return await self._transact(work, actor or self.name, long, needs)

        return await self._persist(attempt, stretch)

    async def read(self, work: Work[T]) -> T:
        """Runs statements that change nothing, each on its own snapshot, and then the fence."""
        return await self._persist(lambda: self._read(work))

    async def look_up(self, work: Work[T], *, probing: bool = False) -> T:
        """Like `read`, but goes on through a failover. The work takes no lock, and may run twice at once.

        Unless it is `probing` whether the catalogue can commit, it waits for no disk of a server that has no rival.
        """
        if not (self._standbys or probing):
            return await self._persist(lambda: self._read(work, FENCE_IF_REPLICATED))

        async def at_standby(connection: asyncpg.Connection) -> T:
            await self._begin(connection, "")
            try:
                result = await work(tx := Tx(connection, self.grid, self.name, self.glance))
            except (KestrelError, Retry, KeyError):  # Left to the primary.
                raise Declined from None
            if not await self._is_current(connection, "", tx.grid):
                raise Declined
            return result

        return await self.either(partial(self.read, work), at_standby)

    async def either(
        self, at_primary: Callable[[], Awaitable[T]], at_standby: Callable[[asyncpg.Connection], Awaitable[T]]
    ) -> T:
        """Like `look_up`, for a bare statement."""
        if not (self._standbys and self.serves_callers):
            return await at_primary()
        return await self._standbys.either(at_primary, at_standby)

    async def glance(self, cell: int, work: Work[T]) -> T:
        """Reads another cell for work that has a connection here. So it waits for no turn, and not for a failover."""
        other = self.cell(cell)
        with suppress(ConnectionError, TimeoutError), for_everyone(queue=False):
            async with asyncio.timeout(GLANCE_DEADLINE):
                while not other.silent:
                    if not isinstance(outcome := await other._read(work), Exception):
                        return outcome
                    if not isinstance(outcome, Retry):
                        raise outcome
        raise Away(cell)

    async def insist(self, ask: Callable[[], Awaitable[T]]) -> T:
        """Repeats what finds a cell `Away`, for as long as `run` would."""

        async def attempt() -> T | Exception:
            try:
                return await ask()
            except Away as away:
                return away

        return await self._persist(attempt)

    async def peek(self, work: Work[T]) -> T:
        """Runs statements with no transaction and no fence, so each write commits by itself.

        For hints, claims and heartbeats: nothing may be promised on the result, and no work given up.
        """
        async with self._reaching(DEADLINE) as connection:
            result = await work(tx := Tx(connection, self.grid, self.name, self.glance))
            await tx.flush()
            return result

    @asynccontextmanager
    async def snapshot(self, same_as: str | None = None) -> AsyncIterator[Tx]:
        """One unchanging view with no retry and no time limit. It holds back vacuum, so prefer pages of short reads.

        `same_as` is the name under which another has exported its view.
        """
        async with self._reaching(math.inf) as connection, self._view(connection, same_as) as tx:
            yield tx

    async def read_unpinned(self, work: Work[T]) -> T:
        """Like `read`, in a `snapshot` of its own. The work must limit its own time."""

        async def attempt() -> T:
            async with self.pool.borrow(math.inf, repeatable=lambda: True) as connection, self._view(connection) as tx:
                return await work(tx)

        return await self._persist(attempt)

    @asynccontextmanager
    async def _view(self, connection: asyncpg.Connection, same_as: str | None = None) -> AsyncIterator[Tx]:
        shared = f"; SET TRANSACTION SNAPSHOT '{same_as}'" if same_as else ""
        await self._begin(connection, UNPINNED.format(f"ISOLATION LEVEL REPEATABLE READ{shared}"))
        yield Tx(connection, self.grid, self.name, self.glance)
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
            self.pool.witness.moment = (await self._keeper.keep(connection, self.clock)).timestamp()
            self._time_kept = steady()

    def close(self) -> None:
        for each in (self, *self._cells.values()) if self._own else (self,):
            each.pool.close()
            if each._standbys:
                each._standbys.close()

    @asynccontextmanager
    async def _reaching(self, deadline: float) -> AsyncIterator[asyncpg.Connection]:
        try:
            async with self.pool.borrow(deadline) as connection:
                yield connection
        except ConnectionError as error:
            raise self._unavailable(f"is not answering: {error}.") from error

    def _unavailable(self, how: str) -> ServiceUnavailable:
        if not self.grid.cells:
            return ServiceUnavailable(f"The catalogue {how}")
        return ServiceUnavailable(f"Cell {self.grid.cell} of the catalogue {how}", cell=self.grid.cell)

    async def _persist(self, attempt: Callable[[], Awaitable[T | Exception]], stretch: int = 1) -> T:
        began, pause, silenced = time.monotonic(), 0.002, False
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
            if isinstance(outcome, Away):
                await self._await_cell(outcome)
            if isinstance(outcome, Silenced):  # The next try lets its borrower choose to wait.
                if silenced and time.monotonic() - began > READ_PATIENCE and not self.may_be_failing_over:
                    raise not_answering(self.grid.cell) from Away(self.grid.cell)
                silenced = True
            elif time.monotonic() - began > PATIENCE * stretch:
                raise self._unavailable(f"is away or too busy: {outcome}. It is safe to try again.")
            await asyncio.sleep(random.uniform(0, pause))
            pause = min(2 * pause, 0.4)

    async def _await_cell(self, away: Away) -> None:
        """For as long as a failover takes, and holding nothing. A batch does not wait for one that is known silent."""
        other = self.cell(away.cell)
        with suppress(TimeoutError):
            if BORROWER.get() or not other.silent:
                return await asyncio.wait_for(other.await_fence(), CELL_PATIENCE)
        raise not_answering(away.cell) from away

    async def _transact(self, work: Work[T], actor: str, long: bool, needs: _Hindsight) -> T | Exception:
        """Refusals and conflicts are returned, not raised, so that their connection goes back to the pool."""
        committing = committed = whole = False
        crossing: Crossing | None = None
        commit: last_commits.Commit | None = None
        branches: list[Remember] = []
        untimed = long or needs.untimed
        opening = UNPINNED.format("") if long else UNTIMED if untimed else _timed(needs.stretch)
        reset = "; RESET transaction_timeout" if untimed else ""
        deadline = LONG_DEADLINE if untimed else DEADLINE * needs.stretch
        outcome: T | Exception
        try:
            async with self.pool.borrow(deadline, repeatable=lambda: not committing) as connection:
                await self._keep_time(connection)
                await self._begin(connection, opening if long else f"{opening}; SET LOCAL lock_timeout = '{LOCK_WAIT}'")
                tx = Tx(connection, self.grid, actor, self.glance)
                async with AsyncExitStack() if tx.grid.cells else nullcontext() as others:
                    if others is not None:
                        join = partial(self._join, others, actor, opening, untimed, deadline, [connection], branches)
                        crossing = Crossing(tx, join, self.directory, needs.patience, needs.stretch)
                        crossing.counted, crossing.untimed, began = needs.counted, untimed, time.monotonic()
                    try:
                        outcome = await work(tx)
                        if crossing and (needs.sending or crossing.sending or crossing.others):
                            await self.send(tx)
                        if crossing and (needs.borrowing or time.monotonic() - began > CHEAP_TO_REPEAT):
                            brief = time.monotonic() - began < WORTH_REPEATING
                            await allowances.cover(tx, rather_ahead=brief and not needs.lent_ahead)
                        has_events = bool(tx.events)
                        await tx.flush()
                        if crossing and crossing.others:
                            await crossing.prepare()
                        matters = has_events or (crossing and crossing.others)
                        is_noted = self.serves_callers or (matters and self.pool.witness.line is not None)
                        committing, commit = True, last_commits.next_of(connection) if is_noted else None
                        remember = self._remembering(commit, tx.grid)
                        noted = commit.statement if commit else ""
                        await connection.execute(f"{tx.last_checks()}; {noted}; EXECUTE fence; COMMIT{reset}")
                    except (KestrelError, UNSENT, SHORT, Uncounted, *CONFLICTS) as refusal:
                        committing, outcome = False, refusal
                        await connection.execute(f"ROLLBACK; EXECUTE fence{reset}")
                        if crossing:
                            await crossing.roll_back()
                    else:
                        require_replicated(connection)
                        committed, self._fences = True, self._fences + 1
                        whole = not (crossing and crossing.others) or await crossing.commit()
        except ConnectionError as error:
            if committing and not committed:
                if (known := await self._took_effect(commit if self.serves_callers else None)) is None:
                    raise self._unavailable("went away while saving. It is safe to try again.") from error
                committed, whole = known, not (crossing and crossing.others)
            if not committed:
                raise
        if committed and tx.wakes:
            self.on_wake(tx.wakes)
        if committed:
            await remember()
        if committed and crossing:
            self.tally.note(crossed=bool(crossing.others))
        if committed and crossing and not whole:
            await self._finish(crossing.verdict)
        for branch in branches if committed else ():
            await branch()
        if isinstance(outcome, UNSENT):
            if needs.sending:
                raise outcome
            needs.sending = True
            return await self._transact(work, actor, long, needs)
        if isinstance(outcome, allowances.Short):
            needs.borrowing = needs.lent_ahead = True
            await self._borrow_ahead(outcome)
            return await self._transact(work, actor, long, needs)
        if isinstance(outcome, NeedsTime):
            needs.untimed = needs.sending = True
            return await self._transact(work, actor, long, needs)
        if isinstance(outcome, asyncpg.LockNotAvailableError) and crossing and crossing.others:
            needs.yielded, needs.patience = True, INSISTS_FOR
        if isinstance(outcome, SHORT | Uncounted):
            needs.borrowing = True
            needs.counted.update(outcome.accounts if isinstance(outcome, Uncounted) else ())
        return outcome

    def _remembering(self, commit: last_commits.Commit | None, grid: Grid) -> Remember:
        """For when it has taken effect. A catalogue in doubt teaches nothing, since the right one may yet be put back.

        A site's own server may fail over as this machine loses power, so a caller waits until the record is synced.
        """
        witness, synced = self.pool.witness, self.serves_callers and self.pool.memory.is_needed
        if commit and witness.line is not None and not grid[DELETION_DOUBT]:
            return partial(witness.note, commit, witness.line, synced=synced)
        return _unwatched

    async def _took_effect(self, commit: last_commits.Commit | None) -> bool | None:
        """None if that cannot be found out in time."""

        async def ask(commit: last_commits.Commit) -> bool:
            async with self.pool.borrow(DEADLINE) as connection:
                return await last_commits.took_effect(connection, commit)

        with suppress(ServiceUnavailable, TimeoutError), for_everyone():
            async with asyncio.timeout(PATIENCE):
                return await self._persist(partial(ask, commit)) if commit else None
        return None

    async def _borrow_ahead(self, short: allowances.Short) -> None:
        """One try. If that fails, the work borrows for itself, and finds out why."""
        first, lend = self.cell(0), partial(allowances.lend_ahead, cell=self.grid.cell, needs=short.needs)
        with suppress(ConnectionError, ServiceUnavailable), for_everyone(queue=False):
            async with self._borrowers:
                if not first.silent and await first.commits_promptly():
                    await first._transact(lend, self.name, False, _Hindsight())

    async def _join(
        self,
        loans: AsyncExitStack,
        actor: str,
        opening: str,
        untimed: bool,
        deadline: float,
        unminded: list[asyncpg.Connection],
        branches: list[Remember],
        cell: int,
        limits: str,
    ) -> Tx:
        """It waits for no turn, since two crossings could each hold the connections that the other waits for."""
        if (db := self.cell(cell)).silent:
            raise Away(cell)
        try:
            async with asyncio.timeout(FENCE_DEADLINE + db.pool.allowance), AsyncExitStack() as loan:
                with for_everyone(queue=False):
                    connection = await loan.enter_async_context(db.pool.borrow(deadline))
                await db._keep_time(connection)
                commit = None if db.pool.witness.line is None else last_commits.next_of(connection)
                await db._begin(connection, f"{opening}; {limits}; {commit.statement if commit else ''}")
                if untimed:
                    loan.push_async_exit(partial(_limit_again, connection))
                loans.push_async_exit(loan.pop_all())
        except (ConnectionError, TimeoutError) as error:
            raise Away(cell) from error
        branches.append(db._remembering(commit, db.grid))
        loans.callback(asyncio.create_task(db._drop_if_silent(connection)).cancel)
        if unminded:  # The leader's, which needs that only from now on.
            loans.callback(asyncio.create_task(self._drop_if_silent(unminded.pop())).cancel)
        return Tx(connection, db.grid, actor, db.glance)

    async def _drop_if_silent(self, connection: asyncpg.Connection) -> None:
        """Or a crossing would wait for this cell until its deadline, and keep its locks in the others."""
        while True:
            await asyncio.sleep(SILENT_AFTER + self.pool.allowance)
            if not self._probe or self._probe.done():
                self._probe = asyncio.gather(self.commits_promptly(), return_exceptions=True)
            if not all(await asyncio.shield(self._probe)):
                return connection.terminate()

    async def _finish(self, verdict: Verdict) -> None:
        give_up = time.monotonic() + CELL_PATIENCE
        while True:
            try:
                return await verdicts.finish(self.reach, verdict)
            except ConnectionError as error:
                if time.monotonic() > give_up:
                    cells = ", ".join(map(str, verdict.cells))
                    raise ServiceUnavailable(
                        f"The change is saved, but not yet in each of the cells {cells}. It is safe to try again."
                    ) from error
                await asyncio.sleep(0.2)

    async def _read(self, work: Work[T], fence: str = FENCE) -> T | Exception:
        async with self.pool.borrow(DEADLINE, repeatable=lambda: True, patient=False) as connection:
            tx = _Reading(connection, self.grid, self.name, self.glance)
            tx.fence = fence
            outcome: T | Exception
            try:
                outcome = await work(tx)
            except (KestrelError, Retry) as refusal:
                outcome = refusal
            except asyncpg.DeadlockDetectedError as conflict:  # It waited at a gate.
                return Retry(str(conflict))
            except KeyError:  # Perhaps a store that is newer than our grid.
                if await self._is_current(connection, "", tx.grid):
                    raise
                outcome = Retry()
            if tx.fenced or await self._is_current(connection, "EXECUTE fence", tx.grid):
                self._fences += not tx.fenced or tx.fence is FENCE
                return outcome
            await self._load_grid(connection, tx.grid)
            return Retry("the stores or settings keep changing")

    async def _begin(self, connection: asyncpg.Connection, opening: str) -> None:
        grid = self.grid
        if not await self._is_current(connection, opening, grid):
            await self._load_grid(connection, grid)

    async def _is_current(self, connection: asyncpg.Connection, first: str, grid: Grid) -> bool:
        if connection not in self._prepared:  # Not on connecting, since a migration would hold up `await_fence`.
            await connection.execute(f"{PREPARED.format(fence=FENCE)}; {last_commits.PREPARED}")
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
                was, self.grid = self.grid.cells, await _read_grid(connection, version, self.grid, self.clock)
                if self._own and any(one[:4] != self.grid.cells.get(id_, one)[:4] for id_, one in was.items()):
                    self.pool.on_estranged("A cell is now another database, so this process must start afresh.")


def not_answering(cell: int) -> ServiceUnavailable:
    return ServiceUnavailable(f"Cell {cell} is not answering. It is safe to try again.", cell=cell)


def _timed(stretch: int) -> str:
    """The computing between two statements grows with the size too."""
    if stretch == 1:
        return "BEGIN"
    usual = SESSION["transaction_timeout"], SESSION["idle_in_transaction_session_timeout"]
    return STRETCHED.format(*(stretch * int(limit.removesuffix("s")) for limit in usual))


async def _nothing(tx: Tx) -> None:
    pass


async def _unwatched() -> None:
    pass


async def _limit_again(connection: asyncpg.Connection, failure: object, *_: object) -> None:
    if not failure:
        await connection.execute("RESET transaction_timeout")


async def _read_grid(connection: asyncpg.Connection, version: int, last: Grid, its_clock: CellClock) -> Grid:
    [(cell, revision, since)] = await connection.fetch(
        "SELECT id, revision, CASE same_until WHEN $1 THEN same_from ELSE $1 END FROM this_cell", version
    )
    if last.cells and since == last.same_since:
        return last.revised(version, revision)
    cells = await connection.fetch("SELECT * FROM cells ORDER BY id")
    former = await connection.fetch("SELECT *, '' AS url, true AS draining FROM former_stores ORDER BY id")
    broken = await connection.fetch("SELECT * FROM broken_links")
    stalled = await connection.fetch("SELECT source, destination, stall FROM stalled_links")
    drains = await connection.fetch("SELECT store, started_at, dead FROM drains")
    settings = await connection.fetch("SELECT key, value FROM settings")
    fills = await connection.fetch("SELECT name, protects FROM fills")
    mixed = not await connection.fetch("SELECT FROM migrations WHERE name = $1", migrate.MIGRATIONS[-1].stem)
    keys = await connection.fetch(
        "SELECT id, private_pem, extract(epoch FROM signs_from)::float8 FROM signing_keys ORDER BY signs_from"
    )
    timeline = await timekeeping.follow(connection, its_clock)
    stores = await changed_stores.read(connection, last, timeline)
    return Grid(
        stores.values(),
        {row["key"]: row["value"] for row in settings},
        [KeyRecord(*row) for row in keys],
        version,
        timeline,
        cell=cell,
        cells=[Cell(**dict(row.items())) for row in cells],
        revision=revision,
        same_since=since,
        former=[Store(**own_columns(row.items())) for row in former],
        drained_since={store: since for store, since, _ in drains},
        dead=[store for store, _, dead in drains if dead],
        broken=[Break(*row) for row in broken],
        stalled=map(tuple, stalled),
        filling=dict(map(tuple, fills)),
        mixed=mixed,
        by_digest=stores,
        earlier=last,
    )
