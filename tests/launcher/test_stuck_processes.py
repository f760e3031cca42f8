"""One process of a catalogue node that is stuck, or half stopped, neither stops the service nor loses a write."""

import asyncio
import shutil
import signal
from contextlib import closing, suppress

import psutil
import psycopg
import pytest

from kestrel.launcher.database import stalls
from kestrel.launcher.database.postgres import connected
from kestrel.launcher.directory import Directory
from kestrel.launcher.ha import stuck
from kestrel.launcher.ha.copying import copies_into
from kestrel.launcher.ha.stuck import end_abandoned_commits
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes import roster
from kestrel.launcher.processes.supervisor import Program, Supervisor
from tests.launcher.test_failover import CLUSTER, nodes, probe  # noqa: F401
from tests.support.cluster import wait_until
from tests.support.database import running_server
from tests.support.rig import eventually

WAITING = "SELECT FROM pg_stat_activity WHERE pid = %s AND wait_event = 'SyncRep'"


def admin(cluster):
    url = Plan.load(cluster.directory).catalogue.admin_url(cluster.directory)
    return closing(psycopg.connect(url, target_session_attrs="primary", autocommit=True, connect_timeout=3))


@pytest.mark.slow
def test_a_node_promoted_with_a_busy_checkpointer_waits_for_a_standby(cluster, nodes, probe):  # noqa: F811
    primary, standby, spare = nodes.settle()
    before = len(cluster.log(f"{standby}-patroni"))
    (checkpointer := nodes.child(standby, "checkpointer")).suspend()
    try:
        with cluster.held(spare), cluster.held(primary):
            cluster.wait_until(lambda: cluster.primary() == standby)
            cluster.wait_until(lambda: "the leader with the lock" in cluster.log(f"{standby}-patroni")[before:])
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
@pytest.mark.parametrize("which", [0, 1], ids=["primary", "synchronous standby"])
def test_a_node_that_is_sent_sigterm_does_not_stay_half_open(cluster, nodes, probe, which):  # noqa: F811
    (server := roster.find_postmaster(cluster.directory.postgres_data(nodes.settle()[which]))).terminate()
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


@pytest.mark.parametrize("which", ["backend", "postmaster"])
async def test_a_server_is_ended_if_one_of_its_processes_stays_paused_and_not_otherwise(tmp_path, monkeypatch, which):
    monkeypatch.setattr(stalls, "_EVERY", 0.005)
    if which == "postmaster":  # It has a shorter limit.
        monkeypatch.setattr(stalls, "_PAUSED_LOOKS", 10**9)
    looks = []
    monkeypatch.setattr(stalls, "_states", lambda server, look=stalls._states: looks.append(1) or look(server))
    with running_server(tmp_path) as server, closing(psycopg.connect(server.url())) as connection:
        backend = psutil.Process(connection.info.backend_pid)
        family = {"backend": backend, "postmaster": backend.parent()}
        tending = asyncio.create_task(stalls.tend(server.data))
        try:
            await eventually(lambda: asyncio.to_thread(lambda: len(looks) > 40))
            assert connection.execute("SELECT 1").fetchall() == [(1,)]
            family[which].suspend()
            assert await asyncio.to_thread(roster.wait_until_gone, list(family.values()), 45)
        finally:
            tending.cancel()
            with suppress(psutil.Error):
                family[which].resume()


async def test_commits_that_were_given_up_do_not_keep_their_connections(tmp_path):
    with running_server(tmp_path) as server, psycopg.connect(server.url(), autocommit=True) as db:
        db.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
        db.execute("SELECT pg_reload_conf()")
        db.execute("CHECKPOINT")  # The checkpointer has then read the setting.
        pids = {}
        for name in ("api@here", "restore@here"):
            with closing(psycopg.connect(server.url(), autocommit=True, application_name=name)) as writer:
                writer.pgconn.send_query(b"SELECT pg_logical_emit_message(true, '', '')")
                pids[name] = writer.info.backend_pid
                wait_until(lambda name=name: db.execute(WAITING, [pids[name]]).rowcount)
        async with connected(server.url()) as connection:
            still = stalls.Stillness(2)
            await end_abandoned_commits(connection, still)
            assert db.execute(WAITING, [pids["api@here"]]).rowcount
            await end_abandoned_commits(connection, still)
        wait_until(lambda: not db.execute(WAITING, [pids["api@here"]]).rowcount)
        assert db.execute(WAITING, [pids["restore@here"]]).rowcount


async def test_a_program_that_is_stopped_while_its_command_waits_is_not_started(tmp_path):
    (directory := Directory(tmp_path)).make()
    directory.holds.mkdir()
    asked = []

    async def command(_):
        asked.append(hold := directory.holds / "late")
        if len(asked) == 1:
            hold.touch()
            asyncio.get_running_loop().call_later(0.1, hold.unlink)
        return ["sh", "-c", f"echo {len(asked)} >> starts; exec sleep 60"]

    async with Supervisor(directory) as supervisor:
        supervisor.start([Program("late", "late", command)])
        await eventually(
            lambda: asyncio.to_thread(lambda: (starts := tmp_path / "starts").exists() and starts.read_text())
        )
    assert (tmp_path / "starts").read_text() == "2\n"


def test_a_sender_that_is_idle_until_its_standby_has_replayed_a_timeline_is_not_watched(tmp_path):
    with (
        running_server(tmp_path) as server,
        psycopg.connect(server.url(), autocommit=True) as db,
        closing(psycopg.connect(server.url(), replication="true", application_name="standby", autocommit=True)),
    ):
        assert db.execute("SELECT state FROM pg_stat_replication").fetchall() == [("startup",)]
        assert db.execute(stuck._SENDERS.replace("$1", "%s"), [["standby"]]).fetchall() == []
