import shutil
import signal
import subprocess
import sys
from contextlib import closing
from types import SimpleNamespace

import psutil
import psycopg
import pytest

from kestrel.launcher.database import data_folder
from kestrel.launcher.ha import clone, half_rewound, patroni
from kestrel.launcher.ha.copying import copies_into
from kestrel.launcher.processes import binaries, roster, unprivileged
from tests.support.cluster import wait_until
from tests.support.database import running_server

AS_PATRONI = ["-X", "stream", "--checkpoint=fast"]
SLOWLY = ["--max-rate=32k", "--status-interval=1"]
STREAM = "SELECT FROM pg_stat_replication WHERE state = 'streaming' AND write_lsn >= %s::pg_lsn"
WAITING = "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


def test_a_clone_under_way_confirms_no_commit(tmp_path):
    """While it has no standby, Patroni lets any receiver of WAL confirm. Half a clone could never take over."""
    with (
        running_server(tmp_path) as server,
        psycopg.connect(server.url(), autocommit=True) as db,
        closing(psycopg.connect(server.url(), autocommit=True)) as writer,
    ):
        db.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
        db.execute("SELECT pg_reload_conf()")
        target = [f"--pgdata={tmp_path / 'clone'}", f"--dbname={server.url()}"]
        copier = subprocess.Popen([*patroni.clone_command(), *target, *AS_PATRONI, *SLOWLY])
        try:
            wait_until(lambda: db.execute(STREAM, ["0/1"]).rowcount)
            writer.pgconn.send_query(b"CREATE TABLE written ()")
            wait_until(lambda: db.execute(WAITING).rowcount)
            for _ in range(2):  # It reports whole segments. By the second report, the first has had its effect.
                db.execute("SELECT pg_logical_emit_message(false, '', '')")
                [(end,)] = db.execute("SELECT pg_switch_wal()::text")
                wait_until(lambda end=end: db.execute(STREAM, [end]).rowcount)
            assert db.execute(WAITING).rowcount == 1
        finally:
            copier.terminate()
            copier.wait()


@pytest.mark.parametrize("killed", ["Patroni", "the script"])
def test_a_clone_is_the_data_folder_only_when_it_is_whole_and_one_left_behind_harms_no_other(tmp_path, killed):
    (data := tmp_path / "catalogue-1" / "postgres").parent.mkdir()
    with running_server(tmp_path) as server:
        script = [sys.executable, "-m", clone.__name__, *patroni.clone_command(), f"--pgdata={data}", *AS_PATRONI]
        script.append(f"--dbname={server.url()}")
        parent = psutil.Popen(["sh", "-c", '"$@"; true', "sh", *script, *SLOWLY])
        try:
            wait_until(lambda: list(data.parent.glob("*/backup_label")))
            assert not data.exists()
            copies = wait_until(lambda: len(found := copies_into(data)) == 2 and found)
            assert {copy.source for copy in copies} == {("127.0.0.1", server.port)}
            [runner] = parent.children()
            [copier] = runner.children()
            copier.send_signal(signal.SIGSTOP)
            if killed == "the script":
                runner.kill()
        finally:
            roster.kill(parent)
            parent.wait()
        assert roster.wait_until_gone([copier], 30) and not data.exists()
        subprocess.run(script, check=True)
        assert list(data.parent.iterdir()) == [data]
        assert data_folder.control(data).system == data_folder.control(server.data).system
    assert roster.wait_until_gone([copy.process for copy in copies], 30)


def clone_from(server, data):
    data.parent.mkdir(exist_ok=True)
    assert clone.clone([*patroni.clone_command(), f"--pgdata={data}", *AS_PATRONI, f"--dbname={server.url()}"]) == 0


def test_a_tablespaces_folder_that_is_in_use_is_left_alone_and_stops_no_clone(tmp_path):
    (space := tmp_path / "a=space").mkdir()
    unprivileged.hand_over(space)
    with running_server(tmp_path) as server, psycopg.connect(server.url(), autocommit=True) as db:
        db.execute(f"CREATE TABLESPACE fast LOCATION '{space}'")
        db.execute("CREATE TABLE kept TABLESPACE fast AS SELECT 1")
        [(file,)] = db.execute("SELECT pg_relation_filepath('kept')")
        for _ in range(3):
            clone_from(server, data := tmp_path / "catalogue-1" / "postgres")
            aside = half_rewound.set_aside(data)
            assert (aside / file).exists() and not (aside / file).samefile(server.data / file)
        assert len(list(space.iterdir())) == 2  # The server's, and that of the last disk that was set aside.


def test_a_disk_that_was_set_aside_makes_room_only_if_it_must_and_two_nodes_hold_all(tmp_path, monkeypatch):
    (aside := (data := tmp_path / "catalogue-1" / "postgres").with_suffix(".old")).mkdir(parents=True)

    def is_kept(free):
        monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free))
        clone_from(server, data)
        shutil.rmtree(data)
        return aside.exists()

    with running_server(tmp_path) as server, psycopg.connect(server.url(), autocommit=True) as db:
        db.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
        db.execute("ALTER SYSTEM SET wal_keep_size = '1GB'")  # For the standby.
        db.execute("SELECT pg_reload_conf()")
        assert is_kept(free=0)
        (wal := tmp_path / "wal").mkdir()
        standby = subprocess.Popen([binaries.program("pg_receivewal"), "--synchronous", "-D", wal, "-d", server.url()])
        try:
            wait_until(lambda: db.execute("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'").rowcount)
            assert is_kept(free=2**40) and not is_kept(free=0)
        finally:
            standby.kill()
            standby.wait()


@pytest.mark.parametrize("name", ["pg", "postgres"])
def test_the_neighbours_of_a_folder_that_is_linked_to_are_left_alone(tmp_path, name):
    data = tmp_path / "larger" / name
    theirs = [data.with_name(each) / "kept" for each in (f"{name}.old", f"{name}.new-year", "wal.kept", "since")]
    for file in theirs:
        file.parent.mkdir(parents=True)
        file.touch()
    with running_server(tmp_path) as server:
        for _ in range(2):
            clone_from(server, data)
            aside = half_rewound.set_aside(data)
    assert all(file.exists() for file in theirs)
    assert set(data.parent.iterdir()) == {aside, *(file.parent for file in theirs)}
    assert not any(data_folder.beside(data, each).exists() for each in ("wal.kept", "since"))
