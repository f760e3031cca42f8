"""A network fault at the primary alone stops writes while it lasts, although a synchronous standby was named.

By default the primary's machine drops PostgreSQL's port to and from both other nodes. The API still reaches it.
--in-turn closes only its own port, as the mended find did, but to the synchronous standby 4 s before the third node.
--control closes only its own port, to both at once.
"""

import sys
import time

import netlab
from netlab import CONTROL, HOSTS, need, say, sh, until


def scenario(lab):
    def close(node, side):
        sh(*lab.on(primary), "ip", "rule", "add", "to", HOSTS[node], "ipproto", "tcp", side, 5432, "blackhole")

    lab.deploy()
    lab.start()
    lab.sign_in()
    lab.settle()
    time.sleep(8)
    primary, second, third = lab.settle()
    need(until(lab.write, 30), "no writes")
    writer = netlab.Writer(lab)
    in_turn = "--in-turn" in sys.argv and not CONTROL
    for node in (second, third):
        close(node, "sport")
        if in_turn:
            time.sleep(4)
        elif not CONTROL:
            close(node, "dport")
    time.sleep(10)
    if until(lambda: writer.silence() < 1, 60):
        say(f"writes went on after {writer.gap():.1f} s")
        return False
    say(f"{primary} led, and {second} was its synchronous standby.")
    say("no write for 70 s:", {name: (row["Role"], row.get("State")) for name, row in lab.members().items()})
    lab.kill(primary)
    say(f"{primary} is switched off. A write within 30 s: {bool(until(lab.write, 30))}")
    return True


netlab.main(scenario)
