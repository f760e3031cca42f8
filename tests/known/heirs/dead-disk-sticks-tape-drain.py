"""Two copies, on disk A and tape T, of a rule that allows disk B too. T is drained to its heir U, which is down for long.

Disk A dies meanwhile. Then U is back. The files should end at B and U, and the drain of T should finish.

--control: A dies after the drain has finished.  --cells: two cells.
"""

import sys
import time

from lab import CONTROL, grid, run, until


def story(lab):
    stores = {"A": "", "B": "", "S": ""} | dict.fromkeys("TU", 'type = "tape"')
    lab.start(
        grid(stores, settings={"transfer.relocate_after": "5s"}), options=["--cells", "2"] * ("--cells" in sys.argv)
    )
    mei = lab.client("mei")
    mei.make("mei:d")
    mei.upload("S", "mei:d", "mei:f", "mei:g")
    mei.met(rule := mei.rule("mei:d", "A|T", copies=2))
    mei.ok("PUT", f"/v1/rules/{rule}", {"where": "A|B|T"})
    mei.met(rule)

    def copies():
        return [store for store in mei.stores_of("mei:f") if store != "S"]

    lab.k("fault", "U", "down")
    lab.k("store", "drain", "T", "--to", "U", "--move-rules")
    until(lambda: mei.state(rule) == "STUCK", 60, "the copies to U to fail")
    time.sleep(10)  # Past `relocate_after`.
    if CONTROL:
        lab.k("fault", "U", "ok")
        until(lambda: lab.root.get("/v1/stores/T/drain")["done"], 90, "the drain")
    lab.k("fault", "A", "down")
    lab.k("audit", "declare-lost", "A", "--all", "--reason", "fire", "--yes")
    lab.root.ok("PUT", "/v1/stores/A/drain", {"dead": True})
    until(lambda: "B" in copies(), 15)
    print("after A has died:", copies(), flush=True)
    lab.k("fault", "U", "ok")
    met = until(lambda: mei.state(rule) == "OK" and copies() == ["B", "U"], 70)
    print("after U is back:", mei.state(rule), copies())
    lab.say("store", "drain", "T", "--status")
    return not met and f"the files are at {copies()}, disk B is free, and the rule is {mei.state(rule)}"


run(story)
