"""A standby whose disk PostgreSQL refuses each time."""

import signal

import pytest

from kestrel.launcher import roster
from tests.support.nodes import STEADY_ROLES, Nodes

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("file", ["backup_label", "postgresql.base.conf"], ids=["late", "early"])
def test_a_standby_that_fails_each_time_that_it_starts_is_cloned_again(start_cluster, file):
    cluster = start_cluster(STEADY_ROLES, ha=True, grid="[stores.ONE]")
    primary, _, spare = (nodes := Nodes(cluster)).settle()
    data = cluster.dir / spare / "postgres"
    (data / file).write_text("no such line here\n")
    roster.find_postmaster(data).send_signal(signal.SIGINT)
    cluster.wait_until(lambda: "fails each time that it starts" in cluster.log(f"{spare}-watchdog"), 180)
    assert nodes.settle()[0] == primary
