"""The spare copy of an upload that a rule keeps elsewhere refuses a fitting rule for 7 days. `quota list` says that
it fits.

--control uploads straight to the rule's store.
"""

import time

from lab import CONTROL, PASSWORD, grid, run

GRID = (
    grid({"A": "", "B": ""}, accounts=("omar",))
    + f"""
[accounts.mei]
password = "{PASSWORD}"
scopes = ["mei"]
quotas = {{ "*" = "20kB" }}
"""
)


def story(lab):
    lab.upload("omar", "omar:mc", "A", "m", size=10_000)
    lab.upload("mei", "mei:own", "B" if CONTROL else "A", "f", size=10_000, options=["--no-rule"])
    lab.k("rule", "add", "mei:own", "one copy at B", "--wait", user="mei")
    time.sleep(5)
    lab.k("quota", "list", user="mei", show=True)
    refused = lab.k("rule", "add", "omar:mc", "one copy at B", user="mei", check=False, show=True).returncode
    lab.k("held", "files", user="mei", show=True)
    return (
        refused and "a rule of 10 kB is refused with 10 kB left, for a spare copy that mei can neither list nor erase"
    )


run(GRID, story)
