import subprocess
from contextlib import closing

import psycopg

from kestrel.launcher.ha import patroni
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
        clone = subprocess.Popen([*patroni.clone_command(), *target, *AS_PATRONI, *SLOWLY])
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
            clone.terminate()
            clone.wait()
