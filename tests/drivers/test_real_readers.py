"""Readers as processes: one that `kestrel up` starts, and one that a site runs beside real XRootD and S3 servers."""

import os
import subprocess
import sys
from contextlib import ExitStack
from types import SimpleNamespace

import psutil
import pytest

from kestrel.launcher.planning.certificates import Authority
from kestrel.launcher.processes.ports import free_ports
from tests.audit.test_lone_witness import rot
from tests.drivers.test_xrootd_main_job import LONG, contents, move, paths, upload
from tests.support.cluster import wait_until
from tests.support.seaweed import Seaweed
from tests.support.xrootd import running_xrootd

pytestmark = pytest.mark.slow

CLUSTER = {
    "grid": 'stores.HOME.readers = ["local"]\naccounts.root = { scopes = ["demo"], quotas = { "*" = "1TB" } }',
    "settings": {"audit.every": "never", "upload.keep": "0s"},
}
SIZES = [3_000_000, 1_500_000]


def readers_of(cluster, store):
    return list(cluster.client.store(store)["readers"].values())


@pytest.fixture(scope="module")
def site(cluster, tmp_path_factory):
    folder, [port] = tmp_path_factory.mktemp("site"), free_ports(1)
    tls = Authority(cluster.directory.authority(cluster.directory.identity)).issue(folder / "tls")
    with ExitStack() as stack:
        xrootd = stack.enter_context(running_xrootd(folder / "xrootd", cluster.url, tls))
        bucket = stack.enter_context(Seaweed(folder, tls)).bucket("S3")
        given = {"CALLERS": tls.ca_file, "CA_FILE": tls.ca_file, "TLS_CERT": tls.cert_file, "TLS_KEY": tls.key_file}
        given |= {"STORE_URLS": f"{xrootd.store.url} {bucket.store.url}", "LISTEN": f"127.0.0.1:{port}"}
        environment = os.environ | {f"KESTREL_{key}": str(value) for key, value in given.items()}
        process = subprocess.Popen([sys.executable, "-m", "kestrel", "run", "reader"], env=environment)
        stack.enter_context(process)
        stack.callback(process.terminate)
        for name, store, *kind in (
            ("X", xrootd.store, "xrootd"),
            ("S3", bucket.store, "s3", "--keys", bucket.server.keys_file),
        ):
            reader = f"https://127.0.0.1:{port}"
            cluster.cli("store", "add", name, "--url", store.url, "--site", name, "--reader", reader, "--kind", *kind)
            cluster.cli("store", "set", name, "--settling", "0s")
        wait_until(lambda: all(readers_of(cluster, name) == [None] for name in ("HOME", "X", "S3")), LONG)
        yield SimpleNamespace(root=xrootd.root, reader=psutil.Process(process.pid))
    assert process.returncode == 0
    cluster.check()


def test_data_moves_through_them_all_and_no_witness_is_copied(cluster, site, tmp_path):
    files, home = upload(cluster, tmp_path, "run", "HOME", SIZES), cluster.store_root("HOME")
    before = site.reader.io_counters().read_chars
    for store, root in ("X", home), ("S3", site.root), ("HOME", None):
        move(cluster, "run", store)
        wait_until(lambda root=root: not (root and paths(root, "run")), LONG)
    wait_until(lambda: len(cluster.sql("SELECT FROM replicas")) == len(files), LONG)
    assert contents([home], "run") == files
    assert sum(one.op == "copy" for one in cluster.store_log("HOME")) == len(files)
    assert site.reader.io_counters().read_chars - before >= 2 * sum(SIZES)  # At XRootD and at S3.


def test_rot_behind_xrootds_cached_checksum_is_found_and_mended(cluster, site, tmp_path):
    files = upload(cluster, tmp_path, "rot", "HOME", SIZES[:1])
    [first] = cluster.client.rules("demo:rot")
    cluster.cli("rule", "add", "demo:rot", "--where", "X", "--wait", timeout=LONG)
    rot(spoilt := paths(site.root, "rot")["rot-0"])
    cluster.client.remove_rule(first.id)
    wait_until(lambda: not spoilt.exists() and not paths(cluster.store_root("HOME"), "rot"), LONG)
    assert contents([site.root], "rot") == files


def test_one_that_is_away_shows_in_the_status_until_it_is_taken_out(cluster, site):
    [own], [port] = cluster.client.store("HOME")["readers"], free_ports(1)
    assert [row["name"] for row in cluster.json("ps") if row["role"] == "reader"] == ["reader-home-1"]
    cluster.cli("store", "set", "HOME", "--reader", own, "--reader", away := f"https://127.0.0.1:{port}")
    wait_until(lambda: f"The reader {away} is not used" in cluster.cli("status", check=False).stdout, LONG)
    assert f"{own}; {away}, not used: cannot connect" in " ".join(cluster.cli("store", "show", "HOME").stdout.split())
    cluster.cli("store", "set", "HOME", "--reader", own)
    assert readers_of(cluster, "HOME") == [None]
