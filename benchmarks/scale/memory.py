"""Grows one catalogue to a hundredth, a tenth and all of a size, with PostgreSQL's memory fixed, page cache included.

At each size it runs look-ups alone, then the mix without its big rule. A soak with the big rule follows.
"""

import math
import tempfile
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import click
import psutil
from msgspec.structs import replace

from benchmarks.mix import machine, records, report, staging
from benchmarks.mix.__main__ import EXISTING, FOLDER
from benchmarks.mix.ledger import Ledger
from benchmarks.mix.scenario import LOOKUPS, PARTS, Shape
from kestrel.cli.arguments import PAIR, Parsed
from kestrel.model.units import parse_size

MB = 10**6
# The tables that the mix turns over within a minute, and that would swell if vacuum fell behind.
VACUUM = """
    SELECT sum(n_dead_tup)::bigint AS dead, sum(autovacuum_count)::bigint AS vacuums,
        sum(n_tup_upd + n_tup_del)::bigint AS killed,
        sum(pg_total_relation_size(relid)) FILTER (WHERE relname IN ('tasks', 'pending'))::bigint AS queues,
        pg_database_size(current_database()) AS size
    FROM pg_stat_user_tables"""


class Cage:
    """A new memory cgroup, of version 1 or 2, that holds the catalogue's processes."""

    def __init__(self, folder, postmaster):
        self.folder, self.postmaster = folder, postmaster
        self.old = not (folder.parent / "cgroup.controllers").exists()
        folder.mkdir()
        for process in self.processes():
            with suppress(ProcessLookupError):
                (folder / "cgroup.procs").write_text(str(process.pid))

    def processes(self):
        return [self.postmaster, *self.postmaster.children()]

    def limit(self, size):
        name, unlimited = ("memory.limit_in_bytes", "-1") if self.old else ("memory.max", "max")
        (self.folder / name).write_text(str(size or unlimited))

    def used(self):
        return int((self.folder / ("memory.usage_in_bytes" if self.old else "memory.current")).read_text())

    def disk_read(self):
        """Bytes so far. The postmaster's figure includes those of its children that have ended."""
        read = 0
        for process in self.processes():
            with suppress(psutil.Error):
                read += process.io_counters().read_bytes
        return read


def _sample(cluster, cage):
    (row,) = cluster.sql(VACUUM)
    (io,) = cluster.sql("SELECT sum(reads)::bigint AS misses FROM pg_stat_io WHERE object = 'relation'")
    return row | io | {"read": cage.disk_read(), "used": cage.used()}


@contextmanager
def _sampled(cluster, cage, moments):
    samples = []

    def watch():
        for moment in moments:
            time.sleep(max(0, moment - time.time()))
            samples.append(_sample(cluster, cage))

    (thread := threading.Thread(target=watch, daemon=True)).start()
    yield samples
    thread.join()


def _play(cluster, cage, run, title):
    shape, loads = run.scenario.shape, staging.load_processes(run.scenario.shape)
    print(f"\n## {title}, K = {shape.k:g}, {shape.duration} s; load average {psutil.getloadavg()[0]:.0f}", flush=True)
    steps = math.ceil(shape.duration / 60)
    with tempfile.NamedTemporaryFile() as file:
        records.save(run, Path(file.name))
        start = time.time() + 7 + len(run.scenario.background) / 100_000
        moments = [start + shape.window.start + shape.duration * step / steps for step in range(steps + 1)]
        with _sampled(cluster, cage, moments) as samples:
            played = machine.play(Path(file.name), start, cluster.directory, range(loads), loads)
    ledger = Ledger(run.scenario, [played])
    verdicts = list(report.conditions(ledger))
    print(*verdicts, *report.breaches(ledger, cluster.client, start), sep="\n")
    print(*report.summary(ledger, [played], all(each.met for each in verdicts)), sep="\n")
    print(*_costs(shape, samples, played), sep="\n", flush=True)


