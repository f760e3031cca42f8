"""A site's new door is added as NEW while its old one, OLD, is down. Files are uploaded to NEW. Then OLD returns.

In the control NEW has a folder of its own.
"""

import time

from lab import CONTROL, GRID, Cluster, files_in, holds_within, run, say, second_door


def main(folder):
    with Cluster(
        folder / "cluster", {"standin.stores_per_process": 1}, grid="stores.OLD = {}\nstores.DOOR = {}" + GRID
    ) as cluster:
        url = second_door(cluster, "DOOR", folder / "own" if CONTROL else cluster.directory.store_root("OLD"))
        try:
            return play(cluster, folder, url)
        finally:
            cluster.directory.store_root("DOOR").unlink()


def play(cluster, folder, url):
    def readable():
        return cluster.client.get("/rses/NEW")["availability_read"]

    assert cluster.client.upload(files_in(folder / "old", 1, prefix="old"), to="OLD", dataset="demo:old").sent
    with cluster.faulty("OLD", "down"):
        cluster.cli("store", "add", "NEW", "--url", url, "--kind", "standin")
        cluster.cli("store", "set", "NEW", "--settling", "0s")  # Else the guard copies stay for ten minutes.
        cluster.cli("store", "test", "NEW")
        assert (
            say(cluster, "upload", files_in(folder / "new", 2), "--to", "NEW", "--dataset", "demo:new").returncode == 0
        )
        time.sleep(5)
    print("Kestrel has switched NEW off:", holds_within(lambda: not readable(), 90))
    say(cluster, "download", "demo:new", "--to", folder / "first")
    say(cluster, "rule", "list", "demo:new")
    say(cluster, "status")

    # What the runbook and the status suggest.
    say(cluster, "store", "set", "NEW", "--read", "--delete")
    time.sleep(10)
    print("NEW is readable 10 s later:", readable())
    say(cluster, "store", "drain", "NEW", "--to", "HOME", "--move-rules")
    time.sleep(45)
    say(cluster, "store", "drain", "NEW", "--status")
    return say(cluster, "download", "demo:new", "--to", folder / "second").returncode != 0


run(main)
