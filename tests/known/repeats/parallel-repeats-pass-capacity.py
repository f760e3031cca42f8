"""Four jobs run the same `kestrel upload` at once, at a store that has room for it once. They write past its capacity.

With --control they run one after the other.
"""

import os
import time
from contextlib import suppress

from lab import CONTROL, as_mei, cluster_in, local_file, on_disk, run, start_kestrel, wait_until

STORES = 'stores.A = { capacity = "20MB", standin = { rate = "8MB" } }\n'


def used(cluster):
    with suppress(FileNotFoundError):
        return sum(one.stat().st_size for one in on_disk(cluster, "A"))
    return 0


def main(folder):
    for n in range(160):
        local_file(folder / f"out/f{n}", os.urandom(100_000))
    with cluster_in(folder, STORES) as cluster:
        mei, jobs, most = as_mei(cluster, folder), [], 0
        cluster.cli("upload", local_file(folder / "old", os.urandom(3_000_000)), "--to", "A", "--dataset", "demo:olds")
        wait_until(lambda: cluster.sql("SELECT FROM stores WHERE moves_safely"), 100)  # Its trial is over.
        end = time.monotonic() + 150
        for _ in range(4):
            jobs.append(start_kestrel(mei, "upload", folder / "out", "--to", "A", "--dataset", "mei:run"))
            while CONTROL and jobs[-1].poll() is None and time.monotonic() < end:
                most = max(most, used(cluster))
                time.sleep(0.1)
        while any(job.poll() is None for job in jobs) and time.monotonic() < end:
            most = max(most, used(cluster))
            time.sleep(0.1)
        for job in jobs:
            job.kill()
            print("exit", job.wait(), job.stdout.read()[-350:])
        print(f"capacity 20 MB; most on its disk: {most / 1e6:.1f} MB")
        for wait in 0, 10:
            time.sleep(wait)
            print(
                f"{used(cluster) / 1e6:.1f} MB on disk; Kestrel counts",
                cluster.client.get("/v1/stores")[0]["used_bytes"],
            )
        return most > 20_000_000


run(main)
