"""The primary dies just as its lagging synchronous standby changes roles with the other, and neither takes over.

--control lets the change end first.
"""

import threading
import time

import netlab
from netlab import CONTROL, need, say, sh, until


def scenario(lab):
    def confirmer():
        return lab.sql(primary, "SHOW synchronous_standby_names")[0][0].strip('"')

    lab.deploy()
    lab.start()
    lab.sign_in()
    lab.settle()
    time.sleep(8)
    primary, second, third = lab.settle()
    need(until(lab.write, 30), "no writes")
    writer = netlab.Writer(lab)
    lab.throttle(second, "1mbit")
    threading.Thread(target=lambda: [lab.add_metadata(10, 3) for _ in range(3)], daemon=True).start()
    need(until(lambda: confirmer() == third, 40, 0.02), "the standbys did not change roles")
    time.sleep(5 if CONTROL else 0)
    lab.kill(primary)
    sh("tc", "qdisc", "del", "dev", second, "root")
    time.sleep(2)
    served = until(lambda: writer.silence() < 1, 40)
    say(f"{primary} is switched off. A write within 40 s: {bool(served)}")
    lab.start(primary)
    need(until(lambda: writer.silence() < 1, 90), "no writes after its return")
    acknowledged = set(writer.names)
    lost = acknowledged - {name for (name,) in lab.sql(lab.settle()[0], "SELECT name FROM dids")}
    need(not lost, f"acknowledged writes were lost: {lost}")
    return not served


netlab.main(scenario)
