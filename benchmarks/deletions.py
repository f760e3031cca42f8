"""What a deletion costs Kestrel and the stores. Rules end at a steady rate, and leave one spare copy of each file.

python -m benchmarks.deletions --rate 1500 --large
"""

import json
import random
import time
from collections import Counter
from contextlib import suppress
from datetime import timedelta
from pathlib import Path

import click
import psutil

from benchmarks import background
from benchmarks.mix.clusters import own_cluster
from benchmarks.mix.scenario import Shape, Urn

ROLES = ("reaper", "verifier", "catalogue")
SCOPE = "deletions"
DATASET = 50  # Files.
WARM_UP = 3  # Seconds.


def prepare(cluster, stores, count, others):
    """Returns the rules to end. Other rules keep all copies of each dataset but the first."""
    chance, urn, datasets = random.Random(1), Urn(stores), []
    for number in range(count):
        chosen = {}
        while len(chosen) <= others:
            chosen[urn.draw(chance)] = None
        name = f"data.{number:08d}.physics_Main.deriv.DAOD_PHYS"
        datasets.append(background.Dataset(name, DATASET, tuple(chosen), apart=timedelta(seconds=1)))
    cluster.client.post("/v1/apply", {"grid": '[accounts.owner]\nquotas = { "*" = "10TB" }'})
    background.load(cluster.database_url, SCOPE, datasets, jobs=2)
    ending = [row["uuid"].hex for row in cluster.sql("SELECT uuid FROM rules ORDER BY id")]
    for dataset in datasets:
        rule = {"dids": [{"scope": SCOPE, "name": dataset.name}], "rse_expression": "|".join(dataset.stores[1:])}
        cluster.client.post("/rules/", rule | {"copies": others, "account": "owner"})
    cluster.wait_until(lambda: not cluster.sql("SELECT FROM pending UNION ALL SELECT FROM stores WHERE marker IS NULL"))
    return ending


def totals(cluster, programs):
    """CPU seconds by role, and the calls and bytes that the stores have counted."""
    time.sleep(0.3)  # Until the stores have published.
    found = Counter()
    for role, program in programs:
        for process in (program, *program.children()):
            with suppress(psutil.NoSuchProcess):
                found[role] += sum(process.cpu_times()[:4])
    for store in cluster.stores:
        for tally in cluster.directory.store_state(store).glob("tally.*"):
            found.update(json.loads(tally.read_text()))
    return found


def end_rules(cluster, rules, rate):
    """Returns the seconds from the end of the last until nothing is left to delete."""
    began = time.monotonic()
    for number, rule in enumerate(rules):
        time.sleep(max(0, began + number * DATASET / rate - time.monotonic()))
        cluster.client.delete(f"/rules/{rule}")
    ended = time.monotonic()
    # The tasks that would clean up scratch copies after a crash are due later.
    left = "SELECT FROM pending UNION ALL SELECT FROM tasks WHERE due < since + '40s' LIMIT 1"
    cluster.wait_until(lambda: not cluster.sql(left), 300, every=0.5)
    return time.monotonic() - ended


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--rate", type=click.IntRange(DATASET), default=1500, help="Deletions a second, for one reaper.")
@click.option("--duration", type=click.IntRange(1), default=8, help="Measured seconds.")
@click.option("--others", default=1, help="Copies of each file that stay.")
@click.option("--large", is_flag=True, help="Every file is over verify.read_directly.")
@click.option("--set", "settings", multiple=True, metavar="KEY=VALUE", help="For `kestrel up`.")
@click.option("--folder", type=click.Path(file_okay=False, path_type=Path), help="For the cluster, and its logs.")
def main(rate, duration, others, large, settings, folder):
    given = dict(setting.split("=", 1) for setting in settings)
    with own_cluster(Shape(k=10, files=0, big=1, large=large), given, folder, None, ha=False) as cluster:
        stores = sorted(cluster.stores)
        warming, measured = WARM_UP * rate // DATASET, duration * rate // DATASET
        rules = prepare(cluster, stores, warming + measured, others)
        programs = [(role, psutil.Process(row["pid"])) for role in ROLES for row in cluster.processes(role)]
        end_rules(cluster, rules[:warming], rate)
        before = totals(cluster, programs)
        behind = end_rules(cluster, rules[warming:], rate)
        each = {key: total / measured / DATASET for key, total in (totals(cluster, programs) - before).items()}
        cluster.check()
    print("us a deletion:", ", ".join(f"{role} {each.get(role, 0) * 1e6:.0f}" for role in ROLES), end="; ")
    print(f"done {behind:.1f} s after the last rule")
    print("at the stores:", ", ".join(f"{key} {n:.2f}" for key, n in sorted(each.items()) if key not in ROLES))


if __name__ == "__main__":
    main()
