"""One scenario for each promise, on a running cluster, judged from the bytes at the stores."""

import os
import secrets
import zlib
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
import urllib3

from kestrel.model.errors import InsufficientAccountLimit
from tests.support.cluster import wait_until
from tests.support.stored import name_first

GRID = """
[stores.HOME]
[stores.NEAR]
[stores.FAR]
[stores.MOODY]
[stores.FLAKY]
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
[accounts.mei]
password = "a long enough password"
quotas = { NEAR = "5000B" }
"""
CLUSTER = {"grid": GRID}


@pytest.fixture
def new_dataset(cluster, tmp_path):
    """Uploads new files of 1,000 bytes to HOME, where their dataset gets a one-copy rule."""

    def upload(count=3):
        tag = secrets.token_hex(4)
        (folder := tmp_path / tag).mkdir()
        contents = {f"{tag}-{n}": os.urandom(1000) for n in range(count)}
        for name, data in contents.items():
            (folder / name).write_bytes(data)
        cluster.cli("upload", folder, "--to", "HOME", "--dataset", f"demo:{tag}")
        return SimpleNamespace(did=f"demo:{tag}", contents=contents, first=next(iter(contents)))

    yield upload
    cluster.check()


def paths(cluster, store, name):
    return [path for path in cluster.store_files(store) if name_first(path).startswith(f"{name}.")]


def whole_at(cluster, store, dataset):
    def good(path, data):
        try:
            return path.read_bytes() == data
        except FileNotFoundError:
            return False

    return all(any(good(p, data) for p in paths(cluster, store, name)) for name, data in dataset.contents.items())


def state_rule(client, did, where, **options):
    [answer] = client.post("/v1/rules", {"rules": [{"did": did, "where": where, **options}]})
    return answer


def state_of(cluster, rule):
    return cluster.client.progress(rule).state


def sources(cluster, did):
    files = cluster.client.stream("POST", "/v1/downloads", {"dids": [did]})
    return {source["store"] for file in files for source in file["sources"]}


def test_p1_bytes_that_were_not_verified_are_never_offered(cluster, new_dataset):
    dataset = new_dataset()
    with cluster.faulty("MOODY", "corrupt"):
        rule = state_rule(cluster.client, dataset.did, "MOODY")["id"]
        wait_until(lambda: sum(dataset.first in event.path for event in cluster.store_log("MOODY")) >= 2)
        assert sources(cluster, dataset.did) == {"HOME"}
        assert state_of(cluster, rule) != "OK"
    wait_until(lambda: state_of(cluster, rule) == "OK", 120)
    assert whole_at(cluster, "MOODY", dataset)

    claimed = {"did": f"{dataset.did}-lie", "bytes": 5, "adler32": f"{zlib.adler32(b'truth'):08x}"}
    [upload] = cluster.client.post("/v1/uploads", {"store": "HOME", "files": [claimed]})
    assert urllib3.PoolManager(ca_certs=cluster.ca_file).request("PUT", upload["url"], body=b"false").status == 201
    assert sources(cluster, claimed["did"]) == set()
    [finished] = cluster.client.post("/v1/uploads/finish", {"attempts": [upload["attempt"]]})
    assert finished["state"] == "failed"


def test_p2_an_acknowledged_rule_survives_the_death_of_every_process(cluster, new_dataset):
    dataset = new_dataset()
    with cluster.held("evaluator"):
        rule = state_rule(cluster.client, dataset.did, "FAR")["id"]
        cluster.kill("catalogue", "api", "mover", "verifier", "store")
        assert cluster.client.rule(rule).where == "FAR"
        assert state_of(cluster, rule) == "REPLICATING"
    wait_until(lambda: state_of(cluster, rule) == "OK", 120)
    assert whole_at(cluster, "FAR", dataset)


@pytest.mark.parametrize("fault", ["down", "hang"])
def test_p3_a_rule_is_met_by_itself_when_its_store_returns_and_is_not_ok_before(cluster, new_dataset, fault):
    dataset = new_dataset()
    with cluster.faulty("FLAKY", fault):
        rule = state_rule(cluster.client, dataset.did, "FLAKY|NEAR", copies=2)["id"]
        wait_until(lambda: whole_at(cluster, "NEAR", dataset))
        assert state_of(cluster, rule) != "OK"
        if fault == "down":
            wait_until(lambda: state_of(cluster, rule) == "STUCK")
    wait_until(lambda: state_of(cluster, rule) == "OK", 120)
    assert whole_at(cluster, "FLAKY", dataset)


def test_p4_spare_copies_go_while_locked_and_last_copies_stay(cluster, new_dataset):
    dataset = new_dataset()
    [uploads_rule] = cluster.client.rules(dataset.did)
    both = state_rule(cluster.client, dataset.did, "NEAR|FAR", copies=2)["id"]
    wait_until(lambda: state_of(cluster, both) == "OK")

    cluster.cli("rule", "update", both, "--lifetime", "1s")
    wait_until(lambda: not any(paths(cluster, store, name) for store in ("NEAR", "FAR") for name in dataset.contents))
    assert whole_at(cluster, "HOME", dataset)

    everywhere = state_rule(cluster.client, dataset.did, "HOME|NEAR|FAR", copies=3)["id"]
    wait_until(lambda: state_of(cluster, everywhere) == "OK")
    cluster.client.remove_rule(uploads_rule.id)
    cluster.client.remove_rule(everywhere)

    def copies(name):
        return [path for store in cluster.stores for path in paths(cluster, store, name)]

    wait_until(lambda: all(len(copies(name)) <= 1 for name in dataset.contents))
    wait_until(lambda: not cluster.sql("SELECT FROM tasks WHERE job = 'reap' AND due < catalogue_now() + '1s' LIMIT 1"))
    assert {name: copies(name)[0].read_bytes() for name in dataset.contents} == dataset.contents


@pytest.mark.parametrize("damage", ["removed", "changed"])
def test_p6_a_lost_replica_is_copied_again_from_another_site(cluster, new_dataset, damage):
    dataset = new_dataset()
    rule = state_rule(cluster.client, dataset.did, "FAR")["id"]
    wait_until(lambda: state_of(cluster, rule) == "OK")
    [victim] = paths(cluster, "FAR", dataset.first)
    victim.unlink() if damage == "removed" else victim.write_bytes(os.urandom(1000))
    cluster.client.post("/v1/suspects", {"replicas": [{"did": f"demo:{dataset.first}", "store": "FAR"}]})
    wait_until(lambda: whole_at(cluster, "FAR", dataset) and not victim.exists())
    wait_until(lambda: state_of(cluster, rule) == "OK")


def test_p7_rules_beyond_the_quota_are_refused_and_move_nothing(cluster, new_dataset):
    dataset = new_dataset(20)
    with cluster.client_as("mei", "a long enough password") as mei, ThreadPoolExecutor(20) as threads:
        with pytest.raises(InsufficientAccountLimit, match="20 kB"):
            mei.add_rule(dataset.did, where="NEAR")
        answers = list(threads.map(lambda name: state_rule(mei, f"demo:{name}", "NEAR"), dataset.contents))
    accepted = [answer["id"] for answer in answers if not answer["error"]]
    assert len(accepted) == 5
    wait_until(lambda: all(state_of(cluster, rule) == "OK" for rule in accepted))
    assert sum(path.stat().st_size for name in dataset.contents for path in paths(cluster, "NEAR", name)) == 5000
