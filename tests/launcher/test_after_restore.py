"""What was done between a backup and its restore: data that was spared stays, and newer files can be recovered."""

import asyncio
import csv
import json
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from kestrel.catalogue.db import database
from kestrel.catalogue.restoring import reprieves
from kestrel.catalogue.views import feed
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.restoring import restore, restore_source
from kestrel.model.errors import CannotAuthenticate, DataIdentifierNotFound, ServiceUnavailable
from tests.support.stored import rglob_at

GRID = """
[stores.A]
[stores.B]
[stores.TAPE]
type = "tape"
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
[accounts.ada]
password = "first"
scopes = ["ada"]
quotas = { "*" = "1GB" }
"""
SETTINGS = {"deletion.token_life": "3s", "upload.keep": "0s", "audit.grace": "1s"}


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(SETTINGS, grid=GRID)
    yield cluster
    cluster.check()


def upload(client, folder, dataset, *names, to="A"):
    for name in names:
        (folder / name).write_bytes(os.urandom(1000))
    client.upload([folder / name for name in names], to=to, dataset=dataset)


def on_disk(cluster, name):
    return [store for store in cluster.stores if any(rglob_at(cluster.store_root(store), f"{name}.*"))]


def names_in(cluster, dataset):
    return sorted(str(file.did) for file in cluster.client.files(dataset))


def resume(cluster):
    return cluster.cli("deletion", "resume", check=False)


def restore_here(cluster, folder):
    """In this process, so that a test can step in."""
    asyncio.run(restore_source.restore(Plan.load(cluster.directory), cluster.directory, folder))


def owner_of(cluster, did):
    return cluster.client.get(f"/dids/{did.replace(':', '/')}/meta")["account"]


@pytest.mark.parametrize("finished", [True, False], ids=["after the erasure", "during the erasure"])
def test_files_that_were_saved_from_an_erasure_outlive_a_restore(cluster, tmp_path, finished):
    upload(cluster.client, tmp_path, "demo:old", "attached", "detached", "ruled", "unwanted")
    cluster.client.post("/v1/erasures/demo/old")
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("dataset", "create", "demo:new")
    cluster.cli("dataset", "attach", "demo:new", "demo:attached")
    cluster.cli("dataset", "detach", "demo:old", "demo:detached")
    for did in ("demo:new", "demo:ruled"):
        cluster.client.add_rule(did, where="A")
    if finished:
        cluster.cli("settings", "set", "erasure.window=0s")
        cluster.sql("UPDATE erasures SET due = catalogue_now(), window_from = catalogue_now()")
        cluster.wait_until(lambda: not on_disk(cluster, "unwanted"))

    password, note = cluster.json("restore", tmp_path / "backup", "--yes")["notes"]
    assert password.startswith("root has a new password")
    cluster.cli("settings", "set", "erasure.window=0s")
    cluster.sql("UPDATE erasures SET due = catalogue_now(), window_from = catalogue_now()")
    cluster.wait_until(lambda: resume(cluster).returncode == 0, every=1)
    cluster.wait_until(lambda: not cluster.sql("SELECT FROM erasures") and not on_disk(cluster, "unwanted"))

    assert names_in(cluster, note.split()[0]) == ["demo:attached", "demo:detached", "demo:ruled"]
    cluster.client.download(note.split()[0], to=tmp_path / "back")
    with pytest.raises(DataIdentifierNotFound):
        names_in(cluster, "demo:unwanted")


