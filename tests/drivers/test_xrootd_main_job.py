"""The main job on a real XRootD redirector with three data servers, and with its default look-up delay.

The tests share one cluster and its data, and run in order.
"""

import os
import time
import zlib
from datetime import UTC, datetime
from functools import partial

import pytest
import requests

from kestrel.launcher.planning.certificates import Authority
from tests.support.cluster import wait_until
from tests.support.early_writes import lying_in, require_writes_to_outlast_failures
from tests.support.rucio import Rucio
from tests.support.stored import glob_at, name_first
from tests.support.xrootd import running_xrootd_cluster, wait_for_marker, xrdcp

pytestmark = pytest.mark.slow

CLUSTER = {
    "grid": '[stores.HOME]\n[stores.BACK]\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n'
    '[accounts.ann]\nscopes = ["ann"]\nquotas = { "*" = "1TB" }\npassword = "a long password"\n',
    "settings": {"audit.grace": "2s"},
}
LONG = 240  # Seconds. Each question about a name that no server has takes five.


@pytest.fixture(scope="module")
def servers(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("xrootd")
    identity = Authority(cluster.directory.authority(cluster.directory.identity)).issue(folder / "tls")
    with running_xrootd_cluster(folder / "nodes", cluster.url, identity, servers=3) as servers:
        url = servers[0].site.store.url
        door = url.replace("https:", "root:")
        cluster.cli("store", "add", "CLUSTER", "--url", url, "--kind", "xrootd-cluster", "--read-url", door)
        cluster.cli("store", "set", "CLUSTER", "--settling", "0s", "--exclusive")
        wait_for_marker(cluster, servers)
        yield servers
    cluster.check()


def upload(cluster, folder, dataset, store, sizes):
    """Returns the files' contents by name."""
    files = {f"{dataset}-{number}": os.urandom(size) for number, size in enumerate(sizes)}
    (folder := folder / dataset).mkdir()
    for name, data in files.items():
        (folder / name).write_bytes(data)
    cluster.cli("upload", folder, "--to", store, "--dataset", f"demo:{dataset}", timeout=LONG)
    return files


def paths(root, dataset):
    return {name_first(path).partition(".")[0]: path for path in glob_at(root, f"demo/*/{dataset}-*")}


def contents(roots, dataset):
    return {name: path.read_bytes() for root in roots for name, path in paths(root, dataset).items()}


def wait_for_one_copy_each(roots, dataset, files):
    """A large file is copied within its store before another copy is deleted. That second copy goes soon after."""
    wait_until(lambda: sum(len(glob_at(root, f"demo/*/{dataset}-*")) for root in roots) == len(files), LONG)
    assert contents(roots, dataset) == files


def roots(servers):
    return [server.site.root for server in servers]


def move(cluster, dataset, store):
    """Leaves it one rule, at that store."""
    before = {rule.id for rule in cluster.client.rules(f"demo:{dataset}")}
    cluster.cli("rule", "add", f"demo:{dataset}", "--where", store, "--wait", timeout=LONG)
    for rule in before:
        cluster.client.remove_rule(rule)


def audit(cluster):
    return cluster.client.get("/v1/audit", store="CLUSTER")[0]


def test_it_passes_the_store_test(cluster, servers):
    cluster.cli("store", "test", "CLUSTER", "--with", "HOME", timeout=LONG)


def test_files_are_uploaded_read_copied_out_and_deleted(cluster, servers, tmp_path, monkeypatch):
    monkeypatch.setenv("X509_CERT_FILE", str(cluster.ca_file))  # For xrdcp, since a signed URL insists on TLS.
    files = upload(cluster, tmp_path, "up", "CLUSTER", [0, 1000, 3_000_000])
    assert contents(roots(servers), "up") == files
    cluster.cli("download", "demo:up", "--to", tmp_path / "down", timeout=LONG)
    assert {path.name: path.read_bytes() for path in (tmp_path / "down").rglob("up-*")} == files
    assert xrdcp(cluster.cli("replica", "urls", "demo:up-2", "--scheme", "root").stdout.strip()).stdout == files["up-2"]

    move(cluster, "up", "BACK")
    wait_until(lambda: not any(paths(root, "up") for root in roots(servers)), LONG)
    wait_for_one_copy_each([cluster.store_root("BACK")], "up", files)


def test_copies_spread_over_the_servers_and_vouch_for_deleting_their_sources(cluster, servers, tmp_path):
    files = upload(cluster, tmp_path, "in", "HOME", [3_000_000, *[1000] * 199])
    move(cluster, "in", "CLUSTER")
    wait_until(lambda: not paths(cluster.store_root("HOME"), "in"), LONG)  # The large one by a copy within the cluster.
    wait_for_one_copy_each(roots(servers), "in", files)
    assert sum(bool(paths(root, "in")) for root in roots(servers)) > 1


def test_a_server_that_is_away_costs_no_file_and_stops_no_copy(cluster, servers, tmp_path):
    files = upload(cluster, tmp_path, "away", "HOME", [1000] * 30)
    [at_home] = cluster.client.rules("demo:away")
    cluster.cli("rule", "add", "demo:away", "--where", "CLUSTER", "--wait", timeout=LONG)
    away = max(servers, key=lambda server: len(paths(server.site.root, "away")))
    behind = paths(away.site.root, "away").keys()
    others = [server for server in servers if server is not away]
    home = cluster.store_root("HOME")

    away.stop()
    try:
        cluster.client.remove_rule(at_home.id)
        cluster.cli("replica", "suspect", *(f"demo:{name}" for name in behind), "--at", "CLUSTER")
        meanwhile = upload(cluster, tmp_path, "meanwhile", "BACK", [1000] * 20)
        cluster.cli("rule", "add", "demo:meanwhile", "--where", "CLUSTER", "--wait", timeout=LONG)
        assert contents(roots(others), "meanwhile") == meanwhile
        wait_until(lambda: paths(home, "away").keys() <= behind, LONG)
        wait_until(lambda: audit(cluster)["waiting"] or audit(cluster)["losses"], LONG, every=0.5)
        assert paths(home, "away").keys() == behind, "The only copy that could be read was deleted."
        assert audit(cluster)["losses"] == {}
    finally:
        away.start()

    wait_until(lambda: not paths(home, "away") and not audit(cluster)["suspected"], LONG, every=0.5)
    assert contents(roots(servers), "away") == files and audit(cluster)["losses"] == {}


def test_dumps_on_any_server_lead_to_repair_and_to_cleaning(cluster, servers, tmp_path):
    def dump_on(server):
        time.sleep(1)  # Its name gives whole seconds, and it speaks only of the copies that were verified before that.
        listed = (path.relative_to(root) for root in roots(servers) for path in root.glob("demo/*/*"))
        name = f"dumps/dump_{datetime.now(UTC):%Y-%m-%dT%H:%M:%SZ}"
        server.site.plant(name, "".join(f"/data/{path}\n" for path in listed).encode())
        cluster.cli("audit", "collect", "CLUSTER")
        judged = "SELECT FROM dumps WHERE name = %s AND state = 'judged'"
        wait_until(lambda: cluster.sql(judged, [name]), LONG, every=0.5)

    files = upload(cluster, tmp_path, "audited", "HOME", [1000] * 3)
    cluster.cli("rule", "add", "demo:audited", "--where", "CLUSTER", "--wait", timeout=LONG)
    cluster.cli("settings", "set", "verify.patience=1s")
    next(path for root in roots(servers) for path in paths(root, "audited").values()).unlink()
    dark = servers[2].site.plant("demo/0/dark", b"dark")

    dump_on(servers[0])
    wait_until(lambda: audit(cluster)["losses"] == {"repaired": 1}, LONG, every=0.5)
    assert contents(roots(servers), "audited") == files and dark.exists()
    dump_on(servers[1])
    wait_until(lambda: not dark.exists(), LONG)


def test_an_upload_url_writes_at_one_server_and_cannot_hide_the_replica(cluster, servers):
    """A refused overwrite makes XRootD's redirector forget the file, and send the next try to another server."""

    def put(url, data):
        return requests.put(url, data, verify=cluster.ca_file, timeout=60).status_code

    new = {"did": "demo:once", "bytes": 5, "adler32": f"{zlib.adler32(b'first'):08x}"}
    [ticket] = cluster.client.post("/v1/uploads", {"store": "CLUSTER", "files": [new]})
    assert put(ticket["url"], b"first") == 201
    finish = partial(cluster.client.post, "/v1/uploads/finish", {"attempts": [ticket["attempt"]]})
    wait_until(lambda: finish()[0]["state"] == "available", LONG, every=0.5)
    through_redirector = servers[0].site.store.url + ticket["url"].partition("/data/")[2]
    assert 403 in [put(ticket["url"], b"other") for _ in range(3)]  # The path is free again once it is deleted.
    assert [put(through_redirector, b"other") for _ in range(3)] == [403] * 3
    url = cluster.cli("replica", "urls", "demo:once").stdout.strip()
    assert [requests.get(url, verify=cluster.ca_file, timeout=60).content for _ in range(3)] == [b"first"] * 3
    own = [path for root in roots(servers) for path in glob_at(root, "demo/*/once.*") if path.name not in ticket["url"]]
    assert [path.read_bytes() for path in own] == [b"first"]


def test_what_the_stock_client_wrote_outlasts_failed_registrations(cluster, servers, tmp_path):
    with Rucio(tmp_path / "ann", cluster.url, cluster.ca_file, "ann", password="a long password") as rucio:
        lying = partial(lying_in, roots(servers), "ann")
        require_writes_to_outlast_failures(rucio, "CLUSTER", "ann", tmp_path, lying)
