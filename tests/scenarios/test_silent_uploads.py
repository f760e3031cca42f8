"""An upload whose store falls silent once it has taken the bytes, and comes back without them."""

import zlib

import pytest

from kestrel.client.stores import Stores
from tests.support.stored import name_first


@pytest.fixture(scope="module", autouse=True)
def short_window(cluster):
    cluster.cli("settings", "set", "upload.window=5s")


def lose_at_the_store(cluster, name):
    cluster.fault("GENEVA_DISK", "hang")
    for path in cluster.store_files("GENEVA_DISK"):
        if name_first(path).startswith(name):
            path.unlink()


def fate(cluster, name):
    def ended():
        rows = cluster.sql("SELECT state::text FROM dids WHERE name = %s", [name]) or [{"state": "abandoned"}]
        return rows[0]["state"] != "provisional" and rows[0]["state"]

    return cluster.wait_until(ended)


def test_one_that_its_client_knows_to_be_written_becomes_a_lost_file(cluster, tmp_path, monkeypatch):
    put = Stores.put

    def put_and_lose(*arguments):
        put(*arguments)
        lose_at_the_store(cluster, "sure")

    monkeypatch.setattr(Stores, "put", put_and_lose)
    (path := tmp_path / "sure").write_bytes(b"physics")
    with cluster.faulty("GENEVA_DISK", "ok"), cluster.paused("verifier"):
        result = cluster.client.upload([path], to="GENEVA_DISK", dataset="demo:silent", patience=0)
    assert result.pending and fate(cluster, "sure") == "registered"


def test_one_that_may_never_have_been_written_is_given_up(cluster):
    file = {"did": "demo:unsure", "bytes": 1, "adler32": f"{zlib.adler32(b'a'):08x}"}
    [ticket] = cluster.client.post("/v1/uploads", {"store": "LYON_DISK", "files": [file]})
    with cluster.faulty("LYON_DISK", "hang"):
        [answer] = cluster.client.post("/v1/uploads/finish", {"attempts": [ticket["attempt"]]})
    assert answer["state"] == "pending" and fate(cluster, "unsure") == "abandoned"
