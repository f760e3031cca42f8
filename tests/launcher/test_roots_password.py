"""Whatever was done to root's sign-in, a restore or a take-over leaves a way in, and none that was closed."""

import asyncio
import random
import secrets
import shutil
import subprocess

import pytest

from kestrel.catalogue.restoring import mending, taking_over
from kestrel.client import Client
from kestrel.launcher.restoring.comparison import compare
from kestrel.model.errors import CannotAuthenticate
from tests.support.traffic import GRID

pytestmark = pytest.mark.slow

OLGA = '[accounts.olga]\npassword = "hers"\n'


def close_shared_sign_in(cluster):
    cluster.cli("account", "member", "root", "olga")
    cluster.cli("account", "member", "root", "root", "--remove")


def assert_way_in_but_not_by(cluster, *passwords):
    assert cluster.cli("whoami").stdout.startswith("root ")
    for password in passwords:
        with pytest.raises(CannotAuthenticate):
            cluster.client_as("root", password).whoami()


@pytest.mark.parametrize("closed", ["before the backup", "since", "since, and it stays in another account"])
def test_a_restore_after_roots_shared_sign_in_was_closed(start_cluster, tmp_path, closed):
    cluster = start_cluster(grid=GRID + OLGA)
    first = cluster.profile.password
    if "another" in closed:
        cluster.cli("account", "member", "olga", "root")
    if "before" in closed:
        close_shared_sign_in(cluster)
    cluster.cli("backup", tmp_path / "backup")
    if "since" in closed:
        close_shared_sign_in(cluster)
    assert "new password" in "".join(cluster.json("restore", tmp_path / "backup", "--yes")["notes"])
    assert_way_in_but_not_by(cluster, first)


def put_back_after(change, cluster, tmp_path):
    cluster.stop()
    subprocess.run(["cp", "-a", cluster.dir / "catalogue", tmp_path / "snapshot"], check=True)
    cluster.start()
    change()
    cluster.stop()
    shutil.rmtree(cluster.dir / "catalogue")
    (tmp_path / "snapshot").rename(cluster.dir / "catalogue")
    cluster.start()


@pytest.mark.parametrize("written_down", [False, True])
def test_a_catalogue_that_was_put_back_does_not_revive_roots_former_password(start_cluster, tmp_path, written_down):
    cluster = start_cluster(grid=GRID)
    first, config = cluster.profile.password, cluster.directory.client_config

    def change():
        cluster.client.put("/v1/password", {"password": "second", "old_password": first})
        if written_down:
            config.write_text(config.read_text().replace(first, "second"))
        cluster.cli("backup", tmp_path / "backup")

    put_back_after(change, cluster, tmp_path)
    notes = cluster.json("restore", tmp_path / "backup", "--yes")["notes"]
    assert "new password" in "".join(notes)
    assert_way_in_but_not_by(cluster, first, "second")


def test_a_password_that_only_the_clusters_folder_shows_as_given_up_stays_out(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID)
    first, config = cluster.profile.password, cluster.directory.client_config
    cluster.cli("backup", tmp_path / "backup")
    config.write_text(config.read_text().replace(first, "second"))  # The catalogue has forgotten that change.
    cluster.cli("restore", tmp_path / "backup", "--yes")
    assert_way_in_but_not_by(cluster, first)


async def take_over(cluster, *, trusted=False):
    """What it does to the catalogue of a survivor that may lack writes."""
    with mending.opened(cluster.database_url) as db:
        await db.run(lambda tx: taking_over.doubt(tx, 1, None, trusted=trusted), long=True)
    return await compare(cluster.database_url, cluster.directory)


def test_a_take_over_that_withholds_access_leaves_a_way_in(start_cluster):
    cluster = start_cluster(grid=GRID + OLGA)
    first = cluster.profile.password
    close_shared_sign_in(cluster)
    assert "new password" in "".join(asyncio.run(take_over(cluster)).notes)
    assert_way_in_but_not_by(cluster, first)


def change_password(cluster):
    cluster.client.put("/v1/password", {"password": "second", "old_password": cluster.profile.password})


def test_a_password_that_was_given_up_since_the_backup_stays_out(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID)
    first = cluster.profile.password

    def change():
        cluster.cli("backup", tmp_path / "backup")
        change_password(cluster)

    put_back_after(change, cluster, tmp_path)
    cluster.cli("restore", tmp_path / "backup", "--yes")
    assert_way_in_but_not_by(cluster, first)


