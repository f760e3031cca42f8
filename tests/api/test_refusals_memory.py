"""A refused call is freed with its answer, and does not wait for the collector."""

import http.client
import json
import os
import signal
import ssl
from contextlib import ExitStack, closing
from urllib.parse import urlsplit

import pytest

from tests.support.api import running_api
from tests.support.cluster import wait_until

CENSUS = """
import gc, signal, sys
from kestrel.api.call import Call
from kestrel.net.server import _Connection

def census(*_):
    kinds = [type(one) for one in gc.get_objects()]
    print("alive:", kinds.count(Call), kinds.count(_Connection), file=sys.stderr)

gc.disable()
signal.signal(signal.SIGUSR1, census)
"""
LONG = "x" * 300_000  # It comes in several pieces.
REFUSED = {
    "malformed": ("POST", "/dids/s/x", {"type": 1, "name": LONG}, 400),
    "in a merged write": ("POST", "/dids/nowhere/x", {"type": "DATASET", "meta": {"key": LONG}}, 404),
    "in a merged read": ("GET", "/dids/s/missing/meta", None, 404),
    "in a write of its own": ("POST", "/accounts/nobody/scopes/x", None, 404),
}
EACH = 12


@pytest.fixture(scope="module")
def api(catalogue_url, tmp_path_factory):
    """Yields it with a function that counts its calls and its connections."""
    folder = tmp_path_factory.mktemp("census")

    def counts():
        return [line.split()[1:] for line in (folder / "api.log").read_text().split("\n")[:-1] if "alive:" in line]

    def alive():
        before = len(counts())
        os.kill(int((folder / "api.pid").read_text()), signal.SIGUSR1)
        wait_until(lambda: len(counts()) > before)
        return [int(number) for number in counts()[-1]]

    with running_api(catalogue_url, folder, CENSUS) as root:
        root.ok("POST", "/accounts/root/scopes/s")
        yield root, alive


@pytest.mark.parametrize("kind", REFUSED)
def test_refused_calls_and_their_connections_do_not_pile_up(api, kind):
    (root, alive), (method, path, body, status) = api, REFUSED[kind]
    headers, tls = {"X-Rucio-Auth-Token": root.token, "Prefer": "wait"}, ssl.create_default_context(cafile=root.ca_file)
    calls, connections = alive()
    with ExitStack() as stack:
        for _ in range(EACH):
            connection = http.client.HTTPSConnection(urlsplit(root.url).netloc, context=tls)
            stack.enter_context(closing(connection)).request(method, path, body and json.dumps(body), headers)
            assert connection.getresponse().status == status
        wait_until(lambda: alive()[0] - calls < EACH / 2, 10)
    wait_until(lambda: alive()[1] - connections < EACH / 2, 10)
