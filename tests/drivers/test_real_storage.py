"""A cluster with two real XRootD stores, added as docs/storage.md says."""

import os
import subprocess
import sys
from dataclasses import replace
from functools import partial
from pathlib import Path

import pytest

from kestrel.launcher.planning.certificates import Authority
from kestrel.model.stores import StoreKind
from tests.support.cluster import wait_until
from tests.support.early_writes import lying_in, require_writes_to_outlast_failures
from tests.support.rucio import Rucio, RucioError
from tests.support.standins import Issuer
from tests.support.stored import rglob_at
from tests.support.xrootd import make_marker, running_xrootd

pytestmark = pytest.mark.slow

CLUSTER = {
    "grid": """
        stores = { HOME = {}, BACK = {} }
        accounts.root = { scopes = ["demo"], quotas = { "*" = "1TB" } }
        accounts.ann = { scopes = ["ann"], quotas = { "*" = "1TB" }, password = "a long password" }
    """
}
EVENTS = """SELECT e.kind FROM events e JOIN dids d ON d.id = e.did JOIN stores s ON s.id = e.store
    WHERE d.name = %s AND s.name = 'SPACES'"""
PUT_OFF = "SELECT FROM tasks WHERE error LIKE '%may be away%'"
NOT_FOUND = "SELECT FROM replicas WHERE state = 'deleting' AND keep_until > catalogue_now() + '1h'"


@pytest.fixture
def servers(cluster, tmp_path):
    identity = Authority(cluster.directory.authority(cluster.directory.identity)).issue(tmp_path / "tls")
    with (
        running_xrootd(tmp_path / "one", cluster.url, identity, "ONE") as one,
        running_xrootd(tmp_path / "two", cluster.url, identity, "TWO") as two,
    ):
        for site in (one, two):
            cluster.cli("store", "add", site.store.name, "--url", site.store.url)
            cluster.cli("store", "set", site.store.name, "--settling", "0s")
        yield one, two


def held(root):
    try:
        return sorted(path.read_bytes() for path in root.glob("demo/*/*"))
    except FileNotFoundError:
        return None


def test_files_flow_through_real_stores_and_are_reaped(cluster, servers, tmp_path):
    one, two = servers
    (folder := tmp_path / "up").mkdir()
    for size in (0, 1000, 3_000_000):
        (folder / f"f{size}").write_bytes(os.urandom(size))
    contents = sorted(path.read_bytes() for path in folder.iterdir())

    def copy(source, destination, root):
        before = {rule.id for rule in cluster.client.rules("demo:real")}
        cluster.cli("rule", "add", "demo:real", "--where", destination, "--source", source, "--wait")
        assert held(root) == contents
        for rule in before:
            cluster.client.remove_rule(rule)

    cluster.cli("upload", folder, "--to", "HOME", "--dataset", "demo:real")
    copy("HOME", "ONE", one.root)
    copy("ONE", "TWO", two.root)
    wait_until(lambda: held(cluster.store_root("HOME")) == held(one.root) == [])

    download = [sys.executable, Path(sys.executable).with_name("rucio"), "download", "demo:real", "--dir", tmp_path]
    subprocess.run(download, env=cluster.environment, check=True, timeout=120)
    assert sorted(path.read_bytes() for path in (tmp_path / "real").iterdir()) == contents

    copy("TWO", "BACK", cluster.store_root("BACK"))
    wait_until(lambda: held(two.root) == [])
    cluster.check()


@pytest.fixture
def rucio(cluster, tmp_path):
    with Rucio(tmp_path / "ann", cluster.url, cluster.ca_file, "ann", password="a long password") as one:
        yield one


