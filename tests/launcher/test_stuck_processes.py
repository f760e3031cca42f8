"""One process of a catalogue node that is stuck, or half stopped, neither stops the service nor loses a write."""

import asyncio
import shutil
import signal
from contextlib import closing, suppress

import psutil
import psycopg
import pytest

from kestrel.launcher import roster, stalls
from kestrel.launcher.ha.copying import copies_into
from kestrel.launcher.plan import Plan
from tests.launcher.test_failover import CLUSTER, nodes, probe  # noqa: F401
from tests.support.database import running_server
from tests.support.rig import eventually

WAITING = "SELECT FROM pg_stat_activity WHERE pid = %s AND wait_event = 'SyncRep'"


def admin(cluster):
    url = Plan.load(cluster.directory).catalogue.admin_url(cluster.directory)
    return closing(psycopg.connect(url, target_session_attrs="primary", autocommit=True, connect_timeout=3))


@pytest.mark.slow
def test_a_node_promoted_with_a_busy_checkpointer_waits_for_a_standby(cluster, nodes, probe):  # noqa: F811
    primary, standby, spare = nodes.settle()
    (checkpointer := nodes.child(standby, "checkpointer")).suspend()
    try:
        with cluster.held(spare), cluster.held(primary):
            cluster.wait_until(lambda: cluster.primary() == standby)
            cluster.wait_until(lambda: cluster.log(f"{standby}-patroni").endswith("the leader with the lock\n"))
            with admin(cluster) as db, admin(cluster) as writer:
                writer.pgconn.send_query(b"SELECT pg_logical_emit_message(true, '', '')")
                cluster.wait_until(lambda: db.execute(WAITING, [writer.info.backend_pid]).rowcount, 20)
    finally:
        with suppress(psutil.Error):
            checkpointer.resume()


@pytest.mark.slow
def test_a_stuck_wal_sender_costs_one_failover(cluster, nodes, probe):  # noqa: F811
    primary, standby, _ = nodes.settle()
    [row] = cluster.sql("SELECT pid FROM pg_stat_replication WHERE application_name = %s", [standby])
    psutil.Process(row["pid"]).suspend()
    cluster.wait_until(lambda: "is stuck" in cluster.log(f"{primary}-watchdog"), 45)
    probe.wait_for_writes()


@pytest.mark.slow
def test_a_primary_that_is_sent_sigterm_does_not_stay_half_open(cluster, nodes, probe):  # noqa: F811
    (server := roster.find_postmaster(cluster.directory.postgres_data(nodes.settle()[0]))).terminate()
    assert roster.wait_until_gone([server], 45)


@pytest.mark.slow
def test_a_clone_from_a_primary_that_freezes_begins_again_from_the_next(cluster, nodes, probe):  # noqa: F811
    primary, standby, spare = nodes.settle()
    data = cluster.directory.postgres_data(spare)
    nodes.child(primary, "checkpointer").suspend()  # A clone begins with a checkpoint.
    with cluster.held(spare):
        shutil.rmtree(data)
    cluster.wait_until(lambda: cluster.sql("SELECT FROM pg_stat_progress_basebackup") and copies_into(data))
    with nodes.frozen(primary):
        cluster.wait_until(lambda: cluster.primary() == standby)
        probe.wait_for_writes()
    assert "is from a node that no longer leads" in cluster.log(f"{spare}-watchdog")


def test_a_single_server_that_is_sent_sigterm_is_started_again(start_cluster):
    cluster = start_cluster(grid="[stores.ONE]")
    (server := roster.find_postmaster(cluster.directory.postgres_data("catalogue"))).send_signal(signal.SIGTERM)
    assert roster.wait_until_gone([server], 45)
    assert cluster.client.whoami() == "root"


async def test_a_server_is_ended_if_one_of_its_processes_stays_paused_and_not_otherwise(tmp_path, monkeypatch):
    monkeypatch.setattr(stalls, "_EVERY", 0.005)
    looks = []
    monkeypatch.setattr(stalls, "_paused", lambda server, look=stalls._paused: looks.append(1) or look(server))
    with running_server(tmp_path) as server, closing(psycopg.connect(server.url())) as connection:
        backend = psutil.Process(connection.info.backend_pid)
        tending = asyncio.create_task(stalls.tend(server.data))
        try:
            await eventually(lambda: asyncio.to_thread(lambda: len(looks) > 15))
            assert connection.execute("SELECT 1").fetchall() == [(1,)]
            family = [backend.parent(), backend]
            backend.suspend()
            assert await asyncio.to_thread(roster.wait_until_gone, family, 45)
        finally:
            tending.cancel()
            with suppress(psutil.Error):
                backend.resume()
