"""A cluster, and one that was restored from its backup, both running over the same stores."""

import shutil

import pytest

from kestrel.model.errors import UnsupportedOperation
from tests.launcher.test_after_restore import GRID, SETTINGS, on_disk, upload

pytestmark = pytest.mark.slow


def folders(cluster):
    return {path for store in cluster.stores for path in cluster.store_root(store).glob(".kestrel-????????????????*")}


def erase(cluster, dataset):
    cluster.cli("erase", dataset, "--yes")


def over_the_stores_of(old, new):
    new.stop()
    for store in new.stores:
        shutil.rmtree(root := new.directory.store_root(store))
        root.symlink_to(old.store_root(store))
    new.start()
    return new


def test_a_trial_leaves_the_stores_to_the_old_cluster_and_a_successor_takes_them_all(start_cluster, tmp_path):
    settings = SETTINGS | {"erasure.window": "1s", "upload.guard_stores": "A|B"}
    old, new = (start_cluster(settings, grid=GRID) for _ in range(2))
    old.cli("store", "set", "B", "--no-delete")
    for name, store in (("early", "A"), ("closed", "B")):
        upload(old.client, tmp_path, f"demo:{name}-set", name, to=store)
    old.cli("backup", tmp_path / "backup")
    old.cli("store", "set", "B", "--delete")
    (tmp_path / "grid.toml").write_text(f"[stores.LATER]{GRID}")
    old.stop()
    old.start("--grid", tmp_path / "grid.toml")
    upload(old.client, tmp_path, "demo:later-set", "later", to="LATER")
    over_the_stores_of(old, new)
    before = folders(old)

    new.cli("restore", tmp_path / "backup", "--yes")
    new.cli("recover")
    new.wait_until(lambda: not new.json("deletion", "status")["resume_after"])
    assert "takes the stores" in new.cli("status", check=False).stdout
    with pytest.raises(UnsupportedOperation, match="This restore is a trial"):
        upload(new.client, tmp_path, "demo:trial-set", "trial")
    new.cli("backup", tmp_path / "of-the-trial")
    new.cli("restore", tmp_path / "of-the-trial", "--yes")  # That does not end it.
    new.wait_until(lambda: not new.json("deletion", "status")["resume_after"])
    new.cli("audit", "accept", "A", "--yes")
    assert new.cli("upload", tmp_path / "grid.toml", "--to", "A", "--dataset", "demo:x", check=False).returncode
    upload(old.client, tmp_path, "demo:during-set", "during")
    erase(old, "demo:during-set")
    old.wait_until(lambda: not on_disk(old, "during"))
    assert folders(old) == before

    new.cli("deletion", "resume")
    new.wait_until(lambda: not new.sql("SELECT FROM stores WHERE former_markers <> '{}'"))
    for name in ("closed", "later"):
        erase(old, f"demo:{name}-set")
    old.wait_until(lambda: old.json("deletion", "status")["paused"] or not on_disk(old, "later"))
    assert (on_disk(old, "closed"), on_disk(old, "later")) == (["B"], ["LATER"])
    assert "has claimed the stores" in old.cli("events", "--kind", "deletion.paused").stdout
    erase(new, "demo:early-set")
    new.wait_until(lambda: not on_disk(new, "early"))
    assert not new.json("deletion", "status")["paused"]
    new.check()

    new.stop()  # As if it had been a trial, and resumed by mistake.
    for store in new.stores:
        old.cli("audit", "accept", store, "--yes")
    for notice in (path for path in folders(old) if path.name.endswith("-replaced")):
        notice.rmdir()
    old.cli("deletion", "resume")
    old.wait_until(lambda: not on_disk(old, "later"))
    upload(old.client, tmp_path, "demo:again-set", "again")


def test_the_old_cluster_stops_deleting_before_its_successor_confirms_an_upload(start_cluster, tmp_path):
    settings = SETTINGS | {"erasure.window": "1s", "upload.guard_stores": "A|B"}
    old, new = (start_cluster(settings, grid=GRID) for _ in range(2))
    upload(old.client, tmp_path, "demo:early-set", "early")
    old.cli("backup", tmp_path / "backup")
    old.stop()
    before = folders(old)
    over_the_stores_of(old, new).cli("restore", tmp_path / "backup", "--yes")
    upload(new.client, tmp_path, "demo:new-set", "new")
    assert any(path.name.endswith("-replaced") for path in folders(old)) and before < folders(old)
    old.start()
    erase(old, "demo:early-set")
    old.wait_until(lambda: old.json("deletion", "status")["paused"])
    assert "A" in on_disk(old, "early")


def test_a_backup_is_restored_again_after_its_stores_were_claimed(start_cluster, tmp_path):
    settings = SETTINGS | {"erasure.window": "1s", "upload.guard_stores": "A|B"}
    old = start_cluster(settings, grid=GRID)
    for name in ("first", "second", "third"):
        upload(old.client, tmp_path, f"demo:{name}-set", name)
    old.cli("backup", tmp_path / "backup")
    old.stop()

    def restore_and_resume(cluster):
        cluster.cli("restore", tmp_path / "backup", "--yes")
        cluster.wait_until(lambda: not cluster.json("deletion", "status")["resume_after"])
        cluster.cli("deletion", "resume")

    def deletes(cluster, name):
        cluster.wait_until(lambda: not cluster.sql("SELECT FROM stores WHERE former_markers <> '{}'"))
        erase(cluster, f"demo:{name}-set")
        cluster.wait_until(lambda: not on_disk(cluster, name))
        assert not cluster.json("deletion", "status")["paused"]

    restore_and_resume(new := over_the_stores_of(old, start_cluster(settings, grid=GRID)))
    deletes(new, "first")
    restore_and_resume(new)  # The notices are its own.
    deletes(new, "second")
    new.stop()

    restore_and_resume(last := over_the_stores_of(old, start_cluster(settings, grid=GRID)))
    erase(last, "demo:third-set")
    last.wait_until(lambda: last.json("deletion", "status")["paused"])
    assert on_disk(last, "third") == ["A"]
    for store in last.stores:
        last.cli("audit", "accept", store, "--yes")
    last.cli("deletion", "resume")
    last.wait_until(lambda: not on_disk(last, "third"))
    assert not last.json("deletion", "status")["paused"]
