"""Times `kestrel check` on a running local cluster, and watches what it takes of PostgreSQL.

    python -m benchmarks.check --dir DIR

Fill the catalogue first, with `benchmarks.background`.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

import click
import psutil

from tests.support.cluster import Cluster


def private_memory(server):
    total = 0
    for backend in server.children():
        with suppress(psutil.Error):
            info = backend.memory_info()
            total += info.rss - info.shared
    return total


def cpu_seconds(server):
    """Of its backends, those that have ended included."""
    total = sum(server.cpu_times()[2:4])
    for backend in server.children():
        with suppress(psutil.Error):
            total += sum(backend.cpu_times()[:2])
    return total


@click.command(help=__doc__)
@click.option("--dir", "folder", type=click.Path(exists=True, path_type=Path), default=".kestrel")
def main(folder):
    cluster = Cluster(folder)
    server = psutil.Process(cluster.processes("catalogue")[0]["pid"])
    scratch = Path(server.cwd(), "base", "pgsql_tmp")
    idle, memory, disk, began = private_memory(server), 0, 0, time.monotonic()
    cpu = cpu_seconds(server)
    with ThreadPoolExecutor(1) as thread:
        checking = thread.submit(cluster.check)
        while not wait([checking], timeout=0.1).done:
            memory = max(memory, private_memory(server) - idle)
            with suppress(FileNotFoundError):
                disk = max(disk, sum(path.stat().st_size for path in scratch.rglob("*")))
        checking.result()
    print(f"{time.monotonic() - began:.1f} s, and {cpu_seconds(server) - cpu:.0f} s of PostgreSQL's CPU")
    print(f"{memory / 1e6:,.0f} MB of memory, {disk / 1e6:,.0f} MB of scratch files")


if __name__ == "__main__":
    main()
