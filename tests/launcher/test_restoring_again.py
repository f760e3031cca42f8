"""Restores in a row, `kestrel recover` repeated, and what a restore lists."""

import csv
import os
import zlib
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest.mock import Mock

import pytest
import urllib3

from kestrel.launcher.restoring import restore
from tests.launcher.test_after_restore import GRID, SETTINGS, names_in, restore_here, upload
from tests.scenarios.test_payers import put, start

pytestmark = pytest.mark.slow


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(SETTINGS, grid=GRID)
    yield cluster
    cluster.check()


def listed(restored):
    with Path(restored["lost_list"]).open() as file:
        return sorted(tuple(row.values()) for row in csv.DictReader(file))


def test_a_second_restore_knows_all_that_the_first_replaced(cluster, tmp_path):
    cluster.cli("backup", tmp_path / "early")
    for name in ("undone", "standing"):
        upload(cluster.client, tmp_path, f"demo:{name}", f"{name}-1", f"{name}-2")
        cluster.client.post(f"/v1/erasures/demo/{name}")
    cluster.cli("backup", tmp_path / "late")
    cluster.cli("erase", "demo:undone", "--undo")
    cluster.cli("dataset", "detach", "demo:standing", "demo:standing-1")
    upload(cluster.client, tmp_path, "demo:new", "newer")

    cluster.cli("restore", tmp_path / "early", "--yes")
    restored = cluster.json("restore", tmp_path / "late", "--yes")
    assert [one["did"] for one in cluster.json("erase", "--list")] == ["demo:standing"]
    [spared] = [note.split()[0] for note in restored["notes"] if "now keeps" in note]
    assert names_in(cluster, spared) == ["demo:standing-1"]
    assert restored["lost"]["file"] == 1
    assert cluster.json("recover")["replicas"] == 1 and names_in(cluster, "demo:new") == ["demo:newer"]


def test_an_order_that_only_a_dropped_catalogue_knew_is_called_off(cluster, tmp_path):
    cluster.cli("backup", tmp_path / "early")
    upload(cluster.client, tmp_path, "demo:set", "file")
    cluster.client.post("/v1/erasures/demo/set")
    cluster.cli("backup", tmp_path / "late")
    cluster.cli("erase", "demo:set", "--undo")
    cluster.sql(f"DROP DATABASE {cluster.json('restore', tmp_path / 'early', '--yes')['replaced']} WITH (FORCE)")
    restored = cluster.json("restore", tmp_path / "late", "--yes")
    assert cluster.json("erase", "--list") == [] and listed(restored) == [
        ("erasure", "demo:set", "root", "erase, under way")
    ]
    assert cluster.client_as("ada", "first").whoami() == "ada"


def test_recover_takes_back_nothing_that_owners_have_done_since(cluster, tmp_path):
    upload(cluster.client, tmp_path, "demo:old", "stays", "taken-out")
    upload(cluster.client, tmp_path, "demo:doomed", "older")
    cluster.cli("backup", tmp_path / "backup")
    upload(cluster.client, tmp_path, "demo:doomed", "unseen")
    upload(cluster.client, tmp_path, "demo:new", "precious", "other")
    cluster.cli("restore", tmp_path / "backup", "--yes")
    cluster.cli("dataset", "detach", "demo:old", "demo:taken-out")
    cluster.client.post("/v1/erasures/demo/doomed")

    done = cluster.json("recover")
    assert (done["replicas"], done["attached"]) == (3, 2) and "demo:doomed was asked for since" in done["notes"][0]
    assert (names_in(cluster, "demo:old"), names_in(cluster, "demo:doomed")) == (["demo:stays"], ["demo:older"])
    cluster.cli("dataset", "detach", "demo:new", "demo:precious")
    cluster.sql("DELETE FROM event_batches WHERE words ? 'from demo:new'")  # As history.keep does in time.
    assert cluster.json("recover")["attached"] == 0 and names_in(cluster, "demo:new") == ["demo:other"]

    cluster.cli("restore", tmp_path / "backup", "--yes")  # The first replaced catalogue still has it in the dataset.
    cluster.cli("recover")
    assert names_in(cluster, "demo:new") == ["demo:other"]


