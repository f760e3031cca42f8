"""Why a rule is not done yet, and which of its files are waiting."""

from collections.abc import Collection, Sequence
from datetime import datetime
from typing import NamedTuple

from msgspec.structs import replace

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import progress
from kestrel.catalogue.policy.buffers import NOT_ARCHIVED
from kestrel.decisions.closures import closures
from kestrel.decisions.explaining import Explanation, Queued, explain
from kestrel.decisions.fairness import BYTES_LIKE_A_FILE
from kestrel.model.counts import LockStatus
from kestrel.model.errors import RuleNotFound
from kestrel.model.files import File, ReplicaState
from kestrel.model.rules import Progress, Rule, RuleState
from kestrel.model.sums import folded
from kestrel.model.tasks import STUCK_AFTER
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

TASKS_A_PAGE = 20


class Request(NamedTuple):
    """One file's wait for a copy."""

    file: File
    task: int
    store: int
    rule: str
    account: str
    activity: str
    priority: int
    since: datetime
    due: datetime
    attempts: int
    error: str | None
    blamed: int | None

    @property
    def running(self) -> bool:
        return bool(self.file.at(self.store, ReplicaState.COPYING))


async def of(tx: Tx, rule: Rule) -> Explanation:
    """Of what this cell has of it."""
    if not (now := (await progress.here(tx, [rule.id])).get(rule.id)):
        raise RuleNotFound(f"Rule {rule.uuid.hex} has ended.")
    locks = {LockStatus(part): (count, size) for part, count, size in await tx.rows(SQL.locks, rule.id)}
    queued = [Queued(*row) for row in await tx.rows(SQL.queued, rule.id, STUCK_AFTER)]
    stores = list({group.store for group in queued})
    queued += [Queued(*row) for row in await tx.rows(SQL.buffered, rule.id, list(tx.grid.down), NOT_ARCHIVED)]
    left = await tx.rows(SQL.work_left, rule.id, stores, BYTES_LIKE_A_FILE)
    rates = dict(map(tuple, await tx.rows(SQL.rates, stores, BYTES_LIKE_A_FILE)))
    seconds = [work / rates[store] if store in rates else None for store, work in left]
    return explain(tx.grid, clock.of(tx.grid.cell).now(), rule, now, locks, queued, seconds)


def of_all(each: Sequence[Explanation], whole: Progress) -> Explanation:
    """From those of a rule's cells, its home's first."""
    met = whole.state is RuleState.OK
    groups = folded(
        (one.groups for one in each if not met),
        "cause store at_fault stuck",
        files=sum,
        bytes=sum,
        attempts=max,
        since=_earliest,
        next_attempt=_earliest,
    )
    known = [one.seconds_left for one in each if one.seconds_left is not None]
    foreseeable = whole.state is RuleState.REPLICATING and len(known) == len(each)
    return replace(
        each[0],
        state=whole.state,
        ok=whole.ok,
        unfinished=whole.replicating + whole.stuck,
        pending=whole.pending,
        seconds_left=0.0 if met else max(known) if foreseeable else None,
        groups=sorted(groups, key=lambda group: (not group.stuck, -group.files)),
    )


def _earliest(moments: list[datetime | None]) -> datetime | None:
    return min(filter(None, moments), key=clock.to_wall, default=None)


async def stuck_requests(tx: Tx, rule: int) -> list[Request]:
    """A sample of the rule's files that are failing or hindered."""
    closed = closures(tx.grid, clock.of(tx.grid.cell).now())
    hindrances = list(closed.unwritable), list(closed.unreadable)
    return await requests_in(tx, await tx.column(SQL.stuck, rule, *hindrances, TASKS_A_PAGE))


async def requests_for(tx: Tx, file: int, store: int) -> list[Request]:
    found = await requests_in(tx, await tx.column(SQL.for_file, file, store))
    return [request for request in found if request.file.id == file]


async def tasks_on_link(tx: Tx, source: int, store: int) -> list[list[int]]:
    """In pages."""
    ids = await tx.column(SQL.on_link, source, store)
    return [ids[start : start + TASKS_A_PAGE] for start in range(0, len(ids), TASKS_A_PAGE)]


async def requests_in(tx: Tx, tasks: Collection[int]) -> list[Request]:
    rows = await tx.rows(SQL.tasks, list(tasks))
    found = await files.look(tx, (id_ for row in rows for id_ in row["files"]))
    return [
        Request(found[id_], *fields)
        for ids, *fields in rows
        for id_ in ids
        if id_ in found and fields[1] not in found[id_].holders
    ]
