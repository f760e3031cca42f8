"""A real XRootD redirector with two data servers, one of which loses its mount."""

import time
import zlib

import pytest

from kestrel.launcher.planning.certificates import Authority
from kestrel.launcher.processes import unprivileged
from tests.support.cluster import wait_until
from tests.support.stored import glob_at, name_first
from tests.support.xrootd import running_xrootd_cluster, wait_for_marker

pytestmark = pytest.mark.slow

CLUSTER = {"grid": '[stores.HOME]\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n'}


def test_a_data_server_that_has_lost_its_mount_gets_no_marker_and_no_file_on_it_counts(cluster, tmp_path):
    identity = Authority(cluster.directory.authority(cluster.directory.identity)).issue(tmp_path / "tls")
    with running_xrootd_cluster(tmp_path / "xrootd", cluster.url, identity, lookup=1) as servers:
        cluster.cli("store", "add", "BARE", "--url", servers[0].site.store.url, "--kind", "xrootd-cluster")
        cluster.cli("store", "set", "BARE", "--settling", "0s")
        wait_for_marker(cluster, servers, "BARE")
        wait_until(lambda: cluster.sql("SELECT 1 FROM stores WHERE name = 'BARE' AND cardinality(marked_at) = 2"), 120)
        (folder := tmp_path / "files").mkdir()
        for number in range(20):
            (folder / f"bare-{number}").write_text(str(number))
        cluster.cli("upload", folder, "--to", "HOME", "--dataset", "demo:bare")
        (folder := tmp_path / "first").mkdir()
        (folder / "one").write_text("So that the mover has chosen its servers.")
        cluster.cli("upload", folder, "--to", "HOME", "--dataset", "demo:first")
        cluster.cli("rule", "add", "demo:first", "--where", "BARE", "--wait")

        root = servers[0].site.root
        root.rename(root.with_name("mounted"))
        root.mkdir()
        unprivileged.hand_over(root)
        servers[0].site.plant("old/stray", b"stray")
        (manifest := tmp_path / "manifest.csv").write_text(
            f"did,path,bytes,adler32\ndemo:stray,old/stray,5,{zlib.adler32(b'stray'):x}"
        )
        refusal = cluster.cli("register", manifest, "--at", "BARE", check=False)
        assert refusal.returncode and "lost its mount" in refusal.stdout + refusal.stderr
        cluster.cli("rule", "add", "demo:bare", "--where", "BARE", "--wait", timeout=300)
        assert (
            len({name_first(path).partition(".")[0] for path in glob_at(servers[1].site.root, "demo/*/bare-*")}) == 20
        )

        cluster.kill("verifier")  # The next one calls the roll at once.
        time.sleep(8)
        assert list(root.glob(".kestrel-*")) == []
