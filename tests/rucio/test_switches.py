"""Expressions that name a store's switches."""

from contextlib import contextmanager

import pytest

from tests.support.rucio import RucioError


@contextmanager
def switched_off(cluster, store, switch):
    cluster.client.put(f"/rses/{store}", {switch: False})
    try:
        yield
    finally:
        cluster.client.put(f"/rses/{store}", {switch: True})


@pytest.mark.parametrize("switch", ["availability_read", "availability_write", "availability_delete"])
def test_stores_are_listed_by_their_switches(cluster, mei, switch):
    def listed(expression):
        return [one["rse"] for one in mei.list_rses(expression)]

    with switched_off(cluster, "TOKYO_DISK", switch):
        assert listed(f"{switch}=False") == listed(f"{switch}=0") == ["TOKYO_DISK"]
        assert listed(f"continent=asia\\{switch}=false") == listed(f"continent=asia&{switch}") == ["MUMBAI_DISK"]
        assert "TOKYO_DISK" in cluster.cli("store", "list", "--where", f"{switch}=False").stdout
    for expression, why in (f"{switch}=False", "No store matches"), (f"*\\{switch}=flase", "True or False"):
        with pytest.raises(RucioError, match=why):
            listed(expression)


def test_a_rule_chooses_by_the_switches_and_stays_when_they_change(cluster, mei, new_file, dataset):
    dids = [{"scope": "mei", "name": dataset}]
    mei.cli("upload", "--rse", "LYON_DISK", "--scope", "mei", f"mei:{dataset}", new_file())

    def locked():
        cluster.cli("rule", "wait", rule)
        return {one["rse"] for one in mei.list_replica_locks(rule)}

    with switched_off(cluster, "LYON_DISK", "availability_delete"):  # It has the file, and would be preferred.
        [rule] = mei.add_replication_rule(dids, 1, "(LYON_DISK|continent=asia)&availability_delete=True")
        [first] = locked()
        assert first != "LYON_DISK"
        [file] = mei.list_replicas(dids, rse_expression="availability_delete=True")
        assert first in file["rses"] and "LYON_DISK" not in file["rses"]
        with switched_off(cluster, first, "availability_delete"):
            cluster.cli("rule", "update", rule, "--copies", "2")
            assert locked() == {"TOKYO_DISK", "MUMBAI_DISK"}


def test_no_limit_or_drain_depends_on_a_switch(cluster, people):
    for command in (
        ("quota", "set", "mei", "availability_write=True", "1TB"),
        ("store", "drain", "SAOPAULO_DISK", "--to", "availability_write=True"),
    ):
        assert "cannot depend on the switch" in cluster.cli(*command, check=False).stderr


def test_no_attribute_takes_the_name_of_a_switch(cluster):
    refusal = cluster.cli("store", "set", "TOKYO_DISK", "--attribute", "availability_write=False", check=False)
    assert "is a switch" in refusal.stderr
