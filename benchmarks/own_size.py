"""Does the same small jobs in a catalogue, and again once it is ten times as large.

    python -m benchmarks.own_size --datasets 20000

It counts the buffers that PostgreSQL touches, which a busy machine does not change. The store SMALL has 10 datasets of
12 files, spread through the first catalogue, and the account `leaver` owns them.
"""

import asyncio
import io
import os
import tempfile
import time
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from uuid import UUID

import click
import psycopg

from benchmarks import background
from kestrel.catalogue.admin import draining, handover
from kestrel.catalogue.audit import export
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.migrate import migrate
from kestrel.catalogue.grid import store_removal, stores
from kestrel.catalogue.lifecycle import lost_files
from kestrel.catalogue.names import listings, search, sizes
from kestrel.catalogue.policy import drift, rule_search
from kestrel.catalogue.policy.rule_search import Among, Wanted
from kestrel.catalogue.views import overview
from kestrel.model.files import DidKind
from kestrel.model.metadata import Condition
from tests.support.database import fresh_database, running_server

RARE, FILES = 10, 12
GUID = UUID(int=1)
BUFFERS = """SELECT coalesce(sum(shared_blks_hit + shared_blks_read), 0) FROM pg_stat_statements
    WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND query NOT LIKE '%pg_stat%'"""


async def audit(db):
    output, start, store = io.BytesIO(), 0, db.grid.store_named("SMALL").id
    while ids := await db.read(partial(export.next_range, store=store, start=start)):
        write = partial(export.write_csv, store=store, ids=ids, verified_before=datetime.now(UTC), output=output)
        await db.run(write, long=True)
        start = ids.stop
    return output.getvalue().count(b"\n")


async def drain(db):
    """One pass. The files are locked there, and no evaluator runs, so nothing moves."""
    await db.run(lambda tx: draining.start(tx, "SMALL", None, move_rules=False, dead=False))
    while await draining.advance(db):
        pass
    found = await db.run(lambda tx: tx.value("SELECT sum(files) FROM drain_remains"))
    await db.run(lambda tx: draining.cancel(tx, "SMALL"))
    await db.run(lambda tx: tx.execute("DELETE FROM drifts"))
    return found


async def declare_lost(db):
    found, after, store = 0, 0, db.grid.store_named("SMALL")
    while after is not None:
        page, after = await db.read(
            partial(lost_files.page_at, store=store, after=after, verified_before=datetime.now(UTC))
        )
        found += len(page)
    return found


async def list_datasets(db):
    return sum([len(page) async for page in listings.presence_at(db, db.grid.store_named("SMALL").id)])


async def change_store(db):
    """Finds the rules that must move, and leaves them where they are."""
    await db.run(lambda tx: stores.change(tx, "SMALL", draining=True))
    found = 0
    while pages := await db.read(drift.next_pages):
        found += len(pages[0].rules)
        await db.run(partial(drift.pass_page, page=pages[0]))
    await db.run(lambda tx: stores.change(tx, "SMALL", draining=False))
    await db.run(lambda tx: tx.execute("DELETE FROM drifts"))  # Those of its return.
    return found


async def remove_store(db):
    await db.run(lambda tx: tx.execute("INSERT INTO stores (name, url) VALUES ('EMPTY', 'https://empty')"))
    await store_removal.remove(db, "EMPTY", partial(db.run, long=True))
    return 0


async def retire(db):
    """The steps that look for what the account has. It is its own heir, so that this can be repeated."""
    await db.run(lambda tx: tx.rows(handover.SQL.inventory, 2), long=True)
    return await db.run(lambda tx: tx.value(handover.SQL.collections, 2, 2, None, None), long=True)


async def on_dashboard(scope, pattern, db):
    return len(await overview.newest_collections(db, scope, pattern, 100))


async def label_store(db):
    """With an attribute that no rule names."""
    await db.run(lambda tx: stores.change(tx, "A", attributes={"rack": str(time.time())}))
    return len(await db.read(drift.next_pages))


async def list_rules(db, **wanted):
    pages_of = await rule_search.matching(db, Wanted(**wanted))
    return sum([len(page) async for page in pages_of(db)])


async def find(kind, key, value, db, relation="="):
    asked = search.Search("old", kind, [[Condition(key, relation, value)]])
    return sum([len(page) async for page in search.names(db, asked)])


