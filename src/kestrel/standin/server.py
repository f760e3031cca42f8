"""A stand-in process: any number of stores, each on its own port."""

import asyncio
import contextlib
import os
import signal
import ssl

from kestrel.net.client import Http
from kestrel.net.loop import run_loop
from kestrel.net.server import Server
from kestrel.standin.access import Access
from kestrel.standin.front import PATIENCE, Front
from kestrel.standin.spec import StandinSpec


def serve(spec: StandinSpec) -> None:
    """Runs until SIGTERM or SIGINT."""
    os.environ["no_proxy"] = "*"  # The API's keys are fetched with urllib, which would use the machine's web proxy.
    run_loop(_serve(spec))


async def _serve(spec: StandinSpec) -> None:
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    tls.load_cert_chain(spec.cert_file, spec.key_file)
    tls.num_tickets = 0  # No client of a store resumes a session.
    # Where a system prefers P-384, handshakes would dominate a large grid's CPU time.
    with contextlib.suppress(ssl.SSLError):  # Debian 12's Python does not know the name.
        tls.set_ecdh_curve("X25519")
    http = Http(spec.ca_file)
    access = Access(spec.issuer, http)
    loop = asyncio.get_running_loop()
    stop = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, stop.set)
    servers = []
    for store in spec.stores:
        dialect = store.dialect
        own = Access(spec.issuer, http, rsa_only=dialect.rsa_only, keys_life=dialect.keys_life)
        front = Front(store, spec.url(store), own if dialect.rsa_only or dialect.keys_life else access, http)
        if front.data_server:
            await front.data_server.listen(spec.host, spec.bind or spec.host)
            servers.append(front.data_server.server)
        servers.append(server := Server(front.handle, PATIENCE))
        await server.listen(spec.bind or spec.host, store.port, tls, shared=store.processes > 1)
        if dialect.speaks_root:
            server.listener.other_protocol = front.root_door(tls).takes
    await stop.wait()
    for server in servers:
        await server.close()
    await http.close()
