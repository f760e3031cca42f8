"""Three keys on which to join a dump with the catalogue: keys.py DATABASE_URL STORE_ID DUMP.gz PREFIX

The dump is the one that benchmarks/audit.py writes. A hundred of its files are then moved to another folder.
"""

import asyncio
import sys
import tempfile
import time

import asyncpg
import duckdb

PATH = "coalesce(r.path, replica_path(f.scope, f.name, f.id, r.incarnation))"
JOINED = "replicas r JOIN dids f ON f.id = r.file AND f.id >= $2 AND f.id < $3"
SUFFIX = "string_split(path, '.')[-1]"
# What PostgreSQL exports and from where, and the key in DuckDB of an exported row and of a line.
KEYS = {
    "ids": (
        "r.incarnation",
        "replicas r",
        "hash(file, exported::BIGINT)",
        f"hash(TRY_CAST('0x' || {SUFFIX}[:-18] AS BIGINT), TRY_CAST('0x' || path[-16:] AS BIGINT))",
    ),
    "paths": (PATH, JOINED, "exported", "path"),
    "paths hashed by DuckDB": (PATH, JOINED, "hash(exported)", "hash(path)"),
    "paths hashed by PostgreSQL": (
        f"left(md5({PATH}), 16)",
        JOINED,
        "('0x' || exported)::UBIGINT",
        "('0x' || left(md5(path), 16))::UBIGINT",
    ),
}


async def export(url, store, column, source, file):
    connection = await asyncpg.connect(url, server_settings={"jit": "off", "max_parallel_workers_per_gather": "0"})
    query = f"SELECT r.file, {column} FROM {source} WHERE r.store = $1 AND r.file >= $2 AND r.file < $3"
    with open(file, "wb") as output:
        for start in range(0, await connection.fetchval("SELECT max(file) FROM replicas") + 1, 100_000):
            await connection.copy_from_query(query, store, start, start + 100_000, output=output, format="csv")
        return output.tell()


def main(url, store, dump, prefix):
    if not url:
        sys.exit("Name a catalogue.")
    with tempfile.TemporaryDirectory() as folder:
        db = duckdb.connect(config={"threads": 4, "memory_limit": "2GB", "temp_directory": folder})
        db.execute(f"""COPY (
            SELECT CASE WHEN row_number() OVER () <= 100 THEN 'moved/' ELSE '' END
                || column0[{len(prefix) + 1}:] AS path
            FROM read_csv('{dump}', delim = '|', header = false, all_varchar = true)) TO '{folder}/dump.parquet'""")
        for name, (column, source, ours, theirs) in KEYS.items():
            began = time.monotonic()
            size = asyncio.run(export(url, int(store), column, source, f"{folder}/export.csv"))
            exported, cpu = time.monotonic(), time.process_time()
            found = db.execute(f"""
                SELECT count() FILTER (d.key IS NULL), count() FILTER (r.key IS NULL)
                FROM (SELECT {theirs} AS key FROM '{folder}/dump.parquet') d FULL JOIN (
                    SELECT {ours} AS key FROM read_csv('{folder}/export.csv', header = false,
                        columns = {{file: 'BIGINT', exported: 'VARCHAR'}})) r ON d.key = r.key""").fetchone()
            print(
                f"{name}: export {exported - began:.1f} s, {size / 1e6:.0f} MB; "
                f"join {time.process_time() - cpu:.1f} CPU s; missing and unlisted {found}"
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
