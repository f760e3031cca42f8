"""A workflow system registers its files, and is told when they are complete. On several cells, with real processes."""

import hmac
import json
import threading
import zlib
from contextlib import ExitStack
from pathlib import Path

import pytest

from kestrel.model.errors import AccessDenied
from kestrel.model.names import Did
from tests.support.backups import now, wait_until_backed_up
from tests.support.receiver import receiving

GRID = """
[stores.A]
[stores.B]
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
[accounts.prod]
password = "prod-secret"
scopes = ["prod"]
quotas = { "*" = "1GB" }
"""
CLUSTER = {"grid": GRID, "cells": 3, "settings": {"cells.births": "random"}}


@pytest.fixture
def new_receiver():
    with ExitStack() as stack:
        yield lambda: stack.enter_context(receiving())


def complete(cluster, name):
    cluster.client.post(f"/dids/demo/{name}", {"type": "DATASET"})
    rule = cluster.client.add_rule(f"demo:{name}", where="A", meta=name).id
    cluster.client.put(f"/dids/demo/{name}/status", {"open": False})
    return rule


def metas(receiver):
    return {one["meta"] for one in receiver.taken if one["kind"] == "rule.complete"}


def failing(cluster):
    return [one for one in cluster.client.get("/v1/status")["problems"] if one["kind"] == "webhook_failing"]


def lying(cluster, did, store="A", path=None):
    file = cluster.store_root(store) / (path := path or did.replace(":", "/"))
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_bytes(data := did.encode())
    return {"did": did, "path": path, "bytes": len(data), "adler32": f"{zlib.adler32(data):08x}"}


def test_a_workflow_is_told_once_and_can_check_the_signature(cluster, new_receiver, tmp_path):
    receiver, file = new_receiver(), tmp_path / "secret"
    added = cluster.json("webhook", "add", receiver.url, "--kind", "rule.complete", "--secret-file", file)
    cluster.client.post("/dids/demo/run", {"type": "DATASET"})
    rule = cluster.json("rule", "add", "demo:run", "--where", "B", "--meta", '{"task": 7}')["id"]
    for job in range(3):
        (path := tmp_path / f"job{job}").write_text(str(job))
        cluster.client.upload([path], to="A", dataset="demo:run")
    cluster.client.wait(rule)
    early = cluster.cli("rule", "wait", rule, "--closed", "--timeout", "0s", check=False)
    assert early.returncode == 75 and not receiver.requests
    cluster.cli("dataset", "close", "demo:run")
    assert cluster.json("rule", "wait", rule, "--closed")["ok"] == 3

    told = cluster.wait_until(lambda: [one for one in receiver.taken if one["rule"] == rule])[0]
    assert [one for one in cluster.json("events", "--kind", "rule.complete") if one["rule"] == rule] == [told]
    assert told["meta"] == {"task": 7}
    secret, (headers, body) = file.read_text().strip(), receiver.requests[0]
    assert headers["X-Kestrel-Signature"] == "sha256=" + hmac.new(secret.encode(), body, "sha256").hexdigest()
    assert secret not in str([added, cluster.json("webhook", "list"), cluster.json("events")])
    cluster.cli("webhook", "remove", added["id"])


