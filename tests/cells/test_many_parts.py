"""A change to a collection waits for as many round trips with many parts as with two."""

import asyncio

import asyncpg

from tests.support.cells import running_cells
from tests.support.world import World

CELLS = 6


async def test_the_parts_of_a_dataset_take_a_rule_side_by_side(postgres_server, tmp_path, monkeypatch):
    async with running_cells(postgres_server, tmp_path, CELLS) as rigs:
        world, trips = World(rigs), {}
        for name, cells in ("narrow", 3), ("wide", CELLS):
            await world.create(name, cell=1)
            for cell in range(cells):
                await world.upload(f"{name}{cell}", "A", dataset=name, cell=cell)
            await world.add_rule(name, "C")  # It leaves the connections open.
            with monkeypatch.context() as patch:
                trips[name] = _in_rounds(patch)
                await world.remove_rule(await world.add_rule(name, "B"))
        assert len(trips["wide"]) <= len(trips["narrow"]) + 10  # One after another, each part adds 25.
        await world.evaluate()
        assert not await world.breaches()


def _in_rounds(patch):
    """Holds each statement back until all of the round before have been answered. Gives the rounds."""
    rounds, running, gate = [], set(), [None]

    async def open_gate():
        await asyncio.sleep(0.002)
        while running:
            await asyncio.sleep(0.002)
        await asyncio.sleep(0.002)
        gate[0] = None

    def paced(send):
        async def sending(connection, statement, *arguments, **options):
            if not gate[0]:
                gate[0] = asyncio.create_task(open_gate())
                rounds.append([])
            rounds[-1].append(statement)
            await gate[0]
            running.add(connection)
            try:
                return await send(connection, statement, *arguments, **options)
            finally:
                running.discard(connection)

        return sending

    for name in "fetch", "execute":
        patch.setattr(asyncpg.Connection, name, paced(getattr(asyncpg.Connection, name)))
    return rounds
