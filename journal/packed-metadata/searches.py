"""Searches and bytes before and after packing. From the checkout: python journal/packed-metadata/searches.py [FILES]"""

import asyncio
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

sys.path.insert(0, ".")
from kestrel.catalogue.db import migrate
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.filling import fills
from kestrel.catalogue.names import search
from kestrel.launcher.database.postgres import connected
from kestrel.model.metadata import condition
from tests.support.database import fresh_database, running_server

FILES = int(sys.argv[1]) if sys.argv[1:] else 300_000
LOAD = f"""CREATE FUNCTION draw(bigint, int) RETURNS bigint LANGUAGE sql
    RETURN hashint8extended($1, $2) & 9223372036854775807;
INSERT INTO dids (id, bytes, adler32, owner, kind, state, scope, name)
SELECT id, 1, 1, 1, 'file', 'registered', 's', md5((id / 100)::text) || '.' || id
FROM generate_series(1::bigint, {FILES}) id;
INSERT INTO imported_dids SELECT id, now() - draw(id, 1) % 100000000 * interval '1 s', jsonb_build_object(
    'events', draw(id, 8) % 50000, 'panda_id', 6000000000 + id * 7919 % 1000000007, 'task_id', 37000000 + id / 100,
    'lumiblocknr', draw(id, 9) % 2000, 'project', 'mc23_13p6TeV', 'datatype', 'DAOD_' || draw(id / 100, 2) % 20,
    'campaign', 'MC' || draw(id / 100, 3) % 200, 'run_number', draw(id / 100, 1) % 900000) FROM dids;
INSERT INTO metadata SELECT did, key, value FROM imported_dids, jsonb_each(metadata)"""
SIZES = """SELECT relname, pg_relation_size(oid) FROM pg_class WHERE relkind IN ('r', 'i')
    AND relname ~ '^(metadata|imported_d)' AND pg_relation_size(oid) > 50000 ORDER BY 1"""
ASKED = [
    {"panda_id": 6000000000 + 7919 * 500}, {"panda_id": "60000079*"}, {"task_id": 37000020}, {"lumiblocknr": 7},
    {"events.gt": 49990}, {"events.gt": 49000}, {"events.gt": 100}, {"campaign": "MC7"}, {"datatype": "DAOD_3"},
    {"project": "mc23_13p6TeV"}, {"project": "mc23_13p6TeV", "name": "c4ca*"}, {"project.ne": "mc23_13p6TeV"},
    {"datatype": "DAOD_3", "events.lt": 500}, {"campaign": "*C77"}, {"task_id": 5},
]  # fmt: skip


async def look(db, url):
    async with connected(url) as connection:
        await connection.execute("VACUUM ANALYZE")  # It ends any autovacuum, whose snapshot would keep dead rows.
        print(await connection.fetchval("SELECT count(*) FROM metadata"), "loose rows")
        await connection.execute("VACUUM (FULL, ANALYZE) metadata, imported_dids")
        await connection.execute("VACUUM ANALYZE")
        sizes = {name: round(size / FILES) for name, size in await connection.fetch(SIZES)}
    print(sum(sizes.values()), "bytes a file:", sizes)
    found = []
    for filters in ASKED:
        wanted, took = search.Search("s", "file", [[condition(*pair) for pair in filters.items()]]), []
        for _ in range(3):
            began, pages = time.monotonic(), search._born_at(db, wanted)
            names = [row["name"] for row in await anext(pages)]
            took.append(time.monotonic() - began)
        found.append((names, 1000 * min(took)))
    return found


async def main(url):
    await migrate.migrate(url)
    async with connected(url) as connection:
        await connection.execute(f"{LOAD}; SELECT fill_later('packing metadata', 'metadata')")
    with closing(Database(url)) as db:
        loose, began = await look(db, url), time.monotonic()
        await fills.finish(db)
        print(f"Packed {FILES / (time.monotonic() - began):,.0f} files a second.")
        for filters, before, after in zip(ASKED, loose, await look(db, url), strict=True):
            assert before[0] == after[0]
            print(f"| `{filters}` | {len(after[0])} | {before[1]:.0f} | {after[1]:.0f} |")


with tempfile.TemporaryDirectory() as folder, running_server(Path(folder)) as server, fresh_database(server) as url:
    asyncio.run(main(url))
