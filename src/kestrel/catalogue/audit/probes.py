"""Replicas that the verifier has been asked to look at. If it finds fault, the reason becomes the loss's evidence."""

from collections import defaultdict
from collections.abc import Collection, Iterable
from datetime import datetime, timedelta

from kestrel.catalogue.audit import dumps
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues import tasks
from kestrel.model.tasks import LONGEST_RETRY, Job, Queue, Urgency

SQL = statements_beside(__file__)

_READ_FAILED = "a read failed"
_ONE_OF_MANY = "it was reported among many"
_A_WITNESS = "it was read before another copy's deletion"
_NOT_TO_BE_READ = "it was reported"


async def add(
    tx: Tx, pairs: Iterable[tuple[int, int]], job: Job, urgency: Urgency, reason: str, dump: int | None = None
) -> None:
    """Each pair is a file and a store."""
    queued: dict[Queue, dict[int, int]] = defaultdict(dict)
    ordered = sorted(set(pairs))
    for file, store in ordered:
        queued[Queue(job, store, urgency)][file] = 0
    await tasks.enqueue(tx, queued)
    if ordered:
        await tx.execute(SQL.add, *zip(*ordered, strict=True), reason, dump)


async def add_for_dump(tx: Tx, files: Collection[int], store: int, job: Job, finding: str, dump: int) -> None:
    """Those that wait on an earlier dump's same finding get no second task."""
    reason = f"dump {dump} {finding}"
    waiting = await tx.column(SQL.found_again, store, sorted(files), finding, reason, dump)
    await add(tx, [(file, store) for file in {*files} - {*waiting}], job, Urgency.ORDINARY, reason, dump)


async def add_unsettled(tx: Tx, store: int, start: datetime, end: datetime) -> None:
    """Has the replicas read that were listed there in that time. A power cut may leave sizes and checksums right."""
    if store in tx.grid.stores:
        pairs = [(file, store) for file in await tx.column(SQL.listed_between, store, start, end)]
        await add(tx, pairs, Job.PROBE, Urgency.ORDINARY, "its store went down before it had settled")


async def latest_listed(
    tx: Tx, stores: list[int], most: int, since: str | None
) -> tuple[list[tuple[int, int, datetime]], str]:
    """Stores, files and times, up to `most` of each store and the oldest first. And the `since` for the next call."""
    view = await tx.value(SQL.view)
    rows = await tx.rows(SQL.latest_listed, stores, most, since or "1:1:")  # A snapshot that sees nothing.
    return [(store, file, at) for store, file, at in rows], view


async def ask_as_witnesses(tx: Tx, pairs: Collection[tuple[int, int]]) -> list[None]:
    """Nothing is held against these, so they come after those that someone could not read."""
    await ask(tx, pairs, Job.PROBE, Urgency.ORDINARY, afresh=False, why=_A_WITNESS)
    return [None] * len(pairs)


async def ask(
    tx: Tx, pairs: Collection[tuple[int, int]], job: Job, urgency: Urgency, *, afresh: bool, why: str = ""
) -> None:
    """Queues a look at replicas that someone could not read, unless one that is as good is queued.

    With `afresh`, no look that has begun will do.
    """
    reason = why or (_READ_FAILED if urgency is Urgency.REPAIR else _ONE_OF_MANY)
    as_good = None if job is Job.CHECK else [reason, _READ_FAILED]
    rows = await tx.rows(SQL.repeat, *zip(*sorted(pairs), strict=True), as_good, afresh) if pairs else []
    new = set(pairs) - {(row["file"], row["store"]) for row in rows}
    await add(tx, new, job, urgency, _NOT_TO_BE_READ if job is Job.CHECK else reason)


async def note_failures(tx: Tx, pairs: list[tuple[int, int]]) -> list[timedelta]:
    """Returns for how long each replica has been seen failing. A long gap between two looks hardly counts."""
    longest_gap = timedelta(seconds=2 * LONGEST_RETRY)
    rows = await tx.rows(SQL.note_failures, *zip(*sorted(set(pairs)), strict=True), longest_gap)
    failing = {(file, store): length for file, store, length in rows}
    return [failing[pair] for pair in pairs]


async def note_waits(tx: Tx, pairs: list[tuple[int, int]]) -> list[None]:
    """The time since each one's last look does not count as failing."""
    await tx.for_all(SQL.note_waits, sorted(set(pairs)))
    return [None] * len(pairs)


async def times_asked(tx: Tx, pairs: list[tuple[int, int]]) -> list[int]:
    return [row[0] for row in await tx.for_all(SQL.times_asked, pairs)]


async def unanswered(tx: Tx, pairs: Iterable[tuple[int, int]]) -> dict[int, set[int]]:
    """By file, those of the stores at which a look has been asked for, and none has ended since."""
    found = defaultdict(set)
    for file, store in await tx.for_all(SQL.unanswered, sorted(set(pairs))):
        found[file].add(store)
    return found


async def last_reported(tx: Tx, ids: Collection[int]) -> dict[int, dict[int, datetime]]:
    """By file and store."""
    found: dict[int, dict[int, datetime]] = defaultdict(dict)
    for file, store, moment in await tx.rows(SQL.last_reported, list(ids)) if ids else ():
        found[file][store] = moment
    return found


async def dismiss(tx: Tx, looks: list[tuple[int, int, int]]) -> list[bool]:
    """Each is a file, a store, and `times_asked` from before the look. False if another look is needed."""
    rows = await tx.for_all(SQL.dismiss, sorted(looks))
    if any(row["dump"] for row in rows):  # Its dark files wait for the last of these.
        tx.wakes.add(dumps.QUEUE)
    dismissed = {row[:3] for row in rows}
    return [look in dismissed or not look[2] for look in looks]