JOBS = {  # Each with how much it must find.
    "Read a store's replicas for an audit": (audit, RARE * FILES),
    "One pass of a drain": (drain, RARE * FILES),
    "Find a store's files to declare them lost": (declare_lost, RARE * FILES),
    "List the datasets at a store": (list_datasets, RARE),
    "Find the rules that a store has left": (change_store, RARE),
    "Remove an empty store": (remove_store, 0),
    "Find and hand over an account's collections": (retire, RARE),
    "Dashboard: a rare name": (partial(on_dashboard, None, "*MUON*"), RARE),
    "Dashboard: a rare name in a scope": (partial(on_dashboard, "old", "*muon*"), RARE),
    "Dashboard: a common name": (partial(on_dashboard, None, "*physics*"), 100),
    "Search for a GUID": (partial(find, "file", "guid", GUID.hex), 1),
    "Search for datasets by `*text*`": (partial(find, "collection", "name", "*muon*"), RARE),
    "Search for datasets by date": (partial(find, "dataset", "created_at", "2099-01-01", relation=">="), RARE),
    "Search for datasets by length": (partial(find, "dataset", "length", "2", relation="<"), RARE),
    "Search for collections by bytes": (partial(find, "collection", "bytes", "1e9", relation=">"), 0),
    "List rules by their DIDs' type": (partial(list_rules, kind=DidKind.CONTAINER), 0),
    "Set an attribute that no rule names": (label_store, 0),
    "List rules by scope": (partial(list_rules, scope="rar*"), RARE),
    "List rules by expression": (partial(list_rules, expression="SMALL"), RARE),
    "List rules by activity": (partial(list_rules, activity="Export"), RARE),
    "List the rules that are not OK": (partial(list_rules, among=Among.UNSETTLED), RARE),
    "List an account's paused rules": (partial(list_rules, account=1, among=Among.PAUSED), RARE),
}


async def prepare(url):
    await migrate(url)
    with psycopg.connect(url) as connection:
        connection.execute("""CREATE EXTENSION pg_stat_statements;
            INSERT INTO accounts (name) VALUES ('root'), ('leaver');
            INSERT INTO stores (name, url) SELECT s, 'https://' || s FROM unnest('{A, B, SMALL}'::text[]) s""")


def grow(url, numbers, jobs):
    """The first call adds what the jobs look for. Every file gets a GUID."""
    rare = () if numbers.start else numbers[:: len(numbers) // RARE][:RARE]
    datasets = [
        background.Dataset(f"run{n}.muon.deriv", FILES, ("SMALL",), "leaver")
        if n in rare
        else background.Dataset(f"run{n}.physics_Main.deriv", FILES, ("A", "B"))
        for n in numbers
    ]
    first = background.load(url, "old", datasets, jobs=jobs)[0].id
    if rare:
        background.load(url, "rare", [background.Dataset(f"other{n}", 1, ("A",)) for n in rare], jobs=1)
        background.load(url, "old", [background.Dataset(f"small{n}", 1, ("A",)) for n in rare], jobs=1)
    asyncio.run(background.with_catalogue(url, _fold_sizes))
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("""UPDATE dids SET created_at = '2100-01-01' WHERE kind = 'dataset' AND owner = 2;
            UPDATE rules SET activity = 'Export', announced = 'REPLICATING' WHERE account = 2;
            UPDATE rules SET paused = true WHERE did IN (SELECT id FROM dids WHERE scope = 'rare')""")
        guids = (
            "UPDATE dids SET guid = CASE id WHEN %s THEN %s ELSE gen_random_uuid() END WHERE kind = 'file' AND id > %s"
        )
        connection.execute(guids, [first + 1 if rare else 0, GUID, first])
        connection.execute("VACUUM ANALYZE")


async def _fold_sizes(db):
    while await db.run(sizes.fold):
        pass


async def measure(url):
    """For each job, its buffers and milliseconds. It is run twice, since the first time loads the server's caches."""
    db, costs = Database(url, size=1), {}
    with psycopg.connect(url, autocommit=True) as watcher:
        for name, (job, expected) in JOBS.items():
            for _ in range(2):
                await db.refresh_grid()
                before, began = watcher.execute(BUFFERS).fetchone()[0], time.monotonic()
                found = await job(db)
                assert found == expected, (name, found)
                ms = 1000 * (time.monotonic() - began)
                costs[name] = int(watcher.execute(BUFFERS).fetchone()[0] - before), ms
    db.close()
    return costs


def at_two_sizes(url, datasets, jobs=None):
    asyncio.run(prepare(url))
    costs = []
    for numbers in (range(datasets), range(datasets, 10 * datasets)):
        grow(url, numbers, jobs)
        costs.append(asyncio.run(measure(url)))
    return costs


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--datasets", type=click.IntRange(200), default=20_000, help="In the smaller catalogue.")
def main(datasets):
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        with running_server(Path(folder)) as server, fresh_database(server) as url:
            small, large = at_two_sizes(url, datasets)
    print(f"| Job | Buffers, {datasets * FILES:,} files | {10 * datasets * FILES:,} files | ms | ms |")
    print("|---|---|---|---|---|")
    for name in JOBS:
        print(f"| {name} | {small[name][0]:,} | {large[name][0]:,} | {small[name][1]:.0f} | {large[name][1]:.0f} |")


if __name__ == "__main__":
    main()
