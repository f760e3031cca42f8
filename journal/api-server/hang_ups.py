"""Counts the writes that commit although their client hung up while the API was paused.

python journal/api-server/hang_ups.py [VARIANT_FILE]
"""

import os
import signal
import ssl
import sys
import tempfile
import time
from http.client import HTTPSConnection
from pathlib import Path

from tests.support.api import locked, running_api
from tests.support.database import fresh_database, running_server

ROUNDS, AT_ONCE = 20, 3
DATASET = b'{"type": "DATASET"}'
prelude = Path(sys.argv[1]).read_text() if sys.argv[1:] else ""
with (
    tempfile.TemporaryDirectory() as folder,
    running_server(Path(folder)) as server,
    fresh_database(server) as url,
    running_api(url, Path(folder), prelude) as root,
):
    pid, tls = int(Path(folder, "api.pid").read_text()), ssl.create_default_context(cafile=root.ca_file)
    root.ok("POST", "/accounts/root/scopes/s")
    headers = {"X-Rucio-Auth-Token": root.token, "Prefer": "wait=30"}
    for round_ in range(ROUNDS):
        with locked(url, "events") as await_waiter:  # The last thing that a transaction writes.
            clients = [HTTPSConnection(root.url.removeprefix("https://"), context=tls) for _ in range(AT_ONCE)]
            for n, client in enumerate(clients):
                client.request("POST", f"/dids/s/d{round_}x{n}", DATASET, headers)
            await_waiter()
            time.sleep(0.1)
            os.kill(pid, signal.SIGSTOP)
            for client in clients:
                client.close()
        time.sleep(0.1)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.2)
    print(f"{len(root.ok('GET', '/dids/s/dids/search'))} of {ROUNDS * AT_ONCE} were committed")