def test_uploads_that_were_not_yet_safe_are_listed_and_recovered(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID.replace('type = "tape"', 'type = "tape"\nstandin.archive_delay = "1s"'))
    cluster.cli("backup", tmp_path / "backup")

    def send(name, store):
        content = os.urandom(1000)
        file = {"did": f"demo:{name}", "bytes": len(content), "adler32": f"{zlib.adler32(content):08x}"}
        [ticket] = cluster.client.post("/v1/uploads", {"store": store, "files": [file], "dataset": "demo:set"})
        with urllib3.PoolManager(ca_certs=cluster.ca_file) as http:
            assert http.request("PUT", ticket["url"], body=content).status == 201

    with cluster.held("verifier"):
        (tmp_path / "buffered").write_bytes(os.urandom(1000))
        cluster.client.upload([tmp_path / "buffered"], to="TAPE", dataset="demo:set", patience=2)
        send("unchecked", "A")
        assert cluster.sql("SELECT DISTINCT state FROM dids WHERE kind = 'file'") == [{"state": "provisional"}]
        restored = cluster.json("restore", tmp_path / "backup", "--yes")
    assert restored["lost"]["file"] == 2

    def recovered():
        return cluster.cli("recover", check=False).stderr

    cluster.wait_until(lambda: "not on tape" not in recovered())
    assert "demo:unchecked at A" in (said := recovered()) and "upload URL is still valid" in said
    assert names_in(cluster, "demo:set") == ["demo:buffered"]
    cluster.check()


def test_an_open_upload_is_recovered_once_its_url_has_expired(start_cluster, tmp_path):
    """The replaced catalogue's clock stands still."""
    cluster = start_cluster(SETTINGS | {"upload.window": "40s"}, grid=GRID)
    cluster.cli("backup", tmp_path / "backup")
    with cluster.held("verifier"):
        put(cluster, start(cluster.client, "demo:open", b"physics", "A"), b"physics")
        cluster.cli("restore", tmp_path / "backup", "--yes")
    assert "upload URL is still valid" in cluster.cli("recover", check=False).stderr
    cluster.wait_until(lambda: not cluster.cli("recover", check=False).returncode, every=2)
    cluster.client.download("demo:open", to=tmp_path / "back")
    assert [path.read_bytes() for path in (tmp_path / "back").rglob("open")] == [b"physics"]


def test_a_lock_and_the_issuer_are_kept_and_all_other_changes_are_listed(cluster, tmp_path):
    upload(cluster.client, tmp_path, "demo:set", "stays", "leaves")
    upload(cluster.client, tmp_path, "demo:other", "joins")
    cluster.cli("dataset", "create", "demo:all", "--container")
    cluster.cli("metadata", "set", "demo:set", "same=1", "changed=1", "removed=1")
    rule = cluster.json("rule", "add", "demo:set", "one copy on tape for 1 day")["id"]
    cluster.cli("settings", "set", issuer := f"tokens.issuer={cluster.url.replace('127.0.0.1', 'localhost')}")
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("rule", "update", rule, "--locked")
    cluster.cli("settings", "set", "history.keep=9d")
    cluster.cli("quota", "set", "ada", "*", "5B")
    cluster.cli("metadata", "set", "demo:set", "changed=2")
    cluster.sql("DELETE FROM metadata WHERE key = 'removed'")
    cluster.cli("dataset", "detach", "demo:set", "demo:leaves")
    cluster.cli("dataset", "attach", "demo:set", "demo:joins")
    cluster.cli("dataset", "attach", "demo:all", "demo:set")
    restored = cluster.json("restore", tmp_path / "backup", "--yes")

    assert cluster.client.rule(rule).locked
    assert cluster.sql("SELECT FROM settings WHERE key || '=' || value = %s", [issuer]) == [{}]
    assert [(kind, name, detail.replace('"', "")) for kind, name, _, detail in listed(restored)] == [
        ("attachment", "demo:all", "demo:set"),
        ("attachment", "demo:set", "demo:joins"),
        ("detachment", "demo:set", "demo:leaves"),
        ("metadata", "demo:set", "changed = 2"),
        ("metadata removal", "demo:set", "removed = 1"),
        ("quota", "*", "5 bytes"),
        ("setting", "history.keep", "9d"),
    ]


def test_two_restores_in_one_second_keep_both_catalogues_and_repeat_no_event_id(cluster, tmp_path, monkeypatch):
    cluster.cli("backup", tmp_path / "backup")
    monkeypatch.setattr(restore, "datetime", Mock(wraps=datetime, now=Mock(return_value=datetime.now(UTC))))
    for _ in range(2):
        # As after very many events, or under a clock that was ahead.
        ahead = "SELECT setval('event_batches_last_id_seq', max(last_id) + 2000000000000000) FROM event_batches"
        [given] = cluster.sql(ahead)
        restore_here(cluster, tmp_path / "backup")
        assert cluster.sql("SELECT FROM events WHERE kind = 'catalogue.restored' AND id > %s", [given["setval"]])
    assert len(cluster.sql("SELECT FROM pg_database WHERE starts_with(datname, 'kestrel_until_')")) == 2


