"""Uploads and a drain that a release had begun are finished by today's code, from its folder or its backups."""

import os
import shutil
import time

import pytest

from tests.scenarios.test_payers import finish, put, start
from tests.support.backups import wait_until_backed_up
from tests.support.released import FORMATS, RELEASES, SINCE_0_3, SINCE_0_4, ReleasedCluster
from tests.support.stored import rglob_at

GRID = """
[stores.HOME]
[stores.UNSYNCED]
settling = "30s"
[stores.OLD]
[stores.NEW]
[stores.OTHER]
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
"""
SETTINGS = {"upload.keep": "0s", "deletion.token_life": "3s"}
UPLOADS = ("open", "unclaimed", "abandoned", "settling")
LISTED = "SELECT FROM replicas r JOIN dids ON id = file WHERE name = %s AND r.state = 'available'"
DRAINED = ("reworded", "doubled", "unwanted")


class Unfinished:
    """The one file of each dataset in UPLOADS and DRAINED is in the state that the name says."""

    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.tickets = cluster, folder, {}
        self.contents = {name: os.urandom(1000) for name in (*UPLOADS, *DRAINED)}
        for name, content in self.contents.items():
            (folder / f"{name}.dat").write_bytes(content)

    def begin(self, backup=None):
        """Leaves the cluster stopped, with the store OLD down."""
        cluster = self.cluster
        if cluster.commit in SINCE_0_4:  # Or no upload would be left settling.
            cluster.cli("settings", "set", "upload.guard_stores=")
        self._begin_drain()
        for name in UPLOADS:
            cluster.client.create_dataset(f"demo:{name}")
            cluster.client.add_rule(f"demo:{name}", where="UNSYNCED" if name == "settling" else "HOME")
        self.rules = {rule.id for rule in cluster.client.rules(account="root")}
        self._begin_upload("open")
        put(cluster, self._begin_upload("settling", "UNSYNCED"), self.contents["settling"])
        # Earlier releases listed an upload at once.
        expected = "pending" if cluster.commit in SINCE_0_3 else "available"
        assert finish(cluster.client, self.tickets["settling"]) == expected
        if cluster.commit in SINCE_0_3:
            cluster.wait_until(lambda: cluster.sql("SELECT FROM replicas WHERE state = 'archiving'"))
        with cluster.held("verifier"):
            put(cluster, self._begin_upload("unclaimed"), self.contents["unclaimed"])
            cluster.cli("settings", "set", "upload.window=20s")
            put(cluster, self._begin_upload("abandoned"), self.contents["abandoned"])
            cluster.cli("settings", "set", "upload.window=1h")
            assert len(cluster.sql("SELECT FROM replicas WHERE state = 'uploading'")) == 3
            if backup:
                backup()
            cluster.stop()

    def _begin_upload(self, name, store="HOME"):
        self.tickets[name] = start(self.cluster.client, f"demo:{name}.dat", self.contents[name], store)
        self.cluster.client.attach(f"demo:{name}", [f"demo:{name}.dat"])
        return self.tickets[name]

    def _begin_drain(self):
        cluster = self.cluster
        for name in DRAINED:
            options = ["--to", "OLD", "--dataset", f"demo:{name}", *["--no-rule"] * (name == "unwanted")]
            cluster.cli("upload", self.folder / f"{name}.dat", *options)
        cluster.cli("rule", "add", "demo:doubled", "one copy at OTHER", "--wait")
        cluster.fault("OLD", "down")
        cluster.cli("store", "drain", "OLD", "--to", "NEW|OTHER", "--move-rules")
        if cluster.commit in SINCE_0_4:
            cluster.wait_until(lambda: cluster.json("rule", "list", "demo:reworded")[0]["heirs"])
        else:
            cluster.wait_until(lambda: "NEW" in cluster.cli("rule", "list", "demo:reworded").stdout)
        cluster.wait_until(lambda: cluster.sql("SELECT FROM tasks WHERE job = 'copy' AND attempts > 0"))

    def assert_finished_by(self, cluster):
        client = cluster.client
        cluster.check()
        cluster.fault("OLD", "ok")
        if cluster is not self.cluster:  # Its URL leads to the cluster that is gone.
            self.tickets["open"] = start(client, "demo:open.dat", self.contents["open"])
        put(cluster, self.tickets["open"], self.contents["open"])
        for name in ("open", "unclaimed", "settling"):
            if self.tickets[name]["attempt"].count("-") == 1:  # No client that is served has an id of that form.
                cluster.wait_until(lambda name=name: cluster.sql(LISTED, [f"{name}.dat"]), 120, every=0.5)
                continue
            cluster.wait_until(lambda name=name: finish(client, self.tickets[name]) != "pending", 120, every=0.5)
            assert finish(client, self.tickets[name]) == "available", name
        assert {rule.id for rule in client.rules(account="root")} == self.rules
        for rule in self.rules:
            assert client.wait(rule, timeout=120).state == "OK"
        cluster.cli("store", "drain", "OLD", "--status", "--wait", timeout=200)
        assert not list(cluster.store_root("OLD").rglob("*.dat*"))
        cluster.cli("store", "remove", "OLD")
        if self.cluster.commit in SINCE_0_3:  # Earlier drains let the two rules share a copy.
            assert all(rglob_at(cluster.store_root(store), "doubled.dat*") for store in ("NEW", "OTHER"))
        for name, content in self.contents.items():
            client.download(f"demo:{name}", to=self.folder / "back")
            assert [path.read_bytes() for path in (self.folder / "back").rglob(f"{name}.dat")] == [content]
        assert [one["did"] for one in cluster.json("held", "files")] == ["demo:unwanted.dat"]
        cluster.check()


