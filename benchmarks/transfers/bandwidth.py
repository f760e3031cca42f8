"""Backlogs of mixed sizes on throttled links of unequal speeds, side by side."""

import os
import random
import tempfile
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from benchmarks.transfers import stage

RATES = {"OUT2": 2, "OUT10": 10, "OUT40": 40, "IN2": 2, "IN10": 10, "IN40": 40, "TWIN3": 3, "TWIN12": 12}  # MB/s.
# Each backlog's sources and destination, and the rate that their throttles allow.
BACKLOGS = [
    *(((f"OUT{rate}",), "HUB", rate) for rate in (2, 10, 40)),
    *((("HUB",), f"IN{rate}", rate) for rate in (2, 10, 40)),
    (("TWIN3", "TWIN12"), "HUB", 15),
]


@click.command(help=__doc__)
@click.option("--seconds", default=20, help="That each backlog would take at the full rate.")
@stage.folder_option
def bandwidth(seconds, folder):
    stores = {"HUB": ""} | {name: f'standin = {{ rate = "{rate}MB", delay = "20ms" }}' for name, rate in RATES.items()}
    with (
        stage.running(stores, {"standin.stores_per_process": 3}, folder) as cluster,
        ThreadPoolExecutor(len(BACKLOGS)) as threads,
    ):
        print("Placing the files at their sources.", flush=True)
        contents = list(threads.map(lambda n: _place(cluster, n, seconds, folder), range(len(BACKLOGS))))
        taken = list(threads.map(lambda n: _move(cluster, n), range(len(BACKLOGS))))
        for (sources, store, rate), files, elapsed in zip(BACKLOGS, contents, taken, strict=True):
            assert files <= {_facts(path.read_bytes()) for path in cluster.store_files(store)}
            size = sum(size for size, _ in files) / 1e6
            print(
                f"{' + '.join(sources)} to {store}: {len(files)} files, {size:.0f} MB in {elapsed:.1f} s, "
                f"{size / elapsed / rate:.0%} of {rate} MB/s"
            )


def _facts(data):
    return len(data), zlib.adler32(data)


def _place(cluster, n, seconds, folder):
    sources, _, rate = BACKLOGS[n]
    files, left = set(), seconds * rate * 10**6
    with tempfile.TemporaryDirectory(dir=folder) as made:
        while left > 0:
            data = os.urandom(min(left, rate * 10**6, 1000 + int(random.lognormvariate(11, 2))))
            Path(made, f"f{n}-{len(files)}").write_bytes(data)
            files.add(_facts(data))
            left -= len(data)
        cluster.client.upload(sorted(Path(made).iterdir()), to=sources[-1], dataset=f"root:set{n}")
    for source in sources[:-1]:
        assert cluster.client.wait(cluster.client.add_rule(f"root:set{n}", where=source).id).state == "OK"
    return files


def _move(cluster, n):
    began = time.time()
    rule = cluster.client.add_rule(f"root:set{n}", where=BACKLOGS[n][1]).id
    cluster.wait_until(lambda: cluster.client.progress(rule).state == "OK", 600)
    return time.time() - began
