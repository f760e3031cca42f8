"""Steps for tests in which a store of the rig misleads."""

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.grid import stores
from kestrel.catalogue.lifecycle import reports
from kestrel.model.tasks import Task
from tests.support.rig import did, eventually, only


class Doubts:
    def __init__(self, rig):
        self.rig, self.db = rig, rig.db

    async def state_kind(self, store, kind):
        await self.change(store, kind=kind)

    async def change(self, store, **fields):
        await grid_changes.make(self.db, lambda tx: stores.change(tx, store, **fields))
        await self.db.refresh_grid()

    async def report(self, name, store):
        only(await self.db.run(lambda tx: reports.suspect(tx, [reports.Report(did(name), store, self.rig.author)])))

    async def leave_spare(self, name, store, keep, data=b"physics"):
        """Leaves a copy at `store` that is due for deletion, and locked ones at the stores in `keep`."""
        for each in (store, *keep):
            await self.rig.upload(name, each, data)
        for each in keep:
            await self.rig.add_rule(name, each)
        await self.rig.evaluate()
        await self.db.run(lambda tx: reports.release(tx, [reports.Report(did(name), store, self.rig.author)]))
        return await self.rig.file(name)

    def task(self, job, store, file):
        return Task(1, job, self.rig.store(store).id, 1, None, None, [file.id], file.bytes, file.seen_at, 0)

    async def obstacle(self, job, name):
        """Why the file's task was put off, once it has been tried. Empty if it was done instead."""
        statement = "SELECT error FROM tasks WHERE job = $1 AND $2 = ANY(files) AND due < catalogue_now() + '1d'"
        file = await self.rig.file(name)

        async def tried():
            errors = await self.db.read(lambda tx: tx.column(statement, job, file.id))
            # A file may have two tasks, of which one only gives way to the other.
            return [error for error in errors if error and "Another task" not in error] if errors else [""]

        return (await eventually(tried))[0]

    async def deletion_tried(self, name, store):
        """The replica once the store has answered its deletion, or None if it has been forgotten."""

        async def tried():
            there = [one for one in (await self.rig.file(name)).replicas if one.store == self.rig.store(store).id]
            return [one for one in there if one.keep_until] if there else [None]

        return (await eventually(tried))[0]

    async def until_listed(self, name, store):
        """Until the catalogue knows of no copy, in any state, but the one there."""

        async def alone():
            return [one.store for one in (await self.rig.file(name)).replicas] == [self.rig.store(store).id]

        await eventually(alone)

    async def until_available(self, name):
        async def available():
            return (await self.rig.file(name)).available

        await eventually(available)
