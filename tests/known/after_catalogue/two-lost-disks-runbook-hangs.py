#!/usr/bin/env python3
"""Two catalogue machines are lost. The operator follows failover.md, and the new cluster never starts.

--control: the surviving catalogue machine's folder is replaced too, which destroys the last disk.
"""

import time

from lab import CONTROL, main, need, say, until
from site_lab import API, HOSTS, Site


def scenario(lab):
    site = Site(lab, settings=f'"backup.to" = "{lab.top}/backup"')
    site.roles()
    rules = need(lab.add_rules(5), "rules")
    time.sleep(6)
    for host in HOSTS[:2]:
        site.switch_off(host)
    for host in (API, HOSTS[2]):
        site.run(host, "down")
        (lab.dir / host / "catalogue.id").unlink()  # "Remove catalogue.id on each machine that keeps its folder"
    for host in (*HOSTS, API):
        site.start(host, new=host in (HOSTS if CONTROL else HOSTS[:2]))
    if not until(lambda: all(map(site.is_ready, (*HOSTS, API))), 120):
        for host in HOSTS:
            say(host, *sorted({f"\n    {line[20:]}" for line in site.said(host).splitlines()}))
        return True
    done = site.run(HOSTS[0], "restore", f"{lab.top}/backup", "--yes", "--trust-backup")
    say("restore:", done.returncode, done.stdout[-900:], done.stderr[-500:])
    time.sleep(10)
    lab.token = None
    lab.sign_in()
    say("rules lost:", missing := lab.missing_rules(rules))
    return bool(missing)


main(scenario)
