"""Charges for the copies that rules kept waiting before 0.6, which nobody paid for.

A file's own row says whether the counters have them. Any change of the file adds them, and a backfill queues the rest
for `keepers.review`.
"""

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import keepers

SQL = statements_beside(__file__)


async def queue_uncounted(tx: Tx, after: int, last: int) -> None:
    keepers.queue(tx, await tx.column(SQL.uncounted, after, last))
