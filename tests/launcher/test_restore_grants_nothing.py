"""A restore grants nothing, shortens nothing, takes only what was taken, and lists all that it drops."""

import json
import shutil

import pytest

from kestrel.catalogue.restoring import fates
from tests.launcher.test_after_restore import GRID, SETTINGS, cluster, resume, upload  # noqa: F401
from tests.launcher.test_restoring_again import listed

pytestmark = pytest.mark.slow

# Another value for each column that fates.toml calls listed, and that a restore does not carry over: the laxer one.
CHANGES = {
    ("accounts", "name = 'ada'", "account"): "kind = 'group'; admin = true; email = 'a@example.org'; share = 2",
    ("accounts", "name = 'back'", "account"): "status = 'active'",
    ("registrars", "true", "grant"): "under = '{/}'",
    ("webhooks", "true", "webhook"): "kinds = '{rule}'",
    ("stores", "name = 'IDLE'", "store"): """url = 'https://127.0.0.1:1/moved/'; tape = true; attributes = '{"a": "b"}';
        capacity = 1; cache = false; settling = '1s'; max_inbound = 1; max_outbound = 1; can_read = true;
        can_write = true; can_delete = true; draining = true; read_urls = '{root://127.0.0.1:1//}';
        space_report = 'none'; kind = 'dcache'; token_base = '/'; seal = 'move'; fresh_sums = true; heirs = 'B';
        exclusive = true; sync = 'trusted'; readers = '{https://127.0.0.1:1/}'""",
    ("drains", "true", "drain"): "destination = 'B'; move_rules = true; dead = true",
    ("subscriptions", "true", "subscription"): """filter = '{"scope": ["demo"]}'; rules = rules || rules; comment = 'c';
        priority = 1; active = false; expires_at = '2100-01-01'""",
    (
        "rules",
        "true",
        "rule",
    ): """grouping = 'ALL'; weight = 'w'; source_expression = 'B'; activity = 'Other';
        priority = 1; purge = true; comment = 'c'; clause_ends = '{2100-01-01}'; notify = 'C'; meta = '{}';
        paused = false""",
}


def apply(cluster, text):  # noqa: F811
    cluster.client.post("/v1/apply", {"grid": text})


@pytest.mark.one_cell
def test_every_column_that_is_declared_as_listed_is(cluster, tmp_path):  # noqa: F811
    cluster.cli("deletion", "pause")
    apply(cluster, "[accounts.back]")
    cluster.client.put("/accounts/back", {"status": "SUSPENDED"})
    cluster.client.put("/v1/grants", {"scope": "demo", "account": "ada", "store": "A"})
    cluster.cli("webhook", "add", f"{cluster.url}/nowhere", "--kind", "rule.complete")
    cluster.cli("subscription", "add", "raw", "one copy on tape", "--match", "scope=ada")
    cluster.client.create_dataset("demo:set")
    cluster.client.add_rule("demo:set", where="A")
    with cluster.held("expirer"):
        cluster.sql("INSERT INTO stores (name, url, can_delete) VALUES ('IDLE', 'https://127.0.0.1:1/idle/', false)")
        cluster.sql("UPDATE stores SET cache = true, can_read = false, can_write = false WHERE name = 'IDLE'")
        cluster.sql("UPDATE rules SET paused = true")
        cluster.sql("INSERT INTO drains SELECT id, 'A', false, false FROM stores WHERE name = 'IDLE'")
        cluster.cli("backup", tmp_path / "backup")
        for (table, which, _), values in CHANGES.items():
            cluster.sql(f"UPDATE {table} SET {values.replace(';', ',')} WHERE {which}")
        rows = listed(cluster.json("restore", tmp_path / "backup", "--yes"))
    for table, _, kind in CHANGES:
        details = [row[3] for row in rows if row[0] == f"{kind} change"]
        found = {column for detail in details for column in json.loads(detail[detail.index("{") :])}
        assert found == set(fates.listed(table)) - {"downtimes"}
    assert ("heir setup", "IDLE", "", '{"heirs": "B"}') in rows
    declared = {table for table, its in fates.DECLARED["columns"].items() if "listed" in its}
    assert {table for table, *_ in CHANGES} == declared


