"""The reaper on sets: a prototype that was measured against the one with a coroutine for each file.

Append it to `daemons/reaper.py` as of commit 5a5d25e. It leaves out several spare copies at one store, imported paths, the
pause, and files that are held elsewhere, so its figures flatter it.
"""

from kestrel.catalogue.copies import files
from kestrel.catalogue.queues import tasks
from kestrel.runner.worker import outcome_of, remainder_of

AT_ONCE = 8  # Calls of one task.


class SetWorker(Worker):
    def __init__(self, context):
        super().__init__(context, Job.REAP, None, room=IN_FLIGHT)
        self.reaper = Reaper(context)

        async def look(tx, sets):
            found = await files.look(tx, [id_ for ids in sets for id_ in ids])
            return [[found[id_] for id_ in ids if id_ in found] for ids in sets]

        async def commit(tx, sets):
            outcomes = iter(await deletion.commit(tx, [intent for intents in sets for intent in intents]))
            return [[next(outcomes) for _ in intents] for intents in sets]

        async def conclude(tx, results):
            await tasks.settle(tx, context.worker, [remainder for remainder, _ in results])
            await replicas.record(tx, [observation for _, observed in results for observation in observed])
            return [None] * len(results)

        self.look = batched_reads(context.db, look)
        self.commit, self.conclude = batched_writes(context.db, commit), batched_writes(context.db, conclude)

    async def _work(self, task):
        left, intents, observed = {}, [], []

        async def for_each(step, pairs):
            async def lane():
                for file, detail in queue:
                    if later := await outcome_of(step(file, detail)):
                        left[file.id] = later

            queue = iter(pairs)
            await asyncio.gather(*(lane() for _ in range(min(AT_ONCE, len(pairs)))))

        async def prove(file, replica):
            intents.append(await self.reaper._prove(task, file, replica))

        async def delete(file, warrant):
            if isinstance(warrant, Later):
                raise warrant
            for replica in filter(None, (warrant.replica, warrant.scratch)):
                await self.reaper._delete(file, replica, warrant.expires.timestamp())
                observed.append(Observation(file.id, replica, Verdict.GONE, "no rule wants it"))

        try:
            found = await self.look(task.files)
            await for_each(prove, [(file, spare) for file in found if (spare := _next_spare(file, task.store))])
            warrants = await self.commit(intents)
            await for_each(delete, [(one.file, warrant) for one, warrant in zip(intents, warrants) if warrant])
            await self.conclude((remainder_of(task.id, task.attempts, left), observed))
        finally:
            del self._running[task.id], self._stores[task.id]
            self._in_flight[task.store] -= len(task.files)
            self._advanced_at.pop(task.store, None)
            self._wake.set()


async def main(context):
    await SetWorker(context).run()


# With FLOOR in the environment, the driver gives way to the least that two calls can cost: no timeouts, redirects,
# limits or errors, and a fixed number of connections.
import os
import zlib

import httptools


class Bare(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport, self.parser = transport, httptools.HttpResponseParser(self)

    def data_received(self, data):
        self.parser.feed_data(data)

    def on_body(self, piece):
        self.adler32 = zlib.adler32(piece, self.adler32)

    def on_message_complete(self):
        self.answer.set_result(self.adler32)


class Floor(Reaper):
    pools = {}

    async def call(self, store, method, path, token):
        loop, (host, _, root) = asyncio.get_running_loop(), store.url[8:].partition("/")
        if not (pool := self.pools.get(host)):
            pool = self.pools[host] = asyncio.LifoQueue()
            for _ in range(AT_ONCE):
                _, wire = await loop.create_connection(Bare, *host.split(":"), ssl=self._context.driver.session.http.tls)
                pool.put_nowait(wire)
        wire = await pool.get()
        wire.adler32, wire.answer = 1, loop.create_future()
        wire.transport.write(f"{method} /{root}{path} HTTP/1.1\r\nHost: {host}\r\nAuthorization: {token}\r\n\r\n".encode())
        adler32 = await wire.answer
        pool.put_nowait(wire)
        return adler32

    async def _prove(self, task, file, doomed):
        witness = next(replica for replica in file.replicas if replica is not doomed)
        store = self._context.db.grid.stores[witness.store]
        token = self._context.driver.session.store_wide(store, "read")
        assert await self.call(store, "GET", file.path(witness), token) == file.adler32
        return Intent(file, doomed, (witness,))

    async def _delete(self, file, replica, expires):
        store, path = self._context.db.grid.stores[replica.store], file.path(replica)
        await self.call(store, "DELETE", path, await self._context.driver.session.for_path(store, "delete", path, expires, store))


if "FLOOR" in os.environ:
    Reaper = Floor
