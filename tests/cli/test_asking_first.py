"""What was previewed, or asked about, is done only if nobody has changed it meanwhile."""

import os
import pty
import subprocess
import sys
from uuid import uuid4

import pytest

from kestrel.model.errors import UnsupportedOperation

CLUSTER = {"grid": '[stores.A]\n[stores.B]\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n'}


@pytest.fixture
def did(cluster, tmp_path):
    (tmp_path / (name := uuid4().hex)).write_bytes(b"data")
    cluster.client.upload(tmp_path, to="A", dataset=f"demo:d{name}")
    return f"demo:d{name}"


def agreeing(cluster, *words, meanwhile=lambda: None):
    """Says yes at a terminal. Returns whether the command went on."""
    keyboard, terminal = pty.openpty()
    argv, said = [sys.executable, "-m", "kestrel", *words], b""
    with subprocess.Popen(argv, stdin=terminal, stderr=subprocess.PIPE, env=cluster.environment) as command:
        try:
            while b"[y/N]" not in said:
                said += (more := command.stderr.read1())
                assert more, said
            meanwhile()
        finally:
            os.write(keyboard, b"y\n")
        said = command.stderr.read()
    os.close(keyboard)
    os.close(terminal)
    assert (b"changed since the preview" in said) == bool(command.returncode), said
    return not command.returncode


def erasures(cluster, did):
    return cluster.client.get("/v1/erasures", did=did)


def test_an_erasure_does_not_end_a_rule_that_was_stated_during_its_question(cluster, did):
    assert not agreeing(cluster, "erase", did, meanwhile=lambda: cluster.client.add_rule(did, where="B"))
    assert len([*cluster.client.rules(did)]) == 2 and not erasures(cluster, did)
    assert agreeing(cluster, "erase", did) and erasures(cluster, did)


@pytest.mark.parametrize("change", [("--lifetime", "1d"), ("one copy at B, delete after 1 day",)])
def test_an_update_does_not_override_one_that_was_made_during_its_question(cluster, did, change):
    rule = cluster.client.add_rule(did, sentence="one copy at B, delete after 30 days").id
    update, path = ("rule", "update", rule, *change), f"/v1/rules/{rule}"
    assert not agreeing(cluster, *update, meanwhile=lambda: cluster.client.put(path, {"lifetime": "900d"}))
    later = cluster.client.rule(rule).expires_at
    assert agreeing(cluster, *update) and (later - cluster.client.rule(rule).expires_at).days > 800


def test_a_new_rule_is_not_stated_under_an_order_that_its_question_left_out(cluster, did):
    add, path = ("rule", "add", did, "one copy at B, delete after 30 days"), f"/dids/demo/{did[5:]}/meta/lifetime"
    assert not agreeing(cluster, *add, meanwhile=lambda: cluster.client.post(path, {"value": 86400}))
    assert len([*cluster.client.rules(did)]) == 1
    assert agreeing(cluster, *add)


def test_a_removal_is_refused_once_it_would_let_an_erasure_go_on(cluster, did):
    path = f"/v1/rules/{(rule := cluster.client.add_rule(did, where='B').id)}"
    seen, [file] = cluster.client.put(path, {"dry_run": True})["seen"], cluster.client.files(did)
    cluster.client.wait(rule)
    assert cluster.client.put(path, {"dry_run": True})["seen"] == seen
    cluster.client.post(f"/v1/erasures/demo/{file.did[5:]}")
    with pytest.raises(UnsupportedOperation, match="changed since the preview"):
        cluster.client.call("DELETE", f"/rules/{rule}", {"seen": seen})
    cluster.client.call("DELETE", f"/rules/{rule}", {"seen": cluster.client.put(path, {"dry_run": True})["seen"]})
