"""A rule that is far within its quota is accepted, on a container of up to 300,000 collections.

A container has 70,000 datasets of three files each. The trigger is that each has its files in three cells.
In the control all files are in one cell of the three.
"""

import time
import uuid

from lab import CONTROL, grid, named, run

DATASETS, A_CALL = 70_000, 2000


def story(lab):
    mei, files = lab.client("mei"), {}
    lab.k("cell", "close", "2")
    time.sleep(1.5)
    mei.make("mei:all", "CONTAINER")
    for kind, born, then in ("raw", 1, 2), ("calibration", 2, 0), ("log", 0, 1):
        mei.make(f"mei:{kind}")
        files[kind] = [f"mei:{kind}{n}" for n in range(1000)]
        for start in range(0, 1000, 200):
            mei.upload("A", f"mei:{kind}", *files[kind][start : start + 200])
        if not CONTROL:
            lab.k("cell", "open", then)
            lab.k("cell", "close", born)
            time.sleep(1.5)
    for start in range(0, DATASETS, A_CALL):
        some = {f"mei:d{n}": [named(own[n % 1000]) for own in files.values()] for n in range(start, start + A_CALL)}
        mei.ok("POST", "/dids", [named(did) | {"type": "DATASET", "dids": own} for did, own in some.items()])
        mei.attach("mei:all", *some)
    body = {"rules": [{"did": "mei:all", "where": "A|B", "id": uuid.uuid4().hex}]}
    time.sleep(20)
    for _ in range(2):
        began = time.monotonic()
        status, answer = mei.call("POST", "/v1/rules", body, timeout=200)
        print(f"{status} after {time.monotonic() - began:.0f} s:", str(answer)[:300])
        if status == 200 and not answer[0]["error"]:
            return None
    return f"two tries to state a rule on {DATASETS:,} datasets failed, with unlimited quota"


run(grid({name: f'site = "{name.lower()}"\nsettling = "0s"' for name in "AB"}), story, ("--cells", "3"))
