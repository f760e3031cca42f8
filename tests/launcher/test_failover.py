"""No acknowledged write is lost and no read is stale, whatever happens to one catalogue node."""

import asyncio
import re
import shutil
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial

import msgspec
import psycopg
import pytest
from psycopg import sql
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from kestrel.catalogue.db.database import Database
from kestrel.launcher.ha.node import NODE_NAMES
from kestrel.launcher.planning.plan import Plan
from tests.support.nodes import STEADY_ROLES, Nodes
from tests.support.probe import Probe

pytestmark = pytest.mark.slow
CLUSTER = {"ha": True, "grid": "[stores.ONE]", "settings": STEADY_ROLES}
MARKED = 3  # Seconds in which Patroni is sure to have recorded how far each disk has come.


@pytest.fixture
def nodes(cluster):
    return Nodes(cluster)


@pytest.fixture
def probe(cluster, nodes):
    nodes.settle()
    services = {row["pid"] for row in cluster.processes() if row["role"] in ("api", "mover")}
    with Probe(cluster.database_url) as probe:
        yield probe
        probe.wait_for_writes()
        nodes.settle()
    assert not probe.lost() and not probe.stale_reads
    fresh = "SELECT pid FROM workers WHERE seen_at > catalogue_now() - interval '2s'"
    cluster.wait_until(
        lambda: services <= {row["pid"] for row in cluster.sql(fresh)}, what="the same processes carry on"
    )


def test_the_standby_takes_over_from_a_killed_server(cluster, nodes, probe):
    primary, _, _ = nodes.settle()
    cluster.kill(primary)
    probe.wait_for_writes()
    assert [row["primary"] for row in cluster.json("ps") if row["role"] == "catalogue"].count(True) == 1


@pytest.mark.parametrize("fault", ["down", "frozen"])
def test_the_standby_takes_over_from_a_lost_machine(cluster, nodes, probe, fault):
    primary, standby, _ = nodes.settle()
    with getattr(nodes, fault)(primary):
        cluster.wait_until(lambda: cluster.primary() == standby)
        probe.wait_for_writes()
    assert f"{primary} has been silent" in cluster.log(f"{standby}-watchdog")


def test_a_standby_that_gets_the_lease_is_not_promoted_unless_it_is_named(cluster, nodes, probe):
    """A standby that has just lost its name is in the same state, if it then wins the race that it had begun."""
    primary, _, spare = nodes.settle()
    before = len(cluster.log(f"{spare}-patroni"))

    def said(words):
        return words in cluster.log(f"{spare}-patroni")[before:]

    with cluster.paused(f"{primary}-patroni"):
        nodes.note("leader", spare.encode())
        cluster.wait_until(lambda: said("Leader key released") or said("promoted self"))
        assert not said("promoted self")


def test_a_request_to_hand_over_to_the_spare_stops_neither_the_primary_nor_a_failover(cluster, nodes, probe):
    """A switchover that was planned for the synchronous standby becomes one when the standbys change roles."""
    primary, standby, spare = nodes.settle()
    nodes.note("failover", msgspec.json.encode({"member": spare}))
    cluster.wait_until(lambda: nodes.view().values["failover"] == b"{}", 20)
    assert nodes.view().leader == primary
    plan = {"leader": primary, "member": spare, "scheduled_at": "2100-01-01T00:00:00+00:00"}
    nodes.note("failover", msgspec.json.encode(plan))
    with nodes.down(primary):
        cluster.wait_until(lambda: cluster.primary() == standby)
        probe.wait_for_writes()
    assert nodes.view().values["failover"] == b"{}"


def test_alter_system_cannot_hide_what_the_nodes_are_doing(cluster, nodes, probe):
    hidden, (*_, spare) = ("track_activities", "update_process_title"), nodes.settle()
    with psycopg.connect(nodes.admin_url(spare), autocommit=True) as db:
        for name in hidden:
            db.execute(f"ALTER SYSTEM SET {name} = off")
        db.execute("ALTER SYSTEM SET log_temp_files = 123456")
        db.execute("SELECT pg_reload_conf()")
        cluster.wait_until(lambda: db.execute("SHOW log_temp_files").fetchone() == ("123456kB",))
        assert [db.execute(f"SHOW {name}").fetchone() for name in hidden] == [("on",), ("on",)]


