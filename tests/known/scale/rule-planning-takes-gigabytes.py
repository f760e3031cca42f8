"""One dry run, by any account, makes one PostgreSQL process take gigabytes: 8 kB for each dataset beneath its DIDs.

With --control the same rules are tried in one call each.
"""

import json
import threading
import time
from contextlib import suppress

import psutil
from lab import CONTROL, Lab, accounts, run, say

from benchmarks.background import Dataset
from kestrel.model.errors import KestrelError

GRID = "[stores.A]\n" + accounts("ann", "bob")
DATASETS, CONTAINERS = 25_000, 20


def scenario(lab: Lab) -> bool:
    lab.user("ann")
    bob = lab.user("bob")
    # A second container keeps clear of only-container-is-quadratic.
    lab.load("ann", [Dataset(f"e{n}", 0, ("A",), "ann", ruled=False) for n in range(1000)], container="other")
    lab.load("ann", [Dataset(f"d{n}", 0, ("A",), "ann", ruled=False) for n in range(DATASETS)], container="runs")
    for n in range(CONTAINERS):
        bob.post(f"/dids/bob/view{n}", {"type": "CONTAINER"})
        bob.attach(f"bob:view{n}", "ann:runs")
    [server] = [psutil.Process(row["pid"]) for row in json.loads(lab.cli("ps", "--json")) if row["role"] == "catalogue"]
    peak = [0]

    def watch() -> None:
        """Private memory only, without the shared buffers."""
        while True:
            with suppress(psutil.Error):
                for memory in (child.memory_info() for child in server.children()):
                    peak[0] = max(peak[0], (memory.rss - memory.shared) >> 20)
            time.sleep(0.1)

    threading.Thread(target=watch, daemon=True).start()
    rules = [{"did": f"bob:view{n}", "where": "A"} for n in range(CONTAINERS)]
    for some in [[rule] for rule in rules] if CONTROL else [rules]:
        try:
            bob.call("POST", "/v1/rules", {"rules": some, "dry_run": True}, timeout=60)
        except KestrelError as refusal:
            say("refused:", refusal)
    say(f"the largest PostgreSQL process had {peak[0]:,} MB of its own; catalogue.memory is 512 MiB")
    return peak[0] > 2048


if __name__ == "__main__":
    run(GRID, scenario)
