"""A test authority, made with the `openssl` command, and sign-ins at a cluster's certificate port."""

import os
import socket
import subprocess
from datetime import UTC, datetime, timedelta
from pathlib import Path

import requests
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from lab import Api, free_port, require, until

PEM = serialization.Encoding.PEM
KEY = "-newkey", "rsa:2048", "-nodes", "-utf8"


def openssl(*words) -> str:
    return subprocess.run(["openssl", *map(str, words)], check=True, capture_output=True, text=True).stdout.strip()


class Authority:
    def __init__(self, home: Path, trusted: Path, subject="/DC=org/DC=example/CN=Test Authority"):
        self.home, self.trusted, self.name = home, trusted, os.urandom(4).hex()
        trusted.mkdir(exist_ok=True)
        self.cert, self.key = home / f"{self.name}.pem", home / f"{self.name}.key"
        uses = "-addext", "keyUsage=critical,keyCertSign,cRLSign"
        openssl("req", "-x509", *KEY, "-subj", subject, "-days", 30, *uses, "-keyout", self.key, "-out", self.cert)
        self.hash = openssl("x509", "-in", self.cert, "-noout", "-subject_hash")
        (trusted / f"{self.hash}.0").write_bytes(self.cert.read_bytes())
        self.publish()

    def publish(self, *revoked: Path) -> None:
        """Replaces its revocation list by a rename, as fetch-crl does."""
        now, own = datetime.now(UTC), x509.load_pem_x509_certificate(self.cert.read_bytes())
        serials = [x509.load_pem_x509_certificate(one.read_bytes()).serial_number for one in revoked]
        entries = [x509.RevokedCertificateBuilder(serial, now).build() for serial in serials]
        draft = x509.CertificateRevocationListBuilder(
            own.subject, now - timedelta(0, 5), now + timedelta(7), [], entries
        )
        signed = draft.sign(serialization.load_pem_private_key(self.key.read_bytes(), None), hashes.SHA256())
        (new := self.home / "new.crl").write_bytes(signed.public_bytes(PEM))
        new.rename(self.trusted / f"{self.hash}.r0")

    def issue(self, subject: str) -> Path:
        """A file with the certificate and its key."""
        cert, key = (self.home / f"{os.urandom(4).hex()}.{kind}" for kind in ("pem", "key"))
        how = "-CA", self.cert, "-CAkey", self.key, "-addext", "basicConstraints=critical,CA:FALSE"
        uses = "-addext", "keyUsage=critical,digitalSignature,keyEncipherment"
        openssl("req", "-x509", *KEY, "-subj", subject, "-days", 9, *how, *uses, "-keyout", key, "-out", cert)
        cert.write_bytes(cert.read_bytes() + key.read_bytes())
        cert.chmod(0o600)
        return cert


def spelt(cert: Path, form: str) -> str:
    """As OpenSSL, and so a web server, spells its subject: `compat` has slashes, and `RFC2253,-esc_msb` commas."""
    return openssl("x509", "-in", cert, "-noout", "-subject", "-nameopt", form).removeprefix("subject=")


class Door:
    def __init__(self, lab, port=None):
        self.lab, self.port, self.trusted = lab, port or free_port(), lab.folder / "authorities"
        self.authority, self.url = Authority(lab.folder, self.trusted), f"https://127.0.0.1:{self.port}"

    def open(self):
        def listens():
            with socket.socket() as probe:
                return not probe.connect_ex(("127.0.0.1", self.port))

        self.lab.cli("settings", "set", f"x509.authorities={self.trusted}", f"x509.port={self.port}")
        require(until(listens, 30), "the certificates' port did not open")
        return self

    def ask(self, cert: Path, account=None):
        """The answer, or None if the connection failed."""
        with requests.Session() as http:
            http.trust_env = False
            how = {"cert": str(cert), "verify": self.lab.ca, "headers": {"X-Rucio-Account": account}}
            try:
                return http.get(f"{self.url}/auth/x509", timeout=30, **how)
            except requests.ConnectionError:
                return None

    def sign_in(self, cert: Path, account=None) -> Api | None:
        answer = self.ask(cert, account)
        return Api(self.lab, answer.headers["X-Rucio-Auth-Token"]) if answer is not None and answer.ok else None
