"""What the releases' clients and catalogues have of uploads, beyond `test_unfinished_work.py`."""

import os
import subprocess
import sys

import pytest

from tests.scenarios.test_payers import finish, put, start
from tests.support.released import (
    RELEASE_0_2,
    RELEASE_0_3,
    RELEASE_0_4,
    RELEASES,
    SINCE_0_3,
    ReleasedCluster,
    released_source,
)
from tests.support.stopwatch import Stopwatch

pytestmark = pytest.mark.slow

GRID = """
[stores.HOME]
capacity = "1GB"
[stores.SLOW]
settling = "1h"
[stores.FAR]
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
"""
LISTED = "SELECT FROM replicas r JOIN dids ON id = file WHERE name = %s AND r.state = 'available'"
UNFIT = "SELECT FROM stores WHERE marker IS NULL OR sick_reading_since IS NOT NULL OR sick_writing_since IS NOT NULL"


@pytest.mark.parametrize("commit", RELEASES)
def test_pending_and_repeated_uploads_are_finished_after_the_upgrade(commit, tmp_path):
    with ReleasedCluster(tmp_path / "cluster", {"upload.keep": "1d"}, grid=GRID, commit=commit) as cluster:
        client = cluster.client
        with cluster.held("verifier", "mover"):
            start(client, "demo:pending", b"physics", "HOME")  # A first try, which was never written.
            put(cluster, pending := start(client, "demo:pending", b"physics", "HOME"), b"physics")
            put(cluster, settling := start(client, "demo:settling", b"physics", "SLOW"), b"physics")
            finish(client, settling)
            client.add_rule("demo:settling", where="FAR")
            cluster.wait_until(lambda: cluster.sql("SELECT FROM locks"))
            cluster.fault("HOME", "down")
            assert finish(client, pending) == "pending"
            cluster.stop()
        cluster.upgrade()
        cluster.check()
        stages = cluster.sql("SELECT attempt::jsonb ->> 'stage' AS stage FROM replica_notes")
        assert sorted(row["stage"] for row in stages if row["stage"] != "settling") == [
            "open",
            "pending" if commit in SINCE_0_3 else "open",  # Earlier releases kept no record of that answer.
        ]
        cluster.fault("HOME", "ok")
        cluster.wait_until(lambda: cluster.sql(LISTED, ["pending"]) and len(cluster.sql(LISTED, ["settling"])) == 2)
        cluster.check()


@pytest.mark.parametrize("commit", [RELEASE_0_2, RELEASE_0_3, RELEASE_0_4])
def test_the_client_of_0_3_uploads_in_seconds_and_an_earlier_one_is_told_to_upgrade(commit, start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID)
    # Until then no store can take a guard copy. The client is told of an hour's settling, and 0.3's sleeps for 10 s.
    cluster.wait_until(lambda: not cluster.sql(UNFIT))
    (path := tmp_path / "file").write_bytes(os.urandom(4_000_000))
    environment = cluster.environment | {"PYTHONPATH": str(released_source(tmp_path, commit))}
    command = [
        "timeout",
        "60",
        sys.executable,
        "-m",
        "kestrel",
        "upload",
        path,
        "--to",
        "SLOW",
        "--dataset",
        "demo:set",
    ]
    stopwatch = Stopwatch(cluster)
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as done:
        errors, (_, unhindered) = done.stderr.read(), stopwatch.read()
    if commit in SINCE_0_3:
        assert done.returncode == 0 and unhindered < 10 and cluster.sql(LISTED, ["file"]), errors
    else:
        assert done.returncode and "needs 0.3.0 or later" in errors
