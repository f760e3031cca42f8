"""Copies and deletions a second at a real XRootD cluster, through a running Kestrel. Run from the repository's root:

python -m benchmarks.xrootd_cluster --files 5000
"""

import argparse
import os
import tempfile
import time
import zlib
from pathlib import Path

from kestrel.launcher.planning.certificates import Authority
from tests.support.cluster import Cluster, wait_until
from tests.support.xrootd import running_xrootd, running_xrootd_cluster, wait_for_marker

GRID = '[accounts.root]\nscopes = ["demo"]\n'
STATES = "SELECT count(*) AS n FROM replicas r JOIN stores s ON s.id = r.store WHERE s.name = %s"


def measure(cluster: Cluster, store: str, source: str, files: int) -> str:
    """From the rule's acknowledgement until it is OK, so with the redirector's first look-up."""
    rule = cluster.client.add_rule("demo:bench", where=store, source=source).id
    began = time.monotonic()
    wait_until(lambda: cluster.client.rule(rule).state == "OK", 3600, every=0.1)
    print(
        f"{source} to {store}: {files / (took := time.monotonic() - began):.0f} copies/s, in {took:.1f} s", flush=True
    )
    return str(rule)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=5000, help="Of 4 KiB each.")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--lookup", type=int, default=5, help="The redirector's look-up delay, in seconds.")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, Cluster((folder := Path(name)) / "kestrel", grid=GRID) as cluster:
        identity = Authority(cluster.directory.authority(cluster.directory.identity)).issue(folder / "tls")
        with (
            running_xrootd(folder / "source", cluster.url, identity, "SOURCE") as source,
            running_xrootd(folder / "single", cluster.url, identity, "SINGLE") as single,
            running_xrootd_cluster(folder / "nodes", cluster.url, identity, options.servers, options.lookup) as servers,
        ):
            for store in (source.store, single.store, servers[0].site.store):
                cluster.cli("store", "add", store.name, "--url", store.url, "--kind", store.kind or "xrootd")
                cluster.cli("store", "set", store.name, "--settling", "0s")
            cluster.cli("quota", "set", "root", "*", "1TB")
            lines = ["did,path,bytes,adler32"]
            for number in range(options.files):
                source.plant(f"old/{number}", data := os.urandom(4096))
                lines.append(f"demo:f{number},old/{number},4096,{zlib.adler32(data):x}")
            (manifest := folder / "manifest.csv").write_text("\n".join(lines))
            wait_for_marker(cluster, servers)
            cluster.cli("register", manifest, "--at", "SOURCE", "--dataset", "demo:bench", timeout=600)
            cluster.client.remove_rule(measure(cluster, "SINGLE", "SOURCE", options.files))
            wait_until(lambda: not cluster.sql(STATES, ["SINGLE"])[0]["n"], 3600, every=0.5)
            inward = measure(cluster, "CLUSTER", "SOURCE", options.files)
            print("on each server:", [len(list(server.site.root.glob("demo/*/*"))) for server in servers])
            measure(cluster, "SINGLE", "CLUSTER", options.files)
            cluster.client.remove_rule(inward)
            began = time.monotonic()
            wait_until(lambda: not cluster.sql(STATES, ["CLUSTER"])[0]["n"], 3600, every=0.25)
            print(f"at CLUSTER: {options.files / (time.monotonic() - began):.0f} deletions/s")


if __name__ == "__main__":
    main()
