import os
import shutil
import time
import zlib

import pytest
import urllib3

from kestrel.client import Client
from kestrel.model.errors import AccessDenied, CannotAuthenticate, DataIdentifierNotFound
from kestrel.model.stores import Store
from kestrel.storage.tokens import Signer, SigningKey
from tests.support.stored import rglob_at
from tests.support.traffic import GRID, Traffic

TOKEN_LIFE = 30
CLUSTER = {
    "grid": GRID,
    "settings": {"deletion.token_life": f"{TOKEN_LIFE}s", "upload.keep": "0s", "audit.grace": "2s"},
}

pytestmark = pytest.mark.slow


def upload(cluster, folder, name):
    (folder / name).write_bytes(content := os.urandom(1000))
    cluster.client.upload([folder / name], to="A", dataset=f"demo:{name}-set")
    return content


def copies(cluster, store, name):
    return rglob_at(cluster.store_root(store), f"{name}.*")


def warrant(cluster, store, path):
    """The signed DELETE that a reaper holds once its deletion is committed."""
    [key], [row] = (
        cluster.sql("SELECT id, private_pem FROM signing_keys"),
        cluster.sql("SELECT id, name, url FROM stores WHERE name = %s", [store]),
    )
    relative = str(path.relative_to(cluster.store_root(store)))
    return Signer(cluster.url, SigningKey(**key)).signed_url(Store(**row), "delete", relative, time.time() + TOKEN_LIFE)


def resume(cluster):
    return cluster.cli("settings", "set", "deletion.paused=false", check=False)


def test_a_delete_in_flight_across_a_restore_cannot_take_the_last_copy(cluster, tmp_path):
    content = upload(cluster, tmp_path, "raced")
    at_b = cluster.client.add_rule("demo:raced-set", where="B").id
    assert cluster.client.wait(at_b, timeout=60).state == "OK"
    cluster.cli("backup", tmp_path / "backup")
    [doomed] = copies(cluster, "A", "raced")
    in_flight = warrant(cluster, "A", doomed)

    cluster.cli("restore", tmp_path / "backup", "--yes")
    cluster.client.remove_rule(at_b)  # The copy at B is now spare, and the doomed one would be its witness.
    cluster.wait_until(lambda: len(cluster.sql("SELECT FROM locks")) == 1)
    assert "may still land" in resume(cluster).stderr
    time.sleep(3)  # Far longer than a reaper that was not paused would need.
    with urllib3.PoolManager(ca_certs=cluster.ca_file) as http:
        assert http.request("DELETE", in_flight).status == 204
    assert [path.read_bytes() for path in copies(cluster, "B", "raced")] == [content]

    cluster.wait_until(lambda: resume(cluster).returncode == 0, every=1)
    cluster.wait_until(lambda: not copies(cluster, "B", "raced"), 120)
    assert [path.read_bytes() for path in copies(cluster, "A", "raced")] == [content]
    cluster.check()


def test_files_written_after_the_backup_are_found_again(cluster, tmp_path):
    cluster.cli("backup", tmp_path / "backup")
    content = upload(cluster, tmp_path, "newer")
    cluster.cli("restore", tmp_path / "backup", "--yes")
    with pytest.raises(DataIdentifierNotFound):
        list(cluster.client.files("demo:newer"))

    cluster.cli("audit", "collect", "A")
    cluster.wait_until(lambda: cluster.json("audit", "manifest", "A"), 120, every=1)
    (tmp_path / "newer.csv").write_text(cluster.cli("audit", "manifest", "A").stdout)
    cluster.cli("register", tmp_path / "newer.csv", "--at", "A", "--dataset", "demo:recovered")
    cluster.client.download("demo:newer", to=tmp_path / "back")
    assert [path.read_bytes() for path in (tmp_path / "back").rglob("newer")] == [content]
    cluster.check()


