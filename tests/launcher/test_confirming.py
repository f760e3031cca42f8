"""Which receiver of a real server's WAL confirms its commits. Patroni and etcd are stood in for, to force races."""

import os
import signal
import subprocess
from collections import Counter
from contextlib import ExitStack, contextmanager, suppress
from types import SimpleNamespace

import psycopg
import pytest
from patroni.postgresql.config import ConfigWriter

from kestrel.launcher.ha import naming
from kestrel.launcher.ha.naming import SETTING, Interrupted, Naming
from kestrel.launcher.processes import binaries, roster
from tests.support.cluster import wait_until
from tests.support.database import running_server

OWN, OLD, NEW = "catalogue-1", "catalogue-2", "catalogue-3"
SENDER = "SELECT FROM pg_stat_replication WHERE application_name = %s"
WRITE = "SELECT pg_logical_emit_message(true, '', '')"


class Etcd:
    def __init__(self):
        self.version, self.before_write = 0, lambda standby: None
        self._client, self.client_path, self.counts_stand_at = self, "/service/kestrel/".__add__, {}
        self.starts = Counter(dict.fromkeys((OWN, OLD, NEW), 1))
        self.put(OWN, None)

    def get_cluster(self, path):
        said = dict.fromkeys((OWN, OLD, NEW), self.version) | self.counts_stand_at
        keys = [{"key": self.client_path(f"counted/{name}"), "value": value} for name, value in said.items()]
        return keys + [{"key": self.client_path(f"starts/{n}"), "mod_revision": at} for n, at in self.starts.items()]

    def put(self, leader, standby):
        self.version += 1
        self.sync = SimpleNamespace(version=self.version, leader_matches=leader.__eq__, sync_standby=standby)
        return self.sync

    def write_sync_state(self, leader, standbys, quorum, version):
        self.before_write(standby := standbys and standbys[0])
        return self.put(leader, standby) if version == self.version else None

    def name_standby(self, leader, standby, version, start):
        self.before_write(standby)
        return self.put(leader, standby) if (version, start) == (self.version, self.starts[standby]) else None


class Primary:
    """It has what `Naming` uses of Patroni's objects."""

    name, listed = OWN, 2**60

    def __init__(self, server, stack):
        self._url, self._stack, self.data_dir = server.url(), stack, server.data
        self.state_handler = self.config = self.cluster = self
        self.dcs, self.members, self.statuses, self._receivers = Etcd(), [], {}, {}
        self.db, self._server_parameters = self._connect(), {SETTING: "nobody"}
        self.db.execute("SET synchronous_commit = local")
        self.naming = Naming(self, 0.1)
        self.round()

    def query(self, statement, *values, retry):
        return self.db.execute(statement, values or None).fetchall()

    def write_postgresql_conf(self):
        with (self.data_dir / "postgresql.conf").open("a") as conf:
            conf.write(f"{SETTING} = '{self._server_parameters[SETTING]}'\n")

    def reload(self):
        return self.db.execute("SELECT pg_reload_conf()")

    def get_member(self, name, fallback_to_leader):
        return name in self.statuses and SimpleNamespace(
            is_running=True, api_url=name, data={"timeline": 1}, replay_lsn=self.listed, receive_lsn=None
        )

    def fetch_node_status(self, member):
        return SimpleNamespace(data=self.statuses[member.api_url])

    def round(self):
        """Returns the name in etcd."""
        self.sync = self.dcs.sync
        with suppress(Interrupted):
            self.naming.round()
        return self.dcs.sync.sync_standby

    def settle_on(self, name):
        wait_until(lambda: self.round() == name and self.setting() == f'"{name}"')

    def setting(self):
        return self.db.execute(f"SHOW {SETTING}").fetchone()[0]

    def follow(self, name):
        (folder := self.data_dir.parent / f"wal-of-{name}").mkdir()
        self.db.execute("SELECT pg_create_physical_replication_slot(%s, true)", [slot := name.replace("-", "_")])
        url = psycopg.conninfo.make_conninfo(self._url, application_name=name, options="-c wal_sender_timeout=0")
        argv = [binaries.program("pg_receivewal"), "--synchronous", "-S", slot, "-D", folder, "-d", url]
        self._receivers[name] = receiver = subprocess.Popen(argv)
        self._stack.callback(receiver.wait)
        self._stack.callback(receiver.kill)
        self.feed(name)

    def lose(self, name):
        self._receivers[name].kill()
        wait_until(lambda: not self.db.execute(SENDER, [name]).rowcount)

    @contextmanager
    def paused(self, name):
        (receiver := self._receivers[name]).send_signal(signal.SIGSTOP)
        os.waitpid(receiver.pid, os.WUNTRACED)
        yield
        receiver.send_signal(signal.SIGCONT)

    def feed(self, name):
        [(position,)] = self.db.execute(WRITE)
        wait_until(lambda: self.db.execute(f"{SENDER} AND flush_lsn > %s", [name, position]).rowcount)

    def is_enough(self, name):
        """Whether a commit is acknowledged once that receiver has it."""
        (writer := self._connect()).execute("SET synchronous_commit = on")
        writer.pgconn.send_query(WRITE.encode())
        waits = "SELECT FROM pg_stat_activity WHERE pid = %s AND wait_event = 'SyncRep'"

        def is_answered():
            writer.pgconn.consume_input()
            return not writer.pgconn.is_busy()

        for _ in range(4):  # A sender has released what it may before it reads the next reply.
            self.feed(name)
            wait_until(lambda: is_answered() or self.db.execute(waits, [writer.info.backend_pid]).rowcount)
        return is_answered()

    def _connect(self):
        self._stack.callback((connection := psycopg.connect(self._url, autocommit=True)).close)
        return connection


