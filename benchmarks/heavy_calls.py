"""Sends each heavy call to one API process, beside another account's look-ups, and says what they had to bear.

python -m benchmarks.heavy_calls [NAME]...
"""

import json
import multiprocessing
import ssl
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import quote, urlsplit
from uuid import uuid4

import click

from benchmarks import background
from kestrel.api.inputs import MOST_ITEMS, MOST_VALUES
from tests.support.api import running_api
from tests.support.database import fresh_database, running_server

GRID = (
    "".join(f'[stores.{name}]\nurl = "https://127.0.0.1:1/{name}"\n' for name in "ABC")
    + '[accounts.heavy]\nscopes = ["s"]\nquotas = { "*" = "1PB" }\n[accounts.light]\n'
)
BIG = background.Dataset("big", 200_000, ("A", "B"), "heavy")
LONG_EXPRESSION = "|".join("A" * 9500)
DATASET = {"type": "DATASET"}


class Heavy(NamedTuple):
    method: str
    path: str
    body: Any = None
    at_once: int = 1
    stalls: bool = False  # Its callers read nothing for some seconds, and then hang up.


def names(count=MOST_ITEMS, first=0):
    return [{"scope": "s", "name": BIG.file(first + n)} for n in range(count)]


def rule(**more):
    return {"copies": 1, "rse_expression": "A"} | more


def keys(count):
    return {f"k{n}": n for n in range(count)}


def new(prefix, count=MOST_ITEMS, **more):
    return [{"scope": "s", "name": f"{prefix}{n}"} | more for n in range(count)]


def members(prefix, datasets, each):
    return {"attachments": [one | {"dids": names(each)} for one in new(prefix, datasets)]}


def past_the_limits():
    return {
        "a long expression for many": Heavy("POST", "/rules", rule(rse_expression=LONG_EXPRESSION, dids=names())),
        "half a million keys": Heavy(
            "POST", "/dids/s/big/meta", {"meta": dict.fromkeys(map(hex, range(MOST_VALUES)), 0)}
        ),
        "too many keys for one": Heavy("POST", "/dids/s/big/meta", {"meta": keys(MOST_ITEMS)}),
        "100,000 rules with a dataset": Heavy("POST", "/dids/s/ruled", DATASET | {"rules": [rule()] * 100_000}),
        "400,000 members": Heavy("POST", "/dids/attachments", members("set", 16, MOST_ITEMS)),
        "one name too many": Heavy("POST", "/replicas/list", {"dids": names(MOST_ITEMS + 1)}),
        "four million empty lists": Heavy("POST", "/dids/s/big/meta/k", {"value": [[]] * 4_000_000}),
    }


def within_the_limits():
    """In this order, since some work on what others have made."""
    dids = [f"s:{one['name']}" for one in names()]
    uploads = [{"did": f"s:up{n}", "bytes": 1, "adler32": "1"} for n in range(MOST_ITEMS)]
    copying = new("copying", bytes=1, adler32="1", state="C")
    slow_search = "/dids/s/dids/search?type=file&filters=" + quote(str([{"name": f"*x{n}*"} for n in range(100)]))
    return {
        "look-up": Heavy("POST", "/replicas/list", {"dids": names()}),
        "look-ups, 20 at once": Heavy("POST", "/replicas/list", {"dids": names()}, 20),
        "look-ups of 100, 500 at once": Heavy("POST", "/replicas/list", {"dids": names(100)}, 500),
        "downloads": Heavy("POST", "/v1/downloads", {"dids": dids}),
        "metadata": Heavy("POST", "/dids/bulkmeta", {"dids": names()}),
        "files": Heavy("POST", "/dids/bulkfiles", {"dids": names()}),
        "progress": Heavy("POST", "/v1/rules/progress", {"ids": [uuid4().hex for _ in dids]}),
        "datasets": Heavy("POST", "/dids", new("set", **DATASET)),
        "datasets with rules": Heavy("POST", "/dids", new("ruled", rules=[rule()], **DATASET)),
        "datasets' replicas": Heavy("POST", "/replicas/datasets_bulk", {"dids": new("set")}),
        "attach": Heavy("POST", "/dids/s/set0/dids", {"dids": names()}),
        "detach": Heavy("DELETE", "/dids/s/set0/dids", {"dids": names()}),
        "attach to many": Heavy("POST", "/dids/attachments", members("set", MOST_ITEMS, 1)),
        "container": Heavy("POST", "/dids/s/all", {"type": "CONTAINER", "dids": new("set")}),
        "rule on the container": Heavy("POST", "/rules", rule(dids=[{"scope": "s", "name": "all"}])),
        "set metadata": Heavy("POST", "/dids/bulkdidsmeta", {"dids": new("set", 1000, meta=keys(25))}),
        "file rules, all or none": Heavy("POST", "/rules", rule(dids=names())),
        "file rules, each alone": Heavy("POST", "/v1/rules", {"rules": [{"did": did, "where": "B"} for did in dids]}),
        "dry run": Heavy("POST", "/v1/rules", {"rules": [{"did": did, "where": "C"} for did in dids], "dry_run": True}),
        "start uploads": Heavy("POST", "/v1/uploads", {"store": "A", "files": uploads}),
        "start Rucio's uploads": Heavy("POST", "/replicas", {"rse": "A", "files": copying}),
        "finish uploads": Heavy(
            "POST", "/v1/uploads/finish", {"attempts": [f"{n:x}-{0:016}-1-{0:016}-0" for n in range(25_000)]}
        ),
        "suspects": Heavy("POST", "/v1/suspects", {"replicas": [{"did": did, "store": "A"} for did in dids]}),
        "suspect URLs": Heavy("POST", "/replicas/suspicious", {"pfns": [f"https://127.0.0.1:1/A/{d}" for d in dids]}),
        "declare bad": Heavy("POST", "/replicas/bad/dids", {"rse": "B", "dids": names(first=MOST_ITEMS)}),
        "12 slow searches, given up": Heavy("GET", slow_search, at_once=12, stalls=True),
        "300 listings, not read": Heavy("POST", "/replicas/list", {"dids": [{"scope": "s", "name": "big"}]}, 300, True),
    }


