"""With two cells, a registration raises the store's reported capacity by twice its bytes, so room appears that is not there.

--control has one cell.
"""

import time

import lab
from lab import need, say, until

FREE, SIZE = 1_000_000, 20_000_000


def scenario(cluster):
    adopter = lab.Adopter(cluster, FREE)
    cluster.found(top="" if lab.CONTROL else "cells = 2", settings=lab.OFTEN)
    need(until(lambda: adopter.store().get("reported_capacity"), 60), "no space report")
    time.sleep(15)  # Each cell reads it for itself.
    need(adopter.register(SIZE), "no registration")
    time.sleep(15)
    store = adopter.store()
    room = store["capacity"] - store["used_bytes"]
    say(f"the store reports {FREE} bytes free. After registering {SIZE} that lay there, Kestrel sees room for {room}")
    file = {"did": "demo:large", "bytes": 5 * FREE, "adler32": "00000001"}
    say(
        f"an upload of {5 * FREE} bytes:",
        cluster.call("POST", "/v1/uploads", {"store": "ONE", "files": [file]})[1][:150],
    )
    return room > 2 * FREE


lab.main(scenario)
