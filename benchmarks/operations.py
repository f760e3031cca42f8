"""An operator's tasks at size: a drain of last copies, history, the feed and its trimming, and /metrics."""

import tempfile
import time
from contextlib import contextmanager

import click

from benchmarks import background
from benchmarks.background import Dataset
from kestrel.standin import synthetic
from tests.support.cluster import Cluster
from tests.support.stored import name_first

GRID = '[stores.OLD]\n[stores.NEW]\n[stores.OTHER]\n[accounts.root]\nquotas = { "*" = "1PB" }\n[accounts.mei]'
EVENTS = """INSERT INTO event_batches (dids, codes, words)
    SELECT array_agg((SELECT min(id) FROM dids) + (random() * %s)::bigint),
        decode(repeat('01', 50) || repeat('02', 50) || repeat('03', 50) || repeat('04', 50) || repeat('00', 50), 'hex'),
        '["bench", "replica.copied", null, "1", "from A"]'
    FROM generate_series(0, 9999) n GROUP BY n / 50"""
# Stores with no address and every switch off, so that nothing calls them.
WIDE_GRID = """WITH added AS (
        INSERT INTO stores (name, url, can_read, can_write, can_delete)
        SELECT 'S' || n, '', false, false, false FROM generate_series(1, 1000) n RETURNING id),
    counted AS (
        INSERT INTO counters SELECT id, 300000, 1e14, 'stored', part, shard
        FROM added, generate_series(0, 2) part, generate_series(0, 15) shard)
    INSERT INTO link_totals
    SELECT date_bin('10s', catalogue_now(), 'epoch') - step * interval '10s', source, id, 1, 1e9, 0
    FROM added, generate_series(0, 6) step, generate_series(1, 30) source"""


@contextmanager
def timed(what, count):
    started = time.monotonic()
    yield
    seconds = time.monotonic() - started
    print(f"{what}: {count:,} in {seconds:.2f} s, {count / seconds:,.0f} a second", flush=True)


def drain(cluster, held):
    with timed("Last copies drained", held.files):
        cluster.cli("store", "drain", "OLD", "--to", "NEW", "--wait", timeout=None)
    found = {name_first(path).rpartition(".")[0]: path.read_bytes() for path in cluster.store_files("NEW")}
    assert found == {name: synthetic.content(name) for name in map(held.file, range(held.files))}
    with timed("History of those files", held.files):
        events = list(cluster.client.stream("GET", "/v1/history/bench/held"))
    assert sum(event["kind"] == "replica.deleted" for event in events) == held.files


def feed(cluster, count, files):
    cursor, read = cluster.client.get("/v1/events", after="now")["cursor"], 0
    for _ in range(count // 10_000):
        cluster.sql(EVENTS, [files])
    with timed("Events read", count):
        while read < count:
            page = cluster.client.get("/v1/events", after=cursor, limit=10_000)
            cursor, read = page["cursor"], read + sum(event["actor"] == "bench" for event in page["events"])
    assert read == count
    [total] = cluster.sql("SELECT count(*) FROM events")
    with timed("Events trimmed", total["count"]):
        cluster.client.put("/v1/settings", {"history.keep": "1s"})
        cluster.wait_until(lambda: not cluster.sql("SELECT FROM events LIMIT 1"), timeout=600, every=0.5)


@click.command(help=__doc__)
@click.option("--drained", default=20_000, help="Last copies at the store that is drained.")
@click.option("--others", default=200_000, help="Files elsewhere, whose owner is then retired.")
@click.option("--events", type=click.IntRange(10_000), default=1_000_000, help="In whole ten thousands.")
def main(drained, others, events):
    held = Dataset("held", drained, ("OLD",), ruled=False)
    elsewhere = [Dataset(f"set{n}", 200, ("OTHER",), "mei") for n in range(others // 200)]
    settings = {"standin.synthetic": "true", "standin.sync": "false", "deletion.token_life": "1s"}
    with tempfile.TemporaryDirectory() as folder, Cluster(folder, settings, grid=GRID) as cluster:
        background.load(cluster.database_url, "bench", [*elsewhere, held], jobs=2)
        drain(cluster, held)
        with timed(f"Files handed to an heir, with {len(elsewhere):,} rules", others):
            given = cluster.json("account", "retire", "mei", "--heir", "root", timeout=None)
        assert (given["rules"], given["files"]) == (len(elsewhere), others)
        cluster.check()
        feed(cluster, events - events % 10_000, others)
        cluster.sql(WIDE_GRID)
        with timed("Scrapes of 1,000 stores", 1):
            text = cluster.client.get("/metrics")
        assert text.count("\nkestrel_store_used_bytes{") == 1003


if __name__ == "__main__":
    main()
