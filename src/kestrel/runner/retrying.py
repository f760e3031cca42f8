"""Tries again what a daemon's steps have set aside."""

import asyncio
from functools import partial

from kestrel.catalogue.queues import aside, steps
from kestrel.catalogue.queues.steps import Step
from kestrel.runner.context import Context

EVERY = 0.5  # Seconds.


async def retry_set_aside(context: Context, *known: Step) -> None:
    """Each step has a lane of its own for that, so that neither its new work nor another's retries wait for it."""
    db, by_name = context.db, {step.name: step for step in known}
    wakes = {name: asyncio.Event() for name in by_name}

    async def look_for_retries() -> None:
        await context.hands.tidy(db)
        for name in await db.peek(partial(aside.waiting, steps=by_name)):
            wakes[name].set()

    async def lane(step: Step) -> None:
        await wakes[step.name].wait()
        await context.repeat(partial(steps.retry, db, step), every=3600, woken_by=wakes[step.name])

    async with asyncio.TaskGroup() as group:
        for step in known:
            group.create_task(lane(step))
        await context.repeat(look_for_retries, every=EVERY, dozes=True, slackens=True)
