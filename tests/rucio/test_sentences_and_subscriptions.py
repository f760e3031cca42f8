"""Sentences and subscriptions, as they are typed, on the default grid."""

import pytest

from tests.support.released import ReleasedCluster


def test_the_experiments_own_example_is_taken_word_for_word(cluster):
    cluster.cli("dataset", "create", "demo:example")
    text = "two copies of this dataset on tape at different sites, one on disk in Asia, delete after 180 days"
    placed = cluster.json("rule", "add", "demo:example", text)
    assert set(placed["stores"]) - {"TOKYO_DISK", "MUMBAI_DISK"} == {"GENEVA_TAPE", "CHICAGO_TAPE"}
    assert len(placed["stores"]) == 3 and cluster.json("rule", "show", placed["id"])["erases"]


def test_the_disk_copy_ends_and_the_tape_copy_stays(cluster, new_file):
    path = new_file()
    cluster.cli("upload", path, "--to", "GENEVA_DISK", "--dataset", "demo:brief")
    placed = cluster.json("rule", "add", "demo:brief", "one copy on disk in Asia for a day and one on tape", "--wait")
    rule = placed["id"]
    assert "continent=asia until" in cluster.json("rule", "show", rule)["wish"]

    def copies():
        return {store for store in placed["stores"] for one in cluster.store_files(store) if path.name in one.name}

    assert len(copies()) == 2
    cluster.cli("rule", "update", rule, "one copy on disk in Asia for 1 second and one on tape")
    cluster.wait_until(lambda: len(copies()) == 1)
    shown = cluster.json("rule", "show", rule)
    assert copies().pop().endswith("_TAPE") and (shown["wish"], shown["expires_at"]) == ("1 of type=tape", None)


def test_a_rule_until_a_date_may_be_sent_twice(cluster):
    cluster.cli("dataset", "create", "demo:dated")
    rule = {"did": "demo:dated", "sentence": "one on tape until 2999-12-31", "id": "12" * 16}
    answers = [cluster.client.post("/v1/rules", {"rules": [rule]})[0] for _ in range(2)]
    assert [(one["id"], one["error"]) for one in answers] == [(rule["id"], None)] * 2


@pytest.mark.timeout(600)
def test_a_pattern_of_the_last_release_that_cannot_be_run_is_reported_and_can_be_mended(tmp_path):
    with ReleasedCluster(tmp_path / "cluster") as cluster:
        cluster.cli("subscription", "add", "raw", "one copy at B", "--match", "pattern=raw(?!.test)")
        cluster.cli("dataset", "create", "demo:twin")
        cluster.cli("rule", "add", "demo:twin", "one copy at B")
        cluster.upgrade()
        assert "already has" in cluster.cli("rule", "add", "demo:twin", "one copy at B", check=False).stderr
        cluster.cli("dataset", "create", "demo:raw.1")
        assert "look-around" in cluster.json("subscription", "list")[0]["error"]
        assert "raw of root" in cluster.cli("status", check=False).stdout
        cluster.cli("subscription", "update", "raw", "--match", "pattern=raw", "--match", "excluded_pattern=raw.test")
        cluster.wait_until(lambda: cluster.json("rule", "list", "demo:raw.1"))
        assert cluster.json("subscription", "list")[0]["error"] is None
