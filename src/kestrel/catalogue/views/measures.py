"""The figures behind /metrics. They come from running totals and queues, never from a table of files."""

from dataclasses import dataclass
from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.views import status
from kestrel.model.counts import Occupancy
from kestrel.model.grid import Grid

SQL = statements_beside(__file__)


class Amount(NamedTuple):
    files: float = 0
    bytes: float = 0


class Inflow(NamedTuple):
    """Each second."""

    files: float = 0
    bytes: float = 0
    failed: float = 0


class Audited(NamedTuple):
    dark_held: int = 0
    judged_at: float | None = None


class Server(NamedTuple):
    standbys: int
    bytes: int
    oldest_transaction: float
    xid_age: int


@dataclass(frozen=True)
class Measures:
    grid: Grid
    workers: list[status.Worker]
    queues: list[status.Queue]
    stuck_rules: int
    lost_files: float
    held: Amount
    server: Server
    stored: dict[tuple[int, int], Amount]  # By store and Occupancy.
    inflows: dict[int, Inflow]
    audits: dict[int, Audited]

    def at(self, store: int, occupancy: Occupancy) -> Amount:
        return self.stored.get((store, occupancy), Amount())


async def take(tx: Tx) -> Measures:
    return Measures(
        tx.grid,
        await status.workers(tx),
        await status.queues(tx),
        await status.stuck_rules(tx),
        await tx.value(SQL.lost),
        Amount(*(await tx.rows(SQL.held))[0]),
        Server(*(await tx.rows(SQL.server))[0]),
        {(store, part): Amount(*amount) for store, part, *amount in await tx.rows(SQL.stored)},
        {store: Inflow(*rates) for store, *rates in await tx.rows(SQL.copies)},
        {store: Audited(*audit) for store, *audit in await tx.rows(SQL.audit)},
    )
