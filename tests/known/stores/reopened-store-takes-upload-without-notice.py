"""A is switched off for maintenance when the backup is taken. The restored cluster switches it on, and confirms an upload.

It leaves no notice, so the old cluster deletes the file as dark. With --control A is open in the backup.
The two clusters take turns, to spare the machine. The audit's days are seconds here.
"""

import itertools
import os
import time

from losslab import CONTROL, cluster_in, listed, local_file, over_the_stores_of, run, stores_with, told, upload, within

QUICK = {"audit.grace": "2s", "deletion.token_life": "3s"}


def main(folder):
    data, numbers = os.urandom(10_000), itertools.count()
    with cluster_in(folder, settings=QUICK, name="old") as old:
        assert upload(old, "early", b"early")
        old.cli("rule", "add", "demo:raw", "--where", "B", "--wait")
        if not CONTROL:
            old.cli("store", "set", "A", "--no-write", "--no-delete")
        old.cli("backup", folder / "backup")
        old.cli("store", "set", "A", "--write", "--delete")
        old.stop()
        with cluster_in(folder, settings=QUICK, name="new") as new:
            told(over_the_stores_of(old, new), "restore", folder / "backup", "--yes", check=True)
            told(new, "recover")
            new.cli("store", "set", "A", "--write", "--delete")
            if not upload(new, "precious", data):
                return False
            time.sleep(6)
            print(
                "notices:", [one.name for store in "AB" for one in old.directory.store_root(store).glob("*-replaced")]
            )
            new.stop()
            old.start()

            def old_cluster_has_decided():
                """A job that still has the old address writes there, and the weekly audit goes on."""
                job = local_file(folder / f"job{next(numbers)}", os.urandom(100))
                old.cli("upload", job, "--to", "A", "--dataset", "demo:raw", "--timeout", "5s", check=False)
                time.sleep(3)
                for store in "AB":
                    old.cli("audit", "collect", store, check=False)
                return not stores_with(old, data) or old.json("deletion", "status")["paused"]

            within(50, old_cluster_has_decided, 2)
            told(old, "events", "--kind", "dark.deleted")
            told(old, "events", "--kind", "deletion.paused")
            left = stores_with(old, data)
            old.stop()
            new.start()
            print("the new cluster lists it at:", listed(new.client, "demo:precious"), "and its bytes are at:", left)
            return not left


run(main)
