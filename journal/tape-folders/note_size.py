"""What a tape replica's path costs the catalogue. Run it from the repository's root."""

import asyncio
import sys
import tempfile
from pathlib import Path

import psycopg

sys.path.insert(0, ".")
from kestrel.catalogue.db.migrate import migrate
from tests.support.database import fresh_database, running_server

ROWS = 200_000
FILL = """INSERT INTO replica_notes (file, incarnation, store, path)
SELECT n, i, 1, format('data27/%%s.%%s/%%s.%%s-%%s',
    repeat('d', 60), to_hex(n / 500), repeat('f', 50), to_hex(n), to_hex(i))
FROM (SELECT n, (random() * 2^62)::bigint AS i FROM generate_series(1, %s) n) numbers"""

with tempfile.TemporaryDirectory() as folder, running_server(Path(folder)) as server, fresh_database(server) as url:
    asyncio.run(migrate(url))
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(FILL, [ROWS])
        sizes = "SELECT pg_table_size('replica_notes'), pg_indexes_size('replica_notes')"
        print(
            "bytes a replica, in the table and its indexes:", [n // ROWS for n in connection.execute(sizes).fetchone()]
        )
