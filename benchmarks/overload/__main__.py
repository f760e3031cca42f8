"""What a small cluster gets done at several times its limit, and how soon it is itself again.

    python -m benchmarks.overload [--times 3 10] [--failover] [--impatient] [--cells 3] [--only upload rule]
    python -m benchmarks.overload --cores 3 --lose 1 --times 1

Kestrel and its catalogue are confined to a few cores, so that ten times their limit is cheap to send. K = 1 is 100
look-ups, 23 uploads (each copied once) and a rule on ten files a second, from 40 accounts by Zipf's law.
"""

import argparse
import gc
import multiprocessing
import os
import queue
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, contextmanager, suppress

import psutil

from benchmarks import background
from benchmarks.overload import users
from benchmarks.overload.users import RATES
from tests.support.cluster import Cluster

STORES, ACCOUNTS = [f"S{n}" for n in range(6)], [f"u{n}" for n in range(40)]
GRID = "".join(f'[stores.{store}]\nsite = "site{store}"\nstandin = {{}}\n' for store in STORES) + "".join(
    f'[accounts.{name}]\nscopes = ["{name}"]\nquotas = {{ "*" = "100TB" }}\n' for name in ["root", *ACCOUNTS]
)
SETTINGS = {
    "standin.sync": "false",
    "standin.synthetic": "true",
    "standin.stores_per_process": 2,
    "audit.every": "never",
}
PROCESSES = 6
RAMP, RAMP_SECONDS = 1.2, 6
IN_TIME = 2.0  # Seconds, for the median upload and the median rule.
SLICE = 5


def percentile(values, share):
    return sorted(values)[int(share * (len(values) - 1))] if values else float("inf")


class Load:
    def __init__(self, terms, stack):
        context = multiprocessing.get_context("spawn")
        self._ks, self._results = {kind: context.Value("d", 0, lock=False) for kind in RATES}, context.Queue()
        self.rows, ready = [], set()
        for _ in range(PROCESSES):
            (process := context.Process(target=users.play, args=(terms, self._ks, self._results))).start()
            stack.callback(process.kill)
        while len(ready) < PROCESSES:
            ready.add(self._results.get(timeout=120)[0])

    def offer(self, seconds, k, **others):
        """Returns when that began and ended."""
        for kind, shared in self._ks.items():
            shared.value = others.get(kind, k) / PROCESSES
        began = time.time()
        while (left := began + seconds - time.time()) > 0:
            with suppress(queue.Empty):
                self.rows += map(users.Row._make, self._results.get(timeout=left)[1])
        return began, began + seconds - 0.3  # The last rows are on their way.

    def within(self, began, ended):
        return [row for row in self.rows if began <= row.ended < ended]

    def delays(self, kind, *span):
        return [row.ended - row.began for row in self.within(*span) if row.kind == kind and row.outcome == "ok"]

    def done(self, kind, began, ended):
        return len(self.delays(kind, began, ended)) / (ended - began)

    def keeps_up(self, *span):
        refused = sum(row.outcome != "ok" for row in self.within(*span))
        slowest = max(percentile(self.delays(kind, *span), 0.5) for kind in RATES)
        return slowest < IN_TIME and refused <= 0.01 * len(self.delays("upload", *span))

    def show(self, title, began, ended):
        parts = []
        for kind in RATES:
            delays = self.delays(kind, began, ended)
            middle, tail = percentile(delays, 0.5), percentile(delays, 0.99)
            parts.append(f"{kind}s {len(delays) / (ended - began):.0f}/s {middle:.2f} {tail:.2f} s")
        tries = [row for row in self.within(began, ended) if row.kind not in RATES]
        if waits := [row.ended - row.began for row in tries if row.outcome != users.NO_ANSWER]:
            middle, tail = percentile(waits, 0.5), percentile(waits, 0.99)
            parts.append(f"refusals {len(waits) / (ended - began):.0f}/s {middle:.2f} {tail:.2f} s")
        print(f"{title:9}", " | ".join(parts), flush=True)

    def show_failures(self, *span):
        counts = Counter((row.kind, row.outcome) for row in self.within(*span) if row.outcome != "ok")
        print("         ", "; ".join(f"{kind} {why}: {count}" for (kind, why), count in counts.most_common(12)))


@contextmanager
def confined(options):
    """The stores have two more cores, and the load has the rest."""
    cores = sorted(os.sched_getaffinity(0))
    own, stores, others = cores[: options.cores], cores[options.cores : options.cores + 2], cores[options.cores + 2 :]
    os.sched_setaffinity(0, own)
    settings = SETTINGS | ({"cells.births": "together"} if options.cells > 1 else {})
    settings |= dict(setting.split("=", 1) for setting in options.set)
    with (
        tempfile.TemporaryDirectory(dir=options.folder) as folder,
        Cluster(folder, settings, grid=GRID, ha=options.failover, cells=options.cells) as cluster,
    ):
        os.sched_setaffinity(0, others)
        for row in cluster.processes("store"):
            for thread in psutil.Process(row["pid"]).threads():
                os.sched_setaffinity(thread.id, stores)
        yield cluster


