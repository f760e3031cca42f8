"""Why a rule is not done yet, and which of its files are waiting."""

from collections import defaultdict
from collections.abc import Collection, Sequence
from datetime import datetime
from typing import NamedTuple

from msgspec.structs import replace

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import progress
from kestrel.catalogue.policy.buffers import NOT_ARCHIVED
from kestrel.decisions.reports import time_left
from kestrel.decisions.reports.explaining import Explanation, Pace, Queued, explain, without_finished
from kestrel.decisions.traffic.closures import closures
from kestrel.decisions.traffic.fairness import BYTES_LIKE_A_FILE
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
    queued = without_finished(queued, *locks.get(LockStatus.REPLICATING, (0, 0)))
    moment = clock.of(tx.grid.cell).now()
    paces = await _paces(tx, rule, queued, moment)
    queued += [Queued(*row) for row in await tx.rows(SQL.buffered, rule.id, list(tx.grid.down), NOT_ARCHIVED)]
    return explain(tx.grid, moment, rule, now, locks, queued, paces)


async def _paces(tx: Tx, rule: Rule, queued: Sequence[Queued], now: datetime) -> dict[int, Pace]:
    since = {one.store: one.since for one in sorted(queued, key=lambda one: one.since, reverse=True)}
    left = await tx.rows(SQL.work_left, rule.id, list(since), BYTES_LIKE_A_FILE)
    ended = defaultdict(list)
    for store, *bucket in await tx.rows(SQL.ended, list(since), BYTES_LIKE_A_FILE, time_left.LONGEST):
        ended[store].append(time_left.Ended(*bucket))
    costs = {
        store: sum(one.files + one.bytes / BYTES_LIKE_A_FILE for one in queued if one.store == store) for store in since
    }
    return {
        store: Pace(
            time_left.seconds_left(work * costs[store] / own, (now - since[store]).total_seconds(), ended[store]),
            own / work,
        )
        for store, work, own in left
    }


def of_all(each: Sequence[Explanation], whole: Progress) -> Explanation:
    """From those of a rule's cells, its home's first."""
    met = whole.state is RuleState.OK
    groups = folded(
        (one.groups for one in each if not met),
        "cause store at_fault stuck",
        files=sum,
        bytes=sum,
        rate=lambda rates: None if None in rates else sum(rates),
        attempts=max,
        since=_earliest,
        next_attempt=_earliest,
    )
    known = [one.seconds_left for one in each if one.seconds_left is not None]
    foreseeable = len(known) == len(each) and any(known)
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
