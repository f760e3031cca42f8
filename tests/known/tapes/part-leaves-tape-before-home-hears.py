"""Three cells. A rule for `tier=1` places each file alone, on a dataset of cell 1 with a file in cell 2, which is on tape T.

Cell 1's evaluator is away when T loses the attribute. The file then joins another dataset. It should stay on tape.

--control: the evaluator stays.
"""

import random
import time

from lab import CONTROL, grid, run, until


def name_in(cell, stem):
    """A name that `cells.births=random` gives to that cell."""
    return next(name for n in range(99) if random.Random(name := f"{stem}{n}").choice(range(3)) == cell)


def story(lab):
    lab.start(grid({"A": "", "S": "", "T": 'type = "tape"'}), options=["--cells", "3", "--set", "cells.births=random"])
    mei, tier = lab.client("mei"), lambda store, n: lab.root.ok("POST", f"/rses/{store}/attr/tier", {"value": str(n)})
    dataset, other, file = name_in(1, "mei:d"), name_in(2, "mei:other"), name_in(2, "mei:f")
    mei.make(dataset), mei.make(other)
    mei.upload("S", dataset, file)
    tier("T", 1), time.sleep(2)
    mei.met(rule := mei.rule(dataset, "tier=1", grouping="NONE"))
    tier("A", 1), time.sleep(4)
    if not CONTROL:
        lab.k("stop", "cell1-evaluator-1")
    tier("T", 2), time.sleep(8)
    print("after the change:", mei.stores_of(file))
    mei.attach(other, file)
    until(lambda: "T" not in mei.stores_of(file), 15)
    print("after it has joined:", mei.stores_of(file))
    if not CONTROL:
        lab.k("start", "cell1-evaluator-1")
    time.sleep(12)
    print("in the end:", mei.stores_of(file), mei.state(rule))
    return "T" not in mei.stores_of(file) and "the copy on tape was given up for one on disk"


run(story)
