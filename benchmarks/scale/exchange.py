"""A folder of records that the machines of a run share over HTTP. It has no password: use it on a closed network."""

import threading
import time
from contextlib import closing
from functools import partial
from http.client import HTTPConnection
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.request import Request, urlopen

from benchmarks.mix.records import ahead


class _Handler(SimpleHTTPRequestHandler):
    def do_PUT(self):
        publish(Path(self.translate_path(self.path)), self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(204)
        self.end_headers()

    def do_GET(self):
        if self.path != "/time":
            return super().do_GET()
        self.wfile.write(f"HTTP/1.0 200 OK\r\n\r\n{time.time()}".encode())

    def log_message(self, *_):
        pass


class _Server(ThreadingHTTPServer):
    request_queue_size = 2048


def serve(folder, address):
    host, _, port = address.rpartition(":")
    server = _Server((host, int(port)), partial(_Handler, directory=folder))
    threading.Thread(target=server.serve_forever, daemon=True).start()


def publish(file, content):
    """Nobody sees half of it."""
    (partial_file := file.with_name(f"{file.name}.part")).write_bytes(content)
    partial_file.replace(file)


def ahead_of(address):
    """Seconds by which this machine's clock is ahead of that one's."""

    def reading():
        with closing(HTTPConnection(address, timeout=30)) as connection:
            connection.connect()
            asked = time.time()
            connection.request("GET", "/time")
            return asked, float(connection.getresponse().read()), time.time()

    return ahead(reading)


def call(address, name, content=None, patience=600):
    """Fetches a record, waiting for it to appear, or sends one."""
    deadline = time.monotonic() + patience
    while True:
        try:
            with urlopen(
                Request(f"http://{address}/{name}", content, method="PUT" if content else "GET"), timeout=30
            ) as r:
                return r.read()
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(1)
