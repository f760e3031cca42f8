"""The usual way to archive WAL, to compare with. Run it with PYTHONPATH=."""

import tempfile
import time
from pathlib import Path

import psycopg

from kestrel.launcher.archive.folder import zstd
from kestrel.launcher.planning.plan import Plan
from tests.support.backups import write_wal
from tests.support.cluster import Cluster

POSITION = "SELECT (pg_current_wal_lsn() - '0/0')::bigint AS at"
ON_DISK = "SELECT sum(size) AS bytes FROM pg_ls_waldir()"

for way in ("archive_command", "backup.to"):
    with tempfile.TemporaryDirectory() as name:
        (folder := Path(name, "backup")).mkdir()
        settings = {"backup.to": folder, "catalogue.kept_wal": "256MiB"} if way == "backup.to" else {}
        with Cluster(f"{name}/cluster", settings, grid="[stores.A]") as cluster:
            url = Plan.load(cluster.directory).catalogue.admin_url(cluster.directory)
            if way == "archive_command":
                with psycopg.connect(url, autocommit=True) as admin:
                    admin.execute("ALTER SYSTEM SET archive_mode = on")
                    admin.execute("ALTER SYSTEM SET archive_timeout = '30s'")
                    admin.execute(f"ALTER SYSTEM SET archive_command = '{zstd()} -q -1 %p -o {folder}/%f.zst'")
                cluster.stop()
                cluster.start()
                write_wal(cluster, 1)  # After a start, archive_timeout does nothing until a checkpoint.
            start, lags, deadline = cluster.sql(POSITION)[0]["at"], [], time.monotonic() + 120
            while time.monotonic() < deadline:
                written = [file.stat().st_mtime for file in folder.rglob("cut.json" if settings else "*.zst")]
                lags += [time.time() - max(written)] if written else []
                time.sleep(0.1)
            idle = cluster.sql(POSITION)[0]["at"] - start
            folder.rename(f"{name}/away")
            folder.touch()
            for _ in range(4):
                write_wal(cluster, 32)
            kept = cluster.sql(ON_DISK)[0]["bytes"]
            print(f"{way}: up to {max(lags):.1f} s between saves; idle WAL {idle / 120e3:.0f} kB/s; ", end="")
            print(f"{kept / 2**20:.0f} MiB on the disk after 2 GiB with a broken folder")
