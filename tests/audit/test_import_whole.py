"""What Rucio has either arrives or is reported, and an imported expression chooses no other store."""

import json
from datetime import timedelta

import pytest

from kestrel.client.importing import descriptions
from kestrel.client.importing.dates import seconds_until, spelt_like
from kestrel.client.importing.job import Job
from kestrel.client.importing.ledger import Ledger
from kestrel.client.transport import route
from tests.support.released import RELEASE_0_3, ReleasedCluster
from tests.support.small_rucio import DAY, date, small_rucio

CLUSTER = {"grid": "[stores.A]\n[stores.B]\n[stores.OWN]", "settings": {"deletion.token_life": "1s"}}
AT_B = [{"copies": 1, "rse_expression": "B"}]
LONG_AGO = "Sat, 01 Jan 2011 12:00:00 UTC"


@pytest.fixture
def rucio(cluster, tmp_path):
    with small_rucio(cluster, tmp_path) as server:
        yield server


def meta(rucio, name="run"):
    return rucio.cluster.client.get(f"/dids/{rucio.name}/{name}/meta")


def set_meta(rucio, name="run", **values):
    rucio.cluster.client.post(f"/dids/{rucio.name}/{name}/meta", {"meta": values})


def wheres(rucio):
    return sorted(rule.where for rule in rucio.cluster.client.rules(f"{rucio.name}:run"))


def test_a_field_that_the_import_has_never_heard_of_is_reported(rucio):
    rule = rucio.add_rule(novel=False)
    rucio.add_subscription({}, AT_B, novel="x")
    rucio.protocols = [{"scheme": "roots", "novel": 1}]
    rucio.fields = {"first": {"novel": 1, "access_cnt": 3, "obsolete": True, "transient": True, "hidden": False}}
    assert rucio.run() == {}
    left = rucio.report["not_imported"]
    assert left.keys() >= {"subscription: novel", "protocol: novel", "DID: access_cnt", "DID: obsolete"}
    assert meta(rucio, "first")["transient"] is True and "hidden" not in meta(rucio, "first")
    assert left["rule: novel"] == {"count": 1, "example": rule["id"]} and meta(rucio, "first")["novel"] == 1
    said = rucio.command().stdout
    assert "rule: novel" in said and "2 of 2 pick the same stores in both." in said


@pytest.mark.parametrize("name", ["first", "run"])
def test_metadata_follows_rucio_unless_it_was_changed_here(rucio, name):
    rucio.fields[name] = {"project": "a", "datatype": "a", "campaign": "a", "created_at": LONG_AGO}
    assert rucio.run() == {}
    set_meta(rucio, name, project="here", datatype=None, own=1)
    rucio.fields[name] |= {"campaign": "b", "new": [1], "no.key": 1, "long": "x" * 3000}
    assert rucio.run().keys() == {
        f"metadata {key} of {rucio.name}:{name}" for key in ("project", "datatype", "no.key", "long")
    }
    shown = meta(rucio, name)
    assert [shown.get(key) for key in ("project", "datatype", "campaign", "new", "own")] == ["here", None, "b", [1], 1]
    before = json.dumps([{"created_before": "2012-01-01T00:00:00"}])
    assert rucio.cluster.client.get(f"/dids/{rucio.name}/dids/search", type="all", filters=before) == [name]
    assert shown["created_at"] == LONG_AGO


def test_a_lifetime_follows_rucio_unless_it_was_changed_here(rucio):
    for end in (date(10 * DAY), date(400 * DAY), None, date(20 * DAY)):
        rucio.fields["run"] = {"expired_at": end}
        assert rucio.run() == {}
        assert (meta(rucio)["expired_at"] or "")[:16] == (end or "")[:16]
    assert rucio.run() == {}
    set_meta(rucio, lifetime=None)
    assert (rucio.run(), meta(rucio)["expired_at"]) == ({}, None)
    assert rucio.report["later_ends"] == {f"{rucio.name}:run": {"in_rucio": end, "in_kestrel": None, "kept": None}}
    assert f"{rucio.name}:run" in rucio.command().stdout.lower().partition("the later, which holds")[2]


