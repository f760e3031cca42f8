"""The scrubber's walk over all files, once every `scrub.every`. One walk serves every store, each within its budget."""

from collections import defaultdict
from datetime import timedelta
from random import Random

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import stores
from kestrel.catalogue.queues import tasks
from kestrel.decisions.stores.scrubbing import share_out
from kestrel.model.cells import ID_BITS
from kestrel.model.settings import SCRUB_BYTES, SCRUB_EVERY, SCRUB_FILES
from kestrel.model.tasks import Job, Queue, Urgency

SQL = statements_beside(__file__)

SHORTEST_STEP, LONGEST_STEP = 1000, 20_000  # File ids.
MOST_WAITING = 100  # Tasks. A store that has not done these gets no more.
CHANCE = Random()


async def step(tx: Tx) -> None:
    if not (period := tx.grid[SCRUB_EVERY]) or not (position := await tx.row(SQL.position)):
        return
    start, last, moved_at, now = position
    ids = max(1, last - (tx.grid.cell << ID_BITS))
    length = min(LONGEST_STEP, ids, int(ids * ((now - moved_at) / period)))
    if length < min(SHORTEST_STEP, ids):
        return
    old: dict[int, list[tuple[int, int]]] = defaultdict(list)
    for store, file, size in await tx.rows(SQL.old_replicas, start, start + length, now - period / 2):
        old[store].append((file, size))
    covered = period * (length / ids) / timedelta(days=1)
    queued, parts = {}, await _parts_of_budgets(tx, list(old))
    for id_ in await tx.column(SQL.not_behind, list(old), MOST_WAITING):
        store = tx.grid.stores[id_]
        if store.readable(now) and not store.sick_reading_since:
            days = covered * parts.get(id_, 1)
            size = 0 if store.tape else tx.grid[SCRUB_BYTES] * days
            share = share_out(old[id_], tx.grid[SCRUB_FILES] * days, size, CHANCE)
            queued[Queue(Job.PROBE, id_, Urgency.BULK)] = dict.fromkeys(share.to_read, 0)
            queued[Queue(Job.CHECK, id_, Urgency.BULK)] = dict.fromkeys(share.to_check, 0)
    await tasks.enqueue(tx, queued)
    await tx.execute(SQL.move, start + length if start + length < last else 0)


async def _parts_of_budgets(tx: Tx, ids: list[int]) -> dict[int, float]:
    """The cells divide a store's budget as they do its replicas."""
    if not tx.grid.cells:
        return {}
    own = await stores.contents(tx, ids)
    return {id_: own[id_][0] / max(1, own[id_][0] + others) for id_, others in await tx.rows(SQL.elsewhere, ids)}
