"""`rucio upload --no-register` of 2 MB to a healthy disk. `add_replicas` with a wrong MD5, then with the right one.

In the control the file has 1 MB, which is below `verify.read_directly`.
"""

import hashlib
import time
import zlib

from lab import CONTROL, GRID, Cluster, Job, run


def main(folder):
    with Cluster(folder / "cluster", grid="stores.A = {}" + GRID) as cluster:
        job = Job(cluster, folder)
        data = (path := job.make("f", 1_000_000 if CONTROL else 2_000_000)).read_bytes()
        assert job.upload(path, "A", "--no-register") and job.lying_at("A")

        def register(md5):
            file = {"scope": "ann", "name": "f", "bytes": len(data), "adler32": f"{zlib.adler32(data):08x}", "md5": md5}
            try:
                outcome = job.rucio.add_replicas("A", [file])
            except Exception as error:
                outcome = str(error).replace("\n", " ")
            print(f"add_replicas with MD5 {md5}: {outcome}", flush=True)
            return outcome is True

        assert not register("0" * 32)
        time.sleep(10)
        print("At the store 10 s after the refusal:", [one.name for one in job.lying_at("A")])
        return not register(hashlib.md5(data).hexdigest())


run(main)
