"""Registers and attaches files as PanDA does: in calls of 100, each file with a GUID and two keys, and all twice.

    python -m benchmarks.registering [--files 8000] [--api 6 --store 3]

The files are at the store beforehand, either under their own names or where `lfns2pfns` told a pilot to write.
By default the API and the store have one process each. The comparison with Rucio has the numbers above.
"""

import argparse
import os
import secrets
import tempfile
import time
import zlib
from pathlib import Path
from uuid import uuid4

from benchmarks.peer.harness import file_name, report, require, together
from tests.support.cluster import Cluster

GRID = '[stores.A]\nstandin = { processes = %d }\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n'
A_CALL = 100


def written(cluster, root, name, *, by_pilot):
    path = name.lstrip("/")
    if by_pilot:
        [url] = cluster.client.get("/rses/A/lfns2pfns", lfn=f"demo:{name}", operation="write").values()
        cluster.client.get("/credentials/signurl", rse="A", url=url, op="write")
        path = url.removeprefix(root)
    (file := cluster.directory.store_root("A") / path).parent.mkdir(parents=True, exist_ok=True)
    file.write_bytes(data := os.urandom(100))
    meta = {"guid": str(uuid4()), "events": 100, "panda_id": secrets.randbits(32)}
    return {"scope": "demo", "name": name, "bytes": len(data), "adler32": f"{zlib.adler32(data):08x}", "meta": meta}


def measure(cluster, count, clients, *, by_pilot):
    tag, root = secrets.token_hex(4), cluster.json("store", "show", "A")["url"]
    names = [("" if by_pilot else f"/store/{tag}/") + file_name(tag, number) for number in range(count)]
    files = together(lambda name: written(cluster, root, name, by_pilot=by_pilot), names)
    datasets = [f"{tag}.{number}" for number in range(clients)]
    for dataset in datasets:
        cluster.client.create_dataset(f"demo:{dataset}")
    calls = [
        {"scope": "demo", "name": datasets[start // A_CALL % clients], "rse": "A", "dids": files[start:][:A_CALL]}
        for start in range(0, count, A_CALL)
    ]

    def send(call):
        cluster.client.post("/dids/attachments", {"attachments": [call], "ignore_duplicate": True})

    rates = []
    for _ in range(2):
        began = time.monotonic()
        together(send, calls, clients)
        rates.append(count / (time.monotonic() - began))
    found = [one for dataset in datasets for one in cluster.client.get(f"/replicas/demo/{dataset}/datasets")]
    require(sum(one["available_length"] for one in found) == count, "some files are not listed")
    report("by_pilot" if by_pilot else "in_place", files=count, clients=clients, per_s=rates[0], again_per_s=rates[1])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=8000)
    parser.add_argument("--api", type=int, default=1, help="processes")
    parser.add_argument("--store", type=int, default=1, help="processes")
    options = parser.parse_args()
    count, settings = options.files, {"processes.api": options.api}
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), settings, grid=GRID % options.store) as cluster:
        for by_pilot in False, True:
            for clients in 1, 8:
                measure(cluster, count // 4 if by_pilot else count, clients, by_pilot=by_pilot)


if __name__ == "__main__":
    main()
