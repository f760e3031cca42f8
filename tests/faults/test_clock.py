"""The catalogue's clock is two hours ahead for a while, and is then put right."""

import shutil

import pytest

from tests.faults import clocks

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")]


def test_work_queued_under_a_fast_clock_does_not_wait_for_the_right_one(start_cluster, monkeypatch, tmp_path):
    with monkeypatch.context() as patch:
        for name, value in clocks.preloaded(tmp_path, "host").items():
            patch.setenv(name, value)
        cluster = start_cluster({"upload.window": "5s"})
    set_clock = clocks.file_clock(tmp_path / "host.clock")
    (tmp_path / "f").write_bytes(b"physics")
    cluster.cli("upload", tmp_path / "f", "--to", "GENEVA_DISK", "--dataset", "demo:set")
    abandoned = {"did": "demo:never", "bytes": 1, "adler32": "00620062"}
    rule = {"did": "demo:set", "where": "GENEVA_TAPE", "copies": 1}

    set_clock(7200)
    cluster.wait_until(lambda: not cluster.sql("SELECT FROM workers WHERE seen_at < now() - interval '1 minute'"))
    with cluster.held("mover", "verifier"):
        cluster.client.post("/v1/uploads", {"store": "GENEVA_DISK", "dataset": "demo:set", "files": [abandoned]})
        cluster.client.post("/v1/rules", {"rules": [rule]})
        cluster.wait_until(lambda: cluster.sql("SELECT FROM tasks WHERE job = 'copy'"))
        set_clock(0)

    cluster.wait_until(lambda: [each.state for each in cluster.client.rules("demo:set")] == ["OK", "OK"])
    assert not cluster.sql("SELECT FROM workers WHERE seen_at > now() + interval '1 minute'")
    cluster.check()
