"""Changing, erasing, describing and subscribing, through the stock client and our own command, on a cluster."""

import json

import pytest

from tests.support.rucio import Rucio, RucioError
from tests.support.stored import name_first

CLUSTER = {"settings": {"erasure.window": "1h"}}
SENTENCE = "two copies on tape at different sites, one on disk in Asia, delete after 180 days"


@pytest.fixture
def uploaded(mei, new_file, dataset):
    """Two files in mei's dataset at GENEVA_DISK, under the upload's rule."""
    paths = [new_file(), new_file()]
    into = {"rse": "GENEVA_DISK", "did_scope": "mei", "dataset_scope": "mei", "dataset_name": dataset}
    mei.upload([{"path": str(path), **into} for path in paths])
    return paths


@pytest.fixture
def short_window(cluster):
    cluster.client.put("/v1/settings", {"erasure.window": "1s"})
    yield
    cluster.client.put("/v1/settings", {"erasure.window": "1h"})


def stores_of(cluster, path):
    return {
        store
        for store in cluster.stores
        for found in cluster.store_files(store)
        if name_first(found).startswith(path.name)
    }


def named(name):
    return [{"scope": "mei", "name": name}]


def test_the_stock_client_suspends_a_rule_and_lets_it_go_on(cluster, mei, raj, uploaded, dataset):
    with cluster.held("mover"):
        [rule] = raj.add_replication_rule(named(dataset), 1, "TOKYO_DISK")
        with pytest.raises(RucioError, match="AccessDenied"):
            mei.update_replication_rule(rule, {"state": "SUSPENDED"})
        raj.cli("rule", "update", rule, "--suspend")
    assert [(one["id"], one["state"]) for one in raj.list_replication_rules({"state": "U"})] == [(rule, "SUSPENDED")]
    raj.cli("rule", "update", rule, "--stuck")
    cluster.wait_until(lambda: raj.get_replication_rule(rule)["state"] == "OK")


def test_a_rule_keeps_its_id_through_update_move_and_reduce(cluster, mei, raj, uploaded, dataset):
    [rule] = raj.add_replication_rule(named(dataset), 2, "continent=asia")
    raj.cli("rule", "update", rule, "--lifetime", 3600, "--priority", 5, "--comment", "mine", "--activity", "Analysis")
    shown = raj.get_replication_rule(rule)
    assert (shown["priority"], shown["comments"], shown["activity"]) == (5, "mine", "Analysis") and shown["expires_at"]

    assert raj.reduce_replication_rule(rule, 1, "TOKYO_DISK") == rule
    cluster.wait_until(lambda: stores_of(cluster, uploaded[0]) == {"GENEVA_DISK", "MUMBAI_DISK"})
    assert raj.cli("rule", "move", rule, "--rses", "LYON_DISK").strip() == rule
    cluster.wait_until(lambda: stores_of(cluster, uploaded[0]) == {"GENEVA_DISK", "LYON_DISK"})

    raj.update_replication_rule(rule, {"locked": True, "lifetime": None})
    for refused, reason in [
        (lambda: raj.move_replication_rule(rule, "TOKYO_DISK", {}), "is locked"),
        (lambda: raj.update_replication_rule(rule, {"state": "OK"}), "'state'"),
        (lambda: raj.update_replication_rule(rule, {"account": "mei"}), "AccessDenied"),
        (lambda: raj.reduce_replication_rule(rule, 0), "locked"),
        (lambda: mei.update_replication_rule(rule, {"locked": False}), "AccessDenied"),
    ]:
        with pytest.raises(RucioError, match=f"(?s){reason}"):
            refused()
    cluster.cli("rule", "update", rule, "--account", "mei", "--unlocked", "--wait")
    assert mei.get_replication_rule(rule)["account"] == "mei"
    mei.delete_replication_rule(rule)
    history = mei.cli("rule", "history", f"mei:{dataset}")
    assert history.count("insertion") == 2 and history.count("deletion") == 1


