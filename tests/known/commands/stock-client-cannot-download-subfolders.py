"""`rucio download` of a folder that `kestrel upload` sent. In the control it has no subfolder."""

import os

from lab import CONTROL, grid_of, run, stock


def scenario(lab):
    path = lab.folder / "run7" / ("a.root" if CONTROL else "day1/a.root")
    path.parent.mkdir(parents=True)
    path.write_bytes(data := os.urandom(1000))
    lab.cli("upload", str(lab.folder / "run7"), "--to", "A", "--dataset", "demo:run7")
    done = stock(lab, "download", "demo:run7", "--dir", str(lab.folder / "out"))
    print(f"exit {done.returncode}:", *done.stderr.splitlines()[-3:], sep="\n")
    return data not in [one.read_bytes() for one in (lab.folder / "out").rglob("*") if one.is_file()]


run(grid_of(A=""), scenario)
