"""Clusters of several cells on one machine."""

from datetime import timedelta

import pytest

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
