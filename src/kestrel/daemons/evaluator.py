"""The evaluator: turns rules and changes of membership into locks, and applies subscriptions."""

import asyncio
import logging
import time
from collections.abc import Collection, Iterable, Mapping
from functools import partial

from kestrel.catalogue.copies.skipping import Skipper
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.policy import crowding, drift, evaluation, matching, pending, progress, revision, shortfalls
from kestrel.decisions.throttle import EVERYONE
from kestrel.model.errors import ServiceUnavailable
from kestrel.runner.context import Context
from kestrel.runner.pace import Patience
from kestrel.runner.process import together

log = logging.getLogger(__name__)

SMALL_OVERRUN = 5.0  # Seconds.
BULK_OVERRUN = 22.0  # Just over the catalogue's own limit for a transaction.
STIRRED_AT_ONCE = 200
# Those who ask for a rule's state do not wait for this. An open dataset's rules are stirred many times a second.
ANNOUNCING = Patience(1.0, 2)
REPLACED_AT_ONCE = 4
MOST_SMALL_LANES = 4
FIRST_REST, LONGEST_REST = 5.0, 600.0  # Seconds between tries to move one rule off a full store.
BULK_GIVES_WAY = 1.0  # Seconds between its transactions while small work is in arrears.


async def replace_all(db: Database, rules: Iterable[int], avoid: Mapping[int, Collection[int]] = {}) -> None:
    """Each in a transaction of its own, since each ends by locking its account."""
    left = iter(rules)

    async def lane() -> None:
        for rule in left:
            await db.run(partial(revision.replace, id_=rule, avoid=avoid.get(rule, ())))

    await asyncio.gather(*(lane() for _ in range(REPLACED_AT_ONCE)))


async def follow_stores(db: Database) -> bool:
    pages = await db.read(drift.next_pages)
    for page in pages:
        await replace_all(db, page.rules)
        await db.run(partial(drift.pass_page, page=page))
    return bool(pages)


class FullStores:
    """Moves rules off the stores that have no room for them."""

    def __init__(self, db: Database) -> None:
        self._db = db
        self._rests: dict[int, tuple[float, float]] = {}  # By rule: when its rest ends, and how long that was.

    async def leave(self) -> None:
        stranded, now = await self._db.peek(crowding.stranded), time.monotonic()
        self._rests = {rule: rest for rule, rest in self._rests.items() if now < rest[0] + LONGEST_REST}
        due = [rule for rule in stranded if rule not in self._rests or self._rests[rule][0] <= now]
        for rule in due:
            rest = min(2 * self._rests[rule][1], LONGEST_REST) if rule in self._rests else FIRST_REST
            self._rests[rule] = now + rest, rest
        await replace_all(self._db, due, stranded)


async def apply_subscriptions(db: Database) -> bool:
    if not await db.peek(matching.has_work):
        return False
    steps = (matching.match_new, matching.match_existing, matching.make_rules)
    return any([await db.run(step) for step in steps])


async def evaluate(db: Database, *, bulk: bool, skipper: Skipper | None = None) -> int:
    """One transaction's worth. Work that fails or overruns is set aside, so that it cannot stop its lane."""
    taken: list[int] = []
    try:
        async with asyncio.timeout(BULK_OVERRUN if bulk else SMALL_OVERRUN):
            return await db.run(partial(evaluation.evaluate, bulk=bulk, skipper=skipper, taken=taken))
    except TimeoutError:
        reason = "It took too long."
    except ServiceUnavailable:
        raise
    except Exception as error:
        log.exception("pending work failed")
        reason = f"Internal error: {type(error).__name__}."
    if not taken:
        raise ServiceUnavailable(f"No pending work could be taken. {reason}")
    log.warning("%d pieces of pending work are set aside. %s", len(taken), reason)
    await db.run(partial(pending.set_aside, rows=taken, error=reason))
    return len(taken)


async def main(context: Context) -> None:
    db, listen = context.db, context.wakeups.listen
    poll = partial(context.repeat, dozes=True)
    outlooks = shortfalls.Outlooks({}, {})
    skipper = Skipper()

    async def small() -> bool:
        """It catches up with more transactions rather than larger ones, which would keep files held for longer."""
        lanes = range(min(1 + context.arrears.get(EVERYONE, 0) // pending.SMALL_AT_ONCE, MOST_SMALL_LANES))
        sizes = await asyncio.gather(*(evaluate(db, bulk=False, skipper=skipper) for _ in lanes))
        full = max(sizes) >= pending.SMALL_AT_ONCE
        late = await db.peek(pending.arrears) if full else 0
        context.arrears = {EVERYONE: late} if late else {}
        return full

    async def bulk() -> bool:
        more = await db.peek(pending.has_bulk) and await evaluate(db, bulk=True) > 0
        if more and context.arrears:
            await asyncio.sleep(BULK_GIVES_WAY)
        return more

    async def announce() -> bool:
        return await db.run(partial(progress.announce, limit=STIRRED_AT_ONCE)) == STIRRED_AT_ONCE

    async def retry_shortfalls() -> None:
        nonlocal outlooks
        hopeful, latest = await db.read(partial(shortfalls.hopeful, earlier=outlooks))
        await replace_all(db, hopeful)
        outlooks = latest

    await together(
        poll(small, every=1, woken_by=listen(pending.QUEUE)),
        poll(bulk, every=1, woken_by=listen(pending.QUEUE)),
        poll(announce, every=1, woken_by=listen(progress.QUEUE), patience=ANNOUNCING),
        poll(retry_shortfalls, every=2),
        poll(FullStores(db).leave, every=2),
        poll(partial(follow_stores, db), every=0.5),
        poll(partial(apply_subscriptions, db), every=0.5),
    )
