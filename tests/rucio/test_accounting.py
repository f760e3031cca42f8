"""Accounting on a running cluster, through the stock client, the command and the metrics."""

import requests


def test_stored_copied_and_read_bytes_are_accounted_for(cluster, mei, new_file, dataset, tmp_path):
    did = f"mei:{dataset}"
    mei.cli("upload", "--rse", "GENEVA_DISK", "--scope", "mei", did, new_file(), new_file())
    with cluster.faulty("TOKYO_DISK", "corrupt"):
        [rule] = mei.add_replication_rule([{"scope": "mei", "name": dataset}], 1, "TOKYO_DISK", activity="T0 Export")
        cluster.wait_until(lambda: sum(cluster.json("usage", "activities", "T0 Export")["total"]["failed"]))
    cluster.cli("rule", "wait", rule)
    assert (mei.get_metadata("mei", dataset)["access_cnt"], cluster.json("dataset", "show", did)["read_at"]) == (
        0,
        None,
    )
    mei.cli("download", did, "--dir", tmp_path / "stock")
    cluster.cli("download", did, "--to", tmp_path / "own")

    def has(path, **query):
        return sum(cluster.client.get(path, **query)["total"]["bytes"]) == 6000

    cluster.wait_until(lambda: has("/v1/usage/traffic", activity="T0 Export"))
    for by, name in ("store", "TOKYO_DISK"), ("account", "mei"), ("scope", "mei"):
        cluster.wait_until(lambda: has("/v1/usage", by=by, name=name, store="TOKYO_DISK", days=1))  # noqa: B023
        assert name in cluster.cli("usage", f"{by}s").stdout and " kB" in cluster.cli("usage", f"{by}s", name).stdout
    assert "> TOKYO_DISK" in cluster.cli("usage", "links", "--failing", "--limit", "1").stdout
    cluster.wait_until(lambda: mei.get_metadata("mei", dataset)["access_cnt"] == 4)
    assert mei.get_metadata("mei", dataset)["accessed_at"] >= mei.get_metadata("mei", dataset)["created_at"]
    assert mei.list_dids("mei", [{"access_cnt.gte": 4}]) == [dataset]
    assert did in cluster.cli("usage", "reads").stdout and "Last read" in cluster.cli("dataset", "show", did).stdout

    cluster.wait_until(lambda: mei.list_rse_usage_history("TOKYO_DISK")[0]["files"] == 2)
    assert mei.get_account_usage_history("mei", "TOKYO_DISK")[-1]["bytes"] == 6000
    [usage] = mei.get_rse_usage("TOKYO_DISK", {"per_account": True})
    assert [(one["account"], one["used"]) for one in usage["account_usages"]] == [("mei", 6000)]
    assert "account: mei" in mei.cli("--legacy", "list-rse-usage", "TOKYO_DISK", "--show-accounts")

    def metrics():
        return requests.get(f"{cluster.url}/metrics", verify=cluster.ca_file, timeout=60).text

    assert '"mei"' not in metrics()
    cluster.cli("settings", "set", "metrics.names=10")
    cluster.wait_until(lambda: all(f'kestrel_{by}_bytes{{{by}="mei"}}' in metrics() for by in ("account", "scope")))


def test_an_activity_with_a_long_name_is_found_by_that_name(cluster, mei, new_file, dataset):
    activity = "long " * 60 + "name"
    mei.cli("upload", "--rse", "GENEVA_DISK", "--scope", "mei", f"mei:{dataset}", new_file())
    mei.add_replication_rule([{"scope": "mei", "name": dataset}], 1, "LYON_DISK", activity=activity)
    cluster.wait_until(lambda: sum(cluster.client.get("/v1/usage/traffic", activity=activity)["total"]["files"]))


def test_a_removed_store_that_held_nothing_at_any_midnight_can_be_asked_about(cluster):
    cluster.client.post("/rses/BRIEF", {})
    cluster.cli("store", "remove", "BRIEF")
    assert cluster.json("usage", "links", "--from", "BRIEF")["series"] == []
