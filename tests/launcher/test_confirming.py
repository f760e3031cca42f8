"""Which receiver of a real server's WAL may confirm its commits. Patroni's objects are stood in for."""

import os
import signal
import subprocess
from contextlib import ExitStack
from types import SimpleNamespace

import patroni.postgresql  # noqa: F401  Patroni's modules cannot be imported in just any order.
import psycopg
import pytest

from kestrel.launcher import binaries
from kestrel.launcher.ha import confirming
from tests.support.cluster import wait_until
from tests.support.database import running_server

SETTING = "synchronous_standby_names"
FLUSHED = "SELECT FROM pg_stat_replication WHERE application_name = %s AND flush_lsn IS NOT NULL"


@pytest.fixture
def primary(tmp_path, monkeypatch):
    monkeypatch.setattr(confirming, "_name", lambda config, names: config._server_parameters.update({SETTING: names}))
    monkeypatch.setattr(confirming, "_watch", lambda ha, timeout: True)
    with running_server(tmp_path) as real, psycopg.connect(real.url(), autocommit=True) as db, ExitStack() as stack:

        def follow(name):
            (folder := tmp_path / name).mkdir()
            url = psycopg.conninfo.make_conninfo(real.url(), application_name=name)
            receiver = subprocess.Popen([binaries.program("pg_receivewal"), "--synchronous", "-D", folder, "-d", url])
            stack.callback(receiver.wait)
            stack.callback(receiver.kill)
            wait_until(lambda: db.execute(FLUSHED, [name]).rowcount)
            return receiver

        def between_rounds():
            confirming._watch_for_a_follower(SimpleNamespace(state_handler=server, is_leader=lambda: True), 30)
            return server.config._server_parameters[SETTING]

        server = SimpleNamespace(state="running", role="primary", follow=follow, between_rounds=between_rounds)
        server.query = lambda statement, *values, retry=True: db.execute(statement, values or None).fetchall()
        server.config = SimpleNamespace(_postgresql=server, _server_parameters={SETTING: "nobody"})
        yield server


def test_a_follower_that_is_no_catalogue_node_is_never_named(primary):
    primary.follow("the_sites_own")
    confirming._name_some_follower(primary.config, "*")
    assert primary.between_rounds() == "nobody"
    primary.follow("catalogue-3")
    assert primary.between_rounds() == '"catalogue-3"'


def test_no_follower_is_named_until_patroni_has_taken_the_last_ones_name_out_of_etcd(primary):
    """So it is when Patroni starts beside a server that does not answer yet, and does not learn its setting."""
    primary.follow("catalogue-3")
    assert primary.between_rounds() == "nobody"
    confirming._name_some_follower(primary.config, "*")
    confirming._name_some_follower(primary.config, '"catalogue-2"')
    primary.config._server_parameters[SETTING] = "nobody"
    assert primary.between_rounds() == "nobody"


def test_a_standby_keeps_its_name_until_the_other_has_been_heard_from(primary, monkeypatch):
    """One that was cut off a little later is still listed."""

    def gives_up_the_name():
        monkeypatch.setattr(confirming, "_choose", (chosen := []).append)
        confirming._choose_unless_just_left_alone(ha)
        return bool(chosen)

    spare = primary.follow("catalogue-3")
    [(pid,)] = primary.query("SELECT pid FROM pg_stat_replication")
    primary.name, primary.pg_stat_replication = "catalogue-1", lambda: [{"pid": pid, "sync_state": "async"}]
    sync = SimpleNamespace(leader_matches="catalogue-1".__eq__, voters=["catalogue-2"])
    ha = SimpleNamespace(state_handler=primary, cluster=SimpleNamespace(sync=sync))
    spare.send_signal(signal.SIGSTOP)
    os.waitpid(spare.pid, os.WUNTRACED)
    wait_until(lambda: not gives_up_the_name(), 10)  # A last reply may be on its way.
    spare.send_signal(signal.SIGCONT)
    wait_until(gives_up_the_name)


def test_a_synchronous_standby_that_lags_loses_its_precedence(monkeypatch, tmp_path):
    def states(now, named, other):
        rows = [
            {"pid": 1, "application_name": "n1", "sync_state": "sync", "flush_lsn": named},
            {"pid": 2, "application_name": "n2", "sync_state": "async", "flush_lsn": other},
        ]
        monkeypatch.setattr(confirming, "_standbys", lambda server: rows)
        monkeypatch.setattr(confirming, "time", SimpleNamespace(monotonic=lambda: now))
        server = SimpleNamespace(query=lambda _: [(1, ""), (2, "")], data_dir=tmp_path / "postgres")
        return confirming._only_followers(server)[0]["sync_state"]

    busy = [states(second, (second + 1) << 30, (second + 3) << 30) for second in range(20)]
    assert set(busy) == {"sync"}, "gigabytes behind, but only by two seconds"
    slow = [states(second, (30 << 30) + second, 31 << 30) for second in range(20, 27)]
    assert slow == ["sync"] * 5 + ["async"] * 2
    assert states(1000, 5, 40 << 30) == "sync", "the looks of long ago do not count"