def test_a_receiver_that_is_away_shows_holds_up_no_other_and_misses_nothing(cluster, new_receiver):
    away, other, moved = new_receiver(), new_receiver(), new_receiver()
    away.answer = lambda: 503
    added = [cluster.json("webhook", "add", one.url) for one in (away, other)]
    for name in (names := {f"away{n}" for n in range(6)}):
        complete(cluster, name)
    cluster.wait_until(lambda: metas(other) == names)
    [problem] = cluster.wait_until(lambda: failing(cluster))
    assert [case["subject"].split()[0] for case in problem["cases"]] == [added[0]["id"]]
    logs = [cluster.log(one["name"]) for one in cluster.processes("expirer")]
    shown = str([problem, cluster.json("webhook", "list"), other.taken, logs])
    assert "-token" not in shown and added[0]["secret"] not in shown

    cluster.cli("webhook", "set", added[0]["id"], "--url", moved.url)
    cluster.wait_until(lambda: metas(moved) == names and not failing(cluster))
    requests, fed = list(moved.requests), [one["id"] for one in cluster.json("events")]
    for cell in "012":
        own = (one["id"] for headers, body in requests if headers["X-Kestrel-Cell"] == cell for one in json.loads(body))
        sent = list(dict.fromkeys(own))
        assert sent == [id_ for id_ in fed if id_ in sent]
    for one in added:
        cluster.client.delete(f"/v1/webhooks/{one['id']}")


def test_what_a_killed_sender_had_in_flight_comes_again(cluster, new_receiver):
    receiver, killed = new_receiver(), threading.Event()
    receiver.answer = lambda: 200 if killed.is_set() else killed.wait() and 500
    added = cluster.json("webhook", "add", receiver.url, "--kind", "rule.complete")
    complete(cluster, "killed")
    cluster.wait_until(lambda: receiver.requests)
    cluster.kill("expirer")
    killed.set()
    cluster.wait_until(lambda: metas(receiver) == {"killed"})
    cluster.client.delete(f"/v1/webhooks/{added['id']}")


def test_an_account_registers_only_where_it_has_been_given_the_right(cluster):
    prod = cluster.client_as("prod", "prod-secret")
    prod.prepare_dataset(Did("prod", "out"), "A", rule=True)

    def register(*names, store="A", **options):
        files = [lying(cluster, name, store) | {"dataset": "prod:out"} for name in names]
        answers = prod.post("/v1/registrations", {"store": store, "files": files, **options})
        return [one["error"] and one["error"]["ExceptionClass"] for one in answers]

    with pytest.raises(AccessDenied, match="scope grant"):
        register("prod:own")
    cluster.cli("scope", "grant", "demo", "prod", "--at", "A")
    assert cluster.json("scope", "grants") == [{"scope": "demo", "account": "prod", "store": "A", "under": ["demo/"]}]
    names = [f"demo:out{n}" for n in range(9)]
    assert register("prod:own", *names) == ["AccessDenied"] + [None] * 9
    for options in {"store": "B"}, {"account": "root"}, {"imported": True}:
        with pytest.raises(AccessDenied):
            register("demo:refused", **options)
    file = lying(cluster, "demo:by-pfn")
    pfn = cluster.client.store("A")["url"] + file["path"]
    file = {"scope": "demo", "name": "by-pfn", "bytes": file["bytes"], "adler32": file["adler32"], "pfn": pfn}
    prod.post("/replicas", {"rse": "A", "files": [file]})
    assert len(list(prod.files("demo:by-pfn"))) == 1

    cluster.cli("scope", "revoke", "demo", "prod", "--at", "A")
    with pytest.raises(AccessDenied):
        register("demo:late")
    assert sorted(str(file.did) for file in prod.files("prod:out")) == names
    cluster.check()


@pytest.mark.parametrize(("options", "folder"), [([], "demo"), (["--under", "/old/reco"], "old/reco")])
def test_a_grant_reaches_only_its_folders(cluster, options, folder):
    prod, did = cluster.client_as("prod", "prod-secret"), f"demo:taken{len(options)}"
    cluster.cli("scope", "grant", "demo", "prod", "--at", "A", *options)
    others = [lying(cluster, did, path=path) for path in ("old/higgs/1", f"{folder}2/1", f"{folder}/../1")]
    files = [*others, others[-1] | {"path": f"{folder}/%2e%2e/1"}, lying(cluster, did, path=f"{folder}/run/1")]
    answers = prod.post("/v1/registrations", {"store": "A", "files": files})
    cluster.cli("scope", "revoke", "demo", "prod", "--at", "A")
    errors = [one["error"] and one["error"]["ExceptionClass"] for one in answers]
    assert errors == ["AccessDenied", "AccessDenied", "InvalidObject", "ReplicaNotFound", None]


