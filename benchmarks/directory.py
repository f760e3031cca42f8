"""The directory's size, log and speed, with and without the key's locality: python -m benchmarks.directory [NAMES]."""

import asyncio
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing
from hashlib import blake2b
from itertools import islice
from pathlib import Path
from random import Random
from unittest.mock import patch
from urllib.parse import urlsplit
from uuid import UUID

from kestrel.catalogue.cells import vouching
from kestrel.catalogue.db import directory, migrate
from kestrel.catalogue.db.database import Database
from kestrel.launcher.database.postgres import connected
from kestrel.model.directory import Name, key_of
from kestrel.model.names import Did
from tests.support.database import fresh_database, running_server

OPEN_DATASETS = 300
STYLES = {
    "numbered": lambda task, n, chance: f"DAOD_PHYS.{task}._{n:06}.pool.root.1",
    "dated": lambda task, n, chance: f"raw_run{task}_{n:04}_{20270108000000 + chance.randrange(240000)}.hdf5",
    "guid": lambda task, n, chance: f"/store/mc/{task}/AODSIM/{UUID(int=chance.getrandbits(128))}.root",
}


def names(styles: list[str], chance: Random) -> Iterator[Did]:
    """Datasets of very uneven sizes are filled side by side, the large ones faster."""

    def dataset() -> tuple[float, Iterator[Did]]:
        size, task = min(int(10 * chance.paretovariate(0.7)), 100_000), chance.randrange(10**8)
        style, scope = STYLES[chance.choice(styles)], f"scope{int(chance.paretovariate(1))}"
        return size**0.5, (Did(scope, style(task, n, chance)) for n in range(size))

    filling = [dataset() for _ in range(OPEN_DATASETS)]
    while True:
        for index in chance.choices(range(OPEN_DATASETS), [speed for speed, _ in filling], k=1000):
            if name := next(filling[index][1], None):
                yield name
            else:
                filling[index] = dataset()


def scattered(name: Name) -> int:
    return int.from_bytes(blake2b(str(name).encode(), digest_size=8).digest(), signed=True)


async def measure(url: str, count: int) -> None:
    await migrate.migrate(url)
    chance, parts = Random(1), urlsplit(url)
    async with connected(url) as own:
        await own.execute("INSERT INTO cells VALUES (0, $1, $2)", parts.netloc.rpartition("@")[2], parts.path[1:])
        await own.execute(vouching.SQL.note, None)
        keys = dict.fromkeys(map(directory.key_of, islice(names(list(STYLES), chance), count)))
        await own.copy_records_to_table("directory", records=((key, 1) for key in keys))
        size = await own.fetchval("SELECT pg_total_relation_size('directory')")
        print(f"  {size / count:.0f} bytes a name; {count - len(keys)} of {count:,} share a key")
        with closing(Database(url)) as db:
            await db.refresh_grid()
            for styles in (*([style] for style in STYLES), list(STYLES)):
                await own.execute("CHECKPOINT")
                start, stream = await own.fetchval("SELECT pg_current_wal_insert_lsn()"), names(styles, chance)
                for _ in range(50):
                    await db.directory.ask(dict.fromkeys(islice(stream, 100), 1))
                logged = await own.fetchval("SELECT pg_current_wal_insert_lsn()") - start
                print(
                    f"  {'+'.join(styles)}: {logged / 5000:.0f} bytes of WAL a claim, in the 5,000 after a checkpoint"
                )
            for batch in (1, 30, 1000):
                times: dict[int | None, list[float]] = {1: [], None: []}
                for _ in range(21):
                    some = list(islice(stream, batch))
                    for wish, taken in times.items():
                        began = time.perf_counter()
                        await db.directory.ask(dict.fromkeys(some, wish))
                        taken.append((time.perf_counter() - began) / batch * 1e6)
                claim, read = map(statistics.median, times.values())
                print(f"  batches of {batch}: {claim:.0f} µs a claim, {read:.0f} µs a read")


def main(count: int = 2_000_000) -> None:
    with tempfile.TemporaryDirectory() as folder, running_server(Path(folder)) as server:
        for keying in (key_of, scattered):
            print(keying.__name__)
            with fresh_database(server) as url, patch.object(directory, "key_of", keying):
                asyncio.run(measure(url, count))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
