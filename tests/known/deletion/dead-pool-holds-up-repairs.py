"""A dCache has 1,200 files on a dead pool, and the reaper wants them as witnesses. Their probes take all of the verifier's room.

Replicas on its healthy pools that are lost and reported meanwhile stay listed, and are not copied again.
With --control no pool is dead.
"""

import time

from lab import CONTROL, run, until
from pools import adopt, did_of, end_rule

GRID = """
[stores.DCACHE]
site = "a"
standin = { dialect = "dcache" }
[stores.LYON]
site = "b"
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1GB" }
[settings]
"upload.keep" = "1s"
"""
REPORTS, PATIENCE = (5, 50, 65, 80, 95), 60  # Seconds.


def scenario(lab):
    adopt(lab, "big", ["DCACHE", "LYON"], 1200, dead=True)
    healthy = adopt(lab, "healthy", ["DCACHE", "LYON"], len(REPORTS), dead=False)
    if not CONTROL:
        lab.cli("fault", "DCACHE", "dead-pool")
    end_rule(lab, "big", "LYON")
    began, reported, took = time.monotonic(), {}, {}

    def over():
        now = time.monotonic()
        for path, at in zip(healthy, REPORTS, strict=False):
            if path not in reported and now - began > at:
                (lab.root_of("DCACHE") / path).unlink()
                lab.cli("replica", "suspect", did_of(path), "--at", "DCACHE")
                reported[path] = time.monotonic()
            elif path in reported and path not in took and lab.paths("DCACHE", did_of(path)):
                took[path] = round(now - reported[path])
        return len(took) == len(healthy) or any(now - reported[path] > PATIENCE for path in reported.keys() - took)

    until(over, max(REPORTS) + 2 * PATIENCE)
    print("seconds from each report to the new copy:", [took.get(path, "none yet") for path in reported])
    print(lab.attempt("status").stdout)
    return len(took) < len(healthy)


run(GRID, scenario)
