"""Times jobs that add work faster than the daemons can do it, so that the API may slow them.

Each runs alone, under rules that want every file copied from A to B. It is timed until the client has finished, and
until all its rules are OK. The copies are then counted at the store.
"""

import json
import os
import re
import tempfile
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from uuid import uuid4

import click

from benchmarks import background
from benchmarks.background import Dataset
from benchmarks.breadth import GRID, SETTINGS, Bench
from kestrel.client.importing.run import NOT_IMPORTED
from kestrel.model.expressions import SWITCHES
from kestrel.model.names import replica_path
from kestrel.standin import synthetic
from tests.support.cluster import Cluster
from tests.support.stored import name_first

FILES_A_RULE = 23
BUSY = "SELECT FROM pending UNION ALL SELECT FROM tasks WHERE job = 'copy' LIMIT 1"
PROTOCOL = {"scheme": "https", "hostname": "127.0.0.1", "port": 1, "prefix": "/", "domains": {"wan": {"read": 0}}}


def _path(name):
    """Where a stand-in has the file's bytes."""
    return replica_path("demo", name, 1, 1)


def _ruled(bench, name):
    bench.cluster.client.create_dataset(f"demo:{name}")
    bench.cluster.client.add_rule(f"demo:{name}", where="B")
    return f"demo:{name}"


def upload(bench, count):
    (source := bench.folder / "source").mkdir()
    for name in map("new.{}".format, range(count)):
        (source / name).write_bytes(synthetic.content(name))
    did = _ruled(bench, "new")
    return count, lambda: bench.ours("upload", source, "--to", "A", "--dataset", did)


def register(bench, count):
    facts = {name: synthetic.facts(name) for name in map("found.{}".format, range(count))}
    lines = (f"{name},{_path(name)},{size},{adler32:08x}\n" for name, (size, adler32) in facts.items())
    (manifest := bench.folder / "manifest").write_text("did,path,bytes,adler32\n" + "".join(lines))
    did = _ruled(bench, "found")
    return count, lambda: bench.ours("register", manifest, "--at", "A", "--dataset", did)


def attach(bench, count, interface):
    background.load(bench.cluster.database_url, "demo", [old := Dataset("old", count, ("A",))])
    (listed := bench.folder / "names").write_text("\n".join(f"demo:{old.file(n)}" for n in range(count)))
    did = _ruled(bench, "gathered")
    if interface == "ours":
        return count, lambda: bench.ours("dataset", "attach", did, "--from-file", listed)
    return count, lambda: bench.stock("did", "content", "add", "--to-did", did, "--from-file", listed)


def add_rules(bench, count, interface):
    """One call for each, from the Python clients."""
    datasets = [Dataset(f"set{n}", FILES_A_RULE, ("A",)) for n in range(count)]
    background.load(bench.cluster.database_url, "demo", datasets)

    def action():
        with bench.rucio:
            for name, *_ in datasets:
                if interface == "ours":
                    bench.cluster.client.add_rule(f"demo:{name}", where="B")
                else:
                    bench.rucio.add_replication_rule([{"scope": "demo", "name": name}], 1, "B")

    return count * FILES_A_RULE, action


