"""A process that must start afresh does end, whatever its loops are doing."""

import asyncio

import pytest

from kestrel.model.errors import KestrelError
from kestrel.runner import process


async def test_a_step_that_fails_as_it_is_cancelled_does_not_keep_its_process_alive(rig):
    """A task group raises its child's error in place of the cancellation."""
    steps = []

    async def main(context):
        async def step():
            steps.append(None)
            if len(steps) == 1:
                async with asyncio.TaskGroup() as group:
                    group.create_task(failing_when_cancelled())
                    await asyncio.sleep(0)
                    context.db.pool.on_estranged("It must start afresh.")
            elif len(steps) > 3:  # So that the test ends.
                raise asyncio.CancelledError

        await context.repeat(step, every=0.01)

    async def failing_when_cancelled():
        try:
            await asyncio.Event().wait()
        finally:
            raise ConnectionError

    with pytest.raises(KestrelError, match="afresh"):
        await asyncio.create_task(process._serve("api", main, rig.config, None))
    assert len(steps) == 1