def test_a_grant_gives_no_hold_on_anothers_file(cluster):
    prod, file = cluster.client_as("prod", "prod-secret"), lying(cluster, "demo:roots")
    cluster.client.post("/v1/registrations", {"store": "A", "files": [file]})
    cluster.client.put("/v1/grants", {"scope": "demo", "account": "prod", "store": "B"})
    files = [lying(cluster, "demo:roots", "B"), lying(cluster, "demo:prods", "B")]
    answers = [prod.post("/v1/registrations", {"store": "B", "files": files}) for _ in range(2)]
    cluster.cli("scope", "revoke", "demo", "prod", "--at", "B")
    for answer in answers:
        assert [one["error"] and one["error"]["ExceptionClass"] for one in answer] == ["AccessDenied", None]


@pytest.mark.slow
@pytest.mark.parametrize("cells", [1, 3])
def test_a_restore_sends_what_waited_and_gives_back_nothing_that_was_taken_away(
    start_cluster, new_receiver, tmp_path, cells
):
    cluster = start_cluster({"backup.to": str(tmp_path / "backup")}, grid=GRID, cells=cells)
    kept, removed, newer = new_receiver(), new_receiver(), new_receiver()
    kept.answer = lambda: 503
    ids = [cluster.json("webhook", "add", one.url)["id"] for one in (kept, removed)]
    cluster.cli("scope", "grant", "demo", "prod", "--at", "A")
    complete(cluster, "before")
    cluster.wait_until(lambda: metas(removed))
    wait_until_backed_up(cluster)
    moment = now(cluster).isoformat()
    cluster.cli("webhook", "remove", ids[1])
    cluster.cli("scope", "revoke", "demo", "prod", "--at", "A")
    lost = cluster.json("webhook", "add", newer.url)["id"]
    wait_until_backed_up(cluster)

    restored = cluster.json("restore", tmp_path / "backup", "--to", moment, "--yes", timeout=300)
    assert lost in Path(restored["lost_list"]).read_text()
    assert [one["id"] for one in cluster.json("webhook", "list")] == ids[:1] and not cluster.json("scope", "grants")
    kept.answer = lambda: 200
    complete(cluster, "after")
    cluster.wait_until(lambda: metas(kept) == {"before", "after"})
    cluster.check()


@pytest.mark.slow
@pytest.mark.parametrize("cells", [1, 3])
def test_a_restore_that_may_be_a_trial_sends_nothing_to_the_real_receiver(start_cluster, new_receiver, tmp_path, cells):
    settings = {"deletion.token_life": "2s"}
    first = start_cluster(settings | {"backup.to": str(tmp_path / "backup")}, grid=GRID, cells=cells)
    real, other, for_trial = new_receiver(), new_receiver(), new_receiver()
    ids = [first.json("webhook", "add", one.url)["id"] for one in (real, other)]
    wait_until_backed_up(first)
    first.stop()
    real.requests.clear()

    trial = start_cluster(settings, grid=GRID, cells=cells)
    trial.cli("restore", tmp_path / "backup", "--yes", timeout=300)
    for name in (names := {f"trial{n}" for n in range(6)}):
        complete(trial, name)
    trial.cli("webhook", "set", ids[1], "--url", for_trial.url)
    trial.wait_until(lambda: metas(for_trial) == names)
    assert not real.requests
    trial.wait_until(lambda: "deletion resume" in str(failing(trial)))

    trial.wait_until(lambda: not trial.cli("deletion", "resume", check=False).returncode)
    trial.cli("deletion", "pause")
    complete(trial, "paused")
    trial.wait_until(lambda: metas(real) == names | {"paused"})
