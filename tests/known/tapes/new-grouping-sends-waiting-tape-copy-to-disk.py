"""A rule for `A|T` places each file alone, and has its one copy on the tape T. T is drained, and no other tape is named.

The rule waits, as promised. Its owner then changes only its grouping. The copy should stay on tape.

--control: the grouping stays.  --cells: three cells.  --heir: T has a healthy tape heir, and the rule is paused meanwhile.
"""

import sys

from lab import CONTROL, grid, run, until

HEIR = "--heir" in sys.argv


def story(lab):
    lab.start(
        grid(dict.fromkeys("AS", "") | dict.fromkeys("TU", 'type = "tape"')),
        options=["--cells", "3"] * ("--cells" in sys.argv),
    )
    mei = lab.client("mei")
    mei.make("mei:d")
    mei.upload("S", "mei:d", "mei:f", "mei:g")
    mei.met(rule := mei.rule("mei:d", "T", grouping="NONE"))
    mei.ok("PUT", f"/v1/rules/{rule}", {"where": "A|T"})
    mei.met(rule)
    if HEIR:
        lab.k("rule", "pause", rule)
        lab.k("store", "drain", "T", "--to", "U", "--move-rules")
        until(lambda: False, 6)
    else:
        lab.k("store", "drain", "T")
        until(lambda: mei.state(rule) == "STUCK", 60, "the rule to wait for a tape")
    if not CONTROL:
        lab.say("rule", "update", rule, "--grouping", "dataset")
    if HEIR:
        lab.k("rule", "resume", rule)
    gone = until(lambda: {*"TU"}.isdisjoint(mei.stores_of("mei:f")), 25)
    print(mei.state(rule), mei.stores_of("mei:f"))
    return gone and "a change of grouping gave up the only copy on tape"


run(story)
