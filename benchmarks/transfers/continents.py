"""Four continents with thin links between them, and tape, on uneven traffic: what crosses, and what is recalled."""

import os
import random
import tempfile
import time
import zlib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import click

from benchmarks.transfers import stage
from kestrel.launcher.planning.plan import Plan
from kestrel.standin import peers
from kestrel.standin.library import work_done
from tests.support.cluster import Cluster, wait_until

CONTINENTS = "EU", "NA", "AS", "SA"
DISKS = [f"{continent}_{n}" for continent in CONTINENTS for n in (1, 2, 3)]
TAPES = "EU_TAPE", "NA_TAPE"
LOPSIDED_DISKS = [f"{name}_{n}" for name, count in zip(CONTINENTS, (7, 4, 2, 1), strict=True) for n in range(count)]
LOPSIDED_TAPES = "EU_TAPE", "EU_TAPE2", "NA_TAPE", "NA_TAPE2", "AS_TAPE"
LIBRARY = 'type = "tape"\nstandin = { drives = 2, mount_delay = "1s", drive_rate = "10MB", buffer = "20MB" }\n'
COPIES = """
SELECT substr(detail, 6) AS source, s.name AS store, d.id, d.bytes FROM events e JOIN stores s ON s.id = e.store
JOIN dids d ON d.id = e.did WHERE e.kind = 'replica.copied'
"""


class Dataset(NamedTuple):
    name: str
    sizes: list[int]
    homes: tuple[str, ...]


@click.command(help=__doc__)
@click.option("--datasets", default=30)
@click.option("--rules", default=120)
@click.option("--seconds", default=10, help="Over which the rules are stated.")
@click.option("--rate", default=1.0, help="MB/s from each continent to each other.")
@click.option("--unnamed", is_flag=True, help="Do not tell Kestrel the stores' continents.")
@click.option("--lopsided", is_flag=True, help="Unequal continents, rules in bursts, and tapes as destinations.")
@click.option("--cells", default=1)
@click.option("--source", type=click.Path(exists=True), help="Another version's src/, with this one's stand-ins.")
@click.option("--seed", default=1)
@stage.folder_option
def continents(datasets, rules, seconds, rate, unnamed, lopsided, cells, source, seed, folder):
    if source:
        os.environ["PYTHONPATH"] = source
    Cluster.cells = cells
    disks, tapes = (LOPSIDED_DISKS, LOPSIDED_TAPES) if lopsided else (DISKS, TAPES)
    data, wishes = (_bursts if lopsided else _traffic)(random.Random(seed), datasets, rules)
    stores = {
        name: LIBRARY * (name in tapes) + ("" if unnamed else f'attributes = {{ continent = "{name[:2]}" }}')
        for name in (*disks, *tapes)
    }
    with stage.running(stores, {"standin.stores_per_process": len(stores)}, folder) as cluster:
        cluster.cli("scope", "add", stage.SCOPE)
        with ThreadPoolExecutor(4) as threads:
            sums = dict(threads.map(lambda one: _place(cluster, one), data))
        wait_until(lambda: not cluster.sql("SELECT FROM replicas WHERE state = 'archiving'"))
        standins, state = Plan.load(cluster.directory).standins, cluster.directory.store_state
        for name in stores:
            abroad = (one for one in standins.values() if one.name[:2] != name[:2])
            peers.set_ways(state(name), {one.port: (one.name[:2] + name[:2], rate * 1e6) for one in abroad})
        placed = {(copy["id"], copy["store"]) for copy in cluster.sql(COPIES)}
        before, timed, began = _drives(cluster, tapes), stage.TimedRules(cluster.client, 0.1), time.time()
        for n, (dataset, store) in enumerate(wishes):
            timed.add("all", dataset.name, store, stage.ACCOUNTS[n % 4], began + seconds * n / len(wishes))
        timed.finish(600)
        mounts, recalls = (now - then for now, then in zip(_drives(cluster, tapes), before, strict=True))
        _report(
            [one for one in cluster.sql(COPIES) if (one["id"], one["store"]) not in placed], wishes, mounts, recalls
        )
        print(f"Until OK: {timed.summary('all')}")
        held = {store: {zlib.adler32(path.read_bytes()) for path in cluster.store_files(store)} for store in stores}
        assert all(sums[dataset.name] <= held[store] for dataset, store in wishes)
        cluster.check()


