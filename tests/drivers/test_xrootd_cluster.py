"""A real XRootD redirector with two data servers, one of which goes away and returns."""

import zlib

import pytest

from kestrel.launcher.planning.certificates import Authority
from tests.support.cluster import wait_until
from tests.support.xrootd import running_xrootd_cluster, wait_for_marker

pytestmark = pytest.mark.slow

CLUSTER = {"grid": '[stores.HOME]\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n'}


def test_a_data_server_that_is_away_causes_no_loss_and_no_false_deletion(cluster, tmp_path):
    def replicas(name):
        statement = """SELECT r.state, r.keep_until IS NOT NULL AS kept FROM replicas r JOIN dids d ON d.id = r.file
            WHERE d.name = %s AND r.path IS NOT NULL"""
        return [(row["state"], row["kept"]) for row in cluster.sql(statement, [name])]

    def audit():
        return cluster.client.get("/v1/audit", store="CLUSTER")[0]

    identity = Authority(cluster.directory.authority(cluster.directory.identity)).issue(tmp_path / "tls")
    with running_xrootd_cluster(tmp_path / "xrootd", cluster.url, identity, lookup=1) as servers:
        cluster.cli("store", "add", "CLUSTER", "--url", servers[0].site.store.url, "--kind", "xrootd-cluster")
        cluster.cli("store", "set", "CLUSTER", "--exclusive")  # Or no adopted file would be deleted there.
        wait_for_marker(cluster, servers)  # So it still shows while one is away.
        away = servers[0]
        files = {name: away.site.plant(f"old/{name}", name.encode()) for name in ("kept", "spare")}
        lines = [f"demo:{name},old/{name},{len(name)},{zlib.adler32(name.encode()):x}" for name in files]
        (manifest := tmp_path / "manifest.csv").write_text("\n".join(["did,path,bytes,adler32", *lines]))
        wait_until(lambda: cluster.cli("register", manifest, "--at", "CLUSTER", check=False).returncode == 0, every=1)
        cluster.cli("rule", "add", "demo:spare", "--where", "HOME", "--wait")

        cluster.cli("settings", "set", "verify.patience=60s")
        away.stop()
        cluster.cli("replica", "suspect", "demo:kept", "--at", "CLUSTER")
        cluster.client.delete("/replicas", {"rse": "CLUSTER", "files": [{"scope": "demo", "name": "spare"}]})
        wait_until(lambda: audit()["losses"] or "may be away" in "".join(audit()["waiting"]), 120)
        wait_until(lambda: replicas("spare") in ([], [("deleting", True)]), 120)
        assert (audit()["losses"], replicas("spare")) == ({}, [("deleting", True)])

        away.start()
        wait_until(lambda: not replicas("spare") and not audit()["suspected"], 120)
        assert not files["spare"].exists() and files["kept"].exists()
        assert audit()["losses"] == {} and replicas("kept")[0][0] == "available"
    cluster.check()
