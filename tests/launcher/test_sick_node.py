"""Catalogue nodes that are alive, and of no use. Sick disks need machines of their own, and are in the fault test."""

import asyncio
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, closing, suppress

import psutil
import psycopg
import pytest

from kestrel.catalogue.db.primary import Lookout
from kestrel.launcher.directory import Directory
from kestrel.launcher.ha import watchdog
from kestrel.launcher.ha.consensus import Consensus
from kestrel.launcher.ha.node import ask_patroni
from kestrel.launcher.ha.patroni import share_patience
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.roster import find_postmaster
from kestrel.launcher.processes.supervisor import Program, Supervisor
from tests.support.nodes import STEADY_ROLES, Nodes
from tests.support.probe import Probe
from tests.support.rig import eventually

CLUSTER = {"ha": True, "grid": "[stores.ONE]", "settings": STEADY_ROLES}


def node_of(cluster, name):
    return Plan.load(cluster.directory).catalogue.node(cluster.directory, name)


@pytest.mark.slow
async def test_a_primary_hands_over_to_the_standby_that_the_api_reaches(cluster):
    primary, standby, _ = await asyncio.to_thread(Nodes(cluster).settle)
    node = node_of(cluster, standby)
    with Probe(cluster.database_url) as probe, closing(Lookout(node.admin_url(node.address), lambda: None, "api@far")):
        await eventually(lambda: asyncio.to_thread(lambda: cluster.primary() == standby))
        await asyncio.to_thread(probe.wait_for_writes)
        assert (await asyncio.to_thread(Nodes(cluster).settle))[0] == standby
    assert not await asyncio.to_thread(probe.lost) and not probe.stale_reads
    assert "steps out, because half or more of the machines that run the api" in cluster.log(f"{primary}-watchdog")


@pytest.mark.slow
def test_a_primary_whose_wal_reaches_neither_standby_hands_over(cluster):
    primary, standby, _ = (nodes := Nodes(cluster)).settle()
    rules = cluster.directory.postgres_data(primary) / "pg_hba.conf"
    allowing = rules.read_text()
    with Probe(cluster.database_url) as probe, psycopg.connect(nodes.admin_url(primary), autocommit=True) as admin:
        probe.wait_for_writes()
        rules.write_text(f"hostssl replication all all reject\n{allowing}")
        admin.execute("SELECT pg_reload_conf(), pg_sleep(0.5)")
        admin.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
        cluster.wait_until(lambda: cluster.primary() == standby)
        rules.write_text(allowing)
        probe.wait_for_writes()
    assert not probe.lost() and not probe.stale_reads
    assert "its WAL reaches neither" in cluster.log(f"{primary}-watchdog")


@pytest.mark.slow
def test_a_primary_that_feeds_neither_standby_is_replaced_although_none_was_named(cluster):
    primary, standby, spare = (nodes := Nodes(cluster)).settle()
    rules = cluster.directory.postgres_data(primary) / "pg_hba.conf"
    allowing = rules.read_text()
    with Probe(cluster.database_url) as probe:
        with cluster.held(spare), cluster.held(standby):
            cluster.wait_until(lambda: not nodes.view().synchronous)
            rules.write_text(f"hostssl replication all all reject\n{allowing}")
            find_postmaster(rules.parent).send_signal(signal.SIGHUP)
        cluster.wait_until(lambda: cluster.primary() == standby, 120)
        rules.write_text(allowing)
        probe.wait_for_writes()
    assert not probe.lost() and not probe.stale_reads