def test_the_sentence_says_back_what_it_understood_and_is_carried_out(cluster, new_file):
    path = new_file()
    cluster.cli("upload", path, "--to", "LYON_DISK", "--dataset", "demo:told")
    [upload_rule] = cluster.json("rule", "list", "demo:told")
    tried = cluster.json("rule", "add", "demo:told", SENTENCE, "--dry-run")
    assert (tried["id"], tried["bytes_to_move"], len(cluster.json("rule", "list", "demo:told"))) == (None, 9000, 1)
    assert 0 < tried["quota_left"]["*"] <= 100 * 10**12 - 9000
    said = "\n".join(tried["understood"])
    assert "3 copies in all" in said and "demo:told is ERASED" in said and f"ends rule {upload_rule['id']}" in said

    rule = cluster.json("rule", "add", "demo:told", SENTENCE, "--wait")["id"]
    assert stores_of(cluster, path) - {"TOKYO_DISK", "MUMBAI_DISK"} == {"LYON_DISK", "GENEVA_TAPE", "CHICAGO_TAPE"}
    assert cluster.json("rule", "show", rule)["erases"]
    assert cluster.json("rule", "move", upload_rule["id"], "SAOPAULO_DISK", "--dry-run")["bytes_to_move"] == 3000
    assert cluster.json("rule", "show", upload_rule["id"])["where"] == "LYON_DISK"
    cluster.cli("rule", "update", rule, "one copy on tape in Europe, for a year", "--wait")
    assert not cluster.json("rule", "show", rule)["erases"]
    cluster.wait_until(lambda: stores_of(cluster, path) == {"LYON_DISK", "GENEVA_TAPE"})
    assert "Did you mean tape?" in cluster.cli("rule", "add", "demo:told", "one on taep", check=False).stderr


def test_a_file_that_is_only_on_tape_is_offered_its_recall(cluster, new_file, tmp_path):
    path = new_file()
    cluster.cli("upload", path, "--to", "LYON_DISK", "--dataset", "demo:cold")
    [rule] = cluster.json("rule", "list", "demo:cold")
    cluster.cli("rule", "move", rule["id"], "GENEVA_TAPE", "--wait")
    cluster.wait_until(lambda: stores_of(cluster, path) == {"GENEVA_TAPE"})
    refused = cluster.cli("download", "demo:cold", "--to", tmp_path / "got", check=False)
    cluster.cli(*refused.stderr.partition("To recall from tape: kestrel ")[2].splitlines()[0].split())
    cluster.cli("download", "demo:cold", "--to", tmp_path / "got")
    assert (tmp_path / "got" / path.name).read_bytes() == path.read_bytes()


def test_delete_after_erases_what_the_stock_client_uploaded(cluster, mei, uploaded, dataset, short_window):
    sentence = "one copy in Asia, delete after 2 seconds"
    assert "not own" in cluster.cli("rule", "add", f"mei:{dataset}", sentence, "--dry-run").stdout
    assert "ERASED" in cluster.cli("rule", "add", f"mei:{dataset}", sentence, "--account", "mei").stdout
    cluster.wait_until(lambda: not any(stores_of(cluster, path) for path in uploaded))
    with pytest.raises(RucioError, match="DataIdentifierNotFound"):
        mei.get_did("mei", dataset)
    with pytest.raises(RucioError, match="never used again"):
        mei.add_dataset("mei", dataset)


def test_erase_says_what_it_waits_for_and_undo_brings_the_rules_back(cluster, mei, raj, uploaded, dataset):
    [own] = mei.list_did_rules("mei", dataset)
    [theirs] = raj.add_replication_rule(named(dataset), 1, "LYON_DISK")
    assert f"rule {theirs} of raj" in cluster.cli("erase", f"mei:{dataset}", "--yes").stdout
    assert [rule["id"] for rule in mei.list_did_rules("mei", dataset)] == [theirs]
    raj.delete_replication_rule(theirs)
    cluster.wait_until(lambda: cluster.json("erase", "--list", f"mei:{dataset}")[0]["stage"] == "window")
    assert cluster.json("erase", f"mei:{dataset}", "--undo")["restored_rules"] == [own["id"]]
    assert cluster.json("erase", "--list", "--account", "mei") == []


