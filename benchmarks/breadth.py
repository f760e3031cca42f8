"""Times everyday features through our command, the stock client and plain HTTP, on small and large inputs.

Each time includes the program's start-up, and each answer is checked. The stock client is spared the largest inputs.
"""

import os
import re
import resource
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from urllib.parse import urlencode

import click
import msgspec

from benchmarks import background
from benchmarks.background import Dataset
from benchmarks.big_rules import cpu_seconds, processes_of
from kestrel.standin import synthetic
from tests.support.cluster import Cluster
from tests.support.rucio import Rucio
from tests.support.stored import name_first

GRID = """[stores.A]\n[stores.B]\n[stores.C]\n[stores.OLD]\n[accounts.mei]\n[accounts.raj]
[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1PB" }"""
SETTINGS = {"standin.synthetic": "true", "standin.sync": "false", "scrub.every": "never", "erasure.window": "1s"}
FEW = 37
STOCK_AT_MOST = 100_000  # It keeps a whole answer in memory, to lay it out as a table.
NAMES_A_CALL = 5000


class Bench:
    def __init__(self, cluster, folder, only):
        self.cluster, self.folder, self._only = cluster, folder, re.compile(only)
        self._token, self._processes = cluster.client.token(), processes_of(cluster)
        login = cluster.profile
        self.rucio = Rucio(folder / "stock", cluster.url, cluster.ca_file, "root", login.username, login.password)

    def ours(self, *arguments):
        return self.cluster.cli(*arguments, timeout=None).stdout

    def stock(self, *arguments):
        return self.rucio.cli(*arguments)

    def http(self, path, body=None, method=None):
        options = ["-sS", "--fail-with-body", "--cacert", self.cluster.ca_file, "--noproxy", "*"]
        options += ["-H", f"X-Rucio-Auth-Token: {self._token}", *(["-X", method] if method else [])]
        if body is not None:
            options += ["--data-binary", "@-"]
        command = ["curl", *options, self.cluster.url + path]
        return subprocess.run(
            command, input=msgspec.json.encode(body), stdout=subprocess.PIPE, check=True
        ).stdout.decode()

    def wants(self, label):
        return self._only.search(label)

    def time(self, what, size, interface, action):
        before, own, started = cpu_seconds(self._processes), _children_cpu(), time.monotonic()
        result = action()
        seconds, spent = time.monotonic() - started, cpu_seconds(self._processes) - before
        spent["client"] = _children_cpu() - own
        cpu = ", ".join(f"{role} {time:.1f}" for role, time in spent.most_common(3))
        print(f"{what:<28}{size:>10,} {interface:<6}{seconds:7.2f} s   CPU: {cpu}", flush=True)
        return result

    def read(self, what, size, pattern, **interfaces):
        """Each answer must have `size` different matches of the pattern."""
        for interface, arguments in interfaces.items():
            if self.wants(f"{what} {size} {interface}") and not (interface == "stock" and size > STOCK_AT_MOST):
                text = self.time(what, size, interface, partial(getattr(self, interface), *arguments))
                assert len(set(re.findall(pattern, text))) == size, text[:1000]


def _children_cpu():
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def _named(names):
    return [{"scope": "demo", "name": name} for name in names]


def _search_path(kind, **wanted):
    return "/dids/demo/dids/search?" + urlencode({"type": kind, "filters": repr([wanted])})


def list_files(bench, dataset):
    name, did = dataset.name, f"demo:{dataset.name}"
    read = partial(bench.read, size=dataset.files, pattern=rf"{name}\.\d{{8}}")
    read(
        "List files",
        ours=("dataset", "files", did),
        stock=("did", "content", "list", did),
        http=[f"/dids/demo/{name}/files"],
    )
    read("List files as JSON", ours=("dataset", "files", did, "--json"))
    read(
        "List replicas",
        ours=("replica", "list", did),
        stock=("replica", "list", "file", did),
        http=("/replicas/list", {"dids": _named([name])}),
    )
    read(
        "Search files by name",
        ours=("search", f"{did}.*", "--type", "file"),
        stock=("did", "list", f"{did}.*", "--filter", "type=file", "--short"),
        http=[_search_path("file", name=f"{name}.*")],
    )
    bench.read(
        f"Show a dataset of {dataset.files:,}",
        1,
        rf"\b{name}\b",
        ours=("dataset", "show", did),
        stock=("did", "show", did),
        http=[f"/dids/demo/{name}"],
    )


def list_rules(bench, account, count):
    read = partial(bench.read, size=count, pattern=rf"{account}\.\d{{6}}")
    read(
        "List rules",
        ours=("rule", "list", "--account", account),
        stock=("rule", "list", "--account", account),
        http=[f"/accounts/{account}/rules"],
    )
    read(
        "Search datasets by name",
        ours=("search", f"demo:{account}.*"),
        stock=("did", "list", f"demo:{account}.*", "--short"),
        http=[_search_path("collection", name=f"{account}.*")],
    )
    read("Search datasets by length", ours=("search", f"demo:{account}.*", "length=2"))


