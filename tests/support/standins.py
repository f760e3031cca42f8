"""A token issuer and stand-in stores as real processes, with no catalogue or API."""

import itertools
import json
import socket
import ssl
import subprocess
import threading
import time
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import msgspec
import pytest

from benchmarks.mix.programs import program
from kestrel.launcher.planning.certificates import Authority
from kestrel.launcher.processes.ports import free_ports
from kestrel.model.stores import Store
from kestrel.standin.dialects import DIALECTS
from kestrel.standin.spec import StandinSpec, StoreSpec
from kestrel.storage import signposts
from kestrel.storage.s3.signing import signed_url
from kestrel.storage.tokens import Signer, jwks, new_signing_key
from kestrel.storage.webdav.driver import WebDav
from tests.support.warm import fork_standin

PRELUDE = ""  # Code that a stand-in runs first. A test may patch it.
GO = pytest.param("go", marks=pytest.mark.slow)  # The daily mix's stand-in, which needs a compiler.
store_ids = itertools.count(1)


def speaking(dialect, **changes):
    """The options of a store that imitates this system, and is stated to be of its kind."""
    kind = {"kind": system} if (system := dialect.partition("-")[0]) in ("dcache", "eos", "storm") else {}
    return {"dialect": msgspec.structs.replace(DIALECTS[dialect], **changes)} | kind


@dataclass(frozen=True)
class Site:
    """A store, with the view from behind its back."""

    store: Store
    root: Path
    state: Path

    def plant(self, path, data):
        file = self.root / path
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_bytes(data)
        return file


class Issuer:
    """Publishes keys as the API does. It answers 503 while `available` is false."""

    def __init__(self, folder):
        self.authority = Authority(folder / "authority")
        self.identity = self.authority.issue(folder / "tls")
        self.available = True
        self.keys = []
        self.stores = {}  # Those to which it leads a store that pulls, as the API does.
        self.signposts = "up"  # Or "503", or "cut".
        issuer = self

        class Handler(BaseHTTPRequestHandler):
            def do_HEAD(self):
                if issuer.signposts != "up":
                    return issuer.signposts == "503" and self.send_error(503)
                store, path, expires = signposts.follow(issuer.stores, self.path.rpartition("/")[2].partition("?")[0])
                self.send_response(307)
                self.send_header("Location", signed_url(store, self.command, path, expires))
                self.send_header("Content-Length", "0")
                self.end_headers()

            def do_GET(self):
                if self.path.startswith(signposts.ROUTE):
                    return self.do_HEAD()
                discovery = {"issuer": issuer.url, "jwks_uri": f"{issuer.url}/jwks"}
                body = json.dumps(jwks(issuer.keys) if self.path == "/jwks" else discovery).encode()
                self.send_response(200 if issuer.available else 503)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_):
                pass

        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        tls.load_cert_chain(self.identity.cert_file, self.identity.key_file)
        self._server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self._server.socket = tls.wrap_socket(self._server.socket, server_side=True)
        self.url = f"https://localhost:{self._server.server_port}"
        self.rotate()

    def __enter__(self):
        threading.Thread(target=self._server.serve_forever, args=[0.01], daemon=True).start()
        return self

    def __exit__(self, *_):
        self._server.shutdown()
        self._server.server_close()

    def rotate(self):
        self.keys.append(new_signing_key())
        self.signer = Signer(self.url, self.keys[-1])

    def driver(self, **limits):
        return WebDav(lambda: self.signer, str(self.identity.ca_file), **limits)


class Standins:
    """Stores, given as {name: options of StoreSpec, and its kind}, served by `processes` that share the ports."""

    def __init__(self, folder, issuer, stores, processes=1, language="python"):
        self._launch = _launch_in_go if language == "go" else lambda spec: fork_standin(spec, PRELUDE)
        specs = [
            StoreSpec(
                name=name,
                port=port,
                root=str(folder / name / "root"),
                state=str(folder / name / "state"),
                processes=processes,
                **{"sync": language == "python"} | {key: value for key, value in options.items() if key != "kind"},
            )
            for (name, options), port in zip(stores.items(), free_ports(len(stores)), strict=True)
        ]
        self.spec = StandinSpec(
            host="127.0.0.1",
            cert_file=str(issuer.identity.cert_file),
            key_file=str(issuer.identity.key_file),
            ca_file=str(issuer.identity.ca_file),
            issuer=issuer.url,
            stores=specs,
        )
        self.sites = {
            spec.name: Site(
                Store(
                    next(store_ids),
                    spec.name,
                    self.spec.url(spec),
                    tape=bool(spec.tape),
                    kind=stores[spec.name].get("kind"),
                ),
                Path(spec.root),
                Path(spec.state),
            )
            for spec in specs
        }
        self.processes = []

    def __getitem__(self, name):
        return self.sites[name]

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.kill()

    def start(self):
        for _ in range(self.spec.stores[0].processes):
            self.processes.append(self._launch(self.spec))
        wait_for_port(self.spec.stores[-1].port, self.processes[0])

    def kill(self):
        while self.processes:
            process = self.processes.pop()
            process.kill()
            process.wait()


def _launch_in_go(spec):
    process = subprocess.Popen([program("store"), "/dev/stdin"], stdin=subprocess.PIPE)
    with process.stdin:
        process.stdin.write(msgspec.json.encode(spec))
    return process


def wait_for_port(port, process):
    deadline = time.monotonic() + 60
    while process.poll() is None and time.monotonic() < deadline:
        try:
            socket.create_connection(("127.0.0.1", port)).close()
            return
        except ConnectionRefusedError:
            time.sleep(0.02)
    process.kill()
    raise RuntimeError(f"The server for port {port} did not start (exit code {process.wait()}).")
