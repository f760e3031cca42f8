#!/usr/bin/env python3
"""One catalogue machine is dead. The others are upgraded as CHANGELOG.md says, and never serve again.

--control: the same stop and start with no change of version (today's code throughout). --release: the release
throughout.
"""

import os
import sys
import time

from lab import CONTROL, main, need, say, until
from site_lab import API, Site


def scenario(lab):
    released = need(os.environ.get("RELEASED_KESTREL"), "RELEASED_KESTREL")
    site = Site(lab, "kestrel" if CONTROL else released)
    primary, sync, third = site.roles()
    site.switch_off(third)
    time.sleep(5)
    rules = need(until(lambda: lab.add_rules(5), 30), "two nodes do not serve")
    for host in (API, sync, primary):
        need(site.run(host, "down").returncode == 0, "down")
    say("two nodes served, and were stopped with `kestrel down`. They start again")
    site.program = released if "--release" in sys.argv else "kestrel"
    for host in (primary, sync, API):
        site.start(host)
    if until(lab.write, 100, 1):
        say("writes are acknowledged. Rules lost:", lab.missing_rules(rules))
        return False
    say(
        "no write in 100 s. The primary's machine says:",
        *[line for line in site.said(primary).splitlines() if "does not start" in line],
    )
    site.start(third)
    say("once the dead machine is back, writes resume:", bool(until(lab.write, 100, 1)))
    return True


main(scenario)