def test_a_lifetime_is_set_shown_and_cancelled_with_the_stock_command(cluster, mei, uploaded, dataset, short_window):
    mei.cli("did", "remove", f"mei:{dataset}")
    assert mei.get_metadata("mei", dataset)["expired_at"]
    mei.cli("did", "remove", "--undo", f"mei:{dataset}")
    assert mei.get_metadata("mei", dataset)["expired_at"] is None
    cluster.cli("dataset", "lifetime", f"mei:{dataset}", "1s")
    cluster.wait_until(lambda: not any(stores_of(cluster, path) for path in uploaded))


def test_held_copies_are_reported_and_erased_in_bulk(cluster, new_file, tmp_path):
    paths = [new_file() for _ in range(3)]
    cluster.cli("upload", *paths, "--to", "CHICAGO_DISK", "--dataset", "demo:held")
    cluster.cli("rule", "remove", cluster.json("rule", "list", "demo:held")[0]["id"])
    total = {"account": "root", "store": "CHICAGO_DISK", "files": 3, "bytes": 9000}
    cluster.wait_until(lambda: total in cluster.json("held", "list"))
    assert cluster.json("held", "erase", "--store", "CHICAGO_DISK") == {"files": 3, "bytes": 9000, "changed": False}
    assert cluster.json("held", "erase", "--store", "CHICAGO_DISK", "--yes")["files"] == 3
    assert all(file["erasing"] for file in cluster.json("held", "files", "--store", "CHICAGO_DISK"))
    assert cluster.json("held", "erase", "--undo")["files"] == 3

    cluster.client.put("/v1/settings", {"erasure.window": "0s"})
    assert cluster.json("held", "erase", f"demo:*{paths[0].name}", "--yes")["files"] == 1
    cluster.wait_until(lambda: not stores_of(cluster, paths[0]))
    cluster.client.put("/v1/settings", {"erasure.window": "1h"})
    assert len(cluster.json("dataset", "files", "demo:held")) == 2


def test_metadata_is_set_searched_and_removed(cluster, mei, raj):
    for name, meta in {
        "m_a": {"energy": 7, "stream": "muon"},
        "m_b": {"energy": 13.6},
        "mxc": {"stream": "mu%"},
    }.items():
        mei.add_dataset("mei", name, meta=meta)
    mei.add_container("mei", "m_all")
    mei.attach_dids("mei", "m_all", named("m_b"))
    mei.cli("did", "metadata", "set", "mei:mxc", "--key", "energy", "--value", "100")
    mei.set_metadata_bulk("mei", "m_b", {"good": True, "stream": "egamma"})

    def found(*filters, **options):
        return raj.list_dids("mei", list(filters), **options)

    assert found({"name": "m_*"}) == ["m_a", "m_all", "m_b"]
    assert found({"name": "m_*"}, did_type="container") == found({"name": "m_*", "type": "container"}) == ["m_all"]
    assert found({"energy.gt": "10"}) == ["m_b", "mxc"]
    assert found({"energy.gte": 7, "energy.lt": 13.6}, {"stream": "mu%"}) == ["m_a", "mxc"]
    assert found({"stream": "mu*", "stream.ne": "muon"}) == found({"energy": 100.0}) == ["mxc"]
    assert found({"good": "True"}) == found({"name": "m_all", "energy.gt": 1}, recursive=True) == ["m_b"]
    assert found({"name": "m_a", "length": 0, "account": "mei", "created_after": "2020-01-01T00:00:00.000Z"}) == ["m_a"]
    assert found({"name": "'; DROP TABLE dids; --"}) == found({"name": "m*", "length.gt": 0}) == []
    assert raj.cli("did", "list", "mei:m*", "--filter", "type=dataset,energy>50", "--short").split() == ["mei:mxc"]
    assert [one["did"] for one in cluster.json("search", "mei", "energy<=7")] == ["mei:m_a"]

    mei.cli("did", "metadata", "unset", "mei:m_a", "--key", "stream")
    cluster.cli("metadata", "set", "mei:m_a", "tag=v1")
    assert raj.get_metadata("mei", "m_a", plugin="JSON") == cluster.json("metadata", "show", "mei:m_a")
    assert raj.get_metadata("mei", "m_a", plugin="JSON") == {"energy": 7, "tag": "v1"}
    for refused, reason in [
        (lambda: mei.delete_metadata("mei", "m_a", "stream"), "KeyNotFound"),
        (lambda: mei.set_metadata("mei", "m_a", "bytes", 1), "'bytes'"),
        (lambda: mei.set_metadata("mei", "m_a", "note", "x" * 3000), "2,000 bytes"),
        (lambda: mei.set_metadata("mei", "m_all", "note", "x", recursive=True), "'recursive'"),
        (lambda: found({"length.gt": "many"}), "cannot be a value of length"),
        (lambda: found({"energy.above": 1}), "not a filter"),
    ]:
        with pytest.raises(RucioError, match=f"(?s){reason}"):
            refused()


