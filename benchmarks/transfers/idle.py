"""A cluster with nothing to do: the CPU that it uses, and how long a 10-file rule takes."""

import random
import time

import click

from benchmarks import background
from benchmarks.background import Dataset
from benchmarks.transfers import stage

SECONDS = 20


@click.command(help=__doc__)
@click.option("--stores", "count", default=30)
@click.option("--rules", default=50)
@click.option("--movers", default=1)
@stage.folder_option
def idle(count, rules, movers, folder):
    stores = [f"S{n:04d}" for n in range(count)]
    links = [random.sample(stores, 2) for _ in range(rules)]
    settings = {"processes.mover": movers, "standin.stores_per_process": max(10, count // 4), "standin.sync": "true"}
    with stage.running(dict.fromkeys(stores, ""), settings, folder) as cluster:
        datasets = [Dataset(f"set{n}", 10, (source,)) for n, (source, _) in enumerate(links)]
        background.load(cluster.database_url, stage.SCOPE, datasets)
        timed = stage.TimedRules(cluster.client)
        for dataset, (_, store) in zip(datasets, links, strict=True):
            timed.add("rule", dataset.name, store, at=time.time() + 0.6)
        timed.finish(60)
        assert sum(map(len, stage.copies_at(cluster, list({store for _, store in links})).values())) == 10 * rules
        before = {role: stage.cpu_seconds(cluster, role) for role in ("mover", "verifier", "reaper", "catalogue")}
        time.sleep(SECONDS)
        used = {role: (stage.cpu_seconds(cluster, role) - seconds) / SECONDS for role, seconds in before.items()}
    print(f"10-file rules: {timed.summary('rule')}")
    print("Share of one core when idle: " + ", ".join(f"{role} {share:.1%}" for role, share in used.items()))