@pytest.fixture
def primary(tmp_path):
    with running_server(tmp_path) as server, ExitStack() as stack:
        (primary := Primary(server, stack)).follow(OLD)
        primary.settle_on(OLD)
        yield primary


def is_lost(standby):
    raise Interrupted


def begin_to_move(primary):
    """Up to the request to etcd, which stays on its way."""
    asked, primary.naming = [], Naming(primary, 60)  # Or a starved receiver would make it call the move off.
    primary.follow(NEW)
    primary.members = [SimpleNamespace(name=NEW, is_running=True, nosync=False)]
    primary.dcs.before_write = lambda standby: is_lost(asked.append(standby))
    wait_until(lambda: primary.round() and asked == [NEW])


def test_a_follower_that_is_no_catalogue_node_is_never_named(primary):
    primary.follow("the_sites_own")
    primary.lose(OLD)
    for _ in range(3):
        primary.feed("the_sites_own")
        assert primary.round() in (OLD, None)


def test_a_silent_standby_is_replaced_with_no_moment_in_which_none_is_named(primary):
    primary.follow(NEW)
    primary.dcs.before_write = (names := []).append
    with primary.paused(OLD):
        assert not primary.is_enough(NEW)
        primary.settle_on(NEW)
        assert primary.is_enough(NEW) and set(names) == {NEW}


def test_a_new_name_confirms_nothing_until_two_counts_have_passed_it(primary, monkeypatch):
    monkeypatch.setattr(naming, "_TO_BE_COUNTED", 0)
    primary.follow(NEW)
    primary.dcs.counts_stand_at = dict.fromkeys((OLD, NEW), primary.dcs.version)
    with primary.paused(OLD):
        wait_until(lambda: (primary.feed(NEW), primary.round())[1] == NEW)
        primary.round()
        assert not primary.is_enough(NEW)
        del primary.dcs.counts_stand_at[NEW]
        primary.settle_on(NEW)
        assert primary.is_enough(NEW)


@pytest.mark.parametrize(("silent", "other"), [(OLD, NEW), (NEW, OLD)])
def test_while_etcd_may_name_either_neither_confirms_alone(primary, silent, other):
    begin_to_move(primary)
    with primary.paused(silent):
        assert not primary.is_enough(other)
    wait_until(lambda: primary.is_enough(other), what="the two together confirm")


def test_a_move_is_called_off_only_once_its_request_can_no_longer_arrive(primary):
    begin_to_move(primary)
    version, primary.members = primary.dcs.version, []
    primary.naming = Naming(primary, 5)  # Not even by a Patroni that knows nothing of it.
    primary.round()
    with primary.paused(NEW):
        assert not primary.is_enough(OLD)
        primary.dcs.before_write = lambda standby: None
        primary.settle_on(OLD)
        assert primary.is_enough(OLD) and primary.dcs.version > version


def test_a_standby_that_lacks_an_acknowledged_commit_is_not_named(primary):
    primary.follow(NEW)
    with primary.paused(NEW):
        assert primary.is_enough(OLD)
        primary.lose(OLD)
        assert NEW not in [primary.round() for _ in range(5)]
    primary.settle_on(NEW)


def test_a_standby_that_starts_again_while_it_is_being_named_must_first_confirm_anew(primary):
    """Its disk may have stepped back, and its earlier sender is still listed."""

    def starts_again(standby):
        stack.enter_context(primary.paused(NEW))
        primary.dcs.starts[standby] += 1
        primary.dcs.before_write = lambda standby: None

    with ExitStack() as stack:
        begin_to_move(primary)
        primary.dcs.before_write = starts_again
        wait_until(lambda: primary.round() and primary.dcs.starts[NEW] > 1)
        assert {primary.round() for _ in range(5)} == {OLD}
    primary.settle_on(NEW)


