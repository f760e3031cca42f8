"""Replicas that the verifier has been asked to look at. If it finds fault, the reason becomes the loss's evidence."""

from collections import defaultdict
from collections.abc import Collection, Iterable

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues import tasks
from kestrel.model.tasks import Job, Queue, Urgency

SQL = statements_beside(__file__)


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


async def waiting(tx: Tx, pairs: Collection[tuple[int, int]], reason: str) -> set[tuple[int, int]]:
    """Those of the pairs that are already queued for this reason."""
    rows = await tx.rows(SQL.waiting, *zip(*pairs, strict=True), reason) if pairs else []
    return {(row["file"], row["store"]) for row in rows}


async def dismiss(tx: Tx, pairs: list[tuple[int, int]]) -> list[None]:
    await tx.for_all(SQL.dismiss, sorted(pairs))
    return [None] * len(pairs)
