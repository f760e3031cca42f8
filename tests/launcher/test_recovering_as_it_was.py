"""`kestrel recover` brings files back as they were, whatever has become of their stores and datasets."""

import pytest

from tests.launcher.test_after_restore import GRID, SETTINGS, names_in, upload
from tests.support.stored import rglob_at

pytestmark = pytest.mark.slow

KEPT = """SELECT s.name, keep_until IS NOT NULL AS kept FROM replicas r JOIN stores s ON s.id = store
    JOIN dids d ON d.id = file WHERE d.name = 'newer' AND r.state = 'available'"""


def test_no_closing_shuts_files_out_and_a_spare_copy_stays_free(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS | {"upload.keep": "7d"}, grid=f"[stores.C]{GRID}")

    def kept():
        return {row["name"]: row["kept"] for row in cluster.sql(KEPT)}

    upload(cluster.client, tmp_path, "demo:run", "older")
    cluster.cli("deletion", "pause")
    cluster.cli("backup", tmp_path / "backup")
    upload(cluster.client, tmp_path, "demo:run", "newer")
    rules = [cluster.json("rule", "add", "demo:newer", f"one copy at {store}")["id"] for store in "BC"]
    cluster.wait_until(lambda: len(kept()) == 3)
    cluster.cli("rule", "remove", rules[0])
    cluster.wait_until(lambda: not cluster.sql("SELECT FROM locks JOIN stores s ON s.id = store WHERE name = 'B'"))
    cluster.cli("dataset", "close", "demo:run")
    cluster.cli("restore", tmp_path / "backup", "--yes")
    cluster.cli("dataset", "close", "demo:run")
    cluster.cli("recover")
    assert names_in(cluster, "demo:run") == ["demo:newer", "demo:older"]
    cluster.wait_until(lambda: not kept()["A"])  # The dataset's rule takes that copy over.
    assert kept() == {"A": False, "B": False, "C": True}
    cluster.check()


def test_a_store_that_is_gone_costs_only_the_files_that_no_other_has(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS | {"upload.keep": "7d", "upload.guard_stores": ""}, grid=GRID)
    upload(cluster.client, tmp_path, "demo:old", "moved")
    cluster.cli("backup", tmp_path / "backup")
    (tmp_path / "grid.toml").write_text(f"[stores.LATER]{GRID}")
    cluster.stop()
    cluster.start("--grid", tmp_path / "grid.toml")
    upload(cluster.client, tmp_path, "demo:run", "copied", "alone", to="LATER")
    cluster.cli("rule", "add", "demo:copied", "one copy at A", "--wait")
    cluster.cli("rule", "add", "demo:moved", "one copy at LATER", "--wait")
    cluster.cli("restore", tmp_path / "backup", "--yes")
    [listed] = rglob_at((cluster.store_root("A") / "demo"), "moved.*")
    listed.unlink()
    done = cluster.cli("recover", check=False)
    said = done.stdout + done.stderr
    assert done.returncode and "demo:alone at LATER" in said and "demo:copied" not in said
    assert "demo:moved at LATER" in said
    assert names_in(cluster, "demo:run") == ["demo:copied"]


def test_the_newer_files_of_an_account_that_was_removed_come_back(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID)
    with cluster.client_as("ada", "first") as ada:
        upload(ada, tmp_path, "ada:run", "older")
    cluster.client.delete("/accounts/ada")
    cluster.cli("backup", tmp_path / "backup")
    upload(cluster.client, tmp_path, "ada:run", "newer")
    cluster.cli("restore", tmp_path / "backup", "--yes")
    cluster.cli("recover")
    assert names_in(cluster, "ada:run") == ["ada:newer", "ada:older"]
    cluster.check()
