"""Runs the mix with PostgreSQL's memory fixed, page cache included, and follows its reads and its vacuums.

A long --duration makes it a soak. With --stay and then --dir, several runs share one catalogue, which may grow.
"""

import math
import tempfile
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import click
import psutil

from benchmarks.mix import clusters, machine, records, staging
from benchmarks.mix.__main__ import EXISTING, FOLDER, judge_run
from benchmarks.mix.scenario import LOOKUPS, PARTS, Shape
from kestrel.cli.arguments import PAIR, Parsed
from kestrel.model.units import parse_size
from tests.support.cluster import Cluster

MB = 10**6
LARGE = ("locks", "replicas", "dids", "counters")
TABLES = """
    SELECT relname, n_dead_tup AS dead, autovacuum_count AS vacuums, pg_total_relation_size(relid) AS size
    FROM pg_stat_user_tables"""
MISSES = "SELECT sum(reads)::bigint AS misses FROM pg_stat_io WHERE object = 'relation' AND context = 'normal'"


class Cage:
    """A memory cgroup, of version 1 or 2, that holds the catalogue's processes."""

    def __init__(self, folder, cluster):
        self.folder, self.postmaster = folder, psutil.Process(cluster.processes("catalogue")[0]["pid"])
        self.old = not (folder.parent / "cgroup.controllers").exists()
        folder.mkdir(exist_ok=True)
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
    tables = {row["relname"]: row for row in cluster.sql(TABLES)}
    figures = {"read": cage.disk_read(), "used": cage.used(), "load": psutil.getloadavg()[0]}
    return cluster.sql(MISSES)[0] | figures | {"tables": tables}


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


def _play(cluster, cage, run):
    shape, loads = run.scenario.shape, clusters.load_parts(run.scenario.shape)
    print(f"\n## K = {shape.k:g}, {shape.duration} s, from {time.strftime('%X')}", flush=True)
    steps = math.ceil(shape.duration / 60)
    with tempfile.NamedTemporaryFile() as file:
        records.save(run, Path(file.name))
        start = time.time() + 7 + len(run.scenario.fresh) / 100_000
        moments = [start + shape.window.start + shape.duration * step / steps for step in range(steps + 1)]
        with _sampled(cluster, cage, moments) as samples:
            played = machine.play(Path(file.name), start, cluster.directory, range(loads), loads)
    met = judge_run(cluster, run.scenario, [played], timeline=True)
    print(*_costs(shape, samples, played), sep="\n", flush=True)
    return met


def _costs(shape, samples, played):
    lookups = LOOKUPS * shape.k * shape.duration
    used = {key: (samples[-1][key] - samples[0][key]) / lookups for key in ("misses", "read")}
    yield (
        f"Divided by the look-ups: {used['misses']:.2f} buffer misses, {used['read'] / 1000:.1f} KB read from disk, "
        f"{played.cpu['catalogue'] / lookups * 1000:.2f} ms of PostgreSQL's CPU"
    )
    yield "   load  memory MB  catalogue MB  queues MB   dead (vacuums)" + "".join(f"{name:>16}" for name in LARGE)
    for each in samples:
        tables = each["tables"]
        whole, queues = (sum(tables[name]["size"] for name in names) for names in (tables, ("tasks", "pending")))
        sizes = f"{each['load']:>7.0f}{each['used'] / MB:>11,.0f}{whole / MB:>14,.0f}{queues / MB:>11,.1f}"
        dead = "".join(f"{tables[name]['dead']:,} ({tables[name]['vacuums']})".rjust(16) for name in LARGE)
        yield f"{sizes}{'':17}{dead}"


def _load(cluster, cage, shape, memory):
    cage.limit(None)  # Loading is not what is measured.
    began = time.monotonic()
    run = staging.prepare(cluster, shape)
    cluster.sql("CHECKPOINT")
    cage.limit(memory)
    (rules,) = cluster.sql("SELECT count(*) FROM rules")
    (files,) = cluster.sql("SELECT reltuples::bigint - %s AS n FROM pg_class WHERE relname = 'dids'", [rules["count"]])
    print(f"\n# About {files['n']:,} files and {rules['count']:,} rules, after {time.monotonic() - began:.0f} s")
    print("Settings:", *(f"{key}={value}" for key, value in staging.unusual_settings(cluster).items()))
    return run


def _holds(cluster, cgroup, shape, memory):
    cage = Cage(cgroup, cluster)
    return _play(cluster, cage, _load(cluster, cage, shape, memory))


def _log_upkeep(cluster):
    cluster.sql("ALTER SYSTEM SET log_autovacuum_min_duration = '200ms'")
    cluster.sql("ALTER SYSTEM SET log_checkpoints = on")
    cluster.sql("SELECT pg_reload_conf()")


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--files", default=20_000_000, help="Besides the big rule's.")
@click.option("--dataset-size", default=20, help="Files in each background dataset, which has one rule.")
@click.option(
    "--memory", type=Parsed("SIZE", parse_size), default="2GB", help="For PostgreSQL. Half goes to its buffers."
)
@click.option("--cgroup", type=FOLDER, required=True, help="A memory cgroup to make, such as /sys/fs/cgroup/kestrel.")
@click.option("-k", default=10.0)
@click.option("--duration", default=Shape().duration, help="Measured seconds of the mix.")
@click.option("--big", default=Shape().big, help="Files under the big rule.")
@click.option("--lifetime", default=Shape().lifetime, help="Seconds that a rule lives.")
@click.option("--without", type=click.Choice(PARTS), multiple=True, help="Leave a part of the mix out.")
@click.option("--set", "settings", type=PAIR, multiple=True, help="KEY=VALUE, for `kestrel up`.")
@click.option("--folder", type=FOLDER, help="Put the cluster in FOLDER/cluster, and keep its logs in FOLDER/logs.")
@click.option("--stores-folder", type=EXISTING, help="Put the stores' files under this folder.")
@click.option("--stay", is_flag=True, help="Afterwards keep the cluster until Ctrl-C.")
@click.option("--dir", "existing", type=EXISTING, help="Use this cluster that stayed, with its cgroup and processes.")
def main(memory, cgroup, settings, folder, stores_folder, stay, existing, **given):
    shape = Shape(**given)
    if existing:
        if settings or folder or stores_folder or stay:
            raise click.UsageError("--set, --folder, --stores-folder and --stay need a new cluster: leave out --dir.")
        raise SystemExit(not _holds(Cluster(existing), cgroup, shape, memory))
    settings = {"catalogue.memory": f"{memory >> 20}MiB"} | dict(settings)
    try:
        with clusters.own_cluster(shape, settings, folder, stores_folder, ha=False) as cluster:
            _log_upkeep(cluster)
            met = _holds(cluster, cgroup, shape, memory)
            if stay:
                print(f"\nThe cluster stays in {cluster.dir}.", flush=True)
                with suppress(KeyboardInterrupt):
                    threading.Event().wait()
            raise SystemExit(not met)
    finally:
        with suppress(FileNotFoundError):
            cgroup.rmdir()


if __name__ == "__main__":
    main()
