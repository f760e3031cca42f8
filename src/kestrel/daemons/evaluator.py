"""The evaluator: turns rules and changes of membership into locks, and applies subscriptions."""

import asyncio
import time
from collections.abc import Awaitable, Collection, Iterable, Mapping
from functools import partial
from typing import cast

from kestrel.catalogue.copies.skipping import Skipper
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import carousel_turns
from kestrel.catalogue.policy import (
    buffers,
    carousels,
    crowding,
    drift,
    evaluation,
    matching,
    moves,
    pending,
    progress,
    revision,
    shortfalls,
    tape_counts,
)
from kestrel.catalogue.queues import steps
from kestrel.catalogue.queues.aside import Share
from kestrel.catalogue.queues.steps import Step
from kestrel.decisions.placing import leaving
from kestrel.decisions.quota.throttle import EVERYONE
from kestrel.model.errors import Lengthy
from kestrel.net.clock import clock
from kestrel.runner.context import Context
from kestrel.runner.pace import Patience
from kestrel.runner.process import together
from kestrel.runner.retrying import retry_set_aside

SMALL_OVERRUN = 5.0  # Seconds.
BULK_OVERRUN = steps.OVERRUN
STIRRED_AT_ONCE = 200
# Those who ask for a rule's state do not wait for this. An open dataset's rules are stirred many times a second.
ANNOUNCING = Patience(1.0, 2)
LOCKING = Patience(0.6, 2)  # The files of one dataset then share the reading of its rules, and their counters.
REPLACED_AT_ONCE = 4
MOST_SMALL_LANES = 4
FIRST_REST, LONGEST_REST = 5.0, 600.0  # Seconds between tries to move one rule off a full store.
RECOUNT_REST = 10  # Times as long as it took to count what waits in buffers.
LONGEST_CAROUSEL_REST = 30.0  # Seconds. It rests for as long as a turn of all carousels has taken.
BULK_GIVES_WAY = 1.0  # Seconds between its transactions while small work is in arrears.


async def _replace(db: Database, share: Share) -> None:
    """An item is a rule, and the stores that it is to avoid. One that takes long to count gets a try of its own."""
    try:
        await revision.replace_counted(db, share.item[0], share.item[1:], at_leisure=share.asked is not None)
    except Lengthy:
        await db.run(partial(share.leave, items=[share.item]))


async def _follow(db: Database, share: Share) -> None:
    async def work(tx: Tx) -> None:
        await revision.replace(tx, rule := share.item[0], after_change_to=share.item[1])
        await share.finish(tx)  # Its state changes with that.
        tx.stirred.add(rule)

    await db.run(work)


REPLACING = Step("Placing a stuck rule again", "rule", _replace, limit=None)
FOLLOWING = Step(drift.STEP, "rule", _follow, limit=None)
ANNOUNCE = steps.in_transaction(
    "Announcing a rule's state", "rule", lambda tx, share: progress.announce(tx, STIRRED_AT_ONCE, share)
)
MATCHING = (
    steps.in_transaction("Matching a new collection", "did", matching.match_new),
    steps.in_transaction("Matching an existing collection", "did", matching.match_existing),
    steps.in_transaction("Making a subscription's rules", "did", matching.make_rules),
)


def evaluating(*, bulk: bool, skipper: Skipper | None = None) -> Step:
    def work(db: Database, share: Share) -> Awaitable[int]:
        return db.run(partial(evaluation.evaluate, bulk=bulk, skipper=skipper, share=share))

    return Step(pending.STEP, "pending", work, BULK_OVERRUN if bulk else SMALL_OVERRUN)


async def replace_all(db: Database, rules: Iterable[int], avoid: Mapping[int, Collection[int]] = {}) -> None:
    """Each in a transaction of its own, since each ends by locking its account."""
    items = [(rule, *sorted(avoid.get(rule, ()))) for rule in rules]
    await steps.each(db, REPLACING, items, at_once=REPLACED_AT_ONCE)


async def retry_hopeful(db: Database, earlier: shortfalls.Outlooks) -> shortfalls.Outlooks:
    """Returns the outlooks to pass next time."""
    hopeful, latest = await db.read(partial(shortfalls.hopeful, earlier=earlier))
    await replace_all(db, hopeful)
    return latest


async def return_to_disks(db: Database) -> bool:
    """Gives the rules that have more tapes than their number another try."""
    if not await db.peek(tape_counts.any_due):
        return False
    await replace_all(db, due := await db.run(tape_counts.take_due))
    return bool(due)