@pytest.mark.slow
@pytest.mark.parametrize("late", [False, True])
def test_a_new_primary_that_has_never_fed_a_standby_is_replaced(start_cluster, late):
    """If it is `late` in judging itself, the standbys have been stranded for long enough to be cloned again."""
    first, primary, spare = (nodes := Nodes(cluster := start_cluster(**CLUSTER))).settle()
    cluster.sql("CREATE TABLE before_it AS SELECT 1 AS one")
    rules = cluster.directory.postgres_data(primary) / "pg_hba.conf"
    with cluster.held(spare), cluster.held(first), psycopg.connect(nodes.admin_url(primary), autocommit=True) as admin:
        cluster.wait_until(lambda: cluster.primary() == primary)
        rules.write_text(f"hostssl replication all all reject\n{rules.read_text()}")
        admin.execute("SELECT pg_reload_conf()")
    if late:
        with cluster.held(f"{primary}-watchdog"):
            logs = [f"{name}-watchdog" for name in (first, spare)]
            cluster.wait_until(lambda: all("cannot catch up with a primary" in cluster.log(one) for one in logs), 120)
    with ThreadPoolExecutor(1) as thread:
        written = thread.submit(cluster.sql, "SELECT pg_logical_emit_message(true, '', '')")
        stuck = wait([written], 60).not_done
        cluster.kill(primary)  # That ends the commit's wait.
    assert not stuck
    assert nodes.settle()[0] != primary and cluster.sql("SELECT one FROM before_it") == [{"one": 1}]


@pytest.mark.slow
async def test_no_disk_is_removed_beneath_a_hand_over_whichever_is_decided_first(start_cluster, monkeypatch):
    """Each has looked at the other just before. The standby's Patroni has yet to act on what it was told."""

    async def patroni(_session, _address, _verb, route, _body=None):
        asked.append(route)
        return {"state": "running"}

    cluster = await asyncio.to_thread(start_cluster, **CLUSTER)
    primary, standby, spare = await asyncio.to_thread(Nodes(cluster).settle)
    node, asked = node_of(cluster, spare), []
    monkeypatch.setattr(watchdog, "ask_patroni", patroni)
    monkeypatch.setattr(watchdog, "_ANNOUNCED_LOOKS", 1)
    async with node.session() as session:
        dog, consensus = watchdog._Watchdog(node, session), Consensus(session, node.group)
        dog.view, dog._view_is_fresh = await consensus.view(), True
        await dog._clone_again("is stranded")
        assert asked == ["reinitialize"]
        assert not await consensus.name_successor(dog.view, spare, 1)
        dog.view = await consensus.view()
        assert not await consensus.name_successor(dog.view, spare, 1)

        ending = asyncio.create_task(dog.end_announcements())
        while (view := await consensus.view()).about_to_be_cloned:
            await asyncio.sleep(0.1)
        ending.cancel()
        assert (view.leader, view.synchronous) == (primary, standby)
        dog.view = view
        assert await consensus.name_successor(view, spare, 1)
        await dog._clone_again("is stranded")
        assert asked.count("reinitialize") == 1


@pytest.mark.slow
def test_a_third_node_that_is_behind_catches_up_from_the_standby_while_the_primary_feeds_neither(cluster):
    primary, _, spare = (nodes := Nodes(cluster)).settle()
    rules = cluster.directory.postgres_data(primary) / "pg_hba.conf"
    allowing = rules.read_text()

    def spare_has(position):
        with suppress(psycopg.OperationalError), psycopg.connect(nodes.admin_url(spare)) as db:
            return db.execute("SELECT WHERE pg_last_wal_receive_lsn() >= %s", [position]).rowcount

    with cluster.held(f"{primary}-watchdog"), psycopg.connect(nodes.admin_url(primary), autocommit=True) as admin:
        with cluster.held(spare):
            [(end,)] = admin.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 40000000))")
            rules.write_text(f"hostssl replication all all reject\n{allowing}")
            admin.execute("SELECT pg_reload_conf(), pg_terminate_backend(pid) FROM pg_stat_replication")
        try:
            cluster.wait_until(lambda: spare_has(end), 120)
        finally:
            rules.write_text(allowing)
            admin.execute("SELECT pg_reload_conf()")
        assert nodes.settle()[0] == primary


