"""Times `kestrel upload`, `download` and `status` as a user runs them, start-up included.

python -m benchmarks.cli_files [--small 10000] [--large 4] [--large-size 500MB] [--parallel 8] [--delay 0ms]
"""

import filecmp
import os
import random
import resource
import statistics
import tempfile
import time
from pathlib import Path

import click

from kestrel.model.units import parse_size
from tests.support.cluster import Cluster

GRID = """
[stores.DISK]
standin = {{ delay = "{delay}" }}
[accounts.root]
scopes = ["demo"]
quotas = {{ "*" = "unlimited" }}
"""


def timed(cluster, *arguments):
    """Wall and CPU seconds of one command."""
    before, started = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    cluster.cli(*arguments, timeout=None)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.monotonic() - started, after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def round_trip(cluster, folder, name, sizes, options):
    source, target = folder / name, folder / f"{name}.back"
    source.mkdir()
    for number, size in enumerate(sizes):
        (source / f"{name}.{number}").write_bytes(os.urandom(size))
    upload = ("upload", source, "--to", "DISK", "--dataset", f"demo:{name}", *options)
    download = ("download", f"demo:{name}", "--to", target, *options)
    for label, command in (("upload", upload), ("upload again", upload), ("download", download)):
        wall, cpu = timed(cluster, *command)
        click.echo(
            f"{len(sizes):>6} {name} files, {label:<13}{wall:6.2f} s {len(sizes) / wall:7.0f} files/s "
            f"{sum(sizes) / wall / 1e6:6.0f} MB/s   client CPU {cpu:.2f} s"
        )
    same, _, _ = filecmp.cmpfiles(source, target, os.listdir(source), shallow=False)
    assert len(same) == len(sizes)


@click.command()
@click.option("--small", default=10_000, help="Files of 1 to 16 KiB.")
@click.option("--large", default=4)
@click.option("--large-size", default="500MB")
@click.option("--parallel", type=int)
@click.option("--delay", default="0ms", help="The store's distance.")
def main(small, large, large_size, parallel, delay):
    options = ["--parallel", parallel] if parallel else []
    with (
        tempfile.TemporaryDirectory() as name,
        Cluster(Path(name) / "cluster", grid=GRID.format(delay=delay)) as cluster,
    ):
        times = [timed(cluster, "status") for _ in range(20)]
        wall, cpu = (statistics.median(column) for column in zip(*times, strict=True))
        click.echo(f"status, median of 20: {wall:.3f} s   client CPU {cpu:.3f} s")
        if small:
            round_trip(cluster, Path(name), "small", [random.randint(1024, 16384) for _ in range(small)], options)
        if large:
            round_trip(cluster, Path(name), "large", [parse_size(large_size)] * large, options)
        cluster.check()


if __name__ == "__main__":
    main()
