from contextlib import suppress
from types import SimpleNamespace

import requests

from kestrel.catalogue.db import database
from kestrel.launcher.processes.ports import free_ports
from kestrel.launcher.restoring import backing_up

CLUSTER = {"grid": "[stores.ONE]"}


def test_an_api_process_that_starts_while_the_catalogue_is_away_says_so_and_then_serves(cluster):
    def status(path):
        with suppress(requests.ConnectionError):
            return requests.get(cluster.url + path, verify=cluster.ca_file).status_code

    with cluster.held("catalogue"):
        with cluster.held("api"):
            pass
        assert cluster.wait_until(lambda: status("/health"), 30) == 200
        assert {status(path) for path in ("/ready", "/v1/stores", "/.well-known/jwks.json")} == {503}
    cluster.wait_until(lambda: status("/ready") == 200)


async def test_a_start_goes_on_if_the_catalogue_is_away_while_it_waits_for_the_backup(monkeypatch, caplog):
    [closed] = free_ports(1)
    job = SimpleNamespace(url=f"postgresql://kestrel@127.0.0.1:{closed}/kestrel", folder="/backups", writer="one")
    monkeypatch.setattr(backing_up, "job", lambda *_: job)
    monkeypatch.setattr(database, "PATIENCE", 0)
    await backing_up.wait_for_first_cut(None, None)
    assert "The backup in /backups is not up to date yet" in caplog.text
