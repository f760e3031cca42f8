"""The expirer: ends the rules whose time has come, carries out erasures and drains, and trims history.

It also brings queued work forward when the catalogue's clock has been set back, and folds the stores' lists of files.
"""

import asyncio
from collections.abc import Coroutine
from functools import partial
from typing import Any

from kestrel.catalogue.admin import draining
from kestrel.catalogue.audit import following
from kestrel.catalogue.copies import by_store, setbacks
from kestrel.catalogue.db import tries
from kestrel.catalogue.db.database import Database, Work
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasing
from kestrel.catalogue.policy import former_locks, keepers, revision, rules
from kestrel.catalogue.views import feed, history
from kestrel.model.settings import DELETION_PAUSED, HISTORY_KEEP
from kestrel.runner.context import Context
from kestrel.runner.process import together

STEPS = (
    erasing.expire_rules,
    revision.end_clauses,
    erasing.review_orders,
    erasing.review_withdrawn,
    erasing.begin_due,
    erasing.look_at_waiting,
    erasing.make_final,
    erasing.empty_datasets,
    keepers.review,
    former_locks.forget,
)


async def unless_paused(step: Work[bool], tx: Tx) -> bool:
    return not tx.grid[DELETION_PAUSED] and await step(tx)


async def trim_events(db: Database) -> bool:
    due = await db.peek(lambda tx: feed.begins_old(tx, tx.grid[HISTORY_KEEP]))
    return due and await db.run(lambda tx: feed.trim(tx, tx.grid[HISTORY_KEEP]))


async def trim_findings(db: Database) -> bool:
    await db.refresh_grid()
    return await history.forget_findings(db, db.grid[HISTORY_KEEP])


async def trim_tries(db: Database) -> None:
    await db.run(lambda tx: tries.forget(tx, tx.grid[HISTORY_KEEP]), long=True)


async def end_moves(db: Database) -> None:
    after = 0
    while after := await db.run(partial(draining.end_moves, after=after)):
        await asyncio.sleep(0.1)


async def main(context: Context) -> None:
    """Each step has a loop of its own, so that emptying a huge dataset holds up no expiry."""
    poll = partial(context.repeat, dozes=True)

    def repeated(step: Work[bool]) -> Coroutine[Any, Any, None]:
        wake = context.wakeups.listen(rules.EXPIRY_QUEUE) if step is erasing.expire_rules else None
        run = partial(context.db.run, partial(unless_paused, step))
        return poll(run, every=0.5, woken_by=wake)

    await together(
        *map(repeated, STEPS),
        poll(partial(draining.advance, context.db), every=1),
        poll(partial(end_moves, context.db), every=1),
        poll(partial(setbacks.recover, context.db), every=2),
        poll(partial(context.db.run, erasing.watch_clock), every=10),  # Also while deletion is paused.
        poll(partial(by_store.fold, context.db), every=3),
        poll(partial(following.end_if_unused, context.db), every=10),
        poll(partial(trim_events, context.db), every=1),
        poll(partial(trim_tries, context.db), every=3600),
        poll(partial(trim_findings, context.db), every=3600),
    )
