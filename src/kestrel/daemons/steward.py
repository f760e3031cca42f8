"""Keeps one cell in step with the others. Only a catalogue of several cells needs it."""

import asyncio
import logging
from collections.abc import Awaitable, Sequence
from functools import partial

import asyncpg

from kestrel.catalogue.cells import bulletins, following, lending, tallies
from kestrel.catalogue.copies import content_cells, packer
from kestrel.catalogue.db import verdicts
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.verdicts import Branch, Verdict
from kestrel.catalogue.lifecycle import early_paths
from kestrel.catalogue.names import loads
from kestrel.catalogue.parts.following import send_owed
from kestrel.catalogue.views import feed
from kestrel.runner.context import Context
from kestrel.runner.pace import PROMPT
from kestrel.runner.process import together
from kestrel.verification.last_look import find_adoptions

log = logging.getLogger(__name__)

EVERY = 1.0  # Seconds.
FOLLOW_EVERY = 0.25  # No crossing can include a cell that is behind.


async def main(context: Context) -> None:
    head: list[str] = []  # Of the feed, once it has been read.
    await together(
        context.repeat(partial(read_head, context.db, head), every=5 * EVERY),
        context.repeat(partial(settle_crossings, context.db, set()), every=EVERY),
        context.repeat(partial(following.keep_up, context.db), every=FOLLOW_EVERY),
        context.repeat(partial(tallies.exchange, context.db), every=EVERY),
        context.repeat(lending.Lender(context.db).renew_lapsed, every=EVERY),
        context.repeat(loads.Meter(context.db).report, every=loads.EVERY),
        context.repeat(partial(post_bulletin, context, head), every=EVERY, woken_by=context.pulsed, patience=PROMPT),
        context.repeat(partial(find_adoptions, context.db), every=EVERY),
        context.repeat(content_cells.Entering(context.db).step, every=EVERY),
        context.repeat(partial(send_owed, context.db), every=5 * EVERY),
        context.repeat(partial(early_paths.exchange_sums, context.db), every=5 * EVERY),
        context.repeat(partial(following.trim, context.db), every=3600),
        context.repeat(packer.Packer(context.db, packer.pack_claims).pack_if_due, every=EVERY),
    )


async def read_head(db: Database, head: list[str]) -> None:
    head[:] = [str(await db.read(feed.head))]


async def post_bulletin(context: Context, head: Sequence[str] = ()) -> None:
    if context.db.grid.cell and context.pulse:
        context.visitors = await bulletins.post(context.db, context.pulse, *head)


async def settle_crossings(db: Database, seen: set[Branch | Verdict]) -> None:
    """Finishes those that were already `seen` in the last round. Their own processes finish the others sooner."""
    branches = await db.peek(lambda tx: verdicts.prepared(tx.connection))
    led = await db.peek(lambda tx: verdicts.unfinished(tx.connection))
    await feed.pass_stranded(db, branches & seen)
    steps = [verdicts.settle(db.reach, one) for one in branches if one in seen]
    steps += [verdicts.finish(db.reach, one) for one in led if one in seen]
    seen.clear()
    seen.update(branches, led)
    await asyncio.gather(*map(_unless_away, steps))


async def _unless_away(step: Awaitable[None]) -> None:
    """A cell that is away must not hold up the crossings of others."""
    try:
        await step
    except (ConnectionError, asyncpg.LockNotAvailableError) as error:
        log.warning("A change to several cells cannot be finished yet: %s", error)
