"""Measures what was measured of Rucio, at the same sizes. Prints one JSON object a line. Needs `wrk`.

Each of STEPS is NAME=SIZE. To choose the cores, run it under `taskset`.
"""

import multiprocessing
import os
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click

from benchmarks.peer import measurements
from benchmarks.peer.harness import CLIENTS, SCOPE, Harness, report
from kestrel.cli.arguments import PAIR
from tests.support.cluster import Cluster

STEPS = {
    "many": measurements.many,
    "register": measurements.register,
    "list": measurements.listing,
    "big": measurements.big,
    "rule": measurements.rule,
    "audit": measurements.audit,
    "cli": measurements.cli,
}
DEFAULT = "many=10000 register=8000 list=10000 big=10000 rule=100 rule=10000 cli=5 audit=2000000"
SETTINGS = {
    "processes.api": 6,
    "processes.evaluator": 4,
    "processes.mover": 3,
    "processes.reaper": 3,
    "audit.every": "never",
    "audit.grace": "0s",  # It runs from a dump's arrival.
    "scrub.every": "never",  # No such daemon ran for Rucio either.
    "catalogue.memory": "8GiB",
    "standin.sync": "false",
    "standin.synthetic": "true",
}
GRID = "".join(f"[stores.SITE{n:02}]\nstandin = {{ processes = {3 if n < 2 else 1} }}\n" for n in range(30))
GRID += f'[accounts.root]\nscopes = ["{SCOPE}"]\nquotas = {{ "*" = "1PB" }}\n'


@click.command(help=__doc__, epilog=f"The default steps are: {DEFAULT}")
@click.argument("steps", nargs=-1)
@click.option("--set", "settings", type=PAIR, multiple=True, help="KEY=VALUE, for `kestrel up`.")
def main(steps, settings):
    steps = [step.partition("=")[::2] for step in steps or DEFAULT.split()]
    if not all(name in STEPS and size.isdecimal() and int(size) for name, size in steps):
        raise click.UsageError(f"A step is NAME=SIZE, with a NAME among {', '.join(STEPS)}.")
    settings = SETTINGS | dict(settings)
    with tempfile.TemporaryDirectory(prefix="kestrel-peer-") as folder:
        Path(folder).chmod(0o755)  # PostgreSQL may run as another user.
        clients = ProcessPoolExecutor(CLIENTS, multiprocessing.get_context("spawn"))
        with Cluster(folder, settings, grid=GRID) as cluster, clients:
            report("setting", cores=len(os.sched_getaffinity(0)), **settings)
            peer = Harness(cluster, clients)
            for name, size in steps:
                peer.datasets(3 * CLIENTS, 1)  # Warms up.
                STEPS[name](peer, int(size))
            cluster.check()


if __name__ == "__main__":
    main()
