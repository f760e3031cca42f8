"""`backup.to`, and `kestrel restore` from what it writes."""

import os
import shutil
import subprocess
import sys
from datetime import timedelta
from pathlib import Path

import psutil
import pytest

from kestrel.launcher.archive.folder import series_in
from kestrel.launcher.processes.roster import Roster, find_postmaster, wait_until_gone
from kestrel.model.errors import CannotAuthenticate
from tests.launcher.test_full_disk import full, on_small_disks
from tests.support.backups import Ledger, as_admin, backup_problems, now, wait_until_backed_up, write_wal
from tests.support.traffic import GRID

pytestmark = pytest.mark.slow


def upload(cluster, folder, name):
    (folder / name).write_bytes(content := os.urandom(1000))
    cluster.client.upload([folder / name], to="A", dataset=f"demo:{name}-set")
    return content


@pytest.fixture
def backed_up(start_cluster):
    """`kestrel up` waits only so long for the first cut."""

    def start(settings, grid=GRID):
        wait_until_backed_up(cluster := start_cluster(settings, grid=grid))
        return cluster

    return start


def files(cluster):
    return {row["name"] for row in cluster.sql("SELECT name FROM dids WHERE kind = 'file'")}


def test_a_restore_goes_to_the_chosen_moment_and_newer_files_come_back(backed_up, tmp_path):
    folder = tmp_path / "it's a $folder, 100%f"
    cluster = backed_up({"backup.to": folder, "deletion.token_life": "1s"})
    upload(cluster, tmp_path, "older")
    moment = now(cluster)
    content = upload(cluster, tmp_path, "newer")
    stored = cluster.store_files("A")

    for to, refusal in [(moment - timedelta(hours=1), "It holds 2"), (moment + timedelta(hours=1), "in the future")]:
        assert refusal in cluster.cli("restore", folder, "--to", to.isoformat(), "--yes", check=False).stderr
    assert "with a zone" in cluster.cli("restore", folder, "--to", "noon", "--yes", check=False).stderr
    restored = cluster.json("restore", folder, "--to", moment.isoformat(), "--yes")
    assert files(cluster) == {"older"} and restored["lost"] == {"dataset": 1, "file": 1, "rule": 1}
    assert cluster.client.get("/v1/deletion")["paused"]

    cluster.cli("recover")
    cluster.client.download("demo:newer-set", to=tmp_path / "back")
    assert [path.read_bytes() for path in (tmp_path / "back").rglob("newer")] == [content]
    assert cluster.store_files("A") == stored

    upload(cluster, tmp_path, "last")  # The backup goes on across a restore, and the latest moment is the present.
    assert cluster.json("restore", folder, "--yes")["lost"] == {}
    assert files(cluster) == {"older", "newer", "last"} and folder.stat().st_mode & 0o077 == 0
    cluster.check()


def test_a_new_cluster_takes_over_a_dead_ones_folder_and_revives_nothing(backed_up, start_cluster, tmp_path):
    settings = {"backup.to": (folder := tmp_path / "backup")}
    old = backed_up(settings, grid=GRID + '[accounts.mei]\npassword = "first"')
    upload(old, tmp_path, "spared")
    old.cli("erase", "demo:spared-set", "--yes")
    moment = now(old)
    old.cli("erase", "demo:spared-set", "--undo")
    old.cli("account", "suspend", "mei")
    upload(old, tmp_path, "newer")
    wait_until_backed_up(old)
    old.stop()

    new = start_cluster(settings, grid=GRID)
    new.wait_until(lambda: "another cluster" in backup_problems(new))
    assert len(series_in(folder)) == 1
    restored = new.json("restore", folder, "--to", moment.isoformat(), "--yes", "--trust-backup")
    assert files(new) == {"spared"} and restored["lost"]["file"] == 1
    assert new.json("erase", "--list") == []
    with pytest.raises(CannotAuthenticate):
        new.client_as("mei", "first").whoami()
    wait_until_backed_up(new)
    assert [series.number for series in series_in(folder)] == [1, 2]
    new.check()


def test_a_disk_that_was_put_back_does_not_spoil_the_backup(backed_up, tmp_path):
    cluster = backed_up({"backup.to": (folder := tmp_path / "backup")})
    cluster.stop()
    subprocess.run(["cp", "-a", cluster.dir / "catalogue", tmp_path / "snapshot"], check=True)
    cluster.start()
    upload(cluster, tmp_path, "later")
    wait_until_backed_up(cluster)
    cluster.stop()
    shutil.rmtree(cluster.dir / "catalogue")
    (tmp_path / "snapshot").rename(cluster.dir / "catalogue")
    cluster.start()
    cluster.cli("rotate", "root-password")  # Nobody else may see the status now.
    cluster.wait_until(lambda: "a later state" in backup_problems(cluster))
    with cluster.held("backup"):
        as_admin(cluster, "UPDATE backup_series SET cuts = cuts + 1000")  # As a long while in another folder does.
        cluster.sql("UPDATE backups SET error = NULL")
    cluster.wait_until(lambda: "a later state" in backup_problems(cluster))
    cluster.cli("restore", folder, "--yes")
    assert files(cluster) == {"later"}
    wait_until_backed_up(cluster)


