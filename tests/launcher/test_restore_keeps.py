"""What was protected, confirmed or shut out after a backup, beyond the orders on data."""

import csv
import json
import zlib
from datetime import timedelta
from pathlib import Path

import pytest
import requests

from kestrel.model.errors import CannotAuthenticate
from tests.launcher.test_after_restore import GRID, cluster, on_disk, resume, upload  # noqa: F401
from tests.launcher.test_restoring_again import listed
from tests.support.cluster import wait_until
from tests.support.stored import rglob_at


def restore(cluster, folder):  # noqa: F811
    """What it lists as lost, by kind and name."""
    with Path(cluster.json("restore", folder, "--yes")["lost_list"]).open() as file:
        return {(row["kind"], row["name"]): row["detail"] for row in csv.DictReader(file)}


def test_protections_stay_and_other_changes_are_listed(cluster, tmp_path):  # noqa: F811
    upload(cluster.client, tmp_path, "demo:closed", "one")
    upload(cluster.client, tmp_path, "demo:growing", "two")
    cluster.cli("subscription", "add", "raw", "one copy on tape", "--match", "scope=ada")
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("store", "set", "B", "--no-delete", "--attribute", "tier=3")
    cluster.cli("dataset", "close", "demo:closed")
    cluster.client.put("/dids/demo/growing/status", {"monotonic": True})
    cluster.sql("""UPDATE subscriptions SET filter = '{"scope": ["demo"]}'""")
    lost = restore(cluster, tmp_path / "backup")
    assert not cluster.client.get("/rses/B")["availability_delete"]
    assert cluster.client.get("/dids/demo/growing")["monotonic"]
    assert lost.keys() == {("store change", "B"), ("subscription change", "raw"), ("closing", "demo:closed")}
    assert json.loads(lost["store change", "B"]).keys() == {"attributes"}


def test_a_newer_store_is_listed_with_its_terms(cluster, tmp_path):  # noqa: F811
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("store", "add", "NEW", "--url", url := "https://127.0.0.1:1/new/")
    cluster.cli("store", "set", "NEW", "--no-delete")
    restored = cluster.json("restore", tmp_path / "backup", "--yes")
    [terms] = [json.loads(row[3]) for row in listed(restored) if row[:2] == ("store setup", "NEW")]
    assert (terms["url"], terms["can_delete"]) == (url, False)
    assert any("NEW" in note and "--no-delete" in note for note in restored["notes"])


def test_someone_who_came_and_was_shut_out_since_stays_out(cluster, tmp_path):  # noqa: F811
    cluster.cli("backup", tmp_path / "backup")
    (grid := tmp_path / "grid.toml").write_text(GRID + '[accounts.eve]\npassword = "1"\n[accounts.raj]\npassword = "1"')
    cluster.cli("apply", grid, "--yes")
    cluster.cli("account", "suspend", "eve")
    restore(cluster, tmp_path / "backup")
    cluster.cli("apply", grid, "--yes")
    assert cluster.client.get("/accounts/eve")["status"] == "SUSPENDED"
    with pytest.raises(CannotAuthenticate):  # He may have replaced it.
        cluster.client_as("raj", "1").get("/accounts/whoami")


def start_upload(cluster, name, data):  # noqa: F811
    file = {"did": f"demo:{name}", "bytes": len(data), "adler32": f"{zlib.adler32(data):08x}"}
    return cluster.client.post("/v1/uploads", {"store": "A", "files": [file]})[0]


def finish(cluster, ticket):  # noqa: F811
    return cluster.client.post("/v1/uploads/finish", {"attempts": [ticket["attempt"]]})[0]["state"]


def test_an_attempt_is_not_confirmed_by_a_file_that_has_got_its_id(cluster, tmp_path):  # noqa: F811
    cluster.cli("backup", tmp_path / "backup")
    first = start_upload(cluster, "first", b"first")
    restore(cluster, tmp_path / "backup")
    second = start_upload(cluster, "second", b"second")
    assert requests.put(second["url"], b"second", verify=cluster.ca_file).ok
    assert (finish(cluster, second), finish(cluster, first)) == ("available", "failed")