def _traffic(chance, datasets, rules):
    """A few datasets are wanted nearly everywhere, and most at one store or none. A third are on tape alone."""
    data, wishes = [], {}
    for n in range(datasets):
        sizes = [min(10**6, int(chance.lognormvariate(11, 1))) for _ in range(3 * stage.small_size(chance))]
        homes = chance.sample(TAPES, chance.randint(1, 2)) if n % 3 == 1 else [chance.choice(DISKS)]
        data.append(Dataset(f"set{n}", sizes, tuple(homes)))
    while len(wishes) < min(rules, datasets * (len(DISKS) - 1)):
        [dataset] = chance.choices(data, [1 / (n + 1) for n in range(datasets)])
        if (store := chance.choice(DISKS)) not in dataset.homes:
            wishes[dataset.name, store] = dataset, store
    return data, chance.sample(list(wishes.values()), len(wishes))


def _bursts(chance, datasets, rules):
    """All of a dataset's rules come together, as a subscription's do. Most data starts in Europe."""
    data, wishes, stores = [], [], [*LOPSIDED_DISKS, *LOPSIDED_TAPES]
    for n in range(datasets):
        sizes = [chance.choice([2_000, 20_000, 20_000, 400_000]) for _ in range(2 * stage.small_size(chance))]
        disk = chance.choice(LOPSIDED_DISKS[: 2 if n % 2 else None])
        homes = chance.sample(LOPSIDED_TAPES, chance.randint(1, 3)) if n % 3 == 1 else [disk]
        data.append(Dataset(f"set{n}", sizes, tuple(homes)))
        others = [store for store in stores if store not in homes]
        wanting = chance.sample(others, min(len(others), 1 + int(chance.expovariate(datasets / rules))))
        wishes += [(data[-1], store) for store in (("NA_TAPE", "NA_TAPE2") if n % 6 == 3 else wanting)]
    return data, wishes


def _place(cluster, dataset):
    did, contents = f"{stage.SCOPE}:{dataset.name}", list(map(os.urandom, dataset.sizes))
    with tempfile.TemporaryDirectory() as made:
        for n, content in enumerate(contents):
            Path(made, f"{dataset.name}.{n}").write_bytes(content)
        assert not cluster.client.upload(sorted(Path(made).iterdir()), to=dataset.homes[0], dataset=did).failed
    for home in dataset.homes[1:]:
        assert cluster.client.wait(cluster.client.add_rule(did, where=home).id).state == "OK"
    return dataset.name, set(map(zlib.adler32, contents))


def _drives(cluster, tapes):
    return list(map(sum, zip(*(work_done(cluster.directory.store_state(tape)) for tape in tapes), strict=True)))


def _report(copies, wishes, mounts, recalls):
    """At the least, a file enters each continent that wants and lacks it once, and leaves its tape once."""
    wanted, entered = {dataset.name: dataset for dataset, _ in wishes}, defaultdict(set)
    for dataset, store in wishes:
        entered[dataset.name] |= {store[:2]} - {home[:2] for home in dataset.homes}
    taped = [dataset for dataset in wanted.values() if "TAPE" in dataset.homes[0]]
    for dataset in taped:  # With one recall, it must cross to the continent of its other library too.
        both = {home[:2] for home in dataset.homes} & {store[:2] for one, store in wishes if one is dataset}
        entered[dataset.name].update(sorted(both)[1:])
    crossed = [copy["bytes"] for copy in copies if copy["source"][:2] != copy["store"][:2]]
    for what, found, least in (
        (
            "MB on thin links",
            sum(crossed) / 1e6,
            sum(sum(wanted[n].sizes) * len(to) for n, to in entered.items()) / 1e6,
        ),
        ("Crossings", len(crossed), sum(len(wanted[name].sizes) * len(to) for name, to in entered.items())),
        ("Recalls", recalls, sum(len(dataset.sizes) for dataset in taped)),
        ("Mounts", mounts, len(taped)),
    ):
        print(f"{what}: {found:.0f}, at least {least:.0f}: {found / (least or 1):.2f} times")
