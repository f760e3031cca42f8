"""A rule for `tier=1` has its one copy on the tape T. T loses the attribute, which the disk A keeps. The rule waits for a tape.

The dataset is erased, and that is undone at once. The rule should come back stuck, and keep its copy on tape.

--control: no erasure.  --cells: three cells.  --heir: instead T is drained to the healthy tape V between the erasure and the undo.
--two: the rule has a second copy, on the tape U.
"""

import sys
import time

from lab import CONTROL, grid, run, until

HEIR, TWO = "--heir" in sys.argv, "--two" in sys.argv


def story(lab):
    lab.start(
        grid(dict.fromkeys("AS", "") | dict.fromkeys("TUV", 'type = "tape"')),
        options=["--cells", "3"] * ("--cells" in sys.argv),
    )
    mei, tier = lab.client("mei"), lambda store, n: lab.root.ok("POST", f"/rses/{store}/attr/tier", {"value": str(n)})
    mei.make("mei:d")
    mei.upload("S", "mei:d", "mei:f", "mei:g")
    for tape in "TU"[: 1 + TWO]:
        tier(tape, 1)
    time.sleep(2)
    mei.met(rule := mei.rule("mei:d", "tier=1", copies=1 + TWO))
    tier("A", 1), time.sleep(3)
    if not HEIR:
        tier("T", 2)
        until(lambda: mei.state(rule) == "STUCK", 60, "the rule to wait for a tape")
    if not CONTROL:
        lab.say("erase", "mei:d", "--yes")
    if HEIR:
        lab.k("store", "drain", "T", "--to", "V", "--move-rules")
    time.sleep(3)
    print("before the undo:", mei.stores_of("mei:f"))
    if not CONTROL:
        lab.say("erase", "mei:d", "--undo")
    fewer = until(lambda: len({*"TUV"}.intersection(mei.stores_of("mei:f"))) < 1 + TWO and mei.state(rule) == "OK", 30)
    print(mei.state(rule), mei.stores_of("mei:f"))
    if TWO:
        print(lab.k("file", "show", "mei:f", check=False).stdout, lab.k("show", "mei:f", check=False).stdout)
    return fewer and "the undo gave up a copy on tape for one on disk"


run(story)
