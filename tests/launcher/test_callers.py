"""Callers that never repeat a call see none fail, whatever one part does."""

import asyncio
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, suppress
from uuid import uuid4

import psutil
import psycopg
import pytest

from kestrel.decisions.nodes import marks
from kestrel.launcher.ha import switch_over
from kestrel.launcher.ha.consensus import Consensus
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.ports import free_ports
from tests.support.api import Http
from tests.support.cluster import wait_until
from tests.support.nodes import STEADY_ROLES, Nodes
from tests.support.proxy import proxy_before

pytestmark = pytest.mark.slow
# A starved machine's failover may take longer than calls are held by default.
SETTINGS = STEADY_ROLES | {"processes.api": 2, "processes.registrar": 1, "api.outage_patience": "30s"}
CLUSTER = {"ha": True, "grid": "[stores.ONE]", "settings": SETTINGS}
CALLERS = 4


@contextmanager
def callers(cluster, url, machine=None):
    """Each makes datasets, which fails if it is done twice, and reads them back. Yields a wait for some more."""
    over, run, made, token = threading.Event(), uuid4().hex, Counter(), cluster.client.token()

    def call(number):
        http = Http(url, cluster.ca_file, token)
        while not over.is_set():
            path = f"/dids/demo/{run}-{number}-{made[number]}"
            http.ok("POST", path, {"type": "DATASET"})
            http.ok("GET", path)
            http.ok("POST", "/replicas/list", {"dids": [{"scope": "demo", "name": path.rpartition("/")[2]}]})
            made[number] += 1
            time.sleep(0.01)

    def go_on():
        goal = {number: made[number] + 5 for number in range(CALLERS)}
        wait_until(lambda: any(each.done() for each in running) or all(made[n] >= goal[n] for n in goal), 120)

    cluster.cli("scope", "add", "demo", check=False)
    with ThreadPoolExecutor(CALLERS) as threads:
        running = [threads.submit(call, number) for number in range(CALLERS)]
        try:
            go_on()
            yield go_on
            go_on()
        finally:
            over.set()
    for each in running:
        each.result()
    assert len((machine or cluster).sql("SELECT FROM dids WHERE name LIKE %s", [f"{run}-%"])) == made.total()


def test_no_call_fails_in_a_failover(cluster):
    primary, _, _ = (nodes := Nodes(cluster)).settle()
    waiting = "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE '%note_commit%'"
    # A new connection could try the paused standby first, for so long that it is replaced.
    with callers(cluster, cluster.url) as go_on, psycopg.connect(nodes.admin_url(primary), autocommit=True) as admin:

        def kill_amid_a_commit():
            with cluster.paused(nodes.view().synchronous):
                time.sleep(0.1)
                if caught := admin.execute(waiting).rowcount:
                    cluster.kill(primary)
            return caught

        wait_until(kill_amid_a_commit, every=0.1)
        go_on()
    nodes.settle()


def test_behind_the_proxy_no_call_fails_with_its_process(cluster):
    with proxy_before(cluster.directory, [cluster.url]) as url, callers(cluster, url) as go_on:
        for name in "api-1", "registrar-1", "api-2":
            cluster.kill(name)
            go_on()
            wait_until(lambda name=name: cluster.processes(name))


def test_behind_the_proxy_no_call_fails_with_a_frozen_machine(cluster):
    address, argv = f"127.0.0.1:{free_ports(1)[0]}", [sys.executable, "-m", "kestrel", "run", "api"]
    with subprocess.Popen(argv, env=cluster.environment | {"KESTREL_LISTEN": address}) as other:
        try:
            wait_until(lambda: any(one.status == "LISTEN" for one in psutil.Process(other.pid).net_connections("tcp")))
            with proxy_before(cluster.directory, [cluster.url, f"https://{address}"]) as url, callers(cluster, url):
                other.send_signal(signal.SIGSTOP)
        finally:
            other.kill()


def test_a_call_that_the_proxy_sends_again_is_done_once(cluster):
    cluster.cli("scope", "add", "demo", check=False)
    http, once = Http(cluster.url, cluster.ca_file, cluster.client.token()), {"X-Kestrel-Call": str(uuid4())}
    calls = once, once, {"X-Kestrel-Call": str(uuid4())}, {"X-Kestrel-Call": "no id"}
    replies = [http("POST", "/dids/demo/sent-again", {"type": "DATASET"}, headers) for headers in calls]
    assert [reply.status_code for reply in replies] == [201, 201, 409, 400]


