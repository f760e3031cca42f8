"""A rule must be met from a healthy source, although the nearest source answers every request with 429.

In the control that source is down, which is the worse fault.
"""

import time

from lab import CONTROL, grid, run, until

PATIENCE = 180
STORES = {
    name: f'site = "{name}"\ncontinent = "{where}"'
    for name, where in (("FAR", "europe"), ("NEAR", "asia"), ("TO", "asia"))
}


def story(lab):
    mei = lab.client("mei")
    mei.make("mei:run")
    mei.upload("FAR", "mei:run", "mei:a", "mei:b", "mei:c")
    sources = [mei.rule("mei:run", store) for store in ("FAR", "NEAR")]
    until(lambda: all(mei.state(rule) == "OK" for rule in sources), 60, "two sources")
    lab.k("fault", "NEAR", "down" if CONTROL else "busy")
    rule, began = mei.rule("mei:run", "TO"), time.monotonic()
    met = until(lambda: mei.state(rule) == "OK", PATIENCE)
    print(f"after {time.monotonic() - began:.0f} s:", lab.k("rule", "explain", rule, check=False).stdout)
    print(lab.k("status", check=False).stdout)
    return not met and f"the rule is not met after {PATIENCE} s, though FAR has the files and is well"


run(grid(STORES), story)
