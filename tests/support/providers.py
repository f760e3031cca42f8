"""OpenID Connect providers with a device flow, whose refresh tokens work once.

The tests use a stand-in, or a real one if KESTREL_TEST_PROVIDER names a folder with `npm install oidc-provider@8`.
"""

import json
import os
import re
import secrets
import ssl
import subprocess
import threading
from contextlib import contextmanager
from html import unescape
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl

import requests
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from jwt.algorithms import ECAlgorithm

from kestrel.launcher.processes.ports import free_ports
from kestrel.storage.tokens import new_signing_key
from tests.support.bearers import bearer
from tests.support.cluster import wait_until


class Provider:
    def __init__(self, folder, identity):
        self._identity, self._file, self._groups = identity, folder / "groups.json", {}

    def put_in(self, person, *groups):
        self._groups[person] = groups
        self._file.write_text(json.dumps(self._groups))


class Real(Provider):
    @contextmanager
    def running(self):
        [port] = free_ports(1)
        self.url, script = f"https://127.0.0.1:{port}", Path(__file__).with_name("real_provider.mjs")
        files = self._identity.cert_file, self._identity.key_file, self._file
        with subprocess.Popen(["node", script, os.environ["KESTREL_TEST_PROVIDER"], str(port), *files]) as process:
            try:
                wait_until(self._answers)
                yield self
            finally:
                process.kill()

    def _answers(self):
        try:
            return requests.get(f"{self.url}/jwks", verify=self._identity.ca_file).ok
        except requests.ConnectionError:
            return False

    def approve(self, url, person):
        """Fills in each form that comes, as a browser's user would."""
        with requests.Session() as browser:
            browser.trust_env, browser.verify = False, str(self._identity.ca_file)
            page = browser.get(url).text
            while form := re.search(r'<form[^>]* action="([^"]+)"', page):
                fields = dict(re.findall(r'type="hidden" name="(\w+)" value="([^"]*)"', page))
                reply = browser.post(unescape(form[1]), fields | {"login": person, "password": "any"})
                assert reply.ok, reply.text
                page = reply.text


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        form = dict(parse_qsl(self.rfile.read(int(self.headers["Content-Length"] or 0)).decode()))
        answer = self.server.answer(self.path, form)
        self.send_response(400 if "error" in answer else 200)
        self.send_header("Content-Length", str(len(body := json.dumps(answer).encode())))
        self.end_headers()
        self.wfile.write(body)

    def do_POST(self):
        self.do_GET()

    def log_message(self, *_):
        pass


class StandIn(Provider):
    revokes = True

    @contextmanager
    def running(self):
        self.keys, self._codes, self._refresh_tokens = [new_signing_key()], {}, {}
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(self._identity.cert_file, self._identity.key_file)
        with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
            server.socket, server.answer = tls.wrap_socket(server.socket, server_side=True), self._answer
            self.url = f"https://127.0.0.1:{server.server_port}"
            threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
            try:
                yield self
            finally:
                server.shutdown()

    def approve(self, url, person):
        self._codes[url.rpartition("/")[2]] = person

    def _answer(self, path, form):
        if path == "/.well-known/openid-configuration":
            names = "jwks_uri", "device_authorization_endpoint", "token_endpoint", "revocation_endpoint"
            return {name: f"{self.url}/{name}" for name in names}
        if path == "/jwks_uri":
            public = load_pem_private_key(self.keys[0].private_pem.encode(), None).public_key()
            return {"keys": [ECAlgorithm.to_jwk(public, as_dict=True) | {"kid": self.keys[0].id}]}
        if form["client_id"] != "kestrel-cli" or (path == "/revocation_endpoint" and not self.revokes):
            return {"error": "invalid_client"}
        new = secrets.token_hex()
        if path == "/device_authorization_endpoint":
            code = {"device_code": new, "user_code": "ABCD", "verification_uri": f"{self.url}/{new}"}
            return code | {"expires_in": 600, "interval": 0.1}
        if path == "/revocation_endpoint":
            del self._refresh_tokens[form["token"]]
            return {}
        if form["grant_type"] == "refresh_token":
            if not (person := self._refresh_tokens.pop(form["refresh_token"], None)):
                return {"error": "invalid_grant"}
        elif not (person := self._codes.pop(form["device_code"], None)):
            return {"error": "authorization_pending"}
        self._refresh_tokens[new] = person
        claims = {"preferred_username": person, "wlcg.groups": self._groups[person]}
        claims["aud"] = form.get("audience", "https://wlcg.cern.ch/jwt/v1/any")  # As INDIGO IAM does.
        return {"access_token": bearer(self, person, **claims), "refresh_token": new}


def providing(folder, identity):
    return (Real if os.environ.get("KESTREL_TEST_PROVIDER") else StandIn)(folder, identity).running()
