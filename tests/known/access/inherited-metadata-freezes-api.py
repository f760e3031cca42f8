"""Omar puts a dataset of Mei's, with 100 files, into 1,000 containers of his own, each with 20 keys of its own.
She asks for her files' inherited metadata, and a third account looks up one file. The control's containers are empty.
"""

import json
import threading
import time
from pathlib import Path

import requests
from lab import CONTROL, run

PATIENCE = 3


def scenario(lab):
    mei, omar, waits, ended = lab.login("mei"), lab.login("omar"), [], threading.Event()
    files = lab.upload("mei", "user.mei:run7", "A_DISK", count=100, size=10, rule=True)
    [api] = (one["pid"] for one in json.loads(lab.cli("ps", "--json")) if one["role"] == "api")
    common = {
        "scope": "user.omar",
        "type": "CONTAINER",
        "dids": [] if CONTROL else [{"scope": "user.mei", "name": "run7"}],
    }
    for start in range(0, 1000, 100):
        own = ({"name": f"c{n}", "meta": {f"k{n}_{key}": 1 for key in range(20)}} for n in range(start, start + 100))
        omar.send("POST", "/dids", [common | one for one in own])

    def cpu():
        return sum(map(int, Path(f"/proc/{api}/stat").read_text().rpartition(")")[2].split()[11:13])) / 100

    def look_up():
        while not ended.wait(0.05):
            began, before = time.monotonic(), cpu()
            status = lab.root.send("POST", "/v1/downloads", {"dids": files[:1]}).status_code
            waits.append((round(cpu() - before, 1), round(time.monotonic() - began, 1), status))

    (thread := threading.Thread(target=look_up)).start()
    time.sleep(1)
    began = time.monotonic()
    try:
        names = [dict(zip(("scope", "name"), did.split(":"), strict=False)) for did in files]
        reply = mei.send("POST", "/dids/bulkmeta", {"dids": names, "inherit": True})
        print(
            f"she gets {reply.status_code}, with {len(reply.content):,} bytes, after {time.monotonic() - began:.1f} s"
        )
    except requests.RequestException as error:
        print("she gets no answer:", type(error).__name__)
    finally:
        ended.set()
        thread.join()
    print("the slowest look-ups, as the API's CPU meanwhile, seconds and status:", sorted(waits)[-3:])
    return max(waits)[0] > PATIENCE  # By CPU, so that a busy machine does not count.


run(scenario)
