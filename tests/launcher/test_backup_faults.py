"""A continuous backup that the status calls well restores, whatever has happened to its folder."""

import fcntl
import shutil
import subprocess
from datetime import timedelta

import pytest

from kestrel.launcher.archive.folder import series_in, zstd
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes import unprivileged
from tests.launcher.test_continuous_backup import backed_up, files, upload  # noqa: F401
from tests.support.backups import as_admin, backup_problems, now, wait_until_backed_up, write_wal
from tests.support.released import RELEASES, ReleasedCluster
from tests.support.traffic import GRID

pytestmark = pytest.mark.slow


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "mount/backup"


@pytest.fixture
def cluster(backed_up, folder):  # noqa: F811
    return backed_up({"backup.to": folder})


def damage(path):
    with path.open("r+b") as file:
        file.seek(path.stat().st_size // 2)
        file.write(b"damage" * 10)


def second_base(cluster, folder):
    """Leaves the cluster stopped. Returns the series, with its first base and its last."""
    [series] = series_in(folder)
    cluster.stop()
    cluster.start(settings={"backup.every": "1s"})
    cluster.wait_until(lambda: len(series.contents().spans) > 1, 120)
    cluster.stop()
    return series, min(series.contents().bases), max(series.contents().bases)


def test_no_base_is_removed_in_favour_of_a_damaged_one(cluster, folder):
    series, first, _ = second_base(cluster, folder)
    damaged = set(series.contents().bases) - {first}
    for base in damaged:
        damage(series.bases / base.name / "base.tar.zst")
    with series.lock("base", fcntl.LOCK_EX):  # As if another machine were slow to take the next one.
        cluster.start(settings={"backup.every": "1d", "backup.keep": "0s"})
        cluster.wait_until(lambda: "is damaged" in backup_problems(cluster))
        assert first in series.contents().bases
    cluster.wait_until(lambda: not set(series.contents().bases) & {first, *damaged}, 120)
    cluster.cli("restore", folder, "--yes")


def test_damaged_wal_is_noticed_and_made_good(cluster, folder, tmp_path):
    [series] = series_in(folder)
    upload(cluster, tmp_path, "kept")
    write_wal(cluster, 2)
    wait_until_backed_up(cluster)
    with cluster.held("backup"):
        damage(segment := series.archived(max(series.contents().segments)))
    cluster.wait_until(lambda: "is damaged" in backup_problems(cluster))
    cluster.wait_until(segment.exists)
    cluster.cli("restore", folder, "--yes")
    assert files(cluster) == {"kept"}


def test_a_folder_whose_last_cut_is_newer_than_its_wal_restores_as_far_as_it_is_whole(cluster, folder, tmp_path):
    """Its files are copied one after the other, while it is in use."""
    upload(cluster, tmp_path, "copied")
    wait_until_backed_up(cluster)
    with cluster.held("backup"):
        shutil.copytree(folder, copy := tmp_path / "copy")
    upload(cluster, tmp_path, "later")
    wait_until_backed_up(cluster)
    [series], [copied] = series_in(folder), series_in(copy)
    (_, stream), (_, copied_stream) = max(series.cuts().items()), max(copied.cuts().items())
    shutil.copy(stream / "cut.json", copied_stream)
    assert "ends sooner than it says" in cluster.cli("restore", copy, "--yes").stderr
    assert files(cluster) == {"copied"}


def test_a_missing_mount_is_not_taken_for_a_new_folder(cluster, folder, tmp_path):
    with cluster.held("backup"):
        folder.parent.rename(tmp_path / "volume")
        folder.parent.mkdir()
    cluster.wait_until(lambda: "Is it mounted?" in backup_problems(cluster))
    assert not folder.exists()
    (folder / "catalogue").mkdir(parents=True)
    wait_until_backed_up(cluster)


def test_a_backup_is_watched_after_a_restore_over_a_dropped_catalogue(cluster, folder):
    moment = now(cluster)
    wait_until_backed_up(cluster)
    as_admin(cluster, "DROP DATABASE kestrel WITH (FORCE)")
    with cluster.held("backup"):
        cluster.cli("restore", folder, "--to", moment.isoformat(), "--yes")
        assert cluster.sql("SELECT folder FROM backups") == [{"folder": str(folder)}]
        cluster.sql("DELETE FROM backups")  # As another machine's row is.
    wait_until_backed_up(cluster)


def test_a_new_deployment_ends_no_backup_unnoticed(cluster, folder):
    def deploy_again(**settings):
        cluster.stop()
        (plan := Plan.load(cluster.directory)).deployed = True
        plan.given_options.pop("backup.to", None)
        plan.save(cluster.directory)
        cluster.start(settings=settings)

    deploy_again(**{"backup.every": "2d"})
    assert "no longer has backup.to" in backup_problems(cluster)
    deploy_again(**{"backup.to": folder})
    deploy_again()
    wait_until_backed_up(cluster)


def test_a_timelines_number_that_is_given_again_begins_a_new_series(cluster, folder, tmp_path):
    [series] = series_in(folder)
    with cluster.held("backup"):
        packed = subprocess.run([zstd(), "--stdout"], input=b"1\t0/9000000\t\n", capture_output=True, check=True)
        series.archived("00000002.history").write_bytes(packed.stdout)  # Of a primary that has lost its disk.
    upload(cluster, tmp_path, "later")
    cluster.wait_until(lambda: [one.number for one in series_in(folder) if one.contents().spans] == [1, 2])
    cluster.cli("restore", folder, "--yes")
    assert files(cluster) == {"later"}


def test_a_copy_put_beside_a_new_clusters_own_series_is_reported_and_can_be_named(cluster, backed_up, folder, tmp_path):  # noqa: F811
    upload(cluster, tmp_path, "precious")
    wait_until_backed_up(cluster)
    cluster.stop()
    folder.rename(off_site := tmp_path / "off-site")
    new, [series] = backed_up({"backup.to": folder}), series_in(off_site)
    shutil.copytree(off_site, folder, dirs_exist_ok=True)
    new.wait_until(lambda: series.name in backup_problems(new))
    assert "several clusters" in new.cli("restore", folder, "--yes", check=False).stderr
    new.cli("restore", folder / "catalogue" / series.name, "--yes")
    assert files(new) == {"precious"}
    new.wait_until(lambda: series_in(folder)[-1].number == 2 and series_in(folder)[-1].contents().spans)
    wait_until_backed_up(new)


def test_a_restore_that_cannot_reach_its_moment_changes_nothing_in_a_new_cluster(cluster, start_cluster, folder):
    moment = now(cluster)
    wait_until_backed_up(cluster)
    series, first, _ = second_base(cluster, folder)
    (series.bases / first.name / "base.tar.zst").write_bytes(b"")
    new = start_cluster(grid=GRID)
    databases = new.sql("SELECT oid, datname FROM pg_database ORDER BY oid")
    assert "nothing was changed" in new.cli("restore", folder, "--to", moment.isoformat(), "--yes", check=False).stderr
    assert new.sql("SELECT oid, datname FROM pg_database ORDER BY oid") == databases


def test_a_restore_never_enters_a_tablespace_and_a_base_with_one_restores(cluster, start_cluster, folder, tmp_path):
    [series] = series_in(folder)
    (disk := tmp_path / "disk").mkdir()
    unprivileged.hand_over(disk)
    before = now(cluster)
    wait_until_backed_up(cluster)
    with cluster.held("backup"):
        as_admin(cluster, f"CREATE TABLESPACE second LOCATION '{disk}'")
        cluster.sql("CREATE TABLE moved TABLESPACE second AS SELECT 1 AS number")
        between = now(cluster)
    wait_until_backed_up(cluster)
    assert len(series.contents().bases) == 2
    cluster.stop()
    written = {path: path.stat().st_mtime_ns for path in disk.rglob("*")}

    new = start_cluster(grid=GRID)
    new.cli("restore", folder, "--to", (between + timedelta(microseconds=1)).isoformat(), "--yes")
    assert new.sql("SELECT number FROM moved") == [{"number": 1}]
    new.cli("restore", folder, "--yes")
    assert new.sql("SELECT number FROM moved") == [{"number": 1}]
    new.cli("restore", folder, "--to", before.isoformat(), "--yes")
    assert {path: path.stat().st_mtime_ns for path in disk.rglob("*")} == written


@pytest.mark.parametrize("commit", RELEASES[1:])
def test_a_releases_folder_is_gone_on_with_and_restores(commit, folder, tmp_path):
    with ReleasedCluster(tmp_path / "cluster", {"backup.to": folder}, grid=GRID, commit=commit) as cluster:
        wait_until_backed_up(cluster)
        (tmp_path / "older").write_text("older")
        cluster.cli("upload", tmp_path / "older", "--to", "A", "--dataset", "demo:set")
        cluster.cli("backup", tmp_path / "dump")
        wait_until_backed_up(cluster)
        cluster.stop()
        shutil.copytree(folder, untouched := tmp_path / "untouched")
        cluster.upgrade()
        upload(cluster, tmp_path, "newer")
        wait_until_backed_up(cluster)
        assert [len(series.contents().bases) for series in series_in(folder)] == [1]
        for source, names in [(folder, {"older", "newer"}), (untouched, {"older"}), (tmp_path / "dump", {"older"})]:
            cluster.cli("restore", source, "--yes")
            assert files(cluster) == names
        cluster.check()
