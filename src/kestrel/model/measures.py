"""A reading of the whole cluster: what the metrics show, and what its problems are decided from."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import Literal, NamedTuple

from kestrel.model.findings import StoreAudit
from kestrel.model.grid import Grid
from kestrel.model.links import Break
from kestrel.model.settings import DELETION_PAUSED
from kestrel.model.timeline import WallTime

Cause = Literal["failing", "unplaced", "lost"]


@dataclass(frozen=True, slots=True)
class Worker:
    role: str
    host: str
    pid: int
    started_at: datetime
    arrears: int
    cell: int = 0


@dataclass(frozen=True, slots=True)
class Queue:
    job: str
    files: int
    bytes: int
    oldest_seconds: float


@dataclass(frozen=True, slots=True)
class Stuck:
    """The rules that are stuck for one cause. A rule may have several causes."""

    cause: Cause
    store: str | None  # The store at fault, for copies that fail or cannot start.
    rules: int
    since: datetime
    example: str | None


class SpreadStuck(NamedTuple):
    """A rule that is among a cell's `Stuck`, and may be among another's too."""

    cause: Cause
    store: str | None
    rule: int


@dataclass(frozen=True, slots=True)
class Lost:
    account: str
    files: int
    bytes: int


class Amount(NamedTuple):
    files: int = 0
    bytes: int = 0


class Contents(NamedTuple):
    """What is at a store."""

    files: int = 0  # Available replicas.
    bytes: int = 0
    used_bytes: int = 0  # The room that is taken, also by replicas that are on their way in or out.


class Inflow(NamedTuple):
    """Each second."""

    files: float = 0
    bytes: float = 0
    failed: float = 0


class Recalling(NamedTuple):
    """At a tape store."""

    awaited: int = 0  # Files.
    staged: int = 0
    staged_bytes: int = 0
    files_a_second: float = 0  # Copied from there.
    bytes_a_second: float = 0


class Server(NamedTuple):
    standbys: int = 0
    bytes: int = 0
    oldest_transaction: float = 0
    xid_age: int = 0
    synchronous: bool = False  # Commits wait for a standby.


class Crossings(NamedTuple):
    """How one cell works with the others."""

    commits: float = 0  # Each second, of the transactions that it leads.
    crossings: float = 0  # Those of them that include another cell.
    prepared: int = 0
    oldest_prepared: float = 0  # Seconds.
    leader: int | None = None  # Of that one.


class Disk(NamedTuple):
    """A catalogue node's, in bytes."""

    node: str
    free: int
    wal: int  # What ordinary work may take.
    daily_loss: int = 0
    cell: int = 0


class Machine(NamedTuple):
    host: str
    certificates_end: datetime
    disks: Sequence[Disk] = ()


class Backup(NamedTuple):
    """One machine's continuous backup."""

    writer: str
    folder: str
    every: timedelta  # Between bases.
    since: WallTime
    reached: WallTime | None = None  # The last moment that can be restored.
    base_at: WallTime | None = None
    error: str | None = None


class Waits(NamedTuple):
    """Seconds for which the oldest work of each kind has been due."""

    small_locks: float = 0
    bulk_locks: float = 0
    rule_states: float = 0
    new_collections: float = 0
    subscribed_rules: float = 0
    expiry: float = 0


class Failing(NamedTuple):
    """Work other than copies that has failed again and again."""

    job: str
    store: int
    blamed: int | None
    files: int
    error: str | None


class Unevaluated(NamedTuple):
    """Evaluation that has failed, and has not succeeded since."""

    did: str
    error: str


class SetAside(NamedTuple):
    """A step's items that have failed, and have not succeeded since. A loop that fails as a whole counts as one."""

    step: str
    items: int
    examples: list[str]
    error: str


class Refused(NamedTuple):
    """A subscription whose rules could not be made."""

    account: str
    name: str
    matches: int
    error: str


class QuotaUse(NamedTuple):
    account: str
    expression: str
    used: int
    limit: int


class Blockage(NamedTuple):
    """Files that a drain cannot move."""

    store: str
    files: int
    why: str


class Hidden(NamedTuple):
    """Files whose every copy is hidden from readers. Each counts at one of its stores."""

    store: str
    files: int


@dataclass(frozen=True)
class Survey:
    """The figures whose cost grows with the number of accounts, findings or stuck rules."""

    stuck: Sequence[Stuck] = ()
    quotas: Sequence[QuotaUse] = ()
    audits: Sequence[StoreAudit] = ()
    blockages: Sequence[Blockage] = ()
    hidden: Sequence[Hidden] = ()
    spread: Sequence[SpreadStuck] = ()


@dataclass(frozen=True, slots=True)
class Delivery:
    """How a webhook stands."""

    id: str
    url: str  # Without its path.
    kinds: list[str]
    behind_seconds: float  # The age of the next event that it has yet to take or pass over.
    error: str | None  # Of its last try.


@dataclass(frozen=True, slots=True)
class Fill:
    """What an upgrade has left for a cell to do while it serves."""

    cell: int
    name: str
    index: bool
    protects: bool  # Deletion waits for it.
    done: float  # A rough share.


def worst_deliveries(of_cells: Iterable[Iterable[Delivery]]) -> list[Delivery]:
    all_ = sorted(
        (one for own in of_cells for one in own), key=lambda one: (one.id, bool(one.error), one.behind_seconds)
    )
    return list({one.id: one for one in all_}.values())


@dataclass(frozen=True)
class Measures:
    grid: Grid
    time: datetime  # By the catalogue's clock.
    workers: Sequence[Worker] = ()
    queues: Sequence[Queue] = ()
    waits: Waits = field(default_factory=Waits)
    failing: Sequence[Failing] = ()
    unevaluated: Sequence[Unevaluated] = ()
    set_aside: Sequence[SetAside] = ()
    stuck_rules: int = 0
    refused: Sequence[Refused] = ()
    lost: Sequence[Lost] = ()
    held: Amount = field(default_factory=Amount)
    server: Server = field(default_factory=Server)
    backups: Sequence[Backup] = ()
    machines: Sequence[Machine] = ()
    stored: Mapping[int, Contents] = field(default_factory=dict)  # Every store's.
    recalls: Mapping[int, Recalling] = field(default_factory=dict)
    broken_links: Sequence[Break] = ()
    webhooks: Sequence[Delivery] = ()
    fills: Sequence[Fill] = ()
    inflows: Mapping[int, Inflow] = field(default_factory=dict)
    survey: Survey = field(default_factory=Survey)
    crossings: Crossings = field(default_factory=Crossings)
    due_revision: int = 0  # Of the grid. Every cell has had ample time to follow it.
    # If these are the sums of several cells: each one's own. While any is None, since it is silent, they are no totals.
    cells: Mapping[int, "Measures | None"] = field(default_factory=dict)
    closed: Sequence[int] = ()  # Cells that await a restore, or its end.

    @property
    def answering(self) -> dict[int, "Measures"]:
        return {cell: own for cell, own in self.cells.items() if own}

    @property
    def silent(self) -> list[int]:
        return [cell for cell, own in self.cells.items() if not own]

    @property
    def may_be_deleting(self) -> list[int]:
        """Those of several cells that are not known to have paused deletion."""
        return [cell for cell, own in self.cells.items() if not (own and own.grid[DELETION_PAUSED])]

    @property
    def deletion_paused(self) -> bool:
        return self.grid[DELETION_PAUSED] and not self.may_be_deleting
