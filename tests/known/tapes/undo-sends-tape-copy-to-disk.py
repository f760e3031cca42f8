"""A rule for `tier=1`, which the disk A has too, has its one copy on the tape T.

The dataset is erased, T is drained to the healthy tape V, and the erasure is undone. The rule should go to V.

--control: no erasure.  --cells: three cells.
"""

import sys
import time

from lab import CONTROL, grid, run, until


def story(lab):
    stores = dict.fromkeys("AS", "") | dict.fromkeys("TV", 'type = "tape"')
    lab.start(grid(stores), options=["--cells", "3"] * ("--cells" in sys.argv))
    mei, tier = lab.client("mei"), lambda store, n: lab.root.ok("POST", f"/rses/{store}/attr/tier", {"value": str(n)})
    mei.make("mei:d")
    mei.upload("S", "mei:d", "mei:f", "mei:g")
    tier("T", 1), time.sleep(2)
    mei.met(rule := mei.rule("mei:d", "tier=1"))
    tier("A", 1), time.sleep(3)
    if not CONTROL:
        lab.say("erase", "mei:d", "--yes")
    lab.k("store", "drain", "T", "--to", "V", "--move-rules")
    time.sleep(3)
    print("before the undo:", mei.stores_of("mei:f"))
    if not CONTROL:
        lab.say("erase", "mei:d", "--undo")
    gone = until(lambda: {*"TV"}.isdisjoint(mei.stores_of("mei:f")) and mei.state(rule) == "OK", 30)
    print(mei.state(rule), mei.stores_of("mei:f"))
    return gone and "the undo gave up a copy on tape for one on disk"


run(story)
