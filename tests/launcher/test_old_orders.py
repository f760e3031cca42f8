"""Orders to erase that the last release took."""

from tests.support.released import ReleasedCluster


def test_an_inherited_order_lapses_and_a_restarted_window_stays_whole(tmp_path):
    with ReleasedCluster(tmp_path / "cluster") as cluster:
        with cluster.client_as("ada", "ada's password") as ada:
            ada.post("/dids/ada/left", {"type": "DATASET", "lifetime": 86400})
        cluster.cli("account", "retire", "ada", "--heir", "root")
        cluster.cli("dataset", "create", "demo:set")
        cluster.cli("erase", "demo:set")
        cluster.cli("rule", "remove", cluster.client.add_rule("demo:set", where="A").id)
        before = {one["did"]: one["due"] for one in cluster.json("erase", "--list")}
        assert before.keys() == {"ada:left", "demo:set"}
        cluster.upgrade()
        cluster.wait_until(lambda: len(cluster.json("erase", "--list")) == 1)
        assert [(one["did"], one["due"]) for one in cluster.json("erase", "--list")] == [
            ("demo:set", before["demo:set"])
        ]
        cluster.check()
