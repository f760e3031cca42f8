"""A rule with --source stays STUCK, and blames its owner, long after that source is back and its copies flow again.

With --link, the link is switched off and on instead, and nothing fails.
"""

import sys
import time

from lab import CONTROL, SetupFailed, grid, run, until

STORES = {"F": "", "A": 'standin = { stream_rate = "10kB" }', "B": "max_inbound = 8"}
LINK = "--link" in sys.argv


def story(lab):
    mei = lab.client("mei")
    mei.upload("F", "mei:d", [10_000] * 1500)  # A second each.
    there = mei.rule("mei:d", "A")
    until(lambda: mei.state(there) == "OK", 90, "the copies to A")
    if CONTROL:  # A is then its only source too, but not by the rule's wish.
        lab.k("store", "set", "F", "--no-read")
    rule = mei.rule("mei:d", "B", **({} if CONTROL else {"source": "A"}))
    until(lambda: mei.progress(rule)["ok"] > 10, 60, "the first copies")
    lab.k(*(("link", "set", "A", "B", "--off") if LINK else ("fault", "A", "down")))
    until(lambda: mei.state(rule) == "STUCK", 60, "the outage to show")
    time.sleep(5)
    print("In the outage:", lab.k("rule", "explain", rule).stdout, sep="\n")
    lab.k(*(("link", "set", "A", "B", "--on") if LINK else ("fault", "A", "ok")))
    before = mei.progress(rule)["ok"]
    until(lambda: mei.progress(rule)["ok"] > before + 20, 60, "copies to resume")
    if until(lambda: mei.state(rule) != "STUCK", 45, every=1):
        return None
    now, status = mei.progress(rule), lab.k("status", check=False).stdout
    print("Afterwards:", lab.k("rule", "explain", rule).stdout, status.partition("\nSTORE")[0], sep="\n")
    if any(store["state"] != "ok" for store in lab.root.get("/v1/stores")):
        raise SetupFailed("a store is not well")
    return (
        f"45 s after copies resumed, and {now['ok'] - before} copies later, the rule is {now['state']}: {now['error']}"
    )


run(grid(STORES), story)
