"""A proxy before an S3 server, which can refuse requests or lose their answers."""

import ssl
import threading
from contextlib import closing, contextmanager
from http.client import HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class _Gateway(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def relay(self):
        body = self.rfile.read(int(self.headers["Content-Length"] or 0))
        action = self.server.decide(self.command, self.path)
        if isinstance(action, tuple):
            status, code = action
            headers, content = [], f"<Error><Code>{code}</Code></Error>".encode()
            headers.append(("Content-Length", str(len(content))))
        else:
            with closing(HTTPSConnection(self.server.behind, context=self.server.trust, timeout=60)) as behind:
                passed = {name: value for name, value in self.headers.items() if name.lower() != "expect"}
                behind.request(self.command, self.path, body or None, passed)
                answer = behind.getresponse()
                status, content = answer.status, answer.read()
            headers = [one for one in answer.getheaders() if one[0].lower() != "transfer-encoding"]
            if answer.getheader("Content-Length") is None and status != 204:
                headers.append(("Content-Length", str(len(content))))
        if action == "lose the answer":
            self.close_connection = True
            return
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay

    def log_message(self, *_):
        pass


@contextmanager
def gateway(identity, bucket, decide):
    """Yields the bucket's URL at a proxy on loopback.

    `decide(method, target)` gives None to pass a request on, "lose the answer", or a status and S3 code to refuse it.
    """
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(identity.cert_file, identity.key_file)
    ThreadingHTTPServer.request_queue_size = 256
    with ThreadingHTTPServer(("127.0.0.1", 0), _Gateway) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        server.decide, server.behind = decide, bucket.server.url.split("/")[2]
        server.trust, server.block_on_close = ssl.create_default_context(cafile=identity.ca_file), False
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield bucket.store.url.replace(bucket.server.url, f"https://127.0.0.1:{server.server_port}")
        finally:
            server.shutdown()
