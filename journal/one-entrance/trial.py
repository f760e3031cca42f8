"""Times ways to hold files and to keep counters. Run: python -m journal.one-entrance.trial"""

import asyncio
import random
import tempfile
import time
from pathlib import Path

import asyncpg

from tests.support.database import fresh_database, running_server

SECONDS, WRITERS, FILES = 5, 12, 2_000_000
HOLDS = {
    "advisory lock": "SELECT count(pg_advisory_xact_lock(id)) FROM unnest($1::bigint[]) id",
    "row lock": "SELECT count(*) FROM (SELECT FROM files WHERE id = ANY($1::bigint[]) ORDER BY id FOR NO KEY UPDATE) f",
}
ADD = """INSERT INTO counters AS c SELECT key, ({}), 1 FROM unnest($1::bigint[]) key
    ON CONFLICT (key, shard) DO UPDATE SET n = c.n + 1"""
COUNTERS = {
    "one row": ADD.format("SELECT 0"),
    "random shard of 8": ADD.format("SELECT floor(random() * 8)"),
    "shard by backend": ADD.format("SELECT pg_backend_pid()"),
    "first free shard": ADD.format(
        "SELECT s FROM (SELECT generate_series(0, 999) s) g WHERE pg_try_advisory_xact_lock(1, s) LIMIT 1"
    ),
}
ZIPF = random.choices(range(4000), [1 / rank for rank in range(1, 4001)], k=100_000)


async def run(url, statement, draw, pause=0.0):
    """Returns each transaction's time, and the WAL bytes written."""
    connections = [await asyncpg.connect(url) for _ in range(WRITERS)]
    await connections[0].execute("CHECKPOINT")
    wal = await connections[0].fetchval("SELECT pg_current_wal_lsn()")
    times, end = [], time.monotonic() + SECONDS

    async def write(connection):
        while (start := time.monotonic()) < end:
            async with connection.transaction():
                await connection.execute(statement, draw())
                await asyncio.sleep(pause)
            times.append(time.monotonic() - start)
            await asyncio.sleep(4 * pause * random.random())

    await asyncio.gather(*map(write, connections))
    wal = await connections[0].fetchval("SELECT pg_current_wal_lsn()") - wal
    await asyncio.gather(*(connection.close() for connection in connections))
    return sorted(times), wal


async def main(url):
    admin = await asyncpg.connect(url)
    await admin.execute(f"""
        CREATE TABLE files AS SELECT i::bigint AS id, repeat('x', 100) AS name FROM generate_series(1, {FILES}) i;
        ALTER TABLE files ADD PRIMARY KEY (id);
        CREATE TABLE counters (key bigint, shard int, n bigint, PRIMARY KEY (key, shard)) WITH (fillfactor = 60)""")
    await admin.execute("VACUUM ANALYZE files")
    for name, statement in HOLDS.items():
        times, wal = await run(url, statement, lambda: sorted(random.sample(range(1, FILES), 100)))
        print(f"{name}: {len(times) * 100 / SECONDS:,.0f} files/s, {wal / len(times) / 100:.0f} WAL bytes a file")
    for name, statement in COUNTERS.items():
        await admin.execute("TRUNCATE counters")
        # The pause stands for the wait for a standby.
        times, _ = await run(url, statement, lambda: sorted(set(random.sample(ZIPF, 40))), pause=0.002)
        shards = await admin.fetchval("SELECT count(*)::float / count(DISTINCT key) FROM counters")
        p99 = times[len(times) * 99 // 100] * 1000
        print(f"{name}: {len(times) / SECONDS:,.0f} commits/s, p99 {p99:.0f} ms, {shards:.1f} rows a counter")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, running_server(Path(folder)) as server, fresh_database(server) as url:
        asyncio.run(main(url))