def test_of_two_ends_that_were_both_changed_the_later_holds_and_is_listed(rucio):
    def days_left():
        return (end := meta(rucio)["expired_at"]) and round(seconds_until(end) / DAY)

    rucio.fields["run"] = {"expired_at": date(10 * DAY)}
    assert rucio.run() == rucio.report["later_ends"] == {}
    for there, here, kept in (20, 30, 30), (20, 5, 20), (None, 40, None):
        rucio.fields["run"] = {"expired_at": there and date(there * DAY)}
        set_meta(rucio, lifetime=here * 86400)
        for options, left in (["--dry-run"], here), ([], kept):
            assert (rucio.run(*options), days_left()) == ({}, left)
            assert list(rucio.report["later_ends"]) == [f"{rucio.name}:run"]


@pytest.mark.parametrize("later", [None, 400], ids=["cancelled", "extended"])
def test_a_lifetime_follows_rucio_although_the_import_that_set_it_was_interrupted(rucio, later):
    class Interrupted(Job):
        def post(self, path, body=None):
            super().post(path, body)
            raise InterruptedError

    assert rucio.run() == {}
    job, did = Interrupted(None, rucio.cluster.client, Ledger(print)), f"{rucio.name}:run"
    record = meta(rucio)
    with pytest.raises(InterruptedError):
        descriptions._follow_lifetimes(job, {did: record | {"expired_at": date(10 * DAY)}}, {did: record})
    assert meta(rucio)["expired_at"]
    rucio.fields["run"] = {"expired_at": (end := later and date(later * DAY))}
    assert rucio.run() == {}
    assert spelt_like(meta(rucio)["expired_at"], [], end) == (end or "")


@pytest.mark.parametrize("by_04", [True, False])
def test_a_lifetime_that_an_interrupted_import_of_04_may_have_left_is_cancelled_once(rucio, by_04):
    assert rucio.run() == {}
    for doubtful in by_04, False:  # Then its owner gives it again.
        job, did = Job(None, rucio.cluster.client, Ledger(print)), f"{rucio.name}:run"
        if by_04:
            del job.taken[descriptions.ALL_NOTED]
        set_meta(rucio, lifetime=10 * 86400)  # The call with which 0.4 set it, before its note.
        descriptions._follow_lifetimes(job, {did: meta(rucio) | {"expired_at": None}}, {did: meta(rucio)})
        assert (job.ledger.problems, list(job.ledger.later_ends)) == ({}, [did] * doubtful)
        assert (meta(rucio)["expired_at"] is None) == doubtful


def test_an_outage_is_not_taken_for_a_change_of_a_lifetime(rucio):
    rucio.fields["run"] = {"expired_at": date(10 * DAY)}
    theirs = rucio.add_subscription({}, AT_B, lifetime=date(5 * DAY))
    assert rucio.run() == {}
    for _ in range(2):  # As over an outage, the dates to come move.
        shown = meta(rucio)["expired_at"]
        rucio.cluster.advance(timedelta(minutes=30))
        rucio.cluster.wait_until(lambda shown=shown: meta(rucio)["expired_at"] != shown)
    assert rucio.run() == {}
    rucio.fields["run"], theirs["lifetime"] = {"expired_at": None}, date(400 * DAY)
    assert rucio.run() == {}
    assert meta(rucio)["expired_at"] is None
    assert rucio.cluster.client.get(f"/subscriptions/{rucio.name}/aod")[0]["lifetime"][:16] == theirs["lifetime"][:16]


def test_a_change_by_as_much_as_an_earlier_outage_is_reported(rucio):
    rucio.cluster.advance(timedelta(minutes=30))
    rucio.fields["run"] = {"expired_at": date(10 * DAY)}
    rucio.add_subscription({}, AT_B, lifetime=date(5 * DAY))
    assert rucio.run() == {}
    set_meta(rucio, lifetime=10 * 86400 - 1800)
    rucio.cluster.client.put(f"/subscriptions/{rucio.name}/aod", {"options": {"lifetime": 5 - 1 / 48}})
    assert list(rucio.run()) == [f"lifetime of subscription aod of {rucio.name}"]
    assert list(rucio.report["later_ends"]) == [f"{rucio.name}:run"]


def test_an_end_that_was_changed_alike_on_both_sides_is_followed_after_the_next_outage(rucio):
    def outage():
        shown = meta(rucio)["expired_at"]
        rucio.cluster.advance(timedelta(minutes=30))
        rucio.cluster.wait_until(lambda: meta(rucio)["expired_at"] != shown)

    def end_in_rucio(days):
        rucio.fields["run"], theirs["lifetime"] = {"expired_at": date(days * DAY)}, date(days * DAY)
        assert rucio.run() == {}

    theirs = rucio.add_subscription({}, AT_B)
    end_in_rucio(5)
    outage()
    set_meta(rucio, lifetime=10 * 86400)
    rucio.cluster.client.put(f"/subscriptions/{rucio.name}/aod", {"options": {"lifetime": 10}})
    end_in_rucio(10)
    outage()
    end_in_rucio(400)
    assert spelt_like(meta(rucio)["expired_at"], [], theirs["lifetime"]) == theirs["lifetime"]


