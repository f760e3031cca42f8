"""A whole run on this machine."""

import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from itertools import chain
from pathlib import Path

from kestrel.launcher.directory import Directory
from kestrel.launcher.planning.deployment import deploy
from kestrel.launcher.processes import binaries
from kestrel.launcher.processes.ports import free_ports
from tests.faults import bucket, clocks, network, power, restoring
from tests.faults.cases import CASES
from tests.faults.deployment import store_names, write_cluster_file
from tests.faults.layout import all_hosts, daemons_of, nodes_of, on_network
from tests.faults.record import Directories, Recorder
from tests.faults.schedule import CELL_CUTS, CUTS, LOST_CELL_SECONDS, OVERLOAD, POWER, SICK_CUTS, SICK_DISKS, SPLITS
from tests.faults.terms import BUCKET, DRAINED
from tests.support.nodes import STEADY_ROLES

CASE_LOAD = 0.2


class FaultsLeftOut(UserWarning):
    """pytest shows it at the end of the run."""


def impossible(isolated, own_disks, skewed):
    """The kinds of fault that this machine cannot inflict. It warns of them."""
    needs = [
        (isolated, "root and network namespaces", [*CUTS, *SPLITS, *SICK_CUTS, *CELL_CUTS]),
        (own_disks, "root and a loop device", [*POWER, *SICK_DISKS]),
        (skewed, "a C compiler", ["skew"]),
    ]
    lacking = {need: kinds for met, need, kinds in needs if not met}
    for need, kinds in lacking.items():
        warnings.warn(f"These faults are left out, since they need {need}: {', '.join(kinds)}", FaultsLeftOut, 2)
    return [kind for kinds in lacking.values() for kind in kinds]


@contextmanager
def kept_if_it_fails():
    """Yields a folder for a run. It is not one of pytest's, which later runs delete."""
    folder = Path(tempfile.mkdtemp(prefix="kestrel-faults-"))
    with named_if_it_fails(folder):
        yield folder
    shutil.rmtree(folder)


@contextmanager
def named_if_it_fails(folder):
    try:
        yield
    except BaseException as error:
        error.add_note(whereabouts(folder))
        raise


def whereabouts(folder):
    return (
        f"The run's record, logs and data are kept in {folder}. "
        f"To see the verdict again: python -m tests.faults judge {folder}/record"
    )


def run_case(folder, name, *, seed="1", k=CASE_LOAD):
    case, drawn = CASES[name], ["catalogue", "services", "stores"]
    settings = case.settings | ({"backup.to": Path(folder).resolve() / "backup"} if case.backed_up else {})
    terms = {"seconds": case.seconds, "cells": case.cells, "settings": settings, "without": [*drawn, "s3"]}
    return run_here(folder, seed=seed, k=k, case=name, **terms)


