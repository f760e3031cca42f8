"""The API is stopped and started while a `rucio upload` waits for the settling. --control: the verifier is."""

import os
import threading
import time

from lab import CONTROL, grid, rucio, run, until


def story(lab):
    (path := lab.top / "result").write_bytes(os.urandom(5000))
    out = []
    thread = threading.Thread(
        target=lambda: out.extend(rucio(lab, "mei", "upload", "--rse", "D", "--scope", "mei", "mei:run7", path))
    )
    thread.start()
    until(lambda: len(lab.on_disk("result")) == 2, 40, "the copy")
    time.sleep(2)
    for command in ("stop", "start"):
        lab.k(command, "verifier" if CONTROL else "api")
    time.sleep(10)
    thread.join()
    until(lambda: lab.states("mei:result") == {"D": "AVAILABLE"}, 60, "the settling")
    time.sleep(3)
    members = [str(one.did) for one in lab.root.replicas("mei:run7")]
    print(
        "exit",
        out[0],
        lab.states("mei:result"),
        "in the dataset:",
        members,
        "its rule:",
        lab.rules("mei:run7")[0].state,
    )
    return not members and "the file is AVAILABLE, but in no dataset and under no rule"


run(grid({"D": 'settling = "25s"'}), story)
