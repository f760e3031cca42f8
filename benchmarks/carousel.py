"""Passes a container from a stand-in tape through a quarter of its size, and compares that with the drives' rate.

python -m benchmarks.carousel --datasets 32 --drives 2
python -m benchmarks.carousel --rules    # a rule for each dataset instead, all stated at once

A job checks each whole dataset against what was uploaded, keeps it for --use seconds, and frees it. The drives' rate
allows one mount a dataset. The time runs from the command until the last dataset is whole.
"""

import os
import random
import sys
import tempfile
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from kestrel.standin.library import work_done
from tests.support.cluster import Cluster, wait_until

GRID = """
[stores.TAPE]
type = "tape"
standin = {{ drives = {drives}, mount_delay = "{mount}s", drive_rate = "{rate}B", archive_delay = "0.1s" }}
[stores.DISK]
capacity = "{disk}B"
[accounts.root]
scopes = ["demo"]
quotas = {{ "*" = "1TB" }}
"""
RATE, GOAL = 1_000_000, 0.9


def shelve(client, folder, sizes):
    """Returns each file's checksum, by dataset."""
    sums = {}
    for number, own in enumerate(sizes):
        paths = [folder / f"raw{number:03}-{index}" for index in range(len(own))]
        for path, size in zip(paths, own, strict=True):
            path.write_bytes(os.urandom(size))
        sums[dataset := f"demo:raw.{number:03}"] = {path.name: zlib.adler32(path.read_bytes()) for path in paths}
        assert not client.upload(paths, to="TAPE", dataset=dataset).failed
        for path in paths:
            path.unlink()
    client.post("/dids/demo/raw", {"type": "CONTAINER"})
    client.attach("demo:raw", list(sums))
    for dataset in sums:
        assert client.wait(next(client.rules(dataset)).id, timeout=300).state == "OK"
    return sums


def by_carousel(client, datasets, disk, patience):
    one, forecasts = client.start_carousel("demo:raw", at="DISK", disk=disk), []
    for dataset in client.ready_datasets(one.id, timeout=patience):
        forecasts.append(time.monotonic() + (client.carousel(one.id).seconds_left or 0))
        yield dataset, lambda dataset=dataset: client.free_datasets(one.id, dataset)
    wait_until(lambda: not client.carousel(one.id).ready, patience)
    print(f"The forecast at half way was {forecasts[len(datasets) // 2] - time.monotonic():+.1f} s off.")


def by_rules(client, datasets, disk, patience):
    rules, since = {client.add_rule(dataset, where="DISK").id: dataset for dataset in datasets}, time.monotonic()
    while rules:
        if time.monotonic() - since > patience:
            raise TimeoutError
        for id_, now in client.post("/v1/rules/progress", {"ids": list(rules)}).items():
            if now["state"] == "OK":
                yield rules.pop(id_), lambda id_=id_: client.remove_rule(id_)
                since = time.monotonic()
        time.sleep(0.2)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--datasets", default=32)
@click.option("--files", default=20, help="In the median dataset. Both files and datasets differ in size.")
@click.option("--seconds", default=6.0, help="For which a drive reads the median dataset.")
@click.option("--drives", default=2)
@click.option("--mount", default=1.0, help="Seconds.")
@click.option("--use", default=3.0, help="Seconds.")
@click.option("--cells", default=1)
@click.option("--rules", is_flag=True)
@click.option("--patience", default=60, help="Seconds without a whole dataset, after which it has jammed.")
def main(datasets, files, seconds, drives, mount, use, cells, rules, patience):
    counts = [round(files * random.uniform(0.5, 1.5)) for _ in range(datasets)]
    sizes = [[round(seconds * RATE / files * random.lognormvariate(-0.125, 0.5)) for _ in range(n)] for n in counts]
    disk = (total := sum(map(sum, sizes))) // 4
    grid = GRID.format(drives=drives, mount=mount, rate=RATE, disk=disk)
    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor(datasets) as jobs:
        (folder := Path(name)).chmod(0o755)
        with Cluster(folder / "cluster", {"standin.sync": "false"}, grid=grid, cells=cells) as cluster:
            sums, state = shelve(cluster.client, folder, sizes), cluster.store_root("TAPE").parent / "state"

            def job(dataset, free):
                there = {own: path for path in cluster.store_files("DISK") for own in path.name.split(".")}
                assert {own: zlib.adler32(there[own].read_bytes()) for own in sums[dataset]} == sums[dataset]
                time.sleep(use)
                free()

            before, began, running, took = work_done(state), time.monotonic(), [], 0
            try:
                for dataset, free in (by_rules if rules else by_carousel)(cluster.client, list(sums), disk, patience):
                    running.append(jobs.submit(job, dataset, free))
                    took = time.monotonic() - began
            except TimeoutError:
                print(f"It has jammed after {len(running)} of {datasets} datasets: 0.0% of the drives' rate")
                sys.exit(1)
            for one in running:
                one.result()
            wait_until(lambda: not cluster.store_files("DISK"), 600)
            mounts, reads = (after - then for after, then in zip(work_done(state), before, strict=True))
            cluster.check()
    share = (total / RATE + datasets * mount) / drives / took
    print(f"{total / 1e6:.0f} MB through {disk / 1e6:.0f} MB in {took:.1f} s.", end=" ")
    print(f"{mounts / datasets:.2f} mounts a dataset, {reads / sum(counts):.2f} recalls a file.")
    print(f"{100 * share:.1f}% of the drives' rate")
    sys.exit(share < GOAL and not rules)


if __name__ == "__main__":
    main()
