"""A machine's API processes share their work: small writes go to registrars, and cells' look-ups to a finder."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import count
from select import select

import psutil
import psycopg
import pytest

from kestrel.api.gate.lines import NARROWEST
from tests.api.test_heavy_calls import Heavy, sent
from tests.api.test_lists import Connection
from tests.support.api import Http
from tests.support.cluster import Cluster, wait_until

WAITING = """SELECT client_port FROM pg_stat_activity JOIN pg_locks USING (pid)
    WHERE application_name LIKE 'api@%%' AND NOT granted AND relation = %s::regclass"""
NUMBERS = count()


@pytest.fixture(scope="module", params=[1, 2], ids=["one cell", "two cells"])
def cluster(request, tmp_path_factory):
    settings = {"processes.api": 2, "processes.registrar": 1, "cells.births": "together"}
    folder = tmp_path_factory.mktemp("registrars")
    with Cluster(folder, settings, grid="[stores.A]\n[stores.B]", cells=request.param) as cluster:
        cluster.cli("scope", "add", "demo")
        cluster.cli("quota", "set", "root", "*", "1TB")
        yield cluster


def who_does(cluster, table, *call, whole=True):
    """The name of the process that waits for the table on behalf of the call, which has a connection of its own."""
    connection, cell = Connection(cluster), cluster.cells - 1  # Only a request that comes whole joins a list.
    with connection.socket, ThreadPoolExecutor(1) as thread, psycopg.connect(cluster.url_of(cell)) as holder:
        holder.execute(f"LOCK TABLE {table}")
        http = Http(cluster.url, cluster.ca_file, cluster.client.token())
        answer = thread.submit(connection.call, *call) if whole else thread.submit(http.ok, "POST", *call)
        port = wait_until(lambda: cluster.sql(WAITING, [table], cell=cell))[0]["client_port"]
        holder.rollback()
        result = answer.result()
        assert not whole or result[0] < 300
    for row in cluster.processes("api") + cluster.processes("registrar") + cluster.processes("finder"):
        if any(one.laddr.port == port for one in psutil.Process(row["pid"]).net_connections()):
            return row["name"]


def upload(cluster, folder):
    (path := folder / f"file{next(NUMBERS)}").write_text("Some bytes.")
    cluster.client.upload(path, to="A", dataset=f"demo:of-{path.name}")
    return path.name


def test_a_small_write_is_done_by_the_registrar(cluster):
    def creator():
        return who_does(cluster, "dids", f"/dids/demo/set{next(NUMBERS)}", {"type": "DATASET"})

    wait_until(lambda: creator() == "registrar-1")


def test_so_is_one_whose_client_writes_head_and_body_apart(cluster):
    def creator():
        return who_does(cluster, "dids", f"/dids/demo/set{next(NUMBERS)}", {"type": "DATASET"}, whole=False)

    wait_until(lambda: creator() == "registrar-1")


def test_look_ups_are_read_by_each_front_in_one_cell_and_by_the_finder_in_several(cluster, tmp_path):
    call = "/replicas/list", {"dids": [{"scope": "demo", "name": upload(cluster, tmp_path)}]}
    right = [{"api-1", "api-2"}] if cluster.cells == 1 else [{"finder-1"}]
    wait_until(lambda: {who_does(cluster, "outages", *call) for _ in range(10)} in right, 200)


def test_a_look_up_knows_a_store_that_was_added_just_before(cluster, tmp_path):
    http = Http(cluster.url, cluster.ca_file, cluster.client.token())
    dids = [{"scope": "demo", "name": upload(cluster, tmp_path)}]
    for store in ("C", "D", "E", "F"):
        http.ok("POST", "/v1/apply", {"grid": f'[stores.{store}]\nurl = "{cluster.url}/{store}/"'})
        http.ok("POST", "/replicas/list", {"dids": dids, "rse_expression": store})


def test_a_crowd_of_relayed_writes_is_refused_and_those_change_nothing(cluster):
    http = Http(cluster.url, cluster.ca_file, cluster.client.token())
    names = [f"crowd{number}" for number in range(3 * NARROWEST)]
    with ExitStack() as calls:
        with psycopg.connect(cluster.url_of(cluster.cells - 1)) as holder:
            holder.execute("LOCK TABLE dids")
            making = (Heavy("POST", f"/dids/demo/{name}", {"type": "DATASET"}) for name in names)
            crowd = [calls.enter_context(sent(http, call)) for call in making]
            wait_until(lambda: select([one.sock for one in crowd], [], [], 0)[0])
        answers = dict(zip(names, (one.getresponse().read().decode() for one in crowd), strict=True))
    made = {row["name"] for row in cluster.sql("SELECT name FROM dids")}
    refused = {name for name in names if "is busy" in answers[name]}
    assert refused and not refused & made and made >= {name for name in names if not answers[name]}


@pytest.mark.parametrize("fate", ["paused", "held"])
def test_all_goes_on_without_the_registrar(cluster, tmp_path, fate):
    with getattr(cluster, fate)("registrar"):
        name = upload(cluster, tmp_path)
        cluster.client.wait(cluster.client.add_rule(f"demo:of-{name}", where="B").id, timeout=120)
    [file] = cluster.client.replicas(f"demo:{name}")
    assert file.states == {"A": "AVAILABLE", "B": "AVAILABLE"}


@pytest.mark.parametrize("fate", ["paused", "held"])
def test_look_ups_go_on_without_the_finder(cluster, tmp_path, fate):
    if cluster.cells == 1:
        assert not cluster.processes("finder")
        return
    name = upload(cluster, tmp_path)
    with getattr(cluster, fate)("finder"):
        [file] = cluster.client.replicas(f"demo:{name}")
    assert file.states == {"A": "AVAILABLE"}
