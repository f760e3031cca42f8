"""`kestrel cell add` on one machine."""

import asyncio
import subprocess
import sys
from contextlib import ExitStack, contextmanager, suppress

import psycopg
import pytest

from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha.consensus import Consensus, Unanswered
from kestrel.launcher.ha.node import NODE_NAMES
from kestrel.launcher.planning import local
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.roster import Roster, kill, wait_until_gone
from kestrel.launcher.restoring.restoring_cells import Fellowship
from tests.support.cluster import Cluster
from tests.support.released import RELEASE_0_3, ReleasedCluster
from tests.support.traffic import GRID, Traffic


def births(cluster):
    return [one["births"] for one in cluster.json("cell", "list")]


@contextmanager
def unable_to_start(cluster, program):
    cluster.directory.holds.mkdir(exist_ok=True)
    (hold := cluster.directory.holds / program).touch()
    yield
    hold.unlink(missing_ok=True)


@contextmanager
def locked_table(cluster, table):
    with unable_to_start(cluster, "cell1-catalogue"):
        cluster.cli("cell", "add")
        cluster.wait_until(lambda: cluster.log("catalogue").count("ready to accept connections") == 2)
        connection = psycopg.connect(cluster.database_url)
        connection.execute(f"LOCK {table} IN SHARE MODE")
    with connection:
        yield


@contextmanager
def locked_in_new_cell(cluster, table):
    """Holding a daemon would not do, since nobody waits for one that the operator has stopped."""
    with locked_table(cluster, "cells"):
        wait_for_step(cluster, "grid")
        connection = psycopg.connect(cluster.url_of(1))
        cluster.wait_until(lambda: connection.execute("SELECT FROM pg_tables WHERE tablename = %s", [table]).rowcount)
        connection.execute(f"LOCK {table} IN SHARE MODE")
    with connection:
        yield


def wait_for_step(cluster, words):
    cluster.wait_until(lambda: words in Roster.load(cluster.directory).cells.get(1, ""), 120)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("step", "obstacle", "name"),
    [
        ("PostgreSQL", unable_to_start, "cell1-catalogue"),
        ("restart", unable_to_start, "catalogue"),
        ("grid", locked_table, "cells"),
        ("daemons", locked_in_new_cell, "workers"),
    ],
)
def test_a_supervisor_that_is_killed_at_any_step_finishes_the_cell_at_its_next_start(
    start_cluster, step, obstacle, name
):
    cluster = start_cluster(grid=GRID, cells=1)
    with obstacle(cluster, name):
        if obstacle is unable_to_start:
            cluster.cli("cell", "add")
        wait_for_step(cluster, step)
        if step == "daemons":
            assert births(cluster) == ["open", "not yet"]
        kill_supervisor(cluster)
    cluster.start()
    cluster.wait_until(lambda: births(cluster) == ["open", "open"], 120, every=0.5)


@pytest.mark.slow
def test_the_first_cell_gets_its_steward_with_the_second_cell(start_cluster):
    cluster = start_cluster(grid=GRID, cells=1)
    cluster.cli("cell", "add", "--wait", timeout=280)
    cluster.wait_until(lambda: cluster.sql("SELECT FROM workers WHERE role = 'steward'", cell=0), every=0.5)


def test_a_program_that_a_killed_supervisor_had_not_yet_listed_is_ended_too(start_cluster):
    cluster = start_cluster(grid=GRID, cells=1)
    kill_supervisor(cluster)
    roster = Roster.load(cluster.directory)
    program = roster.entries.pop("auditor-1").find()
    roster.save(cluster.directory)
    try:
        cluster.cli("down")
        assert wait_until_gone([program], 0)
    finally:
        kill(program)


def kill_supervisor(cluster):
    (supervisor := Roster.load(cluster.directory).find_supervisor()).kill()
    wait_until_gone([supervisor])


@pytest.mark.slow
@pytest.mark.timeout(600)
@pytest.mark.parametrize("victim", ["founder", "machine"])
def test_a_founding_that_is_cut_short_begins_again(start_cluster, victim):
    cluster = start_cluster(grid=GRID, ha=True, cells=1)
    with ExitStack() as holds:
        for name in NODE_NAMES:
            holds.enter_context(unable_to_start(cluster, f"cell1-{name}-patroni"))
        cluster.cli("cell", "add")
        founder = Plan.load(cluster.directory).groups(cluster.directory)[1].nodes[NODE_NAMES[0]]
        cluster.wait_until(lambda: asyncio.run(claim_founding(founder)))
        if victim == "founder":  # It had begun its disk, and the others never stopped.
            founder.data.mkdir()
            (founder.data / "PG_VERSION").touch()
            (cluster.directory.holds / f"cell1-{founder.name}-patroni").unlink()
            cluster.wait_until(lambda: cluster.processes(f"cell1-{founder.name}"), 120, every=0.5)
    cluster.wait_until(lambda: Roster.load(cluster.directory).cells.get(1) == "", 400)


