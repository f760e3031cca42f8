import asyncio
import json
from contextlib import AsyncExitStack

import pytest

from kestrel.catalogue.grid import stores
from kestrel.standin.faults import set_fault
from kestrel.standin.log import read_log
from tests.support.rig import STORES, Rig, eventually, running_rig


class Grid(Rig):
    """A rig with what tests of transfers keep needing."""

    async def fill(self, dataset, store, count, size=100):
        await self.create(dataset)
        names = [f"{dataset}-{n}" for n in range(count)]
        return await asyncio.gather(*(self.upload(name, store, name.encode().ljust(size), dataset) for name in names))

    async def place(self, dataset, *stores):
        for store in stores:
            await self.until_state(await self.add_rule(dataset, store))

    async def change(self, name, **fields):
        await self.db.run(lambda tx: stores.change(tx, name, **fields))
        await self.db.refresh_grid()

    async def link(self, *lines):
        """Each is a source, a destination and their terms. They replace all earlier ones."""
        terms = [{"source": source, "destination": destination, **rest} for source, destination, rest in lines]
        await self.set("transfer.links", json.dumps(terms))

    async def value(self, statement, *arguments):
        return await self.db.read(lambda tx: tx.value(statement, *arguments))

    async def until(self, statement, *arguments):
        return await eventually(lambda: self.value(statement, *arguments))

    async def until_true(self, condition):
        async def holds():
            return condition()

        return await eventually(holds)

    def fault(self, store, mode):
        set_fault(self.sites[store].state, mode)

    def events(self, store, op="copy", outcome="ok"):
        return [e for e in read_log(self.sites[store].state) if e.op == op and outcome in (None, e.outcome)]

    def files_at(self, store):
        return [path for path in self.sites[store].root.rglob("*") if path.is_file()]


@pytest.fixture
async def start(database_url, tmp_path, caplog):
    """Starts stores A, B and C, or others too, with these options. Every test ends with all invariants checked."""
    async with AsyncExitStack() as stack:
        started = []

        async def start(**options):
            specs = {name: {"sync": False, **each} for name, each in (STORES | options).items()}
            rig = await stack.enter_async_context(running_rig(database_url, tmp_path, specs))
            rig.__class__ = Grid
            started.append(rig)
            return rig

        yield start
        assert await started[0].breaches() == []
        assert [record for record in caplog.get_records("call") if record.levelname == "ERROR"] == []
