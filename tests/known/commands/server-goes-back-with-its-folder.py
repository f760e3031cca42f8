"""An erasure is undone. The stopped machine then goes back to before that, with its record of commits, as in a snapshot.
The stores stay as they are. In the control the catalogue's disk goes back alone.
"""

import shutil
import subprocess
import sys

sys.dont_write_bytecode = True
from lab import CONTROL, grid_of, run, until

GRID = grid_of(A="") + '[settings]\n"deletion.token_life" = "2s"\n"erasure.window" = "40s"\n"upload.keep" = "0s"\n'
SIZE = 100_000


def scenario(lab):
    parts = ["catalogue"] if CONTROL else ["catalogue", "commits"]
    lab.upload("demo:precious", "A", [SIZE], rule=True)
    lab.cli("erase", "demo:precious", "--yes")
    lab.cli("down")
    (snapshot := lab.folder / "snapshot").mkdir()
    subprocess.run(["cp", "-a", *parts, snapshot], cwd=lab.dir, check=True)
    lab.cli("up", "--detach")
    lab.cli("erase", "demo:precious", "--undo")
    lab.cli("down")
    for part in parts:
        shutil.rmtree(lab.dir / part)
        (snapshot / part).rename(lab.dir / part)
    lab.cli("up", "--detach")
    return until(lambda: lab.on_disk("A") < SIZE, 75)


run(GRID, scenario)
