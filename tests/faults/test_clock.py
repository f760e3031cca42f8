"""The catalogue's clock is two hours ahead for a while, and is then put right."""

import shutil
import time

import pytest

from kestrel.catalogue.queues.workers import BEAT
from kestrel.net.clock import CONVINCING
from tests.faults import clocks
from tests.scenarios.test_payers import finish, put, start

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")]


@pytest.fixture
def start_with_clock(start_cluster, monkeypatch, tmp_path):
    def start(*settings):
        with monkeypatch.context() as patch:
            for name, value in clocks.preloaded(tmp_path, "host").items():
                patch.setenv(name, value)
            return start_cluster(*settings), clocks.file_clock(tmp_path / "host.clock")

    return start


def test_work_queued_under_a_fast_clock_does_not_wait_for_the_right_one(start_with_clock, tmp_path):
    cluster, set_clock = start_with_clock({"upload.window": "5s"})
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


def test_no_lifetime_ends_while_the_only_machines_clock_has_leapt_ahead(start_with_clock):
    cluster, set_clock = start_with_clock()
    for name in ("dated", "ruled", "brief"):
        cluster.client.create_dataset(f"demo:{name}")
    cluster.cli("dataset", "lifetime", "demo:dated", "1h")
    cluster.client.add_rule("demo:ruled", where="GENEVA_DISK", lifetime="1h")
    cluster.client.add_rule("demo:ruled", sentence="one copy at GENEVA_DISK for 1 hour, one on tape forever")
    # It ends some seconds after the leap, and so shows that the expirer has looked since.
    cluster.client.add_rule("demo:brief", where="GENEVA_DISK", lifetime="70s")
    ends = "SELECT expires_at, clause_ends FROM rules r JOIN dids d ON d.id = did WHERE NOT ended AND name = 'ruled'"
    before = cluster.sql(f"{ends} ORDER BY r.id")

    set_clock(7200)
    cluster.wait_until(lambda: not cluster.sql("SELECT FROM rules WHERE NOT ended OFFSET 2"))
    cluster.wait_until(lambda: not cluster.sql("SELECT FROM workers WHERE seen_at < now() - interval '1 minute'"))
    assert cluster.sql(f"{ends} ORDER BY r.id") == before
    assert cluster.sql("SELECT FROM erasures WHERE stage = 'scheduled'")


def test_a_leap_ahead_gives_up_no_upload(start_with_clock):
    cluster, set_clock = start_with_clock()
    ticket = start(cluster.client, "demo:slow", b"physics", "GENEVA_DISK")
    later = cluster.sql("SELECT now() + interval '125 minutes' AS at")[0]["at"]
    unseen = "SELECT FROM tasks WHERE job = 'upload' AND due < %s"
    set_clock(7200)
    cluster.wait_until(lambda: not cluster.sql(unseen, [later]))
    set_clock(0)
    assert cluster.sql("SELECT state::text FROM replicas") == [{"state": "uploading"}]
    put(cluster, ticket, b"physics")
    cluster.wait_until(lambda: finish(cluster.client, ticket) == "available")


def test_a_leap_ahead_confirms_no_upload_that_is_settling(start_with_clock):
    cluster, set_clock = start_with_clock()
    cluster.cli("store", "set", "GENEVA_DISK", "--settling", "10min")
    put(cluster, ticket := start(cluster.client, "demo:young", b"physics", "GENEVA_DISK"), b"physics")
    cluster.wait_until(
        lambda: finish(cluster.client, ticket) and cluster.sql("SELECT FROM tasks WHERE job = 'archive'")
    )
    later = cluster.sql("SELECT now() + interval '2 hours' AS at")[0]["at"]
    set_clock(7200)
    # For some seconds the store refuses our tokens, and a look that fails for that decides nothing.
    undecided = "SELECT FROM tasks WHERE job = 'archive' AND (due < %s OR attempts > 0)"
    cluster.wait_until(lambda: not cluster.sql(undecided, [later]))
    assert cluster.sql("SELECT FROM replicas WHERE state = 'archiving'")
    cluster.cli("store", "set", "GENEVA_DISK", "--settling", "1s")
    set_clock(0)
    cluster.wait_until(lambda: finish(cluster.client, ticket) == "available")


