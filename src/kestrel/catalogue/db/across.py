"""One transaction in several cells: a crossing.

It begins in one cell, which leads, and grows when its work asks for another with `tx.at`. At its end the leader
writes a verdict, the others prepare, the leader commits, and the others commit. `verdicts` finishes the rest.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from uuid import uuid4

import asyncpg

from kestrel.catalogue.db import verdicts
from kestrel.catalogue.db.directory import Directory
from kestrel.catalogue.db.fences import require_replicated
from kestrel.catalogue.db.transaction import Retry, Tx, side_by_side
from kestrel.catalogue.db.verdicts import Branch, Verdict

# No server sees a deadlock between cells, so no wait is long. And one cell is idle while the work is in another.
CROSSING = "SET LOCAL lock_timeout = '{:.3f}s'; SET LOCAL idle_in_transaction_session_timeout = '{:d}s'"
_IDLE_SECONDS = 20
# Branches stay prepared for as long as a frozen process keeps the leader's transaction open.
_DECIDING = "SET LOCAL idle_in_transaction_session_timeout = '3s'"
# One by one, since setting the sequence could take it back behind a serial that is being drawn.
# It stops at the serial $2. If crossings at once each skipped the whole gap, the gaps would grow for ever.
_SKIP_SERIALS = """SELECT FROM (SELECT generate_series(1, $1::bigint) OFFSET 0) each
    WHERE nextval('orders_and_rights') >= (SELECT $2::bigint - (revision << 32) + serial_base FROM this_cell) LIMIT 1"""
_WAKE = "SELECT set_config('synchronous_commit', 'off', true), pg_notify(queue, '') FROM unnest($1::text[]) queue"


class Crossing:
    def __init__(
        self,
        leader: Tx,
        begin: Callable[[int, str], Awaitable[Tx]],
        directory: Directory,
        patience: float,
        stretch: int,
    ) -> None:
        self._limits = CROSSING.format(patience, _IDLE_SECONDS * stretch)
        self.leader, self._begin, self.directory = leader, begin, directory
        self.others: dict[int, Tx] = {}
        self.subjects: set[int] = set()  # Its collections and calls: see `Database.finish_crossings`.
        self.regrouped: set[int] = set()  # The collections whose members it changes.
        self.counted: set[int] = set()  # The accounts whose use it reads in all cells: see `Uncounted`.
        self.sending = False  # See `Tx.expect_parts`.
        self.untimed = False  # See `NeedsTime`.
        self._has_grown = False
        self._id = uuid4()
        self._prepared: set[int] = set()
        leader.crossing = self

    @property
    def members(self) -> list[Tx]:
        return [self.leader, *self.others.values()]

    @property
    def verdict(self) -> Verdict:
        return Verdict(self._id, self.leader.grid.cell, tuple(self.others))

    async def at(self, cell: int) -> Tx:
        if cell == self.leader.grid.cell:
            return self.leader
        if cell not in self.others:
            if not self._has_grown:
                self._has_grown = True
                await self.leader.connection.execute(self._limits)
            self.others[cell] = tx = await self._begin(cell, self._limits)
            tx.crossing = self
            tx.claimed, tx.claimed_of = self.leader.claimed, self.leader.claimed_of
            if tx.grid.revision != self.leader.grid.revision:
                raise Retry(f"cell {cell} has other stores, settings or accounts than cell {self.leader.grid.cell}")
        return self.others[cell]

    async def prepare(self) -> None:
        """From here on the leader's commit decides."""
        await side_by_side(tx.flush() for tx in self.others.values())
        if any(subject > 0 for subject in self.subjects):
            await self._level_serials()
        await self.leader.execute(verdicts.WRITE, self._id, list(self.others), list(self.subjects))
        await self.leader.connection.execute(_DECIDING)
        await _all(map(self._prepare, self.others))

    async def _level_serials(self) -> None:
        """An order that it has copied to a cell must be older than whatever that cell numbers from now on."""
        drawn = await side_by_side(tx.value("SELECT next_serial()") for tx in self.members)
        serials = dict(zip(self.members, drawn, strict=True))
        highest = max(serials.values())
        if any(serial >> 32 != highest >> 32 for serial in serials.values()):
            raise Retry("the grid has changed meanwhile")
        behind = {tx: highest - serial for tx, serial in serials.items() if serial < highest}
        await side_by_side(tx.execute(_SKIP_SERIALS, gap, highest) for tx, gap in behind.items())

    async def _prepare(self, cell: int) -> None:
        tx = self.others[cell]
        await tx.connection.execute(f"{tx.last_checks()}; PREPARE TRANSACTION '{self._branch(cell)}'")
        require_replicated(tx.connection)
        self._prepared.add(cell)

    async def commit(self) -> bool:
        """After the leader has. Returns whether all did."""
        with suppress(OSError, asyncpg.PostgresError, asyncpg.InterfaceError):
            await _all(map(self._commit, self.others))
            await self.leader.connection.execute(verdicts.FORGET, self._id)
            return True
        return False

    async def _commit(self, cell: int) -> None:
        tx = self.others[cell]
        await verdicts.conclude(tx.connection, self._branch(cell), commit=True)
        if tx.wakes:
            await tx.connection.execute(_WAKE, list(tx.wakes))

    async def roll_back(self) -> None:
        """After the leader has. A refusal may rest on what any of them read, so each is fenced."""
        for cell, tx in self.others.items():
            if cell in self._prepared:
                await verdicts.conclude(tx.connection, self._branch(cell), commit=False)
            else:
                await tx.connection.execute("ROLLBACK; EXECUTE fence")

    def _branch(self, cell: int) -> Branch:
        return Branch(self._id, self.leader.grid.cell, cell, len(self.others))


async def _all(steps: Iterable[Awaitable[None]]) -> None:
    """Side by side. None is cancelled, since a cancelled commit is not replicated."""
    for outcome in await asyncio.gather(*steps, return_exceptions=True):
        if outcome:
            raise outcome
