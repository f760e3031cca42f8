"""Callers that never repeat a call see none fail, whatever one part does."""

import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from uuid import uuid4

import psutil
import pytest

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
def callers(cluster, url):
    """Each makes datasets, which fails if it is done twice, and reads them back. Yields a wait for some more."""
    over, run, made, token = threading.Event(), uuid4().hex, Counter(), cluster.client.token()

    def call(number):
        http = Http(url, cluster.ca_file, token)
        while not over.is_set():
            path = f"/dids/demo/{run}-{number}-{made[number]}"
            http.ok("POST", path, {"type": "DATASET"})
            http.ok("GET", path)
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
    assert len(cluster.sql("SELECT FROM dids WHERE name LIKE %s", [f"{run}-%"])) == made.total()


def test_no_call_fails_in_a_failover(cluster):
    primary, standby, _ = (nodes := Nodes(cluster)).settle()
    waiting = "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE '%%note_commit%%'"
    with callers(cluster, cluster.url) as go_on:

        def kill_amid_a_commit():
            with cluster.paused(standby):
                time.sleep(0.1)
                if caught := cluster.sql(waiting):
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
