"""A real XRootD cluster, one of whose data servers lacks its mount from the start."""

from contextlib import suppress

import pytest

from kestrel.launcher import unprivileged
from kestrel.launcher.certificates import Authority
from tests.drivers.test_xrootd_bare_server import CLUSTER  # noqa: F401
from tests.support.xrootd import running_xrootd_cluster, wait_for_marker

pytestmark = pytest.mark.known


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="KP8-bare-data-server")
def test_a_data_server_that_is_first_seen_without_its_mount_takes_no_files(cluster, tmp_path):
    identity = Authority(cluster.directory.authority(cluster.directory.identity)).issue(tmp_path / "tls")
    with running_xrootd_cluster(tmp_path / "xrootd", cluster.url, identity, lookup=1) as servers:
        root = servers[0].site.root
        root.rename(root.with_name("mounted"))
        root.mkdir()
        unprivileged.hand_over(root)
        cluster.cli("store", "add", "CLUSTER", "--url", servers[0].site.store.url, "--kind", "xrootd-cluster")
        cluster.cli("store", "set", "CLUSTER", "--settling", "0s")
        with suppress(AssertionError):  # It is right if the bare one never gets it.
            wait_for_marker(cluster, servers)
        (folder := tmp_path / "files").mkdir()
        for number in range(20):
            (folder / f"new-{number}").write_text(str(number))
        cluster.cli("upload", folder, "--to", "HOME", "--dataset", "demo:new")
        cluster.cli("rule", "add", "demo:new", "--where", "CLUSTER", "--wait", timeout=300)
        if hidden := list(root.glob("demo/*/new-*")):
            pytest.fail(f"The rule is OK, and the mount will hide {len(hidden)} of its copies.")
