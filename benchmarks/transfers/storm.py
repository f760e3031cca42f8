"""A giant rule over 30 stores, one of which goes down with much of it queued, while small rules keep coming."""

import math
import random
import time
from bisect import bisect
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import click

from benchmarks import background
from benchmarks.background import Dataset
from benchmarks.transfers import stage
from kestrel.standin.faults import unanswered
from tests.support.cluster import wait_until

SOURCES = [f"SOURCE{n}" for n in range(5)]
VICTIM = "VICTIM"
OTHERS = {f"S{rank:02d}": 1 / rank for rank in range(2, 26)}
VICTIM_WEIGHT = 0.75  # A fifth of the rule, so that 400,000 of 3 million are still queued when it goes down.
DATASET_FILES = 1000
SMALL_RATE = 5
STEP = 5  # Seconds, in the trace of an outage.
NEIGHBOURS = """SELECT count(*) - 1 AS stores FROM leases WHERE (load > 50 OR store = %(id)s)
    AND mover = (SELECT mover FROM leases WHERE store = %(id)s)"""


class Outage(NamedTuple):
    mode: str
    queued: int
    began: float
    tripped: float
    ended: float
    requests: int  # That it got once it had tripped.


@click.command(help=__doc__)
@click.option("--files", default=3_000_000)
@click.option("--fault", "faults", type=click.Choice(["down", "hang"]), multiple=True, default=["down", "hang"])
@click.option("--seconds", default=20, help="Of each outage, and of the calm before and after it.")
@click.option("--movers", default=6)
@stage.folder_option
def storm(files, faults, seconds, movers, folder):
    weights = OTHERS | {VICTIM: VICTIM_WEIGHT}
    stores = dict.fromkeys(SOURCES, "") | {name: _destination(weight) for name, weight in weights.items()}
    settings = {"processes.mover": movers, "processes.evaluator": 3, "catalogue.memory": "8GiB"}
    chance = random.Random()
    giant = [Dataset(f"giant{n}", DATASET_FILES, (SOURCES[n % 5],)) for n in range(files // DATASET_FILES)]
    count = SMALL_RATE * seconds * (2 * len(faults) + 1)
    small = [Dataset(f"small{n}", stage.small_size(chance), (chance.choice(SOURCES),), "cho") for n in range(count)]
    with stage.running(stores, settings | {"standin.stores_per_process": 2}, folder) as cluster:
        background.load(cluster.database_url, stage.SCOPE, giant, container="giant")
        background.load(cluster.database_url, stage.SCOPE, small)
        began, client = time.time(), cluster.client
        rule = client.add_rule(f"{stage.SCOPE}:giant", where="role=copy", weight="zipf").id
        wait_until(lambda: not client.progress(rule).pending, 900, every=1)
        print(f"{files:,} locks were made in {time.time() - began:.0f} s.", flush=True)
        timed, calm = stage.TimedRules(client), time.time()
        with ThreadPoolExecutor(2) as threads:
            sending = threads.submit(_send_small, timed, small, chance)
            watching = threads.submit(_count_neighbours, cluster, seconds * 2 * len(faults) + 60)
            outages = [_outage(cluster, mode, seconds) for mode in faults]
            sending.result()
        timed.finish(60)
        assert client.wait(rule, timeout=3600).state == "OK"
        elapsed = time.time() - began
        cpu = {role: stage.cpu_seconds(cluster, role) for role in ("mover", "store", "catalogue")}
        copies = stage.copies_at(cluster, list(weights))
        assert sum(map(len, copies.values())) == files + sum(dataset.files for dataset in small)
        cluster.check()
    print(f"Every rule was OK, and every copy right, after {elapsed:.0f} s: {files / elapsed:,.0f} copies a second.")
    print("CPU a copy: " + ", ".join(f"{role} {1e6 * used / files:.0f} us" for role, used in cpu.items()))
    print(f"Small rules: {timed.summary('small', calm)}")
    for outage in outages:
        _report(outage, copies, timed, seconds, watching.result())


def _destination(weight):
    attributes = f'attributes = {{ role = "copy", zipf = "{round(1000 * weight)}" }}'
    return f"{attributes}\nstandin = {{ processes = {math.ceil(4 * weight)} }}"


def _send_small(timed, datasets, chance):
    start = time.time()
    for n, dataset in enumerate(datasets):
        (store,) = chance.choices(list(OTHERS), list(OTHERS.values()))
        timed.add("small", dataset.name, store, chance.choice(["root", "ada"]), start + n / SMALL_RATE)


def _count_neighbours(cluster, seconds):
    """The busy stores with which the victim shares its mover, in each second."""
    victim, counts = cluster.sql("SELECT id FROM stores WHERE name = %s", [VICTIM])[0], []
    for _ in range(seconds):
        counts.append((time.time(), cluster.sql(NEIGHBOURS, victim)[0]["stores"]))
        time.sleep(1)
    return counts


def _outage(cluster, mode, seconds):
    time.sleep(seconds - 1)
    of_victim = "SELECT coalesce(sum(size), 0) AS files FROM tickets JOIN stores s ON s.id = store WHERE name = %s"
    queued, state = cluster.sql(of_victim, [VICTIM])[0]["files"], cluster.directory.store_state(VICTIM)
    with cluster.faulty(VICTIM, mode):
        began = time.time()
        wait_until(lambda: cluster.sql("SELECT FROM stores WHERE name = %s AND sickness <> ''", [VICTIM]))
        tripped, before = time.time(), unanswered(state)
        time.sleep(max(0, began + seconds - time.time()))
        return Outage(mode, queued, began, tripped, time.time(), unanswered(state) - before)


def _report(outage, copies, timed, seconds, neighbours):
    def rate(stores, start, end):
        return sum(bisect(copies[store], end) - bisect(copies[store], start) for store in stores) / (end - start)

    calm = outage.began - seconds / 2, outage.began
    before, during = rate(OTHERS, *calm), rate(OTHERS, outage.began, outage.ended)
    usual = rate([VICTIM], *calm)
    back = next(
        (s for s in range(2, 120) if rate([VICTIM], outage.ended + s - 2, outage.ended + s) >= 0.9 * usual), "?"
    )
    print(f"\nThe store is set to {outage.mode}, with {outage.queued:,} copies queued for it.")
    print(f"  Its breaker tripped after {outage.tripped - outage.began:.1f} s.")
    print(f"  It then got {outage.requests / (outage.ended - outage.tripped):.1f} requests a second.")
    print(f"  Other stores: {before:,.0f} copies a second before, {during:,.0f} during ({during / before:.0%}).")
    print(f"  Small rules meanwhile: {timed.summary('small', outage.began, outage.ended)}")
    print(f"  It was at 90% of its earlier {usual:,.0f} copies a second {back} s after its return.")
    print("  Seconds since its return: its copies a second, the other stores', and the busy stores beside it")
    for second in range(-seconds - STEP, 50, STEP):
        span = outage.ended + second - STEP, outage.ended + second
        beside = neighbours[bisect(neighbours, (span[1],)) - 1][1]
        print(f"  {second:6} {rate([VICTIM], *span):8,.0f} {rate(OTHERS, *span):8,.0f} {beside:4}")
