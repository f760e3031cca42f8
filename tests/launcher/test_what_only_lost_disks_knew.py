"""No restore can know it. So the data is kept where its owner finds it, and the operator is told."""

import pytest

from tests.launcher import test_after_restore
from tests.launcher.test_after_restore import names_in
from tests.launcher.test_restoring_again import listed
from tests.launcher.test_restoring_cells import (
    GRID,
    SETTINGS,
    cells_of,
    dataset_in,
    dids,
    erase,
    finish_erasures,
    lose,
    registered,
    upload,
)

pytestmark = pytest.mark.slow


def leave_only_its_path(cluster, tmp_path):
    cluster.client.create_dataset("demo:set")
    cluster.cli("backup", tmp_path / "backup")
    test_after_restore.upload(cluster.client, tmp_path, "demo:set", "newer")
    replaced = cluster.json("restore", tmp_path / "backup", "--yes")["replaced"]
    cluster.sql(f"DROP DATABASE {replaced} WITH (FORCE)")
    cluster.cli("audit", "collect", "A")
    cluster.wait_until(lambda: cluster.sql("SELECT FROM dark_files WHERE state = 'suspected'"))


def recover_from_its_path(cluster, tmp_path):
    leave_only_its_path(cluster, tmp_path)
    return cluster.json("recover")


def test_a_file_that_only_its_path_names_is_put_in_a_dataset_of_its_own_once(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID)
    [note] = (one for one in recover_from_its_path(cluster, tmp_path)["notes"] if "which datasets" in one)
    [name] = {row["name"] for row in cluster.sql("SELECT name FROM names WHERE name ^@ 'recovered.root.'")}
    assert f"demo:{name}: 1" in note and names_in(cluster, f"demo:{name}") == ["demo:newer"]
    cluster.cli("dataset", "detach", f"demo:{name}", "demo:newer")
    cluster.cli("recover")
    assert names_in(cluster, f"demo:{name}") == []
    cluster.check()


def test_a_lost_cells_unerased_files_and_overdrawn_limits_are_listed(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID, cells=2)
    doomed = upload(cluster, tmp_path, dataset := dataset_in(cluster, 0, "set"), "doomed", [0, 1])
    far = [name for name, cell in cells_of(cluster, doomed).items() if cell == 1]
    kept = upload(cluster, tmp_path, dataset_in(cluster, 1, "other"), "kept", [1])
    erase(cluster, dataset)
    cluster.cli("backup", tmp_path / "backup")
    cluster.client.post("/v1/apply", {"grid": '[accounts.root]\nquotas = { "*" = "1TB", A = "1B" }'})
    lose(cluster, 1)
    restored = cluster.json("restore", tmp_path / "backup", "--cell", 1, "--yes")
    unerased = [row for row in listed(restored) if row[0] == "unerased file"]
    assert [row[1:3] for row in unerased] == [(did, "root") for did in dids(far)]
    assert "must erase them again" in "".join(restored["notes"])
    assert [row[1:3] for row in listed(restored) if row[0] == "overdrawn quota"] == [("A", "root")]
    erase(cluster, unerased[0][3].split()[-1])
    finish_erasures(cluster)
    assert registered(cluster) == set(kept)
