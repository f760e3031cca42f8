"""A later job repeats `rule add "one copy at B for 40 seconds, one copy at A" --wait`, and is told that the rule never ends and is OK.
Its copy at B is released seconds later, at the first job's time.

--control: the rule has only the clause that ends.
"""

import time

from lab import CONTROL, grid, run, until

SENTENCE = "one copy at B for 40 seconds" + ", one copy at A" * (not CONTROL)


def story(lab):
    mei = lab.start(grid()).client("mei")
    mei.make("mei:d")
    mei.upload("A", "mei:d", "mei:f")
    lab.say("rule", "add", "mei:d", SENTENCE, "--wait")
    time.sleep(25)
    asked = time.monotonic()
    if lab.say("rule", "add", "mei:d", SENTENCE, "--wait").returncode:
        return None  # A refusal misleads nobody.
    [rule] = lab.root.get("/dids/mei/d/rules")

    def released():
        status, locks = lab.root.call("GET", f"/rules/{rule['id']}/locks")
        return status == 404 or (status == 200 and all(lock["rse"] != "B" for lock in locks))

    if until(released, 35) and (lasted := time.monotonic() - asked) < 35:
        return f"the copy at B was released {lasted:.0f} s after a job had asked for 40 s"


run(story)
