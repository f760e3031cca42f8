"""A change of root's password of which nothing that is left knows."""

import asyncio

import pytest

from kestrel.model.errors import CannotAuthenticate
from tests.launcher.test_roots_password import put_back_after, take_over
from tests.support.traffic import GRID

pytestmark = pytest.mark.known

FAILS = pytest.fail.Exception


def change_password(cluster):
    cluster.client.put("/v1/password", {"password": "second", "old_password": cluster.profile.password})


@pytest.mark.xfail(raises=FAILS, strict=True, reason="restore-revives-roots-first-password")
def test_a_password_that_was_given_up_since_the_backup_stays_out(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID)
    first = cluster.profile.password

    def change():
        cluster.cli("backup", tmp_path / "backup")
        change_password(cluster)

    put_back_after(change, cluster, tmp_path)
    cluster.cli("restore", tmp_path / "backup", "--yes")
    cluster.cli("whoami")
    with pytest.raises(CannotAuthenticate):
        cluster.client_as("root", first).whoami()


@pytest.mark.xfail(raises=FAILS, strict=True, reason="take-over-revives-roots-old-password")
def test_a_password_whose_change_the_survivor_lacks_stays_out(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID)
    first = cluster.profile.password
    put_back_after(lambda: change_password(cluster), cluster, tmp_path)
    asyncio.run(take_over(cluster))
    cluster.cli("whoami")
    with pytest.raises(CannotAuthenticate):
        cluster.client_as("root", first).whoami()
