"""The third node catches up over a slow link, and the primary's port is closed to both others for 9 s.

Exits 1 if writes wait for over 10 s after that has ended. `--control` leaves the third node in step.
"""

import time

import netlab
from netlab import HOSTS, need, say, sh, until


def route(lab, verb, node, others):
    for other in others:
        for side in ("sport", "dport"):
            sh(*lab.on(node), "ip", "rule", verb, "to", HOSTS[other], "ipproto", "tcp", side, 5432, "blackhole")


def scenario(lab):
    lab.deploy()
    lab.start()
    lab.sign_in()
    lab.settle()
    time.sleep(8)
    need(until(lab.write, 30), "no writes")
    primary, second, third = lab.settle()
    writer = netlab.Writer(lab)
    if not netlab.CONTROL:
        lab.stop(third)
        lab.work(primary, 150)
        lab.throttle(third, "4mbit")
        lab.start(third)
        need(until(lambda: third in lab.standbys(primary), 60), "the third does not return")
        time.sleep(8)
    standbys = lab.standbys(primary)
    need(standbys[second][1] == "sync", f"the roles have changed: {standbys}")
    say(standbys)
    route(lab, "add", primary, (second, third))
    time.sleep(9)
    route(lab, "del", primary, (second, third))
    healed = time.monotonic()
    served = until(lambda: writer.silence() < 1, 100)
    waited = time.monotonic() - healed
    say("served" if served else "still not served", f"{waited:.1f} s after the fault")
    return waited > 10


netlab.main(scenario)
