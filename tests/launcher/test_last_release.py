"""What each release wrote, in the middle of its work, opens whole under today's code."""

import asyncio
import shutil
from datetime import datetime, timedelta
from pathlib import Path

import psycopg
import pytest

import kestrel
from kestrel.launcher.database.postgres import with_database
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.restoring.restore_source import restore
from tests.faults import clocks
from tests.support.nodes import Nodes
from tests.support.released import (
    DATASETS,
    FORMATS,
    GRID,
    RELEASE_0_3,
    RELEASE_0_4,
    RELEASES,
    SETTINGS,
    SINCE_0_4,
    ReleasedCluster,
    released_source,
)

LAST_MIGRATION = dict(zip(RELEASES, ("0007", "0067", "0410", "1240", "2020", "4720"), strict=True))
MOMENTS = """SELECT attrelid::regclass::text, attname FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    WHERE atttypid = 'timestamptz'::regtype AND relkind = 'r' AND relnamespace = 'public'::regnamespace
        AND relname !~ '^(clock|clock_gaps|last_changes|migrations|restores|revocations|signing_keys|tokens)$'
        AND relname <> 'present_line'"""  # Those are by the time of day, and nothing waits for them.
LIKE_THE_OUTAGE = [timedelta(days=45), timedelta(days=100)]


@pytest.fixture(scope="module", params=FORMATS, ids="{0[0]}-{0[1]}".format)
def released(request, tmp_path_factory):
    """It is stopped, and has its backup and a copy of its stores beside it."""
    folder, (commit, cells) = tmp_path_factory.mktemp("released"), request.param
    with ReleasedCluster(folder / "cluster", commit=commit, cells=cells) as cluster:
        assert cluster.sql("SELECT left(max(name), 4) FROM migrations", cell=0) == [{"left": LAST_MIGRATION[commit]}]
        cluster.populate(backup=folder / "backup")
        for store in cluster.stores:
            shutil.copytree(cluster.store_root(store), folder / "stores" / store)
        yield cluster


def test_its_folder_is_upgraded(released, tmp_path):
    released.upgrade()
    assert_whole(released, released.contents)
    assert_knows_its_catalogue(released)
    has_counted = released.commit in SINCE_0_4  # Since its catalogue was empty.
    assert bool(released.sql("SELECT FROM usage_counts WHERE from_empty")) == has_counted
    released.wait_until(lambda: not released.sql("SELECT FROM usage_counts WHERE last_at IS NULL"))
    assert all(released.json("usage", kind)["total"]["bytes"][-1] for kind in ("stores", "accounts", "scopes"))
    released.fault("SICK", "ok")
    assert_work_goes_on(released, released.contents, tmp_path)


@pytest.mark.slow
@pytest.mark.parametrize("commit", RELEASES)
def test_its_replicated_catalogue_is_upgraded_and_fails_over(commit, tmp_path):
    (tmp_path / "file").write_text("kept")
    with ReleasedCluster(tmp_path / "cluster", commit=commit, ha=True) as cluster:
        cluster.cli("upload", tmp_path / "file", "--to", "A", "--dataset", "demo:set")
        cluster.upgrade()
        assert_knows_its_catalogue(cluster)
        assert not list(cluster.dir.glob("*/postgres.old"))
        with (nodes := Nodes(cluster)).down(nodes.settle()[0]):
            assert cluster.client.wait(cluster.client.add_rule("demo:set", where="B").id, timeout=120).state == "OK"
            cluster.client.download("demo:set", to=tmp_path / "back")
        assert [path.read_text() for path in (tmp_path / "back").rglob("file")] == ["kept"]
        cluster.check()


@pytest.mark.parametrize("commit", RELEASES[1:])
def test_its_folder_is_not_founded_anew_if_the_catalogues_disk_is_missing(commit, tmp_path):
    with ReleasedCluster(tmp_path / "cluster", grid="[stores.A]", commit=commit) as cluster:
        cluster.stop()
        (cluster.dir / "catalogue").rename(tmp_path / "unmounted")
        with pytest.raises(AssertionError, match="Is its disk mounted"):
            cluster.upgrade()
        (tmp_path / "unmounted").rename(cluster.dir / "catalogue")
        cluster.start()
        assert_knows_its_catalogue(cluster)


