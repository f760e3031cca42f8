"""Carousels and waiting recalls, as a user meets them."""

import os

import pytest

from kestrel.model.errors import AccessDenied, DataIdentifierNotFound, Duplicate, InvalidObject, UnsupportedOperation
from kestrel.standin.library import work_done
from tests.support.cluster import wait_until

CLUSTER = {
    "grid": """
        [stores.TAPE]
        type = "tape"
        standin = { archive_delay = "0.1s", mount_delay = "0.1s" }
        [stores.BUFFER]
        capacity = "10kB"
        [stores.SMALL]
        capacity = "5kB"
        [accounts.root]
        scopes = ["demo"]
        quotas = { "*" = "1TB" }
    """,
    "settings": {"standin.sync": "false"},
}


def shelve(cluster, folder, box, count):
    client, datasets = cluster.client, [f"demo:{box}.{number}" for number in range(count)]
    for number, dataset in enumerate(datasets):
        paths = [folder / f"{box}.{number}.{index}" for index in range(4)]
        for path in paths:
            path.write_bytes(os.urandom(1000))
        assert not client.upload(paths, to="TAPE", dataset=dataset).failed
    client.post(f"/dids/demo/{box}", {"type": "CONTAINER"})
    client.attach(f"demo:{box}", datasets)
    for dataset in datasets:
        assert client.wait(next(client.rules(dataset)).id, timeout=120).state == "OK"
    return datasets


def test_a_container_passes_through_half_its_size_though_daemons_are_killed(cluster, tmp_path):
    client, datasets = cluster.client, shelve(cluster, tmp_path, "raw", 4)
    read = lambda: work_done(cluster.store_root("TAPE").parent / "state")[1]  # noqa: E731
    before = read()
    id_ = cluster.json("carousel", "start", "demo:raw", "--at", "BUFFER", "--disk", "8kB")["id"][:12]
    assert set(cluster.cli("carousel", "ready", id_, "--wait").stdout.split()) <= set(datasets[:2])
    wait_until(lambda: client.carousel(id_).ready == 2)
    with pytest.raises(Duplicate, match=id_):
        client.start_carousel("demo:raw", at="BUFFER", disk=8000)
    with pytest.raises(UnsupportedOperation, match="not ready"):
        client.free_datasets(id_, [datasets[0], datasets[3]])
    with pytest.raises(DataIdentifierNotFound):
        client.free_datasets(id_, "demo:raw")
    assert "2 waiting, 2 ready" in cluster.cli("carousel", "show", id_).stdout
    cluster.kill("evaluator", "mover", "reaper")
    passed = []
    for dataset in client.ready_datasets(id_, timeout=120):
        assert all(file.states["BUFFER"] == "AVAILABLE" for file in client.replicas(dataset))
        assert len(cluster.store_files("BUFFER")) <= 8
        cluster.cli("carousel", "free", id_, dataset)
        passed.append(dataset)
    wait_until(lambda: client.carousel(id_).state == "done", 120)
    assert sorted(passed) == datasets and not cluster.store_files("BUFFER") and read() - before == 16
    assert "4/4" in cluster.cli("carousel", "list").stdout
    assert cluster.cli("carousel", "ready", id_, "--wait").stdout == ""
    announced = cluster.cli("events", "--kind", "carousel.ready").stdout
    assert [announced.count(dataset) for dataset in datasets] == [1] * 4


def test_a_rule_says_what_its_recall_waits_for_and_bad_carousels_are_refused(cluster, tmp_path):
    client, datasets = cluster.client, shelve(cluster, tmp_path, "aod", 2)
    first = client.add_rule(datasets[0], where="SMALL", lifetime="2h")
    assert client.wait(first.id, timeout=120).state == "OK"
    second = client.add_rule(datasets[1], where="SMALL")
    wait_until(lambda: "waiting for room" in str(client.get(f"/v1/rules/{second.id}/explanation")))
    told = cluster.cli("rule", "explain", second.id).stdout
    assert "4 files (4 kB) for SMALL" in told and "once 3 kB more are free" in told and "Expected start" in told
    client.remove_rule(first.id)
    assert client.wait(second.id, timeout=120).state == "OK"
    for wrong in {"disk": 3999}, {"disk": 10_001}, {"disk": 0}, {"priority": 99}, {"did": "demo:aod.0.0"}:
        with pytest.raises(InvalidObject):
            client.start_carousel(**{"did": "demo:aod", "at": "BUFFER", "disk": 4000} | wrong)
    with pytest.raises(UnsupportedOperation):
        client.start_carousel("demo:aod", at="TAPE", disk=4000)
    one = client.start_carousel("demo:aod", at="BUFFER", disk=4000)
    assert client.start_carousel("demo:aod", at="BUFFER", disk=4000, id=one.id).id == one.id
    cluster.cli("account", "add", "eve")
    cluster.cli("account", "password", "eve", "--password-stdin", input="a long password\n")
    with pytest.raises(AccessDenied):
        cluster.client_as("eve", "a long password").stop_carousel(one.id)
    cluster.cli("carousel", "stop", one.id)
    wait_until(lambda: client.carousel(one.id).state == "stopped", 120)
    assert not cluster.store_files("BUFFER")