def test_no_lifetime_is_given_to_a_file_that_is_anothers_here(rucio):
    assert rucio.run() == {}
    rucio.fields["first"] = {"expired_at": date(DAY), "account": "root"}
    assert f"file {rucio.name}:first" in rucio.run() and meta(rucio, "first")["expired_at"] is None


def test_an_attribute_that_kestrel_computes_gets_another_name_unasked(rucio):
    rucio.attributes_at = {"A": {"type": "DATADISK"}, "B": {"type": "disk"}}
    rucio.add_rule(copies=1, rse_expression="A|B\\type=DATADISK")
    rucio.add_rule(copies=1, rse_expression="type=disk")
    assert rucio.run() == {}
    assert wheres(rucio) == ["A|B\\rucio_type=DATADISK", "rucio_type=disk"]
    assert [one["both"] for one in rucio.report["expressions"]] == [["B"], ["B"]]
    as_before = rucio.cluster.cli("rule", "add", f"{rucio.name}:run", "--where", "*\\type=DATADISK", check=False)
    assert as_before.returncode and "Did you mean rucio_type=DATADISK?" in as_before.stderr


def test_an_expression_on_a_switch_picks_the_same_stores_in_both(rucio):
    rucio.attributes_at = {"A": {"availability_delete": True}, "B": {"availability_delete": False}}
    rucio.add_rule(copies=1, rse_expression="A|B\\availability_delete=False")
    rucio.cluster.client.put("/rses/B", {"availability_delete": False})
    try:
        for options in ["--dry-run"], []:
            assert rucio.run(*options) == {}
            assert [one["both"] for one in rucio.report["expressions"]] == [["A"]]
    finally:
        rucio.cluster.client.put("/rses/B", {"availability_delete": True})
    assert "availability_delete" not in rucio.cluster.client.store("B")["attributes"]


@pytest.mark.parametrize("stores", ["A|B", "B"])
def test_a_rule_stays_at_a_store_that_was_switched_since_rucio_chose_it(rucio, stores):
    rucio.attributes_at = {"A": {"availability_write": True}, "B": {"availability_write": False}}
    rucio.add_file("one", "B")
    rule = rucio.add_rule(copies=1, rse_expression=f"{stores}\\availability_write=False")
    rucio.cluster.client.put("/rses/B", {"availability_write": False})
    try:
        for _ in range(2):
            assert rucio.run() == {}
            rucio.cluster.cli("rule", "wait", rule["id"])
            assert {one["rse"] for one in rucio.cluster.client.stream("GET", f"/rules/{rule['id']}/locks")} == {"B"}
    finally:
        rucio.cluster.client.put("/rses/B", {"availability_write": True})


def test_a_rule_that_an_earlier_version_took_word_for_word_is_reworded(rucio):
    rucio.attributes_at = {"A": {"type": "DATADISK"}, "B": {"type": "disk"}}
    rule = rucio.add_rule(copies=1, rse_expression="type=disk")
    assert rucio.run() == {}
    rucio.cluster.client.put(f"/v1/rules/{rule['id']}", {"where": "type=disk"})
    assert (rucio.run(), wheres(rucio)) == ({}, ["rucio_type=disk"])
    rucio.cluster.client.put(f"/v1/rules/{rule['id']}", {"where": "A"})
    assert (f"rule {rule['id']}" in rucio.run(), wheres(rucio)) == (True, ["A"])


def test_nothing_is_imported_whose_expression_would_choose_another_store(rucio):
    key, client = rucio.name, rucio.cluster.client
    rucio.attributes_at = {"A": {key: 1}}
    client.post(f"/rses/B/attr/{key}", {"value": 1})
    rules = [rucio.add_rule(copies=1, rse_expression=f"{key}=1"), rucio.add_rule(source_replica_expression=f"{key}=1")]
    rucio.shared_limits = {f"{key}=1": 10**9}
    rucio.add_subscription({}, [{"copies": 1, "rse_expression": f"{key}=1"}])
    refused = {f"limit of {key} on {key}=1", f"subscription aod of {key}", *(f"rule {one['id']}" for one in rules)}
    for options in (["--dry-run"], []):
        problems = rucio.run(*options)
        assert problems.pop(f"expression {key}=1") == "Only in Kestrel does it pick B." and problems.keys() == refused
    assert wheres(rucio) == [] and client.get(f"/subscriptions/{key}") == []
    assert {one["expression"] for one in client.get("/v1/quotas", account=key)} == {"A", "B"}


