"""What a cluster costs with nothing to do, and how long the calls take that look at every store, and an outage."""

import statistics
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from functools import partial

import click
import psutil

from benchmarks import background
from benchmarks.background import Dataset
from benchmarks.mix import clusters
from benchmarks.mix.__main__ import EXISTING
from benchmarks.mix.records import name_in
from benchmarks.mix.scenario import Shape
from kestrel.runner.calm import CALM_AFTER
from tests.support.cluster import Cluster, wait_until

PAGES = ("/v1/status", "/v1/stores", "/rses", "/v1/audit", "/v1/overview/problems", "/v1/overview/traffic")
EXPRESSIONS = ("S0007", "continent=asia", "*")
REPEATS = 9


def _by_role(cluster, measure):
    totals = Counter()
    roles = {row["pid"]: row["role"] for row in cluster.processes()}
    roles[psutil.Process(cluster.processes("api")[0]["pid"]).ppid()] = "supervisor"
    for pid, role in roles.items():
        parent = psutil.Process(pid)
        for process in [parent, *(parent.children() if role == "catalogue" else ())]:
            with suppress(psutil.Error):
                totals[role] += measure(process, role)
    return totals


def _cpu(process, role):
    return sum(process.cpu_times()[: 4 if role == "catalogue" else 2])  # PostgreSQL's workers come and go.


def _idle(cluster, seconds):
    before = _by_role(cluster, _cpu)
    time.sleep(seconds)
    cpu = _by_role(cluster, _cpu) - before
    memory = _by_role(cluster, lambda process, _: process.memory_full_info().pss)
    files = _by_role(cluster, lambda process, _: process.num_fds())
    yield f"{'Idle':<12}{'of a core':>10}{'MB':>8}{'open files':>12}"
    for role in sorted(memory):
        yield f"{role:<12}{cpu[role] / seconds:>10.2%}{memory[role] / 1e6:>8,.0f}{files[role]:>12,}"
    yield f"{'Kestrel':<12}{(cpu.total() - cpu['store']) / seconds:>10.2%}"


def _calls(cluster):
    client, scope = cluster.client, f"scale{time.time_ns()}"
    datasets = [Dataset(f"set{n}", 10, ("S0001",)) for n in range(REPEATS * len(EXPRESSIONS))]
    background.load(cluster.database_url, scope, datasets)
    times = defaultdict(list)

    def timed(name, call, *arguments, **options):
        began = time.perf_counter()
        result = call(*arguments, **options)
        times[name].append(time.perf_counter() - began)
        return result

    for repeat in range(REPEATS):
        for page in PAGES:
            timed(f"GET {page}", lambda page=page: list(client.stream("GET", page)))
        for where in EXPRESSIONS:
            did, copies = f"{scope}:{datasets.pop().name}", 1 if where == "S0007" else 2
            rule = timed(f"a rule on {where}", client.add_rule, did, where=where, copies=copies)
            assert timed(f"  its 10 files, from then to OK ({where})", client.wait, rule.id, timeout=30).state == "OK"
        timed("a change to one store", client.put, "/rses/S0009", {"availability_delete": bool(repeat % 2 == 0)})
        timed("  the next call, which reloads the stores", client.get, "/accounts/whoami")
        timed("kestrel status", cluster.cli, "status", check=False)
    yield f"\n{'':<50}{'median ms':>10}{'worst':>8}"
    for name, each in times.items():
        yield f"{name:<50}{statistics.median(each) * 1000:>10.1f}{max(each) * 1000:>8.0f}"


def _outage(cluster):
    """Each store is owed files by another. Those of one continent are down at first, and then return together."""
    client, scope, stores = cluster.client, f"scale{time.time_ns()}", cluster.stores
    gone, healthy = stores[3::4], stores[::4]
    datasets = [Dataset(f"set{n}", 10, (healthy[(n // 4 + 1) % len(healthy)],)) for n in range(len(stores))]
    background.load(cluster.database_url, scope, datasets)
    rules = [{"did": f"{scope}:{each.name}", "where": to} for each, to in zip(datasets, stores, strict=True)]
    ids = {}

    def begin():
        for store in gone:
            cluster.fault(store, "down")
        answers = client.post("/v1/rules", {"rules": rules})
        ids.update({store: answer["id"] for store, answer in zip(stores, answers, strict=True)})

    def end():
        for store in gone:
            cluster.fault(store, "ok")

    def settled(down):
        progress = client.post("/v1/rules/progress", {"ids": list(ids.values())})
        sick = cluster.sql("SELECT 1 FROM stores WHERE sick_writing_since IS NOT NULL")
        return len(sick) == down == sum(each["state"] != "OK" for each in progress.values())

    look_up = partial(client.replicas, f"{scope}:{datasets[0].file(0)}")
    yield "\n" + _phase(cluster, f"{len(gone)} stores go down", begin, lambda: settled(len(gone)), look_up)
    yield _phase(cluster, "They return", end, lambda: settled(0), look_up)
    for each, store in zip(datasets, stores, strict=True):
        copied = {
            name_in(event.path) for event in cluster.store_log(store) if scope in event.path and event.outcome == "ok"
        }
        assert copied == set(map(each.file, range(each.files))), f"{store} has {copied}"


def _phase(cluster, title, act, done, look_up):
    before, delays = _by_role(cluster, _cpu), []
    began = time.monotonic()
    with ThreadPoolExecutor(1) as thread:
        ending = thread.submit(lambda: (act(), wait_until(done, 300, every=1)))
        while not ending.done():
            asked = time.monotonic()
            assert list(look_up())
            delays.append(time.monotonic() - asked)
            time.sleep(0.02)
        ending.result()
    took, cpu = time.monotonic() - began, _by_role(cluster, _cpu) - before
    return (
        f"{title}: settled in {took:.1f} s; look-ups median {statistics.median(delays) * 1000:.0f} ms, "
        f"worst {max(delays) * 1000:.0f} ms; CPU seconds: "
        + ", ".join(f"{role} {seconds:.1f}" for role, seconds in cpu.most_common(6))
    )


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--stores", default=1000, type=click.IntRange(10))
@click.option("--seconds", default=30, help="Of idleness.")
@click.option("--dir", "existing", type=EXISTING, help="Use this running cluster, with the mix's stores.")
def main(stores, seconds, existing):
    settings = {"standin.stores_per_process": -(-stores // 8)}
    own = clusters.own_cluster(
        Shape(stores=stores, k=1, files=0, big=1), settings, None, None, False, python_stores=True
    )
    with nullcontext(Cluster(existing)) if existing else own as cluster:
        wait_until(lambda: not cluster.sql("SELECT 1 FROM stores WHERE marker IS NULL"), 120, every=1)
        time.sleep(CALM_AFTER + 5)
        print(*_idle(cluster, seconds), sep="\n", flush=True)
        cluster.client.call("POST", "/v1/apply", {"grid": '[accounts.root]\nquotas = { "*" = "1TB" }'})
        print(*_calls(cluster), sep="\n", flush=True)
        print(*_outage(cluster), sep="\n")


if __name__ == "__main__":
    main()
