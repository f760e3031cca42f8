"""A clone whose replay stalls for 60 s, while the primary drops the WAL that follows it. Is it cloned a second time?

python journal/continuous-backup/slow_clone.py       # with PYTHONPATH=.
"""

import subprocess
import tempfile
import time
from contextlib import suppress

import psutil

from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.roster import find_postmaster
from tests.support.backups import wait_until_backed_up, write_wal
from tests.support.cluster import Cluster, wait_until
from tests.support.nodes import Nodes


def replaying(data):
    with suppress(psutil.Error, AttributeError):
        return next((p for p in find_postmaster(data).children() if "recovering" in " ".join(p.cmdline())), None)


with tempfile.TemporaryDirectory() as folder:
    settings = {"backup.to": f"{folder}/backup", "catalogue.kept_wal": "512MiB"}
    with Cluster(f"{folder}/cluster", settings, grid="[stores.A]", ha=True) as cluster:
        nodes = Nodes(cluster)
        primary, _, spare = nodes.settle()
        node = Plan.load(cluster.directory).catalogue.node(cluster.directory, primary)
        data = cluster.directory.postgres_data(spare)
        with nodes.down(spare):
            data.rename(data.with_name("before"))
            argv = [node.file("clone"), "-d", node.admin_url(node.address), "-D", data, "-cfast", "--max-rate=2M"]
            with subprocess.Popen(argv):
                wait_until((data / "backup_label").exists)
                cluster.sql("CREATE TABLE filler AS SELECT generate_series(1, 3000000)")
        clones = cluster.log(f"{spare}-patroni").count("replica has been created")
        (startup := wait_until(lambda: replaying(data), every=0.005)).suspend()
        began = time.monotonic()
        for _ in range(5):
            write_wal(cluster, 10)
            wait_until_backed_up(cluster)
        time.sleep(max(0, began + 60 - time.monotonic()))
        with suppress(psutil.Error):
            startup.resume()
        began = time.monotonic()
        nodes.settle()
        print(f"In step {time.monotonic() - began:.0f} s after the stall.")
        print("Cloned again:", cluster.log(f"{spare}-patroni").count("replica has been created") - clones)
        print(cluster.log(f"{spare}-watchdog"), cluster.log("backup"))
