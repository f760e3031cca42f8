"""Steps for the fixture `spread`."""

import asyncio
from contextlib import asynccontextmanager
from datetime import timedelta

from kestrel.model.settings import ERASURE_WINDOW
from tests.support.crossings import after
from tests.support.rig import only

FILES = "f0", "f1", "f2"


async def locks(world):
    await world.evaluate()
    return [await world.locked_at(name) for name in FILES]


async def pass_window(world):
    await world.advance(world.db.grid[ERASURE_WINDOW] + timedelta(minutes=1))
    await world.expire()


async def events(world, kind):
    return [len(found) for found in await world.sql("SELECT id FROM events WHERE kind = $1", kind)]


@asynccontextmanager
async def uncommitted(db, work):
    """The work is done, and commits when the block ends."""
    done, go_on = asyncio.Event(), asyncio.Event()

    async def held(tx):
        await work(tx)
        await tx.flush()
        done.set()
        await go_on.wait()

    task = asyncio.create_task(db.run(held))
    await asyncio.wait([task, asyncio.create_task(done.wait())], return_when=asyncio.FIRST_COMPLETED)
    try:
        yield
    finally:
        go_on.set()
        await task


async def half_committed(change, meanwhile):
    """Runs `meanwhile` when only the leader of the change has committed, and returns what it does."""
    outcomes = []

    async def act():
        outcomes.append(await meanwhile())

    with after("leader committed", act):
        await change
    return only(outcomes)
