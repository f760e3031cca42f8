"""Two copies, on disk A and tape T, of a rule that allows disk B too. T is drained to tape U, which is down.

So the operator drains it to tape V instead. The tape copy should go to V.

--control: it is drained to V at once.  --cells: two cells.
"""

import sys

from lab import CONTROL, grid, run, until


def story(lab):
    stores = {"A": "", "B": "", "S": ""} | dict.fromkeys("TUV", 'type = "tape"')
    lab.start(grid(stores), options=["--cells", "2"] * ("--cells" in sys.argv))
    mei = lab.client("mei")
    mei.make("mei:d")
    mei.upload("S", "mei:d", "mei:f", "mei:g")
    mei.met(rule := mei.rule("mei:d", "A|T", copies=2))
    mei.ok("PUT", f"/v1/rules/{rule}", {"where": "A|B|T"})
    mei.met(rule)
    lab.k("fault", "U", "down")
    if not CONTROL:
        lab.k("store", "drain", "T", "--to", "U", "--move-rules")
        until(lambda: mei.state(rule) == "STUCK", 60, "the copies to U to fail")
    lab.say("store", "drain", "T", "--to", "V", "--move-rules")
    done = until(lambda: lab.root.get("/v1/stores/T/drain")["done"], 90)
    print(mei.state(rule), stores := mei.stores_of("mei:f"), "bytes on tape T:", bool(lab.bytes_of("T", "mei:f")))
    if not done:
        return "the drain does not finish"
    return "V" not in stores and "the copy of a healthy tape went to disk and was deleted, though its heir is a tape"


run(story)
