"""An import that exits with 0 has left Kestrel agreeing with a Rucio that changes between the runs."""

import zlib

import pytest

from kestrel.catalogue.db.migrate import MIGRATIONS
from kestrel.client import manifest
from kestrel.client.importing.job import Job
from kestrel.client.importing.ledger import Ledger
from kestrel.client.importing.run import import_rucio
from kestrel.client.importing.source import Rucio
from kestrel.model.errors import ServiceUnavailable
from tests.support.small_rucio import DAY, date, small_rucio

CLUSTER = {"grid": "[stores.A]\n[stores.B]", "settings": {"deletion.token_life": "1s"}}


@pytest.fixture
def rucio(cluster, tmp_path):
    with small_rucio(cluster, tmp_path) as server:
        yield server


def import_here(rucio):
    """In the test's process, with the cluster's client."""
    import_rucio(Job(Rucio(rucio.config), rucio.cluster.client, Ledger(lambda *_: None)), {})


def ours(rucio, rule):
    return rucio.cluster.client.get(f"/rules/{rule['id']}")


def test_a_rule_that_was_stated_anew_is_imported_beside_the_old_one(rucio):
    rucio.add_rule(expires_at=date(DAY))
    assert rucio.run() == {}
    rucio.rules.clear()
    rule = rucio.add_rule(locked=True)
    assert rucio.run() == rucio.run() == {}
    assert (ours(rucio, rule)["locked"], ours(rucio, rule)["expires_at"]) == (True, None)
    rucio.cluster.client.put(f"/v1/rules/{rule['id']}", {"locked": False})
    rucio.cluster.client.remove_rule(rule["id"])
    assert "has ended in Kestrel" in rucio.run()[f"rule {rule['id']}"]


def test_locks_and_extensions_are_followed(rucio):
    endless, dated = rucio.add_rule(), rucio.add_rule(copies=1, locked=True, expires_at=date(DAY))
    assert rucio.run() == {}
    endless["locked"], dated["expires_at"] = True, date(3650 * DAY)
    assert rucio.run() == {}
    assert ours(rucio, endless)["locked"]
    assert ours(rucio, dated)["expires_at"][8:16] == dated["expires_at"][8:16]


def test_a_rule_that_rucio_is_moving_is_kept_and_reported(rucio):
    child = rucio.add_rule(copies=1, rse_expression="A")
    moved = rucio.add_rule(copies=1, rse_expression="B", expires_at=date(-60), child_rule_id=child["id"])
    assert list(rucio.run()) == [f"rule {moved['id']}"]
    assert ours(rucio, moved)["expires_at"] is None


def test_a_resumed_import_sees_members_that_joined_meanwhile(rucio):
    rucio.failing = "/rules/"
    assert rucio.run() is None
    rucio.add_file("second")
    rucio.failing, rucio.open = None, False
    assert rucio.run() == {}
    shown = rucio.cluster.client.get(f"/dids/{rucio.name}/run")
    assert (shown["length"], shown["open"]) == (2, False)


def test_a_copy_that_both_have_made_is_no_problem(rucio):
    rucio.files["first"] = "A"
    rule = rucio.add_rule()
    assert rucio.run() == {}
    rucio.cluster.client.wait(rule["id"], timeout=60)
    rucio.files["first"] = "AB"
    assert rucio.run() == {}


@pytest.mark.parametrize("reading", ["srm", None])
def test_a_replica_is_taken_however_rucio_lets_users_read_it(rucio, reading):
    rucio.reading_at_b = reading
    assert rucio.run() == {}
    assert next(rucio.cluster.client.replicas(f"{rucio.name}:first")).states.keys() == {"A", "B"}


def test_a_repeat_undoes_nothing_that_an_operator_has_done(rucio):
    rucio.limit, rucio.attributes = 1, [{"key": "admin", "value": True}]
    rule, client = rucio.add_rule(), rucio.cluster.client
    assert list(rucio.run()) == [f"rule {rule['id']}"]
    for store in "AB":
        rucio.cluster.cli("quota", "set", rucio.name, store, "1GB")
    client.delete(f"/accounts/{rucio.name}/attr/admin")
    assert list(rucio.run()) == [f"rights of {rucio.name}"]
    assert ours(rucio, rule) and not client.get(f"/accounts/{rucio.name}")["admin"]