def test_its_backup_is_restored_into_a_new_cluster(released, start_cluster, tmp_path):
    released.stop()  # Or the restore would be a trial.
    cluster = start_cluster(SETTINGS, grid=GRID, cells=released.cells)
    for store in cluster.stores:
        shutil.copytree(released.dir.parent / "stores" / store, cluster.store_root(store), dirs_exist_ok=True)
    cluster.cli("restore", released.dir.parent / "backup", "--yes", "--trust-backup")
    if released.commit in RELEASES[:3]:  # It heeds no claim, so the operator must say that it has stopped.
        cluster.cli("settings", "set", "deletion.former_api=")
    assert_whole(cluster, released.contents)
    assert_work_goes_on(cluster, released.contents, tmp_path)


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
@pytest.mark.parametrize("commit", RELEASES)
def test_its_backup_waits_no_longer_for_the_outages_since_the_upgrade(commit, monkeypatch, tmp_path):
    for name, value in clocks.preloaded(tmp_path, "host").items():
        monkeypatch.setenv(name, value)
    with ReleasedCluster(tmp_path / "cluster", commit=commit) as cluster:
        cluster.populate(backup=tmp_path / "backup")
        cluster.upgrade()
        cluster.stop()
        clocks.file_clock(tmp_path / "host.clock")(50 * 86400)
        cluster.start()
        cluster.cli("restore", tmp_path / "backup", "--yes")
        [erasure] = [one for one in cluster.json("erase", "--list") if one["did"] == "demo:erased"]
        left = datetime.fromisoformat(erasure["due"]) - cluster.sql("SELECT now()")[0]["now"]
        ahead = [
            (table, column)
            for table, column in map(dict.values, cluster.sql(MOMENTS))
            if cluster.sql(f'SELECT FROM {table} WHERE "{column}" - catalogue_now() BETWEEN %s AND %s', LIKE_THE_OUTAGE)
        ]
        assert not ahead
        assert timedelta(days=2.9) < left < timedelta(days=3.1)


@pytest.mark.parametrize("commit", RELEASES)
def test_a_restore_compares_with_its_catalogue_even_if_that_was_never_migrated(commit, tmp_path):
    for name in ("older", "newer"):
        (tmp_path / name).write_text(name)
    with ReleasedCluster(tmp_path / "cluster", SETTINGS | {"deletion.token_life": "3s"}, commit=commit) as cluster:
        cluster.cli("upload", tmp_path / "older", "--to", "A", "--dataset", "demo:set")
        cluster.erase("demo:set")
        cluster.cli("backup", tmp_path / "backup")
        cluster.cli("erase", "demo:set", "--undo")
        cluster.cli("upload", tmp_path / "newer", "--to", "A", "--dataset", "demo:set")
        _, replaced, comparison, _ = asyncio.run(
            restore(Plan.load(cluster.directory), cluster.directory, tmp_path / "backup")
        )
        cluster.upgrade()

        assert comparison.lost == {"file": 1}
        assert cluster.json("erase", "--list") == []
        assert cluster.json("recover")["attached"] == 1
        with psycopg.connect(with_database(cluster.database_url, replaced)) as old:
            assert old.execute("SELECT left(max(name), 4) FROM migrations").fetchall() == [(LAST_MIGRATION[commit],)]


@pytest.mark.slow
def test_a_second_restore_of_its_backups_takes_only_what_somebody_took(tmp_path):
    def grant(name, rights):
        cluster.client.post("/v1/apply", {"grid": f"[accounts.{name}]\n{rights}"})

    given, taken = 'admin = true\nmembers = ["ada"]', "admin = false\nmembers = []"
    with ReleasedCluster(tmp_path / "cluster", commit=RELEASE_0_4) as cluster:
        cluster.cli("backup", tmp_path / "early")
        for name in "kept", "before", "upgraded", "between":
            grant(name, given)
        cluster.cli("backup", tmp_path / "late")
        grant("before", taken)
        cluster.upgrade()
        grant("upgraded", taken)
        cluster.cli("restore", tmp_path / "early", "--yes")
        grant("between", given)
        grant("between", taken)
        cluster.cli("restore", tmp_path / "late", "--yes")
        joined = "id IN (SELECT account FROM memberships JOIN identities ON id = identity WHERE name = 'ada')"
        for those in "admin", joined:
            names = {row["name"] for row in cluster.sql(f"SELECT name FROM accounts WHERE {those}")}
            assert names - {"root", "ada"} == {"kept"}, those


