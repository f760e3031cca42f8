"""One account states a small rule for each of many stores at once, while other accounts' small rules keep coming."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import click

from benchmarks import background
from benchmarks.background import Dataset
from benchmarks.transfers import stage

FILES = 100
CALM, SECONDS, TRICKLE_RATE = 5, 30, 5
BUSY_STORES = 10  # The others' rules use these, and so does the flood.


@click.command(help=__doc__)
@click.option("--stores", "count", default=1000)
@click.option("--datasets", default=999, help="Among which the flood's rules are spread. They are at one store.")
@click.option("--movers", default=2)
@stage.folder_option
def flood(count, datasets, movers, folder):
    chance = random.Random()
    stores = [f"S{n:04d}" for n in range(count)]
    wanted = [Dataset(f"flood{n}", FILES, (stores[0],)) for n in range(datasets)]
    links = [chance.sample(stores[:BUSY_STORES], 2) for _ in range((CALM + SECONDS) * TRICKLE_RATE)]
    small = [Dataset(f"small{n}", stage.small_size(chance), (source,)) for n, (source, _) in enumerate(links)]
    settings = {"processes.mover": movers, "standin.stores_per_process": -(-count // 4)}
    with stage.running(dict.fromkeys(stores, ""), settings, folder) as cluster, ThreadPoolExecutor(1) as thread:
        background.load(cluster.database_url, stage.SCOPE, wanted + small)
        others, storm, start = (
            stage.TimedRules(cluster.client),
            stage.TimedRules(cluster.client, count / 1000),
            time.time(),
        )

        def trickle():
            for n, (dataset, (_, store)) in enumerate(zip(small, links, strict=True)):
                others.add("small", dataset.name, store, chance.choice(["ada", "ben"]), start + n / TRICKLE_RATE)

        sending = thread.submit(trickle)
        for n, store in enumerate(stores[1:]):
            storm.add("flood", wanted[n % datasets].name, store, "cho", start + CALM)
        sending.result()
        others.finish(60)
        storm.finish(180)
        print(f"Other accounts, before: {others.summary('small', until=start + CALM)}")
        print(f"Other accounts, in the flood: {others.summary('small', start + CALM)}")
        print(f"The flood: {storm.summary('flood')}")
        copies = sum(map(len, stage.copies_at(cluster, stores).values()))
        print(f"CPU a copy in the movers: {1e6 * stage.cpu_seconds(cluster, 'mover') / copies:.0f} us")
        assert copies == FILES * (count - 1) + sum(dataset.files for dataset in small)
