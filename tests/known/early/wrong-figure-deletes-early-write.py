"""`rucio upload --no-register` succeeds. `add_replicas` states a wrong checksum while the store is down.

It is repeated with the right one when the store is back. In the control the store stays up.
"""

import time
from contextlib import nullcontext

from lab import CONTROL, GRID, Cluster, Early, Job, run


def main(folder):
    with Cluster(folder / "cluster", grid="stores.A = {}" + GRID) as cluster:
        job, early = Job(cluster, folder), Early(cluster)
        path = job.make("f")
        assert job.upload(path, "A", "--no-register") and job.lying_at("A")
        with nullcontext() if CONTROL else cluster.faulty("A", "down"):
            assert early.register("A", "f", bytes(1000)) >= 400
        time.sleep(45)
        print("At the store 45 s after the refusal:", [one.name for one in job.lying_at("A")])
        return not job.register(path, "A")


run(main)
