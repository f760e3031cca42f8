Throwaway prototypes behind `../schema.md`. They need PostgreSQL 18 (settings in `postgresql.conf`),
`psql`, and the Python packages asyncpg, uvloop, duckdb and polars. Point the `PG*` variables at an empty database.

    python bench.py base load
    python bench.py bsplit load reads big ten delete scattered small register race drop   # or a, bwide, c
    python dumpdiff.py gen 80000000 && python dumpdiff.py run duck_full_join duck_hash polars_hash
    python pg_to_engine.py 10000000

Further phases, each after `load`: rowqueue, soak, snapshot, stale, planner, export_ranges (a, bsplit), site_index and unguarded (a).
`results.txt` is the raw output of the timed runs, in order; those after the PostgreSQL-to-engine lines had 5M files.
