"""A server has seen a backup only as far as it wrote or read it."""

import asyncio
import secrets
import shutil
import subprocess
import time
from contextlib import asynccontextmanager
from functools import partial
from urllib.parse import urlsplit

import pytest

from kestrel.launcher.archive.folder import series_in
from kestrel.launcher.database.postgres import connected
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.restoring import backup, restore, restore_source
from kestrel.model.errors import ServiceUnavailable
from tests.launcher.test_after_restore import SETTINGS
from tests.launcher.test_continuous_backup import backed_up, upload  # noqa: F401
from tests.support.backups import as_admin, now, wait_until_backed_up
from tests.support.traffic import GRID

pytestmark = pytest.mark.slow


def status(cluster, account):
    return cluster.sql("SELECT status FROM accounts WHERE name = %s", [account])[0]["status"]


def test_an_older_copy_that_was_restored_first_hides_nothing(backed_up, start_cluster, tmp_path):  # noqa: F811
    old = backed_up({"backup.to": (folder := tmp_path / "backup")})
    upload(old, tmp_path, "spared")
    old.cli("erase", "demo:spared-set", "--yes")
    wait_until_backed_up(old)
    with old.held("backup"):
        shutil.copytree(folder, copy := tmp_path / "copy")
    moment = now(old).isoformat()
    old.cli("erase", "demo:spared-set", "--undo")
    upload(old, tmp_path, "newer")
    wait_until_backed_up(old)
    old.stop()

    new = start_cluster(grid=GRID)
    new.cli("restore", copy, "--yes", "--trust-backup")
    assert new.json("restore", folder, "--to", moment, "--yes")["lost"]["file"] == 1
    assert new.json("erase", "--list") == []
    assert "cannot know" not in new.cli("restore", folder, "--yes").stderr  # By now it has read all.


def test_a_newer_dump_than_any_catalogue_here_revives_no_account(start_cluster, tmp_path):
    old, new = start_cluster(grid=GRID), start_cluster(grid=GRID)
    old.cli("backup", tmp_path / "older")
    old.cli("account", "add", "mallory")
    old.cli("backup", tmp_path / "newer")
    old.cli("account", "suspend", "mallory")
    new.cli("restore", tmp_path / "older", "--yes")
    new.cli("restore", tmp_path / "newer", "--yes")
    assert status(new, "mallory") == "suspended"


def test_a_newer_dump_with_no_new_name_or_account_is_not_taken_for_seen(start_cluster, tmp_path):
    old, new = start_cluster(grid=GRID + "[accounts.mallory]"), start_cluster(grid=GRID)
    upload(old, tmp_path, "spared")
    old.cli("erase", "demo:spared-set", "--yes")
    old.cli("backup", tmp_path / "older")
    old.cli("quota", "set", "mallory", "*", "1TB")
    old.cli("backup", tmp_path / "newer")
    old.cli("erase", "demo:spared-set", "--undo")
    old.cli("account", "suspend", "mallory")
    new.cli("restore", tmp_path / "older", "--yes", "--trust-backup")
    new.cli("restore", tmp_path / "older", "--yes")
    assert status(new, "mallory") == "active"  # It has been that far.
    new.cli("restore", tmp_path / "newer", "--yes")
    assert status(new, "mallory") == "suspended" and new.json("erase", "--list") == []


def drop_replaced(cluster):
    for row in cluster.sql("SELECT datname FROM pg_database WHERE datname LIKE 'kestrel_until_%'"):
        as_admin(cluster, f"DROP DATABASE {row['datname']} WITH (FORCE)")


def test_dropping_a_replaced_catalogue_makes_no_dump_seen_or_unseen(start_cluster, tmp_path):
    old, new = start_cluster(grid=GRID + "[accounts.mallory]"), start_cluster(grid=GRID)
    for name in ("monday", "tuesday", "wednesday"):
        old.cli("backup", tmp_path / name)
    new.cli("restore", tmp_path / "tuesday", "--yes", "--trust-backup")
    for name in ("monday", "tuesday", "monday"):
        new.cli("restore", tmp_path / name, "--yes")
        drop_replaced(new)
        assert status(new, "mallory") == "active"
    new.cli("restore", tmp_path / "wednesday", "--yes")
    assert status(new, "mallory") == "suspended"


def test_a_store_keeps_its_downtime_through_a_restore_to_before_it_was_added(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID)
    cluster.cli("backup", tmp_path / "monday")
    cluster.cli("store", "add", "LATER", "--url", "https://127.0.0.1:1/later", "--kind", "xrootd")
    cluster.cli("backup", tmp_path / "tuesday")
    announced = cluster.client.put("/v1/stores/LATER/downtime", {})
    for name in ("monday", "tuesday"):
        cluster.cli("restore", tmp_path / name, "--yes")
    assert cluster.client.get("/v1/stores/LATER/downtime")["start"] == announced["start"]


async def test_a_user_that_may_only_read_can_make_a_dump(database_url, tmp_path):
    role, url = f"reader_{secrets.token_hex(4)}", urlsplit(database_url)
    async with connected(database_url) as connection:
        await connection.execute("CREATE TABLE dump_marks ()")
        await connection.execute(f"CREATE ROLE {role} LOGIN PASSWORD 'secret' IN ROLE pg_read_all_data")
    await backup.back_up(url._replace(netloc=f"{role}:secret@{url.hostname}:{url.port}").geturl(), tmp_path / "dump")
    backup.verify(tmp_path / "dump")


