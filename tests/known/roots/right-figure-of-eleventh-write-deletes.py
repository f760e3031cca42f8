"""A file is written by `--no-register`, then ten times with other bytes. `add_replicas` states the first, rightly.

--control: nine later writes.
"""

import os
import sys
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, PASSWORD, SetupFailed, grid, run

sys.path.insert(0, os.getcwd())
from tests.support.rucio import Rucio, RucioError


def story(lab):
    def upload(_):
        if rucio.run("--legacy", "upload", "--no-register", "--rse", "A", "--scope", "mei", file).returncode:
            raise SetupFailed("the upload")

    def register(size):
        try:
            return rucio.add_replicas(
                "A", [{"scope": "mei", "name": "f", "bytes": size, "adler32": f"{zlib.adler32(data):08x}"}]
            )
        except RucioError as error:
            return str(error).replace("\n", " ")

    lab.start(grid({"A": ""}, ("mei",), {"deletion.token_life": "3s"}))
    (file := lab.top / "f").write_bytes(data := os.urandom(1000))
    with Rucio(lab.top / "mei", lab.url, lab.ca, "mei", password=PASSWORD) as rucio:
        upload(0)
        file.write_bytes(os.urandom(500))
        with ThreadPoolExecutor(3) as threads:
            list(threads.map(upload, range(9 if CONTROL else 10)))
        print("At the store:", len(lab.bytes_of("A", "mei:f")))
        for _ in range(2):
            print("With the first write's figures:", outcome := register(1000))
            time.sleep(6)
            print("At the store:", left := [one.stat().st_size for one in lab.bytes_of("A", "mei:f")])
    return outcome is not True and 500 not in left and f"nothing is registered, and the writes left are {left}"


run(story)
