"""A disk whose rewind was cut short is cloned again. Any other is kept."""

import shutil
import sys

import pytest

from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha import half_rewound
from kestrel.launcher.ha.rewind import rewind
from tests.launcher.test_failover import CLUSTER, nodes, probe  # noqa: F401

BEGIN = "print('pg_rewind: rewinding from last common checkpoint at 0/1 on timeline 1', file=sys.stderr, flush=True)"


@pytest.fixture
def data(tmp_path):
    ((data := tmp_path / "catalogue-1" / "postgres") / "pg_wal").mkdir(parents=True)
    (data / "PG_VERSION").write_text("18")
    return data


@pytest.mark.parametrize(
    ("program", "status", "kept"),
    [
        (BEGIN, 0, True),
        ("sys.exit('pg_rewind: error: connection failed')", 1, True),
        (f"{BEGIN}; sys.exit(1)", 1, False),
        ("os.kill(os.getpid(), 9)", 1, False),
    ],
    ids=["succeeds", "never begins", "fails midway", "is killed"],
)
def test_what_becomes_of_the_disk_when_pg_rewind(data, program, status, kept):
    assert rewind([sys.executable, "-c", f"import os, sys; {program}", "-D", str(data)]) == status
    assert (data.exists(), data.with_name("postgres.old").exists()) == (kept, not kept)
    assert not half_rewound.is_spoilt(data)


def test_a_rewound_node_keeps_none_of_its_own_writes_to_replay(data):
    (segment := data / "pg_wal/000000010000000000000007").write_bytes(b"x" * 2**24)
    (data / "backup_label").write_text(
        f"START WAL LOCATION: 0/7000028 (file {segment.name})\nCHECKPOINT LOCATION: 0/7000028"
    )
    said = "pg_rewind: servers diverged at WAL location 0/7000100 on timeline 1"
    assert rewind([sys.executable, "-c", f"import sys; print({said!r}, file=sys.stderr)", "-D", str(data)]) == 0
    assert segment.read_bytes() == (b"x" * 256).ljust(2**24, b"\0")


def test_a_rewind_spoils_only_its_own_disk_and_is_waited_for(data):
    with half_rewound.changing(data), pytest.raises(LaunchError, match="still being rewound"):
        half_rewound.is_spoilt(data)
    assert half_rewound.is_spoilt(data)
    shutil.copytree(half_rewound.set_aside(data), data)
    assert not half_rewound.is_spoilt(data)


def spoil(cluster, name):
    """Leaves what a rewind that lost power would, and gives the place where the disk will be kept."""
    data = cluster.directory.postgres_data(name)
    shutil.rmtree(aside := data.with_name("postgres.old"), ignore_errors=True)
    with half_rewound.changing(data):
        return aside


@pytest.mark.slow
def test_a_node_does_not_start_on_it(cluster, nodes, probe):  # noqa: F811
    spare = nodes.settle()[2]
    with nodes.down(spare):
        aside = spoil(cluster, spare)
    cluster.wait_until(aside.exists)
    nodes.settle()


@pytest.mark.slow
def test_a_running_patroni_clones_it_rather_than_rewind_it_again(cluster, nodes, probe):  # noqa: F811
    primary, standby, _ = nodes.settle()
    with cluster.paused(f"{primary}-patroni"):
        cluster.wait_until(lambda: cluster.primary() == standby)
        probe.wait_for_writes()
        aside = spoil(cluster, primary)
    cluster.wait_until(aside.exists)
    nodes.settle()
    assert "The rewind was cut short" in cluster.log(f"{primary}-patroni")
