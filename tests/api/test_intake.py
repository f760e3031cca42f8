"""Calls of the stock client that are held because their account is being slowed."""

from concurrent.futures import ThreadPoolExecutor

from tests.support.api import running_api
from tests.support.cluster import wait_until
from tests.support.database import fresh_database

ADMIT_NOBODY = """
import pathlib
from kestrel.decisions.quota.throttle import Throttles
Throttles.admits = lambda *_: pathlib.Path({!r}).touch()
"""
STOCK = {"X-Rucio-Script": "python"}
RULE = {"dids": [{"scope": "s", "name": "set"}], "copies": 1, "rse_expression": "A"}


def test_one_whose_token_is_revoked_meanwhile_is_refused(postgres_server, tmp_path):
    held = tmp_path / "held"
    with (
        ThreadPoolExecutor() as threads,
        fresh_database(postgres_server) as url,
        running_api(url, tmp_path, ADMIT_NOBODY.format(str(held))) as root,
    ):
        call = threads.submit(root, "POST", "/rules", RULE, STOCK)
        wait_until(held.exists)
        root.ok("POST", "/v1/logout")
        assert call.result(10).status_code == 401
