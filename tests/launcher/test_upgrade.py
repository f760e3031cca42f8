"""`kestrel upgrade`, from the last release and to one that is made up."""

import errno
import os
import shutil
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import pytest

import kestrel
from kestrel.launcher.processes import renewal
from kestrel.launcher.processes.roster import Roster
from tests.launcher.test_callers import callers
from tests.support.cluster import Cluster
from tests.support.nodes import STEADY_ROLES
from tests.support.proxy import proxy_before
from tests.support.released import RELEASE_0_5, RELEASE_0_6, ReleasedCluster

pytestmark = pytest.mark.slow
GRID = '[stores.A]\n[stores.B]\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }'
# A release that widens `dids` also gives the new column to the functions that make such rows of a pack.
EXPAND = r"""CREATE TABLE later (); ALTER TABLE stores ADD later int; ALTER TABLE rules ADD later int;
ALTER TABLE dids ADD later int;
DO $do$ DECLARE making regprocedure; BEGIN
    FOR making IN SELECT oid FROM pg_proc WHERE prorettype = 'dids'::regtype AND prosrc ~ '''file''::did_kind' LOOP
        EXECUTE regexp_replace(pg_get_functiondef(making), '\n    FROM ', ', NULL::int FROM ');
    END LOOP;
END $do$"""
FINAL = "CREATE TABLE finalised ()"
NEXT = "99.0.0"


def pids(cluster, *roles):
    return {row["pid"] for row in cluster.processes() if row["role"] in roles}


def processes(cluster, *roles):
    """A busy machine gives a pid out again within the test. These are told apart by their start too."""
    return set(map(psutil.Process, pids(cluster, *roles)))


def releases(cluster):
    return {
        row["release"]
        for row in cluster.sql("SELECT release FROM workers WHERE seen_at > catalogue_now() - '2s'::interval")
    }


def copy_a_file(cluster, folder, name):
    (path := folder / name).write_text(name)
    cluster.client.upload(path, to="A", dataset=f"demo:of-{name}")
    cluster.client.wait(cluster.client.add_rule(f"demo:of-{name}", where="B").id, timeout=120)


@pytest.mark.parametrize("shape", [{"cells": 2}, {"ha": True}, {}], ids=["two cells", "three nodes", "eight cores"])
def test_a_running_cluster_of_0_5_is_upgraded(tmp_path, shape):
    sizes = {} if shape else {"machine.cores": 8}  # With which 0.5 has more API processes.
    with ReleasedCluster(tmp_path / "cluster", sizes, grid=GRID, commit=RELEASE_0_5, **shape) as cluster:
        (path := tmp_path / "before").write_text("before")
        cluster.cli("upload", path, "--to", "A", "--dataset", "demo:old")
        cluster.use_today()
        ours = "api", "mover", "reaper", "steward", "watchdog", "patroni", "etcd"
        servers, old = pids(cluster, "catalogue"), processes(cluster, *ours)
        with ThreadPoolExecutor(1) as thread:
            upgrading, address = thread.submit(cluster.json, "upgrade", timeout=400), urlsplit(cluster.url)
            while not wait([upgrading], 0.05).done:  # At a closed port, Rucio's client would spend all its tries.
                with socket.socket() as probe:
                    assert probe.connect_ex((address.hostname, address.port)) != errno.ECONNREFUSED
        done = upgrading.result()
        assert done["finalised"] and done["applied"]
        assert not old & processes(cluster, *ours) and releases(cluster) == {kestrel.__version__}
        assert all(entry.find() for entry in Roster.load(cluster.directory).entries.values())
        assert "ha" in shape or pids(cluster, "catalogue") == servers
        cluster.cli("rule", "add", "demo:old", "one copy at B", "--wait")
        cluster.kill(name := cluster.primary() if "ha" in shape else "catalogue")  # It is supervised again.
        cluster.wait_until(lambda: (rows := cluster.processes(name)) and rows[0]["pid"] not in servers)
        copy_a_file(cluster, tmp_path, "after")
        cluster.check()


