"""A user who keeps uploading files and asking for a second copy, while something is done to the cluster."""

import os
import secrets
from concurrent.futures import ThreadPoolExecutor

from kestrel.client import Client
from kestrel.client.profile import read_rucio_config
from tests.support.cluster import wait_until

GRID = """
[stores.A]
[stores.B]
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
"""


class Traffic:
    """No call may fail. On exit, every rule must come true, judged from the bytes at the stores."""

    def __init__(self, config_file, store_roots, folder):
        self._config_file, self._store_roots, self._folder = config_file, store_roots, folder
        self._stopping = False
        self._sent = []

    def __enter__(self):
        self._thread = ThreadPoolExecutor(1)
        self._sending = self._thread.submit(self._send)
        self.wait_for_more()
        return self

    def __exit__(self, failure, *_):
        try:
            if not failure:
                self.wait_for_more()
        finally:
            self._stopping = True
            self._thread.shutdown()
        if not failure:
            self._sending.result()
            self._judge()

    def wait_for_more(self):
        goal = len(self._sent) + 2
        wait_until(lambda: len(self._sent) >= goal or (self._sending.done() and self._sending.result()), 120)

    def _client(self):
        return Client(read_rucio_config(self._config_file))

    def _send(self):
        while not self._stopping:
            file = self._folder / secrets.token_hex(8)
            file.write_bytes(os.urandom(2000))
            with self._client() as client:  # A new one each time, as a new job would be, with the newest ca.pem.
                done = client.upload([file], to="A", dataset=f"demo:set-{file.name}")
                assert done.sent, done
                self._sent.append((file, client.add_rule(f"demo:set-{file.name}", where="B").id))

    def _judge(self):
        with self._client() as client:
            for _, rule in self._sent:
                assert client.wait(rule, timeout=120).state == "OK"
        for root in self._store_roots:
            held = {path.read_bytes() for path in root.rglob("*") if path.is_file()}
            assert all(file.read_bytes() in held for file, _ in self._sent)
