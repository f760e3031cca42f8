"""A cluster of the benchmark's own, sized for the run."""

import math
import os
import shutil
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from unittest.mock import patch

import psutil

from benchmarks.mix import programs, real
from kestrel.launcher.planning import fitting
from tests.support.cluster import Cluster

CONTINENTS = ("europe", "north-america", "asia", "south-america")
K_A_CORE = 3.5  # A run is sized as `kestrel up` sizes a machine with the cores that its K needs, or else this one.
K_A_STANDIN = 30  # A process of the stores uses at most one core.
K_A_PART = 17  # Each part of the load polls for its own rules, over its own connections.
IN_FLIGHT = 1000  # Copies at a store. The default of 200 caps the busiest store at about 800 a second.


def _cores(shape):
    """The real grid is to show the default settings, so it is sized for this machine whatever its K."""
    here = len(os.sched_getaffinity(0))
    return here if shape.real else min(math.ceil(shape.k / K_A_CORE), here)


def load_parts(shape):
    return math.ceil(min(shape.k, 2 * K_A_CORE * _cores(shape)) / K_A_PART)


def store_table(rank, in_flight, standin):
    return (
        f'[stores.S{rank:04d}]\nsite = "site{rank}"\ncontinent = "{CONTINENTS[rank % 4]}"\n'
        f"max_inbound = {in_flight}\nmax_outbound = {in_flight}\nstandin = {{ {standin} }}\n"
    )


def layout(shape):
    """The settings and the grid file of a cluster for this shape. Busy stores get processes of their own."""
    weights = [1 / rank for rank in range(1, shape.stores + 1)]
    standins = math.ceil(shape.k / K_A_STANDIN)
    counts = [math.ceil(standins * weight / sum(weights)) for weight in weights]
    for rank in (0, 1, 3):
        counts[rank] += shape.k > K_A_STANDIN  # For the big rule's copies.
    tables = (store_table(rank, IN_FLIGHT, f"processes = {count}") for rank, count in enumerate(counts, 1))
    habits = 'settling = "10min"\n' * shape.settling + "fresh_sums = true\n" * shape.fresh_sums
    grid = "".join(table + habits for table in tables)
    memory = min(max(2000 * (shape.files + shape.big), 2**30), psutil.virtual_memory().total // 4)
    settings = {f"processes.{role}": fitting.processes(role, _cores(shape)) for role in fitting.CORES_A_PROCESS} | {
        "catalogue.memory": f"{memory >> 20}MiB",
        "standin.sync": "false",
        "standin.synthetic": "true",
        "standin.stores_per_process": math.ceil(counts.count(1) / (standins + 1)) or 1,
    }
    if shape.real:
        grid = "".join(real.store_table(shape, rank, CONTINENTS[rank % 4]) for rank in range(1, shape.stores + 1))
        settings |= real.settings(shape)
    if shape.settling:
        settings["upload.trust_two_sites"] = "true"
    if shape.large:
        settings["verify.read_directly"] = "1B"
    return {key: value for key, value in settings.items() if value != 1 or key.startswith("standin")}, grid


@contextmanager
def own_cluster(shape, given, folder, stores_folder, ha, python_stores=False, cells=1, cores=None, more_grid=""):
    """Unless it is given a `folder`, nothing is left afterwards. If it is, the logs are."""
    settings, grid = layout(shape)
    if cells > 1:
        daemons = {key for key in settings if key.startswith("processes.")} - {"processes.api", "processes.registrar"}
        settings |= {key: math.ceil(settings[key] / (cells - 1)) for key in daemons} | {"cells.births": "together"}
    with ExitStack() as stack:
        if cores:
            settings = {key: settings[key] for key in settings if not key.startswith(("processes.", "catalogue."))}
            stack.enter_context(patch.dict(os.environ, {fitting.CEILING: str(cores)}))
        if not (python_stores or shape.real):
            stack.enter_context(patch.dict(os.environ, {programs.HOOK: str(programs.program("store"))}))
        folder = folder or _scratch(stack, None)
        folder.mkdir(parents=True, exist_ok=True)
        if (folder / "cluster").exists():
            raise ValueError(f"{folder} has a cluster already.")
        (folder / "cluster").mkdir()
        stack.callback(_keep_logs, folder)
        stores = _scratch(stack, stores_folder or folder)
        (folder / "cluster" / "stores").symlink_to(stores)
        several = {"cells": cells} if cells > 1 else {}  # The checkouts that other.py times may know of none.
        cluster = Cluster(folder / "cluster", settings | given, grid=grid + more_grid, ha=ha, **several)
        stack.callback(cluster.cli, "down", check=False, timeout=600)
        yield cluster.__enter__()


def confine_catalogue(cluster, cores):
    """Each cell gets so many of its own, and the cluster's other programs get the rest. Children inherit this."""
    usable, rows = sorted(os.sched_getaffinity(0)), cluster.processes()
    if not (rest := usable[(1 + max(row.get("cell", 0) for row in rows)) * cores :]):
        raise ValueError(f"This machine's {len(usable)} cores are too few to give each cell {cores}.")
    for row in rows:
        allowed = usable[row.get("cell", 0) * cores :][:cores] if row["role"] == "catalogue" else rest
        parent = psutil.Process(row["pid"])
        for process in (parent, *parent.children()) if row["role"] not in ("supervisor", "patroni") else ():
            with suppress(psutil.NoSuchProcess, ProcessLookupError):
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, allowed)


@contextmanager
def killing(cluster, victims, begin, seconds):
    """They share the seconds, and each dies a tenth of the way into its share. The supervisor starts it again."""

    def kill():
        for turn, victim in enumerate(victims):
            if over.wait(begin + (turn + 0.1) * seconds / len(victims) - time.time()):
                return
            name = cluster.primary() if victim == "primary" else cluster.processes(victim)[0]["name"]
            cluster.kill(*(cluster.node(name) if victim == "primary" else [name]))
            print(f"Killed {name}, {time.time() - begin:.1f} s into the measured time.", flush=True)

    over = threading.Event()
    with ThreadPoolExecutor(1) as thread:
        killer = thread.submit(kill)
        try:
            yield
        finally:
            over.set()
    killer.result()


def _scratch(stack, inside):
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="kestrel-mix-", dir=inside)))
    folder.chmod(0o755)  # PostgreSQL may run as another user.
    return folder


def copy_logs(cluster):
    """To a folder that outlives the run."""
    kept = Path(tempfile.mkdtemp(prefix="kestrel-mix-logs-"))
    if (logs := cluster.directory.root / "logs").exists():
        shutil.copytree(logs, kept, dirs_exist_ok=True)
    return kept


def _keep_logs(folder):
    if (logs := folder / "cluster" / "logs").exists():
        shutil.copytree(logs, folder / "logs", dirs_exist_ok=True)
    shutil.rmtree(folder / "cluster")
