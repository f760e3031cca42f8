import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest

from kestrel.launcher.roster import Roster
from tests.support.cluster import Cluster
from tests.support.probe import Probe
from tests.support.traffic import GRID

PRIVATELY = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c"]
MOUNT = 'mount -t tmpfs -o size=200m none "$0"'


@pytest.mark.slow
def test_a_full_catalogue_disk_loses_nothing_and_work_resumes_when_there_is_room(tmp_path):
    cluster = Cluster(tmp_path)
    (disk := tmp_path / "catalogue").mkdir()
    if subprocess.run(["env", *PRIVATELY, MOUNT, disk], capture_output=True).returncode:
        pytest.skip("a small disk needs user namespaces")
    (tmp_path / "grid.toml").write_text(GRID)
    up = ["up", "--detach", f"--dir={tmp_path}", f"--grid={tmp_path}/grid.toml", f"--until-exit-of={os.getpid()}"]
    subprocess.run([*PRIVATELY, f'{MOUNT} && exec "$@"', disk, sys.executable, "-m", "kestrel", *up], check=True)
    try:
        filler = Path(f"/proc/{Roster.load(cluster.directory).supervisor.pid}/root{disk}/filler")
        with Probe(cluster.database_url, pause=0, row_bytes=1500) as probe:
            with suppress(OSError), filler.open("wb", buffering=0) as file:
                while True:
                    file.write(bytes(2**16))
            cluster.wait_until(lambda: "No space left on device" in cluster.log("catalogue"))
            with suppress(psycopg.OperationalError):  # The worst case: the next WAL file cannot be made.
                cluster.sql("SELECT pg_logical_emit_message(true, '', repeat('x', 64 * 1024 * 1024))")
            cluster.wait_until(lambda: "PANIC" in cluster.log("catalogue"))
            filler.unlink()
            probe.wait_for_writes()
        assert not probe.lost() and not probe.stale_reads
        cluster.check()
    finally:
        cluster.stop()
