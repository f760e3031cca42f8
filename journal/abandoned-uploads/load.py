"""Impatient uploads at a store of 2 MB/s: how long does its link stay full after the last client has gone?

    PYTHONPATH=. unshare -n python journal/abandoned-uploads/load.py standin|reno|bbr

With `standin` the store throttles itself. Otherwise the kernel shapes the link, with that congestion control.
"""

import asyncio
import os
import random
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import aiohttp

from kestrel.standin.log import read_log
from tests.support.standins import Issuer, Standins

SECONDS, LARGE_A_SECOND, SMALL_A_SECOND, TRIES = 180, 1.2, 15, 4


def shape(port, congestion):
    Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text(congestion)
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 16700kbit",  # With the headers.
        "qdisc add dev lo parent 1:1 pfifo limit 200",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ):
        subprocess.run(["tc", *command.split()], check=True)


async def load(issuer, site):
    rng, sizes, answered = random.Random(1), {}, set()
    tls = ssl.create_default_context(cafile=issuer.identity.ca_file)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=tls, limit=0, limit_per_host=100)) as http:

        async def put(size, seconds):
            sizes[path := f"a/{len(sizes)}"] = size
            url = issuer.signer.signed_url(site.store, "create", path, time.time() + 900)
            try:
                async with http.put(url, data=os.urandom(size), timeout=aiohttp.ClientTimeout(seconds)) as response:
                    assert response.status == 201
            except (aiohttp.ClientError, OSError):
                return False
            answered.add(path)
            return True

        async def upload(size):
            for _ in range(TRIES):
                if time.time() > end or await put(size, 4):
                    return
                await asyncio.sleep(2)

        end = time.time() + SECONDS
        async with asyncio.TaskGroup() as tasks:
            while time.time() < end:
                await asyncio.sleep(rng.expovariate(LARGE_A_SECOND + SMALL_A_SECOND))
                large = rng.random() < LARGE_A_SECOND / (LARGE_A_SECOND + SMALL_A_SECOND)
                tasks.create_task(upload(rng.randint(2**20, 2_000_000) if large else rng.randint(1024, 16384)))
        gone, abandoned = time.time(), set(sizes) - answered
        await put(1_500_000, 900)
        print(
            f"{len(abandoned)} of {len(sizes)} tries abandoned. Then 1.5 MB took {time.time() - gone:.1f} s.",
            flush=True,
        )
    written = -1
    while written != (written := sum(file.stat().st_size for file in site.root.glob("a/*"))):
        await asyncio.sleep(3)
    events = [event for event in read_log(site.state) if event.path in abandoned]
    print(
        f"The store took {sum(event.bytes for event in events) / 1e6:.0f} MB of their "
        f"{sum(sizes[path] for path in abandoned) / 1e6:.0f}, "
        f"the last {max(event.time for event in events) - gone:.1f} s "
        f"after the load. {sum(event.outcome == 'ok' for event in events)} landed whole."
    )


subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_size", "1500"], check=True)
with tempfile.TemporaryDirectory() as folder, Issuer(Path(folder)) as issuer:
    throttled = sys.argv[1] == "standin"
    sites = Standins(Path(folder), issuer, {"store": {"sync": False, "rate": 2e6 if throttled else None}})
    if not throttled:
        shape(sites.spec.stores[0].port, sys.argv[1])
    with sites:
        asyncio.run(load(issuer, sites["store"]))
