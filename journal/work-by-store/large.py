"""Times work that is large in itself: reading a store that has every file, and a check while files change.

    PYTHONPATH=. python journal/work-by-store/large.py

In an older commit, give it the benchmark `own_size.py`, without `store` in its call of `next_range`.
"""

import asyncio
import os
import random
import tempfile
import time
from pathlib import Path

from benchmarks import own_size
from kestrel.catalogue.audit import check
from kestrel.catalogue.copies import files
from kestrel.catalogue.db.database import Database
from tests.support.database import fresh_database, running_server

DATASETS = 200_000
AGE = """SELECT coalesce(extract(epoch FROM max(now() - xact_start)), 0)::float8 FROM pg_stat_activity
    WHERE datname = current_database() AND backend_xmin IS NOT NULL AND backend_type = 'client backend'"""


async def regroup(tx):
    """Puts files in other datasets, and leaves their locks, which the check should then find fault with."""
    first = random.randrange(13 * DATASETS)
    async with files.hold(tx, range(first, first + 500)) as held:
        for file in held.values():
            file.datasets = frozenset([1 + 13 * random.randrange(DATASETS)])
    return len(held)


async def play(url):
    db = Database(url)
    await db.run(lambda tx: tx.execute("UPDATE stores SET name = 'OTHER' WHERE name = 'SMALL'"))
    await db.run(lambda tx: tx.execute("UPDATE stores SET name = 'SMALL' WHERE name = 'A'"))
    await db.refresh_grid()
    began = time.monotonic()
    print(f"{await own_size.audit(db):,} replicas read in {time.monotonic() - began:.1f} s")
    began, oldest, changed = time.monotonic(), 0, 0
    checking = asyncio.create_task(check.check(Database(url)))
    while not checking.done():
        changed += await db.run(regroup)
        oldest = max(oldest, await db.read(lambda tx: tx.value(AGE)))
        await asyncio.sleep(0.05)
    print(f"check: {time.monotonic() - began:.1f} s, {changed:,} files changed, oldest snapshot {oldest:.1f} s")
    print([(one.invariant, one.breaches) for one in checking.result() if one.breaches])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        with running_server(Path(folder)) as server, fresh_database(server) as url:
            asyncio.run(own_size.prepare(url))
            own_size.grow(url, range(DATASETS), None)
            asyncio.run(play(url))
