"""One cached replica that its store cannot delete counts as room for ever, so the cache evicts no other.

The fault is `chattr +i` on that one file. --control: no fault.
"""

import subprocess
import time

from lab import CONTROL, add, grid, names, ok, progress, run, until


def story(lab):
    for did, count in (("first", 1), ("rest", 19)):
        lab.upload("mei", f"mei:{did}", "HOME", *names(did, count), size=100_000)
        rule = add(lab, "mei", f"mei:{did}", "CACHE")
        until(lambda rule=rule: ok(lab, rule), 60, "cached")
        lab.k("rule", "remove", rule)
        time.sleep(2)
    lab.upload("omar", "omar:want", "HOME", "w", size=100_000)
    [path] = lab.on_disk("first0000", "CACHE")
    CONTROL or subprocess.run(["chattr", "+i", path], check=True)
    try:
        rule = add(lab, "omar", "omar:want", "CACHE")
        done = until(lambda: ok(lab, rule), 90)
        for command in (("rule", "explain", rule), ("store", "list"), ("status",)):
            lab.k(*command, check=False, show=True)
        return not done and f"{len(lab.on_disk('rest????', 'CACHE'))} could go, and none does: {progress(lab, rule)}"
    finally:
        CONTROL or subprocess.run(["chattr", "-i", path])


run(grid({"HOME": "", "CACHE": 'cache = true\ncapacity = "2MB"'}), story)
