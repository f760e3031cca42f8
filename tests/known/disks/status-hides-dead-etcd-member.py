"""The disk with one node's etcd log turns read-only, so its member cannot run. The status is asked for 75 s.
The primary's machine then goes down.

With --control the member is only killed, and starts again.
"""

import sys

sys.dont_write_bytecode = True
import signal
import subprocess
import time
import uuid

import psutil
from lab import CONTROL, grid, own_mounts, run, say, send, until

own_mounts()


def story(lab):
    lab.start(grid({"A": ""}, ["mei"]), "--ha")
    until(lambda: "All is well" in lab.k("status").stdout, 60, "a sound cluster")
    [primary] = [row.split()[1] for row in lab.k("ps").stdout.splitlines() if row.endswith("primary")]
    other = min({"catalogue-1", "catalogue-2"} - {primary})
    member, log = psutil.Process(lab.pid(f"{other}-etcd")), lab.dir / f"{other}.etcd"
    if not CONTROL:
        subprocess.run(["mount", "--bind", log, log], check=True)
        lab.mounts.append(log)
        subprocess.run(["mount", "-o", "remount,ro,bind", log], check=True)
    send([member, *member.children()], signal.SIGKILL)
    time.sleep(20)
    silent = not until(lambda: "All is well" not in lab.k("status").stdout or time.sleep(4), 55)
    say(*[row for row in lab.k("ps").stdout.splitlines() if f"{other}-etcd" in row])
    say(lab.k("status").stdout[:120])
    for part in "etcd", "patroni", "watchdog":
        lab.k("stop", f"{primary}-{part}")

    def write():
        return lab.root.call("POST", f"/dids/mei/{uuid.uuid4().hex}", {"type": "DATASET"}, timeout=10)[0] == 201

    goes_on = until(write, 45)
    say(f"without {primary}, writes go on:", goes_on)
    if silent and not goes_on:
        return 'the status said "All is well" of a catalogue that the next single failure stopped'


run(story)
