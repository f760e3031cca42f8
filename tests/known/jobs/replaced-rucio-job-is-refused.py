"""Two `rucio upload` jobs send the same file to a store with room for ten copies. The second ends first.

The first then writes its bytes whole, and is told that they have not arrived or differ. With --control the store has no capacity.
"""

import os
import signal

from lab import CONTROL, cluster_in, local_file, run, say, states, stock_client, wait_until

STORES = 'stores.A = { %s standin = { delay = "700ms" } }\n' % ("" if CONTROL else 'capacity = "10MB",')
UPLOAD = ("--legacy", "upload", "--rse", "A", "--scope", "mei")


def main(folder):
    path = local_file(folder / "out.root", os.urandom(1_000_000))
    with cluster_in(folder, STORES) as cluster:
        rucio = stock_client(cluster, folder)
        job = rucio.start(*UPLOAD, "mei:first", path)
        try:
            wait_until(lambda: cluster.sql("SELECT FROM signed_uploads") != [], every=0.002)
            job.send_signal(signal.SIGSTOP)  # It has its URL. This only sets the order.
            say("the second job", rucio.run(*UPLOAD, "mei:second", path))
            job.send_signal(signal.SIGCONT)
            print("--- the first job: exit", job.wait(100))
        finally:
            job.kill()
        print(
            states(cluster, "mei:out.root"),
            [(one.op, one.path, one.outcome) for one in cluster.store_log("A") if "out.root" in one.path],
        )
        return job.returncode != 0


run(main)