def test_a_latest_moment_that_could_not_be_loaded_is_read_again(backed_up, start_cluster, tmp_path, monkeypatch):  # noqa: F811
    old = backed_up({"backup.to": (folder := tmp_path / "backup")})
    moment = now(old)
    upload(old, tmp_path, "newer")
    wait_until_backed_up(old)
    old.stop()
    new, load = start_cluster(grid=GRID), backup.load

    async def with_no_room_for_the_second(dump, url):
        if dump.name == "later":
            raise LaunchError("No space left on device")
        await load(dump, url)

    monkeypatch.setattr(backup, "load", with_no_room_for_the_second)
    first = asyncio.run(restore_source.restore(Plan.load(new.directory), new.directory, folder, moment, print, True))
    assert new.json("restore", folder, "--to", moment.isoformat(), "--yes")["lost"].get("file") == 1
    assert "No space left" in first.comparison.notes[0]


def test_a_disk_that_was_put_back_is_noticed_when_an_earlier_series_is_named(backed_up, start_cluster, tmp_path):  # noqa: F811
    settings = {"backup.to": (folder := tmp_path / "backup")}
    backed_up(settings, grid=GRID + "[accounts.mei]").stop()
    cluster = start_cluster(settings, grid=GRID)
    cluster.cli("restore", folder, "--yes", "--trust-backup")
    wait_until_backed_up(cluster)
    cluster.stop()
    subprocess.run(["cp", "-a", cluster.dir / "catalogue", tmp_path / "snapshot"], check=True)
    cluster.start()
    cluster.cli("account", "suspend", "mei")
    wait_until_backed_up(cluster)
    cluster.stop()
    shutil.rmtree(cluster.dir / "catalogue")
    (tmp_path / "snapshot").rename(cluster.dir / "catalogue")
    cluster.start()
    cluster.cli("restore", series_in(folder)[0].root, "--yes", "--trust-backup")
    assert status(cluster, "mei") == "suspended"


def test_a_restore_that_dies_just_after_its_swap_leaves_a_backup_and_a_way_in(
    backed_up,  # noqa: F811
    start_cluster,
    tmp_path,
    monkeypatch,
):
    settings = {"backup.to": (folder := tmp_path / "backup")}
    backed_up(SETTINGS | settings).stop()
    new, swapping = start_cluster(SETTINGS | settings, grid=GRID), restore.swapping

    @asynccontextmanager
    async def dying(*arguments):
        async with swapping(*arguments):
            yield
        raise ServiceUnavailable("The machine has lost its power.")

    monkeypatch.setattr(restore, "swapping", dying)
    with pytest.raises(ServiceUnavailable):
        asyncio.run(restore_source.restore(Plan.load(new.directory), new.directory, folder, None, print, False))
    assert "new password" in new.cli("recover").stderr
    new.cli("account", "list")
    wait_until_backed_up(new)


def test_a_new_cluster_takes_downtimes_from_the_latest_moment_that_it_reads(backed_up, start_cluster, tmp_path):  # noqa: F811
    old = backed_up({"backup.to": (folder := tmp_path / "backup")})
    old.client.put("/v1/stores/A/downtime", {})
    old.cli("backup", tmp_path / "dump")
    moment = now(old).isoformat()
    wait_until_backed_up(old)
    old.cli("store", "downtime", "A", "--cancel")
    wait_until_backed_up(old)
    old.stop()

    new = start_cluster(grid=GRID)
    assert "kestrel store downtime A --cancel" in new.cli("restore", tmp_path / "dump", "--yes").stderr
    assert new.client.get("/v1/stores/A/downtime")["start"]
    new.cli("restore", folder, "--to", moment, "--yes")
    assert not new.client.get("/v1/stores/A/downtime")["start"]


def test_a_second_restore_that_dies_keeps_the_password_of_a_first_that_died(start_cluster, tmp_path, monkeypatch):
    cluster, swapping = start_cluster(SETTINGS, grid=GRID), restore.swapping
    cluster.cli("backup", tmp_path / "backup")

    @asynccontextmanager
    async def dying(swaps, *arguments):
        async with swapping(*arguments):
            yield
            if not swaps:
                raise ServiceUnavailable("The machine has lost its power.")
        raise ServiceUnavailable("The machine has lost its power.")

    for swaps in (True, False):
        time.sleep(1)  # A restore names the replaced catalogue by the second in which it began.
        monkeypatch.setattr(restore, "swapping", partial(dying, swaps))
        with pytest.raises(ServiceUnavailable, match="power"):
            asyncio.run(restore_source.restore(Plan.load(cluster.directory), cluster.directory, tmp_path / "backup"))
    assert "new password" in cluster.cli("recover").stderr
    cluster.cli("account", "list")


def test_a_trial_that_outlived_the_real_cluster_hides_none_of_its_revocations(backed_up, start_cluster, tmp_path):  # noqa: F811
    settings = {"backup.to": (folder := tmp_path / "backup")}
    real, trial = backed_up(settings, grid=GRID + "[accounts.mei]"), start_cluster(settings, grid=GRID)
    moment = now(real).isoformat()
    wait_until_backed_up(real)
    trial.cli("restore", folder, "--yes", "--trust-backup")
    real.cli("account", "suspend", "mei")
    upload(real, tmp_path, "newer")
    for cluster in real, trial:  # The real one may report the trial's series as an error, and goes on.
        cluster.wait_until(partial(cluster.sql, "SELECT FROM backups WHERE reached > %s", [now(cluster)]), 120)
        cluster.stop()

    new = start_cluster(grid=GRID)
    done = new.json("restore", folder, "--to", moment, "--yes", "--trust-backup")
    assert (status(new, "mei"), done["lost"].get("file")) == ("suspended", 1)
