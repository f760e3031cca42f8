"""Restarts, rotations and migrations while a user works."""

import asyncio
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest

from kestrel.catalogue.db import migrate
from kestrel.launcher.processes.roster import Running
from tests.support.cluster import Cluster
from tests.support.traffic import GRID, Traffic

pytestmark = [pytest.mark.slow, pytest.mark.timeout(900)]
CLUSTER = {"ha": True, "grid": GRID, "settings": {"processes.api": 2}}


@pytest.fixture
def traffic(cluster, tmp_path):
    with Traffic(cluster.directory.client_config, map(cluster.store_root, "AB"), tmp_path) as traffic:
        yield traffic
    cluster.check()


def pids(cluster, but=()):
    """Each with its name and its start, since a busy machine gives an id out again within a minute."""
    return {
        (row["name"], Running.of(row["pid"]) or row["pid"]) for row in cluster.processes() if row["role"] not in but
    }


def test_the_authority_is_replaced_by_three_rolling_restarts(cluster, traffic, tmp_path):
    old_authority = tmp_path / "old.pem"
    old_authority.write_bytes(cluster.directory.identity.ca_file.read_bytes())
    for step in (1, 2, 3):
        before = pids(cluster)
        assert cluster.json("rotate", "certificates", "--authority") == {"step": step}
        cluster.cli("restart", timeout=280)
        assert not before & pids(cluster)
        traffic.wait_for_more()
    assert old_authority.read_text() not in cluster.directory.identity.ca_file.read_text()
    with pytest.raises(ssl.SSLCertVerificationError):
        ssl.get_server_certificate(("127.0.0.1", urlsplit(cluster.url).port), ca_certs=old_authority)


def test_a_new_signing_key_takes_over_and_the_old_one_is_retired_later(cluster, traffic):
    [first] = cluster.sql("SELECT id FROM signing_keys")
    assert cluster.json("rotate", "keys", "--after", "1s")["retired"] == []
    cluster.wait_until(lambda: not cluster.sql("SELECT FROM signing_keys WHERE signs_from > wall_now()"))
    traffic.wait_for_more()
    cluster.sql("UPDATE signing_keys SET signs_from = signs_from - interval '2 days'")
    assert cluster.json("rotate", "keys")["retired"] == [first["id"]]


def test_a_leaked_key_is_withdrawn_at_once(cluster, traffic):
    key = cluster.json("rotate", "keys", "--leaked")["key"]
    assert cluster.sql("SELECT id FROM signing_keys") == [{"id": key}]


def test_three_nodes_resume_and_can_be_given_more_connections(cluster):
    def limit():
        return int(cluster.sql("SHOW max_connections")[0]["max_connections"])

    before, files = limit(), cluster.sql("SELECT count(*) FROM dids")
    cluster.stop()
    cluster.start(settings={"catalogue.spare_connections": 150})
    cluster.cli("restart", "catalogue", timeout=280)
    assert (limit(), cluster.sql("SELECT count(*) FROM dids")) == (before + 50, files)


def migrate_as_the_next_release(cluster, monkeypatch, path, script):
    path.write_text(script)
    monkeypatch.setattr(migrate, "MIGRATIONS", [*migrate.MIGRATIONS, path])
    assert asyncio.run(migrate.migrate(cluster.database_url)) == [path.stem]


def test_running_processes_refuse_a_later_migration(start_cluster, monkeypatch, tmp_path):
    cluster = start_cluster(grid=GRID)
    services = pids(cluster, but=("catalogue", "store"))
    migrate_as_the_next_release(cluster, monkeypatch, tmp_path / "9001_breaking.sql", "CREATE TABLE other ()")
    cluster.wait_until(lambda: not services & pids(cluster))
    assert "9001_breaking, from a later Kestrel" in cluster.log("reaper-1")


def test_the_port_stays_open_while_the_only_api_process_restarts(tmp_path):
    with Cluster(tmp_path / "cluster", grid="[stores.A]\n") as cluster, ThreadPoolExecutor() as pool:
        address, refused = urlsplit(cluster.url), 0
        restart = pool.submit(cluster.cli, "restart", "api", timeout=120)
        while not restart.done():
            try:
                socket.create_connection((address.hostname, address.port)).close()
            except ConnectionResetError:  # It was waiting at a process that stopped, and its next try gets another.
                pass
            except ConnectionRefusedError:
                refused += 1
            time.sleep(0.05)
        restart.result()
        assert not refused


def test_an_etcd_member_that_hangs_can_be_restarted(start_cluster):
    cluster = start_cluster(ha=True)
    name = f"{cluster.primary()}-etcd"
    [before] = cluster.processes(name)
    with cluster.paused(name):
        cluster.cli("restart", name, timeout=90)
    assert cluster.processes(name)[0]["pid"] != before["pid"]