def attach(bench, dataset):
    """Then detaches them again. No rule covers the new dataset."""
    names = [dataset.file(number) for number in range(dataset.files)]
    dids = [f"demo:{name}" for name in names]
    (listed := bench.folder / "names").write_text("\n".join(dids))

    def in_calls(method, name):
        for start in range(0, len(names), NAMES_A_CALL):
            bench.http(f"/dids/demo/{name}/dids", {"dids": _named(names[start : start + NAMES_A_CALL])}, method)

    ways = {
        "ours": [
            lambda name, verb=verb: bench.ours("dataset", verb, f"demo:{name}", "--from-file", listed)
            for verb in ("attach", "detach")
        ],
        "stock": [
            lambda name: bench.stock("did", "content", "add", "--to-did", f"demo:{name}", "--from-file", listed),
            lambda name: bench.stock("did", "content", "remove", "--from-did", f"demo:{name}", *dids[:NAMES_A_CALL]),
        ][: 1 + (len(dids) <= NAMES_A_CALL)],
        "http": [partial(in_calls, "POST"), partial(in_calls, "DELETE")],
    }
    for interface, actions in ways.items():
        if bench.wants(f"Attach {dataset.files} {interface}"):
            bench.cluster.client.create_dataset(f"demo:{(name := f'to-{interface}-{dataset.name}')}")
            for action, (what, left) in zip(actions, [("Attach", dataset.files), ("Detach", 0)], strict=False):
                bench.time(what, dataset.files, interface, partial(action, name))
                assert bench.cluster.client.get(f"/dids/demo/{name}")["length"] == left


def move_files(bench, label, sizes):
    for interface in ("ours", "stock"):
        if not bench.wants(f"Upload {label} {interface}"):
            continue
        name = f"{label}-{interface}"
        (source := bench.folder / name).mkdir()
        for number, size in enumerate(sizes):
            (source / f"{name}.{number}").write_bytes(os.urandom(size))
        back, did = bench.folder / "back", f"demo:{name}"
        upload, download = {
            "ours": [("upload", source, "--to", "C", "--dataset", did), ("download", did, "--to", back / name)],
            "stock": [("upload", "--rse", "C", "--scope", "demo", did, source), ("download", did, "--dir", back)],
        }[interface]
        for what, arguments in (("Upload", upload), ("Download", download)):
            bench.time(f"{what} {label} files", len(sizes), interface, partial(getattr(bench, interface), *arguments))
        for file in source.iterdir():
            copy = back / name / file.name
            assert file.read_bytes() == copy.read_bytes()
            file.unlink()
            copy.unlink()


def erase(bench, dataset, interface):
    """Until the last copy has been deleted, with an undo window of 1 s. The stock command only sets a later date."""
    did = f"demo:{dataset.name}"
    arguments = {
        "ours": ("erase", did, "--yes"),
        "stock": ("did", "remove", did),
        "http": (f"/v1/erasures/demo/{dataset.name}", None, "POST"),
    }[interface]
    stored = "SELECT sum(files) AS files FROM counters WHERE kind = 'stored'"
    after = [{"files": bench.cluster.sql(stored)[0]["files"] - dataset.files}]

    def action():
        getattr(bench, interface)(*arguments)
        if interface != "stock":
            bench.cluster.wait_until(lambda: bench.cluster.sql(stored) == after, 900, every=0.1)

    if bench.wants(f"Erase {dataset.files} {interface}"):
        bench.time("Erase", dataset.files, interface, action)


def drain(bench, dataset):
    if bench.wants("Drain"):
        bench.time("Drain", dataset.files, "ours", lambda: bench.ours("store", "drain", "OLD", "--to", "B", "--wait"))
        found = {name_first(path).rpartition(".")[0]: path.read_bytes() for path in bench.cluster.store_files("B")}
        assert found == {name: synthetic.content(name) for name in map(dataset.file, range(dataset.files))}


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--files", default=3_000_000, help="In the largest dataset.")
@click.option("--medium", default=41_000, help="Files that are attached, erased or drained, and rules of one account.")
@click.option("--small-files", default=300, help="Uploaded and downloaded, of 1 to 16 KiB.")
@click.option("--only", default="", help="A regular expression for 'WHAT SIZE INTERFACE'.")
def main(files, medium, small_files, only):
    listed = [Dataset(name, size, ("A", "C")) for name, size in (("few", FEW), ("some", medium), ("most", files))]
    rules = {"mei": FEW, "raj": medium}
    ruled = [Dataset(f"{owner}.{n:06}", 2, ("A",), owner) for owner, count in rules.items() for n in range(count)]
    sizes = {"ours": (FEW, medium), "stock": (FEW,), "http": (FEW,)}
    doomed = [(Dataset(f"old-{way}-{size}", size, ("A",)), way) for way in sizes for size in sizes[way]]
    drained = Dataset("drained", medium, ("OLD",), ruled=False)
    with tempfile.TemporaryDirectory() as name, Cluster(Path(name) / "cluster", SETTINGS, grid=GRID) as cluster:
        Path(name).chmod(0o755)  # PostgreSQL may run as another user.
        background.load(cluster.database_url, "demo", [*listed, *ruled, *dict(doomed), drained])
        print(f"Python {sys.version.split()[0]} on {len(os.sched_getaffinity(0))} cores")
        bench = Bench(cluster, Path(name), only)
        bench.read("Status", 1, r"\bOLD\b", ours=["status"], http=["/v1/status"])
        for dataset in listed:
            list_files(bench, dataset)
        for account, count in rules.items():
            list_rules(bench, account, count)
        for dataset in listed[:2]:
            attach(bench, dataset)
        move_files(bench, "small", [1024 + 15 * 1024 * n // small_files for n in range(small_files)])
        move_files(bench, "large", [250_000_000] * 3)
        for dataset, interface in doomed:
            erase(bench, dataset, interface)
        drain(bench, drained)
        cluster.check()


if __name__ == "__main__":
    main()
