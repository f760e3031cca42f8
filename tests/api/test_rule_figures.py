"""What a rule's answer and its refusal say is what then happens."""

import re

import pytest

from kestrel.model.errors import InsufficientAccountLimit, InvalidRSEExpression

GRID = """
[stores.HOME]
[stores.TOKYO]
attributes = { continent = "asia", site = "tokyo" }
[stores.MUMBAI]
attributes = { continent = "asia", site = "mumbai" }
[accounts.root]
scopes = ["demo"]
quotas = { "HOME" = "1TB", "continent=asia" = "700kB" }
"""


@pytest.fixture
def cluster(start_cluster, tmp_path):
    """A container of two datasets, which share three of four files of 100 kB."""
    cluster = start_cluster(grid=GRID)
    for n in range(4):
        (tmp_path / f"f{n}").write_bytes(bytes([n]) * 100_000)
    cluster.cli("upload", *(tmp_path / f"f{n}" for n in range(4)), "--to", "HOME", "--dataset", "demo:all")
    cluster.client.create_dataset("demo:some")
    cluster.client.attach("demo:some", [f"demo:f{n}" for n in range(3)])
    cluster.cli("dataset", "create", "demo:box", "--container")
    cluster.cli("dataset", "attach", "demo:box", "demo:all", "demo:some")
    return cluster


def test_a_file_in_two_datasets_counts_once_and_a_refusal_says_what_would_do(cluster):
    shown = cluster.json("dataset", "show", "demo:box")
    assert (shown["files"], shown["bytes"], shown["at_most"]) == (4, 400_000, False)
    assert [(one["files"], one["bytes"]) for one in cluster.json("dataset", "stores", "demo:box")] == [(4, 400_000)]
    with pytest.raises(InsufficientAccountLimit, match=r"needs 800 kB .* is 100 kB short of the 800 kB that would do"):
        cluster.client.add_rule("demo:box", sentence="two copies in Asia", dry_run=True)
    for limit, left in ("800kB", 0), ("2MB", 1_200_000):
        cluster.cli("quota", "set", "root", "continent=asia", limit)
        for grouping in "DATASET", "ALL", "NONE":
            tried = cluster.json("rule", "add", "demo:box", "two copies in Asia", "--grouping", grouping, "--dry-run")
            figures = [tried[name] for name in ("files", "bytes", "bytes_to_move", "quota_left", "at_most")]
            assert figures == [4, 400_000, 800_000, {"continent=asia": left}, False], (limit, grouping)

    for store, limit in ("TOKYO", "399999B"), ("MUMBAI", "100kB"):
        cluster.cli("quota", "set", "root", store, limit)
    refusal = cluster.cli("rule", "add", "demo:box", "two copies in Asia", check=False).stderr
    wanted = re.findall(
        r"limit on (\w+)\. That limit is (.*?) short of the (.*?) that would do", " ".join(refusal.split())
    )
    assert wanted == [("MUMBAI", "300 kB", "400 kB"), ("TOKYO", "1 B", "400 kB")]
    for store, _, enough in wanted:
        cluster.cli("quota", "set", "root", store, enough.replace(" ", ""))
    assert cluster.json("rule", "add", "demo:box", "two copies in Asia")["bytes_to_move"] == 800_000


def test_a_mistyped_value_is_refused_and_one_for_stores_to_come_is_noted(cluster):
    for where in r"continent=asia\site=tokio", "site=mumbai|site=Tokyo":
        with pytest.raises(InvalidRSEExpression, match="Did you mean tokyo"):
            cluster.client.add_rule("demo:all", where=where)
    said = cluster.cli("rule", "add", "demo:all", "--where", r"continent=asia\site=osaka").stdout
    assert "No store has site=osaka at present." in said