def test_a_store_has_its_switches_as_soon_as_it_has_an_address(rucio, monkeypatch):
    client, post = rucio.cluster.client, rucio.cluster.client.post

    def stopping(path, *body, **query):
        answer = post(path, *body, **query)
        if "protocols" in path:
            raise ServiceUnavailable("The import is killed here.")
        return answer

    rucio.stores = ["SHUT"]
    monkeypatch.setattr(client, "post", stopping)
    with pytest.raises(ServiceUnavailable):
        import_here(rucio)
    store = client.get("/rses/SHUT")
    assert store["protocols"] and not (store["availability_write"] or store["availability_delete"])


def test_a_repeat_takes_back_no_hand_over_and_lets_nobody_in_again(rucio):
    rule, client = rucio.add_rule(), rucio.cluster.client
    assert rucio.run() == {}
    rucio.cluster.cli("quota", "set", "root", "*", "1GB")
    client.put(f"/v1/rules/{rule['id']}", {"account": "root"})
    [member] = client.get(members := f"/accounts/{rucio.name}/identities")
    client.delete(members, {"identity": member["identity"]})
    assert rucio.run().keys() == {f"rule {rule['id']}", f"identity {member['identity']} of {rucio.name}"}
    assert ours(rucio, rule)["account"] == "root" and client.get(members) == []


def test_a_repeat_does_not_check_again_what_kestrel_lists(rucio):
    assert rucio.run() == {}
    (rucio.cluster.store_root("A") / rucio.name / "old-first").unlink()
    assert rucio.run() == {}


@pytest.mark.parametrize("removed", [False, True])
def test_a_repeat_reports_what_was_changed_here_and_follows_what_was_changed_there(rucio, removed):
    client, cli, key = rucio.cluster.client, rucio.cluster.cli, rucio.name
    rucio.add_file("second")
    rucio.store_attributes = {key: 1}
    assert rucio.run() == {}
    rucio.store_attributes, rucio.limit = {key: 2}, 10**7
    assert rucio.run() == {} and client.store("A")["attributes"][key] == "2"
    if removed:
        client.delete(f"/rses/A/attr/{key}")
        client.delete(f"/accounts/{key}/limits/global/A")
    else:
        cli("store", "set", "A", "--attribute", f"{key}=3")
        cli("quota", "set", key, "A", "1kB")
    client.detach(f"{key}:run", f"{key}:first")
    assert rucio.run().keys() == {f"attribute {key} of A", f"limit of {key} on A", f"members of {key}:run"}
    limits = {one["expression"]: one["limit"] for one in client.get("/v1/quotas", account=key)}
    assert (client.store("A")["attributes"].get(key), limits.get("A")) == ((None, None) if removed else ("3", 1000))
    assert limits["B"] == 10**7 and [file.did for file in client.files(f"{key}:run")] == [f"{key}:second"]


def test_a_file_with_an_unfit_name_is_reported_and_stops_nothing(rucio):
    rucio.add_file("mu+mu.root")
    assert f"file {rucio.name}:mu+mu.root" in rucio.run()
    assert [file.did for file in rucio.cluster.client.files(f"{rucio.name}:run")] == [f"{rucio.name}:first"]


def test_a_repeat_reports_a_rule_that_was_shortened_or_unlocked_here(rucio):
    lasting, locked = rucio.add_rule(), rucio.add_rule(locked=True, copies=1)
    assert rucio.run() == {}
    rucio.cluster.cli("rule", "update", lasting["id"], "--lifetime", "30d")
    rucio.cluster.cli("rule", "update", locked["id"], "--unlocked")
    assert rucio.run().keys() == {f"rule {rule['id']}" for rule in (lasting, locked)}
    assert ours(rucio, lasting)["expires_at"] and not ours(rucio, locked)["locked"]


def test_a_scope_or_dataset_that_is_anothers_here_is_reported(rucio):
    client = rucio.cluster.client
    client.post(f"/accounts/root/scopes/{rucio.name}")
    client.post(f"/dids/{rucio.name}/run", {"type": "DATASET"})
    assert rucio.run().keys() >= {f"scope {rucio.name}", f"collection {rucio.name}:run"}
    assert not list(client.files(f"{rucio.name}:run"))


def test_no_rule_is_stated_on_anothers_dataset_of_that_name(rucio):
    rule, client = rucio.add_rule(), rucio.cluster.client
    client.post(f"/accounts/root/scopes/{rucio.name}")
    client.post(f"/dids/{rucio.name}/run", {"type": "DATASET"})
    assert "left out" in rucio.run().get(f"rule {rule['id']}", "")
    assert rule["id"] not in {one.id for one in client.rules()}


