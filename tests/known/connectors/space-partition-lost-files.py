"""At one real XRootD with `oss.space`, a data partition that loses its mount makes its sound files lost, and they
can be written off."""

import time

from common import CONTROL, ROOT, identity, run, say, started, states, upload, within

from kestrel.launcher.ports import free_ports
from tests.support import xrootd


def main():
    with started("[stores.HOME]\n" + ROOT) as (cluster, folder):
        [port], site = free_ports(1), folder / "XRD"
        url, disk = f"https://127.0.0.1:{port}/data/", site / "disk1"
        disk.mkdir(parents=True)
        xrootd._configure(site, port, url, cluster.url, identity(cluster, folder / "id"), f"oss.space public {disk}\n")
        with xrootd._running("xrootd", site, port):
            cluster.cli("store", "add", "XRD", "--url", url, "--kind", "xrootd")
            cluster.cli("store", "set", "XRD", "--settling", "2s")
            assert within(90, lambda: list((site / "root/data").glob(".kestrel-*")))
            upload(cluster, folder, "sole", "XRD", [1000] * 2)
            upload(cluster, folder, "spare", "HOME", [1000] * 2)
            rule = cluster.client.add_rule("demo:spare", where="XRD")
            assert cluster.client.wait(rule.id, timeout=60).state == "OK"

            def on_disk():
                return len([path for path in disk.rglob("*") if path.is_file() and path.stat().st_size == 1000])

            assert within(90, lambda: on_disk() == 4)  # Once the clients' own paths have gone.
            if not CONTROL:  # What is left is the bare mount point.
                disk.rename(site / "unmounted")
                disk.mkdir()
            cluster.client.remove_rule(rule.id)
            say(cluster.cli("download", "demo:sole", "--to", folder / "out", check=False).stderr)
            time.sleep(15)
            say(lost := states(cluster, "demo:sole"), cluster.cli("audit", "lost").stdout)
            done = cluster.cli("audit", "write-off", "demo:sole-0", "--yes", check=False)
            say("write-off:", done.returncode, done.stdout, done.stderr)
            time.sleep(10)
            if not CONTROL:
                disk.rmdir()
                (site / "unmounted").rename(disk)
            time.sleep(20)
            say("With the mount back:", states(cluster, "demo:sole"), f"{on_disk()} files on the partition")
            say(
                "XRD lists",
                cluster.client.store("XRD")["files"],
                [p.name for p in (site / "root/data").glob("demo/*/*")],
            )
            return not all(lost.values())


run(main)
