"""Two nodes are lost after step 1 of a change of the database's password, and before step 2. The operator takes over,
and tries step 2 as well. The control does step 2 before the loss.
"""

import sys

sys.dont_write_bytecode = True
from lab import CONTROL, grid_of, run, start, until


def finishes(lab, seconds, *words):
    command = start(lab, *words)
    if not until(lambda: command.poll() is not None, seconds):
        command.kill()
    print("$ kestrel", *words, f"[{command.wait()}]\n{command.stdout.read()}", flush=True)
    return not command.returncode


def scenario(lab):
    lab.upload("demo:run", "A", [1000], rule=True)
    lab.cli("rotate", "database-password")
    if CONTROL:
        lab.cli("rotate", "database-password", "--admit")
    lab.cli("stop", *(f"catalogue-{n}{part}" for n in (2, 3) for part in ("", "-etcd", "-watchdog")))
    words = "take-over", "--node", "catalogue-1", "--one-disk", "--yes"
    until(lambda: False, 15)
    if finishes(lab, 120, *words):
        return False
    for log in lab.dir.glob("logs/*interim*"):
        print(log.read_text()[-1200:])
    finishes(lab, 45, "rotate", "database-password", "--admit")
    return not finishes(lab, 60, *words)


run(grid_of(A=""), scenario, "--ha")
