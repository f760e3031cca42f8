"""A cache gives up the least recently used dataset first, and a dataset is used when any of its files is looked up.

`hot` and `cold` lie in a cache, and one file of `hot` has just been looked up. The trigger is that they were born in
different cells. In the control both are in cell 1.
"""

import time

from lab import CONTROL, grid, run, until

STORES = {"A": 'site = "a"\nsettling = "0s"', "K": 'site = "k"\nsettling = "0s"\ncache = true\ncapacity = "850B"'}


def story(lab):
    mei, files = lab.client("mei"), {}

    def make(name, count):
        files[name] = [f"mei:{name}{n}" for n in range(count)]
        mei.make(f"mei:{name}")
        mei.rule(f"mei:{name}", "A")
        mei.upload("A", f"mei:{name}", *files[name])

    def bring(name):
        rule = mei.rule(f"mei:{name}", "K")
        until(lambda: mei.state(rule) == "OK", 90, f"{name} at K")
        return rule

    def cached(name):  # This is no look-up of its files.
        return sum(one["available_length"] for one in mei.get(f"/replicas/mei/{name}/datasets") if one["rse"] == "K")

    lab.k("cell", "close", "2")
    time.sleep(1.5)
    make("hot", 4)
    make("new", 3)
    if not CONTROL:
        lab.k("cell", "open", "2")
        lab.k("cell", "close", "1")
        time.sleep(1.5)
    make("cold", 4)
    for name in "hot", "cold":
        mei.ok("DELETE", f"/rules/{bring(name)}", {})
    for _ in range(25):
        time.sleep(1)
        mei.stores_of(files["hot"][0])
    bring("new")
    left = {name: cached(name) for name in files}
    print("files at the cache:", left)
    if left["hot"] < 4 and left["cold"]:
        return f"the dataset that is read every second lost {4 - left['hot']} files, the unread one {4 - left['cold']}"
    return None


run(grid(STORES), story, ("--cells", "3"))
