"""Times rules on a huge dataset and on a container of many datasets, through the API, on a few cores.

    python -m benchmarks.big_rules [--files 3000000] [--datasets 25000] [--cores 8]

Every daemon runs, so copies are being made while the locks are. Each rule's locks and quota are checked.
"""

import asyncio
import os
import statistics
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from datetime import timedelta
from functools import partial

import click
import psutil

from benchmarks import background
from benchmarks.background import Dataset
from kestrel.catalogue.copies import packer
from kestrel.catalogue.copies.files import MOST_HELD
from kestrel.catalogue.db.database import Database
from tests.support.cluster import Cluster

SOURCE = "GENEVA_DISK"
WHERE = f"type=disk\\{SOURCE}"
FILES_A_DATASET = 12
LOOSE = "SELECT FROM file_states LIMIT 1"
USED = """SELECT (SELECT coalesce(sum(bytes), 0) FROM counters WHERE kind = 'usage')
    + (SELECT coalesce(sum(bytes), 0) FROM reservations) AS bytes, (SELECT count(*) FROM rules) AS rules"""


def timed(action):
    started = time.monotonic()
    return action(), time.monotonic() - started


def processes_of(cluster):
    roles = {one["pid"]: one["role"] for one in cluster.processes()}  # Stores share a process.
    return [(role, psutil.Process(pid)) for pid, role in roles.items()]


def cpu_seconds(processes):
    """By role. On a shared machine these vary less than the clock does."""
    spent = Counter()
    for role, parent in processes:
        for process in [parent, *parent.children()]:
            with suppress(psutil.Error):
                spent[role] += sum(process.cpu_times()[:4])
    return spent


def watch_memory(processes, peaks, stop):
    """PostgreSQL's processes share its buffers, so only their private memory counts."""
    while not stop.wait(0.5):
        for role, parent in processes:
            with suppress(psutil.Error):
                for process in [parent, *parent.children()]:
                    memory = process.memory_info()
                    peaks[role] = max(peaks.get(role, 0), memory.rss - memory.shared * (role == "catalogue"))


def measure(cluster, did, files, **options):
    client, processes = cluster.client, processes_of(cluster)
    tries = [timed(lambda: client.add_rule(did, where=WHERE, dry_run=True, **options))[1] for _ in range(5)]
    before = cpu_seconds(processes)
    rule, acknowledged = timed(lambda: client.add_rule(did, where=WHERE, **options))
    _, locked = timed(lambda: cluster.wait_until(lambda: not client.progress(rule.id).pending, 900, every=0.25))
    spent = cpu_seconds(processes) - before
    state = client.progress(rule.id)
    assert (state.ok + state.replicating, state.bytes, rule.files) == (files, rule.bytes, files), state
    assert cluster.sql("SELECT count(*) FROM locks")[0]["count"] == files
    _, removed = timed(lambda: client.remove_rule(rule.id))
    _, released = timed(
        lambda: cluster.wait_until(lambda: cluster.sql(USED) == [{"bytes": 0, "rules": 0}], 900, every=0.25)
    )
    assert cluster.sql("SELECT count(*) FROM locks")[0]["count"] == 0
    print(
        f"{did} {options or ''}: dry run {statistics.median(tries) * 1000:.0f} ms, "
        f"acknowledged {acknowledged * 1000:.0f} ms, {files:,} locks in {locked:.1f} s; "
        f"removal acknowledged {removed * 1000:.0f} ms, released in {released:.1f} s\n"
        f"  CPU while locking: {', '.join(f'{role} {seconds:.0f} s' for role, seconds in spent.most_common(4))};"
        f" the machine's load is {os.getloadavg()[0]:.0f}",
        flush=True,
    )


def pack_all(cluster):
    """With the packer's batches, but without its pauses."""

    async def work():
        with closing(Database(cluster.database_url)) as db:
            after = -1
            while after is not None:
                after, idle = await db.read(partial(packer.idle_after, after=after, rest=timedelta()))
                for start in range(0, len(idle), MOST_HELD):
                    await db.run(partial(packer.pack, ids=idle[start : start + MOST_HELD], rest=timedelta()))

    _, seconds = timed(lambda: asyncio.run(work()))
    cluster.sql("VACUUM ANALYZE")
    print(f"packed in {seconds:.0f} s", flush=True)


def pack_again(cluster):
    cluster.client.post("/v1/apply", {"grid": '[settings]\n"files.pack_after" = "0s"'})
    _, seconds = timed(lambda: cluster.wait_until(lambda: not cluster.sql(LOOSE), 3600, every=1))
    print(f"the expirer packed all again in {seconds:.0f} s", flush=True)


