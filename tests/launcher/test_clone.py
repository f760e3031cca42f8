import signal
import subprocess
import sys
from contextlib import closing

import psutil
import psycopg
import pytest

from kestrel.launcher import data_folder, roster
from kestrel.launcher.ha import clone, patroni
from kestrel.launcher.ha.copying import copies_into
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
    (data := tmp_path / "node" / "postgres").parent.mkdir()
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