def test_a_sample_and_the_stores_that_hold_it_whole(cluster, mei, raj, uploaded, dataset):
    raj.create_did_sample("mei", dataset, "raj", "drawn", 1)
    [file] = raj.list_files("raj", "drawn")
    assert file["name"] in [path.name for path in uploaded]
    assert cluster.json("dataset", "sample", f"mei:{dataset}", "demo:every", "--files", 50)["files"] == 2
    cluster.cli("rule", "add", "raj:drawn", "one copy in Sao Paulo", "--wait")
    holdings = cluster.json("dataset", "stores", f"mei:{dataset}")
    assert [(one["store"], one["complete"]) for one in holdings] == [("GENEVA_DISK", True), ("SAOPAULO_DISK", False)]


def test_subscriptions_give_rules_to_new_data_and_on_request_to_old(cluster, mei, tmp_path):
    cluster.client.post("/v1/apply", {"grid": '[accounts.boss]\npassword = "boss-secret"\nadmin = true'})
    wanted = {"scope": ["mei"], "pattern": r"raw\.", "excluded_pattern": ".*test", "stream": ["muon", "egamma"]}
    templates = [{"copies": "*", "rse_expression": "continent=asia", "lifetime": "3600"}]
    mei.add_dataset("mei", "raw.old", meta={"stream": "muon"})
    with Rucio(tmp_path, cluster.url, cluster.ca_file, "boss", password="boss-secret") as boss:
        options = ("--account", "raj", "--filter", json.dumps(wanted), "--rule", json.dumps(templates))
        boss.cli("subscription", "add", "raw", *options, "--comment", "first")
        boss.update_subscription("raw", "raj", comments="second")
        assert "second" in mei.cli("subscription", "list", "--account", "raj")
        for name in ("raw.test", "cooked.raw.1", "raw.late"):
            mei.add_dataset("mei", name, meta={"stream": "muon"} if name != "raw.late" else None)
        mei.set_metadata("mei", "raw.late", "stream", "egamma")

        def ruled():
            return {(rule["name"], rule["copies"]) for rule in mei.list_subscription_rules("raj", "raw")}

        cluster.wait_until(ruled)
        assert ruled() == {("raw.late", 2)}
        cluster.cli("subscription", "apply", "raw", "--account", "raj")
        cluster.wait_until(lambda: ruled() == {("raw.late", 2), ("raw.old", 2)})
        with pytest.raises(RucioError, match=r"(?s)chained_algorithm"):
            boss.update_subscription("raw", "raj", replication_rules=[templates[0] | {"chained_algorithm": "x"}])
        boss.deactivate_subscription("raw", "raj")
    assert mei.list_subscriptions("raw")[0]["state"] == "INACTIVE"

    cluster.cli("subscription", "add", "ours", "one copy on tape", "--match", r"pattern=raw\.test", "--existing")
    cluster.wait_until(lambda: mei.list_did_rules("mei", "raw.test"))
    assert "one copy on tape" in cluster.cli("subscription", "list").stdout
    cluster.cli("subscription", "remove", "ours")
    assert len(mei.list_did_rules("mei", "raw.test")) == 1
    cluster.check()


def test_a_rule_that_an_administrator_has_locked_is_not_unlocked_by_its_owner(cluster, mei, uploaded, dataset):
    [rule] = (one["id"] for one in mei.list_did_rules("mei", dataset))
    cluster.cli("rule", "update", rule, "--locked")
    assert mei.get_replication_rule(rule)["locked"]
    with pytest.raises(RucioError, match="AccessDenied"):
        mei.update_replication_rule(rule, {"locked": False})
    cluster.cli("rule", "update", rule, "--unlocked")
    mei.update_replication_rule(rule, {"locked": False, "comment": "It is not locked, so this lifts nothing."})
