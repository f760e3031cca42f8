"""Writes to a catalogue and reads from it without pause, as Kestrel's processes do, and notes what it is told."""

import asyncio
import itertools
import threading
import time
from contextlib import closing, suppress

from kestrel.catalogue.db.database import Database
from kestrel.model.errors import ServiceUnavailable
from tests.support.cluster import wait_until

_TABLE = "CREATE TABLE IF NOT EXISTS probe (id bigint PRIMARY KEY, padding text)"
_WRITE = "INSERT INTO probe VALUES ($1, repeat('x', $2)) ON CONFLICT DO NOTHING"


class Probe:
    """Each writer and the reader has its own pool, so that they may disagree about the primary."""

    def __init__(self, url, *, writers=2, pause=0.01, row_bytes=200):
        self._url, self._writers, self._pause, self._row_bytes = url, writers, pause, row_bytes
        self._ids = itertools.count(time.time_ns())
        self._stopping = False
        self._thread = threading.Thread(target=lambda: asyncio.run(self._run()), daemon=True)
        self.acknowledged = []  # (time, id)
        self.stale_reads = []

    def __enter__(self):
        self._thread.start()
        self.wait_for_writes()
        return self

    def __exit__(self, *_):
        self._stopping = True
        self._thread.join()

    def wait_for_writes(self, count=20, timeout=90):
        goal = len(self.acknowledged) + count
        wait_until(lambda: len(self.acknowledged) >= goal, timeout, what="the catalogue takes writes")

    def longest_gap(self, since):
        """Seconds without an acknowledgement, from that reading of time.monotonic() until the last write."""
        times = [since, *(moment for moment, _ in self.acknowledged if moment > since)]
        return max(later - earlier for earlier, later in itertools.pairwise(times))

    def lost(self):
        wanted = {id_ for _, id_ in list(self.acknowledged)}

        async def present():
            with closing(Database(self._url, "probe")) as database:
                return await database.run(lambda tx: tx.column("SELECT id FROM probe"), long=True)

        return wanted - set(asyncio.run(present()))

    async def _run(self):
        with closing(Database(self._url, "probe")) as database:
            await database.run(lambda tx: tx.execute(_TABLE))
        await asyncio.gather(self._repeat(self._read), *(self._repeat(self._write) for _ in range(self._writers)))

    async def _repeat(self, step):
        with closing(Database(self._url, "probe", size=1)) as database:
            while not self._stopping:
                with suppress(ServiceUnavailable):
                    await step(database)
                await asyncio.sleep(self._pause)

    async def _write(self, database):
        id_ = next(self._ids)
        await database.run(lambda tx: tx.execute(_WRITE, id_, self._row_bytes))
        self.acknowledged.append((time.monotonic(), id_))

    async def _read(self, database):
        for _, id_ in self.acknowledged[-1:]:
            if not await database.read(lambda tx, id_=id_: tx.value("SELECT true FROM probe WHERE id = $1", id_)):
                self.stale_reads.append(id_)
