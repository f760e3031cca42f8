"""Starts of the directory's servers, on real processes."""

import asyncio
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from threading import Event

import psycopg
import pytest

from kestrel.launcher.ha.node import NODE_NAMES
from kestrel.model.errors import DataIdentifierNotFound, KestrelError
from kestrel.model.node import NodeConfig
from kestrel.runner.context import Context
from tests.launcher.test_after_restore import GRID, SETTINGS, names_in
from tests.launcher.test_restoring_cells import dataset_in
from tests.support.nodes import STEADY_ROLES, Nodes
from tests.support.released import RELEASE_0_5, ReleasedCluster

pytestmark = [pytest.mark.slow, pytest.mark.timeout(600)]
CLOSED = "SELECT FROM this_cell WHERE restored_with = '{}'"


def copy_disk(cluster, cell, snapshot):
    cluster.stop()
    subprocess.run(["cp", "-a", cluster.directory.at(cell).postgres_data("catalogue"), snapshot], check=True)
    cluster.start()


def put_back(cluster, cell, snapshot):
    """With the machine's record of commits, so that it takes the other cells to tell."""
    shutil.rmtree(cluster.dir / "commits")
    shutil.rmtree(disk := cluster.directory.at(cell).postgres_data("catalogue"))
    snapshot.rename(disk)


@pytest.mark.parametrize("cell", [0, 2], ids=["cell 0, while its machine runs", "a directory cell, and all start"])
def test_a_directory_that_is_put_back_denies_no_name_and_gives_none_out_again(start_cluster, tmp_path, cell):
    cluster = start_cluster(SETTINGS | ({"cells.directories": 1} if cell else {}), grid=GRID, cells=2)
    copy_disk(cluster, cell, snapshot := tmp_path / "snapshot")
    dataset, over = dataset_in(cluster, 1, "set"), Event()
    cluster.cli("restart", "api")  # It would remember where the name is.

    def meddle():
        while not over.wait(0.05):
            with suppress(KestrelError):
                cluster.client.post(f"/dids/{dataset.replace(':', '/')}", {"type": "DATASET"})

    def look():
        while not over.wait(0.05):
            try:
                names_in(cluster, dataset)
            except DataIdentifierNotFound:
                raise
            except KestrelError:
                continue

    with ThreadPoolExecutor(2) as threads, ExitStack() as stack:
        stack.callback(over.set)
        if cell:
            cluster.stop()
            put_back(cluster, cell, snapshot)
            callers = [threads.submit(one) for one in (meddle, look)]
            cluster.start()
        else:
            with cluster.held("cell1-catalogue"):
                with cluster.held("catalogue"):
                    put_back(cluster, cell, snapshot)
                    callers = [threads.submit(one) for one in (meddle, look)]
                # A process that has run on may remember a commit, and then needs no other cell.
                cluster.wait_until(lambda: says(cluster, f"SELECT FROM this_start WHERE awaited = 1 UNION {CLOSED}"))
        cluster.wait_until(lambda: says(cluster, CLOSED, cell))
        cluster.wait_until(lambda: says(cluster, "SELECT", 1))  # Cell 0 may have closed before cell 1 was back.
        cluster.cli("backup", tmp_path / "backup")
        cluster.cli("restore", tmp_path / "backup", "--cell", cell, "--yes", timeout=280)
    for caller in callers:
        caller.result()
    assert names_in(cluster, dataset) == []
    assert len(cluster.sql("SELECT FROM dids WHERE name = %s", [dataset.partition(":")[2]])) == 1
    with cluster.held(cluster.directory.at(cell).program("catalogue")):
        pass
    dataset_in(cluster, 1, "later")
    cluster.check()


def test_a_start_that_changes_a_setting_does_not_hide_that_cell_0_has_lost_one(start_cluster, tmp_path):
    copy_disk(cluster := start_cluster(grid="[stores.ONE]", cells=2), 0, snapshot := tmp_path / "snapshot")
    cluster.cli("deletion", "pause")
    cluster.stop()
    put_back(cluster, 0, snapshot)
    assert "--cell 0" in cluster.start(settings={"history.keep": "9d"}).stdout
    assert says(cluster, CLOSED)


def says(cluster, question, cell=0):
    with suppress(psycopg.OperationalError):
        return bool(cluster.sql(question, cell=cell))
    return False


def test_a_process_with_no_folder_does_not_answer_from_a_cell_0_from_before_the_others(start_cluster, tmp_path):
    async def connect():
        with closing(db := Context("api", NodeConfig(cluster.database_url)).db):
            await db.pool.connect()

    copy_disk(cluster := start_cluster(grid="[stores.ONE]", cells=1), 0, snapshot := tmp_path / "snapshot")
    cluster.cli("cell", "add", "--wait", timeout=280)
    asyncio.run(connect())
    with cluster.held("cell1-catalogue"):  # Or its machine would soon have closed it.
        with cluster.held("catalogue"):
            put_back(cluster, 0, snapshot)
        cluster.wait_until(lambda: says(cluster, "SELECT FROM this_cell"))
        with pytest.raises(ConnectionError, match="gone back"):
            asyncio.run(connect())
    cluster.wait_until(lambda: says(cluster, CLOSED))


def test_a_failover_waits_for_no_cell(start_cluster):
    cluster = start_cluster(STEADY_ROLES, grid=GRID, cells=2, ha=True)
    primary, *_ = (nodes := Nodes(cluster)).settle()
    cluster.wait_until(lambda: len(cluster.sql("SELECT FROM starts WHERE awaited IS NULL", cell=0)) >= 3)
    with Nodes(cluster, 1).frozen(*NODE_NAMES), nodes.down(primary), pytest.raises(DataIdentifierNotFound):
        names_in(cluster, "demo:none")


def test_the_directory_cell_of_0_5_is_vouched_for_after_the_upgrade(tmp_path):
    settings = SETTINGS | {"cells.directories": 1}
    with ReleasedCluster(tmp_path / "cluster", settings, grid=GRID, commit=RELEASE_0_5, cells=2) as cluster:
        old = dataset_in(cluster, 1, "old")
        with cluster.held("steward"):  # So the other cells take this change, in 0.5's columns, after their migration.
            cluster.sql("UPDATE stores SET max_inbound = 77", cell=0)
            assert {"max_inbound": 77} not in cluster.sql("SELECT max_inbound FROM stores", cell=1)
            cluster.stop()
        cluster.upgrade()
        assert cluster.sql("SELECT DISTINCT max_inbound FROM stores", cell=1) == [{"max_inbound": 77}]
        assert names_in(cluster, old) == names_in(cluster, dataset_in(cluster, 1, "new")) == []
        cluster.check()
