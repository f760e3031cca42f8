"""The mover: drives third-party copies, and checks each at its destination."""

import random

from kestrel.catalogue import replicas, transfers
from kestrel.catalogue.replicas import Observation, Verdict
from kestrel.model.files import File, Replica
from kestrel.model.tasks import Job, Later, Task
from kestrel.runner.batcher import batched_writes
from kestrel.runner.context import Context
from kestrel.runner.worker import Worker
from kestrel.storage.errors import StorageError
from kestrel.verification.checks import fault_of

IN_FLIGHT = 200  # Files for each destination.


class Mover:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._begin = batched_writes(context.db, transfers.begin)
        self._record = batched_writes(context.db, replicas.record)

    async def move(self, task: Task, id_: int) -> None:
        while transfer := await self._begin((task, id_)):
            file, replica, orphaned = transfer
            if not orphaned:
                return await self._copy(file, replica)
            fault = await fault_of(self._context, file, replica)
            await self._record(Observation(id_, replica, Verdict.FAULTY if fault else Verdict.GOOD))

    async def _copy(self, file: File, replica: Replica) -> None:
        stores = self._context.db.grid.stores
        source = min(file.available, key=lambda source: (stores[source.store].tape, random.random()))
        try:
            await self._context.driver.copy(
                stores[source.store], file.path(source), stores[replica.store], file.path(replica)
            )
            if fault := await fault_of(self._context, file, replica):
                raise Later(f"The copy from {stores[source.store].name} is wrong: {fault}.")
        except (StorageError, Later):
            await self._record(Observation(file.id, replica, Verdict.FAULTY))
            await self._context.db.run(lambda tx: replicas.suspect(tx, [(file.id, source.store)]))
            raise
        if not await self._record(Observation(file.id, replica, Verdict.GOOD, f"from {stores[source.store].name}")):
            raise Later("Another mover took this copy over.", delay=0.25)


async def main(context: Context) -> None:
    await Worker(context, Job.COPY, Mover(context).move, room=IN_FLIGHT).run()
