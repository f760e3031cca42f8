"""Steps for the fixture `spread`."""

from datetime import timedelta

from kestrel.model.settings import ERASURE_WINDOW

FILES = "f0", "f1", "f2"


async def locks(world):
    await world.evaluate()
    return [await world.locked_at(name) for name in FILES]


async def pass_window(world):
    await world.advance(world.db.grid[ERASURE_WINDOW] + timedelta(minutes=1))
    await world.expire()


async def events(world, kind):
    return [len(found) for found in await world.sql("SELECT id FROM events WHERE kind = $1", kind)]