def test_a_store_gets_no_marker_and_no_upload_until_its_site_has_shown_its_disk(cluster, rucio, tmp_path):
    identity = Authority(cluster.directory.authority(cluster.directory.identity)).issue(tmp_path / "tls")
    with running_xrootd(tmp_path / "bare", cluster.url, identity, "BARE", mounted=False) as site:
        cluster.cli("store", "add", "BARE", "--url", site.store.url, "--kind", "xrootd")
        tried = cluster.cli("store", "test", "BARE", check=False)
        assert tried.returncode and ".kestrel-mounted" in tried.stdout
        assert not list(site.root.glob(".kestrel-????????????????"))
        (path := tmp_path / "unmounted").write_bytes(b"physics")
        item = {"path": path, "rse": "BARE", "did_scope": "ann"}
        refused = cluster.cli("upload", path, "--to", "BARE", "--dataset", "demo:unmounted-set", check=False)
        assert refused.returncode and ".kestrel-mounted" in refused.stdout + refused.stderr
        for options in {}, {"register_after_upload": True}, {"no_register": True}:
            with pytest.raises(RucioError):
                rucio.upload([item | options])
        assert not rglob_at(site.root, "unmounted*") and not cluster.sql("SELECT FROM dids WHERE name = 'unmounted'")

        make_marker(site, ".kestrel-mounted")
        cluster.cli("store", "set", "BARE", "--settling", "0s")
        rucio.upload([item])
        wait_until(lambda: cluster.sql("SELECT FROM stores WHERE name = 'BARE' AND marker IS NOT NULL"))
        require_writes_to_outlast_failures(rucio, "BARE", "ann", tmp_path, partial(lying_in, [site.root], "ann"))


def test_a_link_to_a_partition_that_is_away_is_told_from_a_lost_file(cluster, tmp_path):
    """With `oss.space`, each name is a link into one of the server's partitions."""
    identity = Authority(cluster.directory.authority(cluster.directory.identity)).issue(tmp_path / "tls")
    with running_xrootd(tmp_path / "spaces", cluster.url, identity, "SPACES") as site:
        cluster.cli("store", "add", "SPACES", "--url", site.store.url, "--kind", "xrootd")
        cluster.cli("store", "set", "SPACES", "--settling", "0s")
        wait_until(lambda: cluster.sql("SELECT FROM stores WHERE name = 'SPACES' AND marker IS NOT NULL"))
        (folder := tmp_path / "up").mkdir()
        for name in ("hidden", "spare", "gone"):
            (folder / name).write_text(name)
        cluster.cli("upload", folder, "--to", "HOME", "--dataset", "demo:spaces")
        rules = {name: cluster.client.add_rule(f"demo:{name}", where="SPACES").id for name in os.listdir(folder)}
        assert {cluster.client.wait(rule, timeout=60).state for rule in rules.values()} == {"OK"}
        paths = {path.read_text(): path for path in site.root.glob("demo/*/*")}
        paths["gone"].unlink()
        for name in ("hidden", "spare"):
            paths[name].rename(site.state / name)
            paths[name].symlink_to(site.state / "partition" / name)
        cluster.client.remove_rule(rules["spare"])
        cluster.cli("download", "demo:spaces", "--where", "SPACES", "--to", tmp_path / "down", check=False)

        def events(name):
            return {row["kind"] for row in cluster.sql(EVENTS, [name])}

        wait_until(lambda: "replica.bad" in events("gone"))
        wait_until(lambda: "replica.bad" in events("hidden") or cluster.sql(PUT_OFF))
        wait_until(lambda: "replica.deleted" in events("spare") or cluster.sql(NOT_FOUND))
        assert "replica.bad" not in events("hidden") and "replica.deleted" not in events("spare")


@pytest.mark.parametrize("export", ["", " r/o"], ids=["writable", "read-only"])
async def test_a_link_is_seen_under_any_name_and_a_refusal_to_say_leaves_it_open(tmp_path, export):
    with (
        Issuer(tmp_path) as issuer,
        running_xrootd(tmp_path / "x", issuer.url, issuer.identity, export=export, mounted=False) as site,
    ):
        store, driver = replace(site.store, kind=StoreKind.XROOTD), issuer.driver()
        (site.root / "a b").mkdir()
        for name in (names := ["a b/run 7", "a b/café", "a b/y=1+2", "a b/50%"]):
            (site.root / name).symlink_to(tmp_path / "away")
        try:
            assert [await driver.dangles(store, name) for name in names] == [True] * len(names)
            assert await driver.dangles(store, "a b/gone") == bool(export)
        finally:
            await driver.close()
        assert os.listdir(site.root) == ["a b"]
