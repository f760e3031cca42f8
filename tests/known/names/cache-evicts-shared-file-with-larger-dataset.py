"""At a cache, a file in several datasets goes with the smallest.

`small` has two files, and one of them is read every second. The trigger is that its other file is in `large` too,
which nobody reads. In the control they share none.
"""

import time

from lab import CONTROL, grid, run, until

STORES = {"A": 'site = "a"\nsettling = "0s"', "K": 'site = "k"\nsettling = "0s"\ncache = true\ncapacity = "850B"'}


def story(lab):
    mei = lab.client("mei")

    def bring(name):
        rule = mei.rule(f"mei:{name}", "K")
        until(lambda: mei.state(rule) == "OK", 90, f"{name} at K")
        return rule

    def cached(name):  # This is no look-up of its files.
        return sum(one["available_length"] for one in mei.get(f"/replicas/mei/{name}/datasets") if one["rse"] == "K")

    for name, count in (sizes := {"small": 2, "large": 6, "new": 2}).items():
        mei.make(f"mei:{name}")
        mei.rule(f"mei:{name}", "A")
        mei.upload("A", f"mei:{name}", *(f"mei:{name}{n}" for n in range(count)))
    if not CONTROL:
        mei.attach("mei:large", "mei:small0")
    for name in "large", "small":
        sizes[name] = bring(name)
    for name in "small", "large":
        mei.ok("DELETE", f"/rules/{sizes[name]}", {})
    for _ in range(25):
        time.sleep(1)
        mei.stores_of("mei:small1")
    bring("new")
    print("files at the cache:", left := {name: cached(name) for name in sizes})
    return "the small dataset, which is in use, lost a file with the large one" if left["small"] < 2 else None


run(grid(STORES), story)
