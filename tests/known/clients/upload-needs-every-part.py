"""While one cell of a spread dataset is away, `kestrel upload` and `kestrel register` can add no file to it.

The dataset's home is well, and Rucio's client adds one. With --control the stopped cell has no file of the dataset.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, SetupFailed, run


def scenario(lab):
    for name in ("first", "second", "stock", "new"):
        (lab.folder / name).write_bytes(os.urandom(500))
    (lab.folder / "list.csv").write_text(
        "path,bytes,adler32\n{path},{bytes},{adler32}\n".format(**lab.plant("A", "old/x", b"x"))
    )
    lab.births_in(1)
    lab.cli("upload", "first", "--to", "A", "--dataset", "demo:run")
    lab.births_in(2)
    lab.cli("upload", "second", "--to", "A", "--dataset", "demo:other" if CONTROL else "demo:run")
    lab.births_in(1)
    lab.cli("stop", "cell2-catalogue", "--dir", lab.dir)
    time.sleep(8)
    lab.attempt("--legacy", "upload", "--rse", "A", "--scope", "demo", "stock", "demo:run", program="rucio", show=False)
    if [one["name"] for one in lab.root.get("/dids/demo/stock/parents")] != ["run"]:
        raise SetupFailed("Rucio's client added no file")
    print("Rucio's client has added a file to demo:run.")
    commands = "upload new --to A --dataset demo:run", "register list.csv --at A --dataset demo:run --no-rule"
    return any(done.returncode for done in ThreadPoolExecutor().map(lambda one: lab.attempt(*one.split()), commands))


run(scenario, "--cells", "3")
