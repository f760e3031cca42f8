"""No disk leads that may lack an acknowledged write, and no single bad disk keeps the catalogue down."""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext, suppress

import psycopg
import pytest

from kestrel.launcher.ha.node import NODE_NAMES
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.roster import Roster
from tests.launcher.test_failover import CLUSTER, nodes, probe  # noqa: F401
from tests.unit.test_etcd_member import unwritable

pytestmark = pytest.mark.slow


def wait_for_words(cluster, *either):
    before = len(cluster.log("supervisor"))
    return lambda: cluster.wait_until(
        lambda: any(words in cluster.log("supervisor")[before:] for words in either), what=either[0]
    )


@pytest.mark.parametrize("which", [0, 1], ids=["primary", "synchronous standby"])
def test_a_disk_that_stepped_back_unnoticed_does_not_lead_while_the_other_holder_is_down(cluster, nodes, probe, which):  # noqa: F811
    *holders, spare = nodes.settle()
    name, other = holders[which], holders[1 - which]
    data, old = cluster.directory.postgres_data(name), cluster.dir / "snapshot"
    with cluster.paused(*(f"{each}-{role}" for each in holders for role in ("patroni", "watchdog"))):
        with cluster.paused(name):
            shutil.copytree(data, old)
        probe.wait_for_writes()
        waited = wait_for_words(cluster, f"{name} does not start: it was not stopped in good order")
        judged = wait_for_words(
            cluster, [f"{name} lacks writes that {other} holds", f"{other} has later writes"][which]
        )
        with cluster.held(other), cluster.held(f"{spare}-watchdog"):  # The spare would give it away.
            with cluster.held(f"{other}-watchdog"):
                with cluster.held(name, f"{name}-watchdog"):
                    shutil.rmtree(data)
                    old.rename(data)
                    nodes.forget_marks()
                waited()
            judged()
            assert not cluster.processes(name)
    assert nodes.settle()[0] == other


def test_a_primary_that_was_stopped_in_good_order_needs_no_other_holder(cluster, nodes, probe):  # noqa: F811
    primary, standby, _ = nodes.settle()
    with cluster.paused(f"{standby}-patroni"), cluster.held(f"{standby}-watchdog"):
        cluster.cli("stop", primary)
        with cluster.held(standby):
            assert nodes.view().synchronous == standby
            cluster.cli("start", primary)
            probe.wait_for_writes()
            assert cluster.primary() == primary


@pytest.mark.parametrize("back", ["disk", "folder"])
def test_an_old_disk_does_not_vote_with_a_node_that_was_away_since(cluster, nodes, probe, back):  # noqa: F811
    primary, standby, spare = nodes.settle()
    log, old_log = cluster.directory.etcd_data(primary), cluster.dir / "etcd.snapshot"
    with ExitStack() as away, ExitStack() as dead:
        with cluster.paused(f"{standby}-patroni"):
            cluster.cli("stop", primary)
            away.enter_context(nodes.down(spare))
            if back == "disk":
                nodes.copy_disk(primary)
            else:
                with nodes.frozen(primary):
                    shutil.copytree(log, old_log)
            cluster.cli("start", primary)
        probe.wait_for_writes()
        why = "it was not stopped in good order" if back == "disk" else "its etcd member's log may be older"
        set_aside = [f"{primary} lacks writes that it once held"] * (back == "disk")
        refused = wait_for_words(cluster, f"{primary} does not start: {why}", *set_aside)
        dead.enter_context(nodes.down(standby))
        with nodes.down(primary):
            if back == "disk":
                nodes.put_back_old_disk(primary)
            else:
                shutil.rmtree(log)
                old_log.rename(log)
        away.close()
        refused()
        assert bool(cluster.processes(f"{primary}-etcd")) == (back == "disk") and not cluster.processes(primary)