def test_dates_that_were_cancelled_or_put_off_stay_so(cluster, tmp_path):
    for name in ("cancelled", "standing", "extended", "claimed"):
        upload(cluster.client, tmp_path, f"demo:{name}-set", name)
    cancelled, standing = (
        cluster.json("rule", "add", f"demo:{name}-set", "one copy at B, delete after 1 day")["id"]
        for name in ("cancelled", "standing")
    )
    extended = cluster.json("rule", "add", "demo:extended-set", "one copy at B for 1 day")["id"]
    for rule in (cancelled, standing):
        cluster.cli("rule", "update", rule, "--locked")
    cluster.cli("dataset", "lifetime", "demo:claimed-set", "1d")
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("rule", "update", cancelled, "--unlocked")
    for rule in (cancelled, extended):
        cluster.cli("rule", "update", rule, "--lifetime", "forever")
    with cluster.client_as("ada", "first") as ada:
        ada.add_rule("demo:claimed-set", where="B")
    cluster.cli("restore", tmp_path / "backup", "--yes")

    assert [cluster.client.rule(id_).erases for id_ in (cancelled, standing)] == [False, True]
    assert cluster.client.rule(extended).expires_at is None
    assert [(one["did"], one["cause"]) for one in cluster.json("erase", "--list")] == [
        ("demo:standing-set", "delete after")
    ]


def test_the_first_dataset_after_a_restore_is_not_taken_for_the_first_that_it_lost(cluster, tmp_path):
    cluster.cli("backup", tmp_path / "backup")
    cluster.client.create_dataset("demo:set")
    upload(cluster.client, tmp_path, "demo:set", "lost")
    [lost] = cluster.sql("SELECT id FROM dids WHERE name = 'set' AND id >> 48 = (SELECT id FROM this_cell)")
    cluster.cli("restore", tmp_path / "backup", "--yes")
    cluster.client.create_dataset("demo:set")
    cluster.cli("recover")
    assert names_in(cluster, "demo:set") == []
    assert names_in(cluster, f"demo:set.recovered-{lost['id']:x}") == ["demo:lost"]


def test_what_is_acknowledged_while_a_restore_runs_is_not_taken_back(cluster, tmp_path, monkeypatch):
    """Calls are made at the worst moment: just after the restore has read who has access."""
    upload(cluster.client, tmp_path, "demo:set", "file")
    cluster.client.post("/v1/erasures/demo/set")
    cluster.client.post("/v1/apply", {"grid": '[accounts.ops]\nadmin = true\npassword = "hers"'})  # Root's ends.
    config = cluster.directory.client_config.read_text().replace(cluster.profile.password, "hers")
    (tmp_path / "rucio.cfg").write_text(config.replace("= root\n", "= ops\n"))
    as_ops = cluster.environment | {"KESTREL_DIR": str(tmp_path)}
    cluster.cli("backup", tmp_path / "backup")
    take_over, calls = restore._take_over, []

    async def and_then_call(*arguments):
        notes = await take_over(*arguments)
        for command in (("erase", "demo:set", "--undo"), ("account", "suspend", "ada")):
            calls.append(threads.submit(cluster.cli, *command, check=False, env=as_ops))
        await asyncio.wait(map(asyncio.wrap_future, calls), timeout=5)
        return notes

    monkeypatch.setattr(restore, "_take_over", and_then_call)
    with ThreadPoolExecutor(2) as threads:
        restore_here(cluster, tmp_path / "backup")

    assert [call.result().stderr for call in calls if call.result().returncode] == []
    assert cluster.json("erase", "--list") == []
    with pytest.raises(CannotAuthenticate):
        cluster.client_as("ada", "first").whoami()


def test_a_restore_that_freezes_before_the_swap_lets_the_cluster_go_on(cluster, tmp_path, monkeypatch):
    cluster.cli("backup", tmp_path / "backup")
    take_over = restore._take_over

    async def and_then_freeze(*arguments):
        notes = await take_over(*arguments)
        cluster.cli("dataset", "create", "demo:meanwhile")  # The event loop stands still until it is answered.
        return notes

    monkeypatch.setattr(restore, "_take_over", and_then_freeze)
    with pytest.raises(LaunchError, match="Nothing was changed"):
        restore_here(cluster, tmp_path / "backup")
    assert names_in(cluster, "demo:meanwhile") == []


def test_a_long_transaction_does_not_hold_a_restore_up(cluster, tmp_path):
    cluster.cli("backup", tmp_path / "backup")
    with pytest.raises(psycopg.OperationalError), psycopg.connect(cluster.database_url) as reader:
        reader.execute("SELECT FROM grid_version")
        cluster.cli("restore", tmp_path / "backup", "--yes")
        reader.execute("SELECT")


