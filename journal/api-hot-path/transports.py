"""CPU a request of Kestrel's HTTPS server and client, on uvloop's transports and on aiofastnet's, in turn.

python transports.py CERT KEY    # A certificate for 127.0.0.1. Needs aiofastnet.
"""

import asyncio
import multiprocessing
import ssl
import statistics
import sys
import time

import aiofastnet
import psutil
import uvloop

from kestrel.launcher.processes.ports import free_ports
from kestrel.net.client import Http
from kestrel.net.server import Response, Server

CERT, KEY = sys.argv[1:]
LOOPS = {"uvloop": uvloop.new_event_loop, "aiofastnet": aiofastnet.loop_factory(uvloop.new_event_loop)}
CLIENTS, EACH = 20, 400


def serve(kind, port):
    async def answer(request):
        return Response(200, b"x" * 700)

    async def main():
        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        tls.load_cert_chain(CERT, KEY)
        await Server(answer, 60).listen("127.0.0.1", port, tls, shared=False)
        await asyncio.sleep(3600)

    uvloop.run(main(), loop_factory=LOOPS[kind])


async def ask(port):
    http = Http(CERT)

    async def client():
        for _ in range(EACH):
            with await http.send("GET", f"https://127.0.0.1:{port}/", {}, 10) as reply:
                assert len(await reply.read(1000)) == 700

    await asyncio.gather(*(client() for _ in range(CLIENTS)))
    await http.close()


if __name__ == "__main__":
    ports = dict(zip(LOOPS, free_ports(2), strict=True))
    servers = {kind: multiprocessing.Process(target=serve, args=(kind, ports[kind]), daemon=True) for kind in LOOPS}
    for server in servers.values():
        server.start()
    time.sleep(3)
    costs = {kind: [] for kind in LOOPS}
    for kind in [*LOOPS] * 9:
        processes = psutil.Process(servers[kind].pid), psutil.Process()
        before = [sum(process.cpu_times()[:2]) for process in processes]
        uvloop.run(ask(ports[kind]), loop_factory=LOOPS[kind])
        costs[kind].append([sum(p.cpu_times()[:2]) - was for p, was in zip(processes, before, strict=True)])
    for kind, runs in costs.items():
        server, client = (statistics.median(side) / CLIENTS / EACH * 1e6 for side in zip(*runs, strict=True))
        print(f"{kind:12}server {server:.0f} us   client {client:.0f} us")