@contextmanager
def folder_put_back(cluster, nodes, *, count_stands=False, disk_lost=False):  # noqa: F811
    """The third node confirms a write, and forgets that it was named. Only the standby that it replaced is then up."""
    primary, standby, spare = nodes.settle()
    odometer = Plan.load(cluster.directory).catalogue.node(cluster.directory, spare).odometer
    log, old_log = cluster.directory.etcd_data(spare), cluster.dir / "etcd.snapshot"
    refused = wait_for_words(cluster, "does not start: its etcd member's log may be older")

    def waits():
        return cluster.log(f"{primary}-patroni").count("have yet to count the name")

    with ExitStack() as away, ExitStack() as dead, ThreadPoolExecutor(1) as thread:
        with unwritable(odometer.on_disk) if count_stands else nullcontext():
            with cluster.paused(f"{primary}-patroni", f"{primary}-watchdog"):
                cluster.cli("stop", standby)
                away.enter_context(nodes.down(standby))
                with cluster.held(f"{spare}-etcd"):
                    shutil.copytree(log, old_log)
            cluster.wait_until(lambda: nodes.view().synchronous == spare)
            before, write = waits(), thread.submit(cluster.sql, "CREATE TABLE acknowledged ()")
            if count_stands:
                cluster.wait_until(lambda: write.done() or waits() > before + 1)
                assert not write.done(), "the snapshot would pass, and lacks the name that confirmed this"
        write.result(60)
        dead.enter_context(nodes.down(primary))
        with cluster.held(f"{spare}-patroni", spare):  # Slow to start, so that it lends the standby no WAL.
            with cluster.held(f"{spare}-etcd", f"{spare}-watchdog"):
                shutil.rmtree(log)
                old_log.rename(log)
                if disk_lost:
                    nodes.wipe_disk(spare)
                away.close()
                cluster.cli("start", standby)
            refused()
        yield spare


def test_an_old_folder_does_not_vote_with_an_empty_disk(cluster, nodes):  # noqa: F811
    """As when a machine is made again from an image of its system."""
    with folder_put_back(cluster, nodes, disk_lost=True) as spare:
        assert not cluster.processes(f"{spare}-etcd")
    nodes.settle(240)
    assert cluster.sql("DROP TABLE acknowledged") == []


def test_a_folder_from_while_the_count_stood_takes_no_acknowledged_write_with_it(cluster, nodes):  # noqa: F811
    with folder_put_back(cluster, nodes, count_stands=True) as spare:
        assert not cluster.processes(f"{spare}-etcd")
    nodes.settle(240)
    assert cluster.sql("DROP TABLE acknowledged") == []


def put_back_uncounted_log(cluster, name):
    """Copies etcd's, and later puts it back, while supervisor and watchdog stand still. Returns whether it passes."""
    odometer = Plan.load(cluster.directory).catalogue.node(cluster.directory, name).odometer
    (supervisor := Roster.load(cluster.directory).find_supervisor()).suspend()
    try:
        with cluster.paused(f"{name}-watchdog"):
            time.sleep(1)  # For a count that is under way.
            shutil.copytree(etcd := cluster.directory.etcd_data(name), snapshot := cluster.dir / "etcd.snapshot")
            counts = {odometer.on_disk.read_bytes()}
            with suppress(AssertionError):
                cluster.wait_until(lambda: counts.add(odometer.on_disk.read_bytes()) or len(counts) > 2, 15)
            cluster.kill(f"{name}-etcd", f"{name}-watchdog")
        shutil.rmtree(etcd)
        snapshot.rename(etcd)
        return not odometer.was_put_back()
    finally:
        supervisor.resume()


def test_a_snapshot_from_while_supervisor_and_watchdog_stood_still_does_not_vote(cluster, nodes, probe):  # noqa: F811
    spare = nodes.settle()[2]
    replaced = wait_for_words(cluster, f"The etcd member of {spare} has no usable log")
    assert not put_back_uncounted_log(cluster, spare)
    replaced()
    node = Plan.load(cluster.directory).catalogue.node(cluster.directory, spare)
    cluster.wait_until(lambda: not node.odometer.was_put_back())  # The new member's log passes.


