"""Two per-file rules and a dataset rule leave three drained stores, and all drains finish. Then files join.

--control: they join before the drains.  --cells: two cells.
"""

import sys
import time

from lab import CONTROL, grid, run, until


def story(lab):
    stores = {name: f'site = "{name.lower()}"' for name in "ABCDEFG"}
    lab.start(grid(stores, settings={"upload.keep": "1s"}), options=["--cells", "2"] * ("--cells" in sys.argv))
    mei, new = lab.client("mei"), [f"mei:new{n}" for n in range(6)]
    mei.make("mei:set")
    mei.upload("B", "mei:set", "mei:old", *(new if CONTROL else ()))
    rules = [mei.rule("mei:set", store, grouping="DATASET" if store == "D" else "NONE") for store in "BCD"]
    mei.met(*rules)
    for rule, where in zip(rules, ("B|F", "C|F"), strict=False):
        mei.ok("PUT", f"/v1/rules/{rule}", {"where": where})
    mei.met(*rules)
    for store, heirs in ("B", "E|F|G"), ("C", "E"), ("D", "F"):
        lab.k("store", "drain", store, "--to", heirs, "--move-rules")
    until(lambda: all(lab.root.get(f"/v1/stores/{store}/drain")["done"] for store in "BCD"), 200, "the drains")
    mei.met(*rules)
    print("old:", mei.stores_of("mei:old"), flush=True)
    if not CONTROL:
        mei.upload("A", "mei:set", *new)
    began, seen = time.monotonic(), None
    while time.monotonic() - began < 140:
        now = ["".join(mei.stores_of(one)) for one in new], [mei.state(one) for one in rules]
        if now != seen:
            print(f"{time.monotonic() - began:.0f} s", *(seen := now), flush=True)
        if (met := now == (["EFG"] * len(new), ["OK"] * 3)) and time.monotonic() - began > 15:
            break
        time.sleep(0.3)
    lab.say("rule", "explain", rules[2])
    return not met and "later files have a copy fewer, though the old one shows that all three rules fit"


run(story)
