"""A rule's copies take the room that an accepted upload needs for its second copy, so that it stays pending for ever.

--control leaves out the other account's rule.
"""

import os
import time

from lab import CONTROL, announce, finish, grid, put, run, until


def story(lab):
    lab.upload("omar", "omar:mc", "B", "m1", "m2", "m3", "m4", "m5", size=1_000_000)
    lab.upload("mei", "mei:run7", "A", "first")
    mei, data = lab.client("mei"), os.urandom(4_000_000)
    ticket = announce(lab, mei, "mei:result", "A", data, "mei:run7")  # Accepted: 8 of 10 MB.
    if not CONTROL:
        lab.k("rule", "add", "omar:mc", "one copy at A", user="omar", show=True)
        until(lambda: all(lab.states(f"omar:m{n}").get("A") == "AVAILABLE" for n in range(1, 6)), 20)
    put(lab, ticket, data)
    done = until(lambda: time.sleep(1) or finish(mei, ticket)["state"] == "available", 70)
    print("finish:", finish(mei, ticket), "on disk:", [path.stat().st_size for path in lab.on_disk("result")])
    lab.k("rule", "explain", lab.rules("mei:run7")[0].id, show=True, check=False)
    lab.k("store", "list", show=True, check=False)
    lab.k("status", show=True, check=False)
    return not done and "the upload is whole and right at its store, and is still pending after 70 s"


run(grid({"A": 'capacity = "10MB"\nstandin = { capacity = "10MB" }', "B": ""}), story)