def test_a_file_that_is_anothers_here_is_reported_and_keeps_its_dataset(rucio):
    rucio.cluster.client.post(f"/accounts/root/scopes/{rucio.name}")
    entry = manifest.Entry(did := f"{rucio.name}:first", f"{rucio.name}/old-first", 5, f"{zlib.adler32(b'first'):08x}")
    assert not manifest.register(rucio.cluster.client, "A", [entry])[0].error
    rucio.add_file("second")
    problems = rucio.run()
    assert problems.keys() == {f"scope {rucio.name}", f"file {did}"} and "root's in Kestrel" in problems[f"file {did}"]
    assert len(list(rucio.cluster.client.files(f"{rucio.name}:run"))) == 2


def test_a_grid_file_lifts_no_pause_of_an_import_or_a_restore(rucio, tmp_path):
    def stated():
        return {one["key"]: one["value"] for one in rucio.cluster.client.get("/v1/settings")}

    assert rucio.run() == {}
    # The wait is over.
    rucio.cluster.sql("UPDATE settings SET value = '2020-01-01T00:00:00Z' WHERE key = 'deletion.resume_after'")
    before = stated()
    lines = ["paused = false", 'restored_at = "never"', 'resume_after = "never"']
    (tmp_path / "grid.toml").write_text("\n".join(['[settings]\naudit.every = "9d"\n[settings.deletion]', *lines]))
    said = rucio.cluster.cli("apply", tmp_path / "grid.toml", "--yes").stdout
    assert stated() == before | {"audit.every": "9d"}
    assert "kestrel deletion resume" in said and "Made 1 change." in said


def test_a_dataset_that_was_made_monotonic_there_becomes_so(rucio):
    assert rucio.run() == {}
    rucio.monotonic = True
    assert rucio.run() == {}
    assert rucio.cluster.client.get(f"/dids/{rucio.name}/run")["monotonic"]


def test_a_store_that_was_removed_is_imported_again_with_its_attributes(rucio):
    rucio.stores, rucio.store_attributes, client = ["AGAIN"], {"tier": 2}, rucio.cluster.client
    for _ in range(2):
        assert "attribute tier of AGAIN" not in rucio.run() and client.store("AGAIN")["attributes"]["tier"] == "2"
        client.delete("/rses/AGAIN")


def test_a_suspension_is_taken_once_and_never_lifted(rucio):
    client, path, thing = rucio.cluster.client, f"/accounts/{rucio.name}", f"status of {rucio.name}"
    assert rucio.run() == {}
    rucio.status = "SUSPENDED"
    assert (rucio.run(), client.get(path)["status"]) == ({}, "SUSPENDED")
    client.put(path, {"status": "ACTIVE"})
    assert (list(rucio.run()), client.get(path)["status"]) == ([thing], "ACTIVE")
    client.put(path, {"status": "SUSPENDED"})
    rucio.status = "ACTIVE"
    assert (list(rucio.run()), client.get(path)["status"]) == ([thing], "SUSPENDED")


def test_an_accounts_attribute_that_was_changed_here_is_reported(rucio):
    client, path = rucio.cluster.client, f"/accounts/{rucio.name}/attr"
    rucio.attributes = [{"key": key, "value": "True"} for key in "abcd"]
    assert rucio.run() == {}
    client.post(f"{path}/a", {"value": "here"})
    client.delete(f"{path}/b")
    rucio.attributes[2]["value"] = "there"
    assert rucio.run().keys() == {f"attribute {key} of account {rucio.name}" for key in "ab"}
    assert {one["key"]: one["value"] for one in client.get(path)} == {"a": "here", "c": "there", "d": True}


def upgrade(cluster, *names):
    steps = "".join(one.read_text() for one in MIGRATIONS if one.stem.endswith(names))
    for statement in steps.split(";\n")[:-1]:
        cluster.sql(f"{statement} RETURNING 1")


def upgrade_from_no_values(cluster):
    cluster.sql("DELETE FROM imported_values RETURNING 1")
    upgrade(cluster, "unrecorded_import", "import_records")


@pytest.mark.one_cell  # It repeats a migration from before there were cells.
def test_what_0_3_has_imported_is_followed_after_the_upgrade(rucio):
    rule = rucio.add_rule()
    assert rucio.run() == {}
    rucio.cluster.sql("DELETE FROM imported_values WHERE thing ~ '^(account|store|rule) ' AND value = '' RETURNING 1")
    upgrade(rucio.cluster, "import_records")
    rule["locked"], rucio.attributes, rucio.store_attributes = True, [{"key": "new", "value": "x"}], {rucio.name: 1}
    assert rucio.run() == {} and ours(rucio, rule)["locked"]