def test_a_spare_that_is_ahead_of_the_new_primary_needs_no_rewind(cluster, nodes, probe):
    primary, standby, spare = nodes.settle()
    server = cluster.processes(spare)[0]["pid"]
    sent = "SELECT FROM pg_stat_replication WHERE application_name = %s AND flush_lsn >= %s"
    with (
        ExitStack() as later,
        psycopg.connect(cluster.database_url, target_session_attrs="primary", autocommit=True) as db,
    ):
        with cluster.paused(standby):  # Too much for its socket's buffer, so the rest reaches only the spare.
            [(end,)] = db.execute("SELECT pg_logical_emit_message(false, '', repeat('x', 20000000), true)")
            cluster.wait_until(lambda: db.execute(sent, [spare, end]).rowcount)
            later.enter_context(nodes.down(primary))
        probe.wait_for_writes()
        assert (cluster.primary(), cluster.processes(spare)[0]["pid"]) == (standby, server)
    assert "Took the last WAL" in cluster.log(f"{standby}-patroni")


def test_a_spare_that_is_past_the_fork_confirms_nothing(cluster, nodes, probe):
    """It asks for the old timeline, and reports how far it came on that one. PostgreSQL compares positions alone."""
    primary, standby, spare = nodes.settle()
    connect = partial(psycopg.connect, autocommit=True)
    replayed = "SELECT WHERE pg_last_wal_replay_lsn() >= %s"

    def tries():
        return cluster.log(f"{spare}-patroni").count("forked off current database system timeline")

    with (
        ExitStack() as later,
        connect(nodes.admin_url(primary)) as old,
        connect(nodes.admin_url(spare)) as third,
        cluster.paused(f"{spare}-patroni"),  # Or it is rewound within seconds.
    ):
        old.execute("SELECT pg_switch_wal()")  # A standby that is past the segment of the fork is turned away.
        probe.wait_for_writes()
        with ExitStack() as promotion:
            with cluster.paused(f"{primary}-patroni", standby):  # Too much for its socket's buffer.
                [(end,)] = old.execute("SELECT pg_logical_emit_message(false, '', repeat('x', 14000000), true)")
                cluster.wait_until(lambda: third.execute(replayed, [end]).rowcount)
                later.enter_context(cluster.held(primary))
                promotion.enter_context(cluster.paused(spare))  # So the standby cannot take the rest from it.
            cluster.wait_until(lambda: cluster.primary() == standby)
        before, enough = len(probe.acknowledged), tries() + 8
        [(source,)], new = third.execute("SHOW primary_conninfo"), conninfo_to_dict(nodes.admin_url(standby))
        follow = make_conninfo(source, **{key: new[key] for key in ("host", "port", "password")})  # As Patroni would.
        third.execute(sql.SQL("ALTER SYSTEM SET primary_conninfo = {}").format(follow))
        try:
            third.execute("SELECT pg_reload_conf()")
            cluster.wait_until(lambda: tries() >= enough)
            assert (len(probe.acknowledged), nodes.view().synchronous) == (before, None)
        finally:
            third.execute("ALTER SYSTEM RESET primary_conninfo")
            third.execute("SELECT pg_reload_conf()")


def test_a_deposed_primary_does_not_take_over_from_a_successor_that_has_just_died(cluster, nodes, probe):
    """Patroni records a new timeline in etcd a second or two after its first commits."""
    primary, standby, _ = nodes.settle()
    history, before = nodes.view().values.get("history", b"[]"), len(cluster.log(f"{primary}-patroni"))

    def said(words):
        return words in cluster.log(f"{primary}-patroni")[before:].lower()

    with ExitStack() as later:
        with cluster.paused(f"{primary}-patroni"):
            cluster.wait_until(lambda: cluster.primary() == standby)
            probe.wait_for_writes()
            later.enter_context(cluster.held(standby, f"{standby}-watchdog"))
            nodes.note("sync", msgspec.json.encode({"leader": standby, "quorum": 0, "sync_standby": None}))
            nodes.note("history", history)
            nodes.forget("leader")
        cluster.wait_until(lambda: said("demoting self") or nodes.view().last_primary == primary)
        assert nodes.view().last_primary == standby


