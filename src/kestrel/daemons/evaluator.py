"""The evaluator: turns rules and changes of membership into locks, and announces the rules' states."""

from functools import partial

from kestrel.catalogue import evaluation, pending, progress, shortfalls
from kestrel.runner.context import Context
from kestrel.runner.process import together

STIRRED_AT_ONCE = 200


async def main(context: Context) -> None:
    db, listen = context.db, context.wakeups.listen
    outlooks: dict[int, shortfalls.Outlook] = {}

    async def small() -> bool:
        return await db.run(partial(evaluation.evaluate, bulk=False)) >= pending.SMALL_ROWS

    async def bulk() -> bool:
        return await db.peek(pending.has_bulk) and await db.run(partial(evaluation.evaluate, bulk=True)) > 0

    async def announce() -> bool:
        return await db.run(partial(progress.announce, limit=STIRRED_AT_ONCE)) == STIRRED_AT_ONCE

    async def retry_shortfalls() -> None:
        nonlocal outlooks
        outlooks = await db.run(partial(shortfalls.retry, earlier=outlooks))

    await together(
        context.repeat(small, every=1, woken_by=listen(pending.QUEUE), pace=0.02),
        context.repeat(bulk, every=1, woken_by=listen(pending.QUEUE), pace=0.1),
        context.repeat(announce, every=1, woken_by=listen(progress.QUEUE), pace=0.2),
        context.repeat(retry_shortfalls, every=2),
    )
