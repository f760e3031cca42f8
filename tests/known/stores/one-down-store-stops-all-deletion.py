"""Each store was once closed for writing, for a moment. Ever after, one store's downtime stops deletion at all others.

With --control none was closed. --04 runs release 0.4. --upgrade starts with that, and closes the stores one at a time.
"""

import sys
import time

from uplab import CONTROL, grid, run, until


def story(lab):
    upgrade = "--upgrade" in sys.argv
    lab.start(grid(), 4 if upgrade or "--04" in sys.argv else 5)
    if upgrade:
        lab.upgrade()
    steps = [(store, switch) for switch in ("--no-write", "--write") for store in "CBA"]
    for store, switch in () if CONTROL else sorted(steps) if upgrade else steps:
        lab.k("store", "set", store, switch)
    mei = lab.client("mei")
    mei.make("mei:run")
    mei.upload("A", "mei:run", "mei:f")
    mei.met(mei.rule("mei:run", "A"), spare := mei.rule("mei:run", "B"))
    lab.k("store", "downtime", "C", "--for", "7d")  # It even goes on answering.
    time.sleep(11)
    lab.k("rule", "remove", spare)
    gone = until(lambda: not lab.bytes_of("B", "mei:f"), 30)
    lab.say("status")
    lab.say("deletion", "status")
    lab.say("history", "mei:f")
    if not gone:
        lab.k("store", "downtime", "C", "--cancel")
        print("deleted once C's downtime is cancelled:", bool(until(lambda: not lab.bytes_of("B", "mei:f"), 40)))
    return None if gone else "B deletes nothing while C, which has no part in it, is in a downtime"


run(story)
