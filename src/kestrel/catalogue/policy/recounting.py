"""Charges for the copies that rules kept waiting before 0.6, which nobody paid for.

A file's own row says whether the counters have them. Any change of the file adds them, and this walk queues the rest
for `keepers.review`.
"""

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import keepers

SQL = statements_beside(__file__)


async def advance(tx: Tx) -> bool:
    """Returns whether there may be more to do."""
    if (after := await tx.value(SQL.take)) is None:
        return False
    [(last, uncounted)] = await tx.rows(SQL.page, after, files.MOST_HELD)
    if last is None:
        await tx.execute(SQL.finish)
        return False
    keepers.queue(tx, uncounted)
    await tx.execute(SQL.go_on, last)
    return True
