"""Times the accounting of one large cell: python -m benchmarks.accounting

The running totals and past days are written directly. No file exists, since accounting reads none.
"""

import asyncio
import tempfile
import time
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from kestrel.catalogue.accounting import counting, reports
from kestrel.catalogue.names import reads
from kestrel.model.accounting import last_days
from tests.support.database import fresh_database, running_server
from tests.support.rig import running_rig

FILL = """
    SET LOCAL session_replication_role = replica;
    INSERT INTO stores (id, name, url, tape) OVERRIDING SYSTEM VALUE
        SELECT n, 'S' || n, 'https://127.0.0.1:1/' || n || '/', false FROM generate_series(100, 1099) n;
    INSERT INTO accounts (id, name) OVERRIDING SYSTEM VALUE SELECT n, 'a' || n FROM generate_series(100, 4099) n;
    INSERT INTO dids (id, owner, kind, state, scope, name)
        SELECT n, 100, 'dataset', 'registered', 's' || (4000 * random() ^ 8)::int, 'd' || n
        FROM generate_series(1, 500000) n;
    INSERT INTO counters SELECT id, 60, 6e10, 'present', 100 + (abs(hashtext(scope)) + id % 12 * 2 + k) % 1000, 0
        FROM dids, generate_series(0, 1) k;
    INSERT INTO counters SELECT n, 60, 6e10, 'usage', 100 + (n + k * 7) % 1000, 0
        FROM generate_series(100, 4099) n, generate_series(1, 25) k;
    INSERT INTO counters SELECT n, 60000, 6e13, 'stored', 0, 0 FROM generate_series(100, 1099) n;
    INSERT INTO dataset_reads SELECT id, 1 + 1e6 / id, now() FROM dids;
    INSERT INTO traffic_days
        SELECT count(*), sum(1e9 * n), 0, current_date - ago, coalesce('S' || source, ''), 'S' || n, activity
        FROM generate_series(0, 29) ago, generate_series(100, 1099) n, generate_series(100, 119) source,
            unnest('{Export, Analysis}'::text[]) activity
        GROUP BY ago, n, activity, ROLLUP (source);
    ANALYZE"""


async def timed(what, work):
    began = time.monotonic()
    await work
    print(f"{what:58}{time.monotonic() - began:7.2f} s", flush=True)


async def measure(url, folder):
    async with running_rig(url, folder) as rig:
        db, month = rig.db, last_days(datetime.now(UTC).date(), 30, 1)
        await db.run(lambda tx: tx.connection.execute(FILL), long=True)
        counting.REST = 0
        for kind in "store", "account", "scope":
            for turn in "first", "later":
                await timed(f"A {turn} count by {kind}, without its rests", counting.count(db, kind))
        await db.run(lambda tx: tx.execute("UPDATE usage_counts SET first_at = first_at - interval '40 days'"))
        await timed("The 50 largest accounts, for 30 days", reports.usage(db, "account", month, 50))
        for kind in "activity", "link":
            await timed(f"Traffic by {kind}, for 30 days", reports.traffic(db, kind, month, 50, reports.Copies()))
        await timed("Today's 500 busiest links", reports.traffic(db, "link", month[-1:], 500, reports.Copies()))
        await timed("The 50 most read datasets", db.read(partial(reads.most_read, scope=None, most=50)))
        await reads.note(db, reads.Note(0, 1, 1, list(range(1, 500_000, 5)), [1] * 100_000))
        await timed("Adding up the reads of 100,000 datasets", db.run(reads.fold))


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as scratch,
        running_server(Path(scratch), durable=False) as server,
        fresh_database(server) as url,
    ):
        asyncio.run(measure(url, Path(scratch)))
