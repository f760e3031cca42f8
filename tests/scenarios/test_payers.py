"""Whose a file is, and who pays for it, as users meet that on a running cluster."""

import zlib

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