def test_a_rule_is_kept_if_it_has_fewer_stores_here_or_one_that_rucio_lacks(rucio):
    rucio.stores, rucio.failing = ["A", "B", "AWAY"], "/rses/AWAY"
    rucio.add_rule(rse_expression="*")
    assert rucio.run().keys() == {"store AWAY", "expression *"} and wheres(rucio) == ["*"]
    [compared] = rucio.report["expressions"]
    assert (compared["only_rucio"], compared["only_kestrel"]) == (["AWAY"], ["OWN"])


def test_a_subscription_gets_only_what_rucios_has_not_seen_and_that_once(rucio):
    client = rucio.cluster.client

    def caught_up(name):
        client.create_dataset(f"{rucio.name}:{name}")
        rucio.cluster.wait_until(lambda: list(client.rules(f"{rucio.name}:{name}")))

    rucio.add_subscription({}, AT_B)
    rucio.owns = False
    assert rucio.run() == {}  # So the subscription is here before the dataset comes.
    rucio.owns = True
    assert rucio.run() == {}
    caught_up("a")
    assert wheres(rucio) == []
    rucio.fields["run"] = {"is_new": True}
    assert rucio.run() == {}
    rucio.cluster.wait_until(lambda: wheres(rucio) == ["B"])
    client.remove_rule(next(client.rules(f"{rucio.name}:run")).id)
    assert rucio.run() == {}
    caught_up("b")
    assert wheres(rucio) == []


def test_a_subscription_follows_rucio_unless_it_was_changed_here(rucio):
    client, path, thing = rucio.cluster.client, f"/subscriptions/{rucio.name}/aod", f"subscription aod of {rucio.name}"
    theirs = rucio.add_subscription({}, [{"copies": "1", "rse_expression": "B", "lifetime": None, "notify": "C"}])
    assert rucio.run() == rucio.run() == {}
    assert json.loads(client.get(path)[0]["replication_rules"])[0]["notify"] == "C"
    theirs |= {"policyid": 1, "state": "UPDATED", "lifetime": date(5 * DAY)}
    assert rucio.run() == {}
    [ours] = client.get(path)
    assert (ours["policyid"], ours["state"], ours["lifetime"][:16]) == (1, "ACTIVE", theirs["lifetime"][:16])
    client.put(path, {"options": {"state": "I"}})
    assert (list(rucio.run()), client.get(path)[0]["state"]) == ([thing], "INACTIVE")
    client.delete(path)
    assert (list(rucio.run()), client.get(f"/subscriptions/{rucio.name}")) == ([thing], [])


def test_a_subscription_that_kestrel_cannot_run_is_a_problem_while_it_is_active(rucio):
    theirs = rucio.add_subscription({"split_rule": True}, AT_B)
    assert "split_rule" in rucio.run()[f"subscription aod of {rucio.name}"]
    theirs["state"] = "INACTIVE"
    assert rucio.run() == {} and any("inactive" in what for what in rucio.report["not_imported"])


def test_a_read_address_follows_rucio(rucio):
    for port in (1094, 1095):
        rucio.protocols = [{"scheme": "root", "port": port}]
        assert rucio.run() == {}
        assert f"root://127.0.0.1:{port}//data/" in rucio.cluster.client.store("A")["read_urls"]


@pytest.mark.parametrize("renames", [["type"], ["a=b", "a=c"], ["absent=x"], ["type=istape"], ["type=a b"]])
def test_a_bad_new_name_changes_nothing(rucio, renames):
    rucio.attributes_at = {"A": {"type": "DATADISK"}}
    done = rucio.command(*(f"--rename={one}" for one in renames))
    assert done.returncode and "Traceback" not in done.stderr
    assert rucio.name not in [one["account"] for one in rucio.cluster.client.get("/accounts")]


