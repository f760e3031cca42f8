"""A stand-in process: any number of stores, each on its own port."""

import asyncio
import contextlib
import gc
import resource
import signal
import ssl
from functools import partial

import uvloop

from kestrel.standin.access import Access
from kestrel.standin.front import Front
from kestrel.standin.http import Connection
from kestrel.standin.spec import StandinSpec
from kestrel.storage.http import Http


def serve(spec: StandinSpec) -> None:
    """Runs until SIGTERM or SIGINT."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    gc.freeze()
    gc.set_threshold(50_000, 20, 20)
    uvloop.run(_serve(spec))


async def _serve(spec: StandinSpec) -> None:
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    tls.load_cert_chain(spec.cert_file, spec.key_file)
    # Where a system prefers P-384, handshakes would dominate a large grid's CPU time.
    with contextlib.suppress(ssl.SSLError):  # Debian 12's Python does not know the name.
        tls.set_ecdh_curve("X25519")
    http = Http(spec.ca_file)
    access = Access(spec.issuer, http)
    loop = asyncio.get_running_loop()
    stop = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, stop.set)
    listeners = [
        await loop.create_server(
            partial(Connection, Front(store, spec.url(store), access, http).handle),
            spec.bind or spec.host,
            store.port,
            ssl=tls,
            backlog=4096,
            reuse_port=store.processes > 1,
        )
        for store in spec.stores
    ]
    await stop.wait()
    for listener in listeners:
        listener.close()
    await http.close()
