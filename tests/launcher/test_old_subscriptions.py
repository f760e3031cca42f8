"""Subscriptions that each release's own processes have served, and then today's."""

import pytest

from tests.support.released import RELEASE_0_1, RELEASE_0_2, RELEASE_0_3, ReleasedCluster

pytestmark = pytest.mark.slow

RULES = """SELECT name, clauses -> 0 ->> 'expression', round(extract(epoch FROM expires_at - r.created_at) / 3600)
    FROM rules r JOIN dids d ON d.id = did WHERE NOT ended AND subscription IS NOT NULL"""
IDLE = "SELECT WHERE NOT EXISTS (TABLE unmatched) AND NOT EXISTS (SELECT FROM matches WHERE due IS NOT NULL)"
IDLE += " AND NOT EXISTS (SELECT FROM subscriptions WHERE next_did IS NOT NULL)"


@pytest.mark.parametrize(
    ("commit", "sentence", "meant"),
    [
        (RELEASE_0_1, "one copy on disk at B or tape for 1.000 days", "type=disk&(B|type=tape)"),
        (RELEASE_0_2, "one copy at B for 1.000 days", "B"),
        (RELEASE_0_3, "one copy at B for a day", "B"),
    ],
)
def test_a_subscription_goes_on_as_it_was(tmp_path, commit, sentence, meant):
    def rules():
        cluster.wait_until(lambda: cluster.sql(IDLE))
        return sorted(tuple(row.values()) for row in cluster.sql(RULES))

    with ReleasedCluster(tmp_path, commit=commit) as cluster:
        cluster.cli("subscription", "add", "raw", sentence, "--match", "pattern=raw")
        cluster.cli("subscription", "add", "kept", "one copy at A", "--match", "pattern=kept")
        for name in ("raw.1", "raw.2"):
            cluster.cli("dataset", "create", f"demo:{name}")
        with cluster.held("evaluator"):
            cluster.cli("dataset", "create", "demo:kept")
            cluster.client.add_rule("demo:kept", where="A", by_upload=True)
        assert rules() == [("raw.1", meant, 24), ("raw.2", meant, 24)]
        cluster.cli("rule", "remove", cluster.json("rule", "list", "demo:raw.1")[0]["id"])
        cluster.cli("subscription", "remove", "kept")
        cluster.upgrade()

        assert not cluster.sql("SELECT FROM rules WHERE by_upload")
        cluster.cli("dataset", "create", "demo:raw.3")
        assert rules() == [("raw.2", meant, 24), ("raw.3", meant, 24)]
        [listed] = cluster.json("subscription", "list")
        assert (listed["wishes"], listed["error"]) == ([f"1 of {meant}"], None)
        cluster.cli("subscription", "apply", "raw")
        assert rules() == [("raw.2", meant, 24), ("raw.3", meant, 24)]
