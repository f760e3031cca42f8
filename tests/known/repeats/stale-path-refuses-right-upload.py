"""A `rucio upload` is killed, and its owner gives the name to other bytes. A `rucio upload` of those is then refused.

With --control the killed try is by `kestrel upload`.
"""

import os

from lab import (
    CONTROL,
    as_mei,
    cluster_in,
    local_file,
    on_disk,
    run,
    say,
    start_kestrel,
    states,
    stock_client,
    wait_until,
)

STORES = 'stores.A = { standin = { rate = "1MB", dialect = "xrootd-5.9" } }\nstores.B = {}\n'


def main(folder):
    path = local_file(folder / "out.root", os.urandom(30_000_000))
    with cluster_in(folder, STORES) as cluster:
        rucio, mei = stock_client(cluster, folder), as_mei(cluster, folder)
        upload = ("--legacy", "upload", "--rse", "A", "--scope", "mei", "mei:run", path)
        job = (
            start_kestrel(mei, "upload", path, "--to", "A", "--dataset", "mei:run") if CONTROL else rucio.start(*upload)
        )
        try:
            wait_until(lambda: any(one.stat().st_size > 500_000 for one in on_disk(cluster, "A")))
        finally:
            job.kill()
            job.wait()
        path.write_bytes(os.urandom(20_000))
        cluster.cli("upload", path, "--to", "B", "--dataset", "mei:rerun", env=mei)
        done = say("rucio upload of the file's own bytes", rucio.run(*upload))
        print("states:", states(cluster, "mei:out.root"))
        return done.returncode != 0 or "ERROR" in done.stderr


run(main)