def test_a_repeat_brings_what_0_3_left_behind(tmp_path):
    with (
        ReleasedCluster(tmp_path / "old", CLUSTER["settings"], grid=CLUSTER["grid"], commit=RELEASE_0_3) as cluster,
        small_rucio(cluster, tmp_path) as rucio,
    ):
        rucio.attributes_at, rucio.fields["run"] = {"A": {"type": "DATADISK"}}, {"project": "x", "created_at": LONG_AGO}
        rucio.shared_limits = {"A|B\\type=DATADISK": 10**9}
        rule = rucio.add_rule(copies=1, rse_expression="A|B\\type=DATADISK")
        assert list(rucio.run()) == ["attribute type of A"]
        cluster.upgrade()
        assert "Remove that one" in rucio.run()[f"limit of {rucio.name} on A|B\\rucio_type=DATADISK"]
        cluster.client.delete(route("accounts", rucio.name, "limits", "global", *rucio.shared_limits))
        assert (rucio.run(), wheres(rucio)) == ({}, ["A|B\\rucio_type=DATADISK"])
        assert (meta(rucio)["project"], meta(rucio)["created_at"]) == ("x", LONG_AGO)
        cluster.client.wait(rule["id"], timeout=60)
        assert {lock["rse"] for lock in cluster.client.get(f"/rules/{rule['id']}/locks")} == {"B"}


def test_a_suspended_rule_arrives_paused_and_follows_rucio_unless_it_was_changed_here(rucio):
    rule, client = rucio.add_rule(state="SUSPENDED"), rucio.cluster.client
    for state in "SUSPENDED", "STUCK", "SUSPENDED":
        rule["state"] = state
        assert (rucio.run(), client.get(f"/rules/{rule['id']}")["paused"]) == ({}, state == "SUSPENDED")
    client.put(f"/v1/rules/{rule['id']}", {"paused": False})
    assert list(rucio.run()) == [f"state of rule {rule['id']}"]


def test_what_rucio_opens_fills_in_or_lifts_is_followed_or_reported(rucio):
    rucio.open, rucio.fields["first"] = False, {"guid": None}
    rule = rucio.add_rule(source_replica_expression="A", purge_replicas=True)
    theirs = rucio.add_subscription({}, AT_B, lifetime=date(5 * DAY))
    assert rucio.run() == {}
    rucio.open, rucio.fields["first"], theirs["lifetime"] = True, {"guid": "a" * 32}, None
    rule |= {"source_replica_expression": None, "purge_replicas": False}
    assert list(rucio.run()) == [f"rule {rule['id']}"]
    assert "rule: purge_replicas, where Kestrel has another" in rucio.report["not_imported"]
    assert (meta(rucio)["is_open"], meta(rucio, "first")["guid"]) == (True, "a" * 32)
    assert rucio.cluster.client.get(f"/subscriptions/{rucio.name}/aod")[0]["lifetime"] is None
    rucio.cluster.client.close_dataset(f"{rucio.name}:run")
    assert f"state of {rucio.name}:run" in rucio.run() and not meta(rucio)["is_open"]


def test_a_filter_matches_an_unset_column_as_it_did_in_rucio(rucio):
    client, new = rucio.cluster.client, f"{rucio.name}:new"
    rucio.add_subscription({"stream_name": "[^d].*", "transient": ["False"]}, AT_B)
    rucio.add_subscription({"stream_name": "d.*"}, [{"copies": 1, "rse_expression": "A"}], name="other")
    assert rucio.run() == rucio.run() == {}
    client.create_dataset(new)
    assert rucio.cluster.wait_until(lambda: [rule.where for rule in client.rules(new)]) == ["B"]


@pytest.mark.one_cell
def test_a_lifetime_that_was_put_off_for_an_absent_api_still_follows_rucio(rucio):
    cluster = rucio.cluster
    rucio.fields["run"] = {"expired_at": date(10 * DAY)}
    rucio.run()
    shown = meta(rucio)["expired_at"]
    # As the expirer does once it is due, after an hour in which only daemons ran.
    later = "due = due + interval '1 hour', timed_at = catalogue_now()"
    cluster.sql(f"UPDATE erasures SET {later} WHERE did IN (SELECT id FROM dids WHERE scope = %s)", [rucio.name])
    cluster.wait_until(lambda: meta(rucio)["expired_at"] != shown)
    assert rucio.run() == {}
    rucio.fields["run"] = {"expired_at": None}
    assert (rucio.run(), meta(rucio)["expired_at"]) == ({}, None)
