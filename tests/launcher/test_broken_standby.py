"""A standby whose disk PostgreSQL refuses each time."""

import signal

import pytest

from kestrel.launcher.processes import roster
from tests.support.nodes import Nodes

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    ("file", "role"),
    [("backup_label", 1), ("postgresql.base.conf", 1), ("backup_label", 0)],
    ids=["late", "early", "synchronous"],
)
def test_a_standby_that_fails_each_time_that_it_starts_is_cloned_again(start_cluster, file, role):
    cluster = start_cluster(ha=True, grid="[stores.ONE]")
    primary, *standbys = (nodes := Nodes(cluster)).settle()
    data = cluster.dir / (broken := standbys[role]) / "postgres"
    (data / file).write_text("no such line here\n")
    roster.find_postmaster(data).send_signal(signal.SIGINT)
    cluster.wait_until(lambda: "fails each time that it starts" in cluster.log(f"{broken}-watchdog"), 180)
    assert nodes.settle()[0] == primary
