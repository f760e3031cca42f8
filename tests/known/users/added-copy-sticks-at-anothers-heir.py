"""After a drain, a rule that was never at the drained store is given a second copy. The control moves the other rule by hand."""

import sys

sys.dont_write_bytecode = True
from lab import CONTROL, ROOT, Lab, run, store

GRID = (
    ROOT
    + store("LYON_DISK", "lyon", "europe")
    + "".join(store(f"{site.upper()}_DISK", site, "asia") for site in ("tokyo", "mumbai", "seoul", "taipei"))
)


def scenario(lab: Lab) -> bool:
    lab.upload("demo:run7", "LYON_DISK", 5, 1000)
    uploads = lab.json("rule", "list", "demo:run7")[0]["id"]
    asia = lab.rule("demo:run7", "one copy on disk in Asia")
    if CONTROL:
        held = {one["store"] for one in lab.json("dataset", "stores", "demo:run7")}
        lab.cli("rule", "move", uploads, min({"TOKYO_DISK", "SEOUL_DISK"} - held), "--wait")
    lab.cli("store", "drain", "LYON_DISK", "--move-rules", "--wait")  # The runbook "A store is closing".
    lab.cli("store", "remove", "LYON_DISK")
    lab.cli("rule", "update", asia, "--copies", "2")
    met = lab.attempt("rule", "wait", asia, "--timeout", "90s").returncode == 0
    lab.attempt("rule", "explain", asia)
    print(lab.census())
    return not met


run(GRID, scenario)
