"""Signing in with an X.509 certificate or proxy. OpenSSL checks the chain, its dates and the revocation lists.

It takes a port of its own, since browsers would ask their users for a certificate on any port that wants one.
"""

import asyncio
import logging
import os
import re
import ssl
from collections.abc import Callable
from contextvars import ContextVar
from datetime import datetime
from functools import partial
from typing import NamedTuple

from cryptography import x509
from cryptography.x509.oid import NameOID

from kestrel.model.errors import CannotAuthenticate
from kestrel.model.settings import X509_AUTHORITIES, X509_PORT
from kestrel.net.server import Handler, Request, Response, Server
from kestrel.runner.context import Context

log = logging.getLogger(__name__)

EVERY = 5.0  # Seconds between looks at the settings and at the authorities' folder.
_PROXY = x509.ObjectIdentifier("1.3.6.1.5.5.7.1.14")
# The whole extension of a proxy that has its signer's rights, in hexadecimal DER: perhaps the longest chain that may
# follow, and then the policy "inherit all", or Globus's "limited", which jobs get.
_INHERITING = re.compile(
    "30..(0201..|0202.{4}|0203.{6}|0204.{8})?(300a06082b06010505071501|300d060b2b060104019b5001010109)"
)
_AS_OPENSSL = {NameOID.EMAIL_ADDRESS: "emailAddress", NameOID.SERIAL_NUMBER: "serialNumber"}
_SHOWN: ContextVar[Request | None] = ContextVar("shown", default=None)


class Holder(NamedTuple):
    spellings: list[str]  # Of the subject of the certificate that an authority signed.
    until: datetime  # When the first link of the chain expires.


def holder(request: Request, port: int | None) -> Holder:
    if _SHOWN.get() is not request:
        where = f"Set auth_host to port {port} of this host." if port else f"The setting {X509_PORT.key} is not set."
        raise CannotAuthenticate(f"This port takes no certificates. {where}")
    if (tls := request.wire.transport.get_extra_info("ssl_object")).session_reused:
        raise CannotAuthenticate("A resumed session has no certificates. Use TLS 1.3, or resume no session.")
    links = tls._sslobj.get_verified_chain()  # Python has this method in public only from 3.13 on.
    chain = [x509.load_pem_x509_certificate(link.public_bytes().encode()) for link in links or ()]
    for link in chain:
        proxy = next((one.value for one in link.extensions if one.oid == _PROXY), None)
        if proxy is None:
            return Holder(spellings(link.subject), min(one.not_valid_after_utc for one in chain))
        if not _INHERITING.fullmatch(proxy.public_bytes().hex()):
            raise CannotAuthenticate("This proxy does not have the rights of its signer.")
    raise CannotAuthenticate("No certificate was shown.")


def spellings(subject: x509.Name) -> list[str]:
    """Rucio has either, as its web server was set up: CN=Mei,DC=org or /DC=org/CN=Mei.

    The second escapes nothing, so it is left out where another subject could be spelt the same.
    """
    parts = [(_AS_OPENSSL.get(one.oid, one.rfc4514_attribute_name), str(one.value)) for one in subject]
    plain = len(parts) == len(subject.rdns) and not any(re.search("/[^/]*=", value) for _, value in parts)
    return [subject.rfc4514_string(_AS_OPENSSL), *["".join(f"/{key}={value}" for key, value in parts)] * plain]


class Door:
    """Listens while `x509.port` is set. OpenSSL keeps what it has read, so a change in the folder opens it anew."""

    def __init__(self, context: Context, answer: Handler, new_tls: Callable[[], ssl.SSLContext | None]) -> None:
        self._context, self._answer, self._new_tls = context, answer, new_tls
        self._server: Server | None = None
        self._opened_for: object = None

    async def keep(self, patience: float) -> None:
        try:
            await self._context.repeat(partial(self.follow, patience), every=EVERY)
        finally:
            await self._close()

    async def follow(self, patience: float) -> None:
        port, folder = self._context.db.grid[X509_PORT], self._context.db.grid[X509_AUTHORITIES]
        wanted = port and (port, folder, await asyncio.to_thread(_versions, folder))
        if wanted == self._opened_for:
            return
        earlier, self._server = self._server, None
        try:
            if port and (tls := self._new_tls()):
                tls.verify_mode = ssl.CERT_OPTIONAL  # One that is shown must pass.
                tls.verify_flags = ssl.VERIFY_ALLOW_PROXY_CERTS | ssl.VERIFY_CRL_CHECK_CHAIN
                tls.load_verify_locations(capath=folder)
                server, host = Server(self._with_certificate, patience), self._context.config.listen.rpartition(":")[0]
                await server.listen(host.strip("[]"), port, tls, shared=True)
                self._server = server
            self._opened_for = wanted
        except OSError as error:
            log.error("Nobody can sign in with a certificate on port %s: %s", port, error)
        finally:
            if earlier:
                await earlier.close(grace=1)

    async def _with_certificate(self, request: Request) -> Response:
        _SHOWN.set(request)
        return await self._answer(request)

    async def _close(self) -> None:
        if self._server:
            await self._server.close()


def _versions(folder: str) -> set[tuple[str, int, int]]:
    """What cannot be read is left out, and OpenSSL then trusts nothing of it."""
    found = set()
    for parent, _, names in os.walk(folder):
        for name in names:
            try:
                status = os.stat(os.path.join(parent, name))
            except OSError:
                continue
            found.add((name, status.st_ino, status.st_mtime_ns))
    return found
