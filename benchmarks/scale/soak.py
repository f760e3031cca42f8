"""Runs the mix for hours on one cluster, in rounds that are judged one by one, and shows what grows.

Each round also erases the uploads of the one before, so the stores do not fill. The load rests while a round is judged.
"""

import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from pathlib import Path

import click
import psutil

from benchmarks.mix import __main__ as mix
from benchmarks.mix import clusters
from benchmarks.mix.scenario import Shape
from kestrel.cli.arguments import PAIR

SIZES = """SELECT relname AS name, pg_total_relation_size(oid) AS bytes FROM pg_class, this_cell
    WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace"""
ERASING = "SELECT count(*) FROM erasures"
LISTED = 15  # Tables.


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("-k", "--k", default=10.0)
@click.option("--rounds", type=click.IntRange(2), default=4)
@click.option("--duration", type=click.IntRange(1), default=1800, help="Measured seconds of each round.")
@click.option("--quick", is_flag=True, help="With a small background and short lifetimes.")
@click.option("--cells", type=click.IntRange(1), default=1)
@click.option("--cores", type=click.IntRange(1), help="Let `kestrel up` size itself for so many.")
@click.option("--set", "settings", type=PAIR, multiple=True, help="KEY=VALUE, for `kestrel up`.")
@click.option("--stores-folder", type=mix.EXISTING, help="Put the stores' files under this folder.")
def main(k, rounds, duration, quick, cells, cores, settings, stores_folder):
    shape, held, readings, earlier = Shape(**(mix.QUICK if quick else {}) | {"k": k, "duration": duration}), [], [], []
    # A big rule at its default pace would be done within the round.
    settings = {"erasure.window": "10s", "transfer.bulk_window": "2"} | dict(settings)
    with (
        clusters.own_cluster(shape, settings, None, stores_folder, False, cells=cells, cores=cores) as cluster,
        tempfile.TemporaryDirectory() as folder,
        ThreadPoolExecutor(1) as thread,
    ):
        for _ in range(rounds):
            run = mix._prepare(cluster, shape, run_file := Path(folder, "run"))
            erasing = thread.submit(_erase, cluster, earlier, duration)
            held.append(mix._play(cluster, run, run_file, clusters.load_parts(shape), False, ()))
            erasing.result()
            earlier = [rule for rule in chain(*run.scenario.streams) if not run.scenario.needs_hung(rule)]
            readings.append(_reading(cluster))
    print(*_growth(readings), f"\n{sum(held)} of {rounds} rounds held.", sep="\n")
    raise SystemExit(not all(held))


def _erase(cluster, rules, seconds):
    """Their datasets, at about the pace at which they were made."""
    began = time.monotonic()
    for number, rule in enumerate(rules):
        time.sleep(max(0, began + seconds * number / len(rules) - time.monotonic()))
        cluster.client.post(f"/v1/erasures/{rule.scope}/{rule.dataset}")


def _reading(cluster):
    found = {"MB of a process": Counter(), "Open files of a process": Counter(), "MB of a table": Counter()}
    for row in (row for row in cluster.processes() if row["role"] != "catalogue"):
        process = psutil.Process(row["pid"])
        found["MB of a process"] |= {row["role"]: process.memory_info().rss / 1e6}
        found["Open files of a process"] |= {row["role"]: process.num_fds()}
    for row in chain(*(cluster.sql(SIZES, cell=cell) for cell in cluster.cell_numbers)):
        found["MB of a table"][row["name"]] += row["bytes"] / 1e6
    return found | {"Work": Counter({"erasures": sum(row["count"] for row in cluster.sql(ERASING))})}


def _growth(readings):
    for what, last in readings[-1].items():
        yield f"\n{what}, after each round:"
        for name in sorted(last, key=lambda name: readings[0][what][name] - last[name])[:LISTED]:
            yield f"  {name:<20}" + "".join(f"{one[what][name]:>9,.0f}" for one in readings)


if __name__ == "__main__":
    main()
