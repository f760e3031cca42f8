"""While a cell is away, a dry run needs no more cells than the rule itself.

Mei has 100 kB at B, and asks for 20 kB, all in cell 1. The trigger is that the empty cell 2 is away.
"""

import time

from lab import CONTROL, grid, run


def story(lab):
    mei = lab.client("mei")
    lab.k("cell", "close", "2")
    lab.k("quota", "set", "mei", "B", "100kB")
    mei.make("mei:run")
    mei.upload("A", "mei:run", "mei:a", size=20_000)
    time.sleep(3)
    if not CONTROL:
        lab.k("stop", "cell2-catalogue")
    time.sleep(6)
    body = {"rules": [{"did": "mei:run", "where": "B"}]}
    tried, real = (mei.call("POST", "/v1/rules", body | {"dry_run": dry}) for dry in (True, False))
    return (
        tried[0] != real[0] and f"the dry run got {tried}, and the rule itself {real[0]}, error {real[1][0]['error']}"
    )


run(grid(), story, ("--cells", "3"))
