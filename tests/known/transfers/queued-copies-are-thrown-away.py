"""Copies that wait their turn in a StoRM's queue are called off, arrive whole, and are made again.

With --far, the destination is an XRootD with no queue, and both stores take 0.8 s to answer a request.
"""

import math
import random
import sys
import time

from lab import CONTROL, grid, run, until

# The control's destination is the same but for its queue. An average file takes 9 s.
FAR = "--far" in sys.argv
DIALECT, DELAY = "xrootd-5.9" if CONTROL or FAR else "storm", "0.8s" if FAR and not CONTROL else "0s"
STORES = {
    "F": "",
    "A": f'standin = {{ stream_rate = "10kB", delay = "{DELAY}" }}',
    "B": f'standin = {{ dialect = "{DIALECT}", delay = "{DELAY}" }}',
}
FILES, WATCH = 400, 100


def story(lab):
    mei, chance = lab.client("mei"), random.Random(1)
    mei.upload(
        "F", "mei:d", [1 + min(250_000, int(chance.lognormvariate(math.log(60_000), 1.2))) for _ in range(FILES)]
    )
    there = mei.rule("mei:d", "A")
    until(lambda: mei.state(there) == "OK", 90, "the copies to A")
    rule = mei.rule("mei:d", "B", source="A")
    until(lambda: mei.state(rule) == "OK", WATCH, every=1)
    arrived = {one["path"]: one["bytes"] for one in lab.copies("B") if one["outcome"] == "ok"}
    time.sleep(15)  # For the checks of the last ones.
    listed = {url.partition("/data/")[2] for file in mei.replicas("mei:d") for url in file["rses"].get("B", ())}
    wasted = [path for path in arrived if path not in listed]
    share = sum(arrived[path] for path in wasted) / sum(arrived.values())
    figure = f"{len(wasted)} of {len(arrived)} whole copies ({share:.0%} of the bytes) were never listed"
    print(figure)
    return figure if len(wasted) > len(arrived) / 50 else None


run(grid(STORES), story)
