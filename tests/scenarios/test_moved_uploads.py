"""A client may ask about its upload long after the file has left that store."""

import time

import pytest

from kestrel.model.errors import ReplicaNotFound
from tests.scenarios.test_payers import CLUSTER, finish, put, start

__all__ = ["CLUSTER"]


def test_an_upload_that_has_moved_on_has_succeeded_and_a_later_one_that_failed_has_not(cluster):
    def rows():
        return cluster.sql("SELECT FROM replicas JOIN stores s ON s.id = store WHERE s.name = 'HOME'")

    client = cluster.client
    cluster.cli("settings", "set", "upload.keep=0s")
    put(cluster, passed := start(client, "demo:f", b"physics"), b"physics")
    assert finish(client, passed) == "available"
    cluster.cli("rule", "add", "demo:f", "one copy at MOODY")
    cluster.wait_until(lambda: not rows())
    assert finish(client, passed) == "available"
    claim = {"rse": "HOME", "files": [{"scope": "demo", "name": "f", "state": "A"}]}  # As Rucio's client does.
    client.put("/replicas", claim)

    cluster.cli("settings", "set", "upload.window=1s")
    time.sleep(1)  # An attempt's id has its start to the second.
    with cluster.held("verifier"):
        unwritten = start(client, "demo:f", b"physics")
        with pytest.raises(ReplicaNotFound, match="has not arrived"):
            client.put("/replicas", claim)
    cluster.wait_until(lambda: not rows())
    assert finish(client, unwritten) == "failed"