def test_a_broken_folder_stops_nothing_and_shows_and_is_made_good(backed_up, tmp_path):
    settings = {"backup.to": (folder := tmp_path / "backup"), "catalogue.kept_wal": "128MiB"}
    cluster = backed_up(settings)
    with cluster.held("backup"):
        folder.rename(away := tmp_path / "away")
        folder.touch()
    cluster.wait_until(lambda: "Not a directory" in backup_problems(cluster))
    write_wal(cluster, 12)  # More than the server keeps.
    upload(cluster, tmp_path, "unsaved")
    in_the_gap = now(cluster)
    with cluster.held("backup"):
        folder.unlink()
        away.rename(folder)
        cluster.sql("UPDATE backups SET reached = reached - interval '1 minute'")
        assert "backup_behind" in backup_problems(cluster)
    wait_until_backed_up(cluster)

    first, second = sorted(series_in(folder)[0].contents().spans)
    assert first.cut.at < in_the_gap < second.base.at
    cluster.cli("restore", folder, "--yes")
    assert files(cluster) == {"unsaved"}
    cluster.stop()
    cluster.start(settings={"backup.to": ""})
    assert not cluster.processes("backup") and not cluster.sql("SELECT FROM backups")


def test_a_full_folder_stops_nothing_and_the_backup_goes_on_with_no_gap(tmp_path):
    with on_small_disks(tmp_path, ["backup"], "200m", "--set=backup.to=backup") as cluster:
        wait_until_backed_up(cluster)
        with full(cluster, "backup"):
            write_wal(cluster, 4)
            cluster.wait_until(lambda: "No space left" in backup_problems(cluster))
            upload(cluster, tmp_path, "meanwhile")
        wait_until_backed_up(cluster)
        [series] = series_in(Path(f"/proc/{Roster.load(cluster.directory).supervisor.pid}/root{cluster.dir}/backup"))
        assert len(series.contents().bases) == 1


def test_old_bases_and_their_wal_are_removed_and_a_damaged_base_is_passed_over(backed_up, tmp_path):
    folder = tmp_path / "backup"
    cluster = backed_up({"backup.to": folder, "backup.every": "1s", "backup.keep": "5s"})
    [series] = series_in(folder)
    upload(cluster, tmp_path, "kept")
    first, wal = min(series.contents().bases), cluster.wait_until(lambda: series.contents().segments)
    cluster.wait_until(lambda: first not in (held := series.contents()).bases and min(wal) not in held.segments, 120)
    cluster.stop()
    cluster.start(settings={"backup.keep": "1d"})
    cluster.wait_until(lambda: len(series.contents().spans) > 1, 120)
    cluster.cli("stop", "backup")

    def damage(path):
        path.write_bytes(path.read_bytes()[:-2000])

    newest = max(series.contents().spans)
    damage(series.bases / newest.base.name / "base.tar.zst")
    assert "cannot be used" in cluster.cli("restore", folder, "--yes").stderr
    assert files(cluster) == {"kept"}

    databases = cluster.sql("SELECT oid, datname FROM pg_database ORDER BY oid")
    for name in series.contents().segments:
        damage(series.archived(name))
    assert "could not be replayed" in cluster.cli("restore", folder, "--yes", check=False).stderr
    assert cluster.sql("SELECT oid, datname FROM pg_database ORDER BY oid") == databases


def test_a_backup_and_a_restore_that_are_killed_leave_nothing_behind(backed_up, tmp_path):
    cluster = backed_up({"backup.to": (folder := tmp_path / "backup"), "backup.every": "1s"})
    [series] = series_in(folder)
    with Ledger(cluster) as ledger:
        archiver = psutil.Process(cluster.processes("backup")[0]["pid"])
        cluster.wait_until((series.bases / "next.partial/base.tar.zst").exists, every=0.002)
        children = archiver.children()
        archiver.kill()
        assert children and wait_until_gone(children, 60)
        wait_until_backed_up(cluster)

    staged = "SELECT FROM pg_database WHERE datname LIKE '%restoring%'"
    for under_way in (lambda: find_postmaster(cluster.dir / "restoring/postgres"), lambda: cluster.sql(staged)):
        argv = [sys.executable, "-m", "kestrel", "restore", folder, "--yes"]
        with subprocess.Popen(argv, env=cluster.environment) as restore:
            cluster.wait_until(under_way, every=0.01)
            children = psutil.Process(restore.pid).children()
            restore.kill()
        assert wait_until_gone(children, 60)
    cluster.cli("restore", folder, "--yes")
    assert ledger.missing() == [] and not cluster.sql(staged) and not (cluster.dir / "restoring").exists()
    cluster.check()
