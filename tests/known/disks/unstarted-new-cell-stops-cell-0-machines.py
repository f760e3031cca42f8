"""A second cell is deployed on a host of its own, and the folders are copied. That host has not been started yet.

The machines of cell 0, which also run the API and the daemons, are restarted one at a time. None starts its API again.

--control starts the new host first.
"""

import lab
from lab import DBS, SMALL, group, need, say, until

NEW = f"{lab.NET}.6"


def scenario(cluster):
    lab.API = DBS[0]
    machines = group(DBS[:2], "catalogue", "api", "daemons", more=SMALL) + group(DBS[2:], "catalogue", "stores")
    cluster.found(machines)
    need(cluster.write(), "no write")
    cluster.deploy(machines + group([NEW], "catalogue", "daemons", more=f"cells = [1]\n{SMALL}"), top="cells = 2")
    for host in *DBS, NEW:
        cluster.copy(host)
    if lab.CONTROL:
        cluster.start(NEW)

    def enlarged():
        return all(cluster.sql(host, "SHOW max_prepared_transactions") not in ([], [("0",)]) for host in DBS)

    until(enlarged, 90)  # The servers restart by themselves for a second cell. That is left to end.
    ready = {}
    for host in DBS[:2]:
        need(until(cluster.is_whole, 60), "cell 0 is not whole")
        cluster.stop(host)
        cluster.start(host)
        ready[host] = bool(until(lambda: cluster.write(host), 50, every=1))
        say(
            f"{host} was restarted. Its API takes a write:",
            ready[host],
            "Its last words:",
            cluster.said(host).splitlines()[-1][:55],
        )
    say(
        "cell 0's nodes:",
        cluster.roles(),
        "The APIs answer:",
        [cluster.call("GET", "/ping", host=host) for host in DBS[:2]],
    )
    if not lab.CONTROL:
        cluster.start(NEW)
        say("with the new host up, a write is acknowledged:", bool(until(cluster.write, 60, every=1)))
    return not all(ready.values())


lab.main(scenario)
