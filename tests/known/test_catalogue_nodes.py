"""Open bugs of the replicated catalogue and its backup."""

import shutil
from contextlib import ExitStack, suppress

import psycopg
import pytest

from tests.launcher.test_continuous_backup import backed_up  # noqa: F401
from tests.launcher.test_take_over import lose_all_but, site  # noqa: F401
from tests.support.backups import backup_problems, now, wait_until_backed_up, write_wal
from tests.support.cluster import wait_until
from tests.support.nodes import STEADY_ROLES, Nodes

pytestmark = pytest.mark.known
CLUSTER = {"ha": True, "grid": "[stores.ONE]", "settings": STEADY_ROLES}
FAILS = pytest.fail.Exception  # Unlike a wait of the set-up that runs out.


def takes_writes(cluster, patience=60):
    def written():
        with suppress(psycopg.OperationalError):
            return cluster.sql("SELECT pg_logical_emit_message(true, '', '')")

    with suppress(AssertionError):
        return bool(wait_until(written, patience, every=0.5))
    return False


@pytest.mark.xfail(raises=FAILS, reason="kl6-short-step-back")
def test_a_whole_old_machine_and_a_node_that_was_away_since_do_not_serve_without_the_third(cluster):
    primary, standby, spare = (nodes := Nodes(cluster)).settle()
    with ExitStack() as away, ExitStack() as dead:
        with cluster.paused(f"{standby}-patroni"):
            cluster.cli("stop", primary)
            away.enter_context(nodes.down(spare))
            with cluster.held(f"{primary}-etcd"):
                old_log = shutil.copytree(log := cluster.directory.etcd_data(primary), cluster.dir / "etcd.snapshot")
                nodes.copy_disk(primary)
            cluster.cli("start", primary)
        assert takes_writes(cluster)
        cluster.sql("CREATE TABLE acknowledged ()")
        dead.enter_context(nodes.down(standby))
        with nodes.down(primary):
            nodes.put_back_old_disk(primary)
            shutil.rmtree(log)  # The machine's folder goes back with it.
            old_log.rename(log)
        away.close()
        if takes_writes(cluster) and not cluster.sql("SELECT FROM pg_tables WHERE tablename = 'acknowledged'"):
            pytest.fail("The catalogue serves, and lacks an acknowledged write.")


@pytest.mark.xfail(raises=FAILS, reason="k09-cut-off-nodes-work-on")
def test_two_nodes_that_cannot_hear_of_a_take_over_acknowledge_nothing(site):  # noqa: F811
    *old, survivor = site.roles()
    lose_all_but(site, survivor).cli("take-over", "--yes")
    site.lose(survivor)  # To them, it is the same as a cut.
    for name in old:
        site.boot(name)
    if takes_writes(site.nodes[old[0]]):
        pytest.fail("They commit what will be given up.")


@pytest.mark.xfail(raises=FAILS, reason="KL9-long-failure-leaves-gap")
def test_a_moment_in_a_long_failure_of_the_backup_folder_can_be_restored(backed_up, tmp_path):  # noqa: F811
    cluster = backed_up({"backup.to": (folder := tmp_path / "backup"), "catalogue.kept_wal": "128MiB"})
    with cluster.held("backup"):
        folder.rename(away := tmp_path / "away")
        folder.touch()
    cluster.wait_until(lambda: "Not a directory" in backup_problems(cluster))
    moment = now(cluster)
    write_wal(cluster, 12)
    with cluster.held("backup"):
        folder.unlink()
        away.rename(folder)
    wait_until_backed_up(cluster)
    done = cluster.cli("restore", folder, "--to", moment.isoformat(), "--yes", check=False)
    if "does not hold" in done.stderr:
        pytest.fail(done.stderr)
    done.check_returncode()


@pytest.mark.xfail(raises=FAILS, reason="k45-second-failure-stops-writes")
def test_two_standbys_serve_if_the_primary_died_while_neither_was_named(start_cluster):
    primary, *standbys = (nodes := Nodes(cluster := start_cluster(**CLUSTER))).settle()
    with ExitStack() as dead:
        with cluster.held(*standbys):
            wait_until(lambda: nodes.view().synchronous not in standbys, 120)
            dead.enter_context(nodes.down(primary))
        if not takes_writes(cluster):
            pytest.fail("Two of three nodes are up, and take no writes.")


@pytest.mark.xfail(raises=FAILS, reason="k60-stop-without-third-node-needs-last-primary")
def test_any_two_machines_serve_after_a_stop_with_the_third_node_down(site):  # noqa: F811
    first, last, third = site.roles()
    site.lose(third)
    site.nodes[first].cli("stop", f"{first}-patroni")  # As a machine's stop begins. Its etcd member goes next.
    wait_until(lambda: Nodes(site.nodes[last]).view().last_primary == last, 120)
    for name in first, last:
        site.nodes[name].stop()
    for name in first, third:
        site.boot(name)
    if not takes_writes(site.nodes[first]):
        pytest.fail("Writes wait for the machine that led last.")
