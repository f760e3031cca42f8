"""Two API machines lie 160 ms of round trip from the shipped HAProxy, and one freezes. The control has them at 20 ms."""

import time
from concurrent.futures import ThreadPoolExecutor

import lab as L

from tests.support.proxy import proxy_before


def scenario(lab):
    machines = [L.Relay(lab.url, delay=0.01 if L.CONTROL else 0.08) for _ in range(2)]

    def timed(_):
        began = time.monotonic()
        return lab.once(proxy, "GET", "/accounts/whoami", seconds=20)[0], round(time.monotonic() - began, 1)

    with proxy_before(lab.directory, [one.url for one in machines]) as proxy, ThreadPoolExecutor(8) as pool:
        time.sleep(4)
        for _ in range(3):
            L.require({status for status, _ in pool.map(timed, range(8))} == {200}, "calls fail before the freeze")
        print(
            "HAProxy, before the freeze:",
            *[line for line in lab.directory.log("haproxy").read_text().splitlines() if "DOWN" in line][:2],
            sep="\n  ",
        )
        machines[0].frozen = True
        time.sleep(6)
        print("Calls sent 6 s after the freeze (status, seconds):", after := list(pool.map(timed, range(8))))
    return any(status != 200 or seconds > 3 for status, seconds in after)


L.run(scenario)
