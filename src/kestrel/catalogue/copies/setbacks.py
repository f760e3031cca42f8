"""After the catalogue's clock has been set back, work that was queued before would wait for it to catch up.

Doing such work early is harmless. Lifetimes, erasure windows and grace periods are left to end late, which is the
safe side: nobody knows which of the two readings was right.
"""

from datetime import timedelta

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.database import DEADLINE, Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues.tasks import TASK_FILES
from kestrel.model.files import ReplicaState
from kestrel.model.settings import UPLOAD_WINDOW
from kestrel.model.tasks import LONGEST_RETRY

SQL = statements_beside(__file__)

STRAGGLERS = timedelta(seconds=DEADLINE)  # So long may transactions that began before the setback still commit.


async def recover(db: Database) -> None:
    await db.peek(lambda tx: tx.execute(SQL.clamp_beats))
    if await db.peek(lambda tx: tx.value(SQL.reading)):
        while await db.run(_shorten_uploads):
            pass
        await db.run(lambda tx: tx.execute(SQL.hasten_policy), long=True)
        await db.run(_hasten, long=True)


async def _hasten(tx: Tx) -> None:
    if reading := await tx.value(SQL.reading):
        await tx.execute(SQL.hasten, reading + timedelta(seconds=LONGEST_RETRY))
        await tx.execute(SQL.forget, STRAGGLERS)


async def _shorten_uploads(tx: Tx) -> bool:
    """An open upload holds up its dataset's rules, so it gets one window from now."""
    queued = await tx.column(SQL.take_uploads, files.MOST_HELD // TASK_FILES)
    async with files.hold(tx, (id_ for ids in queued for id_ in ids)) as held:
        for file in held.values():
            latest = file.seen_at + tx.grid[UPLOAD_WINDOW]
            for replica in file.replicas:
                if replica.state is ReplicaState.UPLOADING and replica.keep_until and replica.keep_until > latest:
                    file.change(replica, keep_until=latest)
    return bool(queued)
