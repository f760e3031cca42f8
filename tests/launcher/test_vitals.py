"""The status warns of certificates that will end, and of catalogue disks that are filling."""

import asyncio
from datetime import timedelta
from unittest.mock import Mock

from kestrel.decisions.nodes.fitness import FreeTrend
from kestrel.launcher.planning import certificates
from kestrel.launcher.planning.credentials import issue_certificates
from kestrel.launcher.processes import vitals
from tests.support.traffic import GRID


def test_a_disks_loss_is_that_of_the_last_day():
    trend = FreeTrend()
    losses = [trend.note(hour * 3600, 1000 - 10 * min(hour, 30)) for hour in range(60)]
    assert (losses[1], losses[2], losses[30], losses[59]) == (0, 20, 240, 0)


async def test_the_status_has_what_a_machine_reports(start_cluster, monkeypatch):
    def kinds():
        return {problem["kind"] for problem in cluster.client.get("/v1/status")["problems"]}

    cluster = start_cluster(grid=GRID)
    cluster.wait_until(lambda: cluster.sql("SELECT FROM machines"), 120)
    assert "certificate_ending" not in kinds()
    monkeypatch.setattr(certificates, "_CERTIFICATE_LIFE", timedelta(days=30))
    issue_certificates(cluster.directory, renew=True)
    monkeypatch.setattr(vitals, "shutil", Mock(disk_usage=lambda _: Mock(free=2**29)))
    monkeypatch.setattr(vitals, "_EVERY", 0.5)
    reporting = asyncio.create_task(vitals.keep_reporting(cluster.directory))
    try:
        await asyncio.to_thread(cluster.wait_until, lambda: {"certificate_ending", "catalogue_disk_filling"} <= kinds())
    finally:
        reporting.cancel()