class _MadeUpRucio(BaseHTTPRequestHandler):
    """Has the server's `datasets` at A, each with a rule that B does not meet yet."""

    def do_GET(self):
        body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
        self.send_response(200)
        self.send_header("X-Rucio-Auth-Token", "token")
        self.end_headers()
        values = self._values(self.server.datasets, [one["name"] for one in body.get("dids", ())])
        self.wfile.write("\n".join(map(json.dumps, values)).encode())

    do_POST = do_GET

    def _values(self, datasets, asked):
        match self.path.strip("/").split("/"):
            case ["rses"]:
                return [{"rse": "A"}]
            case ["rses", "?expression=B"]:
                return [{"rse": "B"}]
            case ["rses", "A"]:
                return [{"rse_type": "DISK", "protocols": [PROTOCOL]} | dict.fromkeys(SWITCHES, True)]
            case ["scopes", *_]:
                return [[{"scope": "demo", "account": "root"}]]
            case ["accounts", "root"]:
                return [{"account_type": "SERVICE", "email": None, "status": "ACTIVE"}]
            case ["accounts"] | ["subscriptions", *_] | [*_, "identities"]:
                return []
            case [*_, "search?type=file"]:
                return [one.file(n) for one in datasets.values() for n in range(one.files)]
            case [*_, "search?type=collection"]:
                return list(datasets)
            case ["dids", "demo", name, "dids"]:
                return [self._record(datasets[name].file(n)) for n in range(datasets[name].files)]
            case ["dids", "bulkmeta"] | ["replicas", "list"]:
                return map(self._record, asked)
            case ["rules"]:
                return [self._record(name) | {"id": uuid4().hex} for name in datasets]
        return [] if self.path in {path for path, _ in NOT_IMPORTED.values()} else [{}]

    @staticmethod
    def _record(name):
        """Serves as a DID, its replicas and its rule."""
        size, adler32 = synthetic.facts(name)
        unset = "md5 guid weight activity priority source_replica_expression purge_replicas comments expires_at"
        return dict.fromkeys(unset.split()) | {
            "scope": "demo", "name": name, "account": "root", "bytes": size, "adler32": f"{adler32:08x}",
            "did_type": "DATASET", "monotonic": False, "is_open": False, "rses": {"A": [f"/{_path(name)}"]},
            "state": "REPLICATING", "copies": 1, "rse_expression": "B", "grouping": "DATASET", "locked": False,
            "states": {"A": "AVAILABLE"},
        }  # fmt: skip

    def log_message(self, *_):
        pass


def import_rucio(bench, count):
    server = ThreadingHTTPServer(("127.0.0.1", 0), _MadeUpRucio)
    server.datasets = {f"set{n}": Dataset(f"set{n}", FILES_A_RULE, ("A",)) for n in range(count)}
    threading.Thread(target=server.serve_forever, daemon=True).start()
    config = bench.folder / "rucio.cfg"
    config.write_text(f"[client]\nrucio_host = http://127.0.0.1:{server.server_port}\nusername = u\npassword = p")
    return count * FILES_A_RULE, lambda: bench.ours("import", "rucio", "--config", config)


def run(what, size, interface, prepare):
    with tempfile.TemporaryDirectory() as name, Cluster(Path(name) / "cluster", SETTINGS, grid=GRID) as cluster:
        Path(name).chmod(0o755)  # PostgreSQL may run as another user.
        bench = Bench(cluster, Path(name), "")
        files, action = prepare(bench, size)
        started = time.monotonic()
        bench.time(what, size, interface, action)
        cluster.wait_until(lambda: not cluster.sql(BUSY), 900, every=0.25)
        seconds = time.monotonic() - started
        print(f"  all OK after {seconds:.1f} s, {files / seconds:,.0f} copies a second, load {os.getloadavg()[0]:.0f}")
        assert {rule["state"] for rule in cluster.client.get("/rules")} == {"OK"}
        assert len({name_first(path).rpartition(".")[0] for path in cluster.store_files("B")}) == files
        cluster.check()


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--files", default=29_000, help="Uploaded or registered.")
@click.option("--attached", default=130_000)
@click.option("--rules", default=3100, help=f"Stated or imported, each on {FILES_A_RULE} files.")
@click.option("--only", default="", help="A regular expression for 'WHAT INTERFACE'.")
def main(files, attached, rules, only):
    for what, size, interface, prepare in [
        ("Upload", files, "ours", upload),
        ("Register", files, "ours", register),
        ("Attach", attached, "ours", lambda *given: attach(*given, "ours")),
        ("Attach", attached, "stock", lambda *given: attach(*given, "stock")),
        ("Add rules", rules, "ours", lambda *given: add_rules(*given, "ours")),
        ("Add rules", rules, "stock", lambda *given: add_rules(*given, "stock")),
        ("Import rules", rules, "ours", import_rucio),
    ]:
        if re.search(only, f"{what} {interface}"):
            run(what, size, interface, prepare)


if __name__ == "__main__":
    main()
