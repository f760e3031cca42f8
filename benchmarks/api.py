"""Look-ups and long listings against one API process, over TLS, with 4,000 accounts and every answer checked.

python -m benchmarks.api --files 3000000
"""

import asyncio
import gc
import itertools
import json
import random
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import click
import psutil
import uvloop

from benchmarks import background
from benchmarks.wire import Wire, split
from kestrel.standin import synthetic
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


def cpu_seconds(pids):
    tops = {role: psutil.Process(pid) for role, pid in pids.items()}
    return {role: sum(sum(one.cpu_times()[:4]) for one in (top, *top.children())) for role, top in tops.items()}


class Reader:
    """Half its look-ups are for popular files, and half for any."""

    def __init__(self, root, tokens, dataset):
        self._wire, self._host = Wire(Path(root.ca_file).read_text(), 60), split(root.url)[0]
        self._tokens, self._dataset, self._delays = tokens, dataset, []

    async def _look_up(self, due, counted):
        rank = random.choices(range(len(ZIPF)), cum_weights=ZIPF, k=2)
        name = self._dataset.file(rank[0] if random.random() < 0.5 else random.randrange(self._dataset.files))
        body = json.dumps({"dids": [{"scope": "old", "name": name}]}).encode()
        token = f"X-Rucio-Auth-Token: {self._tokens[ACCOUNTS[rank[1]]]}\r\n"
        found = json.loads((await self._wire.send("POST", self._host, "/replicas/list", body, token))[1])
        if counted:
            self._delays.append(time.monotonic() - due)
        assert (found["name"], found["bytes"]) == (name, synthetic.facts(name)[0])
        assert tuple(sorted(found["rses"])) == self._dataset.stores

    async def on_schedule(self, rate, seconds, pids):
        """Delays count from the scheduled time."""
        await self._wire.prepare(self._host, CONNECTIONS)
        slots = asyncio.Semaphore(CONNECTIONS)

        async def one(number):
            async with slots:
                await self._look_up(start + number / rate, number >= rate * WARM_UP)

        start = time.monotonic()
        async with asyncio.TaskGroup() as group:
            for number in range(rate * (seconds + WARM_UP)):
                if (early := start + number / rate - time.monotonic()) > 0:
                    await asyncio.sleep(max(early, 0.001))
                if number == rate * WARM_UP:
                    before = asyncio.create_task(asyncio.to_thread(cpu_seconds, pids))
                group.create_task(one(number))
        used = {role: cpu - (await before)[role] for role, cpu in cpu_seconds(pids).items()}
        each = (f"{role} {cpu / rate / seconds * 1e6:.0f} µs" for role, cpu in used.items())
        return self._summary() + (f"; CPU each: {', '.join(each)}" if pids else "")

    async def flat_out(self, clients, seconds):
        """Each client asks again as soon as it is answered."""

        async def client():
            while (now := time.monotonic()) < start + seconds:
                await self._look_up(now, now >= start)

        start = time.monotonic() + WARM_UP
        await asyncio.gather(*(client() for _ in range(clients)))
        return f"{len(self._delays) / seconds:,.0f} a second, {self._summary()}"

    def _summary(self):
        middle, slow = (sorted(self._delays)[len(self._delays) * share // 100] * 1e3 for share in (50, 99))
        return f"median {middle:.1f} ms, 99% under {slow:.1f} ms"


def start_listing(root, path, *options):
    """Counts the lines of a listing in other processes, so that reading it does not slow the look-ups."""
    request = ["-sS", "--fail", "--cacert", root.ca_file, "-H", f"X-Rucio-Auth-Token: {root.token}", *options]
    count = 'curl "$@" | grep -c -F big.'
    return subprocess.Popen(["sh", "-c", count, "sh", *request, root.url + path], stdout=subprocess.PIPE)


def measure(root, pids, dataset, rates, clients, seconds, listings):
    tokens = root.ok("POST", "/v1/tokens", {"accounts": ACCOUNTS})["tokens"]

    async def read(manner, *arguments):
        return await manner(Reader(root, tokens, dataset), *arguments)

    for rate in rates:
        print(f"{rate:,} look-ups a second: {uvloop.run(read(Reader.on_schedule, rate, seconds, pids))}", flush=True)
    for count in clients:
        print(f"{count} clients flat out: {uvloop.run(read(Reader.flat_out, count, seconds))}", flush=True)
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
        print(f"  1,000 look-ups a second beside it: {uvloop.run(read(Reader.on_schedule, 1000, 3, {}))}")
        assert int(listing.communicate()[0]) == dataset.files
    peak = next(line for line in Path(f"/proc/{pids['api']}/status").read_text().splitlines() if "VmHWM" in line)
    print(f"peak memory of the API: {int(peak.split()[1]) // 1024} MiB", flush=True)


@click.command(help=__doc__)
@click.option("--files", default=3_000_000, type=click.IntRange(len(ZIPF)))
@click.option("--rates", default="1250 2500", help="Look-ups a second, sent on schedule.")
@click.option("--clients", default="1 32", help="Numbers of clients that ask flat out.")
@click.option("--seconds", default=10)
@click.option("--listings", default="files replicas", help="Any of: files replicas metalink.")
@click.option("--variant", "variants", multiple=True, default=[""], help="Python that the API runs as it starts.")
def main(files, rates, clients, seconds, listings, variants):
    gc.disable()  # Its pauses would be counted as the API's.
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
                measure(
                    root, pids, dataset, map(int, rates.split()), map(int, clients.split()), seconds, listings.split()
                )


if __name__ == "__main__":
    main()