async def stale_answers(url):
    answers = []
    with closing(Database(url)) as database, suppress(TimeoutError):
        await database.refresh_grid()
        answers.append(await database.peek(lambda tx: tx.value("SELECT 'unfenced'")))
        answers.append(await asyncio.wait_for(database.read(lambda tx: tx.value("SELECT 'fenced'")), 3))
    return answers


def test_a_primary_that_outlives_its_patroni_gives_no_answer(cluster, nodes, probe):
    primary, standby, _ = nodes.settle()
    [address] = [each for each in Plan.load(cluster.directory).catalogue.group if each.name == primary]
    with cluster.paused(f"{primary}-patroni"):
        cluster.wait_until(lambda: cluster.primary() == standby)
        probe.wait_for_writes()
        only_deposed = re.sub("@[^/]*/", f"@{address.host}:{address.postgres}/", cluster.database_url)
        assert asyncio.run(stale_answers(only_deposed)) == ["unfenced"]


def test_a_killed_patroni_is_back_before_its_lease_ends(cluster, nodes, probe):
    primary, _, _ = nodes.settle()
    server = cluster.processes(primary)[0]["pid"]
    cluster.kill(f"{primary}-patroni")
    assert nodes.settle()[0] == primary and cluster.processes(primary)[0]["pid"] == server


@pytest.mark.parametrize("log", ["kept", "gone"])
@pytest.mark.parametrize("which", [0, 1], ids=["primary", "synchronous standby"])
def test_a_node_with_an_empty_disk_is_filled_again(cluster, nodes, probe, which, log):
    name = nodes.settle()[which]
    with nodes.down(name):
        nodes.wipe_disk(name)
        if log == "gone":
            shutil.rmtree(cluster.directory.etcd_data(name))
    nodes.settle()
    assert f"The etcd member of {name} has no usable log" in cluster.log("supervisor")


def test_an_old_primary_that_returns_first_does_not_lead(cluster, nodes, probe):
    primary, *standbys = nodes.settle()
    with cluster.paused(*(f"{name}-watchdog" for name in standbys)):  # Or a slow copy would cause a failover.
        nodes.copy_disk(primary)
    probe.wait_for_writes()
    time.sleep(MARKED)
    primary, *standbys = nodes.settle()
    with cluster.held(*standbys):  # Their etcd members stay, so the old primary finds its own lease.
        with nodes.down(primary):
            nodes.put_back_old_disk(primary)
        cluster.wait_until((cluster.dir / primary / "postgres.old").exists)
    assert nodes.settle()[0] != primary


def test_a_primary_that_loses_its_disk_between_standbys_hands_over_to_the_one_ahead(cluster, nodes, probe):
    primary, standby, spare = nodes.settle()
    with cluster.held(spare):
        probe.wait_for_writes()
        with cluster.held(standby):
            cluster.wait_until(
                lambda: cluster.sql("SHOW synchronous_standby_names") == [{"synchronous_standby_names": "nobody"}]
            )
            with cluster.held(primary):
                shutil.rmtree(cluster.directory.postgres_data(primary))
    assert nodes.settle()[0] == standby


def test_an_old_standby_does_not_take_over_from_a_dead_primary(cluster, nodes, probe):
    """A slow copy makes the standbys change roles, so both disks are copied."""
    with ExitStack() as dead:
        with cluster.held("watchdog"):  # None ends a lease meanwhile.
            primary, *standbys = nodes.settle()
            for name in standbys:
                nodes.copy_disk(name)
                nodes.settle()
            probe.wait_for_writes()
            [later] = cluster.sql("SELECT pg_logical_emit_message(true, '', '') - '0/0' AS position")
            cluster.wait_until(lambda: all(nodes.view().marks.get(name, 0) > later["position"] for name in standbys))
            with cluster.paused(*(f"{name}-patroni" for name in standbys)):  # Nor is one promoted on its good disk.
                dead.enter_context(cluster.held(primary))
                standby = nodes.view().synchronous
                with cluster.held(standby, f"{standby}-etcd"):
                    nodes.put_back_old_disk(standby)
        cluster.wait_until((cluster.dir / standby / "postgres.old").exists)
    assert nodes.settle()[0] == primary


