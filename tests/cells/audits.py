"""Registrations and dumps over several cells."""

from contextlib import asynccontextmanager
from unittest.mock import patch

from kestrel.catalogue.db import database
from kestrel.catalogue.lifecycle import reports
from kestrel.daemons import reaper
from kestrel.model.cells import home_of
from tests.support.audit import Audit
from tests.support.cells import away
from tests.support.trust import Doubts

DATA = b"calibration 2025"


class CellsAudit(Audit):
    def __init__(self, world):
        super().__init__(world.rig(0))
        self.world, self.sites = world, world.rig(0).sites

    async def adopt(self, name, path, cell, store="A", dataset=None):
        await self.world.claim(name, cell)
        return await self.register(name, store, path, DATA, dataset)

    async def age_replicas(self):
        for rig in self.world.rigs:
            await Audit(rig).age_replicas()

    async def move_away(self, name, store="A", to="C"):
        """Its copy at the store becomes spare, and the reaper has one go at it."""
        file = await self.world.upload(name, to, DATA)
        await self.world.add_rule(name, to)
        await self.world.evaluate()
        await self.reap(file, store)

    async def reap(self, file, store="A"):
        rig = self.world.rig(home_of(file.id))
        await rig.db.run(lambda tx: reports.release(tx, [reports.Report(file.did, store, rig.author)]))
        await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", store, file), file.id)


@asynccontextmanager
async def silent(server, world, cell):
    """Nobody waits for it."""
    for rig in world.rigs:
        await rig.db.everywhere(database.Database.refresh_grid)
    with patch.multiple(database, PATIENCE=0, CELL_PATIENCE=0.1):
        async with away(server, world.rig(cell)):
            yield
