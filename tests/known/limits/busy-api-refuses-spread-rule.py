"""While the API is flooded with look-ups, a user states a rule on a small container whose datasets lie in all cells.

It may be accepted, or put off with a 503. The bug shows if it is refused as too large. --control: no flood.
About three minutes, on eight cores and 22 GB.
"""

import os
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
import lab
from lab import Dataset, background, say

from benchmarks.mix import machine, records, staging
from benchmarks.mix.scenario import PARTS, Shape

CELLS, K = int(os.environ.get("CELLS", 21)), int(os.environ.get("K", 100))  # K hundred look-ups a second.
STORES = [f"S{n}" for n in range(1, 7)]


def main(control):
    one_each = {f"processes.{role}": 1 for role in ("api", "mover", "reaper", "evaluator", "verifier")}
    settings = one_each | {"processes.registrar": int(os.environ.get("REGISTRARS", 0)), "catalogue.memory": "128MiB"}
    with lab.cluster(STORES, cells=CELLS, settings=settings, cores=1) as made, tempfile.TemporaryDirectory() as folder:
        datasets = [Dataset(f"run.{n}", 10, ("S1",), "small") for n in range(CELLS - 1)]
        background.load(made.database_url, "small", datasets, container="campaign")
        shape = Shape(
            k=K, stores=6, accounts=200, files=20_000, lifetime=6, duration=60, without=tuple(set(PARTS) - {"lookups"})
        )
        records.save(staging.prepare(made, shape), run := Path(folder, "run"))

        def state(store):
            began = time.time()
            done = made.cli(
                "rule", "add", "small:campaign", "--where", store, "--account", "small", check=False, timeout=200
            )
            say(
                f"rule add at {store}: exit {done.returncode} after {time.time() - began:.1f} s. {done.stderr.strip()[:200]}"
            )
            return done.returncode

        assert not state("S2")
        flood = threading.Thread(target=machine.play, args=(run, time.time() + 5, None, range(4), 4))
        if not control:
            flood.start()
            time.sleep(12)
        codes = [state("S3")]
        if codes != [1] and (control or flood.is_alive()):
            codes.append(state("S4"))
        if not control:
            flood.join()
        say("The load has ended.")
        assert not state("S5")
        return 1 in codes


if __name__ == "__main__":
    lab.run(main)