def test_a_standby_that_dies_just_before_its_promotion_keeps_its_disk(cluster, nodes):  # noqa: F811
    """The old primary is lost, and the third node has WAL that the standby never confirmed."""
    primary, standby, spare = nodes.settle()
    shutil.rmtree(aside := cluster.directory.postgres_data(standby).with_name("postgres.old"), ignore_errors=True)
    cluster.sql("CREATE TABLE confirmed AS SELECT 1 AS one")
    with ExitStack() as stack:
        stack.enter_context(
            cluster.paused(*(f"{each}-{role}" for each in NODE_NAMES for role in ("patroni", "watchdog")))
        )
        stack.enter_context(cluster.held(standby))
        nodes.note("sync", json.dumps({"leader": standby, "quorum": 0, "sync_standby": None}).encode())
        with psycopg.connect(cluster.database_url, target_session_attrs="primary", autocommit=True) as db:
            db.execute("SET synchronous_commit = local")
            db.execute("CREATE TABLE unconfirmed ()")
            sent = "SELECT FROM pg_stat_replication WHERE application_name = %s AND flush_lsn >= %s::pg_lsn"
            [(end,)] = db.execute("SELECT pg_current_wal_lsn()::text")
            cluster.wait_until(lambda: db.execute(sent, [spare, end]).rowcount)
        stack.enter_context(cluster.held(primary))
        shutil.rmtree(cluster.directory.postgres_data(primary))
        nodes.forget("leader")
    nodes.settle()
    assert cluster.sql("SELECT one FROM confirmed") == [{"one": 1}] and not aside.exists()


def test_two_nodes_that_the_last_release_stopped_need_no_third(cluster, nodes, probe):  # noqa: F811
    primary, standby, spare = nodes.settle()
    with cluster.held(spare, f"{spare}-watchdog"):
        cluster.cli("stop", standby)
        cluster.wait_until(lambda: not nodes.view().synchronous)
        cluster.cli("stop", primary)
        for name in (primary, standby):
            nodes.forget(f"starts/{name}")  # It noted none.
        cluster.cli("start", primary, standby)
        probe.wait_for_writes()


def test_a_data_folder_that_is_a_link_is_cloned_and_set_aside_where_that_leads(cluster, nodes, tmp_path):  # noqa: F811
    *_, spare = nodes.settle()
    link = cluster.directory.postgres_data(spare)
    with cluster.held(spare):
        shutil.rmtree(link)
        (target := tmp_path / "larger").mkdir()
        link.symlink_to(target)
    nodes.settle()
    assert link.is_symlink() and (target / "PG_VERSION").exists()
    with cluster.held(spare):
        (target / "global" / "pg_control").write_bytes(b"")
    nodes.settle()
    assert link.is_symlink() and (target / "PG_VERSION").exists() and (tmp_path / "larger.kestrel.old").exists()
    with cluster.held(spare):
        link.unlink()
        target.rename(link)


def test_the_old_primary_leads_again_if_the_new_one_loses_its_disk_before_any_standby_follows(cluster, nodes, probe):  # noqa: F811
    first, second, third = nodes.settle()
    history = nodes.view().values.get("history")
    with ExitStack() as stack:
        stack.enter_context(cluster.held(third))
        stack.enter_context(cluster.held(first))
        cluster.wait_until(lambda: (view := nodes.view()).leader == second and view.values.get("history") != history)
        stack.enter_context(cluster.held(second))
        (data := cluster.directory.postgres_data(second)).rename(unmounted := cluster.dir / "unmounted")
    assert nodes.settle()[0] == first

    refused = wait_for_words(cluster, f"The disk of {second} was given up")  # Its timeline's number is in use again.
    with cluster.held(second):
        shutil.rmtree(data)
        data.with_name("since").unlink()
        unmounted.rename(data)
    refused()


@pytest.mark.parametrize("which", [0, 2], ids=["primary", "spare"])
def test_the_catalogue_starts_although_one_disk_cannot_be_read(cluster, nodes, which):  # noqa: F811
    nodes.settle()
    cluster.sql("CREATE TABLE IF NOT EXISTS written AS SELECT 1 AS one")
    cluster.stop()
    roles = sorted(NODE_NAMES, key=lambda name: (cluster.directory.postgres_data(name) / "standby.signal").exists())
    data = cluster.directory.postgres_data(roles[which])
    (data / "global" / "pg_control").write_bytes(b"")
    (cluster.directory.postgres_data(roles[1]) / "postmaster.pid").write_bytes(b"")
    cluster.start()
    assert (data.with_name("postgres.old") / "global" / "pg_control").read_bytes() == b""
    assert cluster.sql("SELECT one FROM written") == [{"one": 1}]
