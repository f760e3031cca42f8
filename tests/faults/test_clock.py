"""The only machine's clock is two hours wrong for a while, and is then put right."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor, wait
from datetime import UTC, datetime, timedelta

import psycopg
import pytest

from kestrel.catalogue.queues.workers import BEAT
from kestrel.net.clock import CONVINCING
from tests.faults import clocks
from tests.scenarios.test_payers import finish, put, start

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")]

ABOUT_AN_HOUR = "SELECT FROM rules WHERE NOT ended AND expires_at - catalogue_now() BETWEEN '50 min' AND '61 min'"


@pytest.fixture
def start_with_clock(start_cluster, monkeypatch, tmp_path):
    def start(*settings):
        with monkeypatch.context() as patch:
            for name, value in clocks.preloaded(tmp_path, "host").items():
                patch.setenv(name, value)
            cluster = start_cluster(*settings)

        def set_clock(seconds):
            """Returns once every process has noticed. Until then the store refuses our tokens."""
            gaps = cluster.sql("SELECT FROM clock_gaps")
            clocks.file_clock(tmp_path / "host.clock")(seconds)
            cluster.wait_until(lambda: cluster.sql("SELECT FROM clock_gaps") != gaps)
            time.sleep(2 * CONVINCING * BEAT)

        return cluster, set_clock

    return start


def look_now(cluster, job):
    """A look that failed, as in the seconds after a leap, decided nothing."""
    cluster.wait_until(lambda: not cluster.sql("SELECT FROM tasks WHERE job = %s AND holder IS NOT NULL", [job]))
    due = "UPDATE tasks SET due = catalogue_now() - interval '1 hour', attempts = 0 WHERE job = %s RETURNING job"
    assert cluster.sql(due, [job])
    undecided = "SELECT FROM tasks WHERE job = %s AND (due < catalogue_now() - interval '30 min' OR attempts > 0)"
    cluster.wait_until(lambda: not cluster.sql(undecided, [job]))


def test_work_queued_under_a_fast_clock_does_not_wait_for_the_right_one(start_with_clock, tmp_path):
    cluster, set_clock = start_with_clock({"upload.window": "5s"})
    (tmp_path / "f").write_bytes(b"physics")
    cluster.cli("upload", tmp_path / "f", "--to", "GENEVA_DISK", "--dataset", "demo:set")
    abandoned = {"did": "demo:never", "bytes": 1, "adler32": "00620062"}
    rule = {"did": "demo:set", "where": "GENEVA_TAPE", "copies": 1}

    set_clock(7200)
    with cluster.held("mover", "verifier"):
        cluster.client.post("/v1/uploads", {"store": "GENEVA_DISK", "dataset": "demo:set", "files": [abandoned]})
        cluster.client.post("/v1/rules", {"rules": [rule]})
        cluster.wait_until(lambda: cluster.sql("SELECT FROM tasks WHERE job = 'copy'"))
        set_clock(0)

    cluster.wait_until(lambda: [each.state for each in cluster.client.rules("demo:set")] == ["OK", "OK"])
    assert not cluster.sql("SELECT FROM workers WHERE seen_at > catalogue_now() + interval '1 minute'")
    cluster.check()


def test_no_lifetime_ends_while_the_only_machines_clock_has_leapt_ahead(start_with_clock):
    cluster, set_clock = start_with_clock()
    for name in ("dated", "ruled", "brief"):
        cluster.client.create_dataset(f"demo:{name}")
    cluster.cli("dataset", "lifetime", "demo:dated", "1h")
    cluster.client.add_rule("demo:ruled", where="GENEVA_DISK", lifetime="1h")
    cluster.client.add_rule("demo:ruled", sentence="one copy at GENEVA_DISK for 1 hour, one on tape forever")
    ends = "SELECT expires_at, clause_ends FROM rules r JOIN dids d ON d.id = did WHERE NOT ended AND name = 'ruled'"
    before = cluster.sql(f"{ends} ORDER BY r.id")

    set_clock(7200)
    # Its end shows that the expirer has looked.
    cluster.client.add_rule("demo:brief", where="GENEVA_DISK", lifetime="2s")
    cluster.wait_until(lambda: not list(cluster.client.rules("demo:brief")))
    assert cluster.sql(f"{ends} ORDER BY r.id") == before
    assert cluster.sql("SELECT FROM erasures WHERE stage = 'scheduled'")


def test_a_leap_ahead_gives_up_no_upload(start_with_clock):
    cluster, set_clock = start_with_clock()
    ticket = start(cluster.client, "demo:slow", b"physics", "GENEVA_DISK")
    set_clock(7200)
    look_now(cluster, "upload")
    set_clock(0)
    assert cluster.sql("SELECT state::text FROM replicas") == [{"state": "uploading"}]
    put(cluster, ticket, b"physics")
    cluster.wait_until(lambda: finish(cluster.client, ticket) == "available")


def begin_settling(cluster):
    cluster.cli("store", "set", "GENEVA_DISK", "--settling", "10min")
    put(cluster, ticket := start(cluster.client, "demo:young", b"physics", "GENEVA_DISK"), b"physics")
    cluster.wait_until(
        lambda: finish(cluster.client, ticket) and cluster.sql("SELECT FROM tasks WHERE job = 'archive'")
    )
    return ticket


def test_a_leap_ahead_confirms_no_upload_that_is_settling(start_with_clock):
    cluster, set_clock = start_with_clock()
    with cluster.held("mover"):  # A copy at a second site would confirm it.
        ticket = begin_settling(cluster)
        set_clock(7200)
        look_now(cluster, "archive")
        assert cluster.sql("SELECT FROM replicas WHERE state = 'archiving'")
        cluster.cli("store", "set", "GENEVA_DISK", "--settling", "1s")
        set_clock(0)
        cluster.wait_until(lambda: finish(cluster.client, ticket) == "available")


def test_a_slow_clock_that_is_put_right_ends_no_rule_and_confirms_no_upload(start_with_clock):
    cluster, set_clock = start_with_clock()
    set_clock(-7200)
    cluster.client.create_dataset("demo:timed")
    cluster.client.add_rule("demo:timed", where="GENEVA_DISK", lifetime="1h")
    with cluster.held("mover"):
        begin_settling(cluster)
        set_clock(0)
        look_now(cluster, "archive")
        assert cluster.sql("SELECT FROM replicas WHERE state = 'archiving'")
    assert cluster.sql(ABOUT_AN_HOUR)


def test_no_lifetime_ends_if_the_only_machine_starts_with_its_clock_ahead(start_cluster, monkeypatch, tmp_path):
    """Nothing is known of the machine's boot, so this is as after a reboot."""
    for name, value in clocks.preloaded(tmp_path, "host").items():
        monkeypatch.setenv(name, value)
    cluster = start_cluster()
    for name, lifetime in (("ruled", "1h"), ("brief", "1s")):
        cluster.client.create_dataset(f"demo:{name}")
        cluster.client.add_rule(f"demo:{name}", where="GENEVA_DISK", lifetime=lifetime)
        if name == "ruled":
            cluster.stop()
            clocks.file_clock(tmp_path / "host.clock")(7200)
            cluster.start()
    cluster.wait_until(lambda: not list(cluster.client.rules("demo:brief")))  # So the expirer has looked since.
    assert list(cluster.client.rules("demo:ruled"))


