"""Signing in with an X.509 certificate or proxy. OpenSSL checks the chain, its dates and the revocation lists.

It takes a port of its own, since browsers would ask their users for a certificate on any port that wants one.
"""

import asyncio
import logging
import os
import re
import ssl
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from datetime import datetime
from functools import partial
from typing import NamedTuple

from cryptography import x509

from kestrel.api.access.authorities import Policies, link_of, parts_of, revoked_among
from kestrel.catalogue.people import certificates
from kestrel.model import subjects
from kestrel.model.errors import CannotAuthenticate
from kestrel.model.settings import X509_AUTHORITIES, X509_PORT
from kestrel.net.server import Handler, Request, Response, Server
from kestrel.runner.context import Context

log = logging.getLogger(__name__)

EVERY = 5.0  # Seconds between looks at the settings and at the authorities' folder.
_PROXY = bytes.fromhex("2b0601050507010e")  # The OID 1.3.6.1.5.5.7.1.14.
_EXTENSIONS = 0xA3  # Their tag.
# The whole extension of a proxy that has its signer's rights, in hexadecimal DER: perhaps the longest chain that may
# follow, and then the policy "inherit all", or Globus's "limited", which jobs get.
_INHERITING = re.compile(
    "30..(0201..|0202.{4}|0203.{6}|0204.{8})?(300a06082b06010505071501|300d060b2b060104019b5001010109)"
)
_SHOWN: ContextVar[tuple[Request, Policies] | None] = ContextVar("shown", default=None)


class Holder(NamedTuple):
    subject: str  # Of the certificate that an authority signed.
    authority: str
    entitled: bool  # A signing policy gives that authority the subject.
    links: list[str]  # That certificate, and those above it.
    until: datetime  # When the first link of the chain expires.


def holder_of(request: Request, port: int | None) -> Holder:
    if not (shown := _SHOWN.get()) or shown[0] is not request:
        where = f"Set auth_host to port {port} of this host." if port else f"The setting {X509_PORT.key} is not set."
        raise CannotAuthenticate(f"This port takes no certificates. {where}")
    if (tls := request.wire.transport.get_extra_info("ssl_object")).session_reused:
        raise CannotAuthenticate("A resumed session has no certificates. Use TLS 1.3, or resume no session.")
    links = tls._sslobj.get_verified_chain()  # Python has this method in public only from 3.13 on.
    try:
        return _of([x509.load_pem_x509_certificate(link.public_bytes().encode()) for link in links or ()], shown[1])
    except (ValueError, x509.InvalidVersion) as error:
        raise CannotAuthenticate(f"The certificate cannot be read: {error}") from None


def _of(chain: list[x509.Certificate], policies: Policies) -> Holder:
    for place, link in enumerate(chain):
        if (proxy := _extension(link, _PROXY)) is None:
            subject, authority = parts_of(link.subject), subjects.spelt(parts_of(link.issuer))
            links = [link_of(one.issuer, one.serial_number) for one in chain[place:]]
            until = min(one.not_valid_after_utc for one in chain)
            return Holder(subjects.spelt(subject), authority, policies.entitle(authority, subject), links, until)
        if not _INHERITING.fullmatch(proxy.hex()):
            raise CannotAuthenticate("This proxy does not have the rights of its signer.")
    raise CannotAuthenticate("No certificate was shown.")


def _extension(link: x509.Certificate, oid: bytes) -> bytes | None:
    """`link.extensions` would parse them all, and more strictly than OpenSSL does."""
    [(_, signed)] = _elements(link.tbs_certificate_bytes)
    for _, listed in _elements(dict(_elements(signed)).get(_EXTENSIONS, b"")):
        for _, extension in _elements(listed):
            (_, its_oid), *_, (_, value) = _elements(extension)
            if its_oid == oid:
                return value
    return None


def _elements(der: bytes) -> Iterator[tuple[int, bytes]]:
    """Each one's tag and content."""
    while der:
        tag, length, start = der[0], der[1], 2
        if length & 0x80:
            start += length & 0x7F
            length = int.from_bytes(der[2:start])
        yield tag, der[start : start + length]
        der = der[start + length :]


class Door:
    """Listens while `x509.port` is set. OpenSSL keeps what it has read, so a change in the folder opens it anew."""

    def __init__(self, context: Context, answer: Handler, new_tls: Callable[[], ssl.SSLContext | None]) -> None:
        self._context, self._answer, self._new_tls = context, answer, new_tls
        self._server: Server | None = None
        self._opened_for: object = None
        self._checks_due = 0

    async def keep(self, patience: float) -> None:
        try:
            await self._context.repeat(partial(self.follow, patience), every=EVERY)
        finally:
            await self._close()

    async def follow(self, patience: float) -> None:
        port, folder = self._context.db.grid[X509_PORT], self._context.db.grid[X509_AUTHORITIES]
        wanted = port and (port, folder, await asyncio.to_thread(_versions, folder))
        if wanted != self._opened_for:
            await self._open(port, folder, wanted, patience)
            self._checks_due = 2 * bool(port)  # The second finds a sign-in that was still committing.
        if self._checks_due:
            await self._end_revoked(folder)
            self._checks_due -= 1

    async def _end_revoked(self, folder: str) -> None:
        links = await self._context.db.read(certificates.links_in_use)
        if links and (revoked := await asyncio.to_thread(revoked_among, folder, links)):
            await self._context.db.run(lambda tx: certificates.revoke(tx, revoked))

    async def _open(self, port: int | None, folder: str, wanted: object, patience: float) -> None:
        earlier, self._server = self._server, None
        try:
            if port and (tls := self._new_tls()):
                tls.verify_mode = ssl.CERT_OPTIONAL  # One that is shown must pass.
                tls.verify_flags = ssl.VERIFY_ALLOW_PROXY_CERTS | ssl.VERIFY_CRL_CHECK_CHAIN
                tls.load_verify_locations(capath=folder)
                answer = partial(self._with_certificate, await asyncio.to_thread(Policies, folder))
                server, host = Server(answer, patience), self._context.config.listen.rpartition(":")[0]
                await server.listen(host.strip("[]"), port, tls, shared=True)
                self._server = server
            self._opened_for = wanted
        except OSError as error:
            log.error("Nobody can sign in with a certificate on port %s: %s", port, error)
        finally:
            if earlier:
                await earlier.close(grace=1)

    async def _with_certificate(self, policies: Policies, request: Request) -> Response:
        _SHOWN.set((request, policies))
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
