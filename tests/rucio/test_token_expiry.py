"""An issuer's token that expires long before its upload's store has settled."""

import time

import pytest

from tests.rucio.test_daily_work import item
from tests.support.bearers import bearer
from tests.support.rucio import Rucio
from tests.support.standins import Issuer


@pytest.fixture
def issuer(cluster, people, tmp_path):
    (tmp_path / "authority").symlink_to(cluster.directory.authority(cluster.directory.identity))
    with Issuer(tmp_path) as issuer:
        cluster.client.put("/v1/settings", {"oidc.issuer": issuer.url})
        cluster.client.post("/accounts/mei/identities", {"identity": f"SUB=m, ISS={issuer.url}", "authtype": "OIDC"})
        yield issuer


def test_a_file_that_is_registered_afterwards_joins_its_dataset(cluster, mei, issuer, new_file, dataset, tmp_path):
    mei.add_dataset("mei", dataset)
    cluster.cli("store", "set", "GENEVA_DISK", "--settling", "10min")
    token = bearer(issuer, "m", exp=time.time() + 120)
    with Rucio(tmp_path, cluster.url, cluster.ca_file, "mei", BEARER_TOKEN=token) as rucio:
        rucio.upload([item(new_file(), dataset, register_after_upload=True)])
    [file] = mei.list_files("mei", dataset)
    [listed] = mei.list_replicas([{"scope": "mei", "name": file["name"]}])
    assert set(listed["rses"]) > {"GENEVA_DISK"}, "it was not a second site that saved it"
