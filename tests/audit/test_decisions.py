"""The commands by which an operator answers what an audit cannot decide."""

import os
import shutil

CLUSTER = {"settings": {"audit.grace": "1s", "audit.every": "1s"}}


def audit_of(cluster, store):
    return cluster.client.get("/v1/audit", store=store)[0]


def test_held_dark_files_go_only_once_approved(cluster):
    (stray := cluster.store_root("LYON_DISK") / "stray").write_text("from before the store was added")
    os.utime(stray, (0, 0))
    cluster.wait_until(lambda: audit_of(cluster, "LYON_DISK")["dark"] == {"held": 1})

    assert "--yes" in cluster.cli("audit", "approve", "LYON_DISK", input="", check=False).stderr
    assert stray.exists()
    assert cluster.json("audit", "approve", "LYON_DISK", "--yes")["approved"] == 1
    cluster.wait_until(lambda: audit_of(cluster, "LYON_DISK")["dark"] == {"deleted": 1})
    assert not stray.exists()


def test_an_emptied_store_is_filled_again_only_once_accepted(cluster, tmp_path):
    (file := tmp_path / "wiped").write_text("physics")
    cluster.client.upload([file], to="GENEVA_DISK", dataset="demo:wiped-set")
    cluster.cli("rule", "add", "demo:wiped-set", "--where", "TOKYO_DISK", "--wait")
    cluster.wait_until(lambda: not cluster.sql("SELECT 1 FROM stores WHERE marker IS NULL"))
    for folder in cluster.store_root("TOKYO_DISK").iterdir():
        shutil.rmtree(folder)

    cluster.wait_until(lambda: "audit accept TOKYO_DISK" in "".join(audit_of(cluster, "TOKYO_DISK")["waiting"]))
    assert audit_of(cluster, "TOKYO_DISK")["losses"] == {}
    cluster.cli("audit", "accept", "TOKYO_DISK", "--yes")
    cluster.wait_until(lambda: audit_of(cluster, "TOKYO_DISK")["losses"] == {"repaired": 1})
    assert [path.read_text() for path in cluster.store_files("TOKYO_DISK")] == ["physics"]
    cluster.check()
