"""What the transfer benchmarks share: a cluster, timed rules, and evidence from the stores."""

import math
import os
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from multiprocessing import get_context
from pathlib import Path

import click
import psutil

from benchmarks.mix.records import name_in
from kestrel.standin import synthetic
from kestrel.standin.log import read_log
from tests.support.cluster import Cluster, wait_until

SCOPE = "old"
ACCOUNTS = ("root", "ada", "ben", "cho")

folder_option = click.option(
    "--folder", type=click.Path(exists=True, path_type=Path), help="Where the stores' files go, such as /dev/shm."
)


@contextmanager
def running(stores, settings=None, folder=None):
    """`stores` gives each store's lines in the grid file."""
    grid = "".join(f"[stores.{name}]\n{lines}\n" for name, lines in stores.items())
    grid += "".join(f'[accounts.{name}]\nscopes = ["{name}"]\nquotas = {{ "*" = "unlimited" }}\n' for name in ACCOUNTS)
    settings = {"standin.sync": "false", "standin.synthetic": "true", "audit.every": "never"} | (settings or {})
    with tempfile.TemporaryDirectory(prefix="kestrel-") as top, tempfile.TemporaryDirectory(dir=folder) as files:
        os.chmod(top, 0o755)  # PostgreSQL may run as another user.
        Path(top, "stores").symlink_to(files)
        with Cluster(top, settings, grid=grid) as cluster:
            try:
                wait_until(lambda: not cluster.sql("SELECT FROM stores WHERE marker IS NULL"), 120)
                yield cluster
                for process in cluster.processes("mover"):
                    for line in cluster.log(process["name"]).splitlines():
                        if '"level": "error"' in line:
                            print(f"{process['name']} logged an error: {line[:400]}")
            finally:
                Path(top, "stores").unlink()


class TimedRules:
    """States rules on schedule, however slow the answers, and notes how long each takes to be OK."""

    def __init__(self, client, poll_every=0.02):
        self._client, self._poll_every = client, poll_every
        self._open = {}
        self._pool = ThreadPoolExecutor(32)
        self._sent = []
        self._finished = threading.Event()
        self._polling = self._pool.submit(self._poll)
        self.done = []  # Each rule's label, scheduled time and seconds.

    def add(self, label, dataset, store, account="root", at=None):
        at = at or time.time()
        time.sleep(max(0, at - time.time()))
        self._sent.append(self._pool.submit(self._add, label, dataset, store, account, at))

    def _add(self, label, dataset, store, account, at):
        self._open[self._client.add_rule(f"{SCOPE}:{dataset}", where=store, account=account).id] = label, at

    def _poll(self):
        while not self._finished.wait(self._poll_every) and threading.main_thread().is_alive():
            ids = list(self._open)
            for start in range(0, len(ids), 1000):
                states = self._client.post("/v1/rules/progress", {"ids": ids[start : start + 1000]})
                for id_ in (id_ for id_, progress in states.items() if progress["state"] == "OK"):
                    label, at = self._open.pop(id_)
                    self.done.append((label, at, time.time() - at))

    def finish(self, timeout):
        """Rules that are not OK by then count as taking for ever."""
        for sent in self._sent:
            sent.result()
        give_up = time.time() + timeout
        while self._open and time.time() < give_up:
            time.sleep(0.1)
        self._finished.set()
        self._polling.result()
        self.done += [(label, at, math.inf) for label, at in self._open.values()]

    def summary(self, label, since=0, until=math.inf):
        times = sorted(seconds for each, at, seconds in self.done if each == label and since <= at < until)
        median, p99 = times[len(times) // 2], times[math.ceil(0.99 * len(times)) - 1]
        return f"{len(times)} rules, median {median:.2f} s, p99 {p99:.2f} s, worst {times[-1]:.2f} s"


def small_size(chance):
    """Heavy-tailed, up to 100 files and about 12 on average."""
    return min(100, int(3 * chance.paretovariate(1)))


def cpu_seconds(cluster, role):
    total = 0
    for pid in {row["pid"] for row in cluster.processes(role)}:
        parent = psutil.Process(pid)
        total += sum(sum(each.cpu_times()[:4]) for each in [parent, *parent.children(recursive=True)])
    return total


def copies_at(cluster, stores):
    """When each store finished each of its copies. Every one is read back and compared with what its name implies."""
    places = [(cluster.directory.store_state(store), cluster.store_root(store)) for store in stores]
    with ProcessPoolExecutor(8, get_context("spawn")) as pool:
        return dict(zip(stores, pool.map(_checked_copies, places), strict=True))


def _checked_copies(place):
    state, root = place
    events = [event for event in read_log(state) if event.outcome == "ok"]
    deleted = {event.path for event in events if event.op == "delete"}
    times = {}
    for event in events:
        if event.op == "copy" and event.path not in deleted:
            try:
                with open(f"{root}/{event.path}", "rb") as copy:
                    assert copy.read() == synthetic.content(name_in(event.path)), event.path
            except FileNotFoundError:  # A leftover that was reaped just now.
                continue
            times[name_in(event.path)] = event.time
    return sorted(times.values())