class Caller:
    def __init__(self, http):
        self._address, self._headers = urlsplit(http.url).netloc, {"X-Rucio-Auth-Token": http.token}
        self._headers["Prefer"] = "wait"  # It repeats nothing.
        self._tls = ssl.create_default_context(cafile=http.ca_file)

    def connect(self):
        return closing(HTTPSConnection(self._address, context=self._tls, timeout=300))

    def send(self, connection, heavy, body):
        connection.request(heavy.method, heavy.path, body, self._headers)
        if heavy.stalls:
            time.sleep(15)
            return "-"
        response = connection.getresponse()
        response.read()
        return response.status

    def call(self, heavy, body):
        with self.connect() as connection:
            return self.send(connection, heavy, body)


def look_up_until_told(http, pipe):
    """In a process of its own, so that the heavy calls' threads do not delay it. Sends back the worst delay."""
    caller, look_up, worst = Caller(http), Heavy("POST", "/replicas/list", json.dumps({"dids": names(1)})), 0
    with caller.connect() as connection:
        pipe.send(caller.send(connection, look_up, look_up.body))
        while not pipe.poll(0.01):
            began = time.monotonic()
            assert caller.send(connection, look_up, look_up.body) == 200
            worst = max(worst, time.monotonic() - began)
    pipe.send(worst)


def megabytes(pid, field):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return int(next(line for line in lines if line.startswith(field)).split()[1]) / 1000


def measure(root, pid, heavy):
    caller = Caller(root.acting_as("heavy"))
    body = json.dumps(heavy.body, separators=(",", ":")).encode() if heavy.body else b""
    here, there = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(
        target=look_up_until_told, args=(root.acting_as("light"), there)
    ).start()
    there.close()
    here.recv()
    Path(f"/proc/{pid}/clear_refs").write_text("5")  # Forgets the peak so far.
    before, began = megabytes(pid, "VmRSS"), time.monotonic()
    with ThreadPoolExecutor(heavy.at_once) as threads:
        statuses = Counter(threads.map(lambda _: caller.call(heavy, body), range(heavy.at_once)))
    took = time.monotonic() - began
    here.send("enough")
    worst, grown = here.recv(), megabytes(pid, "VmHWM") - before
    answers = "/".join(map(str, statuses))
    return f"{len(body) / 1e6:5.1f} MB {answers:>7} {took:6.1f} s {worst * 1e3:7.0f} ms {grown:6.0f} MB"


@click.command(help=__doc__)
@click.argument("wanted", nargs=-1)
@click.option("--variant", type=click.File(), help="Python that the API runs as it starts.")
def main(wanted, variant):
    prelude = variant.read() if variant else ""
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        url = stack.enter_context(fresh_database(stack.enter_context(running_server(folder))))
        with running_api(url, folder) as root:
            root.ok("POST", "/v1/apply", {"grid": GRID})
        background.load(url, "s", [BIG], jobs=3)
        print(f"{'':32}    body  answer     took    look-up    memory")
        for name, heavy in (past_the_limits() | within_the_limits()).items():
            if not wanted or any(part in name for part in wanted):
                with running_api(url, folder, prelude) as root:  # A new process has no memory to spare.
                    print(f"{name:32}{measure(root, int((folder / 'api.pid').read_text()), heavy)}", flush=True)


if __name__ == "__main__":
    main()