def test_renumbering_a_long_history_has_no_time_limit(cluster, tmp_path, monkeypatch):
    cluster.cli("backup", tmp_path / "backup")
    renumber = feed.renumber

    async def slowly(tx):
        await tx.execute("SELECT pg_sleep(6)")
        await renumber(tx)

    monkeypatch.setattr(feed, "renumber", slowly)
    monkeypatch.setattr(database, "LONG_DEADLINE", 5)
    restore_here(cluster, tmp_path / "backup")
    cluster.wait_until(lambda: cluster.cli("deletion", "status", check=False).returncode != 75)  # The API restarts.
    assert cluster.json("deletion", "status")["paused"]


def test_deletion_stays_paused_until_a_restore_that_was_cut_short_is_finished(cluster, tmp_path, monkeypatch):
    upload(cluster.client, tmp_path, "demo:set", "file")
    cluster.client.post("/v1/erasures/demo/set")
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("erase", "demo:set", "--undo")

    async def die(*_):
        raise ServiceUnavailable("The machine has lost its power.")

    monkeypatch.setattr(reprieves, "repeat", die)
    for _ in range(2):  # The second replaces a catalogue that has not heard of the undo.
        with pytest.raises(ServiceUnavailable, match=r"backup is in place.*kestrel recover"):
            restore_here(cluster, tmp_path / "backup")
    cluster.wait_until(lambda: "kestrel recover" in resume(cluster).stderr, every=1)
    cluster.cli("recover")
    assert cluster.json("erase", "--list") == []
    assert resume(cluster).returncode == 0


def newer_work(cluster, folder):
    """After a backup, ada adds a file to a dataset with two copies, and a dataset that is also on tape."""
    with cluster.client_as("ada", "first") as ada:
        upload(ada, folder, "ada:open", "older")
        second_copy = ada.add_rule("ada:open", where="B").id
        assert ada.wait(second_copy, timeout=60).state == "OK"
        cluster.cli("backup", folder / "backup")
        upload(ada, folder, "ada:open", "added")
        upload(ada, folder, "ada:fresh", "taped", to="B")
        for rule in (second_copy, ada.add_rule("ada:fresh", where="TAPE").id):
            assert ada.wait(rule, timeout=60).state == "OK"
    upload(cluster.client, folder, "demo:of-root", "roots")
    return second_copy


def assert_recovered_in_place(cluster):
    places = {"ada:added": ["A", "B"], "ada:taped": ["B", "TAPE"], "demo:roots": ["A"]}
    for did, stores in places.items():
        assert [sorted(file.states) for file in cluster.client.replicas(did)] == [stores]
        assert on_disk(cluster, did.partition(":")[2]) == stores
    assert [owner_of(cluster, did) for did in places] == ["ada", "ada", "root"]


def test_a_restore_says_what_was_lost_and_newer_files_go_back_to_their_owners(cluster, tmp_path):
    second_copy = newer_work(cluster, tmp_path)
    stored = [cluster.store_files(store) for store in cluster.stores]
    restored = cluster.json("restore", tmp_path / "backup", "--yes")
    assert restored["lost"] == {"file": 3, "dataset": 2, "rule": 3}
    with Path(restored["lost_list"]).open() as file:
        lost = [(row["kind"], row["name"]) for row in csv.DictReader(file) if row["account"] == "ada"]
    assert sorted(lost) == [
        ("dataset", "ada:fresh"),
        ("file", "ada:added"),
        ("file", "ada:taped"),
        *2 * [("rule", "ada:fresh")],
    ]

    assert [cluster.json("recover")["replicas"] for _ in range(2)] == [5, 0]
    assert cluster.client.wait(second_copy, timeout=60).state == "OK"
    assert_recovered_in_place(cluster)
    assert [cluster.store_files(store) for store in cluster.stores] == stored
    assert (names_in(cluster, "ada:open"), names_in(cluster, "ada:fresh")) == (
        ["ada:added", "ada:older"],
        ["ada:taped"],
    )
    assert owner_of(cluster, "ada:fresh") == "ada"


