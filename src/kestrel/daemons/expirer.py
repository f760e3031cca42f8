"""The expirer: ends the rules whose time has come, carries out erasures and drains, and trims history.

It also folds the stores' lists of files, packs files at rest, keeps the accounts, fills in after migrations, and sends
the cell's events to the webhooks.
"""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from datetime import timedelta
from functools import partial
from typing import Any, get_args

from kestrel.catalogue.accounting import counting
from kestrel.catalogue.admin import draining
from kestrel.catalogue.audit import following
from kestrel.catalogue.copies import by_store, packer
from kestrel.catalogue.db import tries
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasing, scratch
from kestrel.catalogue.filling import fills, indexes
from kestrel.catalogue.grid import hearing
from kestrel.catalogue.lifecycle import recall_lines, temporary, write_offs
from kestrel.catalogue.names import metadata_blocks, reads, sizes
from kestrel.catalogue.policy import carousels, former_locks, keepers, revision, rule_ids, rules, subscriptions
from kestrel.catalogue.queues import steps
from kestrel.catalogue.queues.aside import WHOLE, Kind, Share
from kestrel.catalogue.queues.steps import Step
from kestrel.catalogue.views import feed, history
from kestrel.model.accounting import Holder
from kestrel.model.settings import DELETION_PAUSED, HISTORY_KEEP
from kestrel.runner.context import Context
from kestrel.runner.process import together
from kestrel.runner.retrying import retry_set_aside
from kestrel.runner.webhooks import Sender

DATASETS_A_SECOND, LONGEST_GATHERING = 20, 60.0


def unless_paused(name: str, kind: Kind, work: Callable[[Tx, Share], Awaitable[bool]]) -> Step:
    async def step(tx: Tx, share: Share) -> bool:
        return not (tx.grid[DELETION_PAUSED] or tx.grid.protected) and await work(tx, share)

    return steps.in_transaction(name, kind, step)


STEPS = (
    EXPIRING := unless_paused("Ending a rule that has expired", "rule", erasing.expire_rules),
    unless_paused("Ending a rule's clauses", "rule", revision.end_clauses),
    unless_paused("Reviewing an account's orders to erase", "account", erasing.review_orders),
    unless_paused("Dropping a withdrawn order to erase", "did", erasing.review_withdrawn),
    unless_paused("Beginning an erasure", "did", erasing.begin_due),
    unless_paused("Looking at an erasure that waits", "did", erasing.look_at_waiting),
    unless_paused("Making an erasure final", "did", erasing.make_final),
    unless_paused("Emptying an erased dataset", "did", erasing.empty_datasets),
    unless_paused("Deciding who pays for a file", "did", keepers.review),
    steps.in_transaction("Putting back a file that was written off", "did", write_offs.reinstate),
    unless_paused("Forgetting former locks", "did", lambda tx, _: former_locks.forget(tx)),  # It only deletes.
)


async def trim_events(db: Database) -> bool:
    due = await db.peek(lambda tx: feed.begins_old(tx, tx.grid[HISTORY_KEEP]))
    return due and await db.run(lambda tx: feed.trim(tx, tx.grid[HISTORY_KEEP]))


async def trim_findings(db: Database) -> bool:
    await db.refresh_grid()
    return await history.forget_findings(db, db.grid[HISTORY_KEEP])


async def forget_recalls(tx: Tx) -> None:
    await recall_lines.forget(tx)
    await temporary.forget_old(tx)
    await carousels.forget_ended(tx)


async def fold_reads(db: Database) -> None:
    """The more datasets are being read, the longer their notes gather, so that each row is written less often."""
    written, more = 0, await db.peek(reads.any_noted)
    while more:
        datasets, more = await db.run(reads.fold)
        written += datasets
    await asyncio.sleep(min(written / DATASETS_A_SECOND, LONGEST_GATHERING))


async def pack_files(db: Database, rest: timedelta) -> None:
    await packer.pack_idle(db, rest)
    await indexes.shrink(db, packer.LOOSE_TABLES)


async def end_subscriptions(db: Database) -> None:
    if len(db.grid.cells) > 1 and await db.peek(subscriptions.any_expired):
        await db.run(subscriptions.expire)


async def end_moves(db: Database, share: Share = WHOLE) -> None:
    after = 0
    while after := await db.run(partial(draining.end_moves, after=after, share=share)):
        await asyncio.sleep(0.1)


ENDING_MOVES = Step("Ending a drain's rule", "did", end_moves, limit=None)


async def main(context: Context) -> None:
    """Each step has a loop of its own, so that emptying a huge dataset holds up no expiry."""
    poll = partial(context.repeat, dozes=True)

    def repeated(step: Step) -> Coroutine[Any, Any, None]:
        wake = context.wakeups.listen(rules.EXPIRY_QUEUE) if step is EXPIRING else None
        return poll(partial(steps.attempt, context.db, step), every=0.5, woken_by=wake, slackens=not wake)

    await together(
        *map(repeated, STEPS),
        Sender(context).run(),
        retry_set_aside(context, *STEPS, *draining.STEPS, ENDING_MOVES),
        poll(partial(hearing.listen, context.db), every=hearing.EVERY),
        poll(partial(end_subscriptions, context.db), every=1),
        poll(partial(draining.advance, context.db), every=1),
        poll(partial(steps.attempt, context.db, ENDING_MOVES), every=1),
        poll(partial(context.db.run, erasing.forget_restarts), every=10),
        poll(scratch.Sweeper(context.db).step, every=1),
        poll(partial(by_store.fold, context.db), every=3),
        poll(packer.Packer(context.db, pack_files).pack_if_due, every=1),
        poll(partial(following.end_if_unused, context.db), every=10),
        poll(partial(trim_events, context.db), every=1),
        poll(partial(fold_reads, context.db), every=2),
        poll(partial(reads.exchange, context.db), every=5),
        *(poll(partial(counting.count_if_due, context.db, kind), every=5) for kind in get_args(Holder)),
        poll(partial(context.db.run, counting.trim, long=True), every=6 * 3600),
        poll(partial(fills.advance_gently, context.db), every=10),
        poll(partial(context.db.run, metadata_blocks.pack_due), every=15),
        poll(partial(context.db.run, tries.forget), every=600),
        poll(partial(context.db.run, rule_ids.forget), every=600),
        poll(partial(context.db.run, sizes.fold), every=15),
        poll(partial(context.db.run, forget_recalls, long=True), every=3600),
        poll(partial(trim_findings, context.db), every=3600),
    )
