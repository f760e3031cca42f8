"""`rucio upload --no-register` of more than the quota. The control leaves that option out, and is refused."""

import os

from lab import CONTROL, grid_of, run, stock, until


def scenario(lab):
    lab.cli("quota", "set", "root", "*", "1MB")  # Within the quota the bytes go too, but only after a day.
    (path := lab.folder / "out.root").write_bytes(os.urandom(2_000_000))
    option = [] if CONTROL else ["--no-register"]
    done = stock(lab, "--legacy", "upload", *option, "--rse", "A", "--scope", "demo", str(path))
    print(f"exit {done.returncode}: {done.stderr.splitlines()[-1]}\nbytes at the store: {lab.on_disk('A')}")
    gone = until(lambda: lab.on_disk("A") == 0, 90)
    print(f"later: {lab.on_disk('A')}")
    return done.returncode == 0 and gone


run(grid_of(A=""), scenario)
