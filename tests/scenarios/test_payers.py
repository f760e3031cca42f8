"""Whose a file is, and who pays for it, as users meet that on a running cluster."""

import zlib

import pytest
import urllib3

GRID = """
[stores.HOME]
[stores.MOODY]
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
[accounts.prod]
password = "a long enough password"
scopes = ["prod"]
quotas = { "*" = "1MB" }
"""
CLUSTER = {"grid": GRID}


def test_what_is_registered_for_an_account_is_its_own_with_the_dataset_and_the_rule(cluster, tmp_path):
    (cluster.store_root("HOME") / "old").write_bytes(b"physics")
    (tmp_path / "list").write_text(f"did,path,bytes,adler32\nprod:old,old,7,{zlib.adler32(b'physics'):08x}\n")
    cluster.cli("register", tmp_path / "list", "--at", "HOME", "--dataset", "prod:legacy", "--account", "prod")
    assert [cluster.client.get(f"/dids/prod/{name}")["account"] for name in ("old", "legacy")] == ["prod", "prod"]
    assert [rule["account"] for rule in cluster.json("rule", "list", "prod:legacy")] == ["prod"]


def start(client, name, data, store="HOME"):
    file = {"did": name, "bytes": len(data), "adler32": f"{zlib.adler32(data):08x}"}
    return client.post("/v1/uploads", {"store": store, "files": [file]})[0]


def put(cluster, ticket, data):
    with urllib3.PoolManager(ca_certs=str(cluster.ca_file)) as pool:
        assert pool.request("PUT", ticket["url"], body=data).status == 201


def finish(client, ticket):
    return client.post("/v1/uploads/finish", {"attempts": [ticket["attempt"]]})[0]["state"]


@pytest.fixture
def prod(cluster):
    return cluster.client_as("prod", "a long enough password")


@pytest.mark.parametrize("sent", [None, b"half"])
def test_its_owner_replaces_an_upload_that_never_arrived_though_the_quota_has_room_for_only_one(cluster, prod, sent):
    name, size = f"prod:again-{bool(sent)}", 400_000 if sent else 550_000
    first = start(prod, name, b"a" * size)
    if sent:
        put(cluster, first, sent)
    second = start(prod, name, b"b" * size)
    put(cluster, second, b"b" * size)
    assert (finish(prod, first), finish(prod, second)) == ("failed", "available")


def test_an_upload_is_not_replaced_if_it_has_arrived_or_may_have_or_is_anothers(cluster, prod):
    arrived = start(prod, "prod:arrived", b"first")
    put(cluster, arrived, b"first")
    start(prod, "prod:theirs", b"first")
    start(prod, "prod:unsure", b"first", "MOODY")
    tickets = [start(prod, "prod:arrived", b"second"), start(cluster.client, "prod:theirs", b"second")]
    with cluster.faulty("MOODY", "down"):
        tickets.append(start(prod, "prod:unsure", b"second"))
    assert [ticket["error"]["ExceptionClass"] for ticket in tickets] == ["FileConsistencyMismatch"] * 3
    assert finish(prod, arrived) == "available"
