"""Restores that have no catalogue to ask what was undone or revoked since the backup."""

import shutil
import subprocess

import pytest

from kestrel.model.errors import CannotAuthenticate
from tests.launcher.test_after_restore import GRID, SETTINGS, upload
from tests.launcher.test_restoring_again import listed
from tests.support.backups import as_admin

pytestmark = pytest.mark.slow


def markers(cluster):
    return [row["marker"] for row in cluster.sql("SELECT marker FROM stores WHERE name = 'A'")]


def keys(cluster):
    return {row["id"] for row in cluster.sql("SELECT id FROM signing_keys")}


@pytest.mark.parametrize("loss", ["tables", "database", "cluster", "disk"])
def test_what_no_catalogue_can_confirm_does_not_come_back(start_cluster, tmp_path, loss):
    cluster = start_cluster(SETTINGS, grid=GRID)
    if loss == "disk":
        cluster.stop()
        subprocess.run(["cp", "-a", cluster.dir / "catalogue", tmp_path / "snapshot"], check=True)
        cluster.start()
    upload(cluster.client, tmp_path, "demo:dated-set", "dated")
    with cluster.client_as("ada", "first") as ada:
        upload(ada, tmp_path, "ada:erased-set", "erased")
        ada.post("/v1/erasures/ada/erased-set")
    dated = cluster.json("rule", "add", "demo:dated-set", "one copy at B, delete after 1 day")["id"]
    cluster.cli("backup", tmp_path / "backup")
    leaked, [former] = keys(cluster), markers(cluster)
    cluster.cli("erase", "ada:erased-set", "--undo")
    cluster.cli("rotate", "keys", "--leaked")
    cluster.client.put("/v1/password", {"username": "ada", "password": "second"})
    if loss == "tables":
        cluster.sql("DROP TABLE identities, erasures CASCADE")
    elif loss == "database":
        as_admin(cluster, "DROP DATABASE kestrel WITH (FORCE)")
    elif loss == "disk":
        cluster.stop()
        shutil.rmtree(cluster.dir / "catalogue")
        (tmp_path / "snapshot").rename(cluster.dir / "catalogue")
        cluster.start()
    else:
        old, cluster = cluster, start_cluster(SETTINGS, grid=GRID)
        for store in old.stores:
            shutil.copytree(old.store_root(store), cluster.store_root(store), dirs_exist_ok=True)
        old.stop()  # Or the restore would be a trial.
    restored = cluster.json("restore", tmp_path / "backup", "--yes")

    assert cluster.json("erase", "--list") == [] and not cluster.json("rule", "show", dated)["erases"]
    assert [row[1] for row in listed(restored) if row[0] == "erasure"] == ["ada:erased-set", "demo:dated-set"]
    assert len(cluster.json("rule", "list", "ada:erased-set", "--all")) == 1
    assert keys(cluster) and not keys(cluster) & leaked
    assert cluster.sql("SELECT name FROM accounts WHERE status = 'active'") == [{"name": "root"}]
    cluster.cli("account", "suspend", "ada", "--undo")
    with pytest.raises(CannotAuthenticate):
        cluster.client_as("ada", "first").whoami()
    assert (restored["replaced"] is None) == (loss == "database")
    assert "new password" in "".join(restored["notes"])
    (tmp_path / "after").write_text("The stores take the new key.")
    cluster.cli("upload", tmp_path / "after", "--to", "B", "--dataset", "demo:after-set")
    cluster.cli("recover")
    assert (cluster.store_root("A") / former).is_dir()
    cluster.wait_until(lambda: cluster.cli("deletion", "resume", check=False).returncode == 0)
    cluster.wait_until(lambda: not (cluster.store_root("A") / former).exists())
    [renewed] = markers(cluster)
    assert (cluster.store_root("A") / renewed).is_dir()
    if loss == "cluster":
        cluster.cli("restore", tmp_path / "backup", "--yes")
        assert markers(cluster) != [former]
    cluster.check()


def test_an_operator_may_vouch_for_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID)
    upload(cluster.client, tmp_path, "demo:set", "doomed")
    cluster.client.post("/v1/erasures/demo/set")
    cluster.cli("backup", tmp_path / "backup")
    cluster.sql("DROP TABLE identities, erasures CASCADE")
    root, unreadable = cluster.json("restore", tmp_path / "backup", "--yes", "--trust-backup")["notes"]
    assert "new password" in root and "cannot be read" in unreadable
    assert [one["did"] for one in cluster.json("erase", "--list")] == ["demo:set"]
    assert cluster.client_as("ada", "first").whoami() == "ada"
