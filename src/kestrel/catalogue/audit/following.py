"""Tells a long check which files have changed between two of its snapshots.

Writers note them only while the setting `check.following` is on. A check turns it on, and the expirer turns it off
when no check is left. Each check shares Gate.CHECK without a break, since its snapshots overlap.
"""

import asyncio
import time

from kestrel.catalogue.db.database import DEADLINE, Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.model.errors import Conflict
from kestrel.model.settings import CHECK_FOLLOWING

SQL = statements_beside(__file__)

PATIENCE = 2 * DEADLINE  # An idle snapshot is ended after a minute.
FORGOTTEN_AT_ONCE = 2000  # Transactions.


async def begin(db: Database, snapshot: Tx) -> bool:
    """Returns whether every change from now on is noted. Not while an older transaction, such as a dump, lasts."""
    await snapshot.lock(Gate.CHECK, [0], shared=True)
    await db.run(lambda tx: tx.execute(SQL.begin, CHECK_FOLLOWING.key))
    begun_at, give_up = await db.read(Tx.wall), time.monotonic() + PATIENCE
    while await db.read(lambda tx: tx.value(SQL.older_writers, begun_at, Gate.CHECK)):
        if time.monotonic() > give_up:
            return False
        await asyncio.sleep(0.1)
    return True


async def go_on(snapshot: Tx) -> str:
    """Call it in each new snapshot before the last one ends. Returns what `changed` needs to know of this one."""
    await snapshot.lock(Gate.CHECK, [0], shared=True)
    [(view, following)] = await snapshot.rows(SQL.view, CHECK_FOLLOWING.key)
    if not following:
        raise Conflict(f"The setting {CHECK_FOLLOWING.key} was turned off during the check. Run it again.")
    return str(view)


async def changed(snapshot: Tx, since: str) -> list[int]:
    """The ids, in order."""
    return list(await snapshot.value(SQL.since, since))


async def end_if_unused(db: Database) -> None:
    async def end(tx: Tx) -> None:
        if await tx.try_lock(Gate.CHECK, 0):
            await tx.execute(SQL.end, CHECK_FOLLOWING.key)

    async def forget(tx: Tx) -> bool:
        return not tx.grid[CHECK_FOLLOWING] and bool(await tx.value(SQL.forget, FORGOTTEN_AT_ONCE))

    if db.grid[CHECK_FOLLOWING]:
        await db.run(end)
    while not db.grid[CHECK_FOLLOWING] and await db.peek(lambda tx: tx.value(SQL.any)) and await db.run(forget):
        pass