def test_the_time_that_had_passed_is_not_given_back_by_a_restore(cluster, tmp_path):
    cluster.client.create_dataset("demo:set")
    cluster.client.add_rule("demo:set", where="A", lifetime="10h")
    cluster.cli("backup", tmp_path / "backup")
    cluster.advance(timedelta(hours=4))
    cluster.cli("restore", tmp_path / "backup", "--yes")
    [rule] = cluster.json("rule", "list", "demo:set")
    assert timedelta(hours=5.5) < datetime.fromisoformat(rule["expires_at"]) - datetime.now(UTC) < timedelta(hours=6.5)


def test_a_backup_that_is_further_than_the_live_catalogue_keeps_its_own_time(cluster, tmp_path):
    cluster.cli("backup", tmp_path / "older")
    cluster.advance(timedelta(hours=4))
    cluster.client.create_dataset("demo:set")
    cluster.cli("backup", tmp_path / "newer")
    cluster.sql("ALTER TABLE clock_gaps RENAME wall TO damaged")  # So the first restore goes back in time.
    cluster.cli("restore", tmp_path / "older", "--yes")
    cluster.cli("restore", tmp_path / "newer", "--yes")
    cluster.client.create_dataset("demo:later")
    assert cluster.json("restore", tmp_path / "newer", "--yes")["lost"] == {"dataset": 1}


def test_a_rule_that_an_older_backup_never_had_is_not_listed_as_removed(cluster, tmp_path):
    def add_rule(name):
        cluster.client.create_dataset(name)
        return cluster.client.add_rule(name, where="A").id

    in_both = add_rule("demo:both")
    cluster.cli("backup", tmp_path / "older")
    add_rule("demo:stays")
    in_newer = add_rule("demo:newer")
    cluster.cli("backup", tmp_path / "newer")
    cluster.client.remove_rule(in_newer)
    cluster.cli("restore", tmp_path / "older", "--yes")
    cluster.client.remove_rule(in_both)
    restored = cluster.json("restore", tmp_path / "newer", "--yes")
    assert [row[:2] for row in listed(restored)] == [("rule removal", "demo:both"), ("rule removal", "demo:newer")]


def test_nor_is_metadata(cluster, tmp_path):
    cluster.client.create_dataset("demo:set")
    cluster.cli("backup", tmp_path / "older")
    cluster.cli("metadata", "set", "demo:set", "run=7")
    cluster.cli("backup", tmp_path / "newer")
    cluster.cli("restore", tmp_path / "older", "--yes")
    assert cluster.json("restore", tmp_path / "newer", "--yes")["lost"] == {}


def test_only_what_was_changed_after_the_older_backups_restore_is_listed(cluster, tmp_path):
    def change(n):
        cluster.cli("metadata", "set", "demo:set", f"changed{n}=2", f"added{n}=2")
        cluster.sql("DELETE FROM metadata WHERE key = %s", [f"removed{n}"])
        cluster.cli("dataset", "detach", "demo:set", f"demo:leaves{n}")
        cluster.cli("dataset", "attach", "demo:set", f"demo:joins{n}")
        cluster.cli("quota", "set", "ada", "AB"[n], "5GB")

    upload(cluster.client, tmp_path, "demo:set", "leaves0", "leaves1")
    upload(cluster.client, tmp_path, "demo:other", "joins0", "joins1")
    cluster.cli("backup", tmp_path / "oldest")
    cluster.cli("metadata", "set", "demo:set", "changed0=1", "changed1=1", "removed0=1", "removed1=1")
    rule = cluster.client.add_rule("demo:other", where="B").id
    cluster.cli("backup", tmp_path / "older")
    change(0)
    cluster.client.remove_rule(rule)
    cluster.cli("dataset", "close", "demo:other")
    cluster.cli("settings", "set", "history.keep=9d")
    cluster.sql("UPDATE stores SET max_inbound = 7 WHERE name = 'A'")
    cluster.cli("backup", tmp_path / "newer")
    cluster.sql(f"DROP DATABASE {cluster.json('restore', tmp_path / 'older', '--yes')['replaced']} WITH (FORCE)")
    change(1)
    cluster.sql("UPDATE stores SET max_outbound = 8 WHERE name = 'A'")
    restored = cluster.json("restore", tmp_path / "newer", "--yes")
    assert [(kind, name, detail.replace('"', "")) for kind, name, _, detail in listed(restored)] == [
        ("attachment", "demo:set", "demo:joins1"),
        ("detachment", "demo:set", "demo:leaves1"),
        ("metadata", "demo:set", "added1 = 2"),
        ("metadata", "demo:set", "changed1 = 2"),
        ("metadata removal", "demo:set", "removed1 = 1"),
        ("quota", "B", "5000000000 bytes"),
        ("store change", "A", "{max_outbound: 8}"),
    ]
    # What the older backup brought is itself a change since the oldest.
    details = [row[3].replace('"', "") for row in listed(cluster.json("restore", tmp_path / "oldest", "--yes"))]
    assert "removed0 = 1" in details