def test_an_upload_that_was_cut_short_is_not_registered_as_its_file(start_cluster, tmp_path):
    cluster = start_cluster(**CLUSTER)
    cluster.cli("backup", tmp_path / "backup")
    content = os.urandom(1000)
    file = {"did": "demo:cut", "bytes": len(content), "adler32": f"{zlib.adler32(content):08x}"}
    [ticket] = cluster.client.post("/v1/uploads", {"store": "B", "files": [file]})
    with urllib3.PoolManager(ca_certs=cluster.ca_file) as http:
        assert http.request("PUT", ticket["url"], body=content[:600]).status == 201
    cluster.cli("restore", tmp_path / "backup", "--yes")

    cluster.cli("audit", "collect", "B")
    [found] = cluster.wait_until(lambda: cluster.json("audit", "manifest", "B"), 120, every=1)
    (tmp_path / "newer.csv").write_text(cluster.cli("audit", "manifest", "B").stdout)
    registering = cluster.cli("register", tmp_path / "newer.csv", "--at", "B", check=False)
    with pytest.raises(DataIdentifierNotFound):
        list(cluster.client.replicas("demo:cut"))
    assert found["bytes"] == 600 and "it has no did" in registering.stderr


def test_a_restore_brings_back_no_erasure_that_was_called_off(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID)
    called_off, standing = ("undone", "put-off", "extended", "claimed"), ("erased", "scheduled", "dated", "waiting")
    for name in (*called_off, *standing):
        upload(cluster, tmp_path, name)
    cluster.client.add_rule("demo:waiting-set", where="B", locked=True)
    for name in ("undone", "claimed", "erased", "waiting"):
        cluster.cli("erase", f"demo:{name}-set", "--yes")
    for name in ("put-off", "scheduled"):
        cluster.cli("dataset", "lifetime", f"demo:{name}-set", "1d")
    extended, dated = (
        cluster.json("rule", "add", f"demo:{name}-set", "one copy at B, delete after 1 day")["id"]
        for name in ("extended", "dated")
    )
    cluster.cli("backup", tmp_path / "backup")
    [kept_rule] = cluster.json("erase", "demo:undone-set", "--undo")["restored_rules"]
    cluster.cli("dataset", "lifetime", "demo:put-off-set", "100d")
    cluster.cli("rule", "update", extended, "--lifetime", "100d")
    later_end = cluster.client.rule(extended).expires_at
    cluster.client.add_rule("demo:claimed-set", where="B")
    restored = cluster.json("restore", tmp_path / "backup", "--yes")

    erasures = {one["did"] for one in cluster.json("erase", "--list")}
    assert erasures == {f"demo:{name}-set" for name in standing}
    assert [cluster.client.rule(id_).erases for id_ in (extended, dated)] == [False, True]
    assert cluster.client.wait(kept_rule, timeout=60).state == "OK"
    password, *spared, prolonged = restored["notes"]
    assert password.startswith("root has a new password")
    assert sorted(note.split()[0] for note in spared) == sorted(f"demo:{name}-set" for name in called_off)
    assert prolonged == "Rules that keep the longer life or the lock they were given since the backup: 1."
    assert cluster.client.rule(extended).expires_at == later_end
    cluster.check()


def test_a_restore_does_not_bring_back_a_password_that_root_gave_up(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID)
    first = cluster.profile.password
    cluster.cli("backup", tmp_path / "backup")
    cluster.client.put("/v1/password", {"password": "second", "old_password": first})
    restored = cluster.json("restore", tmp_path / "backup", "--yes")

    for password in (first, "second"):
        with pytest.raises(CannotAuthenticate):
            cluster.client_as("root", password).whoami()
    assert cluster.cli("whoami").stdout.startswith("root ")
    assert str(cluster.directory.client_config) in "".join(restored["notes"])