def test_no_name_moves_before_the_server_has_taken_the_setting(primary):
    primary.follow(NEW)
    primary.members = [SimpleNamespace(name=NEW, is_running=True, nosync=False)]
    (postmaster := roster.find_postmaster(primary.data_dir)).suspend()
    primary.reload = lambda: not os.kill(primary.db.info.backend_pid, signal.SIGHUP)  # It has told only this child.
    try:
        assert primary.round() == OLD
    finally:
        postmaster.resume()


def test_a_name_moves_while_the_server_is_slow_to_take_connections(primary):
    """As when hundreds of processes find a new primary at once, and try again for as long as it has no standby."""
    primary.follow(NEW)
    primary.members = [SimpleNamespace(name=NEW, is_running=True, nosync=False)]
    primary.db.execute("ALTER SYSTEM SET pre_auth_delay = 10")
    try:
        primary.settle_on(NEW)
    finally:
        primary.db.execute("ALTER SYSTEM RESET pre_auth_delay")
        primary.reload()


def test_a_primary_whose_standby_has_taken_over_gets_nothing_confirmed_by_the_third(primary):
    primary.follow(NEW)
    with primary.paused(OLD):
        primary.dcs.put(OLD, None)
        primary.feed(NEW)
        with pytest.raises(Interrupted):
            wait_until(lambda: not primary.naming.glance())
        assert not primary.is_enough(NEW)


def test_a_standby_loses_its_name_if_an_operator_lets_commits_pass_it(primary):
    primary.db.execute(f"ALTER SYSTEM SET {SETTING} = ''")
    primary.reload()
    wait_until(lambda: not primary.round())
    assert not any(primary.round() for _ in range(3))


def test_a_standby_that_is_not_fed_is_named_only_with_all_that_it_confirmed(primary, monkeypatch):
    def says(timeline, position):
        primary.statuses[OLD] = {"timeline": timeline, "xlog": {"replayed_location": position}}
        return primary.round()

    monkeypatch.setattr(naming, "_MOURNING", 0)
    assert primary.is_enough(OLD)
    primary.lose(OLD)
    [(confirmed,)] = primary.db.execute("SELECT (restart_lsn - '0/0')::bigint FROM pg_replication_slots")
    primary.db.execute(WRITE)
    wait_until(lambda: not primary.round())
    assert [says(1, confirmed - 1), says(2, confirmed), says(1, confirmed), says(1, confirmed)] == [
        None,
        None,
        OLD,
        OLD,
    ]


def cut_inside_a_record(primary):
    """Returns how far the standby can replay."""
    primary.lose(OLD)
    primary.db.execute(WRITE)
    ends = "SELECT (pg_logical_emit_message(false, '', repeat('x', %s), true) - '0/0')::bigint"
    [(end,)] = primary.db.execute(ends, [100_000])
    cut, query = end - end % 8192 - 8192, primary.query
    primary.query = lambda statement, *values, retry: (
        [(cut,)] if statement == naming._SLOT else query(statement, *values, retry=retry)
    )
    primary.db.execute("CREATE EXTENSION pg_walinspect")
    [(whole,)] = primary.db.execute(
        """SELECT (max(end_lsn) - '0/0')::bigint FROM pg_replication_slots,
        pg_get_wal_records_info(restart_lsn, '0/0'::pg_lsn + %s) WHERE end_lsn - '0/0' <= %s""",
        [end, cut],
    )
    return whole


@pytest.mark.parametrize("restarted", [False, True])
def test_a_running_standby_keeps_its_name_although_its_wal_ends_inside_a_record(primary, monkeypatch, restarted):
    monkeypatch.setattr(naming, "_MOURNING", 0)
    primary.listed, primary.statuses[OLD] = cut_inside_a_record(primary), {}
    if restarted:
        primary.naming = Naming(primary, 0.1)
    assert [primary.round() for _ in range(3)] == [OLD] * 3


def test_a_standby_that_returns_is_named_again_by_a_patroni_that_was_restarted(primary, monkeypatch):
    monkeypatch.setattr(naming, "_MOURNING", 0)
    whole = cut_inside_a_record(primary)
    wait_until(lambda: not primary.round())
    primary.naming = Naming(primary, 0.1)
    for position, named in (whole - 1, None), (whole, OLD):
        primary.statuses[OLD] = {"timeline": 1, "xlog": {"replayed_location": position}}
        assert primary.round() == named


def test_patroni_never_leaves_the_settings_half_written(tmp_path):
    """A checkpointer that read them then, late for the reload before, would release every waiting commit."""
    (conf := tmp_path / "postgresql.conf").write_text("old\n")
    with ConfigWriter(str(conf)) as writer:
        writer.writeline("new")
        assert conf.read_text() == "old\n"
    assert conf.read_text().endswith("new\n")