@pytest.mark.parametrize("commit", RELEASES[4:])
def test_the_scripts_that_its_processes_start_are_where_they_were(tmp_path, commit):
    """Those processes work on from the install until the upgrade."""
    source = released_source(tmp_path, commit)
    scripts = {path.relative_to(source) for path in source.rglob("*.py") if '== "__main__"' in path.read_text()}
    assert "tether.py" in {script.name for script in scripts}
    assert [script for script in scripts if not (Path(kestrel.__file__).parents[1] / script).exists()] == []


def assert_knows_its_catalogue(cluster):
    [row] = cluster.sql("SELECT system_identifier::text FROM pg_control_system()")
    assert cluster.directory.catalogue_id.read_text().split() == [row["system_identifier"], "founded"]


def assert_whole(cluster, contents):
    cluster.check()
    for name in DATASETS:
        listed = {str(file.did): file.bytes for file in cluster.client.files(f"demo:{name}")}
        assert listed == {did: len(content) for did, content in contents.items() if did.startswith(f"demo:{name}-")}
    erasures = {one["did"]: one["stage"] for one in cluster.json("erase", "--list")}
    assert erasures == {
        "demo:erased": "window",
        "demo:waiting": "waiting",
        "demo:scheduled": "scheduled",
        "demo:dated": "scheduled",
    }
    held = {one["did"] for one in cluster.json("held", "files")}
    assert held == {"demo:held-1", "demo:held-2", "demo:erased-1", "demo:erased-2"}
    rules = cluster.json("rule", "list", "--all")
    assert sorted(rule["did"].removeprefix("demo:") for rule in rules) == sorted(
        ["all", "copied", "scheduled", "waiting", *2 * ["taped", "dated", "stuck", "unevaluated", "raw.1"]]
    )
    assert [rule["did"] for rule in rules if rule["erases"]] == ["demo:dated"]
    with cluster.client_as("ada", "ada's password") as ada:
        assert ada.whoami() == "ada"
    limits = {one["expression"]: (one["limit"], one["used"]) for one in cluster.json("quota", "list", "ada")}
    assert limits == {"*": (10**9, 3000), "B": (10**6, 3000)}
    assert [one["name"] for one in cluster.json("subscription", "list")] == ["raw"]
    assert cluster.json("metadata", "show", "demo:copied")["period"] == "2024A"
    assert cluster.json("history", "demo:copied")


def assert_work_goes_on(cluster, contents, folder):
    assert len(cluster.json("erase", "demo:erased", "--undo")["restored_rules"]) == 1
    (folder / "open").write_bytes(contents["demo:open"])
    cluster.cli("upload", folder / "open", "--to", "A", "--dataset", "demo:raw.2")
    cluster.wait_until(lambda: len(cluster.json("rule", "list", "demo:raw.2")) == 2)
    for rule in cluster.json("rule", "list", "--all"):
        assert cluster.client.wait(rule["id"], timeout=120).state == "OK"
    for name in (*DATASETS, "raw.1", "raw.2"):
        cluster.client.download(f"demo:{name}", to=folder / "back")
    assert {
        f"demo:{path.name}": path.read_bytes() for path in (folder / "back").rglob("*") if path.is_file()
    } == contents
    cluster.check()


def test_a_folder_with_a_setting_that_is_gone_is_upgraded(tmp_path):
    gone = "deletion.earlier_reading"
    grid = f'[stores.A]\n[settings]\n{gone} = "2h"'
    with ReleasedCluster(tmp_path / "cluster", {gone: "1h"}, grid=grid, commit=RELEASE_0_3) as cluster:
        assert cluster.sql("SELECT value FROM settings WHERE key = %s", [gone]) == [{"value": "1h"}]
        cluster.upgrade()
        assert gone not in cluster.cli("settings", "list").stdout
        assert cluster.client.store("A")["seal"] == "move"
        cluster.check()
        cluster.stop()
        shutil.rmtree(cluster.directory.root / "catalogue")
        cluster.directory.catalogue_id.unlink()
        cluster.start()  # It founds an empty catalogue, for a restore.
        assert cluster.sql("SELECT name FROM stores") == [{"name": "A"}]
