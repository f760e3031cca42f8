"""Reads one file by its kestrel:// name, and by its signed URL with fsspec's own HTTP, in turn.

python -m benchmarks.reading [--megabytes 400]
"""

import argparse
import os
import random
import ssl
import statistics
import tempfile
import time
from pathlib import Path

import fsspec

from benchmarks.peer.harness import report, require
from tests.support.cluster import Cluster

GRID = '[stores.A]\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n'
TURNS, PIECES, PIECE = 5, 500, 100_000


def ways(data):
    """Each reads with a file system, a path and options, and returns whether it got the right bytes."""
    starts = [random.randrange(len(data) - PIECE) for _ in range(PIECES)]
    pieces = [data[start : start + PIECE] for start in starts]

    def in_order(system, path):
        with system.open(path, block_size=5 << 20) as file:
            return all(file.read(1 << 20) == data[at : at + (1 << 20)] for at in range(0, len(data), 1 << 20))

    return {
        "whole": lambda system, path: system.cat_file(path) == data,
        "in_order": in_order,
        "pieces_in_turn": lambda system, path: [system.cat_file(path, at, at + PIECE) for at in starts] == pieces,
        "pieces_at_once": lambda system, path: (
            system.cat_ranges([path] * PIECES, starts, [start + PIECE for start in starts]) == pieces
        ),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, default=400)
    data = os.urandom(parser.parse_args().megabytes * 10**6)
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder, "cluster"), grid=GRID) as cluster:
        (file := Path(folder, "file")).write_bytes(data)
        cluster.client.upload(file, to="A", dataset="demo:run")
        os.environ["KESTREL_DIR"] = str(cluster.dir)
        direct = fsspec.filesystem("https", ssl=ssl.create_default_context(cafile=cluster.ca_file), encoded=True)
        url = cluster.cli("replica", "urls", "demo:file").stdout.strip()
        readers = {"by_name": (fsspec.filesystem("kestrel"), "demo/file"), "direct": (direct, url)}
        for way, read in ways(data).items():
            seconds = {reader: [] for reader in readers}
            for reader in [*readers] * TURNS:
                began = time.monotonic()
                require(read(*readers[reader]), "the bytes are wrong")
                seconds[reader].append(time.monotonic() - began)
            report(way, **{f"{reader}_s": statistics.median(all_) for reader, all_ in seconds.items()})


if __name__ == "__main__":
    main()
