"""bucket.py FOLDER CLUSTER: an S3 store. SeaweedFS, behind a gate that keeps a log as a stand-in does.

Run it from a checkout's root, whose tests know how to start SeaweedFS. It prints its grid terms, and ends with its standard input.
Each line of that is an order: `mode NAME`, `take PATH` (behind Kestrel's back), or `list`.
"""

import http.client
import json
import random
import ssl
import sys
import threading
import time
import urllib.parse
import zlib
from collections import defaultdict
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, ".")
from kestrel.launcher.directory import Directory
from tests.support import seaweed

turns, state = defaultdict(threading.Lock), {"mode": "ok"}


def facts(path):
    """What really lies there."""
    answer = bucket.call("GET", path)
    if answer.status_code != 404:
        answer.raise_for_status()
        return {"bytes": len(answer.content), "adler32": zlib.adler32(answer.content)}


class Gate(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def pass_on(self, body):
        with closing(http.client.HTTPConnection(server.url[7:], timeout=60)) as line:
            left_out = ("expect", "transfer-encoding")
            line.request(
                self.command,
                self.path,
                body or None,
                {k: v for k, v in self.headers.items() if k.lower() not in left_out},
            )
            answer = line.getresponse()
            return answer.status, [h for h in answer.getheaders() if h[0].lower() not in left_out], answer.read()

    def carry_out(self, body):
        url = urllib.parse.urlsplit(self.path)
        path, query = urllib.parse.unquote(url.path).removeprefix("/data/"), urllib.parse.parse_qs(url.query, True)
        if "/" not in path.strip("/"):
            return self.pass_on(body)
        with turns[path]:  # So nobody sees a change before it is stamped.
            if self.command in ("GET", "HEAD") or "uploads" in query or "partNumber" in query:
                return self.pass_on(body)
            before, answer, after = facts(path), self.pass_on(body), facts(path)
            if before != after:
                line = {"time": time.time(), "op": "copy" if after else "delete", "path": path, "outcome": "ok"}
                log.write(json.dumps(line | (after or {})) + "\n")
            return answer

    def relay(self):
        size, mode = int(self.headers["Content-Length"] or 0), state["mode"]
        body = self.rfile.read(size)
        while state["mode"] == "hang":  # The request is carried out late, whether or not its sender still waits.
            time.sleep(0.1)
        if mode == "down" or len(body) < size:
            self.close_connection = True
            return
        status, headers, content = (
            (503, [], b"<Error><Code>SlowDown</Code></Error>") if mode == "busy" else self.carry_out(body)
        )
        if mode == "mute" and self.command not in ("GET", "HEAD") and random.random() < 0.6:
            self.close_connection = True
            return
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        if status != 204 and not any(name.lower() == "content-length" for name, _ in headers):
            self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay

    def log_message(self, *_):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 512

    def handle_error(self, *_):
        if not isinstance(sys.exc_info()[1], OSError):
            super().handle_error(*_)


if len(sys.argv) == 1:
    seaweed.program()  # A network namespace reaches no registry.
    sys.exit()
folder, identity = Path(sys.argv[1]), Directory(Path(sys.argv[2])).identity
with seaweed.Seaweed(folder) as server, (folder / "log.jsonl").open("a", buffering=1) as log:
    bucket, tls = server.bucket("S1", "", "data"), ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    tls.load_cert_chain(identity.cert_file, identity.key_file)
    gate = Server(("127.0.0.1", 0), Gate)
    gate.socket = tls.wrap_socket(gate.socket, server_side=True, do_handshake_on_connect=False)
    threading.Thread(target=gate.serve_forever, daemon=True).start()
    keys = f'{{ id = "{seaweed.KEYS.id}", secret = "{seaweed.KEYS.secret}" }}'
    terms = f'kind = "s3"\nurl = "https://127.0.0.1:{gate.server_port}/data/"\nkeys = {keys}\nsettling = "0s"\n'
    print(json.dumps({"terms": terms, "secret": seaweed.KEYS.secret}), flush=True)
    for order, _, word in (line.strip().partition(" ") for line in sys.stdin):
        answer = None
        if order == "mode":
            state["mode"] = word
        elif order == "take":
            with turns[word]:
                bucket.call("DELETE", word)
        else:
            found = {one.path: f"{there['adler32']:08x}" for one in bucket.glob("*") if (there := facts(one.path))}
            answer = {"found": found, "unfinished": bucket.unfinished()}
        print(json.dumps(answer), flush=True)
