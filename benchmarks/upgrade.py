"""How long calls pause for `kestrel upgrade` from the last release, and for a lone server's crash after bulk writes.

python -m benchmarks.upgrade [--files 2000000] [--rows 5000000]
"""

import argparse
import itertools
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import contextmanager, suppress
from uuid import uuid4

import requests

from tests.support.api import Http
from tests.support.released import RELEASES, SETTINGS, ReleasedCluster

_FILL = "CREATE TABLE bulk AS SELECT n, md5(n::text) FROM generate_series(1, %d) n; CREATE INDEX ON bulk (md5)"


@contextmanager
def timed(cluster, what):
    """Prints the longest time in which no dataset was made."""
    http, over, times = Http(cluster.url, cluster.ca_file, cluster.client.token()), threading.Event(), []

    def write():
        while not over.wait(0.02):
            with suppress(requests.RequestException):
                if http("POST", f"/dids/demo/{uuid4().hex}", {"type": "DATASET"}).ok:
                    times.append(time.monotonic())

    (thread := threading.Thread(target=write, daemon=True)).start()
    cluster.wait_until(lambda: times)
    began = time.monotonic()
    yield
    goal, took = len(times) + 10, time.monotonic() - began
    cluster.wait_until(lambda: len(times) > goal)
    over.set()
    thread.join()
    print(f"{what}: {took:.1f} s, and writes paused for {max(b - a for a, b in itertools.pairwise(times)):.1f} s.")


def fill(cluster, files):
    """With the release's own loader, in datasets of 1,000 files with two replicas."""
    loader = cluster.dir / "release/background.py"
    loader.write_bytes(subprocess.check_output(["git", "show", f"{cluster.commit}:benchmarks/background.py"]))
    options = f"--dir={cluster.dir}", f"--datasets={files // 1000}", "--stores=A,B", "--jobs=3"
    subprocess.run([sys.executable, loader, *options], env=cluster.environment, check=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=0, help="in the catalogue, in whole thousands")
    parser.add_argument("--rows", type=int, default=5_000_000, help="of the bulk write before the crash")
    parser.add_argument("--rest", type=float, default=10, help="seconds between that and the crash")
    options = parser.parse_args()
    settings = SETTINGS | {"standin.synthetic": "true", "audit.every": "never"}
    with tempfile.TemporaryDirectory() as folder, ReleasedCluster(folder, settings, commit=RELEASES[-1]) as cluster:
        if options.files >= 1000:
            fill(cluster, options.files)
        cluster.use_today()
        with timed(cluster, "The upgrade"):
            cluster.cli("upgrade", timeout=600)
        cluster.sql(_FILL % options.rows)
        time.sleep(options.rest)
        with timed(cluster, "The crash"):
            cluster.kill("catalogue")


if __name__ == "__main__":
    main()
