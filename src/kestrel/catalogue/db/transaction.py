"""One unit of work on the catalogue, and the bookkeeping that commits with it."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import asynccontextmanager
from datetime import datetime
from enum import IntEnum
from functools import cached_property
from typing import TYPE_CHECKING, Any, Protocol, TypeVar, cast

import asyncpg
import msgspec

from kestrel.catalogue.db import event_batches
from kestrel.catalogue.db.statements import array_text, as_one, spelt_out, statements_beside
from kestrel.model.counts import PAID_FOR, Counter, CounterKey, Occupancy
from kestrel.model.directory import Name
from kestrel.model.events import Event
from kestrel.model.files import File
from kestrel.model.funds import Spending
from kestrel.model.grid import Grid
from kestrel.model.timeline import WallTime
from kestrel.net.pacing import paced

if TYPE_CHECKING:
    from kestrel.catalogue.db.directory import Directory

SQL = statements_beside(__file__)
T = TypeVar("T")

STIRRED_A_ROW = 1000  # Rules. The announcer takes whole rows.
MOST_IN_TIME = 25_000  # Spread collections. More may take longer than a transaction usually has.


class Retry(Exception):
    """What the transaction read has changed under it. It is rolled back and run again."""


class Away(Retry):
    """A cell that the work needs does not answer."""

    def __init__(self, cell: int) -> None:
        super().__init__(f"cell {cell} is not answering")
        self.cell = cell


class NeedsTime(Retry):
    """The work is run again with no limit on its length."""


class Gate(IntEnum):
    """Classes of advisory lock on things other than files. 0 is the migrations', 1 the counter shards'."""

    COLLECTION = 2
    LINKS = 3
    ACCOUNT = 4
    SINGLETON = 5
    SPACE = 20
    EVICTION = 21
    LOANS = 22
    STORE = 23
    PARTS = 24  # A collection's list of parts. The guard shares it, or else PLACING, and a spreading takes both alone.
    PLACING = 25
    FOLLOWING = 26  # Taken alone while a collection is sent, at its home and in each part.
    SPREADING = 27  # Of a collection, to one cell and then to any. It only saves work.
    RIGHT_OF_WAY = 28
    CLAIMS = 29  # Shared by all that make names, in `claims_stand`.
    REGROUPING = 290  # This and the next two: see `regrouping`.
    TOTALLING = 291
    TURNSTILE = 292
    RECALL_LINE = 520
    STORE_FILES = 62
    CAMPAIGNS = 580  # One for the whole cell, so that no campaign misses an exception or an undo.
    CHECK = 63
    PACKING = 64  # See `schema/packer.sql`.
    SIZES = 65
    WEBHOOKS = 86
    METADATA = 140
    METADATA_BLOCK = 141


def _keys(ids: Iterable[int]) -> list[int]:
    return sorted({id_ & 0x7FFFFFFF for id_ in ids})


async def side_by_side(steps: Iterable[Awaitable[T]]) -> list[T]:
    """Like `gather`, but none is left running when one fails."""
    if len(all_steps := list(steps)) == 1:
        return [await all_steps[0]]
    outcomes = await asyncio.gather(*all_steps, return_exceptions=True)
    if failure := next((one for one in outcomes if isinstance(one, BaseException)), None):
        raise failure
    return cast(list[T], outcomes)


class Glance(Protocol):
    """`Database.glance`."""

    async def __call__(self, cell: int, work: Callable[["Tx"], Awaitable[T]]) -> T: ...


class Across(Protocol):
    """What work sees of an `across.Crossing`."""

    subjects: set[int]
    regrouped: set[int]
    directory: "Directory"
    counted: set[int]
    sending: bool
    untimed: bool

    @property
    def members(self) -> list["Tx"]: ...

    async def at(self, cell: int) -> "Tx": ...


class Tx:
    def __init__(self, connection: asyncpg.Connection, grid: Grid, actor: str, glance: Glance | None = None) -> None:
        self._glance = glance
        self.connection = connection
        self.grid = grid
        self.actor = actor  # Recorded with events that name nobody else.
        self.counts: dict[CounterKey, list[int]] = defaultdict(lambda: [0, 0])
        self.events: list[Event] = []
        self.stirred: set[int] = set()  # Rules whose state may have changed.
        self.wakes: set[str] = set()  # Queues that have gained work.
        self.holds: dict[int, File | None] = {}  # What `files.hold_free` has taken and read, and has yet to lend out.
        self.charges: list[dict[str, Any]] = []  # The limits that must hold at the commit: see `quotas.confirm`.
        self.added: dict[int, int] = defaultdict(int)  # By account, bytes charged or reserved. Refunds do not count.
        self.crossing: Across | None = None  # Set for the transactions of a catalogue that has several cells.
        self.claimed: dict[Name, int] = {}  # What the directory has answered for this work: see `claims`.
        self.claimed_of: set[tuple[int, str]] = set()  # The cells that answered, each with its start's origin.
        self.knows_subscriptions = False  # See `hearing.require_subscriptions`.
        self._deferred: dict[str, list[tuple[object, ...]]] = {}

    @cached_property
    def spending(self) -> Spending:
        """Only with several cells."""
        return Spending()

    async def at(self, cell: int) -> "Tx":
        """This transaction in that cell. All commit or none. Only `Database.run` can reach another cell."""
        if cell == self.grid.cell:
            return self
        if not self.crossing:
            raise RuntimeError(f"This work is in cell {self.grid.cell}, and cannot reach cell {cell}.")
        return await self.crossing.at(cell)

    def expect_parts(self) -> None:
        """A hint that this work may change what parts have to follow. Without it, such work runs twice."""
        if self.crossing:
            self.crossing.sending = True

    def require_time(self, collections: int) -> None:
        """Before it changes so many that may be spread."""
        if collections > MOST_IN_TIME and self.crossing and not self.crossing.untimed:
            raise NeedsTime

    async def keep_alive(self) -> None:
        """Between long steps in single cells, so that the others do not take this process for frozen."""
        if self.crossing and len(self.crossing.members) > 1:
            await side_by_side(member.connection.execute("SELECT") for member in self.crossing.members)

    async def everywhere(self) -> list["Tx"]:
        """This transaction in each cell, in their order."""
        return await self.at_each(self.grid.cells) or [self]

    async def at_each(self, cells: Iterable[int]) -> list["Tx"]:
        return await side_by_side(map(self.at, cells)) if self.grid.cells else []

    async def glance(self, cell: int, work: Callable[["Tx"], Awaitable[T]]) -> T:
        """A read of another cell, which does not join this transaction."""
        assert self._glance
        return await self._glance(cell, work)

    async def elsewhere(
        self, work: Callable[["Tx"], Awaitable[T]], *, leaving_out_silent: bool = False
    ) -> dict[int, T]:
        """What `work` reads in each other cell. None joins this transaction, but those that have show its writes."""
        members = {one.grid.cell: one for one in self.crossing.members} if self.crossing else {}
        answers: dict[int, T] = {}

        async def ask(cell: int) -> None:
            if cell in members:
                await members[cell].flush()
            try:
                answers[cell] = await (work(members[cell]) if cell in members else self.glance(cell, work))
            except Away:
                if not leaving_out_silent:
                    raise

        if self.grid.cells:
            await side_by_side(ask(cell) for cell in self.grid.cells if cell != self.grid.cell)
        return answers

    async def in_each(self, work: Callable[["Tx"], Awaitable[T]]) -> dict[int, T]:
        """What `work` reads here, and in each other cell that answers."""
        return {self.grid.cell: await work(self)} | await self.elsewhere(work, leaving_out_silent=True)

    @asynccontextmanager
    async def impatient(self) -> AsyncIterator[None]:
        """Surrounds the taking of an exclusive lock that crossings share.

        A prepared one may keep its share for long, and all others would queue behind this wait. So it gives up soon.
        """
        if not self.grid.cells:
            yield
            return
        usual = await self.value("SELECT current_setting('lock_timeout'), set_config('lock_timeout', '200ms', true)")
        yield
        await self.execute("SELECT set_config('lock_timeout', $1, true)", usual)

    async def rows(self, statement: str, *arguments: object) -> list[asyncpg.Record]:
        if self._deferred:
            await self._write_deferred()
        return await self.connection.fetch(statement, *arguments)

    async def last_rows(self, statement: str, *arguments: object) -> list[asyncpg.Record]:
        """Like `rows`, for a query in no order that ends its work. In a read, the fence then travels with it."""
        return await self.rows(statement, *arguments)

    async def row(self, statement: str, *arguments: object) -> asyncpg.Record | None:
        return next(iter(await self.rows(statement, *arguments)), None)

    async def column(self, statement: str, *arguments: object) -> list[Any]:
        return [row[0] for row in await self.rows(statement, *arguments)]

    async def value(self, statement: str, *arguments: object) -> Any:
        return next(iter(await self.column(statement, *arguments)), None)

    async def execute(self, statement: str, *arguments: object) -> None:
        await self.rows(statement, *arguments)

    def paced(self, items: Iterable[T]) -> AsyncIterator[T]:
        """For a loop that may be long. Its pauses also show the catalogue that this process has not frozen."""
        return paced(items, lambda: self.connection.execute("SELECT"), turn=0.03)

    async def now(self) -> datetime:
        """The catalogue's clock, which is the only one that decisions use."""
        moment: datetime = await self.value("SELECT catalogue_clock()")
        return moment

    async def wall(self) -> WallTime:
        """The time of day at the catalogue's machine."""
        date: datetime = await self.value("SELECT wall_clock()")
        return date

    async def for_all(self, statement: str, rows: Iterable[tuple[object, ...]]) -> list[asyncpg.Record]:
        """Runs the statement once, with each column of the rows as an array. Does nothing if there are no rows."""
        columns = list(zip(*rows, strict=True))
        return await self.rows(*spelt_out(statement, columns)) if columns else []

    def defer(self, statement: str, rows: Iterable[tuple[object, ...]]) -> None:
        """Like `for_all`, for a write with no result. It is sent before the next statement, or the commit.

        Deferred writes travel as one statement, in which they cannot see each other and must not touch the same row.
        """
        if rows := list(rows):
            self._deferred.setdefault(statement, []).extend(rows)

    async def _write_deferred(self) -> None:
        deferred, self._deferred = self._deferred, {}
        columns = [column for rows in deferred.values() for column in zip(*rows, strict=True)]
        await self.connection.fetch(*spelt_out(as_one(tuple(deferred)), columns))

    async def lock(self, gate: Gate, ids: Iterable[int], *, shared: bool = False) -> None:
        """Locks until the transaction ends. Ids that agree in their low 31 bits merely take turns."""
        if keys := _keys(ids):
            await self.execute(SQL.lock_shared if shared else SQL.lock, gate, keys)

    async def lock_alone(self, gate: Gate, ids: Iterable[int]) -> None:
        """For a gate that crossings share."""
        if keys := _keys(ids):
            async with self.impatient():
                await self.lock(gate, keys)

    async def try_lock(self, gate: Gate, id_: int) -> bool:
        return bool(await self.value(SQL.try_lock, gate, id_))

    async def flush(self) -> None:
        """Writes the bookkeeping gathered so far. Committing does this too."""
        self.defer(SQL.add_events, event_batches.packed(self.events, self.actor))
        stirred, most = list(self.stirred), STIRRED_A_ROW
        self.defer(SQL.stir, ((array_text(stirred[start : start + most]),) for start in range(0, len(stirred), most)))
        self.defer(SQL.add_counts, ((*key, files, size) for key, (files, size) in self.counts.items() if files or size))
        for (kind, account, _), (_, size) in self.counts.items():
            if size > 0 and kind in PAID_FOR:
                self.added[account] += size
        for (kind, subject, part), (_, size) in self.counts.items() if self.grid.cells else ():
            if kind in PAID_FOR:
                self.spending.gains[subject][part] += size
            elif kind is Counter.STORED and part != Occupancy.UNPAID:
                self.spending.gains[-subject][subject] += size
        if self.stirred:
            self.wakes.add("stirred")
        if self._deferred:
            await self._write_deferred()
        self.counts.clear()
        self.events.clear()
        self.stirred.clear()

    def last_checks(self) -> str:
        """SQL that is sent with the commit, and so can have no parameters. As hexadecimal, users' text stays text."""
        if self.grid.cells and (grown := self.spending.grown()):
            facts = (msgspec.json.encode(one).hex() for one in (grown, self.spending.claimed(), self.spending.limits))
            return "EXECUTE confirm_in_cell('{}', '{}', '{}')".format(*facts)
        if not self.charges:
            return ""
        spelt = msgspec.json.encode([one | {"added": self.added[one["account"]]} for one in self.charges]).hex()
        return f"EXECUTE confirm('{spelt}')"