def _costs(shape, samples, played):
    lookups = LOOKUPS * shape.k * shape.duration
    used = {key: (samples[-1][key] - samples[0][key]) / lookups for key in ("misses", "read")}
    yield (
        f"Divided by the look-ups: {used['misses']:.2f} buffer misses, {used['read'] / 1000:.1f} KB read from disk, "
        f"{played.cpu['catalogue'] / lookups * 1000:.2f} ms of PostgreSQL's CPU"
    )
    yield "  memory MB  catalogue MB  queues MB  rows killed  still dead  vacuums"
    for each in samples:
        sizes = f"{each['used'] / MB:>11,.0f}{each['size'] / MB:>14,.0f}{each['queues'] / MB:>11,.1f}"
        yield f"{sizes}{each['killed']:>13,}{each['dead']:>12,}{each['vacuums']:>9,}"


def _lookups_of(run):
    shape = replace(run.scenario.shape, duration=20, lifetime=6, without=tuple(set(PARTS) - {"lookups"}))
    return replace(run, scenario=replace(run.scenario, shape=shape, rules=[], streams=[], losses=[]))


def _grow(cluster, cage, shape, memory):
    cage.limit(None)  # Loading is not what is measured.
    began = time.monotonic()
    run = staging.prepare(cluster, shape)
    cluster.sql("CHECKPOINT")
    cage.limit(memory)
    (rules,) = cluster.sql("SELECT count(*) FROM rules")
    (files,) = cluster.sql("SELECT reltuples::bigint - %s AS n FROM pg_class WHERE relname = 'dids'", [rules["count"]])
    print(f"\n# About {files['n']:,} files and {rules['count']:,} rules, after {time.monotonic() - began:.0f} s")
    return run


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--files", default=20_000_000)
@click.option("--rules", default=1_000_000)
@click.option(
    "--memory", type=Parsed("SIZE", parse_size), default="2GB", help="For PostgreSQL. A quarter goes to its buffers."
)
@click.option("--cgroup", type=FOLDER, required=True, help="A memory cgroup to make, such as /sys/fs/cgroup/kestrel.")
@click.option("--sizes", type=click.IntRange(0, 3), default=3, help="Measure only so many of the largest sizes.")
@click.option("-k", default=10.0)
@click.option("--duration", default=300, help="Measured seconds of the mix at each size.")
@click.option("--lifetime", default=Shape().lifetime, help="Of a rule, in seconds.")
@click.option("--soak", default=1800, help="Seconds.")
@click.option("--soak-k", default=10.0)
@click.option("--big", default=Shape().big, help="Files under the soak's big rule.")
@click.option("--set", "settings", type=PAIR, multiple=True, help="KEY=VALUE, for `kestrel up`.")
@click.option("--folder", type=FOLDER, help="Put the cluster in FOLDER/cluster, and keep its logs in FOLDER/logs.")
@click.option("--stores-folder", type=EXISTING, help="Put the stores' files under this folder.")
def main(files, rules, memory, cgroup, sizes, soak, soak_k, settings, folder, stores_folder, **given):
    full = Shape(files=files, dataset_size=max(1, files // rules), **given)
    settings = {"catalogue.memory": f"{memory >> 21}MiB"} | dict(settings)
    try:
        with staging.own_cluster(full, settings, folder, stores_folder, ha=False) as cluster:
            cage = Cage(cgroup, psutil.Process(cluster.processes("catalogue")[0]["pid"]))
            for share in (100, 10, 1)[3 - sizes :]:
                run = _grow(cluster, cage, replace(full, files=files // share, without=("big",)), memory)
                _play(cluster, cage, _lookups_of(run), "Look-ups alone")
                _play(cluster, cage, run, "The mix")
            if soak:
                run = _grow(cluster, cage, replace(full, k=soak_k, duration=soak), memory)
                _play(cluster, cage, run, "The soak")
    finally:
        with suppress(FileNotFoundError):
            cgroup.rmdir()


if __name__ == "__main__":
    main()