def test_no_call_fails_in_a_switch_over_or_when_the_nodes_are_restarted(cluster):
    primary, standby, _ = (nodes := Nodes(cluster)).settle()
    with callers(cluster, cluster.url) as go_on:
        assert cluster.json("switch-over") == {"cell": 0, "from": primary, "primary": standby}
        go_on()
        assert nodes.settle()[0] == standby
        handed_over = cluster.log(f"{standby}-watchdog").count("hands over")
        cluster.cli("restart", standby)
    assert cluster.log(f"{standby}-watchdog").count("hands over") == handed_over + 1
    assert nodes.settle()[0] != standby
    assert "no replicated catalogue node of cell 1" in cluster.cli("switch-over", "--cell", "1", check=False).stderr


def test_a_primary_keeps_its_role_while_patroni_is_paused(cluster):
    def patronictl(word):
        config = cluster.dir / f"{primary}.patroni.yml"
        argv = [sys.executable, "-c", "from patroni.ctl import ctl; ctl()", "-c", config, word, "--wait"]
        subprocess.run(argv, check=True, capture_output=True)

    async def hand_over():
        node = Plan.load(cluster.directory).groups(cluster.directory)[0].nodes[primary]
        async with node.session() as session:
            return await switch_over.hand_over(node, Consensus(session, node.group))

    primary, _, _ = (nodes := Nodes(cluster)).settle()
    patronictl("pause")
    try:
        with callers(cluster, cluster.url):
            for command in ["switch-over"], ["restart", f"{primary}-patroni"]:
                refused = cluster.cli(*command, check=False)
                assert refused.returncode and "Patroni is paused" in refused.stderr
            assert not asyncio.run(hand_over())  # As when its machine stops.
    finally:
        patronictl("resume")
    assert nodes.settle()[0] == primary


@contextmanager
def no_failover(cluster, primary, standby):
    with cluster.paused(*(f"{name}-{role}" for name in (primary, standby) for role in ("watchdog", "patroni"))):
        yield


def marked(cluster):
    """Both standbys have a mark that names them."""
    primary, *standbys = (nodes := Nodes(cluster)).settle()

    def says(name):
        with psycopg.connect(nodes.admin_url(name)) as connection:
            return connection.execute(f"SELECT {marks.RUN}, {marks.READ}").fetchone()

    def has_it():
        (holder, one), (witness, other) = map(says, standbys)
        return one == other and (mark := marks.parse(one)) and (mark.holder, mark.witness) == (holder, witness)

    wait_until(has_it)
    return nodes, primary, *standbys


def look_up(http, name, **options):
    return http("POST", "/replicas/list", {"dids": [{"scope": "demo", "name": name}]}, **options)


def upload(cluster, folder):
    cluster.cli("scope", "add", "demo", check=False)
    cluster.cli("quota", "set", "root", "*", "1TB")
    (path := folder / uuid4().hex).write_text("Some bytes.")
    cluster.client.upload(path, to="ONE", dataset="demo:looked-up")
    return path.name


@pytest.mark.parametrize("inside_a_record", [False, True])
def test_look_ups_go_on_without_the_primary_and_show_the_last_write(cluster, tmp_path, inside_a_record):
    nodes, primary, standby, _ = marked(cluster)
    anonymous = Http(cluster.url, cluster.ca_file)
    with ExitStack() as stack:
        (replaying := nodes.child(standby, "startup")).suspend()  # A look-up that did not wait for it would be stale.
        stack.callback(replaying.resume)
        name, root = upload(cluster, tmp_path), Http(cluster.url, cluster.ca_file, cluster.client.token())
        new, revoked = (root.ok("POST", "/v1/login/copy")["token"] for _ in range(2))
        assert look_up(anonymous.with_token(revoked), name).ok
        anonymous.with_token(revoked).ok("POST", "/v1/logout")
        stack.enter_context(no_failover(cluster, primary, standby))
        if inside_a_record:
            stack.enter_context(cut_inside_a_record(nodes, primary, standby))
        cluster.kill(primary)
        with ThreadPoolExecutor(1) as thread:
            waiting = thread.submit(look_up, anonymous.with_token(new), name)
            assert not wait([waiting], 1).done
            replaying.resume()
            assert name in waiting.result(20).text and waiting.result().ok
        assert look_up(root, "never-made").status_code == 404
        assert look_up(anonymous.with_token(revoked), name).status_code == 401
    nodes.settle()


