"""What people are told about unfinished copies, through our command and the stock client."""

import os

import pytest

from tests.support.rucio import Rucio, RucioError

CLUSTER = {
    "grid": """
        [stores.A]
        [stores.B]
        [stores.C]
        [stores.SLOW]
        standin = { rate = "100kB" }
        [accounts.root]
        scopes = ["demo"]
        quotas = { "*" = "1TB" }
        [accounts.mei]
        password = "mei-secret"
    """
}


def upload(cluster, folder, name, count, size):
    for n in range(count):
        (folder / f"{name}{n}").write_bytes(os.urandom(size))
    cluster.client.upload(sorted(folder.glob(f"{name}*")), to="A", dataset=f"demo:{name}")
    return f"demo:{name}"


def test_a_stuck_rule_is_explained_by_cause_and_store(cluster, tmp_path):
    dataset = upload(cluster, tmp_path, "stuck", 3, 1000)
    with cluster.faulty("B", "down"), cluster.faulty("C", "corrupt"):
        rule = cluster.client.add_rule(dataset, where="B|C", copies=2).id

        def stuck_groups():
            groups = {g["store"]: g for g in cluster.json("rule", "explain", rule)["groups"] if g["stuck"]}
            everything = sum(g["files"] for g in groups.values()) >= 6  # They may be in several tasks.
            return groups if everything and len(groups) == 2 and "service" in groups["B"]["cause"] else None

        groups = cluster.wait_until(stuck_groups)
        assert [(groups[name]["files"], groups[name]["at_fault"]) for name in "BC"] == [(3, "B"), (3, "C")]
        assert "adler32" in groups["C"]["error"]
        assert groups["C"]["next_attempt"]
        text = cluster.cli("rule", "explain", rule[:8]).stdout
        assert "3 files (3 kB) for B: the destination is out of service" in text
        assert "the operators of C" in text

        with Rucio(tmp_path, cluster.url, cluster.ca_file, "mei", password="mei-secret") as rucio:
            analysis = rucio.examine_replication_rule(rule)
            assert sorted(transfer["rse"] for transfer in analysis["transfers"]) == list("BBBCCC")
            assert "B is down" in rucio.cli("rule", "show", "--examine", rule)
            waiting = rucio.list_requests("A", "B", "W")
            assert sorted(request["name"] for request in waiting) == ["stuck0", "stuck1", "stuck2"]
            assert rucio.list_request_by_did("stuck0", "B", "demo")["rule_id"] == rule
            with pytest.raises(RucioError, match="RequestNotFound"):
                rucio.list_request_by_did("stuck0", "A", "demo")
    assert cluster.client.wait(rule, timeout=120).state == "OK"
    assert cluster.json("rule", "explain", rule)["groups"] == []


def test_a_moving_rule_has_a_time_left(cluster, tmp_path):
    rule = cluster.client.add_rule(upload(cluster, tmp_path, "moving", 300, 20_000), where="SLOW").id
    assert cluster.wait_until(lambda: cluster.json("rule", "explain", rule)["seconds_left"]) > 5
    why = cluster.json("rule", "explain", rule)
    assert why["ok"] and abs(sum(group["files"] for group in why["groups"]) - why["unfinished"]) <= 5  # Two readings.
    cluster.client.remove_rule(rule)


def test_a_store_test_says_what_is_wrong(cluster):
    assert not any(check["problem"] for check in cluster.json("store", "test", "A", "--with", "B"))
    with cluster.faulty("C", "corrupt"):
        result = cluster.cli("store", "test", "C", check=False)
    assert (result.returncode, "FAILED" in result.stdout) == (1, True)
    cluster.cli("store", "test", "C")
