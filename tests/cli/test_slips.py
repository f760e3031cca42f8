"""A command that succeeds has done what it says, and a slip is refused or pointed out."""

import json

import pytest

CLUSTER = {
    "grid": '[stores.A]\n[stores.B]\n[stores.OLD]\ntype = "tape"\n'
    '[accounts.root]\nscopes = ["demo", "demo2"]\nquotas = { "*" = "1GB" }'
}


def refusal(cluster, *words):
    done = cluster.cli(*words, check=False)
    assert done.returncode
    return done.stderr


def subscribe(cluster, name, account="root", **options):
    options |= {"filter": {"pattern": name}, "replication_rules": [{"copies": 1, "rse_expression": "A"}]}
    cluster.client.post(path := f"/subscriptions/{account}/{name}", {"options": options})
    return path


def test_a_subscriptions_lifetime_can_be_taken_away_or_ended(cluster):
    def state():
        [one] = cluster.client.get(path)
        return one["state"], bool(one["lifetime"])

    path = subscribe(cluster, "timed", lifetime=0)
    assert state() == ("ACTIVE", False)
    for days, *after in (1, "ACTIVE", True), (None, "ACTIVE", True), (False, "ACTIVE", False), (0, "INACTIVE", True):
        cluster.client.put(path, {"options": {"lifetime": days}})
        assert list(state()) == after


def test_a_deleted_accounts_subscription_can_be_stopped_and_removed(cluster):
    cluster.client.post("/accounts/omar", {"type": "USER"})
    path = subscribe(cluster, "left", "omar")
    cluster.client.delete("/accounts/omar")
    cluster.client.put(path, {"options": {"state": "I"}})
    assert cluster.client.get(path)[0]["state"] == "INACTIVE"
    cluster.cli("subscription", "remove", "left", "--account", "omar")
    assert "omar" not in [one["account"] for one in cluster.client.get("/subscriptions")]


def test_a_scopes_name_means_that_scope_alone(cluster):
    cluster.cli("subscription", "add", "raw", "one copy at B", "--match", "scope=demo", "--match", "pattern=raw.*")
    for did in "demo2:raw", "demo:raw":
        cluster.client.create_dataset(did)
    cluster.wait_until(lambda: list(cluster.client.rules("demo:raw")))
    assert not list(cluster.client.rules("demo2:raw"))


@pytest.mark.parametrize(
    ("words", "said"),
    [
        (["--match", "scope=dmeo"], "No scope matches"),
        (["--match", "pattern=run*"], "for any text"),
        (["three copies on disk"], "places for 2"),
        (["two copies on disk plus one at A"], "too few stores"),
    ],
)
def test_a_subscription_that_would_not_do_what_it_says_is_refused(cluster, words, said):
    before = cluster.client.get(path := subscribe(cluster, name := said.replace(" ", "-")))
    assert said in refusal(cluster, "subscription", "update", name, *words)
    assert cluster.client.get(path) == before


def test_a_pause_of_an_activity_that_no_rule_has_is_refused_or_pointed_out(cluster):
    cluster.client.create_dataset("demo:tidy")
    cluster.cli("rule", "add", "demo:tidy", "--where", "A", "--activity", "Consolidation")
    assert "'Consolidation'" in refusal(cluster, "activity", "pause", "Consolidaton")
    assert "No rule has" in cluster.cli("activity", "pause", "Export").stderr
    assert "'Export'" in refusal(cluster, "activity", "resume", "export")
    assert not cluster.cli("activity", "pause", "Consolidation").stderr


def test_a_search_names_a_key_that_no_data_has(cluster):
    cluster.client.post("/dids/demo/muons", {"type": "DATASET", "meta": {"stream": "muon"}})
    assert "'strem'" in cluster.cli("search", "demo", "strem=muon").stderr
    assert "No data has" not in cluster.cli("search", "demo", "stream=tau", "length>1").stderr


def test_the_search_for_cold_data_finds_what_was_never_read(cluster):
    cluster.client.create_dataset("demo:cold")
    for key, year, found in ("lt", 2200, ["cold"]), ("lt", 2000, []), ("gt", 2000, []):
        filters = json.dumps([{"name": "cold", f"accessed_at.{key}": f"{year}-01-01"}])
        assert (cluster.client.get("/dids/demo/dids/search", filters=filters) or []) == found


def test_rucios_usage_has_held_bytes_and_outlasts_a_store(cluster, tmp_path):
    client = cluster.client
    (tmp_path / "f").write_bytes(bytes(500))
    cluster.cli("upload", tmp_path / "f", "--to", "A", "--dataset", "demo:held")
    client.remove_rule(next(client.rules("demo:held")).id)
    cluster.wait_until(
        lambda: [(one["used"], one["held"]) for one in client.get("/v1/quotas", account="root")] == [(0, 500)]
    )
    for kind in "local", "global":
        usage = client.get(f"/accounts/root/usage/{kind}")
        assert [(one["bytes"], one["bytes_remaining"]) for one in usage] == [(500, 10**9 - 500)]
    client.delete("/rses/OLD")
    assert not any(day["used"] for day in client.get("/rses/OLD/usage/history") or [])