@pytest.mark.parametrize("first", ["recover", "verifier"])
def test_an_upload_that_was_open_at_the_backup_and_confirmed_since_is_listed(cluster, tmp_path, first):  # noqa: F811
    ticket = start_upload(cluster, "late", b"late")
    start_upload(cluster, "never", b"never")
    cluster.cli("backup", tmp_path / "backup")
    assert requests.put(ticket["url"], b"late", verify=cluster.ca_file).ok
    assert finish(cluster, ticket) == "available"
    cluster.store_root("A")  # Until the client's path has gone.
    with cluster.held("verifier"):  # Once it has found the bytes, the file is no loss.
        assert restore(cluster, tmp_path / "backup").keys() == {("file", "demo:late")}
        if first == "recover":
            assert cluster.json("recover")["replicas"] == 1
            assert next(cluster.client.replicas("demo:late")).states == {"A": "AVAILABLE"}
    cluster.sql("UPDATE tasks SET due = catalogue_now() WHERE job = 'upload'")
    wait_until(lambda: cluster.sql("SELECT FROM replicas WHERE state = 'available'"), 120)
    assert cluster.json("recover")["replicas"] == 0
    assert next(cluster.client.replicas("demo:late")).states == {"A": "AVAILABLE"}


@pytest.mark.parametrize("restores", [1, 2])
def test_an_upload_that_nobody_was_ever_told_of_is_given_up_and_not_lost(cluster, tmp_path, restores):  # noqa: F811
    def end_window(*left):
        cluster.advance(timedelta(hours=2))
        unended = "SELECT name FROM dids WHERE state = 'provisional'"
        wait_until(lambda: cluster.sql(unended) == [{"name": name} for name in left])

    for name, window in ("given-up", "1h"), ("open", "3h"):
        cluster.cli("settings", "set", f"upload.window={window}")
        start_upload(cluster, name, b"never")
    cluster.client.post("/dids/demo/run", {"type": "DATASET"})
    cluster.client.attach("demo:run", ["demo:given-up", "demo:open"])
    rule = cluster.json("rule", "add", "demo:run", "--where", "A")["id"]
    ticket = start_upload(cluster, "confirmed", b"once")
    cluster.cli("backup", tmp_path / "backup")
    assert requests.put(ticket["url"], b"once", verify=cluster.ca_file).ok
    wait_until(lambda: finish(cluster, ticket) == "available")
    end_window("open")
    for store in cluster.stores:
        for path in rglob_at(cluster.store_root(store), "confirmed.*"):
            path.unlink(missing_ok=True)
    for _ in range(restores):
        restore(cluster, tmp_path / "backup")
    end_window()
    assert cluster.sql("SELECT name FROM names WHERE kind = 'file'") == [{"name": "confirmed"}]
    cluster.cli("rule", "wait", rule)


@pytest.mark.parametrize("change", ["oidc.issuer=", "oidc.audience=narrower"])
def test_an_issuer_or_a_proxy_that_is_no_longer_trusted_as_it_was_is_switched_off(cluster, tmp_path, change):  # noqa: F811
    cluster.cli("settings", "set", "oidc.issuer=https://127.0.0.1:1/", "api.proxies=192.0.2.1")
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("settings", "set", change, "api.proxies=192.0.2.2")
    restore(cluster, tmp_path / "backup")
    assert not cluster.sql("SELECT FROM settings WHERE key IN ('oidc.issuer', 'api.proxies') AND value <> ''")


def test_a_newer_datasets_place_in_an_older_container_is_listed(cluster, tmp_path):  # noqa: F811
    cluster.client.post("/dids/demo/all", {"type": "CONTAINER"})
    cluster.cli("backup", tmp_path / "backup")
    upload(cluster.client, tmp_path, "demo:newer", "one")
    cluster.client.attach("demo:all", "demo:newer")
    assert restore(cluster, tmp_path / "backup")["attachment", "demo:all"] == "demo:newer"


