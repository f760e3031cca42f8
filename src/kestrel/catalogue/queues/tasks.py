"""The queues of work at stores. A claim only divides work: two workers on one task would do no harm."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from datetime import datetime
from typing import NamedTuple

from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.tasks import NO_ROOM, Job, Queue, Task

SQL = statements_beside(__file__)

LEAST_CLAIM_LIMIT = 1000  # Files: under half a second of a worker's CPU.
TASK_FILES = 100


class Remainder(NamedTuple):
    """What is left of a claimed task. With no files, the task is done."""

    task: int
    files: list[int]
    delay: float = 0.0
    failures: int = 0  # To add to its attempts.
    error: str | None = None
    blamed: int | None = None
    pressing: bool = False  # It is to go first from now on.


async def enqueue(tx: Tx, queued: Mapping[Queue, Mapping[int, int]]) -> None:
    """Queues files, given by id with their sizes."""
    rows = []
    for queue, sizes in queued.items():
        ids = list(sizes)
        for start in range(0, len(ids), TASK_FILES):
            part = ids[start : start + TASK_FILES]
            rows.append((*queue[:-1], array_text(queue.sources), array_text(part), sum(map(sizes.__getitem__, part))))
        if queue.due is None:
            tx.wakes.add(queue.job)
    tx.defer(SQL.enqueue, rows)


def claim_limit(room: int) -> int:
    return max(room, LEAST_CLAIM_LIMIT)


async def claim(tx: Tx, job: Job, worker: int, room: int, in_flight: Mapping[int, int]) -> list[Task]:
    """Claims due tasks at every store, until about `room` of its files are in flight there.

    Stores take turns within a limit on one claim, so that a burst at many stores is shared among the workers.
    """
    limit = claim_limit(room)
    rows = await tx.rows(SQL.claim, job, worker, room, list(in_flight), list(in_flight.values()), limit)
    return [Task(**dict(row.items())) for row in rows]


async def deletions_since(tx: Tx, wanted: Iterable[tuple[int, int, datetime]]) -> dict[int, dict[int, datetime]]:
    """By file and store, when a deletion was last queued there. One from before the given time may be left out.

    Whatever makes a replica spare queues a task, which lasts while it is spare. So this dates that change.
    """
    found: dict[int, dict[int, datetime]] = defaultdict(dict)
    for file, store, since in await tx.for_all(SQL.deletions_since, list(wanted)):
        found[file][store] = since
    return found


async def settle(tx: Tx, worker: int, remainders: list[Remainder]) -> list[None]:
    """Copy tasks are not claimed, and are settled as worker 0."""
    if done := [remainder.task for remainder in remainders if not remainder.files]:
        await tx.execute(SQL.finish, worker, done)
    rows = [(worker, left.task, array_text(left.files), *left[2:], NO_ROOM) for left in remainders if left.files]
    postponed = await tx.for_all(SQL.postpone, rows)
    tx.stirred.update(row["rule"] for row in postponed if row["rule"] and row["attempts"])
    return [None] * len(remainders)


async def free_orphans(tx: Tx, job: Job, worker: int, running: Collection[int]) -> None:
    """Frees the tasks of silent workers, and our own whose claim or result got lost on the way."""
    await tx.execute(SQL.free_orphans, job, worker, list(running))
