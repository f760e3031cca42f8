"""Copies what an auditor needs from the catalogue to its working folder."""

import asyncio
import hashlib
from functools import partial
from pathlib import Path
from typing import BinaryIO

from kestrel.catalogue.audit import dumps, export
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.daemons.auditor.comparing import CHUNK, Comparison
from kestrel.model.audit import Dump

EXPORTERS = 3  # Statements at once, each of which keeps one of the catalogue's cores busy.


async def fetch_dump(db: Database, dump: Dump, file: Path, *, enough: int | None = None) -> str:
    """Returns the digest of what was fetched, which is only the start if `enough` bytes are fewer than all."""
    digest = hashlib.sha256()
    with file.open("wb") as output:
        for number in range(dump.parts):
            if enough and output.tell() >= enough:
                break
            data = await db.read(partial(dumps.part, id_=dump.id, number=number))
            digest.update(data)
            output.write(data)
    return digest.hexdigest()


class ReplicaExport:
    """Of one cell."""

    def __init__(self, db: Database, dump: Dump, comparison: Comparison, folder: Path) -> None:
        self._db, self._dump, self._comparison, self._folder = db, dump, comparison, folder
        self._next = 0
        self._turn = asyncio.Lock()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for number in range(EXPORTERS):
                group.create_task(self._export(self._folder / f"replicas-{self._db.grid.cell}-{number}.csv"))

    async def _export(self, csv: Path) -> None:
        while True:
            with csv.open("wb") as output:
                while output.tell() < CHUNK and (ids := await self._take_range()):
                    await self._db.run(partial(self._write, ids, output, output.tell()), long=True)
            await asyncio.to_thread(self._comparison.add_replicas, csv)
            if ids is None:
                return

    async def _take_range(self) -> range | None:
        async with self._turn:
            if ids := await self._db.read(lambda tx: export.next_range(tx, self._dump.store, self._next)):
                self._next = ids.stop
            return ids

    async def _write(self, ids: range, output: BinaryIO, start: int, tx: Tx) -> None:
        assert self._dump.earliest
        output.truncate(output.seek(start))  # An earlier try may have broken off.
        await export.write_csv(tx, self._dump.store, ids, tx.grid.timeline.from_wall(self._dump.earliest), output)