async def follow_stores(db: Database) -> bool:
    pages = await db.read(drift.next_pages)
    for page in pages:
        await steps.each(db, FOLLOWING, [(rule, page.store) for rule in page.rules], at_once=REPLACED_AT_ONCE)
        await db.run(partial(drift.pass_page, page=page))
    due = await db.peek(partial(moves.due, step=FOLLOWING.name))
    await steps.each(db, FOLLOWING, due, at_once=REPLACED_AT_ONCE)
    return bool(pages or due)


class FullStores:
    """Moves rules off the stores that have no room for them, or that keep their copies from being finished."""

    def __init__(self, db: Database) -> None:
        self._db = db
        self._rests: dict[int, tuple[float, float]] = {}  # By rule: when its rest ends, and how long that was.
        self._refuges = leaving.Refuges()

    async def leave(self) -> None:
        stranded, now = await self._db.peek(crowding.stranded), time.monotonic()
        if self._refuges.have_grown(self._db.grid, clock.now()):
            self._rests.clear()
        self._rests = {rule: rest for rule, rest in self._rests.items() if now < rest[0] + LONGEST_REST}
        due = [rule for rule in stranded if rule not in self._rests or self._rests[rule][0] <= now]
        for rule in due:
            rest = min(2 * self._rests[rule][1], LONGEST_REST) if rule in self._rests else FIRST_REST
            self._rests[rule] = now + rest, rest
        await replace_all(self._db, due, stranded)


async def apply_subscriptions(db: Database) -> bool:
    if not await db.peek(matching.has_work):
        return False
    return any([await steps.attempt(db, step) for step in MATCHING])


async def main(context: Context) -> None:
    db, listen = context.db, context.wakeups.listen
    poll = partial(context.repeat, dozes=True)
    outlooks = shortfalls.Outlooks({}, {})
    small_work, bulk_work = evaluating(bulk=False, skipper=Skipper()), evaluating(bulk=True)

    async def small() -> bool:
        """It catches up with more transactions rather than larger ones, which would keep files held for longer."""
        lanes = range(min(1 + context.arrears.get(EVERYONE, 0) // pending.SMALL_AT_ONCE, MOST_SMALL_LANES))
        sizes = await asyncio.gather(*(steps.attempt(db, small_work) for _ in lanes))
        full = max(cast("list[int]", sizes)) >= pending.SMALL_AT_ONCE
        late = await db.peek(pending.arrears) if full else 0
        context.arrears = {EVERYONE: late} if late else {}
        return full

    async def bulk() -> bool:
        more = await db.peek(pending.has_bulk) and bool(await steps.attempt(db, bulk_work))
        if more and context.arrears:
            await asyncio.sleep(BULK_GIVES_WAY)
        return more

    async def retry_shortfalls() -> bool:
        nonlocal outlooks
        outlooks = await retry_hopeful(db, outlooks)
        return bool(outlooks.queued)

    async def count_buffered() -> None:
        began = time.monotonic()
        await buffers.recount(db)
        await asyncio.sleep(RECOUNT_REST * (time.monotonic() - began))

    async def turn_carousels() -> bool:
        began = time.monotonic()
        if not (more := await carousel_turns.turn_all(db)):
            await asyncio.sleep(min(LONGEST_CAROUSEL_REST, time.monotonic() - began))
        return more

    await together(
        retry_set_aside(context, bulk_work, REPLACING, FOLLOWING, ANNOUNCE, carousel_turns.STEP, *MATCHING),
        poll(small, every=1, woken_by=listen(pending.QUEUE), patience=LOCKING),
        poll(bulk, every=1, woken_by=listen(pending.QUEUE)),
        poll(partial(steps.attempt, db, ANNOUNCE), every=1, woken_by=listen(progress.QUEUE), patience=ANNOUNCING),
        poll(retry_shortfalls, every=2),
        poll(partial(return_to_disks, db), every=5),
        poll(turn_carousels, every=0.5, woken_by=listen(carousels.QUEUE)),
        poll(count_buffered, every=2),
        poll(FullStores(db).leave, every=2),
        poll(partial(follow_stores, db), every=0.5, slackens=True),
        poll(partial(apply_subscriptions, db), every=0.5),
        poll(partial(db.run, matching.forget_states, long=True), every=600),
    )