@pytest.mark.slow
def test_a_primary_whose_port_is_closed_to_and_from_both_others_hands_over(cluster):
    """It reaches etcd, so its Patroni takes back each lease that the standby ends."""
    primary, standby, spare = names = (nodes := Nodes(cluster)).settle()
    end = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE client_port = ANY(%s) OR backend_type = %s"
    watching = "SELECT FROM pg_stat_activity WHERE application_name LIKE 'watchdog%'"
    before = len(cluster.log(f"{primary}-watchdog"))

    def reopen(rules, allowing):
        rules.write_text(allowing)
        if server := find_postmaster(rules.parent):
            with suppress(psutil.NoSuchProcess):
                server.send_signal(signal.SIGHUP)

    def ports_of(*callers):
        watchdogs = [psutil.Process(cluster.processes(f"{each}-watchdog")[0]["pid"]) for each in callers]
        return [each.laddr.port for watchdog in watchdogs for each in watchdog.net_connections("tcp")]

    with Probe(cluster.database_url) as probe:
        probe.wait_for_writes()
        with ExitStack() as stack:
            admins = {
                name: stack.enter_context(psycopg.connect(nodes.admin_url(name), autocommit=True)) for name in names
            }
            # The rules refuse every new caller, so the links that are to stay must stand first.
            cluster.wait_until(lambda: all(admin.execute(watching).rowcount == 3 for admin in admins.values()))
            for name, admin in admins.items():
                rules = cluster.directory.postgres_data(name) / "pg_hba.conf"
                stack.callback(reopen, rules, allowing := rules.read_text())
                rules.write_text(f"hostssl postgres,replication all all reject\n{allowing}")
                admin.execute("SELECT pg_reload_conf(), pg_sleep(0.5)")
            for name in (standby, spare):
                admins[name].execute(end, [ports_of(primary), ""])
            admins[primary].execute(end, [ports_of(standby, spare), "walsender"])
            cluster.wait_until(lambda: "steps out" in cluster.log(f"{primary}-watchdog")[before:], 30)
        cluster.wait_until(lambda: cluster.primary() == standby)
        probe.wait_for_writes()
    assert not probe.lost() and not probe.stale_reads


@pytest.mark.slow
async def test_a_cluster_that_was_founded_earlier_comes_to_keep_an_absent_standbys_slot(cluster):
    node = node_of(cluster, cluster.primary())
    async with node.session() as session:

        async def without_it():
            await ask_patroni(session, node.address, "PATCH", "config", {"member_slots_ttl": None, "retry_timeout": 3})
            shared = await ask_patroni(session, node.address, "GET", "config")
            return "ttl" in shared and "member_slots_ttl" not in shared

        await eventually(without_it)  # Patroni answers from a cache.
        await share_patience(node)
        shared = await ask_patroni(session, node.address, "GET", "config")
        assert (shared["member_slots_ttl"], shared["retry_timeout"]) == ("7d", 9)


@pytest.mark.slow
def test_a_clone_outlasts_a_stall(cluster, tmp_path):
    node = node_of(cluster, Nodes(cluster).settle()[0])
    url, copy = node.admin_url(node.address), tmp_path / "copy"
    senders = "SELECT state FROM pg_stat_replication WHERE application_name = 'pg_basebackup' ORDER BY 1"
    argv = [node.file("clone"), "-d", url, "-D", copy, "--checkpoint=fast", "--max-rate=10M", "--no-sync"]
    with subprocess.Popen(argv, start_new_session=True) as clone, psycopg.connect(url, autocommit=True) as admin:
        cluster.wait_until(lambda: admin.execute(senders).fetchall() == [("backup",), ("streaming",)])
        os.killpg(clone.pid, signal.SIGSTOP)
        time.sleep(8)
        os.killpg(clone.pid, signal.SIGCONT)
    assert clone.returncode == 0


@pytest.mark.parametrize("outlasts", [True, False])
async def test_a_program_that_needs_other_machines_does_not_end_a_start_by_failing(tmp_path, caplog, outlasts):
    (directory := Directory(tmp_path)).make()
    starts = asyncio.Semaphore(0)

    async def command(_):
        starts.release()
        return [sys.executable, "-c", "exit('an old disk')"]

    async with Supervisor(directory) as supervisor:
        supervisor.start([Program("etcd", "member", command, outlasts_failures=outlasts)])
        for _ in range(4):
            await starts.acquire()
        assert supervisor.failure.done() != outlasts
    assert "an old disk" in (caplog.text if outlasts else supervisor.failure.result())