def restore(cluster, backup, *, deaf_one_has_stopped=False):
    cluster.cli("restore", backup, "--yes", "--trust-backup")
    if deaf_one_has_stopped:
        cluster.cli("settings", "set", "deletion.former_api=")
    deadline = time.monotonic() + 120
    while (resumed := cluster.cli("deletion", "resume", check=False)).returncode:
        assert time.monotonic() < deadline, resumed.stderr
        time.sleep(2)


@pytest.mark.timeout(600)
@pytest.mark.parametrize("ha", [False, pytest.param(True, marks=pytest.mark.slow)], ids=["plain", "replicated"])
@pytest.mark.parametrize("commit", RELEASES)
def test_after_an_upgrade(commit, ha, tmp_path):
    with ReleasedCluster(tmp_path / "cluster", SETTINGS, grid=GRID, commit=commit, ha=ha) as cluster:
        (work := Unfinished(cluster, tmp_path)).begin()
        cluster.upgrade()
        work.assert_finished_by(cluster)


@pytest.mark.timeout(600)
@pytest.mark.parametrize("commit", RELEASES)
def test_after_its_dump_is_restored_into_a_new_cluster(commit, start_cluster, tmp_path):
    with ReleasedCluster(tmp_path / "cluster", SETTINGS, grid=GRID, commit=commit) as old:
        (work := Unfinished(old, tmp_path)).begin(lambda: old.cli("backup", tmp_path / "backup"))
        cluster = start_cluster(SETTINGS, grid=GRID)
        for store in cluster.stores:
            shutil.copytree(old.directory.store_root(store), cluster.store_root(store), dirs_exist_ok=True)
    restore(cluster, tmp_path / "backup", deaf_one_has_stopped=commit in RELEASES[:3])
    work.assert_finished_by(cluster)


@pytest.mark.slow
@pytest.mark.timeout(600)
@pytest.mark.parametrize(("commit", "cells"), FORMATS[1:])
def test_after_its_continuous_backup_is_restored(commit, cells, tmp_path):
    settings = SETTINGS | {"backup.to": tmp_path / "backup"}
    with ReleasedCluster(tmp_path / "cluster", settings, grid=GRID, commit=commit, cells=cells) as cluster:
        (work := Unfinished(cluster, tmp_path)).begin(lambda: wait_until_backed_up(cluster))
        shutil.copytree(tmp_path / "backup", tmp_path / "untouched")
        cluster.upgrade()
        restore(cluster, tmp_path / "untouched")
        work.assert_finished_by(cluster)
