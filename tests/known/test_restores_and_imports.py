"""Open bugs of the operator's commands."""

import asyncio
from datetime import timedelta
from unittest.mock import Mock

import pytest

from kestrel.catalogue.restoring import refilling
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.restoring import recovery
from kestrel.model.node import NodeConfig
from tests.launcher import test_after_restore, test_what_only_lost_disks_knew
from tests.launcher.test_restoring_cells import (
    GRID,
    SETTINGS,
    dataset_in,
    erase,
    finish_erasures,
    lose,
    registered,
    upload,
)
from tests.support.released import RELEASE_0_4, ReleasedCluster

pytestmark = pytest.mark.known


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k58-lost-cell-cannot-come-back-alone")
def test_a_lost_cell_is_restored_alone_to_before_the_removal_of_a_store(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID, cells=2)
    upload(cluster, tmp_path, dataset_in(cluster, 1, "set"), "file", [0, 1])
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("store", "drain", "A", "--to", "B", "--move-rules")

    def is_removed():
        cluster.advance(timedelta(days=1))  # Past the uploads' tokens.
        return cluster.cli("store", "remove", "A", check=False).returncode == 0

    cluster.wait_until(is_removed, 60, every=1)
    lose(cluster, 1)
    done = cluster.cli("restore", tmp_path / "backup", "--cell", 1, "--yes", check=False)
    assert done.returncode == 0, done.stderr


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k72-restored-cell-escapes-erasure")
def test_an_erasure_takes_its_files_in_a_cell_that_was_lost_meanwhile(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID, cells=2)
    upload(cluster, tmp_path, dataset := dataset_in(cluster, 0, "set"), "file", [0, 1])
    erase(cluster, dataset)
    cluster.cli("backup", tmp_path / "backup")
    lose(cluster, 1)
    cluster.cli("restore", tmp_path / "backup", "--cell", 1, "--yes")
    finish_erasures(cluster)
    assert registered(cluster) == set()


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="lost-cell-0-lapses-others-erasures")
def test_an_erasure_in_another_cell_outlasts_the_loss_of_cell_0(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID + '[accounts.ops]\nadmin = true\npassword = "hers"\n', cells=2)
    upload(cluster, tmp_path, dataset := dataset_in(cluster, 1, "set"), "file", [1])
    with cluster.client_as("ops", "hers") as ops:
        ops.post(f"/v1/erasures/{dataset.replace(':', '/')}")
    cluster.cli("backup", tmp_path / "backup")
    lose(cluster, 0)
    assert "erasure.lapsed" in cluster.cli("restore", tmp_path / "backup", "--cell", 0, "--yes").stderr
    cluster.cli("account", "suspend", "ops", "--undo")
    finish_erasures(cluster)
    if registered(cluster):
        assert dataset in cluster.cli("events", "--kind", "erasure.lapsed").stdout
        pytest.fail("The erasure has lapsed.")


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="cut-recovery-leaves-files-in-no-dataset")
def test_a_recovery_that_was_cut_short_gathers_its_files_at_the_repeat(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(SETTINGS, grid=GRID)
    test_what_only_lost_disks_knew.leave_only_its_path(cluster, tmp_path)
    monkeypatch.setattr(refilling, "gather", Mock(side_effect=InterruptedError))
    config = NodeConfig.from_environment(Plan.load(cluster.directory).environment(cluster.directory))
    with pytest.raises(InterruptedError):
        asyncio.run(recovery.recover(config, print))
    cluster.cli("recover")
    assert cluster.sql("SELECT FROM names WHERE name = 'newer'")
    if not cluster.sql("SELECT FROM names WHERE name ^@ 'recovered.root.'"):
        pytest.fail("The file is in no dataset.")


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="k12-recovered-file-loses-its-dataset")
def test_a_file_that_is_recovered_without_the_replaced_catalogue_is_back_in_its_dataset(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID)
    assert test_what_only_lost_disks_knew.recover_from_its_path(cluster, tmp_path)["replicas"]
    if test_after_restore.names_in(cluster, "demo:set") != ["demo:newer"]:
        pytest.fail("The file is back, and not in its dataset.")


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="second-restore-after-04-revokes-too-much")
def test_a_second_restore_takes_only_what_somebody_took_though_04_made_the_first(tmp_path):
    with ReleasedCluster(tmp_path / "cluster", commit=RELEASE_0_4) as cluster:
        cluster.cli("backup", tmp_path / "early")
        cluster.client.post("/v1/apply", {"grid": "[accounts.kept]\nadmin = true"})
        cluster.cli("backup", tmp_path / "late")
        cluster.cli("restore", tmp_path / "early", "--yes")
        cluster.upgrade()
        cluster.cli("restore", tmp_path / "late", "--yes")
        [kept] = cluster.sql("SELECT admin FROM accounts WHERE name = 'kept'")
        if not kept["admin"]:
            pytest.fail("Nobody took that right away.")
