"""An upload whose guard copy is quicker than its sealing is copied back to its own store, and written there three times.

python guard-copy-is-copied-back.py [--control]     # --control: it has no guard copy
"""

import json
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, grid, run, until

STORES = {"U": 'site = "u"\nsettling = "20s"\nseal = "copy"\nstandin = { disk_rate = "100kB" }', "B": 'site = "b"'}
FILES, SIZE = 3, 300_000


def story(lab):
    lab.start(grid(STORES, settings={"upload.guard_stores": "" if CONTROL else "B"}))
    mei, dids = lab.client("mei"), [f"mei:out.{n}" for n in range(FILES)]
    mei.make("mei:out")
    rule = mei.rule("mei:out", "U")
    for did in dids:
        tickets = mei.upload("U", "mei:out", did, size=SIZE, wait=False)
        until(lambda tickets=tickets: mei.finish(tickets)[0]["state"] == "available", 120, "the upload")
    mei.met(rule)
    time.sleep(20)
    log = map(json.loads, (lab.dir / "stores/U/state/log.jsonl").read_text().splitlines())
    writes = [one["op"] for one in log if one["op"] in ("put", "copy") and one["path"].startswith("mei/")]
    lab.say("history", dids[0])
    return len(writes) > 2 * FILES and f"{FILES} uploads were written {len(writes)} times at their store: {writes}"


run(story)
