"""Three nodes on one machine, with a continuous backup."""

import pytest

from tests.support.backups import Ledger, wait_until_backed_up, write_wal
from tests.support.nodes import Nodes

pytestmark = pytest.mark.slow

CLONED = "replica has been created"


def test_a_primary_that_is_away_for_longer_than_wal_is_kept_catches_up_from_the_backup(start_cluster, tmp_path):
    cluster = start_cluster({"backup.to": tmp_path, "catalogue.kept_wal": "128MiB"}, grid="[stores.A]", ha=True)
    away, _, _ = (nodes := Nodes(cluster)).settle()
    clones = cluster.log(f"{away}-patroni").count(CLONED)
    with Ledger(cluster) as ledger:
        with nodes.down(away):
            ledger.wait_for_more()
            [left] = cluster.sql("SELECT pg_walfile_name(pg_current_wal_lsn()) AS name")

            def its_wal_is_gone():
                wait_until_backed_up(cluster)
                write_wal(cluster, 4)
                return not cluster.sql("SELECT FROM pg_ls_waldir() WHERE name = %(name)s", left)

            cluster.wait_until(its_wal_is_gone, 240)
            problems = cluster.client.get("/v1/status")["problems"]
            assert "standby_missing" in [one["kind"] for one in problems]  # The backup does not pass for one.
        nodes.settle()
    assert cluster.log(f"{away}-patroni").count(CLONED) == clones and f"{away} was given" in cluster.log("backup")
    assert ledger.missing() == []
