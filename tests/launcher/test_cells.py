"""Clusters of several cells on one machine."""

import asyncio
from contextlib import closing
from datetime import timedelta

import pytest

from kestrel.catalogue.cells import opening
from kestrel.catalogue.db.database import Database
from kestrel.launcher.across_cells import cells
from kestrel.launcher.database.catalogues import External
from kestrel.launcher.database.group import Group
from kestrel.launcher.database.postgres import Sizing
from kestrel.launcher.errors import LaunchError
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.node import ALL_ROLES
from tests.support.cluster import Cluster


@pytest.fixture(scope="module")
def three(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cells"), grid="[stores.A]", cells=3) as cluster:
        yield cluster


def primaries(cluster):
    return {row["cell"]: row["name"] for row in cluster.processes("catalogue") if row["primary"]}


def test_each_cell_has_the_grid_its_daemons_and_its_clock_also_after_a_resume(three):
    three.stop()
    three.start(settings={"upload.keep": "5h"})
    for cell in range(3):
        assert three.sql("SELECT id FROM cells WHERE births ORDER BY 1", cell=cell) == [{"id": n} for n in range(3)]
        assert three.sql("SELECT value FROM settings WHERE key = 'upload.keep'", cell=cell) == [{"value": "5h"}]
        assert {row["role"] for row in three.sql("SELECT role FROM workers", cell=cell)} | {"api"} == set(ALL_ROLES)
    first, second, third = (row["now"] for row in three.sql("SELECT catalogue_now() AS now FROM this_cell"))
    assert min(second - first, third - second) > timedelta(hours=2)


def test_a_new_signing_key_reaches_every_cell(three):
    with three.held("steward"):
        key = three.json("rotate", "keys")["key"]
        assert all(three.sql("SELECT FROM signing_keys WHERE id = %s", [key], cell=cell) for cell in range(3))


@pytest.mark.slow
def test_each_group_keeps_its_own_data_and_fails_over_by_itself(start_cluster):
    cluster = start_cluster(grid="[stores.A]", ha=True, cells=2)
    cluster.sql("CREATE TABLE written ()", cell=1)
    written, before = "SELECT FROM pg_tables WHERE tablename = 'written'", primaries(cluster)

    with cluster.held(*cluster.node(before[1])):
        cluster.wait_until(lambda: primaries(cluster).get(1) not in (None, before[1]))
        assert [len(cluster.sql(written, cell=cell)) for cell in (0, 1)] == [0, 1]
    assert primaries(cluster)[0] == before[0]

    cluster.stop()
    assert not cluster.processes()
    cluster.start()
    assert cluster.sql(written, cell=1)


def births(cluster):
    return [one["births"] for one in cluster.json("cell", "list")]


def test_a_cell_is_closed_and_opened_but_the_last_stays_open(three):
    three.cli("cell", "close", 0)
    three.cli("cell", "close", 2)
    assert "no other than 1 is open" in three.cli("cell", "close", 1, check=False).stderr
    assert "no cell '3'" in three.cli("cell", "open", 3, check=False).stderr
    assert births(three) == ["closed", "open", "closed"]
    with three.held("cell2-mover-1"):
        three.sql("DELETE FROM workers WHERE role = 'mover'", cell=2)
        with pytest.raises(ServiceUnavailable, match="Cell 2 has no mover"):
            asyncio.run(require_daemons(three, 2))
    three.cli("cell", "open", 0)
    three.cli("cell", "open", 2)
    assert births(three) == ["open"] * 3


async def require_daemons(cluster, cell):
    with closing(Database(cluster.database_url)) as db:
        await opening.require_daemons(db, cell)


def test_a_silent_cell_is_listed_without_numbers(three):
    with three.held("cell1-catalogue"):
        assert [one["files"] for one in three.json("cell", "list")] == [0, None, 0]
        assert "no answer" in three.cli("cell", "list").stdout
    three.wait_until(lambda: all(one["answering"] for one in three.json("cell", "list")))


def test_every_cell_is_migrated_by_the_command_and_by_a_start(three):
    undo = "DELETE FROM migrations WHERE name = '0710_new_cells'"  # It may be run twice.
    three.sql(undo, cell=2)
    assert three.json("migrate") == ["0710_new_cells"]
    three.sql(undo, cell=1)
    three.stop()
    three.start()
    assert len(three.sql("SELECT FROM migrations WHERE name = '0710_new_cells'")) == 3


def test_a_cell_is_not_started_under_another_address_than_the_others_know(three):
    renamed = External(address=three.url_of(1).replace("127.0.0.1", "localhost"))
    with pytest.raises(LaunchError, match="Cell 1 has joined as 127"):
        asyncio.run(cells.require_same_servers(Group(three.directory.at(1), renamed, Sizing())))
