"""A small cluster for each module. Each test leaves it sound."""

import os
import secrets
from types import SimpleNamespace

import pytest

from tests.support.cluster import Cluster
from tests.support.rig import running_rig
from tests.support.stored import rglob_at

GRID = """
[stores.HOME]
[stores.NEAR]
[stores.OLD]
attributes = { pool = "wide" }
[stores.NEW]
attributes = { pool = "wide" }
[stores.PINNED]
[stores.BURNT]
[stores.CACHE]
cache = true
[stores.TAPE]
type = "tape"
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
[accounts.mei]
password = "a long enough password"
scopes = ["mei"]
quotas = { HOME = "10kB", NEAR = "5kB" }
[accounts.omar]
password = "another long password"
quotas = { "*" = "1kB" }
[accounts.higgs]
kind = "group"
members = ["mei", "omar"]
"""


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), {"processes.api": 2}, grid=GRID) as running:
        yield running


@pytest.fixture
def upload(site, tmp_path):
    """Uploads new files of 1,000 bytes into a new dataset."""

    def upload(store, count=3, *, rule=True, client=None, scope="demo"):
        tag = secrets.token_hex(4)
        (folder := tmp_path / tag).mkdir()
        contents = {f"{tag}-{n}": os.urandom(1000) for n in range(count)}
        for name, data in contents.items():
            (folder / name).write_bytes(data)
        client, did = client or site.client, f"{scope}:{tag}"
        client.upload([folder], to=store, dataset=did, rule=rule)

        def stores():
            """Those whose folders have every file, with the right bytes."""
            try:
                found = {
                    s: {path.read_bytes() for path in rglob_at(site.store_root(s), f"{tag}-*")} for s in site.stores
                }
            except FileNotFoundError:  # Deleted between listing and reading.
                return stores()
            return {store for store, there in found.items() if there == set(contents.values())}

        own_rule = next((one.id for one in client.rules(did)), None)
        return SimpleNamespace(did=did, files=[f"{scope}:{name}" for name in contents], rule=own_rule, stores=stores)

    yield upload
    assert site.client.post("/v1/check")["breaches"] == []
    assert "Traceback" not in site.log("expirer-1")


@pytest.fixture
async def rig(database_url, tmp_path):
    async with running_rig(database_url, tmp_path, {"A": {}}) as rig:
        yield rig
