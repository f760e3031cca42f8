"""A deployment is upgraded as the shipped unit runs it, and the command is killed at each of its steps."""

import os
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext
from pathlib import Path

import psutil
import pytest

import kestrel
from kestrel.launcher.processes.roster import Roster
from tests.launcher.test_callers import callers
from tests.launcher.test_deploy import some_ports
from tests.launcher.test_upgrade import GRID, copy_a_file
from tests.support.cluster import Cluster, wait_until
from tests.support.proxy import proxy_before
from tests.support.released import RELEASE_0_5, RELEASE_0_6, released_source

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif("KESTREL_AS_SHIPPED" not in os.environ, reason="takes minutes, and is run before a release"),
]
API, *NODES = HOSTS = "127.0.0.21", "127.0.0.11", "127.0.0.12", "127.0.0.13"
CLUSTER = f"""grid = "grid.toml"
cells = 2
[[machines]]
hosts = {NODES}
runs = ["catalogue"]
settings = {{ backup.to = "" }}
[[machines]]
hosts = ["{API}"]
runs = ["api", "daemons", "stores"]
"""
STEPS = "Migrating", "Renewing", "Restarting the supervisor", "Restarting api", "evaluator", "-etcd", "-patroni"


class Installed(Cluster):
    """Each machine runs whatever is in the folder `installed`. That of the API has the sizes of eight cores."""

    @property
    def environment(self):
        cores = {"KESTREL_CORES": "8"} if self.dir.name == API else {}
        return super().environment | cores | {"PYTHONPATH": str(self.dir.parent / "installed")}


def install(folder, package):
    (folder / "installed").mkdir(exist_ok=True)
    (link := folder / "installed" / "next").symlink_to(package)
    link.replace(link.with_name("kestrel"))


@contextmanager
def unit(machine):
    """As systemd does with `Restart=always`. Yields a list of its starts."""
    over, starts = threading.Event(), []

    def keep_running():
        while not over.wait(1 if starts else 0):
            with (machine.dir / "said").open("a") as said:
                argv = [sys.executable, "-P", "-m", "kestrel", "up", f"--until-exit-of={os.getpid()}"]
                starts.append(subprocess.Popen(argv, env=machine.environment, stdout=said, stderr=said))
            starts[-1].wait()

    (thread := threading.Thread(target=keep_running)).start()
    try:
        yield starts
    finally:
        over.set()
        machine.stop()
        starts[-1].terminate()
        thread.join()


def kill_at_each_step(machine, steps):
    """Takes those that it meets out of `steps`."""
    while True:
        argv = [sys.executable, "-P", "-m", "kestrel", "upgrade", "--no-finalise"]
        with subprocess.Popen(argv, env=machine.environment, stderr=subprocess.PIPE, text=True) as command:
            said = []
            for line in command.stderr:
                said.append(line)
                if step := next((step for step in steps if step in line), None):
                    steps.remove(step)
                    threading.Event().wait(0.3)  # Into the step.
                    command.kill()
                    break
            else:
                assert command.wait() == 0, said
                return


def is_ready(machine):
    return (roster := Roster.load(machine.directory)).ready and roster.find_supervisor()


@pytest.mark.timeout(1500)
@pytest.mark.parametrize("commit", [RELEASE_0_5, RELEASE_0_6], ids=["0.5", "0.6"])
def test_a_deployment_is_upgraded_machine_by_machine(tmp_path, commit):
    install(tmp_path, released_source(tmp_path / "release", commit) / "kestrel")
    (tmp_path / "grid.toml").write_text(GRID)
    (tmp_path / "cluster.toml").write_text(CLUSTER + some_ports())
    (home := Installed(tmp_path / "home")).cli("deploy", tmp_path / "cluster.toml", "--to", home.dir)
    api, *nodes = machines = [
        Installed(shutil.copytree(home.dir / "machines" / host, tmp_path / host)) for host in HOSTS
    ]
    with ExitStack() as stack:
        units = [unit(machine) for machine in machines]
        starts = [one.__enter__() for one in units]
        threads = stack.enter_context(ThreadPoolExecutor(len(units)))
        stack.callback(lambda: list(threads.map(lambda one: one.__exit__(None, None, None), units)))
        wait_until(lambda: all(map(is_ready, machines)), 280)
        (before := tmp_path / "before").write_text("before")
        home.cli("upload", before, "--to", "A", "--dataset", "demo:old")
        rosters = [Roster.load(machine.directory) for machine in machines]
        old = [one.find() for roster in rosters for one in roster.entries.values() if one.role != "store"]
        install(tmp_path, Path(kestrel.__file__).parent)
        no_stop = commit == RELEASE_0_6
        url = stack.enter_context(proxy_before(api.directory, [home.url])) if no_stop else None
        with callers(home, url, api) if no_stop else nullcontext():
            steps = list(STEPS)
            kill_at_each_step(api, steps)
            done = api.json("upgrade", timeout=600)
            assert not done["finalised"] and done["older"] == [f"another release on {host}" for host in NODES]
            home.cli("dataset", "create", "demo:beside-the-old-supervisors")
            kill_at_each_step(nodes[0], steps)
            assert [node.json("upgrade", timeout=600)["finalised"] for node in nodes[1:]] == [False, True]
        assert set(STEPS) - set(steps) >= {"Migrating", "-patroni" if no_stop else "Restarting the supervisor"}
        assert not [one for one in old if one and one.is_running() and one.status() != psutil.STATUS_ZOMBIE]
        assert [len(own) for own in starts] == [1 if no_stop else 2] * len(machines)
        home.cli("rule", "add", "demo:old", "one copy at B", "--wait")
        copy_a_file(home, tmp_path, "after")
        home.check()
        home.client.close()