async def claim_founding(node):
    """As a Patroni leaves etcd if it dies while founding."""
    with suppress(Unanswered):
        async with node.session() as session:
            for name in NODE_NAMES:
                await Consensus(session, node.group).note(f"founders/{name}", b"yes")
            return await Consensus(session, node.group).note("initialize", b"")


@pytest.mark.slow
def test_a_new_cell_that_cannot_start_holds_up_no_start(start_cluster):
    cluster = start_cluster(grid=GRID, cells=1)
    (obstacle := cluster.directory.at(1).home / "catalogue").parent.mkdir(parents=True)
    obstacle.touch()
    cluster.cli("cell", "add")
    cluster.stop()
    cluster.start()
    assert births(cluster) == ["open"]
    obstacle.unlink()
    cluster.wait_until(lambda: births(cluster) == ["open", "open"], 120, every=0.5)


@pytest.mark.slow
def test_a_killed_command_is_repeated_for_the_same_cell_which_stays_as_it_is_left(start_cluster):
    cluster = start_cluster(grid=GRID, cells=1)
    argv = [sys.executable, "-m", "kestrel", "cell", "add", "--wait"]
    with unable_to_start(cluster, "cell1-catalogue"), subprocess.Popen(argv, env=cluster.environment) as command:
        try:
            wait_for_step(cluster, "PostgreSQL")
            assert "is at work" in cluster.cli("cell", "add", check=False).stderr
        finally:
            command.kill()
    cluster.wait_until(lambda: births(cluster) == ["open", "open"])
    assert cluster.json("cell", "add", "--wait") == {"name": "1", "ready": True}
    cluster.cli("cell", "close", 1)
    cluster.stop()
    assert "is not running" in cluster.cli("cell", "add", check=False).stderr
    assert "Use: kestrel cell add" in cluster.cli("up", "--cells=3", check=False).stderr
    assert "made with 0" in cluster.cli("up", "--set=cells.directories=1", check=False).stderr
    cluster.start()
    assert births(cluster) == ["open", "closed"]


@pytest.mark.slow
@pytest.mark.timeout(600)
@pytest.mark.parametrize("ha", [False, True], ids=["single", "replicated"])
def test_an_upgraded_cluster_gains_a_cell_under_load(tmp_path, ha):
    with ReleasedCluster(tmp_path / "cluster", {}, grid=GRID, commit=RELEASE_0_3, ha=ha) as cluster:
        (old := tmp_path / "old").write_text("From before there were cells.")
        cluster.cli("upload", old, "--to", "A", "--dataset", "demo:both")
        assert "lacks the migration" in Cluster(cluster.dir).cli("cell", "add", check=False).stderr
        cluster.upgrade()
        with Traffic(cluster.directory.client_config, list(map(cluster.store_root, "AB")), tmp_path) as traffic:
            cluster.cli("cell", "add", "--wait", timeout=400)
            traffic.wait_for_more()
        (new := tmp_path / "new").write_text("Born in the new cell.")
        cluster.cli("upload", new, "--to", "A", "--dataset", "demo:both")
        cluster.cli("rule", "add", "demo:both", "one copy at B", "--wait")
        assert {old.read_bytes(), new.read_bytes()} <= {file.read_bytes() for file in cluster.store_files("B")}
        assert cluster.sql("SELECT FROM dids WHERE name = 'new'", cell=1)
        counts = cluster.sql("SELECT count(*) AS files FROM dids WHERE kind = 'file' AND state = 'registered'")
        assert [one["files"] for one in cluster.json("cell", "list")] == [one["files"] for one in counts]
        assert [row["restarts"] for row in cluster.processes("catalogue") if not row["cell"]] == [1] * (3 if ha else 1)
        cluster.check()


@pytest.mark.slow
def test_no_restore_overtakes_the_restart_for_a_second_cell(start_cluster):
    cluster = start_cluster(grid=GRID)
    local.add_cell(plan := Plan.load(cluster.directory))
    with pytest.raises(LaunchError, match="cell 0 has yet to restart"):
        asyncio.run(Fellowship(plan.groups(cluster.directory), ()).look())
