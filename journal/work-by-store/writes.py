"""What each way of listing a store's files costs the writers, and what the other new indexes do.

    PYTHONPATH=. python journal/work-by-store/writes.py [ROUNDS]

It runs the replay of the mix, and gives every transaction's arrivals and departures to all the rivals, each in a
statement of its own. So they meet the same machine. Figures are for one second of K = 1, from pg_stat_statements.
"""

import importlib.util
import time
import uuid
from collections import Counter
from pathlib import Path

from kestrel.catalogue.copies import by_store
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx

spec = importlib.util.spec_from_file_location("replay", Path(__file__).parents[1] / "cheap-transactions/replay.py")
replay = importlib.util.module_from_spec(spec)
spec.loader.exec_module(replay)

TABLES = """
CREATE TABLE a_row_each AS SELECT DISTINCT store, file FROM replicas;
ALTER TABLE a_row_each ADD PRIMARY KEY (store, file);
CREATE TABLE in_place (LIKE store_files INCLUDING ALL) WITH (fillfactor = 90); INSERT INTO in_place TABLE store_files"""
CHANGES = "unnest($1::int[], $2::bigint[]) change (store, file)"
RIVALS = {
    "log": by_store.SQL.note,
    "rows": f"""WITH gone AS (DELETE FROM a_row_each r USING {CHANGES} WHERE change.store < 0
            AND (r.store, r.file) = (-change.store, change.file))
        INSERT INTO a_row_each SELECT * FROM {CHANGES} WHERE store > 0""",
    "in place": f"""INSERT INTO in_place AS old SELECT file >> 9, abs(store), bit_or(bit_of(file)) FROM {CHANGES}
        GROUP BY 2, 1 ORDER BY 2, 1 ON CONFLICT (store, block) DO UPDATE SET bits = old.bits # excluded.bits""",
}
MARKS = {
    "log": "INSERT INTO store_changes",
    "fold": "MERGE INTO store_files",
    "rows": "a_row_each",
    "in place": "in_place",
}
flush, play, note, seen = Tx.flush, replay.play, by_store.note, Counter()


def timed_note(*arguments):
    began = time.thread_time()
    note(*arguments)
    middle = time.thread_time()
    seen["python"] += (middle - began) - (time.thread_time() - middle)  # Less what asking the time costs.


async def flush_to_all(tx):
    if rows := tx._deferred.pop(by_store.SQL.note, None):
        await flush(tx)
        for statement in RIVALS.values():
            await tx.for_all(statement, rows)
        seen.update(changes=len(rows), transactions=1)
        if seen["transactions"] % 30 == 0:
            await tx.execute(by_store.SQL.fold, 200)
    await flush(tx)


async def rows_first(tx, statement, *arguments, rows=Tx.rows):
    if by_store.SQL.note in tx._deferred:
        await flush_to_all(tx)
    return await rows(tx, statement, *arguments)


FILES = """INSERT INTO {} (id, bytes, adler32, owner, kind, state, scope, name, guid)
    SELECT nextval('dids_id_seq'), 1, 1, 1, 'file', 'provisional', 's', name, guid
    FROM unnest($1::text[], $2::uuid[]) n (name, guid)"""
RULES = """INSERT INTO {} (uuid, did, account, clauses, grouping, stores, activity, priority, locked, purge)
    SELECT gen_random_uuid(), nextval('dids_id_seq'), 1, '[]', 'ALL', ARRAY[1 + n], '', 3, false, false
    FROM generate_series(1, 10) n"""
COPIES = """
CREATE TABLE d_old (LIKE dids); CREATE UNIQUE INDEX ON d_old (id);
CREATE INDEX ON d_old (keeper, id) WHERE keeper IS NOT NULL;
CREATE UNIQUE INDEX ON d_old (scope, name) WHERE state <> 'abandoned';
CREATE INDEX ON d_old (scope, name) WHERE kind <> 'file';
CREATE INDEX ON d_old (owner, id) WHERE kind = 'file' AND state = 'registered';
ALTER TABLE d_old ALTER created_at SET DEFAULT now(), ALTER inherited DROP NOT NULL;
CREATE TABLE d_new (LIKE dids INCLUDING ALL); CREATE TABLE d_guid (LIKE dids INCLUDING ALL);
CREATE TABLE d_text (LIKE dids INCLUDING ALL); CREATE INDEX d_text_all ON d_text USING gin (name gin_trgm_ops);
CREATE TABLE r_old (LIKE rules INCLUDING ALL); CREATE TABLE r_new (LIKE rules INCLUDING ALL);
CREATE TRIGGER stated AFTER INSERT ON r_new REFERENCING NEW TABLE AS added EXECUTE FUNCTION list_new_rules();
CREATE TRIGGER dropped AFTER DELETE ON r_new FOR EACH ROW EXECUTE FUNCTION relist_rule();
ALTER TABLE r_new ALTER id RESTART 1000000000"""


async def other_indexes(db):
    await db.run(lambda tx: tx.connection.execute(COPIES))
    spent = Counter()

    async def timed(name, statement, *arguments):
        async def run(tx):
            began = time.perf_counter()
            await tx.execute(statement, *arguments)
            spent[name] += time.perf_counter() - began

        await db.run(run)

    for batch in range(500):
        names = [f"run{batch % 90}.physics_Main.deriv.DAOD_PHYS.{batch * 200 + n:08d}.root" for n in range(200)]
        for table in ("d_old", "d_new", "d_guid", "d_text"):
            await timed(table, FILES.format(table), names, [uuid.uuid4() if table == "d_guid" else None for _ in names])
        for table in ("r_old", "r_new"):
            await timed(table, RULES.format(table))
            await timed(table, f"DELETE FROM {table} WHERE id > (SELECT max(id) - 10 FROM {table})")
    for name, seconds in spent.items():
        print(f"{name:10}{seconds * 1e6 / 500 / (200 if name[0] == 'd' else 10):7.1f} µs a row")


async def play_with_rivals(url, old, rounds):
    db = Database(url, size=1)
    await db.run(lambda tx: tx.connection.execute(TABLES), long=True)
    by_store.note, Tx.flush, Tx.rows = timed_note, flush_to_all, rows_first
    await play(url, old, rounds)
    seconds = rounds * replay.K_SECONDS
    everything = seconds + 3 * replay.K_SECONDS
    print(f"{seen['changes'] / everything:.0f} changes; Python {seen['python'] * 1000 / everything:.3f} ms")
    query = (
        "SELECT sum(total_exec_time), sum(wal_bytes), sum(calls) FROM pg_stat_statements WHERE strpos(query, $1) > 0"
    )
    await db.run(lambda tx: tx.execute(by_store.SQL.fold, 200))
    for name, mark in MARKS.items():
        [(ms, wal, calls)] = await db.read(lambda tx: tx.rows(query, mark))  # noqa: B023
        print(f"{name:10}{ms / seconds:7.3f} ms {wal / seconds:7.0f} B of WAL {calls:6} calls")
    for table in ("store_files", "a_row_each"):
        size = f"SELECT pg_total_relation_size('{table}')::float8 / count(*) FROM a_row_each"
        print(f"{table:12}{await db.read(lambda tx: tx.value(size)):6.1f} B a replica")  # noqa: B023
    await other_indexes(db)


if __name__ == "__main__":
    replay.play = play_with_rivals
    replay.main()