def test_a_password_whose_change_the_survivor_lacks_stays_out(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID)
    first = cluster.profile.password
    put_back_after(lambda: change_password(cluster), cluster, tmp_path)
    asyncio.run(take_over(cluster))
    assert_way_in_but_not_by(cluster, first)
    given = cluster.profile.password
    cluster.cli("recover")
    assert cluster.profile.password == given


def test_a_password_whose_change_nothing_recorded_stays_out_when_the_catalogue_is_lost(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID)
    first = cluster.profile.password
    change_password(cluster)
    cluster.sql("DELETE FROM last_changes")  # As in version 0.4.
    cluster.cli("backup", tmp_path / "backup")
    cluster.stop()
    shutil.rmtree(cluster.dir / "catalogue")
    cluster.directory.catalogue_id.unlink()
    cluster.start()
    cluster.cli("restore", tmp_path / "backup", "--yes")
    assert_way_in_but_not_by(cluster, first, "second")


def test_root_gets_a_password_on_a_catalogue_machine_with_no_sign_in(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID + OLGA)
    first, token = cluster.profile.password, cluster.client.token()
    asyncio.run(take_over(cluster, trusted=True))  # The operator vouches for it, so that changes no password.
    assert cluster.client_as("root", first).whoami() == "root"
    for bad in ("", " spaced", "a\ttab"):
        refused = cluster.cli("rotate", "root-password", "--password-stdin", input=bad, check=False)
        assert refused.returncode and "printable" in refused.stderr and cluster.profile.password == first
    cluster.cli("rotate", "root-password", "--password-stdin", input="100% größer\n")
    assert cluster.profile.password == "100% größer"
    assert_way_in_but_not_by(cluster, first)
    cluster.wait_until(lambda: not signs_in(cluster, token=token), 10)
    close_shared_sign_in(cluster)
    cluster.cli("rotate", "root-password")
    assert_way_in_but_not_by(cluster, first, "100% größer")
    container = {"KESTREL_DIR": str(tmp_path), "KESTREL_DATABASE_URL": cluster.database_url}
    cluster.cli("rotate", "root-password", env=cluster.environment | container)
    assert cluster.client_as("root", (tmp_path / "root.password").read_text()).whoami() == "root"


def signs_in(cluster, **credential):
    try:
        with Client.at(cluster.url, ca_file=cluster.ca_file, **credential) as client:
            return bool(client.whoami())
    except CannotAuthenticate:
        return False


def test_no_credential_that_was_once_refused_works_again(start_cluster, tmp_path):
    """Random changes and backups, between each kind of going back."""
    cluster, rng = start_cluster(grid=GRID + OLGA), random.Random(0)
    held, backups, refused = [{"username": "olga", "password": "hers"}], [], []

    def back_up():
        backups.append(tmp_path / f"backup-{len(backups)}")
        cluster.cli("backup", backups[-1])

    def note_refusals():
        assert [one for one in refused if signs_in(cluster, **one)] == []
        refused.extend(gone := [one for one in held if not signs_in(cluster, **one)])
        held[:] = [one for one in held if one not in gone]

    def set_password(name):
        cluster.client.put("/v1/password", {"username": name, "password": (password := secrets.token_hex())})
        held.append({"username": name, "password": password})

    def change():
        held.append({"username": "root", "password": cluster.profile.password})
        held.extend(
            {"token": one} for one in cluster.client.post("/v1/tokens", {"accounts": ["root"]})["tokens"].values()
        )
        steps = [back_up, lambda: set_password("olga"), lambda: cluster.client.delete("/v1/tokens/olga")]
        for step in rng.sample(steps, len(steps)):
            step()
        set_password("root")  # On another machine, so this one's rucio.cfg never has it.
        cluster.wait_until(
            lambda: not signs_in(cluster, token=next(one["token"] for one in held if "token" in one)), 10
        )
        note_refusals()

    def restore():
        cluster.cli("restore", rng.choice(backups), "--yes")

    histories = [(False, restore), (True, restore), (True, lambda: asyncio.run(take_over(cluster)))]
    for lacks_the_changes, go_back in rng.sample(histories, len(histories)):
        put_back_after(change, cluster, tmp_path) if lacks_the_changes else change()
        go_back()
        cluster.cli("account", "suspend", "olga", "--undo")
        note_refusals()
    assert len(refused) >= 9