def test_sound_disks_are_kept_when_all_machines_fail_at_once(cluster, nodes, probe):
    before = cluster.log("supervisor").count("lacks writes")
    with nodes.down(*NODE_NAMES):
        pass
    nodes.settle()
    assert cluster.log("supervisor").count("lacks writes") == before


def test_a_primary_outlasts_a_slow_election_in_etcd_while_the_spare_is_away(cluster, nodes, probe):
    primary, standby, spare = nodes.settle()
    log = partial(cluster.log, f"{primary}-patroni")
    before = len(log())
    with nodes.frozen(spare), cluster.paused(f"{standby}-etcd"):
        cluster.wait_until(lambda: log()[before:].count("Request to server") > 3, what="it has tried every member")
    probe.wait_for_writes()
    assert nodes.settle()[0] == primary and "demoting self" not in log()[before:]
    waits = re.findall(r"read timeout=([0-9.]+)", log()[before:])
    assert waits and max(map(float, waits)) < 2, "a frozen member would delay a failover"


def test_a_standby_whose_wal_is_gone_is_cloned_again(cluster, nodes, probe):
    primary, _, spare = nodes.settle()
    admin_url = Plan.load(cluster.directory).catalogue.admin_url(cluster.directory)
    idle_slots = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT active"
    with psycopg.connect(admin_url, target_session_attrs="primary", autocommit=True) as admin, nodes.frozen(spare):
        cluster.wait_until(lambda: admin.execute(idle_slots).fetchall())
        for _ in range(12):  # More segments than are kept without a slot.
            admin.execute("SELECT pg_switch_wal(); CHECKPOINT")
            admin.execute(idle_slots)
            probe.wait_for_writes(1)
        admin.execute("CHECKPOINT")
    cluster.wait_until(lambda: "cloning it again" in cluster.log(f"{spare}-watchdog"), 120)
    assert nodes.settle()[0] == primary


def test_a_rewound_primary_keeps_the_wal_that_its_last_checkpoint_spans(cluster, nodes, probe):
    primary, _, _ = nodes.settle()
    admin_url = Plan.load(cluster.directory).catalogue.admin_url(cluster.directory)
    connect = partial(psycopg.connect, admin_url, target_session_attrs="primary", autocommit=True)
    switch = "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()"
    spans = "SELECT pg_walfile_name(checkpoint_lsn) > redo_wal_file FROM pg_control_checkpoint()"
    with connect() as admin, connect() as other, ThreadPoolExecutor(1) as thread:

        def checkpoint_spans_segments():
            switching = thread.submit(other.execute, f"SELECT pg_sleep(0.005); {switch}")
            admin.execute("CHECKPOINT")
            return switching.result() and admin.execute(spans).fetchone()[0]

        cluster.wait_until(checkpoint_spans_segments)
        for _ in range(12):  # More segments than the next primary keeps.
            admin.execute(switch)
    probe.wait_for_writes()
    time.sleep(MARKED)
    clonings = cluster.log(f"{primary}-watchdog").count("cloning it again")
    with nodes.down(primary):
        probe.wait_for_writes()
        with connect() as admin:
            admin.execute("CHECKPOINT")
    nodes.settle()
    assert cluster.log(f"{primary}-watchdog").count("cloning it again") == clonings


def test_a_stranger_can_talk_to_no_part_of_a_node(cluster):
    address = Plan.load(cluster.directory).catalogue.group[0]
    where = {"host": address.host, "port": address.postgres}
    with pytest.raises(psycopg.OperationalError, match="no encryption"):
        psycopg.connect(cluster.database_url, sslmode="disable", **where)
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(cluster.database_url, password="wrong", **where)

    def answer(port, identity):
        tls = ssl.create_default_context(cafile=cluster.directory.consensus_identity.ca_file)
        if identity:
            tls.load_cert_chain(identity.cert_file, identity.key_file)
        try:
            with tls.wrap_socket(
                socket.create_connection((address.host, port), 10), server_hostname=address.host
            ) as peer:
                peer.sendall(b"GET /health HTTP/1.0\r\n\r\n")
                return peer.recv(5)
        except (ssl.SSLError, ConnectionError):
            return b""

    for port in (address.patroni, address.etcd, address.etcd_peer):
        assert answer(port, cluster.directory.consensus_identity) == b"HTTP/"
        assert answer(port, None) == answer(port, cluster.directory.identity) == b""
