"""CPU a call of one API process that always has work, for look-ups and for uploads. The store's answers are canned.

PYTHONPATH=CHECKOUT/src:CHECKOUT python saturated.py CORE [VARIANT_FILE]

The API is held to that core. Run several at once on the same one, and all meet the same host.
"""

import asyncio
import json
import os
import ssl
import sys
import tempfile
import time
from itertools import count
from pathlib import Path

import psutil
import uvloop

from benchmarks import background
from kestrel.launcher.planning.certificates import Authority
from kestrel.launcher.processes.ports import free_ports
from kestrel.net.client import Http
from kestrel.net.server import Response, Server
from tests.support.api import running_api
from tests.support.database import fresh_database, running_server

FILES = background.Dataset("big", 20_000, ("A", "B"))
PHASE = 10  # Seconds. Phases start by the clock, so that runs side by side are in step.


async def measure(root, api, folder, port):
    identity, tls = Authority(folder / "authority").issue(folder / "store"), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(identity.cert_file, identity.key_file)

    async def store(request):
        return Response(200, headers={"Content-Length": "1", "Digest": "adler32=00000001"})

    await Server(store, 60).listen("127.0.0.1", port, tls, shared=False)
    http, numbers, done, pending = Http(root.ca_file), count(), [0], [0]
    headers = {"X-Rucio-Auth-Token": root.token, "Content-Type": "application/json", "Prefer": "wait=30"}

    async def post(path, body):
        with await http.send("POST", root.url + path, headers, 60, json.dumps(body).encode()) as reply:
            done[0] += 1
            return json.loads(await reply.read(10_000))

    async def look_up():
        found = await post("/replicas/list", {"dids": [{"scope": "s", "name": FILES.file(next(numbers) % 20_000)}]})
        assert len(found["rses"]) == 2

    async def upload():
        file = {"did": f"s:new{next(numbers)}", "bytes": 1, "adler32": "1"}
        [ticket] = await post("/v1/uploads", {"store": "A", "dataset": "s:open", "files": [file]})
        [end] = await post("/v1/uploads/finish", {"attempts": [ticket["attempt"]]})
        assert end["state"] != "failed", end
        pending[0] += end["state"] == "pending"

    async def client(step, until):
        while time.time() < until:
            await step()

    await asyncio.sleep(float(os.environ.get("START", 0)) - time.time())
    for step, clients in ((look_up, 60), (upload, 200)):
        until = time.time() + PHASE + 4
        running = asyncio.gather(*(client(step, until) for _ in range(clients)))
        await asyncio.sleep(4)
        before = sum(api.cpu_times()[:2]), done[0]
        await asyncio.sleep(until - time.time())
        calls = done[0] - before[1]
        print(f"{step.__name__} {(sum(api.cpu_times()[:2]) - before[0]) / calls * 1e6:.0f} µs", end=" ")
        print(f"({calls / PHASE:.0f}/s)", end="  ")
        await running
    print(f"{pending[0]} pending")


if __name__ == "__main__":
    prelude = f"import os\nos.sched_setaffinity(0, [{sys.argv[1]}])\n" + "".join(
        map(Path.read_text, map(Path, sys.argv[2:]))
    )
    with (
        tempfile.TemporaryDirectory() as name,
        running_server(Path(name)) as server,
        fresh_database(server) as url,
        running_api(url, Path(name), prelude) as root,
    ):
        (port,) = free_ports(1)
        grid = "".join(f'[stores.{store}]\nurl = "https://127.0.0.1:{port}/{store}"\n' for store in "AB")
        root.ok("POST", "/v1/apply", {"grid": grid + '[accounts.root]\nscopes = ["s"]\nquotas = { "*" = "1TB" }'})
        background.load(url, "s", [FILES], jobs=1)
        root.ok("POST", "/dids/s/open", {"type": "DATASET"})
        uvloop.run(measure(root, psutil.Process(int(Path(name, "api.pid").read_text())), Path(name), port))