def test_all_else_that_people_did_is_kept_or_listed(cluster, tmp_path):  # noqa: F811
    for name in "dated", "redated", "reopened", "given", "clauses", "erased":
        cluster.client.create_dataset(f"demo:{name}")
    cluster.cli("dataset", "lifetime", "demo:redated", "30d")
    cluster.cli("dataset", "close", "demo:reopened")
    given = cluster.client.add_rule("demo:given", where="A").id
    sentence = "one copy at A forever, one copy at TAPE for 1 day, one copy at B for 2 days"
    clauses = cluster.json("rule", "add", "demo:clauses", sentence)["id"]
    apply(cluster, '[accounts.higgs]\nkind = "group"')
    cluster.cli("scope", "grant", "demo", "ada", "--at", "A", "--under", "old")
    cluster.cli("backup", tmp_path / "backup")

    cluster.cli("settings", "set", "erasure.window=1s")
    cluster.client.post("/v1/erasures/demo/erased")
    cluster.wait_until(lambda: cluster.sql("SELECT FROM dids WHERE state = 'erased'"))
    cluster.cli("settings", "set", "erasure.window=9d")
    for name in "dated", "redated":
        cluster.cli("dataset", "lifetime", f"demo:{name}", "20d")
    cluster.client.put("/dids/demo/reopened/status", {"open": True})
    cluster.cli("rule", "update", given, "--account", "ada")
    cluster.cli("rule", "update", clauses, "one copy at A forever, one copy at B for 300 days")
    apply(cluster, '[accounts.higgs]\nmembers = ["ada"]\nscopes = ["ada"]')
    cluster.cli("scope", "grant", "demo", "ada", "--at", "A", "--under", "old/reco")
    by_group = {"identity": "SUB=1, ISS=https://127.0.0.1:1", "authtype": "OIDC", "by_group": True}
    cluster.client.post("/accounts/ada/identities", by_group)
    cluster.cli("dataset", "create", "demo:new", "--container")
    cluster.cli("dataset", "attach", "demo:new", "demo:given")
    cluster.cli("metadata", "set", "demo:new", "run=7")
    cluster.cli("dataset", "close", "demo:new")
    restored = cluster.json("restore", tmp_path / "backup", "--yes")

    assert [row[:2] for row in listed(restored)] == [
        *((kind, "demo:new") for kind in ("attachment", "closing", "container")),
        *(("erasure", f"demo:{name}") for name in ("dated", "erased", "redated")),
        ("member", by_group["identity"]),
        *(("member", "ada"), ("metadata", "demo:new"), ("reopening", "demo:reopened")),
        *(("rule change", "demo:clauses"), ("rule change", "demo:given"), ("scope change", "ada")),
    ]
    assert {one["account"] for one in cluster.json("scope", "list")} == {"root"}
    assert [one["under"] for one in cluster.json("scope", "grants")] == [["old/reco/"]]
    assert cluster.sql("SELECT value FROM settings WHERE key = 'erasure.window'") == [{"value": "9d"}]
    left = "SELECT extract(day FROM unnest(clause_ends) - catalogue_now()) AS days FROM rules WHERE uuid = %s"
    assert [row["days"] for row in cluster.sql(left, [clauses])] == [None, 0, 299]


def test_a_second_restore_takes_only_what_somebody_took(cluster, tmp_path):  # noqa: F811
    def give(*names):
        for name in names:
            apply(cluster, f'[accounts.{name}]\npassword = "1"\nadmin = true\nmembers = ["ada"]\nscopes = ["{name}"]')
            cluster.client.put("/v1/grants", {"scope": "demo", "account": name, "store": "A"})

    def take(name):
        apply(cluster, f"[accounts.{name}]\nadmin = false\nmembers = []\nscopes = []")
        cluster.client.delete("/v1/grants", scope="demo", account=name, store="A")
        cluster.client.put("/v1/password", {"username": name, "password": "2"})

    cluster.cli("backup", tmp_path / "early")
    give("kept", "before", "between")
    cluster.cli("webhook", "add", f"{cluster.url}/nowhere", "--kind", "rule.complete")
    cluster.cli("settings", "set", "api.proxies=127.0.0.2")
    hashes = [row["password_hash"] for row in cluster.sql("SELECT password_hash FROM identities")]
    cluster.cli("backup", tmp_path / "late")
    take("before")
    cluster.cli("restore", tmp_path / "early", "--yes")
    give("between")
    take("between")
    cluster.cli("restore", tmp_path / "late", "--yes")

    for those in (
        "accounts WHERE admin",
        "accounts WHERE id IN (SELECT account FROM memberships JOIN identities ON id = identity WHERE name = 'ada')",
        "accounts WHERE id IN (SELECT account FROM scopes)",
        "accounts WHERE id IN (SELECT account FROM registrars)",
        f"identities WHERE password_hash = ANY(ARRAY{hashes})",
    ):
        assert {row["name"] for row in cluster.sql(f"SELECT name FROM {those}")} - {"root", "ada"} == {"kept"}, those
    assert cluster.json("webhook", "list") and cluster.sql("SELECT FROM settings WHERE value = '127.0.0.2'")


def test_a_catalogue_that_went_on_from_behind_the_backup_has_the_word_on_what_it_changed(start_cluster, tmp_path):
    """As after a take-over."""
    trust = {"oidc.issuer": "https://127.0.0.1:1", "oidc.groups": '[{"group": "/exp"}]', "api.proxies": "127.0.0.2"}
    old, new = start_cluster(SETTINGS | trust, grid=GRID), start_cluster(SETTINGS, grid=GRID)
    marker = "SELECT marker FROM stores WHERE name = 'A'"
    upload(old.client, tmp_path, "demo:set", "older")
    old.cli("backup", tmp_path / "behind")
    old.client.put("/v1/stores/TAPE/downtime", {})
    old.cli("backup", tmp_path / "further")
    former = old.sql(marker)
    old.stop()
    for store in old.stores:
        shutil.copytree(old.store_root(store), new.store_root(store), dirs_exist_ok=True)

    notes = new.json("restore", tmp_path / "behind", "--yes")["notes"]
    assert not new.sql("SELECT FROM settings WHERE key = ANY(%s) AND value <> ''", [list(trust)])
    assert all(value in "".join(notes) for value in trust.values())
    new.wait_until(lambda: not resume(new).returncode)
    new.wait_until(lambda: not (new.store_root("A") / former[0]["marker"]).exists())
    claimed = new.sql(marker)
    new.client.put("/v1/stores/B/downtime", {})
    new.cli("restore", tmp_path / "further", "--yes", "--trust-backup")

    assert new.sql(marker) == claimed != former
    assert all(new.client.get(f"/v1/stores/{name}/downtime")["start"] for name in ("B", "TAPE"))
    upload(new.client, tmp_path, "demo:set", "newer")
