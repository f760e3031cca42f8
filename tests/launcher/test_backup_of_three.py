"""The continuous backup of a catalogue on three machines. Two share a folder, and the third has its own."""

from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest

from kestrel.launcher.archive.folder import series_in
from tests.launcher.test_deploy import write
from tests.support.backups import Ledger, now
from tests.support.cluster import Cluster, wait_until
from tests.support.ports import for_cluster_file

pytestmark = pytest.mark.slow

MACHINES = """
grid = "grid.toml"
[[machines]]
hosts = ["127.0.0.11", "127.0.0.12"]
runs = ["catalogue"]
settings = {{ backup.to = "{0}/shared" }}
[[machines]]
hosts = ["127.0.0.13"]
runs = ["catalogue"]
settings = {{ backup.to = "{0}/own" }}
[[machines]]
hosts = ["127.0.0.21"]
runs = ["api", "daemons", "stores"]
[ports]
"""


def test_the_backup_follows_a_failover_and_outlives_all_three_machines(tmp_path, start_cluster):
    ports = for_cluster_file().items()
    home = write(tmp_path, MACHINES.format(tmp_path) + "".join(f"{name} = {port}\n" for name, port in ports))
    machines = [Cluster(home.machine(f"127.0.0.{last}").root) for last in (11, 12, 13)]
    one, parts = machines[0], ("catalogue", "etcd", "watchdog", "backup")

    def reached(moment, count):
        return wait_until(
            lambda: len(one.sql("SELECT FROM backups WHERE reached > %s", [moment])) == count, 120, every=0.5
        )

    with ThreadPoolExecutor(3) as threads:
        try:
            list(threads.map(Cluster.start, machines))
            with Ledger(one) as ledger:
                reached(now(one), 3)
                [primary] = [each for each in machines if any(row.get("primary") for row in each.processes())]
                with primary.held(*parts):
                    ledger.wait_for_more()
                    reached(now(one), 2)
                ledger.wait_for_more()
                earlier, moment = set(ledger.acknowledged), datetime.now(UTC)
                ledger.wait_for_more()
            reached(now(one), 3)
        finally:
            list(threads.map(Cluster.stop, machines))

    for name in ("shared", "own"):
        [series] = series_in(tmp_path / name)
        [span] = series.contents().spans  # One base, whose WAL runs on through the failover.
        assert span.cut.history[-1][0] > span.base.timeline
    lost = list((tmp_path / "own").rglob("*.history.zst"))  # A restore needs none of them.
    assert lost and not any(path.unlink() for path in lost)
    new = start_cluster(grid="[stores.A]")
    new.cli("restore", tmp_path / "own", "--yes")
    assert ledger.missing(new) == [] and not new.sql("SELECT FROM backups")
    new.cli("restore", tmp_path / "shared", "--to", moment.isoformat(), "--yes")
    assert earlier <= ledger.held(new) and max(ledger.acknowledged) in ledger.missing(new)
    new.check()
