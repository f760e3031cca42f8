"""Three machines that run the catalogue and the API are stopped in good order, 2.5 s apart, each with a call under way.
The first and the last are started again, and do not serve.

The stop is SIGTERM to `kestrel up`, which is what `kestrel down` and `systemctl stop` send. The primary goes first.
Up to four gaps are tried. --control lets each stop end before the next begins.
"""

import http.client
import time

import netlab
from netlab import CONTROL, HOSTS, NODES, need, say, until


def begin_call(lab, name):
    """A client that is still sending its request."""
    connection = http.client.HTTPSConnection(HOSTS[name], 8443, context=lab.tls, timeout=10)
    connection.putrequest("POST", "/dids")
    for header in ("X-Rucio-Auth-Token", lab.token), ("Content-Type", "application/json"), ("Content-Length", "1000"):
        connection.putheader(*header)
    connection.endheaders(b"[")
    return connection


def scenario(lab):
    lab.deploy(runs=("catalogue", "api", "daemons"))
    lab.start()
    lab.sign_in()
    for gap in (2.5, 2.2, 2.8, 1.9):
        lab.settle()
        time.sleep(10)
        order = primary, second, third = lab.settle()
        need(until(lab.write, 30), "no writes")
        calls = []
        for name in order:
            calls.append(begin_call(lab, name))
            time.sleep(0.2)
            lab.supervisors[name].terminate()
            lab.supervisors[name].wait(120) if CONTROL else time.sleep(gap - 0.2)
        need([lab.supervisors[name].wait(120) for name in NODES] == [0, 0, 0], "a stop failed")
        say("stopped", *order, "in turn" if CONTROL else f"{gap} s apart", "- starting the first and the last")
        lab.start(primary, third)
        if not until(lab.write, 90):
            say("no write for 90 s:", {name: (row["Role"], row.get("State")) for name, row in lab.members().items()})
            lab.start(second)
            say(f"{second} is started too. A write within 60 s: {bool(until(lab.write, 60))}")
            return True
        say("they serve")
        if CONTROL:
            break
        lab.start(second)
    return False


netlab.main(scenario)
