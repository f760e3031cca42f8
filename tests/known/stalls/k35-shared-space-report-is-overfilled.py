"""Two stores in one share of a space report must together stay within its free space.

The share has 10 MB free. Rules ask for 8 MB at each store. In the control they ask for all 16 MB at one.
"""

import json
import time

from lab import CONTROL, grid, run, until

FREE = 10_000_000


def story(lab):
    share = {
        "name": "kestrel",
        "path": ["/data"],
        "totalsize": 100 * FREE,
        "usedsize": 99 * FREE,
        "timestamp": int(time.time()),
    }
    (folder := lab.top / "reports").mkdir()
    (folder / "srr.json").write_text(json.dumps({"storageservice": {"storageshares": [share]}}))
    url = lab.serve(folder) + "/srr.json#kestrel"
    for store in "BC":
        lab.k("store", "set", store, "--space-report", url)
    until(
        lambda: all("10" in lab.k("store", "show", store).stdout.partition("eport")[2] for store in "BC"),
        30,
        "the reports",
    )
    time.sleep(5)
    mei = lab.client("mei")
    for name, store in (("one", "B"), ("two", "B" if CONTROL else "C")):
        mei.make(f"mei:{name}")
        mei.upload("A", f"mei:{name}", *(f"mei:{name}.{number}" for number in range(8)), size=1_000_000)
        mei.call("POST", "/v1/rules", {"rules": [{"did": f"mei:{name}", "where": store}]})

    def written():
        return sum(file.stat().st_size for file in lab.dir.glob("stores/[BC]/files/mei/*/*"))

    until(written, 60, "the first copy")
    until(lambda: written() > FREE, 20)
    time.sleep(3)
    print(f"written into the share: {written():,} bytes")
    return written() > FREE and f"Kestrel wrote {written():,} bytes into a share that had {FREE:,} free"


run(grid(), story)