def time_reads(cluster, files):
    def search(kind, **wanted):
        return len(cluster.client.get("/dids/demo/dids/search", type=kind, filters=repr([wanted])))

    for what, read, expected in [
        ("complete stores, dataset", lambda: cluster.client.get("/v1/collections/demo/big/stores")[0]["files"], files),
        (
            "complete stores, container",
            lambda: cluster.client.get("/v1/collections/demo/all/stores")[0]["complete"],
            True,
        ),
        ("search, file prefix", lambda: search("file", name="big.000001*"), 100),
        ("search, dataset infix", lambda: search("collection", name="*t0001*"), 10),
        ("search, metadata", lambda: search("collection", run=17), 1),
    ]:
        results = [timed(read) for _ in range(5)]
        assert {found for found, _ in results} == {expected}, (what, results)
        print(f"{what}: {statistics.median(seconds for _, seconds in results) * 1000:.0f} ms", flush=True)


def time_packing(cluster, files):
    """The slowest acknowledgement: no one store's limit holds the dataset, so every file's size is read.

    Small rules are stated meanwhile, one after another.
    """
    size = cluster.client.get("/dids/demo/big")["bytes"]
    limits = "".join(f'{store} = "{size * 2 // 5}B"\n' for store in ("LYON_DISK", "TOKYO_DISK", "MUMBAI_DISK"))
    cluster.client.post("/v1/apply", {"grid": f"[accounts.tight.quotas]\n{limits}"})
    options = {"where": WHERE, "grouping": "NONE", "account": "tight", "dry_run": True}
    plan, seconds = timed(lambda: cluster.client.add_rule("demo:big", **options))
    assert (plan.files, plan.bytes, len(plan.stores)) == (files, size, 3), plan
    print(f"demo:big packed into three tight limits: dry run {seconds:.1f} s", flush=True)
    with ThreadPoolExecutor(1) as thread:
        large = thread.submit(timed, lambda: cluster.client.add_rule("demo:big", **options | {"dry_run": False}))
        small = []
        while not large.done():
            small.append(timed(lambda: cluster.client.add_rule(f"demo:big.{len(small):08d}", where=SOURCE))[1])
    rule, seconds = large.result()
    assert (rule.files, rule.bytes) == (files, size), rule
    print(f"  stated in {seconds:.1f} s, beside {len(small)} small rules, the slowest in {max(small) * 1000:.0f} ms")


@click.command()
@click.option("--files", default=3_000_000)
@click.option("--datasets", default=25_000)
@click.option("--cores", default=8)
@click.option("--alone", is_flag=True, help="Also time a rule with grouping NONE.")
@click.option("--packed", is_flag=True, help="Pack all files first.")
@click.option("--again", is_flag=True, help="At the end, wait for the expirer to pack all files.")
@click.option("--set", "settings", multiple=True, help="KEY=VALUE, as for `kestrel up`.")
def main(files, datasets, cores, alone, packed, again, settings):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-cores:])
    defaults = {"standin.synthetic": "true", "catalogue.memory": "8GB", "processes.evaluator": max(1, cores * 3 // 4)}
    defaults["files.pack_after"] = "never"
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(folder, defaults | dict(pair.split("=") for pair in settings)) as cluster,
    ):
        background.load(cluster.database_url, "demo", [Dataset("big", files, (SOURCE,), ruled=False)], jobs=cores)
        many = [Dataset(f"set{n:05d}", FILES_A_DATASET, (SOURCE,), ruled=False) for n in range(datasets)]
        background.load(cluster.database_url, "demo", many, container="all", jobs=cores)
        for start in range(0, datasets, 1000):
            named = [
                {"scope": "demo", "name": f"set{n:05d}", "meta": {"run": n}} for n in range(start, datasets)[:1000]
            ]
            cluster.client.post("/dids/bulkdidsmeta", {"dids": named})
        if packed:
            pack_all(cluster)
        peaks, stop = {}, threading.Event()
        threading.Thread(target=watch_memory, args=(processes_of(cluster), peaks, stop), daemon=True).start()
        time_reads(cluster, files)
        measure(cluster, "demo:all", datasets * FILES_A_DATASET)
        measure(cluster, "demo:big", files)
        if alone:
            measure(cluster, "demo:big", files, grouping="NONE")
            time_packing(cluster, files)
        stop.set()
        if again:
            pack_again(cluster)
        print("peak memory:", ", ".join(f"{role} {size / 1e6:.0f} MB" for role, size in sorted(peaks.items())))


if __name__ == "__main__":
    main()
