"""Several replicated catalogues on one machine."""

import psycopg
import pytest

from kestrel.launcher.catalogues import Replicated
from kestrel.launcher.ha.node import NODE_NAMES, Address
from kestrel.launcher.plan import Plan
from kestrel.launcher.ports import free_ports

pytestmark = pytest.mark.slow


def ask(group, statement):
    with psycopg.connect(group.url, target_session_attrs="primary", autocommit=True) as connection:
        return connection.execute(statement).fetchone()[0]


def primaries(cluster):
    return {row["cell"]: row["name"] for row in cluster.processes("catalogue") if row["primary"]}


def test_each_group_keeps_its_own_data_and_fails_over_by_itself(start_cluster):
    cluster = start_cluster(grid="[stores.A]", ha=True)
    cluster.stop()
    plan, addresses = Plan.load(cluster.directory), [Address(name, "127.0.0.1", *free_ports(4)) for name in NODE_NAMES]
    plan.cells.append(Replicated(group=addresses, hosted=list(NODE_NAMES), password="a", admin_password="b"))
    plan.save(cluster.directory)
    cluster.start()
    first, second = plan.groups(cluster.directory)
    ask(second, "WITH new AS (INSERT INTO stated_rules VALUES (gen_random_uuid())) SELECT 1")
    before = primaries(cluster)

    with cluster.held(*cluster.node(before[1])):
        cluster.wait_until(lambda: primaries(cluster).get(1) not in (None, before[1]))
        assert [ask(group, "SELECT count(*) FROM stated_rules") for group in (first, second)] == [0, 1]
    assert primaries(cluster)[0] == before[0]

    cluster.stop()
    assert not cluster.processes()
    cluster.start()
    assert ask(second, "SELECT count(*) FROM stated_rules") == 1
