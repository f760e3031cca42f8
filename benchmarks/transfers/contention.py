"""Uneven demand on one overloaded store: a giant rule, medium rules, a flood of small ones, and a trickle."""

import random
import time
from bisect import bisect

import click

from benchmarks import background
from benchmarks.background import Dataset
from benchmarks.transfers import stage

SOURCES = ["A", "B", "C"]
GIANT, MEDIUM, FLOOD = 30_000, 1000, 100
SECONDS, TRICKLE_RATE = 30, 4


@click.command(help=__doc__)
@click.option("--seed", default=1)
@stage.folder_option
def contention(seed, folder):
    chance = random.Random(seed)
    stores = dict.fromkeys(SOURCES, "") | {"TARGET": 'max_inbound = 60\nstandin = { delay = "30ms" }'}
    # When, label, account, files. The giant rule is root's.
    plan = [(n / TRICKLE_RATE, *_trickle(n), stage.small_size(chance)) for n in range(SECONDS * TRICKLE_RATE)]
    plan += [(2, "medium, the giant's account", "root", MEDIUM), (12, "medium, another account", "ben", MEDIUM)]
    plan += [(10 + n / 100, "flood of 100-file rules", "cho", 100) for n in range(FLOOD)]
    plan.sort()
    datasets = [Dataset(f"set{n}", files, (chance.choice(SOURCES),)) for n, (*_, files) in enumerate(plan)]
    with stage.running(stores, {"standin.stores_per_process": 3}, folder) as cluster:
        giants = [Dataset(f"giant{source}", GIANT // 3, (source,)) for source in SOURCES]
        background.load(cluster.database_url, stage.SCOPE, giants, container="giant")
        background.load(cluster.database_url, stage.SCOPE, datasets)
        giant = cluster.client.add_rule(f"{stage.SCOPE}:giant", where="TARGET").id
        time.sleep(5)
        timed, start, advanced = stage.TimedRules(cluster.client), time.time(), []
        for dataset, (at, label, account, _) in zip(datasets, plan, strict=True):
            timed.add(label, dataset.name, "TARGET", account, start + at)
            if at in (12, 22) and len(advanced) == (at == 22):
                advanced.append(cluster.client.progress(giant).ok)
        timed.finish(120)
        assert cluster.client.wait(giant, timeout=300).state == "OK"
        (copies,) = stage.copies_at(cluster, ["TARGET"]).values()
        assert len(copies) == GIANT + sum(dataset.files for dataset in datasets)
    for label in sorted({label for _, label, _, _ in plan}):
        print(f"{label}: {timed.summary(label)}")
    print(f"the giant rule during the flood: {(advanced[1] - advanced[0]) / 10:.0f} copies a second")
    print(f"the store: {(bisect(copies, start + SECONDS) - bisect(copies, start)) / SECONDS:.0f} copies a second")


def _trickle(n):
    return ("small, the giant's account", "root") if n % 2 else ("small, another account", "ada")