def test_a_backup_taken_under_load_is_consistent(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID)
    with Traffic(cluster.directory.client_config, map(cluster.store_root, "AB"), tmp_path):
        before = cluster.sql("SELECT uuid FROM rules")
        cluster.cli("backup", tmp_path / "backup")
    cluster.cli("restore", tmp_path / "backup", "--yes")
    restored = cluster.sql("SELECT uuid FROM rules")
    assert all(rule in restored for rule in before)
    for rule in before:
        assert cluster.client.wait(rule["uuid"].hex, timeout=60).state == "OK"
    cluster.check()


def test_a_restore_does_not_bring_a_revoked_token_back(cluster, tmp_path):
    token = cluster.client.post("/v1/tokens", {"accounts": ["root"]})["tokens"]["root"]
    cluster.cli("backup", tmp_path / "backup")
    with Client.at(cluster.url, token=token, ca_file=cluster.ca_file) as holder:
        holder.post("/v1/logout")
        cluster.cli("restore", tmp_path / "backup", "--yes")
        with pytest.raises(CannotAuthenticate):
            holder.whoami()


def test_a_restore_gives_back_no_access_that_was_taken_away(cluster, tmp_path):
    people = ("steady", "changed", "suspended", "left", "demoted")
    grid = "".join(f'[accounts.{name}]\npassword = "first"\nadmin = true\n' for name in people)
    cluster.client.post("/v1/apply", {"grid": grid + '[accounts.team]\nkind = "group"\nmembers = ["steady", "left"]'})
    cluster.cli("backup", tmp_path / "backup")
    cluster.client.put("/v1/password", {"username": "changed", "password": "second"})
    cluster.cli("account", "suspend", "suspended")
    cluster.cli("account", "member", "team", "left", "--remove")
    cluster.client.post("/v1/apply", {"grid": "[accounts.demoted]\nadmin = false"})
    cluster.cli("rotate", "keys", "--leaked")
    keys = cluster.sql("SELECT * FROM signing_keys")
    restored = cluster.json("restore", tmp_path / "backup", "--yes")

    assert cluster.sql("SELECT * FROM signing_keys") == keys
    cluster.client.post("/v1/apply", {"grid": '[accounts.changed]\npassword = "first"'})
    for login in (("changed", "first"), ("changed", "second"), ("suspended", "first"), ("left", "first", "team")):
        with pytest.raises(CannotAuthenticate):
            cluster.client_as(*login).whoami()
    with pytest.raises(AccessDenied):
        cluster.client_as("demoted", "first").get("/v1/deletion")
    assert cluster.client_as("steady", "first", "team").whoami() == "team"
    assert cluster.client_as("left", "first").get("/v1/deletion")["paused"]
    assert sorted(note.split()[0] for note in restored["notes"]) == sorted((*people[1:], "root"))


def test_a_damaged_backup_changes_nothing(cluster, tmp_path):
    cluster.cli("backup", tmp_path / "backup")
    assert "never overwritten" in cluster.cli("backup", tmp_path / "backup", check=False).stderr
    largest = max((tmp_path / "backup").glob("*.dat.*"), key=lambda path: path.stat().st_size)
    largest.write_bytes(largest.read_bytes()[:-40])
    databases = cluster.sql("SELECT oid, datname FROM pg_database ORDER BY oid")
    refused = cluster.cli("restore", tmp_path / "backup", "--yes", check=False)
    assert refused.returncode == 1 and "nothing was changed" in refused.stderr
    assert cluster.sql("SELECT oid, datname FROM pg_database ORDER BY oid") == databases


def test_a_backup_moves_a_catalogue_to_three_new_nodes(cluster, start_cluster, tmp_path):
    content = upload(cluster, tmp_path, "moved")
    cluster.cli("backup", tmp_path / "backup")
    new = start_cluster(grid=GRID, ha=True)
    shutil.copytree(cluster.store_root("A"), new.store_root("A"), dirs_exist_ok=True)
    new.cli("restore", tmp_path / "backup", "--yes")
    new.client.download("demo:moved-set", to=tmp_path / "back")
    assert [path.read_bytes() for path in (tmp_path / "back").rglob("moved")] == [content]
    new.check()
