"""The auditor: collects dumps, compares them with the catalogue, and cleans up dark files."""

import asyncio
import time
from functools import partial

from kestrel.catalogue.audit import dark, dumps, losses
from kestrel.catalogue.cells import strays
from kestrel.catalogue.queues import steps
from kestrel.daemons.auditor.chores import Chore
from kestrel.daemons.auditor.cleaning import clean
from kestrel.daemons.auditor.collecting import collect
from kestrel.daemons.auditor.inspecting import inspect
from kestrel.daemons.auditor.judging import judge
from kestrel.daemons.auditor.scratch import remove_orphans
from kestrel.runner import era_signs
from kestrel.runner.context import Context
from kestrel.runner.process import together
from kestrel.runner.retrying import retry_set_aside

SEEKING = steps.in_transaction("Seeking a lost file among dark ones", "did", dark.seek_lost_files)


async def main(context: Context) -> None:
    await asyncio.to_thread(remove_orphans)
    await together(
        Chore(context, dumps.stores_to_collect, collect, at_once=8).run(),
        Chore(context, dumps.stores_to_inspect, inspect, at_once=8).run(),
        Chore(context, dumps.stores_to_judge, judge, at_once=1).run(),  # Each may take gigabytes of memory.
        Chore(context, dark.stores_to_clean, clean, at_once=50).run(),
        context.repeat(partial(_follow_up_losses, context), every=0.5, dozes=True, slackens=True),
        context.repeat(partial(_seek_lost_files, context), every=0.5, dozes=True, slackens=True),
        context.repeat(partial(strays.assist, context.db), every=60, woken_by=context.wakeups.listen(strays.QUEUE)),
        context.repeat(era_signs.EraSigns(context).leave, every=era_signs.EVERY),
        retry_set_aside(context, SEEKING),
    )


async def _follow_up_losses(context: Context) -> None:
    """However many losses are open, this keeps one connection busy for at most a tenth of the time."""
    after: int | None = 0
    while after is not None:
        started = time.monotonic()
        after = await context.db.peek(partial(losses.follow_up, after=after))
        await asyncio.sleep(9 * min(1, time.monotonic() - started))


async def _seek_lost_files(context: Context) -> bool:
    return await context.db.peek(dark.any_unsought) and bool(await steps.attempt(context.db, SEEKING))