def test_what_was_removed_since_and_comes_back_is_listed(cluster, tmp_path):  # noqa: F811
    upload(cluster.client, tmp_path, "demo:run", "one")
    rule = cluster.client.add_rule("demo:run", where="TAPE").id
    cluster.cli("subscription", "add", "raw", "one copy on tape", "--match", "scope=ada")
    cluster.cli("backup", tmp_path / "backup")
    cluster.client.remove_rule(rule)
    cluster.cli("subscription", "remove", "raw")
    cluster.cli("store", "remove", "B")
    lost = restore(cluster, tmp_path / "backup")
    assert lost.keys() == {("rule removal", "demo:run"), ("subscription removal", "raw"), ("store removal", "B")}
    assert lost["rule removal", "demo:run"] == rule


def test_a_newer_dataset_is_recovered_as_monotonic_as_it_was(cluster, tmp_path):  # noqa: F811
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("dataset", "create", "demo:raw", "--monotonic")
    upload(cluster.client, tmp_path, "demo:raw", "one")
    restore(cluster, tmp_path / "backup")
    cluster.cli("recover")
    assert cluster.client.get("/dids/demo/raw")["monotonic"]


def test_downtimes_are_the_present_ones_and_not_the_backups(cluster, tmp_path):  # noqa: F811
    upload(cluster.client, tmp_path, "demo:run", "one")
    cluster.client.put("/v1/stores/A/downtime", {})
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("store", "downtime", "A", "--cancel")
    cluster.cli("store", "downtime", "B", "--for", "6h")
    announced = cluster.client.get("/v1/stores/B/downtime")
    for _ in range(2):
        assert not restore(cluster, tmp_path / "backup")
        assert next(cluster.client.replicas("demo:one")).states == {"A": "AVAILABLE"}
        assert cluster.client.get("/v1/stores/B/downtime") == announced


def test_a_store_that_was_dead_at_the_backup_is_not_believed_to_be_so_now(cluster, tmp_path):  # noqa: F811
    upload(cluster.client, tmp_path, "demo:run", "one")
    cluster.store_root("A")  # Until the client's path has gone.
    cluster.client.put("/v1/stores/A/downtime", {})
    with cluster.faulty("A", "down"):
        cluster.cli("audit", "declare-lost", "A", "--all", "--reason", "a fire", "--yes")
        cluster.cli("store", "drain", "A", "--dead")
        cluster.cli("backup", tmp_path / "backup")
        cluster.cli("store", "drain", "A", "--cancel")
        notes = cluster.json("restore", tmp_path / "backup", "--yes")["notes"]
        assert not cluster.sql("SELECT FROM drains WHERE dead")
    assert any(note.startswith("A ") and "--dead" in note for note in notes)


def restore_after_a_move_there_and_back(cluster, tmp_path):  # noqa: F811
    def move(rule, to):
        cluster.cli("rule", "remove", rule)
        rule = cluster.client.add_rule("demo:run", where=to).id
        assert cluster.client.wait(rule, timeout=60).state == "OK"
        cluster.wait_until(lambda: on_disk(cluster, "one") == [to] and len(cluster.sql("SELECT FROM replicas")) == 1)
        return rule

    upload(cluster.client, tmp_path, "demo:run", "one")
    cluster.store_root("A")  # Until the client's path has gone.
    [rule] = cluster.client.rules("demo:run")
    cluster.cli("backup", tmp_path / "backup")
    move(move(rule.id, "B"), "A")
    restore(cluster, tmp_path / "backup")


def test_a_copy_that_was_made_anew_at_its_store_is_recovered_at_once(cluster, tmp_path):  # noqa: F811
    restore_after_a_move_there_and_back(cluster, tmp_path)
    assert cluster.json("recover")["replicas"] == 1
    cluster.client.download("demo:one", to=tmp_path / "back")