def test_a_slow_clock_that_is_put_right_ends_no_rule_and_confirms_no_upload(start_with_clock):
    cluster, set_clock = start_with_clock()
    cluster.cli("store", "set", "GENEVA_DISK", "--settling", "10min")
    set_clock(-7200)
    cluster.wait_until(lambda: cluster.sql("SELECT FROM trusted_clocks WHERE doubted_since IS NOT NULL"))
    cluster.client.create_dataset("demo:timed")  # It waits for a hand-over that does not come.
    cluster.client.add_rule("demo:timed", where="GENEVA_DISK", lifetime="1h")
    put(cluster, ticket := start(cluster.client, "demo:young", b"physics", "GENEVA_DISK"), b"physics")
    cluster.wait_until(
        lambda: finish(cluster.client, ticket) and cluster.sql("SELECT FROM tasks WHERE job = 'archive'")
    )
    set_clock(0)
    # A look before the verifier believes the step is put off for that alone, so another is asked for.
    time.sleep(2 * CONVINCING * BEAT)
    cluster.sql("UPDATE tasks SET due = now() - interval '2 hours' WHERE job = 'archive'")
    undecided = "SELECT FROM tasks WHERE job = 'archive' AND (due < now() - interval '1 hour' OR attempts > 0)"
    cluster.wait_until(lambda: not cluster.sql(undecided))
    assert cluster.sql("SELECT FROM replicas WHERE state = 'archiving'")
    assert cluster.sql("SELECT FROM rules WHERE NOT ended AND expires_at - now() BETWEEN '50 min' AND '61 min'")


OF_ANOTHER_BOOT = """
    CREATE FUNCTION elsewhen() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.boot = 'other'; RETURN NEW; END $$;
    CREATE TRIGGER elsewhen BEFORE INSERT ON trusted_clocks FOR EACH ROW EXECUTE FUNCTION elsewhen();
    UPDATE trusted_clocks SET boot = 'other'"""
STILL_OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="KL11-fast-clock-ends-lifetimes")


@pytest.mark.parametrize("rebooted", [False, pytest.param(True, marks=STILL_OPEN)])
def test_no_lifetime_ends_if_the_only_machine_starts_with_its_clock_ahead(
    start_cluster, monkeypatch, tmp_path, rebooted
):
    for name, value in clocks.preloaded(tmp_path, "host").items():
        monkeypatch.setenv(name, value)
    cluster = start_cluster()
    for name, lifetime in (("ruled", "1h"), ("brief", "1s")):
        cluster.client.create_dataset(f"demo:{name}")
        cluster.client.add_rule(f"demo:{name}", where="GENEVA_DISK", lifetime=lifetime)
        if name == "ruled":
            if rebooted:
                cluster.sql(OF_ANOTHER_BOOT)
            cluster.stop()
            clocks.file_clock(tmp_path / "host.clock")(7200)
            cluster.start()
    # Its end shows that the expirer has looked since. This date has come by the right clock too.
    cluster.sql("UPDATE rules SET expires_at = now() - interval '3 hours' WHERE created_at > now() - interval '1 hour'")
    cluster.wait_until(lambda: not list(cluster.client.rules("demo:brief")))
    assert list(cluster.client.rules("demo:ruled"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="KH16-clock-put-back-delays-lifetimes")
def test_a_lifetime_given_under_a_fast_clock_is_no_longer_for_it(start_with_clock):
    cluster, set_clock = start_with_clock()
    cluster.client.create_dataset("demo:brief")
    set_clock(7200)
    cluster.wait_until(lambda: not cluster.sql("SELECT FROM workers WHERE seen_at < now() - interval '1 minute'"))
    cluster.client.add_rule("demo:brief", where="GENEVA_DISK", lifetime="1h")
    set_clock(0)
    cluster.wait_until(lambda: not cluster.sql("SELECT FROM workers WHERE seen_at > now() + interval '1 minute'"))
    cluster.wait_until(lambda: cluster.sql("SELECT FROM rules WHERE expires_at < now() + interval '61 minutes'"), 10)
