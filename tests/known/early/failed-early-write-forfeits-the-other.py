"""`rucio upload --no-register` writes a file to A and B. A garbles it, and then B's good bytes cannot be registered.

A is down when it is registered, so its bytes cannot be looked at beforehand. In the control B is registered first.
"""

import time

from lab import CONTROL, GRID, Cluster, Early, Job, run, wait_until


def main(folder):
    with Cluster(
        folder / "cluster", grid='stores.A = { settling = "0s" }\nstores.B = { settling = "0s" }' + GRID
    ) as cluster:
        job = Job(cluster, folder)
        path = job.make("f")
        assert job.upload(path, "A", "--no-register") and job.upload(path, "B", "--no-register")
        [garbled] = cluster.directory.store_root("A").glob("ann/*/*")
        garbled.write_bytes(bytes(1000))
        if CONTROL:
            return not job.register(path, "B")
        cluster.cli("store", "set", "A", "--no-delete")  # The failed file ends when its bytes have gone.
        with cluster.faulty("A", "down"):
            assert Early(cluster).register("A", "f", path.read_bytes()) >= 400
        wait_until(lambda: cluster.sql("SELECT 1 FROM replicas WHERE state IN ('leftover', 'bad')"), 120)
        if job.register(path, "B"):
            return False
        time.sleep(20)
        return not job.register(path, "B")


run(main)
