"""A rule for `A|T` has its one copy on the disk A. A is drained to the disks `D|E`, of which D has just gone down.

E is a healthy, empty disk. The copy should go there, and not to the tape T.

--control: D is well.  --cells: three cells.
"""

import sys
import time

from lab import CONTROL, grid, run, until


def story(lab):
    stores = dict.fromkeys("ADES", "") | {"T": 'type = "tape"'}
    lab.start(
        grid(stores, settings={"transfer.relocate_after": "15s"}), options=["--cells", "3"] * ("--cells" in sys.argv)
    )
    mei, rules = lab.client("mei"), {}
    for n in range(10):  # Each dataset draws one of the two heirs.
        mei.make(f"mei:d{n}")
        mei.upload("S", f"mei:d{n}", f"mei:f{n}", f"mei:g{n}")
        rules[n] = mei.rule(f"mei:d{n}", "A")
    mei.met(*rules.values())
    for rule in rules.values():
        mei.ok("PUT", f"/v1/rules/{rule}", {"where": "A|T"})
    mei.met(*rules.values())
    if not CONTROL:
        lab.k("fault", "D", "down")
    lab.k("store", "drain", "A", "--to", "D|E", "--move-rules")
    done = until(lambda: lab.root.get("/v1/stores/A/drain")["done"], 100)
    time.sleep(3)
    at = {n: "".join(store for store in mei.stores_of(f"mei:f{n}") if store != "S") for n in rules}
    print("drained:", done, at, [mei.state(rule) for rule in rules.values()])
    on_tape = [n for n in at if "T" in at[n]]
    return on_tape and f"datasets {on_tape} went from disk to tape, though the disk heir E is well and empty"


run(story)
