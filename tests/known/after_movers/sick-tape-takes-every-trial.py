"""One tape store fails its reads. A healthy disk is taken for stalled, and gets no recall from a healthy tape.

WAIT=SECONDS is how long it waits. --control: the failing tape's rule goes to another disk.
--mode=busy: the tape answers 429 instead of failing reads.
"""

import os
import sys
import time

from lab import CONTROL, add, grid, names, ok, progress, run, say, until, writes

MODE = next((a[7:] for a in sys.argv if a.startswith("--mode=")), "dead-disks")
WAIT = int(os.environ.get("WAIT", 150))


def story(lab):
    for user, tape, count in (("mei", "T1", 300), ("omar", "T2", 5)):
        lab.upload(user, f"{user}:d", tape, *names(user, count), size=20_000)
        until(lambda user=user: all(ok(lab, rule.id) for rule in lab.rules(f"{user}:d")), 60, "on tape")
    first = "OTHER" if CONTROL else "DISK"
    if MODE == "dead-disks":
        lab.k("fault", "T1", MODE)
    add(lab, "mei", "mei:d", first)
    if MODE != "dead-disks":
        until(lambda: writes(lab, first) > 5, 60, "first copies")
        lab.k("fault", "T1", MODE)
    time.sleep(50)
    say([line[-120:] for log in (lab.dir / "logs").glob("mover*") for line in log.open() if "No copy gets on" in line])
    rule, began = add(lab, "omar", "omar:d", "DISK"), time.monotonic()
    done = until(lambda: ok(lab, rule), WAIT)
    say(f"omar's rule after {time.monotonic() - began:.0f} s:", progress(lab, rule))
    for command in (("rule", "explain", rule), ("store", "list")):
        lab.k(*command, check=False, show=True)
    return not done and f"T2 and DISK are well and idle, and 5 files have not come in {WAIT} s"


tape = 'type = "tape"'
slow = '\nstandin = { rate = "1MB" }'
run(grid({"T1": tape + slow, "T2": tape, "DISK": "", "OTHER": ""}), story)
