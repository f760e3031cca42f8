"""Look-ups and long listings against one API process, over TLS, with 4,000 accounts and every answer checked.

python -m benchmarks.api --files 3000000 --rate 2500 --rate 5000
"""

import asyncio
import itertools
import json
import random
import subprocess
import tempfile
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import click
import psutil
import uvloop

from benchmarks import background
from kestrel.standin import synthetic
from kestrel.storage.http import Http
from tests.support.api import running_api
from tests.support.database import fresh_database, running_server

ACCOUNTS = [f"user{n}" for n in range(4000)]
ZIPF = list(itertools.accumulate(1 / rank for rank in range(1, len(ACCOUNTS) + 1)))
STORES = [f"S{n}" for n in range(30)]
GRID = (
    "".join(f'[stores.{name}]\nurl = "https://127.0.0.1:1/{name}"\n' for name in STORES)
    + "".join(f"[accounts.{name}]\n" for name in ACCOUNTS)
    + '[accounts.root]\nscopes = ["old"]\n'
)
CONNECTIONS = 200
WARM_UP = 3


def cpu_seconds(pid):
    top = psutil.Process(pid)
    return sum(top.cpu_times()[:4]) + sum(sum(child.cpu_times()[:2]) for child in top.children())


@contextmanager
def cpu_used(pids):
    used = {}
    before = {role: cpu_seconds(pid) for role, pid in pids.items()}
    yield used
    used.update({role: cpu_seconds(pid) - before[role] for role, pid in pids.items()})


async def look_up(root, tokens, dataset, rate, seconds):
    """Sends on schedule, half for popular files and half for any. Delays count from the scheduled time."""
    http, slots, delays = Http(root.ca_file), asyncio.Semaphore(CONNECTIONS), []

    async def one(due):
        rank = random.choices(range(len(ZIPF)), cum_weights=ZIPF, k=2)
        name = dataset.file(rank[0] if random.random() < 0.5 else random.randrange(dataset.files))
        body = json.dumps({"dids": [{"scope": "old", "name": name}]}).encode()
        headers = {"X-Rucio-Auth-Token": tokens[ACCOUNTS[rank[1]]]}
        async with slots:
            with await http.send("POST", f"{root.url}/replicas/list", headers, 60, body) as reply:
                found = json.loads(await reply.read(100_000))
        if due >= start + WARM_UP:
            delays.append(time.monotonic() - due)
        assert (found["name"], found["bytes"], *sorted(found["rses"])) == (
            name,
            synthetic.facts(name)[0],
            *dataset.stores,
        )

    start = time.monotonic()
    async with asyncio.TaskGroup() as group:
        for number in range(rate * (seconds + WARM_UP)):
            if (early := start + number / rate - time.monotonic()) > 0:
                await asyncio.sleep(max(early, 0.001))
            group.create_task(one(start + number / rate))
    await http.close()
    delays.sort()
    return f"median {delays[len(delays) // 2] * 1e3:.1f} ms, 99% under {delays[len(delays) * 99 // 100] * 1e3:.1f} ms"


def start_listing(root, path, *options):
    """Counts the lines of a listing in other processes, so that reading it does not slow the look-ups."""
    request = ["-sS", "--fail", "--cacert", root.ca_file, "-H", f"X-Rucio-Auth-Token: {root.token}", *options]
    count = 'curl "$@" | grep -c -F big.'
    return subprocess.Popen(["sh", "-c", count, "sh", *request, root.url + path], stdout=subprocess.PIPE)


def measure(root, pids, dataset, rates, seconds, listings):
    tokens = root.ok("POST", "/v1/tokens", {"accounts": ACCOUNTS})["tokens"]
    for rate in rates:
        with cpu_used(pids) as used:
            delays = uvloop.run(look_up(root, tokens, dataset, rate, seconds))
        each = ", ".join(f"{role} {cpu / rate / (seconds + WARM_UP) * 1e6:.0f} µs" for role, cpu in used.items())
        print(f"{rate:,} look-ups a second: {delays}; CPU each: {each}", flush=True)
    body = ("-d", '{"dids": [{"scope": "old", "name": "big"}]}')
    metalink = ("-H", "Accept: application/metalink4+xml")
    kinds = {"files": ("/dids/old/big/files",), "replicas": ("/replicas/list", *body)}
    for kind in listings:
        request = kinds.get(kind, ("/replicas/list", *body, *metalink))
        began = time.monotonic()
        assert int(start_listing(root, *request).communicate()[0]) == dataset.files
        took = time.monotonic() - began
        print(f"listing {kind}: {took:.1f} s, {dataset.files / took:,.0f} files a second", flush=True)
        listing = start_listing(root, *request)
        print(f"  1,000 look-ups a second beside it: {uvloop.run(look_up(root, tokens, dataset, 1000, 3))}")
        assert int(listing.communicate()[0]) == dataset.files
    peak = next(line for line in Path(f"/proc/{pids['api']}/status").read_text().splitlines() if "VmHWM" in line)
    print(f"peak memory of the API: {int(peak.split()[1]) // 1024} MiB", flush=True)


@click.command(help=__doc__)
@click.option("--files", default=3_000_000, type=click.IntRange(len(ZIPF)))
@click.option("--rate", "rates", multiple=True, type=int, default=[2500, 5000])
@click.option("--seconds", default=10)
@click.option("--listings", default="files replicas", help="Any of: files replicas metalink.")
@click.option("--variant", "variants", multiple=True, default=[""], help="Python that the API runs as it starts.")
def main(files, rates, seconds, listings, variants):
    dataset = background.Dataset("big", files, ("S0", "S1"))
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        server = stack.enter_context(running_server(folder))
        url = stack.enter_context(fresh_database(server))
        with running_api(url, folder) as root:
            root.ok("POST", "/v1/apply", {"grid": GRID})
        background.load(url, "old", [dataset], jobs=6)
        catalogue = int((server.data / "postmaster.pid").read_text().split()[0])
        for variant in variants:
            print(f"== {variant or 'as shipped'}")
            with running_api(url, folder, Path(variant).read_text() if variant else "") as root:
                pids = {"api": int((folder / "api.pid").read_text()), "catalogue": catalogue}
                measure(root, pids, dataset, rates, seconds, listings.split())


if __name__ == "__main__":
    main()