def test_nothing_is_undone_after_an_import_that_kept_no_values(rucio):
    rule, cluster = rucio.add_rule(locked=True), rucio.cluster
    assert rucio.run() == {}
    upgrade_from_no_values(cluster)
    cluster.client.put(f"/v1/rules/{rule['id']}", {"locked": False, "lifetime": "30d"})
    cluster.client.delete(f"/accounts/{rucio.name}/limits/global/B")
    changed = {f"rule {rule['id']}", f"limit of {rucio.name} on B"}
    assert rucio.run().keys() == changed
    rucio.attributes = [{"key": "later", "value": "x"}]  # From now on, what is new in Rucio is taken.
    assert rucio.run().keys() == changed
    assert ours(rucio, rule)["expires_at"] and not ours(rucio, rule)["locked"]
    assert [one["expression"] for one in cluster.client.get("/v1/quotas", account=rucio.name)] == ["A"]


def limited_at(rucio):
    return {one["expression"] for one in rucio.cluster.client.get("/v1/quotas", account=rucio.name)}


@pytest.mark.parametrize("upgraded", [False, True])
def test_the_suspension_of_an_account_that_owns_nothing_is_seen(rucio, upgraded):
    rucio.owns = False
    assert rucio.run() == {}
    if upgraded:
        upgrade_from_no_values(rucio.cluster)
    rucio.status = "SUSPENDED"
    expected = ([f"status of {rucio.name}"], "ACTIVE") if upgraded else ([], "SUSPENDED")
    for _ in range(2):
        assert (list(rucio.run()), rucio.cluster.client.get(f"/accounts/{rucio.name}")["status"]) == expected


def test_a_resumed_import_fills_the_account_that_it_added_after_the_upgrade(rucio, monkeypatch):
    client, post = rucio.cluster.client, rucio.cluster.client.post

    def stopping(path, *body, **query):
        answer = post(path, *body, **query)
        if path == f"/accounts/{rucio.name}":
            raise ServiceUnavailable("The import is killed here.")
        return answer

    client.post("/v1/import/pause", {"finished": False})
    upgrade_from_no_values(rucio.cluster)
    monkeypatch.setattr(client, "post", stopping)
    with pytest.raises(ServiceUnavailable):
        import_here(rucio)
    rucio.attributes = [{"key": "group", "value": "higgs"}]
    assert [thing.split()[0] for thing in rucio.run()] == ["identity"]  # No repeat lets anybody in.
    assert limited_at(rucio) == {"A", "B"}


def test_a_limit_that_was_raised_across_the_upgrade_and_then_removed_stays_away(rucio):
    assert rucio.run() == {}
    upgrade_from_no_values(rucio.cluster)
    rucio.cluster.cli("quota", "set", rucio.name, "B", "5GB")
    assert rucio.run() == {}
    rucio.cluster.client.delete(f"/accounts/{rucio.name}/limits/global/B")
    assert (list(rucio.run()), limited_at(rucio)) == ([f"limit of {rucio.name} on B"], {"A"})


def test_nothing_is_undone_for_an_account_that_the_first_repeat_could_not_read(rucio):
    rucio.run()
    upgrade_from_no_values(rucio.cluster)
    rucio.cluster.client.delete(f"/accounts/{rucio.name}/limits/global/B")
    rucio.failing = f"/accounts/{rucio.name}/limits/local"
    rucio.run()
    rucio.failing = None
    rucio.run()
    assert limited_at(rucio) == {"A"}


def test_nothing_is_undone_at_a_store_that_the_first_repeat_could_not_read(rucio):
    rucio.store_attributes = {rucio.name: 1}
    assert rucio.run() == {}
    upgrade_from_no_values(rucio.cluster)
    rucio.cluster.client.delete(f"/rses/B/attr/{rucio.name}")
    rucio.failing = "/rses/B"
    assert "store B" in rucio.run()
    rucio.failing = None
    assert list(rucio.run()) == [f"attribute {rucio.name} of B"]


def test_nothing_is_undone_after_an_import_that_left_no_trace_but_its_pause(rucio):
    rule = rucio.add_rule(locked=True)
    assert rucio.run() == {}
    rucio.cluster.sql("DELETE FROM imported_values RETURNING 1")
    rucio.cluster.client.delete(f"/accounts/{rucio.name}/limits/global/B")
    rucio.cluster.client.put(f"/v1/rules/{rule['id']}", {"locked": False})
    assert rucio.run().keys() == {f"limit of {rucio.name} on B", f"rule {rule['id']}"}
    assert limited_at(rucio) == {"A"} and not ours(rucio, rule)["locked"]