@contextmanager
def with_fewer_cores(cluster, lost):
    own = psutil.Process(cluster.processes("api")[0]["pid"]).cpu_affinity()

    def confine(cores):
        for process in [each for row in cluster.processes() for each in _with_children(row["pid"])]:
            with suppress(psutil.Error):
                if set(process.cpu_affinity()) <= set(own):
                    process.cpu_affinity(cores)

    confine(own[lost:])
    yield
    confine(own)


def _with_children(pid):
    return [process := psutil.Process(pid), *process.children(recursive=True)]


def fill(cluster):
    """Returns each account's token."""
    old = [background.Dataset(f"d{n}", users.OLD_FILES, (STORES[n % len(STORES)],)) for n in range(users.OLD_DATASETS)]
    background.load(cluster.database_url, users.OLD_SCOPE, old, jobs=2)
    for n, account in enumerate(ACCOUNTS):
        where = f"{STORES[n % len(STORES)]}|{STORES[(n + 1) % len(STORES)]}"
        cluster.client.post(f"/dids/{account}/out", {"type": "DATASET"})
        rule = {"did": f"{account}:out", "where": where, "copies": 2, "account": account}
        assert not cluster.client.post("/v1/rules", {"rules": [rule]})[0]["error"]
    return cluster.client.post("/v1/tokens", {"accounts": ACCOUNTS})["tokens"]


def find_limit(load, k):
    """The highest K at which it keeps up. One slow step may be chance, so it takes two."""
    limit, misses = k / RAMP, 0
    while misses < 2:
        load.show(f"K = {k:.1f}", *(span := load.offer(RAMP_SECONDS, k)))
        limit, k, misses = (k, k * RAMP, 0) if load.keeps_up(*span) else (limit, k, misses + 1)
    return limit


def flood(cluster, load, limit, times, options):
    flooding = dict.fromkeys(options.only, limit * times)
    (starving := ExitStack()).enter_context(with_fewer_cores(cluster, options.lose))
    onset, _ = load.offer(SLICE, limit, **flooding)  # What is begun in a flood takes some seconds to end.
    began, _ = load.offer(options.seconds / 2, limit, **flooding)
    with cluster.held(*cluster.node(cluster.primary())) if options.failover else ExitStack():
        _, ended = load.offer(options.seconds / 2, limit, **flooding)
        starving.close()
        slices, normal = [], 0
        while normal < 2 and len(slices) < options.recovery / SLICE:
            slices.append(span := load.offer(SLICE, limit / 2))
            normal = normal + 1 if load.keeps_up(*span) else 0
    if options.slices:
        for at in range(0, int(time.time() - onset), SLICE):
            load.show(f"  {at} s", onset + at, onset + at + SLICE)
    load.show(f"{times:g} times", began, ended)
    load.show_failures(onset, ended)
    uploads = load.done("upload", began, ended) / (limit * RATES["upload"])
    jobs = sum(load.done(kind, began, ended) for kind in RATES) / (limit * sum(RATES.values()))
    after = f"after {(len(slices) - normal) * SLICE} s" if normal else f"not within {options.recovery} s"
    print(f"          Of the limit's: uploads {uploads:.0%}, all jobs {jobs:.0%}. Normal again {after}")


def verify(cluster, load):
    names = [row.name for row in load.rows if row.kind == "upload" and row.outcome == "ok"]
    for start in range(0, len(names), 2000):
        found = cluster.client.post("/v1/downloads", {"dids": (some := names[start : start + 2000])})
        assert {file["did"] for file in found if file["sources"]} == set(some), "An acknowledged upload is missing."
    cluster.check()
    print(f"All {len(names):,} acknowledged uploads are listed, and the check is clean.")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=2)
    parser.add_argument("--lose", type=int, default=0, help="so many of those cores are gone during each flood")
    parser.add_argument("--cells", type=int, default=1)
    parser.add_argument("--limit", type=float, help="the K at which it just keeps up, if that is known")
    parser.add_argument("--first", type=float, default=4, help="the K from which the limit is sought")
    parser.add_argument("--recovery", type=int, default=90, help="the most seconds to wait for it")
    parser.add_argument("--times", type=float, nargs="*", default=[3, 10])
    parser.add_argument("--only", nargs="+", choices=RATES, default=list(RATES), help="the rest stays at the limit")
    parser.add_argument("--seconds", type=int, default=40)
    parser.add_argument("--failover", action="store_true", help="the primary's node dies half-way through each flood")
    parser.add_argument("--impatient", action="store_true")
    parser.add_argument("--slices", action="store_true", help=f"also shows every {SLICE} s")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="such as processes.registrar=1")
    parser.add_argument("--folder")
    options = parser.parse_args()
    gc.disable()  # Millions of rows, and no garbage.
    with confined(options) as cluster, ExitStack() as stack:
        api = cluster.url.removeprefix("https://")
        load = Load(users.Terms(api, cluster.ca_file, fill(cluster), STORES, options.impatient), stack)
        print("For each kind: how many were done, and their median and p99 delay.")
        load.show("Light", *load.offer(SLICE, (options.limit or options.first) / 2))
        limit = options.limit or find_limit(load, options.first)
        print(f"The limit is K = {limit:.1f}.")
        for times in options.times:
            if options.failover:
                cluster.wait_until(lambda: len(cluster.sql("SELECT FROM pg_stat_replication")) >= 2, 180, every=1)
            flood(cluster, load, limit, times, options)
        load.offer(1, 0)
        verify(cluster, load)


if __name__ == "__main__":
    main()