def test_a_lifetime_given_under_a_fast_clock_is_no_longer_for_it(start_with_clock):
    cluster, set_clock = start_with_clock()
    cluster.client.create_dataset("demo:brief")
    set_clock(7200)
    cluster.client.add_rule("demo:brief", where="GENEVA_DISK", lifetime="1h")
    set_clock(0)
    assert cluster.sql(ABOUT_AN_HOUR)
    [rule] = cluster.json("rule", "list", "demo:brief")
    assert (
        timedelta(minutes=50) < datetime.fromisoformat(rule["expires_at"]) - datetime.now(UTC) < timedelta(minutes=61)
    )


def test_a_deadlock_ends_although_the_clock_is_put_back_before_postgresql_looks_for_it(start_with_clock):
    cluster, set_clock = start_with_clock()
    set_clock(7200)
    ours = {"application_name": "api@test", "options": "-c deadlock_timeout=15s"}
    sessions = [psycopg.connect(cluster.database_url, **ours) for _ in range(2)]
    take = "SELECT pg_advisory_xact_lock(999, %s)"
    for number, session in enumerate(sessions):
        session.execute(take, [number])
    with ThreadPoolExecutor() as threads:
        waits = [threads.submit(session.execute, take, [1 - number]) for number, session in enumerate(sessions)]
        cluster.wait_until(lambda: len(cluster.sql("SELECT FROM pg_locks WHERE classid = 999 AND NOT granted")) == 2)
        set_clock(0)
        stuck = wait(waits, 45).not_done
        cluster.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'api@test'")
    for session in sessions:
        session.close()
    assert not stuck
