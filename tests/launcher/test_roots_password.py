"""Whatever was done to root's sign-in, a restore or a take-over leaves a way in, and none that was closed."""

import asyncio
import shutil
import subprocess

import pytest

from kestrel.catalogue.restoring import mending, taking_over
from kestrel.launcher.comparison import compare
from kestrel.model.errors import CannotAuthenticate
from tests.support.traffic import GRID

pytestmark = pytest.mark.slow

OLGA = '[accounts.olga]\npassword = "hers"\n'


def close_shared_sign_in(cluster):
    cluster.cli("account", "member", "root", "olga")
    cluster.cli("account", "member", "root", "root", "--remove")


def assert_way_in_but_not_by(cluster, password):
    assert cluster.cli("whoami").stdout.startswith("root ")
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
    assert ("new password" in "".join(notes)) != written_down
    assert_way_in_but_not_by(cluster, first)


def test_a_password_that_only_the_clusters_folder_shows_as_given_up_stays_out(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID)
    first, config = cluster.profile.password, cluster.directory.client_config
    cluster.cli("backup", tmp_path / "backup")
    config.write_text(config.read_text().replace(first, "second"))  # The catalogue has forgotten that change.
    cluster.cli("restore", tmp_path / "backup", "--yes")
    assert_way_in_but_not_by(cluster, first)


async def take_over(cluster):
    """What it does to the catalogue of a survivor that may lack writes."""
    with mending.opened(cluster.database_url) as db:
        await db.run(lambda tx: taking_over.doubt(tx, 1, None, trusted=False), long=True)
    return await compare(cluster.database_url, cluster.directory)


def test_a_take_over_that_withholds_access_leaves_a_way_in(start_cluster):
    cluster = start_cluster(grid=GRID + OLGA)
    first = cluster.profile.password
    close_shared_sign_in(cluster)
    assert "new password" in "".join(asyncio.run(take_over(cluster)).notes)
    assert_way_in_but_not_by(cluster, first)
