"""One row for each key, against one JSON document for each DID: python journal/metadata-index/compare.py"""

import statistics
import sys
import tempfile
import time
from pathlib import Path

import psycopg

sys.path.insert(0, str(Path(__file__).parents[2]))
from tests.support.database import running_server

DIDS = 300_000
LOAD = {
    "documents": """
        CREATE TABLE documents (did bigint PRIMARY KEY, meta jsonb);
        CREATE INDEX ON documents USING gin (meta jsonb_path_ops);
        INSERT INTO documents SELECT n, jsonb_build_object('run', n / 10, 'stream', 's' || floor(50 * random() ^ 3),
            'energy', n % 14, 'tag', md5(n::text), 'owner', 'u' || n % 4000) FROM generate_series(1, {dids}) n""",
    "rows": """
        CREATE TABLE rows (did bigint, key text, value jsonb, text text, number numeric, PRIMARY KEY (did, key));
        CREATE INDEX ON rows (key, text, did);
        CREATE INDEX ON rows (key, number, did) WHERE number IS NOT NULL;
        INSERT INTO rows SELECT did, key, value, value #>> '{{}}',
            CASE WHEN jsonb_typeof(value) = 'number' THEN value::numeric END FROM documents, jsonb_each(meta)""",
}
QUESTIONS = {
    "run=1234": ("""meta @> '{"run": 1234}'""", "key = 'run' AND number = 1234"),
    "1000<=run<1010": (
        "(meta -> 'run')::numeric >= 1000 AND (meta -> 'run')::numeric < 1010",
        "key = 'run' AND number >= 1000 AND number < 1010",
    ),
    "tag=abc*": ("meta ->> 'tag' LIKE 'abc%'", "key = 'tag' AND text LIKE 'abc%'"),
    "stream=s0, energy=7": (
        """meta @> '{"stream": "s0", "energy": 7}'""",
        "key = 'stream' AND text = 's0' AND did IN (SELECT did FROM rows WHERE key = 'energy' AND number = 7)",
    ),
}


def timed(connection, statement):
    started = time.monotonic()
    cursor = connection.execute(statement, prepare=False)
    return time.monotonic() - started, cursor


with (
    tempfile.TemporaryDirectory() as folder,
    running_server(Path(folder)) as server,
    psycopg.connect(server.url(), autocommit=True) as connection,
):
    for table, statements in LOAD.items():
        seconds, _ = timed(connection, statements.format(dids=DIDS))
        connection.execute(f"VACUUM ANALYZE {table}")
        [(size,)] = connection.execute(f"SELECT pg_total_relation_size('{table}')")
        print(f"{table}: {seconds / DIDS * 1e6:.0f} us and {size / DIDS:.0f} bytes a DID")
    for question, conditions in QUESTIONS.items():
        answers = set()
        for table, condition in zip(LOAD, conditions, strict=True):
            runs = [timed(connection, f"SELECT count(*), sum(did) FROM {table} WHERE {condition}") for _ in range(5)]
            answers.add(runs[0][1].fetchone())
            print(f"{question}, {table}: {statistics.median(seconds for seconds, _ in runs) * 1000:.1f} ms")
        assert len(answers) == 1