def test_no_server_is_restarted_for_the_few_more_connections_that_0_6_lacks(tmp_path):
    with ReleasedCluster(tmp_path / "cluster", {"machine.cores": 8}, grid=GRID, commit=RELEASE_0_6, cells=2) as cluster:
        servers = pids(cluster, "catalogue")
        cluster.use_today()
        assert cluster.json("upgrade", timeout=400)["finalised"] and pids(cluster, "catalogue") == servers
        copy_a_file(cluster, tmp_path, "after")


def test_upgrades_that_are_given_at_once_take_turns(tmp_path):
    with Cluster(tmp_path / "cluster", STEADY_ROLES, grid=GRID) as cluster, ThreadPoolExecutor(2) as threads:
        before = Roster.load(cluster.directory)
        first = threads.submit(cluster.json, "upgrade", timeout=400)
        cluster.wait_until(lambda: first.done() or not Roster.load(cluster.directory).ready, every=0.002)
        before.find_supervisor().send_signal(renewal.SIGNAL)  # While it loads its code.
        assert cluster.json("upgrade", timeout=400)["finalised"] and first.result()["finalised"]
        assert Roster.load(cluster.directory).find_supervisor().pid == before.supervisor.pid


def make_next_release(folder):
    package = shutil.copytree(
        Path(kestrel.__file__).parent, folder / "next" / "kestrel", ignore=shutil.ignore_patterns("__pycache__")
    )
    (init := package / "__init__.py").write_text(init.read_text().replace(kestrel.__version__, NEXT))
    for name, script in ("9990_wider.expand.sql", EXPAND), ("9991_last.final.sql", FINAL):
        (package / "catalogue" / "migrations" / name).write_text(script)
    return package.parent


@pytest.fixture
def next_release(tmp_path):
    return {"PYTHONPATH": str(make_next_release(tmp_path))}


def test_no_call_fails_on_the_way_to_the_next_release_or_back(tmp_path, next_release):
    def is_finalised():
        return bool(cluster.sql("SELECT FROM pg_tables WHERE tablename = 'finalised'"))

    with (
        Cluster(tmp_path / "cluster", STEADY_ROLES, grid=GRID, cells=2) as cluster,
        proxy_before(cluster.directory, [cluster.url]) as url,
        callers(cluster, url) as go_on,
    ):
        later, supervisor = cluster.environment | next_release, Roster.load(cluster.directory).supervisor
        argv = [sys.executable, "-m", "kestrel", "run", "expirer"]  # As on a machine whose turn is yet to come.
        with subprocess.Popen(argv, env=cluster.environment) as straggler:
            try:
                cluster.wait_until(lambda: cluster.sql("SELECT FROM workers WHERE pid = %s", [straggler.pid], cell=0))
                done = cluster.json("upgrade", env=later, timeout=400)
                assert (done["applied"], done["older"]) == (
                    ["9990_wider.expand"],
                    [f"{kestrel.__version__} on {os.uname()[1]}"],
                )
                assert releases(cluster) == {kestrel.__version__, NEXT} and not is_finalised()
                go_on()
                cluster.json("upgrade", timeout=400)
                cluster.wait_until(lambda: releases(cluster) == {kestrel.__version__})
                copy_a_file(cluster, tmp_path, "by-the-old-release")
                assert straggler.poll() is None
            finally:
                straggler.terminate()
        done = cluster.json("upgrade", env=later, timeout=400)
        assert done["applied"] == ["9991_last.final"] and done["finalised"] and is_finalised()
        assert Roster.load(cluster.directory).supervisor == supervisor and releases(cluster) == {NEXT}
        copy_a_file(cluster, tmp_path, "by-the-new-release")
        refused = cluster.cli("upgrade", check=False)
        assert refused.returncode and "9991_last.final, from a later Kestrel" in refused.stderr