def test_without_the_replaced_catalogue_dark_files_go_to_the_owners_of_their_scopes(cluster, tmp_path):
    newer_work(cluster, tmp_path)
    replaced = cluster.json("restore", tmp_path / "backup", "--yes")["replaced"]
    cluster.sql(f"DROP DATABASE {replaced} WITH (FORCE)")
    for store in cluster.stores:
        cluster.cli("audit", "collect", store)
    cluster.wait_until(lambda: len(cluster.sql("SELECT FROM dark_files WHERE state = 'suspected'")) == 5)
    cluster.cli("store", "set", "A", "--kind", "other")
    with cluster.faulty("A", "server-away"):
        hindered = cluster.cli("recover", "--json", check=False)
    assert hindered.returncode and "may be away" in hindered.stdout
    cluster.cli("store", "set", "A", "--kind", "standin")
    assert json.loads(hindered.stdout)["replicas"] + cluster.json("recover")["replicas"] == 5
    assert_recovered_in_place(cluster)


def test_a_recovered_file_that_its_own_rule_had_saved_outlives_its_dataset(cluster, tmp_path):
    upload(cluster.client, tmp_path, "demo:set", "older")
    cluster.cli("dataset", "lifetime", "demo:set", "1d")
    cluster.cli("backup", tmp_path / "backup")
    upload(cluster.client, tmp_path, "demo:set", "ruled", "unwanted")
    cluster.client.add_rule("demo:ruled", where="A")
    cluster.cli("restore", tmp_path / "backup", "--yes")
    notes = cluster.json("recover")["notes"]
    cluster.cli("settings", "set", "erasure.window=0s")
    cluster.sql("UPDATE erasures SET due = catalogue_now(), window_from = catalogue_now()")
    cluster.wait_until(lambda: resume(cluster).returncode == 0, every=1)
    cluster.wait_until(lambda: not cluster.sql("SELECT FROM erasures") and not on_disk(cluster, "unwanted"))

    cluster.client.download("demo:ruled", to=tmp_path / "back")
    assert [names_in(cluster, note.split()[0]) for note in notes] == [["demo:ruled"]]


def test_a_clause_whose_life_was_extended_keeps_the_later_end(cluster, tmp_path):
    upload(cluster.client, tmp_path, "demo:set", "file")
    sentence = "one copy at A for {} days, one at B for {} days and one on tape"
    rule = cluster.json("rule", "add", "demo:set", sentence.format(1, 20))["id"]

    def ends():
        return cluster.sql("SELECT clause_ends FROM rules WHERE uuid = %s", [rule])[0]["clause_ends"]

    _, second, _ = ends()
    cluster.cli("backup", tmp_path / "backup")
    cluster.client.put(f"/v1/rules/{rule}", {"sentence": sentence.format(30, 10)})
    first, _, _ = ends()
    cluster.cli("restore", tmp_path / "backup", "--yes")
    assert ends() == [first, second, None]


def test_a_reservation_that_a_backup_holds_pays_for_its_files(cluster, tmp_path):
    upload(cluster.client, tmp_path, "demo:set", "first", "second")
    cluster.cli("quota", "set", "ada", "*", "2000B")
    cluster.sql(
        "CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN "
        "INSERT INTO set_aside (step, item, kind, not_before) "
        "VALUES ('Evaluation', ARRAY[NEW.id], 'pending', catalogue_now() + '10 min'); RETURN NEW; END $$"
    )
    cluster.sql("CREATE TRIGGER slow BEFORE INSERT ON pending FOR EACH ROW EXECUTE FUNCTION slow()")
    with cluster.client_as("ada", "first") as ada:
        rule = ada.add_rule("demo:set", where="B").id
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("restore", tmp_path / "backup", "--yes")
    assert cluster.sql("SELECT bytes FROM reservations WHERE counted IS NOT NULL") == [{"bytes": 2000}]
    cluster.sql("DROP TRIGGER slow ON pending")
    cluster.sql("DELETE FROM set_aside")
    assert cluster.client.wait(rule, timeout=60).state == "OK"
    assert cluster.sql("SELECT FROM events WHERE kind = 'rule.stuck'") == []
