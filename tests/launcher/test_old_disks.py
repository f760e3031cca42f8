"""A lone server that Kestrel runs comes back on an old disk, or on its own."""

import shutil
import subprocess
from itertools import count

import pytest

from kestrel.model.errors import CannotAuthenticate
from tests.launcher.test_restoring_cells import dataset_in
from tests.launcher.test_vouched_starts import CLOSED, says

pytestmark = [pytest.mark.slow, pytest.mark.timeout(600)]
GRID = """
[stores.A]
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
[accounts.mei]
password = "hers"
"""
DOUBT = "SELECT FROM settings WHERE key = 'deletion.doubt'"


def copy_disk(cluster, cell, snapshot):
    """It kills the server, which must not be taken for going back."""
    with cluster.held(cluster.directory.at(cell).program("catalogue")):
        subprocess.run(["cp", "-a", cluster.directory.at(cell).postgres_data("catalogue"), snapshot], check=True)
    cluster.wait_until(lambda: says(cluster, "SELECT FROM this_cell", cell))


def swap_disks(cluster, cell, other):
    (disk := cluster.directory.at(cell).postgres_data("catalogue")).rename(aside := other.with_name("aside"))
    shutil.move(other, disk)
    aside.rename(other)


def test_one_that_lacks_a_commit_deletes_nothing_and_lets_only_a_new_root_password_in(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID, cells=1)
    (mei := cluster.client_as("mei", "hers")).whoami()
    former = cluster.profile.password
    copy_disk(cluster, 0, other := tmp_path / "other")
    cluster.client.post("/dids/demo/set", {"type": "DATASET"})
    assert not says(cluster, DOUBT)

    with cluster.held("catalogue"):
        swap_disks(cluster, 0, other)
    cluster.wait_until(lambda: says(cluster, f"{DOUBT} AND value = 'behind'"))
    for client in mei, cluster.client_as("mei", "hers"), cluster.client_as("root", former):
        with pytest.raises(CannotAuthenticate, match="restore --in-place"):
            client.whoami()
    cluster.cli("rotate", "root-password")
    assert cluster.json("deletion", "status")["paused"]

    cluster.cli("restore", "--in-place", "--yes", "--trust-backup")
    cluster.stop()
    cluster.start()
    assert not says(cluster, DOUBT)
    mei.whoami()


def test_a_cell_that_lacks_only_its_part_of_a_crossing_is_closed_until_it_is_restored(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID, cells=3)
    for number in count():
        cluster.client.post(f"/dids/demo/all{number}", {"type": "CONTAINER"})
        if cluster.sql("SELECT FROM dids WHERE name = %s", [f"all{number}"], cell=2):
            break
    scope, name = dataset_in(cluster, 1, "set").split(":")
    cluster.client.post(f"/dids/demo/all{number}/dids", {"dids": [{"scope": scope, "name": name}]})
    copy_disk(cluster, 1, other := tmp_path / "other")
    cluster.cli("rule", "add", f"demo:all{number}", "one copy at A")
    assert not says(cluster, CLOSED, 1)

    cluster.stop()
    swap_disks(cluster, 1, other)
    cluster.start()
    assert [says(cluster, CLOSED, cell) for cell in range(3)] == [False, True, False]
    assert "restore FOLDER --cell 1" in " ".join(cluster.cli("status").stdout.split())
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("restore", tmp_path / "backup", "--cell", 1, "--yes", timeout=280)
    cluster.check()
