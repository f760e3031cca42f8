"""A rule at a marked store waits for its approver, through Rucio's client and the command."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from uuid import uuid4

import pytest

from kestrel.model.errors import Duplicate, KestrelError, RuleNotFound, UnsupportedOperation
from tests.support.rucio import Rucio, RucioError

CLUSTER = {
    "grid": """
    [stores.A]
    [stores.B]
    [stores.VAULT]
    attributes = { requires_approval = "true", rule_approvers = "boss,deputy" }
    [stores.SAFE]
    attributes = { requires_approval = "true", rule_approvers = "deputy" }
    [accounts.root]
    quotas = { A = "1GB" }
    [accounts.mei]
    password = "mei-secret"
    scopes = ["mei"]
    quotas = { A = "1GB", B = "1GB", SAFE = "1GB", VAULT = "1GB" }
    [accounts.boss]
    password = "boss-secret"
    quotas = { "*" = "1GB" }
    [accounts.poor]
    password = "poor-secret"
    """
}


@pytest.fixture(scope="module")
def people(cluster, tmp_path_factory):
    with ExitStack() as stack:
        yield [
            stack.enter_context(
                Rucio(tmp_path_factory.mktemp(name), cluster.url, cluster.ca_file, name, password=f"{name}-secret")
            )
            for name in ("mei", "boss", "poor")
        ]


@pytest.fixture
def data(cluster, people, tmp_path):
    (path := tmp_path / uuid4().hex).write_bytes(b"physics")
    people[0].add_dataset("mei", name := uuid4().hex)
    assert not cluster.client.upload(path, to="A", dataset=f"mei:{name}").failed
    return {"scope": "mei", "name": name}


def refused(kind):
    return pytest.raises(RucioError, match=f"^{kind}")


def history(cluster, rule):
    return [(one["kind"], one["actor"]) for one in cluster.json("events", "--kind", "rule") if one["rule"] == rule]


def test_a_rule_at_a_marked_store_is_shown_everywhere_and_copies_nothing_until_it_is_approved(cluster, people, data):
    mei, boss, poor = people
    [rule] = mei.add_replication_rule([data], 1, "VAULT", lifetime=86400, comment="for the paper")
    shown = mei.get_replication_rule(rule)
    assert (shown["state"], shown["expires_at"], shown["comments"]) == ("WAITING_APPROVAL", None, "for the paper")
    assert "boss, deputy or an administrator" in shown["error"]
    lists = mei.list_did_rules(**data), mei.list_account_rules("mei"), boss.list_replication_rules({"state": "W"})
    assert all(shown in found for found in lists)
    assert shown not in boss.list_replication_rules({"state": "R"}) + boss.list_account_rules("boss")
    [listed] = [one for one in cluster.json("rule", "approvals") if one["id"] == rule]
    assert (listed["bytes"], listed["lifetime"], listed["approvers"]) == (7, "1 d", ["boss", "deputy"])
    assert cluster.client.wait(rule, timeout=0).state == "WAITING_APPROVAL"
    assert [one["rse"] for one in mei.list_dataset_replicas(**data)] == ["A"]
    with refused("DuplicateRule"):
        mei.add_replication_rule([data], 1, "VAULT")
    with refused("UnsupportedOperation"):
        mei.update_replication_rule(rule, {"lifetime": None})
    for stranger in mei, poor:
        with refused("AccessDenied"):
            stranger.approve_replication_rule(rule)
    for _ in range(2):
        boss.approve_replication_rule(rule)
    cluster.cli("rule", "wait", rule[:8])
    assert mei.get_replication_rule(rule)["expires_at"]
    assert [one["id"] for one in mei.list_did_rules(**data)].count(rule) == 1
    assert "VAULT" in [one["rse"] for one in mei.list_dataset_replicas(**data)]
    cluster.wait_until(lambda: len(history(cluster, rule)) > 2)
    assert history(cluster, rule)[:3] == [("rule.asked", "mei"), ("rule.approved", "boss"), ("rule.added", "mei")]
    with refused("UnsupportedOperation"):
        boss.deny_replication_rule(rule)
    cluster.check()


def test_quota_is_checked_at_the_approval_and_a_rule_that_lacks_it_waits_on(cluster, people, data):
    _, boss, poor = people
    [rule] = poor.add_replication_rule([data], 1, "VAULT", ask_approval=True)
    with refused("InsufficientAccountLimit"):
        boss.approve_replication_rule(rule)
    assert poor.get_replication_rule(rule)["state"] == "WAITING_APPROVAL"
    cluster.cli("quota", "set", "poor", "VAULT", "7B")
    cluster.cli("rule", "approve", rule[:8])
    assert cluster.client.wait(rule).state == "OK"


def test_a_rule_is_denied_with_a_reason_or_withdrawn(cluster, people, data):
    mei, boss, poor = people
    [denied], [withdrawn] = (mei.add_replication_rule([data], 1, where) for where in ("VAULT", "SAFE"))
    with refused("AccessDenied"):
        poor.delete_replication_rule(withdrawn)
    mei.delete_replication_rule(withdrawn)
    boss.deny_replication_rule(denied, reason="no room this year")
    for rule in denied, withdrawn:
        with refused("RuleNotFound"):
            mei.get_replication_rule(rule)
        with refused("RuleNotFound"):
            boss.approve_replication_rule(rule)
    assert "no room this year" in cluster.cli("history", f"mei:{data['name']}").stdout


def test_no_other_way_leads_a_rule_to_a_marked_store(cluster, people, data):
    mei, boss, _ = people
    [wide] = mei.add_replication_rule([data], 1, "B|VAULT|SAFE")
    with refused("AccessDenied"):  # It is not named at both.
        boss.approve_replication_rule(wide)
    mei.add_dataset("mei", name := uuid4().hex, rules=[{"copies": 1, "rse_expression": "VAULT"}])
    assert [one["state"] for one in mei.list_did_rules("mei", name)] == ["WAITING_APPROVAL"]
    [plain] = mei.add_replication_rule([data], 1, "B")
    with refused("AccessDenied"):
        mei.move_replication_rule(plain, "B|VAULT", {})
    carousel = {"did": f"mei:{data['name']}", "store": "VAULT", "disk": 1000}
    with pytest.raises(KestrelError, match="need approval"):
        cluster.client_as("mei", "mei-secret").post("/v1/carousels", carousel)
    [own] = boss.add_replication_rule([data], 1, "VAULT")
    assert boss.get_replication_rule(own)["state"] != "WAITING_APPROVAL"


def test_any_rule_may_ask_and_a_faulty_one_is_refused_at_once(cluster, people, data):
    mei, boss, _ = people
    [rule] = mei.add_replication_rule([data], 1, "B", ask_approval=True)
    with refused("AccessDenied"):
        boss.approve_replication_rule(rule)
    cluster.cli("rule", "deny", rule)
    with refused("InsufficientTargetRSEs"):
        mei.add_replication_rule([data], 2, "VAULT")
    with refused("DataIdentifierNotFound"):
        mei.add_replication_rule([data, data | {"name": "none"}], 1, "VAULT")
    assert not [one for one in mei.list_did_rules(**data) if one["state"] == "WAITING_APPROVAL"]
    with pytest.raises(KestrelError, match="needs approval"):
        cluster.client.add_rule(f"mei:{data['name']}", sentence="one copy at B, delete after 9 days", ask_approval=True)


def test_the_dry_run_of_a_waiting_rule_names_the_erasure_of_its_data(cluster, data):
    cluster.cli("dataset", "lifetime", did := f"mei:{data['name']}", "30d", "--yes")
    notes = cluster.client.add_rule(did, where="B", account="boss", ask_approval=True, dry_run=True).notes
    assert ["does NOT hold" in note for note in notes if "ERASED" in note] == [True]


def test_a_repeat_with_the_same_id_makes_one_rule_before_and_after_the_approval(cluster, data):
    def ask(**more):
        terms = {"where": "B", "account": "mei", "ask_approval": True, "id": id_} | more
        return cluster.client.add_rule(f"mei:{data['name']}", **terms)

    id_ = uuid4().hex
    assert ask(dry_run=True).stores == ["B"] and not cluster.json("rule", "list", f"mei:{data['name']}")[1:]
    first, second = ask(), ask()
    assert first.waits and first == second
    with pytest.raises(Duplicate):
        ask(priority=5)
    cluster.cli("rule", "approve", first.id)
    late = ask()
    assert (late.id, late.waits) == (first.id, False)


def test_of_an_approval_and_a_denial_at_once_only_one_succeeds(cluster, data):
    rule = cluster.client.add_rule(f"mei:{data['name']}", where="B", account="mei", ask_approval=True).id

    def decide(approve):
        try:
            cluster.client.put(f"/rules/{rule}", {"options": {"approve": approve}})
        except (RuleNotFound, UnsupportedOperation):
            return False
        return True

    with ThreadPoolExecutor() as pool:
        approved, denied = pool.map(decide, [True, False])
    assert approved != denied
    assert (rule in [one.id for one in cluster.client.rules(f"mei:{data['name']}")]) == approved


def test_a_waiting_rule_is_told_that_it_holds_up_no_erasure(cluster, data):
    mei, did = cluster.client_as("mei", "mei-secret"), f"mei:{data['name']}"
    mei.post(f"/dids/mei/{data['name']}/meta/lifetime", {"value": 86400})
    [answer] = mei.post("/v1/rules", {"rules": [{"did": did, "where": "SAFE"}]})
    assert any("does NOT hold that erasure up" in note for note in answer["notes"])


def test_no_new_words_put_more_of_a_rules_copies_at_marked_stores(cluster, people, data):
    mei, did = cluster.client_as("mei", "mei-secret"), f"mei:{data['name']}"
    [answer] = mei.post("/v1/rules", {"rules": [{"did": did, "sentence": "one copy at VAULT or SAFE, one at B"}]})
    cluster.cli("rule", "approve", answer["id"])
    with pytest.raises(KestrelError, match="need approval"):
        mei.put(f"/v1/rules/{answer['id']}", {"where": "VAULT|SAFE", "copies": 2})