def resume_if_there(sender):
    """It has woken with its primary, and ends at once if its standby has given it up."""
    with suppress(psutil.NoSuchProcess):
        sender.resume()


@contextmanager
def cut_inside_a_record(nodes, primary, standby):
    """The standby's receiver is stopped while it takes a long record."""
    receiver = nodes.child(standby, "walreceiver")
    received = "SELECT (pg_last_wal_receive_lsn() - '0/0')::bigint"
    write = "SELECT (pg_logical_emit_message(false, '', repeat('x', 30000000), true) - '0/0')::bigint"
    with (
        psycopg.connect(nodes.admin_url(primary), autocommit=True) as writer,
        psycopg.connect(nodes.admin_url(standby), autocommit=True) as reader,
        ExitStack() as stack,
    ):
        receiver.suspend()
        try:
            [(end,)] = writer.execute(write)
            inside = end - 30_000_000  # With its pages' headers, it began some 90 kB earlier.
            sent = "SELECT FROM pg_stat_replication WHERE application_name = %s AND sent_lsn - '0/0' > %s"
            wait_until(lambda: writer.execute(sent, [standby, inside + 2 * 2**17]).rowcount, every=0.01)
            for (sender,) in writer.execute("SELECT pid FROM pg_stat_replication").fetchall():
                (process := psutil.Process(sender)).suspend()  # The sockets hold far less than the record.
                stack.callback(resume_if_there, process)
        finally:
            receiver.resume()
        wait_until(lambda: inside < reader.execute(received).fetchone()[0] < end)
        yield


def test_a_standby_that_was_replaced_unawares_answers_no_look_up(cluster, tmp_path):
    nodes, primary, standby, spare = marked(cluster)
    root, receiver = Http(cluster.url, cluster.ca_file, cluster.client.token()), nodes.child(standby, "walreceiver")
    with ExitStack() as stack, ThreadPoolExecutor(1) as thread:
        receiver.suspend()
        stack.callback(resume_if_there, receiver)
        name = upload(cluster, tmp_path)
        assert nodes.view().synchronous == spare
        with no_failover(cluster, primary, spare):
            cluster.kill(primary)
            receiver.terminate()  # Before it reads what has waited for it.
            receiver.resume()
            assert not wait([waiting := thread.submit(look_up, root, name)], 2).done
        assert name in waiting.result().text and waiting.result().ok
    nodes.settle()


@pytest.mark.parametrize("connected", [True, False], ids=["the standby follows", "the standby has hung up"])
def test_no_standby_answers_for_a_primary_that_is_only_paused(cluster, tmp_path, connected):
    """That may still hide a commit that the standby shows, and would then take an answer back."""
    name, root = upload(cluster, tmp_path), Http(cluster.url, cluster.ca_file, cluster.client.token())
    nodes, primary, standby, _ = marked(cluster)
    with ThreadPoolExecutor(1) as thread, no_failover(cluster, primary, standby), ExitStack() as stack:
        replica = stack.enter_context(psycopg.connect(nodes.admin_url(standby), autocommit=True))
        receiver = nodes.child(standby, "walreceiver")
        stack.enter_context(cluster.paused(primary))
        if not connected:
            receiver.terminate()
            wait_until(lambda: not replica.execute("SELECT FROM pg_stat_wal_receiver").rowcount, every=0.01)
        assert not wait([waiting := thread.submit(look_up, root, name)], 2).done
    assert name in waiting.result().text and waiting.result().ok
    nodes.settle()


def test_look_ups_go_on_through_a_failover_of_the_cell_that_has_the_directory(start_cluster, tmp_path):
    cluster = start_cluster(settings=STEADY_ROLES, grid="[stores.ONE]", ha=True, cells=2)
    names = [upload(cluster, tmp_path) for _ in range(6)]
    cluster.cli("restart", "api")  # It forgets where they are.
    _, primary, standby, _ = marked(cluster)
    root = Http(cluster.url, cluster.ca_file, cluster.client.token())
    with no_failover(cluster, primary, standby):
        cluster.kill(primary)
        assert all(name in look_up(root, name, timeout=20).text for name in names)
        assert look_up(root, "never-made", timeout=20).status_code == 404