def run_here(
    folder,
    *,
    seed,
    seconds,
    k,
    cells=1,
    settings=None,
    without=(),
    sick=False,
    lost_site=False,
    lost_cell=None,
    distance=0,
    timed=False,
    wide=False,
    patience=240,
    plant=None,
    case=None,
):
    """Leaves the record in folder/record. Partitions and power losses need root, and clock skew a C compiler."""
    folder, isolated, skewed = Path(folder).resolve(), network.available(), shutil.which("cc")
    directories = range(cells, cells + int((settings or {}).get("cells.directories", 0)))
    Recorder(folder / "record", "layout").write(Directories(list(directories)))
    layout = on_network("192.0.2" if isolated else "127.0.0", directories.stop)
    hosts, nodes = all_hosts(layout), [nodes_of(layout, cell) for cell in range(directories.stop)]
    ports = dict(zip(("api", "postgres", "patroni", "etcd", "etcd_peer", "stores"), free_ports(6), strict=True))
    home = Directory(folder / "home")
    restores = wide and not timed and "restore" not in without and lost_cell is None
    settings = ({"backup.to": folder / "backup"} if restores or lost_cell is not None else {}) | (settings or {})
    settings = (STEADY_ROLES if lost_site else {}) | settings  # Three machines must agree on who survives.
    more_stores, s3 = CASES[case].stores if case else (), not (timed or "s3" in without)
    cluster_file = write_cluster_file(folder, layout, settings, ports, timed=timed, more_stores=more_stores)
    s3_at = layout["stores"][0], *free_ports(1)
    with (folder / "grid.toml").open("a") as grid:
        grid.write(bucket.grid_entry(*s3_at) * s3)
    deploy(cluster_file, home)
    without = [*without, OVERLOAD, *impossible(isolated, own_disks := isolated and power.available(), skewed)]
    for program in ("postgres", "etcd"):  # The machines reach no network from which to install them.
        binaries.program(program)
    for host in hosts:  # The logs outlive the machines' disks.
        (logs := folder / "logs" / host).mkdir(parents=True)
        (home.machine(host).root / "logs").symlink_to(logs)

    far = [layout["catalogue"][-1], layout["services"][-1]] if distance else []
    assert isolated or not far, "A distance needs root and network namespaces."
    together = nullcontext(dict.fromkeys(hosts, ()))
    with (
        network.machines(hosts, far, distance / 1000) if isolated else together as prefixes,
        bucket.serving(prefixes[s3_at[0]], home.machine(s3_at[0]).root, *s3_at, folder)
        if s3
        else nullcontext(lambda **_: None) as gather_bucket,
    ):

        def everywhere(hosts, arguments, environment=lambda host: {}):
            started = [
                subprocess.Popen(
                    [*prefixes[host], sys.executable, "-m", *map(str, arguments(host, home.machine(host).root))],
                    cwd=network.REPOSITORY,
                    env=os.environ | environment(host),
                    stdout=subprocess.DEVNULL,
                )
                for host in hosts
            ]
            failed = [host for host, process in zip(hosts, started, strict=True) if process.wait()]
            assert not failed, f"{arguments('HOST', 'DIR')} failed on {failed}"

        def step(name, hosts, *options):
            common = [f"--cluster={folder}/cluster.toml", f"--client={home.client_config}"]
            everywhere(
                hosts,
                lambda host, root: ["tests.faults", name, root, folder / "record" / host, *common, *options],
                lambda host: {"SKEWED_CLOCK": str(folder / f"{host}.clock")},
            )

        def environment(host):
            path = [str(Path(__file__).with_name("planted")), *filter(None, [os.getenv("PYTHONPATH")])]
            planted = {"PYTHONPATH": os.pathsep.join(path), "PLANTED_BUG": plant} if plant else {}
            return planted | (clocks.preloaded(folder, host) if skewed else {})

        def bring_back(cell, lost_at):
            """By docs/backup.md, while the users go on."""
            time.sleep(lost_at + 10 - time.time())
            restarted = [*daemons_of(layout, cell), *layout["lookups"] * (not cell)]
            everywhere(restarted, lambda _, root: ["kestrel", "down", "--dir", root])
            for host in set(hosts) - set(nodes[cell]):
                subprocess.run([*prefixes[host], "rm", "-f", home.machine(host).at(cell).catalogue_id], check=True)
            with ThreadPoolExecutor() as thread:
                starting = thread.submit(everywhere, restarted, lambda _, root: [*up, root], environment)
                operator.restore_cell(settings["backup.to"], cell, stores, patience)
                starting.result()

        assert own_disks or lost_cell is None, "Losing a cell needs root and a loop device."
        operator = restoring.Operator(prefixes, home, nodes, Recorder(folder / "record", "restore"))
        stores = [*store_names(layout), DRAINED, *[BUCKET] * s3]
        everywhere([*chain(*nodes)] if own_disks else [], lambda _, root: ["tests.faults.power", root])
        try:
            up = ["kestrel", "up", "--detach", f"--until-exit-of={os.getpid()}", "--dir"]
            everywhere(hosts, lambda _, root: [*up, root], environment)
            options = [f"--start={(start := time.time() + 8)}", f"--seconds={seconds}", f"--seed={seed}", f"-k{k}"]
            options += ["--sick"] * sick + ["--wide"] * wide + ["--lost-site"] * lost_site + ["--bucket"] * s3
            options += [f"--without={each}" for each in without] + ["--timed"] * timed + [f"--case={case}"] * bool(case)
            try:
                if lost_cell is None:
                    step("play", hosts, *options)
                else:
                    with ThreadPoolExecutor() as thread:
                        playing = thread.submit(step, "play", hosts, *options, f"--lost-cell={lost_cell}")
                        bring_back(lost_cell, start + seconds - LOST_CELL_SECONDS)
                        playing.result()
                step("census", layout["stores"], f"--patience={patience}", *["--lost-cell"] * (lost_cell is not None))
                step("feeds", layout["stores"], f"--patience={patience}")
            finally:  # The record of a run that broke off needs the stores' side too.
                step("gather", layout["stores"])
                gather_bucket()
            if restores:
                moment = start + seconds * random.Random(f"{seed}/restore").uniform(0.3, 0.9)
                if operator.restore(settings["backup.to"], moment, stores, patience):
                    step("census", layout["stores"], f"--patience={patience}", "--restored")
                    step("gather", layout["stores"], "--restored")
                    gather_bucket(restored=True)
        finally:
            everywhere(hosts, lambda _, root: ["kestrel", "down", "--dir", root])
    return folder / "record"
