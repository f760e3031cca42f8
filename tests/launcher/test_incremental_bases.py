"""A large catalogue's bases hold only what has changed, and come from the third node."""

import pytest

from kestrel.launcher.archive.folder import series_in
from tests.launcher.test_backup_faults import damage
from tests.support.backups import as_admin, backup_problems, wait_until_backed_up
from tests.support.nodes import STEADY_ROLES, Nodes
from tests.support.traffic import GRID

pytestmark = pytest.mark.slow
FILL = """CREATE TABLE bulk AS SELECT n, string_agg(uuid_send(gen_random_uuid()), '') AS noise
    FROM generate_series(1, 25000) n, generate_series(1, 100) GROUP BY n"""
DIGEST = "SELECT count(*), md5(string_agg(md5(noise), '' ORDER BY n)) FROM bulk"


def size(series, base):
    return (series.bases / base.name / "base.tar.zst").stat().st_size


def next_increment(cluster, series):
    """One that began after this call."""
    [position] = cluster.sql("SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint AS at")[0].values()

    def found():
        return [span.base for span in series.contents().spans if span.base.parent and span.base.start > position]

    return max(cluster.wait_until(found, 240, every=0.5))


def filled(start_cluster, folder, **shape):
    cluster = start_cluster(STEADY_ROLES | {"backup.to": folder, "backup.every": "1s"}, grid=GRID, **shape)
    with cluster.held("backup"):
        cluster.sql(FILL)
        cluster.sql("VACUUM FREEZE bulk")  # Or its first reader would change every page.
    wait_until_backed_up(cluster)
    return cluster, series_in(folder)[0]


def test_an_increment_from_the_third_node_restores_also_after_a_failover(start_cluster, tmp_path):
    cluster, series = filled(start_cluster, folder := tmp_path / "backup", ha=True)
    primary, _, third = (nodes := Nodes(cluster)).settle()
    next_increment(cluster, series)
    assert f"A base was taken from {third}" in cluster.log("backup")
    cluster.sql("UPDATE bulk SET noise = 'changed' WHERE n % 1000 = 0; DELETE FROM bulk WHERE n > 24000")
    cluster.sql("VACUUM bulk")
    cluster.kill(primary)
    nodes.settle()
    cluster.sql("UPDATE bulk SET noise = 'again' WHERE n % 1001 = 0")
    base, wanted = next_increment(cluster, series), cluster.sql(DIGEST)
    [full] = [one for one in series.contents().bases if one.name == base.parent]
    assert base.timeline > full.timeline and size(series, base) < size(series, full) / 4
    with cluster.held("backup"):
        cluster.sql("TRUNCATE bulk")
        said = cluster.cli("restore", folder, "--yes").stderr
    assert "cannot be used" not in said and f"Unpacking {series.bases / max(series.contents().spans).base.name}" in said
    assert max(series.contents().spans).base.parent and cluster.sql(DIGEST) == wanted


def test_a_damaged_parent_is_passed_over_and_noticed_and_a_server_that_cannot_tell_gives_a_full_one(
    start_cluster, tmp_path
):
    cluster, series = filled(start_cluster, folder := tmp_path / "backup")
    first, wanted = next_increment(cluster, series), cluster.sql(DIGEST)
    with cluster.held("backup"):
        damage(series.bases / first.parent / "base.tar.zst")
        assert "cannot be used" in cluster.cli("restore", folder, "--yes").stderr
        assert cluster.sql(DIGEST) == wanted
    cluster.wait_until(lambda: series.is_damaged(first), 120)
    second = next_increment(cluster, series)
    assert second.parent != first.parent
    as_admin(cluster, "ALTER SYSTEM SET summarize_wal = off", "SELECT pg_reload_conf()")
    cluster.wait_until(lambda: [one for one in series.contents().bases if one > second and not one.parent], 120)
    assert "is damaged" in cluster.log("backup") and "Taking a base" not in backup_problems(cluster)
